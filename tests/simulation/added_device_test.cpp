// Faults are drawn for the plant that a run began with. The checks must bear with a device that has been added since.

#include <gtest/gtest.h>

#include "admission/plant_change.h"
#include "simulation/script.h"

namespace hollowmere::simulation {
namespace {

// N2601
TEST(AddedDevice, TheSilenceOfItsHostIsNoted) {
  Script plant(1, [](Layout& layout) {
    for (Node& node : layout.nodes) {
      node.passive = node.kind == NodeKind::network_switch;
      node.buffer_bytes = node.passive ? 2'000'000 : 0;
    }
    layout.nodes[camera_of(0)].hosts = {edge_of(0), edge_of(1)};
  });
  plant.start_model("m", edge_of(2));
  plant.admit(plant.line("press", "m"));

  Layout layout = plant.plant->layout();
  Link cable = layout.links[plant.plant->ports(camera_of(0)).front().link];
  cable.id = "spare";
  (cable.a == camera_of(0) ? cable.a : cable.b) = static_cast<NodeIndex>(layout.nodes.size());
  layout.links.push_back(cable);
  layout.nodes.emplace_back(Node{"spare"}).hosts = {edge_of(0)};
  const auto change = admission::change_plant(plant.record.tables(), layout);
  ASSERT_FALSE(plant.ask(controller::Write{{std::get<ledger::SetPlant>(change)}}).refusal);
  plant.run(kSecond);

  plant.breakdowns.inflict(Breakdowns::Kind::deaf, edge_of(0));
  plant.run(3 * kSecond);
  const NodeIndex spare = plant.record.tables().plant->find_node("spare").value();
  EXPECT_TRUE(std::ranges::any_of(plant.breakdowns.silences_of_hosts(),
                                  [&](const auto& silence) { return silence.first == spare; }));
}

}  // namespace
}  // namespace hollowmere::simulation
