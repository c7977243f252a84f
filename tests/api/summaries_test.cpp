#include <random>
#include <set>

#include "api/attention.h"
#include "api/misses.h"
#include "api/survey.h"
#include "api/timings.h"
#include "model/state_copy.h"
#include "rig.h"

namespace hollowmere::api {
namespace {

ChainPtr with_random_grants(const ChainPtr& before, std::mt19937& random) {
  Chain chain = before ? *before : *make_status("a", 1);
  if (!chain.grants.empty() && random() % 2 == 0) chain.grants.erase(chain.grants.begin());
  const auto draw = [&](int bound) { return static_cast<std::int32_t>(random() % bound); };
  const Hop hop{link_resource(draw(2), draw(2) == 0), {{draw(8), 1 + draw(3), 1 + draw(100)}}};
  chain.grants.push_back({.grant = std::make_shared<const Grant>(Grant{0, 1000, {hop}})});
  chain.state = draw(4) == 0 ? State::retired : State::running;
  return std::make_shared<const Chain>(std::move(chain));
}

TEST(Survey, KeptUpByDifferencesEqualsOneMadeAfresh) {
  std::mt19937 random(5);
  ledger::Tables tables = ledger::genesis(small_plant(), 1, true);
  tables.chains.grow(20);
  Surveys kept;
  for (int round = 0; round < 200; ++round) {
    for (int change = 0; change < 5; ++change) {
      ChainPtr& place = tables.chains.edit(random() % 20);
      place = random() % 4 == 0 ? nullptr : with_random_grants(place, random);
    }
    // As after a snapshot, which lays the chains out anew.
    std::swap(tables.chains.edit(random() % 20), tables.chains.edit(random() % 20));
    ++tables.revision;
    ASSERT_TRUE(eventually([&] { return kept.recent(tables)->revision == tables.revision; }));
    const auto fresh = Surveys().recent(tables);
    const auto updated = kept.recent(tables);
    ASSERT_EQ(updated->sources, fresh->sources);
    ASSERT_TRUE(std::ranges::equal(updated->loads, fresh->loads,
                                   [](Load a, Load b) { return a.mean == b.mean && a.peak == b.peak; }));
  }
  EXPECT_GT(kept.recent(tables)->loads[link_part(0)].mean, 0);
}

TEST(Census, KeptUpByDifferencesEqualsOneMadeAfresh) {
  std::mt19937 random(7);
  ledger::Tables tables = ledger::genesis(small_plant(), 1, true);
  tables.chains.grow(20);
  Censuses kept;
  std::set<std::size_t> sizes;
  for (int round = 0; round < 300; ++round) {
    Chain chain = *with_random_grants(make_status(std::to_string(random() % 20), 1), random);
    chain.state = static_cast<State>(random() % 5);
    tables.chains.edit(random() % 20) = random() % 4 == 0 ? nullptr : std::make_shared<const Chain>(std::move(chain));
    if (round % 7 == 0) tables.set_health(link_part(0), {.mode = round % 2 == 0 ? Mode::draining : Mode::open});
    if (round % 11 == 0) {
      tables.below_promise = std::make_shared<const ledger::BelowPromise>(
          ledger::BelowPromise().with({{std::to_string(random() % 20), 1}}, 0));
    }
    const Census fresh = Censuses().of(tables);
    const Census updated = kept.of(tables);
    ASSERT_EQ(updated.by_state, fresh.by_state);
    ASSERT_EQ(updated.of_note, fresh.of_note);
    sizes.insert(fresh.of_note.size());
  }
  EXPECT_GT(sizes.size(), 5U);
}

TEST(Timings, FindAGraphsStageAmongTheJobsThatItsGrantHasLeft) {
  Chain chain = *make_status("a", 1);
  Spec spec = *chain.spec;
  spec.attached = true;
  spec.stages = {{.wcet_us = 100, .program = "top"}, {.wcet_us = 200, .program = "low"}};
  chain.spec = std::make_shared<const Spec>(spec);
  Grant grant{.hops = {{node_resource(1)}}, .wiring = {{made_by(1)}}};
  bind_to_chain(grant, spec);
  chain.grants = {{.spec = chain.spec, .grant = std::make_shared<const Grant>(grant)}};
  controller::Cluster cluster;
  cluster.timings = {std::make_shared<const protocol::Timings>(
      protocol::Timings{{{{node_resource(1), "a", 0, "top"}}, {{node_resource(1), "a", 1, "low"}}}})};
  const controller::Reply reply{.view = std::make_shared<const ledger::Tables>(ledger::genesis(small_plant(), 1, true)),
                                .cluster = std::make_shared<const controller::Cluster>(cluster)};
  const std::vector<Comparison> all = compare_timings(reply, {.of_note = {std::make_shared<const Chain>(chain)}});
  ASSERT_EQ(all.size(), 1U);
  EXPECT_EQ(all.front().wcet_us, 200);
}

TEST(Attention, CountsTheChainsThatStillReleaseOnAGrantThatCutsFrames) {
  ledger::Tables tables = ledger::genesis(small_plant(), 1, true);
  tables.chains.grow(2);
  for (const Phase phase : {Phase::active, Phase::draining}) {
    Chain chain = *make_status(std::string(name_of(phase)), 1);
    chain.grants = {{.grant = std::make_shared<const Grant>(Grant{.cuts_frames = true}), .phase = phase}};
    tables.chains.edit(phase == Phase::active ? 0 : 1) = std::make_shared<const Chain>(chain);
  }
  const Census census = Censuses().of(tables);
  const std::vector<Problem> problems =
      find_problems({.view = std::make_shared<const ledger::Tables>(std::move(tables)),
                     .cluster = std::make_shared<const controller::Cluster>()},
                    census);
  const auto cutting = std::ranges::find(problems, "cutting_frames", &Problem::kind);
  ASSERT_NE(cutting, problems.end());
  EXPECT_EQ(cutting->message(), "1 chain with an old grant that cuts frames (active)");
}

TEST(Attention, N2322NamesAChainWhoseStateIsOnOneMachine) {
  Layout layout = small_plant()->layout();
  layout.nodes = {{.id = "host", .kind = NodeKind::edge, .lanes = 1},
                  {.id = "other", .kind = NodeKind::edge, .lanes = 1},
                  {.id = "plc", .kind = NodeKind::device},
                  {.id = "camera", .kind = NodeKind::device}};
  layout.links.resize(2);
  for (const NodeIndex link : {0, 1}) std::tie(layout.links[link].a, layout.links[link].b) = std::pair(0, 2 + link);
  ledger::Tables tables = ledger::genesis(std::make_shared<const Plant>(layout), 1, true);
  const auto add = [&](const Spec& spec) {
    Chain chain = *make_status(spec.id, 1);
    chain.spec = std::make_shared<const Spec>(spec);
    chain.grants.clear();
    tables.chains.push_back(std::make_shared<const Chain>(chain));
  };
  Spec spec{.id = "alone", .source = 3, .sink = 2, .stages = {{.on = {0}, .state_bytes = 8}}, .attached = true};
  add(spec);
  spec.id = "copied";
  add(with_copy(spec).value());
  spec.id = "elsewhere";
  spec.stages[0].on = {1};
  add(spec);
  const Census census = Censuses().of(tables);
  const std::vector<Problem> problems =
      find_problems({.view = std::make_shared<const ledger::Tables>(std::move(tables)),
                     .cluster = std::make_shared<const controller::Cluster>()},
                    census);
  const auto found = std::ranges::find(problems, "without_state_copy", &Problem::kind);
  ASSERT_NE(found, problems.end());
  EXPECT_EQ(found->names, std::vector<std::string>{"alone"});
}

TEST(Attention, NamesAChainWhoseHostHasLostTheControllersAndItsSpare) {
  Layout layout = small_plant()->layout();
  layout.nodes = {{.id = "host", .kind = NodeKind::edge, .lanes = 1},
                  {.id = "spare", .kind = NodeKind::edge, .lanes = 1},
                  {.id = "plc", .kind = NodeKind::device}};
  layout.nodes[2].hosts = {0, 1};
  layout.links.resize(2);
  for (const NodeIndex host : {0, 1}) std::tie(layout.links[host].a, layout.links[host].b) = std::pair(host, 2);
  const auto named_if_spare_is = [&](Condition condition) {
    ledger::Tables tables = ledger::genesis(std::make_shared<const Plant>(layout), 1, true);
    Chain chain = *make_status("c", 1);
    chain.stints = {{{2}, 0}};
    tables.chains.push_back(std::make_shared<const Chain>(chain));
    tables.health.edit(node_part(0)).condition = Condition::unreachable;
    tables.health.edit(node_part(1)).condition = condition;
    const std::vector<Problem> problems =
        find_problems({.view = std::make_shared<const ledger::Tables>(std::move(tables)),
                       .cluster = std::make_shared<const controller::Cluster>()},
                      {});
    return std::ranges::find(problems, "host_may_be_silent", &Problem::kind)->names;
  };
  EXPECT_TRUE(named_if_spare_is(Condition::healthy).empty());
  EXPECT_EQ(named_if_spare_is(Condition::failed), std::vector<std::string>{"c"});
}

// N1627
TEST(Attention, NamesASilentWayUnlessOneOfItsPartsIsAtFault) {
  Layout layout = small_plant()->layout();
  layout.nodes = {{.id = "host", .kind = NodeKind::edge, .lanes = 1},
                  {.id = "plc", .kind = NodeKind::device},
                  {.id = "sw", .kind = NodeKind::network_switch}};
  layout.nodes[1].hosts = {0};
  std::tie(layout.nodes[2].passive, layout.nodes[2].buffer_bytes) = std::pair(true, 1 << 22);
  layout.links = {{"to-host", 0, 2, 1'000, 1, 125'000}, {"to-plc", 1, 2, 1'000, 1, 125'000}};
  const auto named_if_cable_is = [&](Condition condition) {
    ledger::Tables tables = ledger::genesis(std::make_shared<const Plant>(layout), 1, true);
    tables.bad_ways = {{undirected(ways_between(*tables.plant, 0, 1).at(0)), 1, Condition::failed}};
    tables.set_health(link_part(1), {condition});
    const std::vector<Problem> problems =
        find_problems({.view = std::make_shared<const ledger::Tables>(std::move(tables)),
                       .cluster = std::make_shared<const controller::Cluster>()},
                      {});
    const auto silent = std::ranges::find(problems, "silent", &Problem::kind);
    return silent == problems.end() ? std::vector<std::string>() : silent->names;
  };
  EXPECT_EQ(named_if_cable_is(Condition::healthy), std::vector<std::string>{"host to plc over to-plc"});
  EXPECT_TRUE(named_if_cable_is(Condition::failed).empty());
}

TEST(Attention, NamesTheNodesOfAnAgentThatSaysItIsOverloaded) {
  const auto report = [](bool is_overloaded, NodeIndex node) {
    return std::make_shared<const protocol::Timings>(protocol::Timings{{}, is_overloaded, {{node}}});
  };
  const auto tables = std::make_shared<const ledger::Tables>(ledger::genesis(small_plant(), 1, true));
  const auto cluster =
      std::make_shared<const controller::Cluster>(controller::Cluster{.timings = {report(false, 0), report(true, 1)}});
  const std::vector<Problem> problems = find_problems({.view = tables, .cluster = cluster}, {});
  const auto overloaded = std::ranges::find(problems, "overloaded", &Problem::kind);
  ASSERT_NE(overloaded, problems.end());
  EXPECT_EQ(overloaded->names, std::vector{tables->plant->nodes()[1].id});
}

// One cycle in each millisecond, so 300,000 in the window.
class Misses : public testing::Test {
 protected:
  bool is_below_after(Micros now, std::uint64_t cycles, std::uint64_t missed) {
    const std::vector<Delivery> reading{{.id = "a", .on_time = cycles - missed, .lost = missed}};
    misses_.add(std::exchange(last_, reading), reading, now);
    Spec spec = *make_status("a", 1)->spec;
    spec.period_us = 1'000;
    until_ = misses_.below_promise_until({{.spec = std::make_shared<const Spec>(spec)}});
    return until_.has_value();
  }

  [[nodiscard]] std::optional<Micros> until() const { return until_; }

 private:
  std::optional<Micros> until_;
  RecentMisses misses_;
  std::vector<Delivery> last_;
};

TEST_F(Misses, CountForMinutesHoweverLongTheChainHasRunWell) {
  EXPECT_FALSE(is_below_after(0, 9'000'000, 5'000)) << "those before the first reading may be old";
  EXPECT_FALSE(is_below_after(2 * kSecond, 9'002'000, 5'300));
  EXPECT_TRUE(is_below_after(4 * kSecond, 9'004'000, 5'301));
  EXPECT_EQ(until(), 302 * kSecond);
  EXPECT_TRUE(is_below_after(301 * kSecond, 9'301'000, 5'301));
  EXPECT_FALSE(is_below_after(303 * kSecond, 9'303'000, 5'301));
}

TEST_F(Misses, CondemnAYoungChainOnceItsFirstTenThousandCyclesCannotMakeUpForThem) {
  EXPECT_FALSE(is_below_after(0, 100, 10));
  EXPECT_TRUE(is_below_after(kSecond, 1'100, 11));
}

TEST_F(Misses, GrowNoYoungerWhenAControllerStarts) {
  EXPECT_TRUE(is_below_after(0, 200'000, 1'000));
  EXPECT_EQ(until(), 100 * kSecond);
}

TEST_F(Misses, GrowNoYoungerWhileAControllerIsAway) {
  EXPECT_FALSE(is_below_after(0, 9'000'000, 0));
  EXPECT_TRUE(is_below_after(180 * kSecond, 9'180'000, 1'000));
  EXPECT_EQ(until(), 330 * kSecond);
}

TEST_F(Misses, AreTakenBackWhenASinkReportsThatItGotTheFrames) {
  EXPECT_TRUE(is_below_after(0, 2'000, 1'000));
  EXPECT_FALSE(is_below_after(2 * kSecond, 4'000, 0));
  EXPECT_TRUE(is_below_after(4 * kSecond, 6'000, 20));
}

}  // namespace
}  // namespace hollowmere::api
