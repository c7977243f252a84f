// Repairs that the README's known issues tell of. Each test's last check is expected to fail.

#include "fixture.h"
#include "support/known.h"

namespace hollowmere::repair {
namespace {

class OpenRepairs : public RepairTest {
 protected:
  static Spec spec_on(std::vector<NodeIndex> on, std::int32_t startup_us = 0) {
    Spec spec = chain_spec("c");
    spec.stages[0].on = std::move(on);
    spec.stages[0].startup_us = startup_us;
    spec.stages[0].program = "model";
    return spec;
  }
  void put(const Spec& spec, std::optional<Instant> at = {}) {
    planner::Planner planner = job_pool::planner_for(ledger.tables());
    const Put step{.spec = share(spec), .grants = std::get<job_pool::Grants>(planner.plan(spec))};
    ASSERT_EQ(leader.apply({Decide{.steps = {step}, .plant_version = 1, .at = at}}).statuses.size(), 1U);
  }
  void set(NodeIndex node, Condition condition) {
    leader.apply({SetHealth{{{node_part(node), condition, ledger.tables().time_us}}}});
    leader.mend();
  }
  void wait(int seconds) {
    for (int second = 0; second < seconds; ++second) {
      leader.pass(kSecond);
      leader.mend();
    }
  }
  // Promise 6, once its two seconds are over.
  bool is_settled() { return state("c") != State::displaced; }
};

TEST_F(OpenRepairs, AChainGetsRoomThatOpensLateInItsTwoSeconds) {
  run_on(kEdgeA, "c", 5);
  run_on(kEdgeB, "stays", 5);
  run_on(kEdgeC, "leaves", 5);
  judge(kEdgeA, Condition::failed);
  leader.pass(1'500 * kMillisecond);
  ASSERT_TRUE(leader.plan());
  retire("leaves");
  ASSERT_TRUE(ledger.find("leaves")->grants.empty());
  leader.commit();
  leader.mend();
  expected_failure("N274", state("c") != State::revoked);
}

TEST_F(OpenRepairs, ADrainLeavesATimedChangeItsReadyGrantUntilTheNextIsReady) {
  put(spec_on({kEdgeA, kEdgeB}, 6 * kSecond), Instant{100 * kSecond, 6});
  start("c");
  const auto [drained, phase] = grants("c").at(0);
  ASSERT_EQ(phase, Phase::active);
  leader.apply({SetMode{{node_part(drained)}, Mode::draining}});
  leader.mend();
  const Grants held = grants("c");
  ASSERT_EQ(std::ranges::count(held, std::pair(drained == kEdgeA ? kEdgeB : kEdgeA, Phase::installing)), 1);
  expected_failure("N282", std::ranges::count(held, std::pair(drained, Phase::active)) == 1);
}

TEST_F(OpenRepairs, ANewChainWhoseStartCannotBeReportedIsNotDisplacedForLong) {
  put(spec_on({kEdgeA}));
  set(kCamera, Condition::unreachable);
  wait(10);
  expected_failure("K28", is_settled());
  set(kCamera, Condition::healthy);
  start("c");
  EXPECT_EQ(state("c"), State::running);
}

TEST_F(OpenRepairs, NorIsOneWhoseFallbackCannotReportItsStart) {
  Spec spec = spec_on({kEdgeA, kEdgeB}, 2 * kSecond);
  spec.protection = Protection::edge;
  put(spec, Instant{10 * kSecond, 6});
  set(kCamera, Condition::unreachable);
  wait(11);
  const NodeIndex edge = grants("c").at(0).first;
  for (const Condition condition : {Condition::suspect, Condition::down, Condition::failed}) set(edge, condition);
  wait(10);
  ASSERT_EQ(grants("c", true).size(), 1U);
  expected_failure("K28", is_settled());
}

}  // namespace
}  // namespace hollowmere::repair
