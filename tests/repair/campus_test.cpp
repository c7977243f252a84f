// Servers of a hosted campus fail.

#include <fmt/core.h>

#include "admission/deferral.h"
#include "planner/grant_search.h"
#include "repair/what_if.h"
#include "works.h"

namespace hollowmere::repair {
namespace {

class HostedCampus : public ::testing::Test {
 protected:
  static const Works& works() {
    static const Works works({.topology = "campus", .edge_nodes = 250, .chains = 3'000, .seconds = 0, .hosted = true});
    return works;
  }

  // Of the 50 in the second building.
  static Command loss_of_servers(int first, int count, Condition condition) {
    std::vector<PartIndex> servers;
    for (int number = first; number < first + count; ++number)
      servers.push_back(node_part(works().node(fmt::format("b1-edge{}", number))));
    SetHealth set;
    for (const PartIndex part : silenced_by(*works().tables().plant, servers))
      set.verdicts.push_back({part, condition, works().tables().time_us});
    return {set};
  }

  [[nodiscard]] std::vector<ChainPtr> displaced() const {
    std::vector<ChainPtr> chains = ledger.tables().sorted_chains();
    std::erase_if(chains, [](const ChainPtr& chain) { return chain->state != State::displaced; });
    std::ranges::stable_sort(chains, {}, [](const ChainPtr& chain) { return turn_of(*chain); });
    return chains;
  }

  struct Searched {
    std::size_t placed = 0;
    std::int64_t effort = 0;
  };

  [[nodiscard]] Searched search_for_all(bool is_brief) const {
    planner::Planner planner = job_pool::planner_for(ledger.tables());
    Searched searched;
    for (const ChainPtr& chain : displaced()) {
      const planner::Plan plan = planner.plan(
          *chain->spec,
          {.alone = true, .is_out = true, .leaves_headroom = true, .explain = false, .is_brief = is_brief});
      if (const auto* grants = std::get_if<job_pool::Grants>(&plan)) searched.placed += planner.book(grants->front());
    }
    searched.effort = planner.search().effort().used();
    return searched;
  }

  // Whether the test holds for some request for the room of a chain that stays within the building.
  [[nodiscard]] bool a_put_in(const std::string& building, const std::function<bool(const Decide&)>& test) const {
    const Plant& plant = ledger.plant();
    const auto is_inside = [&](const Hop& hop) { return plant.nodes()[plant.to(hop.resource)].zone == building; };
    return std::ranges::any_of(ledger.tables().sorted_chains(), [&](const ChainPtr& chain) {
      if (chain->state != State::running) return false;
      const GrantPtr& grant = chain->grants.front().grant;
      const Decide request{.steps = {Put{.spec = chain->spec, .grants = {grant}}},
                           .plant_version = ledger.tables().plant_version};
      return std::ranges::all_of(grant->hops, is_inside) && test(request);
    });
  }

  Ledger ledger{works().copy()};
};

TEST_F(HostedCampus, BriefSearchesPlaceAsManyWithLessEffort) {
  ledger.apply(loss_of_servers(0, 50, Condition::failed));
  const Searched whole = search_for_all(false);
  const Searched brief = search_for_all(true);
  ASSERT_LT(whole.placed + 50, displaced().size());
  EXPECT_GE(100 * brief.placed, 98 * whole.placed);
  EXPECT_LT(3 * brief.effort, 2 * whole.effort);
}

TEST_F(HostedCampus, N2766OnlyRequestsNearTheHostsOfDisplacedChainsWait) {
  ledger.apply(loss_of_servers(0, 1, Condition::down));
  ASSERT_FALSE(displaced().empty());
  const auto waits = [&](const Decide& request) { return ledger.must_wait(request); };
  EXPECT_TRUE(a_put_in("b1", waits));
  EXPECT_FALSE(a_put_in("b3", waits) && a_put_in("b4", waits));
}

TEST_F(HostedCampus, N2981OnlyRequestsNearAnAlarmWait) {
  struct Alarmed final : admission::Context {
    explicit Alarmed(const Ledger& of) : own(of) {}
    [[nodiscard]] const Ledger& ledger() const override { return own; }
    [[nodiscard]] Micros now() const override { return 0; }
    [[nodiscard]] Micros plant_now() const override { return 0; }
    [[nodiscard]] bool serving() const override { return true; }
    [[nodiscard]] RefusalPtr overdue(Micros /*since*/) const override { return nullptr; }
    [[nodiscard]] Micros heard_us(NodeIndex /*node*/) const override { return 0; }
    [[nodiscard]] bool is_alarmed() const override { return true; }
    [[nodiscard]] std::vector<NodeIndex> alarmed_nodes() const override { return nodes; }
    [[nodiscard]] std::int64_t plans_for_advice() const override { return 0; }
    void answer(admission::RequestId /*id*/, admission::Answer /*answer*/) override {}

    const Ledger& own;
    std::vector<NodeIndex> nodes;
  } context(ledger);
  admission::Deferrals deferrals(context);
  const auto waits = [&](const Decide& request) { return deferrals.is_near_an_alarm(request); };
  EXPECT_TRUE(a_put_in("b3", waits) && a_put_in("b4", waits)) << "while it may be anywhere";
  context.nodes = {works().node("b1-edge0")};
  EXPECT_TRUE(a_put_in("b1", waits));
  EXPECT_FALSE(a_put_in("b3", waits) && a_put_in("b4", waits));
}

TEST_F(HostedCampus, N2766TheFirstFewChainsOfARoomDoNotHoldUpThePass) {
  Leader leader(ledger, 2);
  leader.workers_rest = true;
  leader.apply(loss_of_servers(0, 1, Condition::suspect));
  leader.mend();
  const std::size_t first = displaced().size();
  ASSERT_GT(first, 0U);
  leader.apply(loss_of_servers(1, 49, Condition::suspect));
  leader.mend();
  leader.workers_rest = false;
  ASSERT_TRUE(leader.plan());
  EXPECT_GT(leader.proposed().items.size(), first);
}

}  // namespace
}  // namespace hollowmere::repair
