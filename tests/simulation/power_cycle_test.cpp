// Every machine, switch and kind of program is switched off, and then on again. The seed picks both orders and the
// pauses. The odd ones have passive switches and hosted devices.

#include <gtest/gtest.h>

#include "simulation/script.h"

namespace hollowmere::simulation {
namespace {

class PowerCycle : public ::testing::TestWithParam<std::uint64_t> {
 protected:
  using Toggle = std::function<void(bool is_on)>;

  PowerCycle() : plant(GetParam(), is_passive() ? host_devices : nullptr) {
    for (const NodeIndex cell : {0, 1, 2}) plant.start_model("m", edge_of(cell));
    for (const NodeIndex cell : {0, 1, 2}) {
      Spec& spec = specs.emplace_back(plant.line(fmt::format("c{}", cell), "m", cell));
      spec.readmit = true;
      spec.period_us *= 2;
      spec.deadline_us = 150'000;
    }
    specs[0].stages[0].state_bytes = 100;
    specs[0].stages[0].on = {edge_of(1), edge_of(2)};
    specs[1].protection = Protection::edge;
    specs[2].standby = true;
    for (const Spec& spec : specs) plant.admit(spec);
    plant.run(kSecond);
  }

  static bool is_passive() { return GetParam() % 2 == 1; }
  static void host_devices(Layout& layout) {
    for (Node& node : layout.nodes) {
      node.passive = node.kind == NodeKind::network_switch;
      node.buffer_bytes = node.passive ? 2'000'000 : 0;
    }
    layout.nodes[camera_of(0)].hosts = layout.nodes[plc_of(0)].hosts = {edge_of(0)};
    layout.nodes[camera_of(1)].hosts = layout.nodes[plc_of(1)].hosts = {edge_of(1), edge_of(2)};
  }

  Toggle programs_with(attachment::Role role) {
    return [this, role](bool is_on) {
      for (const auto& [program, state] : std::map(plant.agents.programs.all())) {
        if (program.role == role) plant.agents.programs.set(program, {is_on ? 1U : 0U});
      }
    };
  }
  std::vector<Toggle> toggles() {
    std::vector<Toggle> all;
    for (Member member = 0; member < plant.controllers.group.size(); ++member) {
      all.emplace_back([&group = plant.controllers.group, member](bool is_on) {
        is_on ? group.start(member) : group.crash(member);
      });
    }
    for (Agents::Host& host : plant.agents.hosts()) {
      all.emplace_back([this, &host](bool is_on) {
        if (is_on) return plant.agents.start(host);
        plant.agents.kill(host, false);
        plant.agents.programs.states.lose_power(host.node);
      });
    }
    for (const auto role : {attachment::Role::source, attachment::Role::stage, attachment::Role::sink})
      all.push_back(programs_with(role));
    if (!is_passive()) return all;
    all.emplace_back([this](bool is_on) {
      if (is_on) return plant.breakdowns.heal();
      for (const NodeIndex cell : {0, 1, 2}) plant.breakdowns.inflict(Breakdowns::Kind::silence_node, switch_of(cell));
    });
    return all;
  }

  Script plant;
  std::vector<Spec> specs;
};

INSTANTIATE_TEST_SUITE_P(Seeds, PowerCycle, ::testing::Range<std::uint64_t>(0, 40));

TEST_P(PowerCycle, EndsWithEveryChainRunningAndProtected) {
  for (const bool is_on : {false, true}) {
    for (std::vector<Toggle> left = toggles(); !left.empty();) {
      std::swap(left[plant.world.below(left.size())], left.back());
      left.back()(is_on);
      left.pop_back();
      if (plant.world.percent(50)) plant.run(plant.world.spread(10 * kMillisecond, 5 * kSecond));
    }
    plant.run(is_on ? 15 * kSecond : kSecond);
  }
  for (const Spec& spec : specs) {
    EXPECT_EQ(plant.hears(spec.id, 500 * kMillisecond), Script::Words{"m"}) << spec.id;
    const ChainPtr chain = plant.status(spec.id);
    EXPECT_EQ(name_of(chain->state), "running") << spec.id;
    EXPECT_FALSE(chain->protection_missing || chain->standby_missing) << spec.id;
  }
}

}  // namespace
}  // namespace hollowmere::simulation
