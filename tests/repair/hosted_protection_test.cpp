// Chains whose camera and PLC run no agent.

#include <gmock/gmock.h>

#include "fixture.h"
#include "ledger/failures/ways_around.h"
#include "model/hosted.h"

namespace hollowmere::repair {
namespace {

PlantPtr with_gpus(const std::vector<NodeIndex>& servers, const std::vector<NodeIndex>& hosts = {kEdgeC}) {
  Layout layout = small_layout();
  layout.nodes[kSwitch].passive = true;
  layout.nodes[kSwitch].buffer_bytes = 1 << 22;
  for (const NodeIndex device : {kCamera, kPlc}) layout.nodes[device].hosts = hosts;
  for (const NodeIndex server : servers) layout.nodes[server].labels = {"gpu"};
  return std::make_shared<const Plant>(std::move(layout));
}

// N1607
TEST(HostedProtection, ASecondServerIsAWayAroundTheFirst) {
  Ledger ledger(genesis(with_gpus({kEdgeA}), 1, true));
  Spec spec = chain_spec("c");
  spec.protection = Protection::edge;
  spec.stages[0].needs = {"gpu"};
  const auto grants = std::get<job_pool::Grants>(job_pool::planner_for(ledger.tables()).plan(spec));
  ledger.apply({Decide{.steps = {Put{.spec = share(spec), .grants = grants}}, .plant_version = 1}});
  const auto changes = changed_ways_around(ledger.tables(), *with_gpus({kEdgeA, kEdgeB}),
                                           [](const Chain& /*chain*/, const Holding& /*standby*/) { return true; });
  ASSERT_EQ(changes.size(), 1);
  EXPECT_THAT(changes.front().parts, ::testing::ElementsAre(node_part(kEdgeA)));
}

TEST(HostedRepair, N2189AChainFollowsItsPlcsProgramThoughItCannotBeProtectedThere) {
  Layout layout = with_gpus({}, {kEdgeA, kEdgeC})->layout();
  const auto spare = static_cast<NodeIndex>(layout.nodes.size());
  layout.nodes.push_back({"spare", NodeKind::edge, "", 1});
  layout.links.push_back({"to-spare", spare, kSwitch, 1'000, 1, 125'000});
  Tables tables = genesis(std::make_shared<const Plant>(std::move(layout)), 1, true);
  tables.programs = std::make_shared<const AttachedPrograms>();
  Ledger ledger(std::move(tables));
  Leader leader(ledger, 1);
  AttachedProgram sink{.node = kPlc, .role = ProgramRole::sink, .name = "c", .processes = 1, .host = kEdgeA};
  const AttachedProgram source{
      .node = kCamera, .role = ProgramRole::source, .name = "c", .processes = 1, .host = kEdgeA};
  leader.apply({SetHealth{
      .programs = {{spare, ProgramRole::stage, "m", 1}, {kEdgeB, ProgramRole::stage, "m", 1}, source, sink}}});
  Spec spec = chain_spec("c");
  spec.attached = true;
  spec.protection = Protection::edge;
  spec.stages[0].program = "m";
  const auto grants = std::get<job_pool::Grants>(job_pool::planner_for(ledger.tables()).plan(spec));
  leader.apply({Decide{.steps = {Put{.spec = share(spec), .grants = grants}}, .plant_version = 1}});
  leader.apply({SetMode{{node_part(spare)}, Mode::cordoned}});
  const auto leads_to = [&](NodeIndex host) {
    return std::ranges::any_of(ledger.find("c")->grants, [&](const Holding& holding) {
      return !holding.grant->is_fallback() && sink_host(ledger.plant(), *holding.grant, kPlc) == host;
    });
  };
  ASSERT_TRUE(leads_to(kEdgeA));
  AttachedProgram gone = sink;
  gone.processes = 0;
  sink.host = kEdgeC;
  leader.apply({SetHealth{.programs = {sink, gone}}});
  leader.mend();
  EXPECT_TRUE(leads_to(kEdgeC));
}

// N1781
TEST(HostedRepair, KeepsItsHostIfOnlyACordonedOneHasTheProgram) {
  Tables tables = genesis(with_gpus({}, {kEdgeA, kEdgeC}), 1, true);
  tables.programs = std::make_shared<const AttachedPrograms>();
  Ledger ledger(std::move(tables));
  ledger.apply({SetHealth{.programs = {{kEdgeB, ProgramRole::stage, "m", 1}}}});
  ledger.apply({SetMode{{node_part(kEdgeC)}, Mode::cordoned}});
  Leader leader(ledger, 1);
  Spec spec = chain_spec("c");
  spec.attached = true;
  spec.stages[0].program = "m";
  const auto grants = std::get<job_pool::Grants>(job_pool::planner_for(ledger.tables()).plan(spec));
  leader.apply({Decide{.steps = {Put{.spec = share(spec), .grants = grants}}, .plant_version = 1}});
  const AttachedProgram sink{.node = kPlc, .role = ProgramRole::sink, .name = "c", .processes = 1, .host = kEdgeC};
  leader.apply({SetHealth{.programs = {{kEdgeA, ProgramRole::stage, "m", 1}, sink}}});
  leader.apply({SetHealth{{{node_part(kEdgeB), Condition::failed}}}});
  leader.mend();
  ASSERT_NE(ledger.find("c")->state, State::revoked);
  EXPECT_EQ(ledger.find("c")->grants.size(), 1);
  EXPECT_EQ(edge_of(ledger.find("c")->grants.front()), kEdgeA);
}

// N2145
TEST(HostedRepair, ADrainGoesOnWhenTheProgramsStartOnTheSpareHost) {
  Tables tables = genesis(with_gpus({}, {kEdgeA, kEdgeC}), 1, true);
  tables.programs = std::make_shared<const AttachedPrograms>();
  Ledger ledger(std::move(tables));
  Leader leader(ledger, 1);
  const auto start_programs_on = [&](NodeIndex host) {
    for (const auto& [device, role] : {std::pair(kCamera, ProgramRole::source), std::pair(kPlc, ProgramRole::sink)})
      leader.apply(
          {SetHealth{.programs = {{.node = device, .role = role, .name = "c", .processes = 1, .host = host}}}});
  };
  leader.apply({SetHealth{.programs = {{kEdgeB, ProgramRole::stage, "m", 1}}}});
  start_programs_on(kEdgeA);
  Spec spec = chain_spec("c");
  spec.attached = true;
  spec.stages[0].program = "m";
  const auto grants = std::get<job_pool::Grants>(job_pool::planner_for(ledger.tables()).plan(spec));
  leader.apply({Decide{.steps = {Put{.spec = share(spec), .grants = grants}}, .plant_version = 1}});
  obey(
      ledger, "c", 0, [&](const Command& one) { leader.apply(one); }, [&](Micros time) { leader.pass(time); });
  leader.apply({SetMode{{node_part(kEdgeA)}, Mode::draining}});
  leader.mend();
  ASSERT_EQ(ledger.find("c")->grants.size(), 1);
  start_programs_on(kEdgeC);
  leader.mend();
  EXPECT_EQ(ledger.find("c")->grants.size(), 2);
}

}  // namespace
}  // namespace hollowmere::repair
