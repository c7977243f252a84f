// N1531, N1287: the ledger gives up a working grant only for one that the agents have reported. So they must report one
// also while no result can flow.

#include "simulation/coincidences.h"

namespace hollowmere::simulation {
namespace {

void expect_drain_to_end_without(Script& plant, NodeIndex device) {
  plant.start_model("old", edge_of(0));
  Spec spec = plant.line("press", "old");
  spec.sink = plc_of(1);
  plant.admit(spec);
  plant.start_model("old", edge_of(2));
  plant.set_program("press", device, {0, Mood::well});
  plant.run(5 * kSecond);
  plant.ask(controller::Write{{ledger::SetMode{{node_part(edge_of(0))}, Mode::draining}}});
  plant.run(4 * kSecond);
  ASSERT_EQ(plant.status("press")->grants.size(), 1U);
  EXPECT_EQ(plant.status("press")->grants.front().grant->programs.front().node, edge_of(2));
  plant.set_program("press", device, {1, Mood::well});
  plant.run(2 * kSecond);
  EXPECT_EQ(plant.hears("press", kSecond), Script::Words{"old"});
  EXPECT_EQ(plant.status("press")->state, State::running);
}

TEST_P(Coincidences, ADrainEndsThoughTheCamerasProgramStaysOff) { expect_drain_to_end_without(plant, camera_of(0)); }

TEST_P(Coincidences, ADrainEndsThoughThePlcsProgramStaysOff) { expect_drain_to_end_without(plant, plc_of(1)); }

}  // namespace
}  // namespace hollowmere::simulation
