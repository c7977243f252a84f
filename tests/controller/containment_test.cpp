// A check that fails while a chain is planned or decided harms that chain alone. The faults are planted at safe points,
// so they strike in the middle of the work, and leave the planner or the decider half changed.

#include "base/containment.h"

#include <gmock/gmock.h>

#include "admission/booking.h"
#include "controller/lone_controller.h"
#include "repair/trial.h"
#include "support/known.h"

namespace hollowmere::controller {
namespace {

using namespace hollowmere::testing;
using ::testing::HasSubstr;

class Containment : public ::testing::Test, public LoneController {
 protected:
  Containment() {
    set_containment(true);
    pass(10 * kMillisecond);
  }
  ~Containment() override { set_containment(false); }

  static Write put(const std::string& id) {
    return {{ledger::Decide{{ledger::Put{share(chain_spec(id, 1'000))}}}, ledger::make_claim("key of " + id, id)}};
  }
  static bool is_internal_error(const Reply& reply) {
    return reply.refusal && reply.refusal->field == "internal_error";
  }

  void expect_report(std::string_view work) {
    pass(100 * kMillisecond);
    const Cluster& cluster = *answer_to(ReadCluster{}).cluster;
    EXPECT_EQ(cluster.counters.failed_checks, failed_before + struck);
    EXPECT_THAT(cluster.members.at(0).failed_check, HasSubstr(std::string(work) + ", at chain bad"));
  }

  // Three chains run on one edge node, which then fails.
  void fail_their_node() {
    ledger::Decider earlier(ledger::genesis(small_plant(), 1, true), ledger::kRemembered);
    std::vector<ledger::Command> commands;
    GrantId grant_id = ledger().tables().next_grant;
    for (std::int32_t slot = 0; const std::string id : {"a", "bad", "c"}) {
      Grant grant = *grant_on(kEdgeA, 1);
      for (Hop& hop : std::span(grant.hops).subspan(2)) hop.runs.front().first += slot;
      ++slot;
      const ledger::Put step{.spec = share(chain_spec(id, 1'000)), .grants = {std::make_shared<const Grant>(grant)}};
      commands.push_back({ledger::Decide{.steps = {step}, .plant_version = 1}});
      commands.push_back({ledger::Started{id, grant_id++, 10'000}});
    }
    commands.push_back({ledger::SetHealth{{{node_part(kEdgeA), Condition::failed, 10'000}}}});
    commit(encode_entry(decide(earlier, {10'000, {{2, 1, commands}}})));
    ASSERT_EQ(ledger().find("bad")->state, State::displaced);
    pass(200 * kMillisecond);
  }

  void expect_the_others_repaired() {
    for (const char* id : {"a", "c"}) {
      ASSERT_FALSE(ledger().find(id)->grants.empty()) << id;
      EXPECT_NE(edge_of(ledger().find(id)->grants.back()), kEdgeA) << id;
    }
  }

  std::optional<Thread> faulty;
  std::uint64_t struck = 0;
  const std::uint64_t failed_before = failed_checks().count;
  Supervisor planted{[this](std::string_view chain) {
    const bool strikes = chain == "bad" && faulty == thread;
    struck += strikes ? 1 : 0;
    CHECK(!strikes);
  }};
};

TEST_F(Containment, AFaultInPlanningFailsOnlyItsRequest) {
  faulty = Thread::planner;
  const std::array asked{ask(put("before")), ask(put("bad")), ask(put("after"))};
  pass(20 * kMillisecond);
  EXPECT_EQ(replies.at(asked[0]).refusal, nullptr);
  EXPECT_TRUE(is_internal_error(replies.at(asked[1])));
  EXPECT_EQ(replies.at(asked[2]).refusal, nullptr);
  expect_report("planning");
  faulty.reset();
  EXPECT_EQ(answer_to(put("bad")).refusal, nullptr);
}

TEST_F(Containment, AFaultInDecidingKeepsTheEntriesBeforeAndAfterItAndLeavesTheKeyUnused) {
  faulty = Thread::decider;
  is_decider_held = is_log_held = true;
  Write changeover = put("bad");
  auto& steps = std::get<ledger::Decide>(changeover.command.action).steps;
  steps.insert(steps.begin(), ledger::Put{share(chain_spec("also", 1'000))});
  std::vector<RequestId> asked;
  for (const Write& write : {put("before"), changeover, put("after")}) {
    asked.push_back(ask(write));
    pass(5 * kMillisecond);
  }
  is_decider_held = false;
  asked.push_back(ask(put("meanwhile")));
  pass(5 * kMillisecond);
  is_log_held = false;
  pass(20 * kMillisecond);
  for (const RequestId id : asked) EXPECT_EQ(replies.at(id).refusal != nullptr, id == asked[1]);
  EXPECT_TRUE(is_internal_error(replies.at(asked[1])));
  EXPECT_EQ(ledger().find("also"), nullptr);
  EXPECT_EQ(ledger().tables().sorted_chains().size(), 3);
  expect_report("deciding");
  faulty.reset();
  const Reply& retry = answer_to(changeover);
  EXPECT_TRUE(!retry.refusal && !retry.repeated);
}

TEST_F(Containment, AChainWhoseRepairCannotBePlannedIsRevokedWithThatReason) {
  faulty = Thread::planner;
  fail_their_node();
  expect_the_others_repaired();
  ASSERT_EQ(ledger().find("bad")->state, State::revoked);
  EXPECT_THAT((*ledger().find("bad")->trouble)->message, HasSubstr("a fault in the controller"));
  EXPECT_EQ(struck, 2);
  expect_report("planning");
}

TEST_F(Containment, ARepairThatCannotBeDecidedHoldsUpNoOther) {
  faulty = Thread::decider;
  fail_their_node();
  expect_the_others_repaired();
  EXPECT_GT(struck, 0);
  pass(2 * kSecond);
  expected_failure("N1770", ledger().find("bad")->state != State::displaced);
  faulty.reset();
  expect_report("deciding");
}

TEST_F(Containment, ACheckThatFailsInADestructorEndsTheWorkAtItsNextSafePoint) {
  struct Booking {
    ~Booking() {
      clean_up([] { CHECK(false); });
    }
  };
  bool has_gone_on = false;
  EXPECT_TRUE(contain("a test", [&] {
    const Booking outer;
    { const Booking inner; }
    safe_point();
    has_gone_on = true;
  }));
  EXPECT_FALSE(has_gone_on);
}

TEST_F(Containment, N1906WorkThatIsGivenUpWhileItBooksFailsNoCheck) {
  planner::Planner planner(small_plant());
  const GrantPtr grant = admission::try_plan(planner, chain_spec("c", 1'000)).at(0);
  EXPECT_FALSE(contain("a test", [&] {
    const Supervisor gives_up([](std::string_view /*chain*/) { throw std::range_error("its client has gone"); });
    EXPECT_THROW(repair::Trial(planner).book(grant), std::range_error);
  }));
  EXPECT_FALSE(planner.is_booked(*grant));
}

TEST_F(Containment, ACheckOutsideStillStopsTheProcess) { EXPECT_DEATH(CHECK(false), "check failed"); }

}  // namespace
}  // namespace hollowmere::controller
