#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "attachment/attachments.h"
#include "model/spec.h"
#include "replica/world.h"

namespace hollowmere::simulation {

inline constexpr std::uint32_t kModels = 3;

// Each stage of an attached chain is one of a few models, which always takes the same time for so many frames.
std::string model_name(std::uint32_t model);
Micros run_time_of(std::string_view model, std::size_t frames = 1);
// Whether that spec has a way to the sink that leaves such a trail of a camera and models.
bool leaves_trail(const Plant& plant, const Spec& spec, const std::string& sink, std::uint64_t trail);

enum class Mood : std::uint8_t { well, hung, failing, overrunning };

// The users' programs of the whole plant: which are there, and all that the sources have sent and the sinks have heard.
// They outlive their agents, and attach again.
class Programs {
 public:
  struct State {
    std::size_t processes = 0;
    Mood mood = Mood::well;
  };
  // One turn of a source, or one word to a sink.
  struct Frame {
    std::string node;
    Micros instance_us = 0;
    Micros period_us = 0;
    Micros at = 0;            // in the world's time
    std::uint64_t trail = 0;  // of a result; 0 for a cause
  };
  struct Log {
    std::vector<Frame> sent;
    std::vector<Frame> heard;
  };

  explicit Programs(World& world) : world_(world) {}

  void start_models(const Plant& plant);
  void start_ends(const Plant& plant, const Spec& spec);
  void set(const attachment::Program& program, const State& state);
  [[nodiscard]] State state_of(const attachment::Program& program) const;
  [[nodiscard]] const std::map<attachment::Program, State>& all() const { return states_; }

  // The output of a source or a stage.
  attachment::Buffer work(const attachment::Program& program, const attachment::Turn& turn);
  void hear(const attachment::Program& sink, const attachment::Result& result);
  // By chain.
  [[nodiscard]] const std::map<std::string, Log>& logs() const { return logs_; }

  std::function<void(const attachment::Program&)> on_change;

 private:
  World& world_;
  std::map<attachment::Program, State> states_;
  std::map<std::string, Log> logs_;
};

}  // namespace hollowmere::simulation
