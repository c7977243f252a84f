#include "simulation/storm.h"

#include <array>

namespace hollowmere::simulation {
namespace {

using Harm = Havoc::Harm;

constexpr Micros kOutlastsThePromise = 2'010 * kMillisecond;
constexpr Micros kFurthestSwitch = 3 * kSecond;

Harm harm_of(World& world, Feature feature) {
  switch (feature) {
    case Feature::crash:
      return world.percent(70) ? Harm::crash_one : Harm::crash_in_turn;
    case Feature::all_crash:
      return Harm::crash_all;
    case Feature::pause:
      return Harm::pause;
    case Feature::all_paused:
      return Harm::pause_all;
    case Feature::partition:
      return world.any_of(std::array{Harm::isolate, Harm::cut_one_way, Harm::split});
    case Feature::foul_weather:
      return Harm::foul_weather;
    case Feature::slow_disk:
      return Harm::slow_disk;
    case Feature::lost_disk:
      return Harm::lose_disk;
    default:
      return Harm::step_clock;
  }
}

}  // namespace

Storm::Storm(World& world, Mix& mix, Record& record, Controllers& controllers, Programs& programs,
             Breakdowns& breakdowns, Havoc& havoc)
    : world_(world),
      mix_(mix),
      record_(record),
      controllers_(controllers),
      programs_(programs),
      breakdowns_(breakdowns),
      havoc_(havoc),
      one_at_a_time_(world.percent(60)) {
  record.on_revision.emplace_back(std::bind_front(&Storm::on_revision, this));
}

void Storm::rage() {
  if (!mix_.has(Feature::lost_disk)) havoc_.spare_disks();
  if (mix_.has_any(kBreakdowns))
    again_and_again(one_at_a_time_ ? 200 * kMillisecond : world_.spread(300 * kMillisecond, kSecond),
                    &Storm::plan_breakdown);
  if (mix_.has_any(kControllerFaults))
    again_and_again(world_.spread(150 * kMillisecond, 4 * kSecond), &Storm::harm_controllers);
  if (mix_.has(Feature::line_stopped)) again_and_again(2 * kSecond, &Storm::stop_a_line);
  programs_.on_new_end = [this](const attachment::Program& end) {
    const World::Aside aside(world_, world_.chance_for("new end", end.node + end.name));
    if (!ended_ && mix_.has_any(kTroublesOfEnds) && world_.percent(10)) trouble_end(end);
  };
}

void Storm::stop_a_line() { stop_line(camera_of(world_.below(cells_of(*record_.tables().plant)))); }

void Storm::stop_line(NodeIndex camera) {
  const std::string& id = record_.tables().plant->nodes()[camera].id;
  const Micros lasts = world_.spread(200 * kMillisecond, 8 * kSecond);
  world_.trace("the line of {} stops for {} us", id, lasts);
  world_.count("lines stopped");
  mix_.note(Feature::line_stopped);
  programs_.stop_line(id, world_.now() + lasts);
}

void Storm::trouble_end(const attachment::Program& end) {
  const Feature trouble = mix_.any_of(kTroublesOfEnds);
  if (end.role == attachment::Role::sink && trouble != Feature::end_off) return;
  breakdowns_.strike(Breakdowns::kind_of(trouble), end, world_.spread(20 * kMillisecond, 3 * kSecond));
}

// `next` is a grant that has just been booked.
void Storm::trouble_change(const Holding& next) {
  using attachment::Role;
  const Spec& spec = *next.spec;
  const NodeIndex camera = world_.any_of(sources_of(spec)).node;
  if (mix_.percent(Feature::hall_cut_off, 5)) {
    later(world_.spread(kMillisecond, kSecond), [this, camera] {
      breakdowns_.cut_off_hall(camera / kNodesInCell, world_.spread(100 * kMillisecond, 4 * kSecond));
    });
  }
  if (!spec.attached) return;
  if (mix_.percent(Feature::line_stopped, 10)) stop_line(camera);
  if (mix_.percent(Feature::program_crashes, 10))
    breakdowns_.strike(Breakdowns::Kind::program_crashes, &next, world_.spread(20 * kMillisecond, 3 * kSecond));
  if (!mix_.has_any(kTroublesOfEnds) || !world_.percent(20)) return;
  const bool of_a_sink = world_.percent(25);
  const NodeIndex node = of_a_sink ? world_.any_of(sinks_of(spec)).node : camera;
  trouble_end({of_a_sink ? Role::sink : Role::source, record_.tables().plant->nodes()[node].id, spec.id});
}

void Storm::later(Micros delay, World::Action action) {
  world_.cue_after(delay, [this, action = std::move(action)] {
    if (!ended_) action();
  });
}

void Storm::again_and_again(Micros mean_gap, void (Storm::*strike)()) {
  later(world_.between(0, 2 * mean_gap), [=, this] {
    again_and_again(mean_gap, strike);
    (this->*strike)();
  });
}

void Storm::plan_breakdown() {
  if (one_at_a_time_ && !breakdowns_.present().empty()) return;
  if (world_.percent(60) && !lies_in_wait_) return void(lies_in_wait_ = true);
  lies_in_wait_ = false;
  std::vector<ChainPtr> chains = record_.tables().sorted_chains();
  std::erase_if(chains, [&, key = world_.bits()](const ChainPtr& chain) { return !is_worth_a_strike(*chain, key); });
  break_down(chains.empty() ? "" : world_.any_by_name(chains, &Chain::id)->id());
}

// Most is promised to a protected chain.
bool Storm::is_worth_a_strike(const Chain& chain, std::uint64_t key) const {
  return chain.duty && (chain.spec->protection != Protection::none || !mix_.has(Feature::protection) ||
                        !Chance(scramble(key, chain.id())).percent(80));
}

void Storm::on_revision(const ledger::StatusChange& change) {
  const Chain& chain = *change.after;
  const std::vector<Holding> added = new_holdings(change);
  if (added.empty()) return;
  const World::Aside aside(world_, world_.chance_for("new grant", chain.id()));
  if (change.before && mix_.has_any(kTroublesOfTrials))
    later(0, [this, next = added.front()] { trouble_change(next); });
  if (!lies_in_wait_ || !is_worth_a_strike(chain, world_.bits())) return;
  lies_in_wait_ = false;
  const Micros until_switch = chain.timed ? chain.next().at.plant_us - record_.plant_now() : 0;
  const Micros lead = world_.spread(5 * kMillisecond, kSecond);
  const bool awaits_switch = until_switch > lead && until_switch < kFurthestSwitch && world_.percent(60);
  const Micros delay = awaits_switch ? until_switch - lead : world_.between(0, lead / 4 + startup_of(*chain.spec));
  waits_until_ = world_.now() + delay;
  later(delay, [this, id = chain.id()] { break_down(id); });
}

void Storm::break_down(const std::string& id) {
  if (one_at_a_time_ && (!breakdowns_.present().empty() || world_.now() < waits_until_)) return;
  const Breakdowns::Kind kind = Breakdowns::kind_of(mix_.any_of(kBreakdowns));
  const Micros lasts = world_.percent(50) ? kOutlastsThePromise : world_.spread(20 * kMillisecond, 4 * kSecond);
  if (mix_.has_any(kControllerFaults) && world_.percent(25))
    later(world_.spread(100, kSecond), [this] { harm_controllers(); });
  const std::uint64_t place = world_.percent(50) ? 0 : world_.bits();
  const ChainPtr chain = record_.status_at(id, record_.revision());
  const Holding* aim = !chain || chain->grants.empty() ? nullptr : &chain->grants[place % chain->grants.size()];
  breakdowns_.strike(kind, aim, lasts);
}

void Storm::harm_controllers() {
  const Feature feature = mix_.any_of(kControllerFaults);
  // A lone controller that hears no agent has reason to doubt them.
  if (feature == Feature::cut_from_agents && controllers_.group.size() == 1) return;
  mix_.note(feature);
  if (feature != Feature::cut_from_agents) return havoc_.strike(harm_of(world_, feature));
  controllers_.cut_from_agents_for(0, world_.spread(10 * kMillisecond, 2 * kSecond));
}

}  // namespace hollowmere::simulation
