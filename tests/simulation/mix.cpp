#include "simulation/mix.h"

#include <bit>

#include "model/graph.h"
#include "simulation/programs.h"

namespace hollowmere::simulation {
namespace {

constexpr Micros kMeetWithin = 2 * kSecond;
constexpr Features kNeedPrograms =
    range_of(Feature::program_dies, Feature::process_dies) | range_of(Feature::program_crashes, Feature::broken_model);

constexpr auto kNames = std::to_array<std::string_view>({"ring",
                                                         "daisy_chain",
                                                         "tree",
                                                         "full_plant",
                                                         "protection",
                                                         "standby",
                                                         "loading",
                                                         "memory",
                                                         "several_stages",
                                                         "frame_rate",
                                                         "attached",
                                                         "batches",
                                                         "graphs",
                                                         "readmit",
                                                         "move",
                                                         "other_camera",
                                                         "interrupt",
                                                         "changeover",
                                                         "timed_change",
                                                         "cancel",
                                                         "commit",
                                                         "make_room",
                                                         "rebalance",
                                                         "drain",
                                                         "plant_change",
                                                         "token",
                                                         "restore",
                                                         "agent_killed",
                                                         "agent_paused",
                                                         "node_silent",
                                                         "link_silent",
                                                         "clock_skewed",
                                                         "agent_deaf",
                                                         "link_one_way",
                                                         "program_dies",
                                                         "program_hangs",
                                                         "program_fails",
                                                         "program_overruns",
                                                         "process_dies",
                                                         "agent_cut_off",
                                                         "bad_link",
                                                         "agent_clock_stepped",
                                                         "agent_stalled",
                                                         "crash",
                                                         "all_crash",
                                                         "pause",
                                                         "all_paused",
                                                         "partition",
                                                         "foul_weather",
                                                         "slow_disk",
                                                         "lost_disk",
                                                         "cut_from_agents",
                                                         "clock_stepped",
                                                         "slow_handshakes",
                                                         "busy_controllers",
                                                         "busy_agents",
                                                         "program_crashes",
                                                         "end_off",
                                                         "camera_cold",
                                                         "camera_late",
                                                         "line_stopped",
                                                         "broken_model",
                                                         "successor",
                                                         "hall_cut_off"});
static_assert(kNames.size() == kFeatures && kFeatures <= 64);

Features traits_of(const Spec& spec) {
  const auto bit_if = [](bool holds, Feature feature) { return holds ? bit_of(feature) : 0; };
  Features traits = bit_if(spec.protection != Protection::none, Feature::protection) |
                    bit_if(spec.standby, Feature::standby) | bit_if(spec.stages.size() > 1, Feature::several_stages) |
                    bit_if(static_cast<bool>(spec.rate), Feature::frame_rate) |
                    bit_if(spec.attached, Feature::attached) | bit_if(spec.readmit, Feature::readmit) |
                    bit_if(!is_line(spec), Feature::graphs);
  for (const Stage& stage : spec.stages)
    traits |= bit_if(stage.startup_us > 0, Feature::loading) | bit_if(stage.memory_mb > 0, Feature::memory) |
              bit_if(is_broken_model_name(stage.program), Feature::broken_model);
  return traits;
}

}  // namespace

std::string_view name_of(Feature feature) { return kNames[static_cast<std::size_t>(feature)]; }

Features draw_features(World& world) {
  Features drawn = bit_of(world.any_of(std::array{Feature::ring, Feature::ring, Feature::daisy_chain, Feature::tree}));
  const auto draw = [&](Features group, const std::array<unsigned, 4>& densities) {
    const unsigned density = world.any_of(densities);
    for (; group != 0; group &= group - 1) drawn |= world.percent(density) ? group & -group : 0;
  };
  draw(range_of(Feature::full_plant, Feature::readmit), {25, 50, 50, 85});
  draw(range_of(Feature::move, Feature::restore), {15, 40, 60, 90});
  draw(kBreakdowns, {5, 15, 30, 70});
  draw(kControllerFaults, {0, 5, 20, 60});
  draw(range_of(Feature::slow_handshakes, Feature::busy_agents), {0, 20, 40, 70});
  // No promise of timing survives a step of a controller's clock, and a restore doubles the length of a run.
  for (const Feature rare : {Feature::clock_stepped, Feature::restore})
    drawn &= world.percent(30) ? drawn : ~bit_of(rare);
  // Their searches take most of the time.
  for (const Feature slow : {Feature::full_plant, Feature::graphs}) drawn &= world.percent(55) ? drawn : ~bit_of(slow);
  draw(range_of(Feature::program_dies, Feature::process_dies), {0, 10, 30, 60});  // they hit fewer chains
  draw(kTroublesOfTrials, {0, 15, 30, 60});
  if ((drawn & kTroublesOfTrials) != 0 && world.percent(50)) drawn |= bit_of(Feature::attached) | bit_of(Feature::move);
  if ((drawn & bit_of(Feature::attached)) == 0) drawn &= ~kNeedPrograms;
  if ((drawn & kBreakdowns) == 0 && world.percent(80))
    drawn |= bit_of(Feature::agent_killed)
             << world.below(std::popcount(range_of(Feature::agent_killed, Feature::link_one_way)));
  if (world.percent(35)) drawn |= bit_of(Feature::protection);
  return with_prerequisites(drawn);
}

Features with_prerequisites(Features features) {
  const auto need = [&](Features some, Feature needed) { features |= (features & some) != 0 ? bit_of(needed) : 0; };
  need(kNeedPrograms, Feature::attached);
  need(bit_of(Feature::successor), Feature::changeover);
  need(bit_of(Feature::cancel), Feature::timed_change);
  need(range_of(Feature::other_camera, Feature::interrupt) | bit_of(Feature::commit), Feature::move);
  return features;
}

Mix::Mix(World& world, Features features, Features aims) : world_(world), features_(features), aims_(aims) {
  std::string names;
  for (Features left = features; left != 0; left &= left - 1)
    names += fmt::format(" {}", kNames[std::countr_zero(left)]);
  world.trace("features:{}", names);
}

Feature Mix::any_of(Features group) const {
  group &= features_;
  for (std::uint32_t skip = world_.below(std::popcount(group)); skip > 0; --skip) group &= group - 1;
  return static_cast<Feature>(std::countr_zero(group));
}

void Mix::note_lasting(Feature feature) {
  cluster_.lasting |= bit_of(feature);
  note(feature);
}

void Mix::note(Feature feature) {
  cluster_.happened_at[feature] = world_.now();
  meet(cluster_);
  for (const auto& [id, scope] : chains_) meet(scope);
}

void Mix::note(Feature feature, const std::string& chain) {
  Scope& scope = chains_[chain];
  scope.happened_at[feature] = world_.now();
  meet(scope);
}

void Mix::note(const Chain& chain) {
  Scope& scope = chains_[chain.id()];
  scope.lasting = chain.state == State::retired ? 0 : traits_of(*chain.spec);
  for (const Holding& holding : chain.grants)
    scope.lasting |= holding.grant->seats.empty() ? 0 : bit_of(Feature::batches);
  meet(scope);
}

Features Mix::present_in(const Scope& scope) const {
  Features present = scope.lasting;
  for (const auto& [feature, at] : scope.happened_at) present |= world_.now() - at < kMeetWithin ? bit_of(feature) : 0;
  return present;
}

void Mix::meet(const Scope& scope) {
  const Features present = present_in(cluster_) | present_in(scope);
  for (Features left = present; left != 0; left &= left - 1) meetings_[std::countr_zero(left)] |= present;
}

}  // namespace hollowmere::simulation
