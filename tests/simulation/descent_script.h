#pragma once

// The fixture for stories about the descent of states. When one ends, it checks every state that a sink has heard.

#include "admission/plant_change.h"
#include "replica/tally.h"
#include "simulation/tracker_script.h"

namespace hollowmere::simulation {

class Descent : public PowerLoss {
 protected:
  // How often the sinks have heard a first turn.
  [[nodiscard]] std::ptrdiff_t beginnings() const { return std::ranges::count(heard(), 1, &States::Turn::count); }

  controller::Reply interrupt(const Spec& next) {
    ledger::Put put = plant.step(next);
    put.interrupt = true;
    return plant.ask(controller::Write{{ledger::Decide{{put}}}});
  }
  void expect_commit(const controller::Reply& reply) {
    ASSERT_FALSE(reply.refusal) << reply.refusal->message;
    plant.run(4 * kSecond);
    EXPECT_EQ(plant.state_of(reply.changes.at(0)), ChangeState::committed);
  }
  void swap_machine() {
    plant.breakdowns.inflict(Breakdowns::Kind::kill, machine);
    states.swap_machine(machine);
  }
  [[nodiscard]] std::string back_up() const { return ledger::encode_tables(plant.record.tables()); }
  void lose_controllers() {
    for (Member member = 0; member < plant.controllers.group.size(); ++member) plant.controllers.group.crash(member);
  }
  void restore_only(const std::string& backup) {
    ledger::Tables tables = ledger::decode_tables(backup);
    ledger::begin_epoch(tables, 2, 1'000'000);
    // The last listeners are the rules for changes, which go by what clients were told in the lost history.
    plant.record.on_applied.pop_back();
    plant.record.on_revision.pop_back();
    plant.record.restore(tables);
    plant.controllers.group.seed(0, {Tally::kLineage.cluster, 2, 2}, bytes_of(ledger::encode_tables(tables)));
    plant.controllers.group.start_all();
    is_restored = true;
  }
  void restore(const std::string& backup) {
    restore_only(backup);
    const std::size_t before = heard().size();
    boot_after(kMillisecond);
    EXPECT_GT(heard().size(), before + 20);
  }
  void rehost(NodeIndex from, NodeIndex to) {
    plant.breakdowns.inflict(Breakdowns::Kind::kill, from);
    plant.run(3 * kSecond);
    Layout layout = plant.record.tables().plant->layout();
    layout.nodes[plc_of(0)].hosts = {to};
    const auto change = std::get<ledger::SetPlant>(admission::change_plant(plant.record.tables(), layout));
    const RefusalPtr refusal = plant.ask(controller::Write{{change}}).refusal;
    ASSERT_FALSE(refusal) << refusal->message;
    boot_after(kMillisecond);
  }
  void TearDown() override { is_restored ? states.require_no_old_state() : PowerLoss::TearDown(); }

  // With a tracker for each of these cells' cameras.
  [[nodiscard]] Spec views(const std::vector<NodeIndex>& cells) const {
    Spec graph = spec;
    graph.stages.clear();
    graph.source = camera_of(cells.front());
    Stage fuse = spec.stages[0];
    for (const NodeIndex cell : cells) {
      if (cell != cells.front()) graph.other_sources.push_back({camera_of(cell), spec.bytes});
      fuse.from.push_back(made_by(graph.stages.size()));
      Stage& view = graph.stages.emplace_back(spec.stages[1]);
      view.name = fmt::format("view{}", cell);
      view.from = {sent_by(camera_of(cell))};
    }
    graph.stages.push_back(fuse);
    return graph;
  }

  States& states = plant.agents.programs.states;
  bool is_restored = false;
};

}  // namespace hollowmere::simulation
