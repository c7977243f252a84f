#pragma once

#include <gmock/gmock.h>

#include "simulation/script.h"

namespace hollowmere::simulation {

// The fixture for scripts that keep what a rare seed has found. Each runs with several seeds of its own.
class Coincidences : public ::testing::TestWithParam<std::uint64_t> {
 protected:
  using Kind = Breakdowns::Kind;
  using Words = Script::Words;

  [[nodiscard]] Spec simulated_line(std::string id, NodeIndex cell) const {
    Spec spec = plant.line(std::move(id), "", cell);
    spec.attached = false;
    spec.stages[0].on = {edge_of(cell)};
    return spec;
  }

  // At all of the chain's sinks, as `delivery` shows it.
  std::uint64_t missed(const std::string& id) {
    std::uint64_t count = 0;
    for (const Delivery& row : delivery::add_up(plant.ask(controller::ReadDelivery{}).tallies))
      count += row.id == id || row.id.starts_with(id + " ") ? row.cycles() - row.on_time : 0;
    return count;
  }

  // Until the sources have been given the instant at which the old spec stops.
  void await_instant(const std::string& id) {
    const auto stops_soon = [&](const Holding& old) {
      return old.until_us != 0 && old.until_us < plant.record.plant_now() + 500 * kMillisecond;
    };
    const auto is_named = [&] { return std::ranges::any_of(plant.status(id)->grants, stops_soon); };
    ASSERT_TRUE(plant.world.run_until(2 * kSecond, is_named));
  }

  void expect_each_frame_heard(const std::string& id) {
    const Programs::Log& log = plant.agents.programs.log_of(id);
    const std::vector<Programs::Frame> sent = log.sent;
    EXPECT_EQ(plant.hears(id, kSecond), Words{"old"});
    for (const Programs::Frame& frame : sent)
      EXPECT_EQ(std::ranges::count(log.heard, frame.instance_us, &Programs::Frame::instance_us), 1)
          << frame.instance_us;
  }

  // The news of the instant is the first that the node's agent misses.
  void cut_off_when_armed(NodeIndex node) {
    plant.record.on_revision.emplace_back([this, node](const ledger::StatusChange& change) {
      if (change.after->grants.back().until_us != 0 && plant.breakdowns.all().empty())
        plant.breakdowns.inflict(Kind::cut_management, node);
    });
  }

  void pause_controllers(Micros span) {
    Group& group = plant.controllers.group;
    for (Member member = 0; member < group.size(); ++member) {
      group[member].process.pause();
      plant.world.after(span, [&group, member] { group[member].process.resume(); });
    }
  }

  void set_sync_time(Micros time) {
    Group& group = plant.controllers.group;
    for (Member member = 0; member < group.size(); ++member) group[member].sync_time = time;
  }

  // Over the seeds, it goes once through the longest period.
  static Micros shift() { return static_cast<Micros>(GetParam()) * 5 * kMillisecond; }

  Script plant{GetParam()};
};

}  // namespace hollowmere::simulation
