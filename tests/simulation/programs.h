#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "attachment/attachments.h"
#include "model/spec.h"
#include "replica/world.h"
#include "simulation/parts.h"
#include "simulation/states.h"

namespace hollowmere::simulation {

inline constexpr std::uint32_t kModels = 3;
inline constexpr Micros kRestartedWithin = 80 * kMillisecond;

// Each stage of an attached chain is one of a few models, which always takes the same time for so many frames.
std::string model_name(std::uint32_t model);
// A new model that answers no frame well: it fails, overruns or crashes.
std::string broken_model_name(std::uint32_t model);
bool is_broken_model_name(std::string_view name);
Micros run_time_of(std::string_view model, std::size_t frames = 1);
// Whether that spec has a way to the sink that leaves such a trail of a camera and models.
bool leaves_trail(const Plant& plant, const Spec& spec, const std::string& sink, std::uint64_t trail);

// A process that is `crashing` dies with each frame in hand, and is started again.
enum class Mood : std::uint8_t { well, hung, failing, overrunning, crashing };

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
    attachment::Cause cause = attachment::Cause::none;
    std::int32_t bytes = 0;     // that a source may send
    NodeIndex agent = 0;        // a hosted device has a process of its program on each host
    bool is_late = false;       // its sink was told after the deadline
    std::uint32_t skipped = 0;  // these two as the SDK would give them
    bool may_have_skipped = false;
  };
  // How a turn ended, or that a sink took a result.
  struct Answer {
    attachment::Program program;
    Micros at = 0;  // when it was called, in the world's time
    attachment::Cause end = attachment::Cause::none;
    Micros instance_us = 0;  // these two are those of a turn
    std::uint8_t stage = 0;
  };
  struct Log {
    std::vector<Frame> sent;
    std::vector<Answer> answers;
    std::vector<Frame> heard;
  };

  explicit Programs(World& world) : states(world), parts(world), world_(world) {}

  void start_models(const Plant& plant);
  void start_broken_models(const Plant& plant);
  // Starts sound programs under their names.
  void mend_broken_models();
  [[nodiscard]] bool is_broken_model(std::string_view name, Micros at) const;
  void start_ends(const Plant& plant, const Spec& spec);
  void set(const attachment::Program& program, const State& state);
  void restart(const attachment::Program& program, const State& state);
  [[nodiscard]] State state_of(const attachment::Program& program) const;
  [[nodiscard]] const std::map<attachment::Program, State>& all() const { return states_; }

  // While a line is stopped, all programs on its camera skip their turns. That is no fault, and excuses nothing.
  void stop_line(const std::string& camera, Micros until) { stopped_until_[camera] = until; }
  void start_lines();
  [[nodiscard]] bool was_stopped(const std::string& camera, Micros since) const;

  void note_turn(const attachment::Program& program, NodeIndex agent, const attachment::Turn& turn,
                 attachment::Cause end);
  void note_push(const attachment::Push& push, NodeIndex agent, attachment::Uptake uptake);
  // Fills in what a source or a stage has made.
  void work(const attachment::Program& program, const attachment::Turn& turn, attachment::Done& done);
  void hear(const attachment::Program& sink, NodeIndex agent, const attachment::Result& result, bool is_late);
  // The last model that a result has passed, or else its camera.
  [[nodiscard]] const std::string& maker_of(const Frame& result) const { return makers_.at(result.trail); }
  [[nodiscard]] const Log& log_of(const std::string& chain) const;
  // By chain.
  [[nodiscard]] const std::map<std::string, Log>& logs() const { return logs_; }

  States states;
  Parts parts;
  std::function<void(const attachment::Program&, const attachment::Turn&, attachment::Done&)> on_work;  // may be empty
  std::function<void(const attachment::Result&)> on_result;                                             // likewise
  // Likewise. It gets the time on the sink's host.
  std::function<void(const attachment::Program& sink, const attachment::Result&, Micros now)> on_word;
  std::function<void(const attachment::Program&)> on_change;
  // From the release. Otherwise sources answer well before it.
  std::optional<Micros> source_answers_after_us;
  std::function<void(const attachment::Program&)> on_new_end;  // may be empty

 private:
  World& world_;
  std::map<attachment::Program, State> states_;
  std::map<std::string, Log> logs_;
  std::map<std::uint64_t, std::string> makers_;  // by trail
  // By chain and trail: the only camera behind the last such payload, or none after a join.
  std::map<std::pair<std::uint64_t, std::uint64_t>, std::string> cameras_;
  std::map<std::string, Micros> stopped_until_;  // by camera
  std::map<std::pair<attachment::Program, NodeIndex>, attachment::Place>
      places_;  // of each sink's last word on each agent
  Micros models_mended_at_ = kNever;
};

}  // namespace hollowmere::simulation
