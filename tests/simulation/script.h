#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "simulation/change_rules.h"
#include "simulation/marked_frames.h"

namespace hollowmere::simulation {

// A whole cluster of real cores that does only what a test tells it to, in virtual time. The plant is a ring of three
// cells (small_plant.h). Each edge node has one lane, and each node has one link, to its cell's switch.
//
//   Script plant;
//   plant.start_model("old", edge_of(0));
//   plant.admit(plant.line("press", "old"));
//   EXPECT_THAT(plant.hears("press", kSecond), ElementsAre("old"));
//
// The seed picks only the delays of the network, the disks and the planners. With HOLLOWMERE_TRACE set in the
// environment, all that happens is printed, and with the value "frames" each frame too. A broken rule of the ledger or
// of a change throws Violation.
class Script {
 public:
  using Words = std::vector<std::string>;

  explicit Script(std::uint64_t seed = 1, const std::function<void(Layout&)>& adapt = nullptr);

  // An attached chain from the cell's camera through one model to the cell's PLC, with a frame every 20 ms.
  [[nodiscard]] Spec line(std::string id, std::string model, NodeIndex cell = 0) const;
  // These wait until the controllers know of the program. A put starts its own sources and sinks if nothing else has.
  void start_model(const std::string& model, NodeIndex edge, Mood mood = Mood::well);
  void set_program(const std::string& name, NodeIndex node, const Programs::State& state);
  // The camera skips every period until the line is started.
  void stop_line(NodeIndex camera) { agents.programs.stop_line(plant->nodes()[camera].id, kNever); }
  void start_line(NodeIndex camera) { agents.programs.stop_line(plant->nodes()[camera].id, world.now()); }

  // Each of these waits for the controller's answer.
  controller::Reply ask(const controller::Request& request);
  controller::Reply put(const Spec& spec) { return decide({{step(spec)}}); }
  controller::Reply retire(const std::string& id) { return decide({{ledger::Retire{id}}}); }
  controller::Reply changeover(std::vector<ledger::Step> steps, std::optional<Instant> at = {});
  controller::Reply cancel(const Instant& at) { return ask(controller::Write{{ledger::Cancel{at.wall_us}}}); }
  controller::Reply cancel(ChangeId id) { return ask(controller::Write{{ledger::Cancel{.change = id}}}); }
  controller::Reply commit(ChangeId id) { return ask(controller::Write{{ledger::Commit{id}}}); }
  // Puts it, and requires it to run.
  void admit(const Spec& spec);
  // For a changeover.
  ledger::Put step(Spec spec);
  Instant instant_in(Micros delay);

  void run(Micros span) { world.run_for(span); }
  [[nodiscard]] ChainPtr status(const std::string& id) const { return record.status_at(id, record.revision()); }
  [[nodiscard]] ChangeState state_of(ChangeId id) const { return record.find_change(id)->state; }
  // Runs for so long, and gives what the chain's sinks hear, or one of them: the last model of each result, or the
  // cause, such as "failed" or "nothing". A word that is repeated is listed once.
  Words hears(const std::string& id, Micros span, std::optional<NodeIndex> sink = {});

  World world;
  Mix mix{world, bit_of(Feature::attached), 0};
  PlantPtr plant;
  Record record{world, mix, plant};
  Controllers controllers{world, mix, 3, plant, record};
  Agents agents{world, mix, plant, controllers};
  Breakdowns breakdowns{world, mix, record, controllers, agents};
  MarkedFrames marked_frames{world, record, agents};
  ChangeRules rules{world, record, agents.programs, breakdowns};

 private:
  controller::Reply decide(ledger::Decide request) { return ask(controller::Write{{std::move(request)}}); }

  std::uint32_t serials_ = 0;
};

}  // namespace hollowmere::simulation
