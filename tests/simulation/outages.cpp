#include "simulation/outages.h"

#include "job_pool/mirror.h"
#include "model/graph.h"
#include "model/protection.h"
#include "model/state.h"
#include "model/timers.h"
#include "simulation/accounting.h"
#include "simulation/host_waits.h"

namespace hollowmere::simulation {
namespace {

using Breakdown = Breakdowns::Breakdown;
using Kind = Breakdowns::Kind;

constexpr Micros kWatchEvery = 10 * kMillisecond;
constexpr Micros kReadEvery = 100 * kMillisecond;
// No frame is on its way for longer than this.
constexpr Micros kLongestFlight = 160 * kMillisecond;
constexpr Micros kLongestPeriod = 42 * kMillisecond;
// A repair may be taken back for so long.
constexpr Micros kProvisional = micros(timers::kPromise);
// A silence dates from the last keep-alive, which on a starved host may be well before the fault.
constexpr Micros kSoonestRevocation = 750 * kMillisecond;
// A source is given so long to hear of an abort. A busy or paused controller may take longer to tell it.
constexpr Micros kTimeToHear = 100 * kMillisecond;
constexpr Micros kBusyPatience = 100 * kMillisecond;
// Until an agent has left a controller that lags.
constexpr Micros kCatchUp = 700 * kMillisecond;

// A changeover may take the budget of a chain that it retires at once, with frames of an earlier spec still on it.
bool cuts_a_drain_short(const ledger::StatusChange& change) {
  const Chain& after = *change.after;
  return after.state == State::retired && std::ranges::any_of(change.before->grants, [&](const Holding& holding) {
           return holding.phase == Phase::draining && holding.stop_us + holding.spec->deadline_us > after.changed_us &&
                  std::ranges::find(after.grants, holding.id, &Holding::id) == after.grants.end();
         });
}

// A chain that was displaced before it first ran has such a repair too, though no sink has been out. So has the old
// spec of one whose new spec has a place, and it is then not displaced.
bool loses_a_provisional_repair(const ledger::StatusChange& change) {
  const Chain& after = *change.after;
  return change.before && std::ranges::any_of(change.before->grants, [&](const Holding& holding) {
           const bool is_of_old_spec = after.duty && after.duty->generation != after.generation &&
                                       after.duty->generation == holding.generation && holding.phase == Phase::active;
           return holding.repairs &&
                  ((after.state == State::displaced && holding.repairs == after.displacement) || is_of_old_spec) &&
                  after.changed_us < holding.repairs->began_us() + kProvisional &&
                  std::ranges::count(after.grants, holding.id, &Holding::id) == 0;
         });
}

// A changeover that retires a simulated chain is aborted or superseded, and has taken its room or let it fail.
bool returns_without_its_room(const ledger::StatusChange& change) {
  return change.before->state == State::retired && change.after->duty && !change.after->spec->attached &&
         change.after->duty->generation == change.before->generation &&
         std::ranges::count(change.before->grants, Phase::active, &Holding::phase) == 0;
}

std::set<Revision> generations_of(const Chain& chain) {
  std::set<Revision> generations;
  for (const Holding& holding : chain.grants) generations.insert(holding.generation);
  if (!chain.over()) generations.insert(chain.generation);
  if (chain.duty) generations.insert(chain.duty->generation);
  return generations;
}

// The instant that its sources have been given for an immediate change, until they have confirmed it. Otherwise 0.
Micros switches_from(const Chain& chain) {
  const Candidate* own = chain.immediate();
  return own != nullptr && !own->has_switched ? own->from_us : 0;
}

// The time that a real source is given to hear that its turn passes to a grant of another phase.
Micros notice_of_phase(const Holding& old, const Holding& next) {
  return old.spec->attached && old.grant->release_us != next.grant->release_us ? 500 * kMillisecond : 0;
}

bool has_only_failed(const Version& version) {
  return !version.has_run &&
         std::ranges::any_of(version.grants, [](const Holding& holding) { return holding.checklist.failed != 0; });
}

// Its sources may have had a turn for it.
bool has_begun(const Holding& holding, Micros now_us) {
  return !holding.is_held && holding.from_us <= now_us + kLongestPeriod + kWatchEvery;
}

bool is_in_service(const Chain& chain) { return chain.duty && chain.duty->generation == chain.generation; }

// A camera has one turn in a cycle. What its old grant is held for beyond the overlap, at another phase, is only for
// the frames of a camera that hears late. It does not stand in for the new grant then.
Micros overlaps_until(const Chain& chain, const Holding& old) {
  Micros notice_us = 0;
  for (const Holding& next : chain.grants) {
    if (next.generation == old.generation && next.phase == Phase::active && !next.grant->is_fallback())
      notice_us = std::max(notice_us, notice_of_phase(old, next));
  }
  return old.stop_us - notice_us;
}

// Nor does the new grant stand in for the old one, until the frames that were taken for that have arrived. A camera
// that has not confirmed the old grant's end may still be taking them.
bool awaits_the_turn(const Holding& old, const Holding& next, Micros now_us) {
  if (old.generation != next.generation || old.grant->is_fallback()) return false;
  const Micros notice_us = notice_of_phase(old, next);
  if (old.phase != Phase::draining)
    return notice_us != 0 && old.phase == Phase::active && next.phase == Phase::installing;
  const Micros passes_us = old.stop_us - notice_us + kTimeToHear;
  return next.phase == Phase::active && notice_us != 0 &&
         (now_us <= passes_us + latest_deadline_us(*old.spec) || old.stopped_us == kNever);
}

bool has_any(const std::vector<PartIndex>& parts, const std::vector<PartIndex>& wanted) {
  return std::ranges::find_first_of(parts, wanted) != parts.end();
}

bool knows_of_a_failure(const ledger::Tables& tables) {
  for (PartIndex part = 0; part < tables.plant->part_bound(); ++part) {
    if (is_silent(tables.health[part].condition)) return true;
  }
  return std::ranges::any_of(tables.programs->all, is_silent, &AttachedProgram::condition);
}

bool leaves_its_change(const Chain& before, const Chain& after) {
  return before.immediate() != nullptr &&
         (after.immediate() == nullptr || after.immediate()->change != before.immediate()->change);
}

// The instant from which a source that has not heard of this revision sends other frames than its sinks expect.
std::optional<Micros> diverges_from(const Chain& before, const Chain& after) {
  if (before.timed && before.next().is_armed && !(after.timed && after.next().is_armed))
    return before.next().at.plant_us;
  const auto loses_the_turn = [&](const Holding& one) {
    const auto was = std::ranges::find(before.grants, one.id, &Holding::id);
    return one.yields_turn && was != before.grants.end() && !was->yields_turn;
  };
  if (std::ranges::any_of(after.grants, loses_the_turn)) return after.changed_us;
  const Candidate* own = before.immediate();
  if (leaves_its_change(before, after) && own->from_us != 0) return own->from_us;
  // The other cameras of a graph switch without it.
  const bool has_several = senders_of(*after.spec).size() > 1 || senders_of(*after.committed().spec).size() > 1;
  return has_several && switches_from(after) != 0 ? std::optional(switches_from(after)) : std::nullopt;
}

}  // namespace

Outages::Outages(World& world, Mix& mix, Record& record, Agents& agents, Breakdowns& breakdowns)
    : world_(world),
      mix_(mix),
      record_(record),
      agents_(agents),
      breakdowns_(breakdowns),
      readers_(agents.hosts().size()) {
  record.on_revision.emplace_back(std::bind_front(&Outages::on_revision, this));
  breakdowns.on_begin = std::bind_front(&Outages::on_breakdown, this);
  watch();
}

void Outages::watch() {
  if (ended_) return;
  allow_for_clock_steps();
  for (auto& [id, account] : accounts_) review(account);
  for (std::size_t number = 0; number < readers_.size(); ++number) {
    Agents::Host& host = agents_.hosts()[number];
    Reader& reader = readers_[number];
    if (std::exchange(reader.life, host.process.life()) != reader.life) reader.readings.clear();
    if (breakdowns_.last_in_touch(host.node, world_.now()) == world_.now()) reader.in_touch_at = world_.now();
    if (host.process.running() && world_.now() >= reader.read_at + kReadEvery) read(host, reader);
  }
  world_.after(kWatchEvery, [this] { watch(); });
}

// A follower passes a step of its monotonic clock on to its agents, until the leader answers or it stops serving them.
// Real frames that pass those agents miss their slots meanwhile.
void Outages::allow_for_clock_steps() {
  const auto steps = world_.counts().find("fault: clock step");
  if (steps != world_.counts().end() && std::exchange(clock_steps_, steps->second) != steps->second)
    clock_stepped_at_ = world_.now() - kWatchEvery;
  if (clock_stepped_at_ + kCatchUp < world_.now()) return;
  const auto is_misled = [&](PartIndex part) {
    return !is_link_part(part) && agents_.host_of(index_of_part(part)).clock_set_at >= clock_stepped_at_;
  };
  const auto is_hit = [&](const Holding& holding) {
    return holding.spec->attached && any_part(*record_.tables().plant, *holding.grant, is_misled);
  };
  for (auto& [id, account] : accounts_) {
    if (std::ranges::none_of(account.status->grants, is_hit)) continue;
    for (auto& [sink, outlet] : account.outlets)
      outlet.allowed.push_back({clock_stepped_at_ - kLongestFlight, clock_stepped_at_ + kCatchUp, kAnyNumber});
  }
}

// The sources switch by themselves, whether or not the ledger has noticed.
bool Outages::has_switched(const Chain& chain) const {
  return chain.timed && chain.next().is_armed && record_.plant_now() + 2 * kWatchEvery >= chain.next().at.plant_us;
}

bool Outages::is_harmed(const Holding& holding, const WalkedHop& hop) const {
  if (hop.is_job() && holding.spec->attached && breakdowns_.is_broken_model(holding.spec->stages[hop.stage()]))
    return true;
  const Plant& plant = *record_.tables().plant;
  const std::vector<PartIndex> parts{part_of(hop.resource), node_part(plant.from(hop.resource)),
                                     node_part(plant.to(hop.resource))};
  return std::ranges::any_of(breakdowns_.present(), [&](const Breakdown* breakdown) {
    if (!has_any(parts, breakdown->parts)) return false;
    if (!breakdown->program) return !breakdown->is_brief || holding.spec->attached;
    if (breakdown->program->role != attachment::Role::stage) return breakdowns_.harms(*breakdown, holding);
    return holding.spec->attached && hop.is_job() &&
           holding.spec->stages[hop.stage()].program == breakdown->program->name;
  });
}

bool Outages::delivers(const Holding& holding, NodeIndex sink) const {
  // A skipped input counts as missing, so a join may then be unable to spare another.
  const bool has_stopped_line =
      holding.spec->attached && std::ranges::any_of(sources_of(*holding.spec), [&](const Source& one) {
        return agents_.programs.was_stopped(record_.tables().plant->nodes()[one.node].id,
                                            world_.now() - kLongestFlight);
      });
  absl::InlinedVector<bool, 32> is_alive;
  for (const WalkedHop& hop : walk(*holding.spec, *holding.grant)) {
    const std::size_t needed =
        hop.is_job() && !has_stopped_line ? inputs_needed(*holding.spec, hop.stage()) : hop.after().size();
    const std::size_t come = std::ranges::count_if(hop.after(), [&](HopIndex index) { return is_alive[index]; });
    is_alive.push_back(come >= needed && !is_harmed(holding, hop));
    if (!hop.is_job() && record_.tables().plant->to(hop.resource) == sink) return is_alive.back();
  }
  return false;
}

// Each spec whose frames may be on their way to that sink has a grant that delivers all of them.
bool Outages::is_safe(const Chain& chain, NodeIndex sink) const {
  const auto lacks_an_end = [](const Version* version) { return version->source_missing || version->sink_missing; };
  if (chain.state == State::revoked || lacks_an_end(&chain) || lacks_an_end(&chain.leading())) return false;
  if (has_switched(chain) && !is_ready_to_switch(chain)) return false;
  if (!chain.leading().has_run && !chain.unconfirmed.empty()) return false;  // its source has yet to hear of its start
  if (chain.duty_ended_us > record_.plant_now()) return false;  // a spec that has been aborted is still due
  return std::ranges::all_of(generations_of(chain), [&](Revision generation) {
    if (chain.timed && chain.next().spec && chain.next().generation == generation && !has_switched(chain)) return true;
    const bool is_switching = generation == chain.generation && switches_from(chain) != 0;
    const bool is_due = is_switching || (chain.duty && chain.duty->generation == generation);
    const Micros due_from_us = is_switching ? switches_from(chain) + kLongestPeriod : is_due ? chain.duty->from_us : 0;
    return std::ranges::any_of(chain.grants, [&](const Holding& holding) {
      if (holding.generation != generation || holding.grant->is_fallback()) return false;
      const auto loses_its_turns = [&](const Holding& old) {
        return awaits_the_turn(old, holding, record_.plant_now()) && !delivers(old, sink);
      };
      if (std::ranges::any_of(chain.grants, loses_its_turns)) return false;
      // A move that its spec's end has overtaken leaves the last frames on the old grant.
      const auto has_frames_alone = [&](const Holding& old) {
        return old.generation == generation && !old.grant->is_fallback() && old.start_us < holding.start_us &&
               record_.plant_now() < holding.start_us + latest_deadline_us(*old.spec) && !delivers(old, sink);
      };
      if (!is_due && holding.phase == Phase::draining && std::ranges::any_of(chain.grants, has_frames_alone))
        return false;
      const Micros starts_us = std::max(holding.start_us, holding.from_us);
      const bool carries_all =
          !is_due ||
          ((holding.phase == Phase::active || overlaps_until(chain, holding) > record_.plant_now()) &&
           !holding.is_held && (starts_us <= due_from_us || starts_us + kLongestFlight < record_.plant_now()));
      // If the switch is never confirmed, the old spec's sinks have missed its cycles too.
      return std::ranges::all_of(sinks_of(*holding.spec), [&](const Sink& one) {
        return (one.node != sink && !is_switching) || (carries_all && delivers(holding, one.node));
      });
    });
  });
}

void Outages::review(Account& account) {
  const Chain& chain = *account.status;
  if (account.cover && (world_.now() > account.cover->breakdown->over_at ||
                        record_.plant_now() + 2 * kWatchEvery >= account.cover->until_plant_us))
    account.cover.reset();
  if (has_switched(chain) || switches_from(chain) != 0) account.duty_changed_at = world_.now();
  if (const Micros from_us = switches_from(chain); from_us != 0)
    account.uncounted = {world_.now() - record_.plant_now() + from_us, world_.now()};
  allow_for_unconfirmed(account);
  // Its status has said so. The old spec stops all the same.
  bool has_cause = has_switched(chain) && !is_ready_to_switch(chain);
  if (has_cause) account.cover.reset();
  // Its failed grant may be gone by the time that a draining one stops.
  has_cause |= chain.leading().state == State::displaced;
  // A changeover has taken the room of a simulated chain that it retires, so an abort will displace that.
  account.gave_up_room =
      chain.committed().state == State::displaced && (account.gave_up_room || chain.state == State::retired);
  if (account.gave_up_room) account.touched_at = world_.now();
  const auto runs_a_broken_model = [&](const Holding& holding) {
    return has_begun(holding, record_.plant_now()) && breakdowns_.has_broken_model(*holding.spec);
  };
  // Other chains' frames may get such a model condemned, which displaces a chain before it has begun.
  if (breakdowns_.has_broken_model(*chain.leading().spec) ||
      (chain.leading().over() && breakdowns_.has_broken_model(*chain.spec)))
    account.touched_at = world_.now();
  if (std::ranges::any_of(chain.grants, runs_a_broken_model)) {
    has_cause = true;
    account.touched_at = world_.now();
    account.cover.reset();
  }
  for (const Breakdown* breakdown : breakdowns_.present()) {
    for (const Holding& holding : chain.grants) {
      has_cause |= !holding.grant->without.empty();
      if (!breakdowns_.touches(*breakdown, holding)) continue;
      account.touched_at = world_.now();
      has_cause |= breakdown->kind != Kind::cut_management && (!breakdown->is_brief || holding.spec->attached);
    }
  }
  for (auto& [sink, outlet] : account.outlets) {
    outlet.is_out = (outlet.is_out || has_cause) && !is_safe(chain, sink);
    if (outlet.is_out) allow(account, outlet);
  }
}

// A source that is out of touch keeps to its last order, and the status names it meanwhile.
void Outages::allow_for_unconfirmed(Account& account) {
  const Chain& chain = *account.status;
  if (chain.unconfirmed.empty()) account.diverges_from_us = kNever;
  if (account.diverges_from_us > record_.plant_now() + kLongestPeriod) return;
  // An agent leaves a controller that has stopped or lags, but that takes a while.
  const bool is_failing_over = world_.now() > account.diverged_at + kTimeToHear &&
                               world_.now() < account.diverged_at + kCatchUp &&
                               breakdowns_.controller_harmed_at() + kCatchUp > account.diverged_at;
  for (auto& [sink, outlet] : account.outlets) {
    for (const NodeIndex source : chain.unconfirmed) {
      const auto is_aside = [&, node = sink](const Sink& one) {
        return one.node == node && passes_by(*chain.spec, source, one);
      };
      const bool is_cut_off = breakdowns_.last_in_touch(source, world_.now()) < world_.now();
      const char* excuse = is_cut_off ? "cycles of a source that was out of touch, and kept its last order"
                                      : "cycles of a source that heard late from a harmed controller (N1074)";
      if ((is_cut_off || is_failing_over) && std::ranges::none_of(sinks_of(*chain.spec), is_aside))
        outlet.allowed.push_back({world_.now(), world_.now() + 2 * kLongestPeriod + kWatchEvery, kAnyNumber, excuse});
    }
  }
}

void Outages::allow(Account& account, Outlet& outlet) {
  outlet.is_out = true;
  account.touched_at = account.out_at = world_.now();
  const std::int64_t count = account.cover ? account.cover->most_lost.value_or(kAnyNumber) : kAnyNumber;
  const Cycles now{world_.now() - kLongestFlight, world_.now() + 2 * kWatchEvery, count};
  // Each failure has a gap of its own, however soon it follows the last.
  const Micros struck_at = account.cover ? account.cover->breakdown->struck_at : kNever;
  if (std::exchange(outlet.covered_at, struck_at) != struck_at || outlet.allowed.empty() ||
      outlet.allowed.back().until < now.from || outlet.allowed.back().count != count) {
    if (count != kAnyNumber) world_.count("gaps held against gap_us");
    outlet.allowed.push_back(now);
  }
  outlet.allowed.back().until = now.until;
}

// The status speaks for the spec that it names. Any other that may have frames is judged by its own grants.
std::optional<Outages::Cover> Outages::cover_of(const Chain& chain, const Breakdown& breakdown) const {
  if (chain.spec->protection == Protection::none || chain.over() || chain.state == State::displaced ||
      has_any(chain.exposed, breakdown.parts))
    return std::nullopt;
  // After an interruption a chain is due at once, but its gap lasts until its fallbacks have loaded too.
  const auto is_loading = [&](const Holding& one) {
    return one.phase == Phase::installing && has_any(one.grant->covers, breakdown.parts);
  };
  if (interrupted_.contains(chain.generation) && !chain.has_run && std::ranges::any_of(chain.grants, is_loading))
    return Cover{&breakdown};
  Cover cover{&breakdown};
  bool has_gap = breakdown.kind != Kind::skew;
  // The gap is stated for the set detection time, which busy agents stretch.
  const Micros patience_us = mix_.has(Feature::busy_agents) ? kBusyPatience : 0;
  std::int64_t most_lost = 0;
  for (const Revision generation : generations_of(chain)) {
    std::vector<const Grant*> grants;
    SpecPtr spec;
    Micros stop_us = 0;
    const bool is_due = chain.duty && chain.duty->generation == generation;
    for (const Holding& holding : chain.grants) {
      if (holding.generation != generation || (is_due && holding.phase == Phase::installing)) continue;
      grants.push_back(holding.grant.get());
      spec = holding.spec;
      stop_us = std::max(stop_us, holding.phase == Phase::draining ? holding.stop_us : kNever);
    }
    if (!spec) return std::nullopt;
    const Exposure exposure = exposure_of(*record_.tables().plant, *spec, grants);
    const bool is_exposed = spec->protection == Protection::none || has_any(exposure.exposed, breakdown.parts);
    // The status counts the last frames of an earlier spec.
    if (generation != chain.generation && !is_due && stop_us != kNever) {
      most_lost = std::max(most_lost, hollowmere::Cycles(*spec).containing(chain.gap_us + patience_us + 1));
      continue;
    }
    if (is_exposed && generation != chain.generation && !is_due && chain.timed) {
      cover.until_plant_us = chain.next().at.plant_us;
      continue;
    }
    has_gap &= !is_exposed || (generation == chain.generation && is_due);
    const Micros gap_us = generation == chain.generation ? chain.gap_us : exposure.gap_us;
    most_lost = std::max(most_lost, hollowmere::Cycles(*spec).containing(gap_us + patience_us + 1));
  }
  if (has_gap) cover.most_lost = most_lost;
  return cover;
}

void Outages::on_breakdown(const Breakdown& breakdown) {
  const bool is_single = breakdowns_.present().size() == 1 && Breakdowns::is_one_part(breakdown);
  for (auto& [id, account] : accounts_) {
    account.cover =
        is_single && account.out_at + kWatchEvery < world_.now() ? cover_of(*account.status, breakdown) : std::nullopt;
    review(account);
  }
}

// Until the failure is known, a client may still get a chain a place that is exposed to it, or has a longer gap.
void Outages::update_cover(Account& account, const ledger::StatusChange& change) const {
  if (!account.cover) return;
  if (change.after->state == State::retired) return account.cover.reset();
  // Another chain's loss may abort a change, and take this one back to a camera or a PLC that the failure has hit.
  const auto is_hit = [&](NodeIndex end) {
    return std::ranges::count(account.cover->breakdown->parts, node_part(end)) > 0;
  };
  if (change.before && leaves_its_change(*change.before, *change.after) && change.after->spec != change.before->spec &&
      std::ranges::any_of(ends_of(*change.after->spec), is_hit))
    return account.cover.reset();
  if (change.after->over() || knows_of_a_failure(record_.tables())) return;
  const std::optional<std::int64_t> before = account.cover->most_lost;
  account.cover = cover_of(*change.after, *account.cover->breakdown);
  if (!account.cover || !account.cover->most_lost) return;
  account.cover->most_lost = before ? std::max(before, account.cover->most_lost) : std::nullopt;
}

void Outages::on_revision(const ledger::StatusChange& change) {
  if (ended_) return;
  const Chain& after = *change.after;
  Account& account = accounts_[after.id()];
  if (account.status) review(account);
  if (change.before && !breakdowns_.time_was_bent()) require_reason(account, change);
  account.status = change.after;
  for (const Holding& holding : after.grants) {
    for (const Sink& sink : sinks_of(*holding.spec)) account.outlets[sink.node];
  }
  if (const auto from_us = change.before ? diverges_from(*change.before, after) : std::nullopt) {
    account.diverges_from_us = std::min(account.diverges_from_us, *from_us);
    account.diverged_at = world_.now();
  }
  update_cover(account, change);
  if (change.before && change.before->duty && change.before->duty != after.duty) account.duty_changed_at = world_.now();
  const bool is_new = !change.before || change.before->spec_revision != after.spec_revision;
  // A spec that replaces one which has yet to end its gap prolongs that gap.
  const bool is_due_at_once = is_new && change.before && change.before->state != State::running && after.duty &&
                              after.duty->generation == after.revision;
  const bool interrupts =
      (is_due_at_once && account.out_at == world_.now()) || (is_new && interrupting_.contains(serial_of(*after.spec)));
  if (is_due_at_once && has_only_failed(change.before->committed())) {
    interrupted_.insert(after.generation);
    account.cover.reset();
    for (auto& [sink, outlet] : account.outlets) {
      if (!gets_results(after.id(), sink)) allow(account, outlet);
    }
  }
  // A change with no way back is made even for a chain whose new spec has lost its place.
  const bool is_made_without_a_place = change.before && action_of<ledger::Repair>(record_.cause()) != nullptr &&
                                       leaves_its_change(*change.before, after) &&
                                       change.before->immediate()->version && after.spec == change.before->spec &&
                                       after.state != State::running;
  if (interrupts) {
    mix_.note(Feature::interrupt, after.id());
    interrupted_.insert(after.generation);
  }
  const bool is_taken_back =
      !account.cover && (loses_a_provisional_repair(change) ||
                         (after.state == State::displaced && account.out_at + kProvisional > world_.now()));
  if (change.before && (cuts_a_drain_short(change) || returns_without_its_room(change) || is_made_without_a_place ||
                        interrupts || is_taken_back)) {
    account.cover.reset();
    for (auto& [sink, outlet] : account.outlets) allow(account, outlet);
  }
  if (change.before) allow_for_order(account, *change.before);
  review(account);
}

bool Outages::gets_results(const std::string& id, NodeIndex sink) const {
  return std::ranges::any_of(agents_.programs.log_of(id).heard, [&](const Programs::Frame& frame) {
    return frame.trail != 0 && frame.at + kLongestPeriod >= world_.now() &&
           frame.node == record_.tables().plant->nodes()[sink].id;
  });
}

// A sink is told in order, so the first results of a quicker spec may have to wait for the last of the one before.
void Outages::allow_for_order(Account& account, const Chain& before) {
  const Chain& after = *account.status;
  const auto allow_from = [&](const Version& next, Micros from_us) {
    Micros wait_us = 0;
    for (const Holding& old : before.grants) {
      if (old.generation == next.generation || !old.spec->attached || old.is_held || old.from_us >= from_us) continue;
      for (const Sink& sink : sinks_of(*next.spec))
        wait_us = std::max<Micros>(wait_us, latest_deadline_us(*old.spec) - sink.deadline_us);
    }
    if (!next.spec->attached || wait_us == 0) return;
    const Micros switched_at = world_.now() - record_.plant_now() + from_us;
    for (auto& [sink, outlet] : account.outlets) {
      outlet.allowed.push_back({switched_at, switched_at + kLongestFlight, ceil_div(wait_us, next.spec->period_us),
                                "results that waited for those of a slower spec"});
    }
  };
  if (after.duty && (!before.duty || before.duty->from_us != after.duty->from_us))
    allow_from(after.leading(), after.duty->from_us);
  // Its sources may have switched, though the ledger never learned of it.
  if (switches_from(before) != 0 && leaves_its_change(before, after) && after.spec != before.spec)
    allow_from(before, switches_from(before));
}

void Outages::require_reason(const Account& account, const ledger::StatusChange& change) const {
  const Chain& after = *change.after;
  const bool was_touched = account.touched_at + kProvisional >= world_.now();
  // An abort leaves a chain that had been revoked as it was.
  if (after.state == change.before->state || change.before->committed().state == State::revoked) return;
  // A switch is in doubt when all its links are, though the chains between its own devices run on.
  const bool is_in_doubt = breakdowns_.is_cut_off(after.spec->source);
  world_.require(was_touched || is_in_doubt || after.state != State::displaced,
                 "{} is displaced, though its path is healthy", after.id());
  if (after.state != State::revoked || (is_in_doubt && !was_touched)) return;
  const bool is_out = std::ranges::all_of(sinks_of(*change.before->leading().spec),
                                          [&](const Sink& sink) { return account.outlets.at(sink.node).is_out; });
  // The last frames of a grant that a move has left are no path for the chain.
  const bool has_no_path =
      std::ranges::all_of(change.before->grants, [](const Holding& one) { return one.phase == Phase::draining; });
  world_.require(was_touched && (is_out || has_no_path || !is_in_service(*change.before)),
                 "{} is revoked, though {} is healthy", after.id(),
                 is_line(*after.spec) ? "its path" : "the way to a sink");
  world_.require(!account.cover, "{} is revoked by a failure that it was protected against", after.id());
  // A witness takes a step of its clock for a stall, through which the silence may have lasted.
  const Micros soonest = breakdowns_.has_stepped_a_clock(world_.now() - kProvisional)
                             ? micros(timers::kFailAfter - timers::kMostPatience)
                             : kSoonestRevocation;
  world_.require(!is_in_service(*change.before) || breakdowns_.first_struck_at() + soonest < world_.now(),
                 "{} is revoked before its path has had time to come back", after.id());
  require_no_doubted_place(*change.before);
}

// It is planned once more, with the parts open that are in doubt though nothing is wrong with them or beside them.
void Outages::require_no_doubted_place(const Chain& before) const {
  const ledger::Tables& tables = record_.tables();
  std::vector<PartIndex> doubted;
  for (PartIndex part = 0; part < tables.plant->part_bound(); ++part) {
    const Health& health = tables.health[part];
    if (tables.plant->has_part(part) && health.mode == Mode::open && health.condition > Condition::held &&
        !breakdowns_.explains(*tables.plant, part))
      doubted.push_back(part);
  }
  if (doubted.empty()) return;
  planner::Planner planner = job_pool::planner_for(tables);
  const auto has_place = [&] {
    return !std::holds_alternative<Refusal>(planner.plan(*before.spec, {.alone = true, .explain = false}));
  };
  if (has_place()) return;
  for (const PartIndex part : doubted) planner.set_open(part, true);
  std::vector<std::string> names;
  names.reserve(doubted.size());
  for (const PartIndex part : doubted) names.push_back(tables.plant->part_id(part));
  world_.require(!has_place(), "{} is revoked while a place for it is in doubt for no fault of its own: {}",
                 before.id(), fmt::join(names, " "));
}

// A sink that has not heard of the end of a duty counts misses that it takes back later, so it is not read meanwhile.
void Outages::read(Agents::Host& host, Reader& reader) {
  const Micros now = world_.now();
  const Micros last_read_at = std::exchange(reader.read_at, now);
  for (const Delivery& row : host.core->tallies(host.process.now())) {
    Account& account = accounts_.at(row.id.substr(0, row.id.find(' ')));
    Outlet& outlet = account.outlets.at(*row.sink);
    // A graph may have run without this sink since it lost touch. It counts those cycles when it learns of them.
    const Reading first{.at = std::min(last_read_at, reader.in_touch_at)};
    Reading& reading = reader.readings.try_emplace(row.id, first).first->second;
    if (reader.in_touch_at != now && account.duty_changed_at + kCatchUp > reader.in_touch_at) continue;
    const auto missed = static_cast<std::int64_t>(row.cycles() - row.on_time);
    if (missed > reading.missed) {
      world_.trace("{} has missed {} of {}: {} without a grant, {} to lag, {} to jitter, {} lost, {} overran", row.id,
                   missed, row.cycles(), row.no_grant, row.host_lag, row.jitter, row.lost, row.overran);
      reading.entries.push_back(outlet.missed.size());
      const Micros from = reading.at - micros(timers::kMaxLag) - kLongestFlight;
      outlet.missed.push_back(
          {from < account.uncounted.until + kCatchUp ? std::min(from, account.uncounted.from) : from, now,
           missed - reading.missed});
    }
    for (std::int64_t taken_back = reading.missed - missed; taken_back > 0; --taken_back) {
      if (--outlet.missed[reading.entries.back()].count == 0) reading.entries.pop_back();
    }
    reading.missed = missed;
    reading.at = now;
  }
}

void Outages::require_allowed(const std::string& id, Outlet& outlet) const {
  std::ranges::stable_sort(outlet.allowed, std::greater(),
                           [](const Cycles& one) { return std::pair(one.count, one.excuse == nullptr); });
  for (Cycles& missed : outlet.missed) {
    if (missed.until > breakdowns_.straight_until()) continue;
    bool had_gap = false;
    for (Cycles& allowed : outlet.allowed) {
      if (allowed.until < missed.from || missed.until < allowed.from) continue;
      const std::int64_t taken = std::min(allowed.count, missed.count);
      allowed.count -= taken;
      missed.count -= taken;
      had_gap = true;
      if (allowed.excuse != nullptr && taken > 0) world_.count(fmt::format("excused: {}", allowed.excuse), taken);
    }
    world_.require(missed.count == 0, "{} lost {}: {} between {} and {}", id,
                   had_gap ? "more cycles than its gap_us allows" : "cycles on a healthy path", missed.count,
                   missed.from, missed.until);
  }
}

void Outages::require_no_lost_cycle() {
  ended_ = true;
  for (auto& [id, account] : accounts_) {
    for (auto& [sink, outlet] : account.outlets) {
      for (const Breakdowns::Breakdown& breakdown : breakdowns_.all()) {
        if (agents_.programs.states.waits_for_a_witness(record_, breakdowns_, id, sink, breakdown.struck_at,
                                                        breakdown.over_at)) {
          outlet.allowed.push_back({breakdown.struck_at, breakdown.over_at + micros(timers::kPromise), kAnyNumber,
                                    "cycles of a keeper that has lost its power and a witness"});
        }
      }
      for (const auto& [from, until] : waits_of_hosts(record_, breakdowns_, id))
        outlet.allowed.push_back({from, until, kAnyNumber, "cycles of a device that no host could be sure of"});
      require_allowed(id, outlet);
    }
  }
  for (const Delivery& row : agents_.deliveries()) world_.count("cycles on time", row.on_time);
}

}  // namespace hollowmere::simulation
