#pragma once

// Stages with state in the simulation. Each turn keeps a number of its own as its state, so the line of descent of
// every result is known, whatever the agents have done with the bytes.

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "frames/host.h"
#include "model/spec.h"
#include "replica/world.h"

namespace hollowmere::simulation {

class Breakdowns;
class Record;

// Gives some of the spec's stages state and perhaps the spec params, and takes state from those that may have none.
// It draws from a random stream of its own.
Spec with_states(const Plant& plant, Spec spec, std::uint64_t seed);

class States {
 public:
  // The turns with state that have a part in a payload. 0 stands for none.
  using Past = std::uint64_t;
  struct Turn {
    std::string chain;
    std::string program;
    Micros instance_us = 0;
    std::size_t parent = 0;  // an index of these; 0 if it began with no state
    std::int64_t count = 1;  // of the turns in its line
    std::uint32_t missed = 0;
    std::size_t kept_bytes = 0;
    std::string input;   // the name of its first, if `goes_by_input`
    std::string camera;  // empty if it has several
  };
  struct Heard {
    std::string sink;
    std::size_t turn = 0;
    Micros at = 0;
    Micros since_us = 0;  // as the sink was told
  };

  explicit States(World& world) : world_(world) {}

  // Does a stage's work on its state, and gives the past of its output. `inputs` are those of its inputs.
  Past work(const std::string& program, const attachment::Turn& turn, const std::string& camera,
            const std::vector<Past>& inputs, attachment::Done& done);
  void hear(const attachment::Program& sink, const attachment::Result& result, Past past);
  // What an agent keeps for the sink outlasts its process.
  std::unique_ptr<carrier::Shelf> shelf_for(NodeIndex agent, const attachment::Program& sink);
  // That agent has died with its machine, so its shelves are empty.
  void lose_power(NodeIndex agent);
  // That agent is down, and its machine changes places with a spare, which has shelves of its own.
  void swap_machine(NodeIndex agent);

  // Each sink has heard one line of states for each program, which has begun anew only for a reason, and with its
  // knowledge. So no count has come twice.
  void require_one_line(const Record& record, const Breakdowns& breakdowns) const;
  // The same without the reasons, which the record no longer has after a restore.
  void require_no_old_state() const { std::ignore = breaks(); }

  // Whether the sink's machine lost power at `from`, and a node of one of the chain's stages with state was broken
  // before it was back.
  [[nodiscard]] bool waits_for_a_witness(const Record& record, const Breakdowns& breakdowns, const std::string& chain,
                                         NodeIndex sink, Micros from, Micros until) const;

  // The turns whose results the chain's sinks have heard, in order.
  [[nodiscard]] std::vector<Turn> heard_of(const std::string& chain) const;

  // For a story with several stages of one program, each of which has its own camera.
  bool goes_by_input = false;
  // Stages use a larger `state_bytes` before its change is committed, which costs those frames.
  bool outgrows_trials = false;

 private:
  // The results before and after each new beginning of a line. Requires that the sink was told of it.
  [[nodiscard]] std::vector<std::pair<Heard, Heard>> breaks() const;
  [[nodiscard]] bool descends_from(std::size_t turn, std::size_t ancestor) const;
  // Between the two results.
  [[nodiscard]] bool has_lost_power(const Heard& before, const Heard& after) const;

  World& world_;
  std::vector<Turn> turns_{1};
  std::vector<std::vector<std::size_t>> pasts_{1};
  std::vector<Heard> heard_;
  std::map<std::pair<NodeIndex, attachment::Program>, std::string> shelves_;
  decltype(shelves_) spare_shelves_;
  std::vector<std::pair<std::string, Micros>> power_losses_;  // each with a sink that it has hit
};

}  // namespace hollowmere::simulation
