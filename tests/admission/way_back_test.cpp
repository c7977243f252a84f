// The spec that an abort brings back is treated like one that runs.

#include "bench.h"
#include "format/write.h"

namespace hollowmere::admission {
namespace {

using namespace hollowmere::testing;

// A grant that was planned while an edit had taken the protection off does not list its hosts as unavoidable.
TEST(WayBack, N1503NoSpareIsSoughtForAHostThatRunsNoStage) {
  for (const NodeIndex device : {kCamera, kPlc}) {
    Layout layout = small_layout();
    layout.nodes[kSwitch].passive = true;
    layout.nodes[kSwitch].buffer_bytes = 10'000'000;
    layout.nodes[device].hosts = {kEdgeC};
    Bench bench(layout);
    Spec spec = chain_spec("c", 1'000);
    spec.stages[0].on = {kEdgeA, kEdgeB};
    ASSERT_EQ(bench.put(spec), nullptr);
    const std::vector<GrantPtr> kept = grants_of(*bench.ledger.find("c"));
    spec.protection = Protection::edge;
    planner::Planner planner = job_pool::planner_for(bench.ledger.tables());
    const planner::Plan plan = planner.plan(spec, {.protects = kept, .explain = false});
    if (const auto* refusal = std::get_if<Refusal>(&plan)) {
      EXPECT_EQ(refusal->part, node_part(kEdgeC));
    } else {
      EXPECT_THAT(std::get<0>(plan).at(0)->covers, ::testing::Not(::testing::Contains(node_part(kEdgeC))));
    }
  }
}

TEST(WayBack, N1741TheRunningSpecCanBePutAgainThoughItsCamerasSwitchIsDrained) {
  Layout layout = ladder_layout();
  const auto other_camera = static_cast<NodeIndex>(layout.nodes.size());
  layout.nodes.push_back({"cam2"});
  layout.links.push_back({"sw2-cam2", other_camera, other_camera - 1, 1'000, 1, 125'000});
  Bench bench(layout);
  const Spec running = chain_spec("c", 1'000);
  ASSERT_EQ(bench.put(running), nullptr);
  bench.leader.apply({ledger::SetMode{{node_part(kSwitch)}, Mode::draining}});
  Spec moved = running;
  moved.source = other_camera;
  ASSERT_FALSE(bench.leader.apply({bench.plan({share(moved)}).decide}).refusal);
  EXPECT_EQ(bench.put(running), nullptr);
}

TEST(WayBack, N1681TheNewRoomOfARevokedChainPassesVerify) {
  Bench bench;
  const auto on = [](const std::string& id, NodeIndex edge) {
    Spec spec = chain_spec(id, 1'000);
    spec.stages[0].on = {edge};
    spec.readmit = true;
    return ledger::Put{share(spec)};
  };
  ASSERT_EQ(bench.put(on("a", kEdgeA)), nullptr);
  ASSERT_EQ(bench.put(on("b", kEdgeB)), nullptr);
  Request request{.decide = {.steps = {on("a", kEdgeC), on("b", kEdgeC)}, .changeover = true}};
  read_ledger(bench.ledger, request);
  planner::Planner planner = job_pool::planner_for(bench.ledger.tables());
  job_pool::Progress progress;
  plan_request(planner, request, progress);
  bench.leader.apply({request.decide});
  bench.leader.apply({ledger::SetHealth{{{node_part(kEdgeA), Condition::failed}}}});
  bench.leader.mend();
  ASSERT_EQ(bench.ledger.find("a")->state, State::revoked);
  std::string text;
  format::write_ledger(text, 1, bench.ledger.tables().sorted_chains(), bench.ledger.plant());
  EXPECT_THAT(analysis::audit(bench.ledger.plant(), format::parse_ledger(text, bench.ledger.plant())).faults,
              ::testing::IsEmpty());
}

TEST(WayBack, W25AnEditThatWasPlannedInAFalseAlarmIsPlannedAgain) {
  Bench bench;
  Spec spec = chain_spec("c");
  ASSERT_EQ(bench.put(spec), nullptr);
  const PartIndex edge = node_part(edge_of(bench.ledger.find("c")->grants.front()));
  bench.leader.apply({ledger::SetHealth{{{edge, Condition::suspect}}}});
  ++spec.priority;
  const Request planned = bench.plan({share(spec)});
  bench.leader.apply({ledger::SetHealth{{{edge, Condition::healthy}}}});
  EXPECT_TRUE(bench.leader.apply({planned.decide}).again);
}

}  // namespace
}  // namespace hollowmere::admission
