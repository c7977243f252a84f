#pragma once

#include <map>
#include <string>
#include <vector>

#include "attachment/attachments.h"
#include "model/plant.h"
#include "replica/world.h"

namespace hollowmere::simulation {

// What the programs of triggered chains do and hear. A part's tag is its number, padded with spaces, and its frame and
// each result begin with that. Its recipe's params are the recipe's name, which must be a number.
class Parts {
 public:
  struct Pushed {
    Micros at = 0;  // of its trigger, in the world's time
    std::string camera;
    std::string recipe;
    std::vector<NodeIndex> takers;  // the agents that have said that the sinks will hear of it
    bool is_beyond_rate = false;
  };
  struct Heard {
    std::size_t number = 0;
    Micros at = 0;
    attachment::Cause cause = attachment::Cause::none;
    std::uint32_t skipped = 0;
    NodeIndex agent = 0;
    bool may_have_skipped = false;
  };
  struct Log {
    std::vector<Pushed> pushed;                       // by number
    std::map<std::string, std::vector<Heard>> heard;  // by sink
    std::vector<Heard> of_path;                       // the words between parts
  };

  explicit Parts(World& world) : world_(world) {}

  // The next part of the source's chain is triggered now. It is to be given to the source's agents, with their times.
  attachment::Push trigger(const attachment::Program& source, std::string recipe, std::size_t bytes,
                           std::size_t tag_bytes);
  void note_uptake(const attachment::Push& push, NodeIndex agent, attachment::Uptake uptake);
  void work(const attachment::Turn& turn, attachment::Done& done);
  // It requires a result to be its own part's.
  void hear(const attachment::Program& sink, NodeIndex agent, const attachment::Result& result, bool is_late);
  void end_process(const attachment::Program& program, NodeIndex agent) { places_.erase({program, agent}); }
  // No two hosts have taken the same part. Each sink has heard of a camera's parts in order, and between two words it
  // has been told just how many it has missed, or else that nobody knows.
  void require_accounted_for() const;
  [[nodiscard]] const Log& log_of(const std::string& chain) const;

 private:
  World& world_;
  std::map<std::string, Log> logs_;
  std::map<attachment::Program, Heard> next_;  // what the words about the path have said of it
  std::map<std::pair<attachment::Program, NodeIndex>, attachment::Place> places_;  // as each process's SDK has them
};

}  // namespace hollowmere::simulation
