#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "model/chain.h"
#include "replica/world.h"

namespace hollowmere::simulation {

// Everything that a run may have or go without.
enum class Feature : std::uint8_t {
  // The plant has one of these shapes.
  ring,
  daisy_chain,
  tree,
  // What chains ask for.
  full_plant,
  protection,
  standby,
  loading,
  memory,
  several_stages,
  frame_rate,
  attached,
  batches,
  graphs,
  readmit,
  // What clients do.
  move,
  other_camera,
  interrupt,
  changeover,
  timed_change,
  cancel,
  commit,
  make_room,
  rebalance,
  drain,
  plant_change,
  token,
  restore,
  // What breaks in the plant.
  agent_killed,
  agent_paused,
  node_silent,
  link_silent,
  clock_skewed,
  agent_deaf,
  link_one_way,
  program_dies,
  program_hangs,
  program_fails,
  program_overruns,
  process_dies,
  agent_cut_off,
  bad_link,
  agent_clock_stepped,
  agent_stalled,
  // What happens to controllers.
  crash,
  all_crash,
  pause,
  all_paused,
  partition,
  foul_weather,
  slow_disk,
  lost_disk,
  cut_from_agents,
  clock_stepped,
  // What takes time.
  slow_handshakes,
  busy_controllers,
  busy_agents,
  // What makes the trial of a new spec hard to judge.
  program_crashes,  // with a frame in hand, again and again
  end_off,          // the program of a camera or a PLC is off, or starts late
  camera_cold,      // it fails its frames for a while
  camera_late,      // it overruns them
  line_stopped,     // it skips them
  broken_model,
  successor,  // a changeover retires a chain, and puts its like under a new id
  hall_cut_off,
};

inline constexpr std::size_t kFeatures = static_cast<std::size_t>(Feature::hall_cut_off) + 1;

std::string_view name_of(Feature feature);

// A bit for each.
using Features = std::uint64_t;
// For each feature, those that it has met.
using Meetings = std::array<Features, kFeatures>;

constexpr Features bit_of(Feature feature) { return Features{1} << static_cast<unsigned>(feature); }
// Both ends included.
constexpr Features range_of(Feature first, Feature last) { return 2 * bit_of(last) - bit_of(first); }

inline constexpr Features kShapes = range_of(Feature::ring, Feature::tree);
inline constexpr Features kBreakdowns = range_of(Feature::agent_killed, Feature::agent_stalled);
inline constexpr Features kControllerFaults = range_of(Feature::crash, Feature::clock_stepped);
inline constexpr Features kTroublesOfTrials = range_of(Feature::program_crashes, Feature::hall_cut_off);
inline constexpr Features kTroublesOfEnds = range_of(Feature::end_off, Feature::camera_late);

// A random subset. Each group of features has a density of its own, so some runs have few and some nearly all.
Features draw_features(World& world);
// With the features that must be there for these to happen.
Features with_prerequisites(Features features);

// The features of one run, and which of them have met. To be drawn together is not to meet: both must have happened,
// within two seconds of each other, and to the same chain unless one of them concerns the whole cluster.
class Mix {
 public:
  // The campaign `aims` at some of them.
  Mix(World& world, Features features, Features aims);

  [[nodiscard]] bool has(Feature feature) const { return (features_ & bit_of(feature)) != 0; }
  [[nodiscard]] bool aims_at(Feature feature) const { return (aims_ & bit_of(feature)) != 0; }
  [[nodiscard]] bool has_any(Features group) const { return (features_ & group) != 0; }
  [[nodiscard]] bool percent(Feature feature, unsigned chance) const { return has(feature) && world_.percent(chance); }
  // The run must have one of the group.
  [[nodiscard]] Feature any_of(Features group) const;

  void note_lasting(Feature feature);
  void note(Feature feature);
  void note(Feature feature, const std::string& chain);
  // What its spec asks for lasts as long as the spec.
  void note(const Chain& chain);
  [[nodiscard]] const Meetings& meetings() const { return meetings_; }

  std::optional<std::uint64_t> state_seed;    // if set, specs get states and params that are drawn from this
  std::optional<std::uint64_t> trigger_seed;  // the same for triggers
  bool has_zones = false;                     // then chains that ask for protection may ask for that of a zone

 private:
  struct Scope {
    Features lasting = 0;
    std::map<Feature, Micros> happened_at;
  };

  [[nodiscard]] Features present_in(const Scope& scope) const;
  void meet(const Scope& scope);

  World& world_;
  Features features_;
  Features aims_;
  Scope cluster_;
  std::map<std::string, Scope> chains_;
  Meetings meetings_{};
};

}  // namespace hollowmere::simulation
