#pragma once

// Fixtures for stories about a chain whose last stage has state.

#include <gtest/gtest.h>

#include "simulation/script.h"

namespace hollowmere::simulation {

class Tracker : public ::testing::TestWithParam<std::uint64_t> {
 protected:
  explicit Tracker(void (*adapt)(Layout&) = nullptr) : plant(GetParam(), adapt) {
    for (const NodeIndex cell : {0, 1, 2}) {
      for (const char* model : {"detect0", "track0", "other0"}) plant.start_model(model, edge_of(cell));
    }
  }
  void TearDown() override { plant.agents.programs.states.require_one_line(plant.record, plant.breakdowns); }

  // Its deadline is four periods, so several frames are on their way at any time.
  [[nodiscard]] Spec line(std::string tracker = "track0") const {
    Spec spec = plant.line("strip", "detect0");
    spec.deadline_us = 4 * spec.period_us;
    spec.stages[0].wcet_us = 1'000;
    spec.stages.push_back(spec.stages[0]);
    spec.stages[1].program = std::move(tracker);
    spec.stages[1].state_bytes = 500;
    return spec;
  }

  void start(const Spec& spec) {
    plant.admit(spec);
    plant.run(kSecond);
  }

  [[nodiscard]] NodeIndex node_of_tracker() const {
    return index_of_resource(jobs_of(*plant.status("strip")->grants.front().grant).back().resource);
  }
  [[nodiscard]] std::vector<States::Turn> heard() const { return plant.agents.programs.states.heard_of("strip"); }

  // Whether the sink has heard the counts 1, 2, 3 and so on, and one of them just now.
  [[nodiscard]] testing::AssertionResult counts_without_a_break() {
    const std::size_t before = heard().size();
    plant.run(200 * kMillisecond);
    if (heard().size() == before) return testing::AssertionFailure() << "no result comes";
    for (std::int64_t count = 0; const States::Turn& turn : heard()) {
      if (turn.count != ++count) return testing::AssertionFailure() << turn.count << " stands for " << count;
    }
    return testing::AssertionSuccess();
  }

  // The frames between the results that the sink has heard, each of which the next turn must have been told of.
  [[nodiscard]] std::int64_t frames_missed() const {
    const std::vector<States::Turn> turns = heard();
    std::int64_t all = 0;
    for (std::size_t index = 1; index < turns.size(); ++index) {
      const Cycles cycles(line());
      EXPECT_EQ(turns[index].missed,
                cycles.containing(turns[index].instance_us) - cycles.containing(turns[index - 1].instance_us) - 1);
      all += turns[index].missed;
    }
    return all;
  }

  Script plant;
};

// The sink's machine loses power. The seed says where in the period, and the odd ones have passive switches, on which
// the first edge node hosts the PLC.
class PowerLoss : public Tracker {
 protected:
  PowerLoss() : Tracker(is_passive() ? host_first_plc : nullptr) {
    spec.readmit = true;
    spec.period_us *= 2;
    spec.deadline_us *= 2;
    spec.stages[1].on = {edge_of(1), edge_of(2)};
  }

  static bool is_passive() { return GetParam() % 2 == 1; }
  static void host_first_plc(Layout& layout) {
    for (Node& node : layout.nodes) {
      node.passive = node.kind == NodeKind::network_switch;
      node.buffer_bytes = node.passive ? 2'000'000 : 0;
    }
    layout.nodes[plc_of(0)].hosts = {edge_of(0)};
  }

  void cut_power() {
    plant.run(static_cast<Micros>(GetParam()) * 5'100);
    ASSERT_TRUE(plant.breakdowns.inflict(Breakdowns::Kind::kill, machine));
    plant.agents.programs.states.lose_power(machine);
    plant.agents.programs.on_result = [this](const attachment::Result& result) {
      was_told_of_reset |= result.state_since.has_value();
    };
  }
  void boot_after(Micros outage_us) {
    plant.run(outage_us);
    plant.breakdowns.heal();
    plant.run(10 * kSecond);
  }
  void drain(NodeIndex node) { plant.ask(controller::Write{{ledger::SetMode{{node_part(node)}, Mode::draining}}}); }
  void expect_it_goes_on() {
    const std::size_t before = heard().size();
    plant.run(200 * kMillisecond);
    const std::vector<States::Turn> turns = heard();
    EXPECT_GT(turns.size(), before);
    EXPECT_TRUE(std::ranges::adjacent_find(turns, std::greater_equal(), &States::Turn::count) == turns.end());
    EXPECT_FALSE(was_told_of_reset);
  }

  const NodeIndex machine = is_passive() ? edge_of(0) : switch_of(0);
  Spec spec = line();
  bool was_told_of_reset = false;
};

}  // namespace hollowmere::simulation
