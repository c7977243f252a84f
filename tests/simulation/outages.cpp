#include "simulation/outages.h"

#include "model/protection.h"
#include "model/timers.h"
#include "planning/mirror.h"

namespace hollowmere::simulation {
namespace {

using Breakdown = Breakdowns::Breakdown;
using Kind = Breakdowns::Kind;

constexpr Micros kWatchEvery = 10 * kMillisecond;
constexpr Micros kReadEvery = 100 * kMillisecond;
// No frame is on its way for longer than this.
constexpr Micros kLongestFlight = 160 * kMillisecond;
// A repair may be taken back for so long.
constexpr Micros kProvisional = micros(timers::kPromise);
// A silence dates from the last keep-alive, which on a starved host may be well before the fault.
constexpr Micros kSoonestRevocation = 750 * kMillisecond;
// Until an agent has left a controller that lags.
constexpr Micros kCatchUp = 700 * kMillisecond;

// A changeover may take the budget of a chain that it retires at once, with frames of an earlier spec still on it.
bool cuts_a_drain_short(const ledger::Change& change) {
  const Chain& after = *change.after;
  return after.state == State::retired && std::ranges::any_of(change.before->grants, [&](const Holding& holding) {
           return holding.phase == Phase::draining && holding.stop_us + holding.spec->deadline_us > after.changed_us &&
                  std::ranges::find(after.grants, holding.id, &Holding::id) == after.grants.end();
         });
}

std::set<Revision> generations_of(const Chain& chain) {
  std::set<Revision> generations;
  for (const Holding& holding : chain.grants) generations.insert(holding.generation);
  if (chain.duty) generations.insert(chain.duty->generation);
  return generations;
}

bool is_in_service(const Chain& chain) { return chain.duty && chain.duty->generation == chain.generation; }

bool has_any(const std::vector<PartIndex>& parts, const std::vector<PartIndex>& wanted) {
  return std::ranges::find_first_of(parts, wanted) != parts.end();
}

bool knows_of_a_failure(const ledger::Tables& tables) {
  for (PartIndex part = 0; part < tables.plant->part_bound(); ++part) {
    if (is_silent(tables.health[part].condition)) return true;
  }
  return std::ranges::any_of(tables.programs->all, is_silent, &AttachedProgram::condition);
}

}  // namespace

Outages::Outages(World& world, Mix& mix, Record& record, Agents& agents, Breakdowns& breakdowns)
    : world_(world),
      mix_(mix),
      record_(record),
      agents_(agents),
      breakdowns_(breakdowns),
      sinks_(agents.hosts().size()) {
  record.on_change.emplace_back(std::bind_front(&Outages::on_change, this));
  breakdowns.on_begin = std::bind_front(&Outages::on_breakdown, this);
  watch();
}

void Outages::watch() {
  if (ended_) return;
  for (auto& [id, account] : accounts_) review(account);
  for (std::size_t number = 0; number < sinks_.size(); ++number) {
    Agents::Host& host = agents_.hosts()[number];
    Sink& sink = sinks_[number];
    if (std::exchange(sink.life, host.process.life()) != sink.life) sink.readings.clear();
    if (breakdowns_.last_in_touch(host.node, world_.now()) == world_.now()) sink.in_touch_at = world_.now();
    if (host.process.running() && world_.now() >= sink.read_at + kReadEvery) read(host, sink);
  }
  world_.after(kWatchEvery, [this] { watch(); });
}

// The sources switch by themselves, whether or not the ledger has noticed.
bool Outages::has_switched(const Chain& chain) const {
  return chain.timed && record_.plant_now() + 2 * kWatchEvery >= chain.next().at.plant_us;
}

bool Outages::is_harmed(const Holding& holding) const {
  return std::ranges::any_of(breakdowns_.present(), [&](const Breakdown* breakdown) {
    return breakdowns_.harms(*breakdown, holding) && (!breakdown->is_brief || holding.spec->attached);
  });
}

// Each spec whose frames may be on their way has a grant that nothing harms, and that carries all of them.
bool Outages::is_safe(const Chain& chain) const {
  if (chain.state == State::revoked || chain.source_missing || chain.sink_missing) return false;
  if (has_switched(chain) && !is_ready_to_switch(chain)) return false;
  const auto has_sound_grant = [&](Revision generation) {
    const bool is_due = chain.duty && chain.duty->generation == generation;
    return std::ranges::any_of(chain.grants, [&](const Holding& holding) {
      const bool carries_all = (holding.phase == Phase::active || holding.stop_us > record_.plant_now()) &&
                               (holding.start_us <= chain.duty.value_or(Duty{}).from_us ||
                                holding.start_us + holding.spec->deadline_us < record_.plant_now());
      return holding.generation == generation && !holding.grant->is_fallback() && (carries_all || !is_due) &&
             !is_harmed(holding);
    });
  };
  return (chain.duty || chain.over() || chain.is_waiting() || chain.due_us == 0) &&
         std::ranges::all_of(generations_of(chain), [&](Revision generation) {
           const bool is_upcoming = chain.timed && chain.next().spec && chain.next().generation == generation;
           return (is_upcoming && !has_switched(chain)) || has_sound_grant(generation);
         });
}

void Outages::review(Account& account) {
  const Chain& chain = *account.status;
  if (account.cover && world_.now() > account.cover->breakdown->over_at) account.cover.reset();
  if (has_switched(chain)) account.duty_changed_at = world_.now();
  // Its status has said so. The old spec stops all the same.
  const bool switches_unready = has_switched(chain) && !is_ready_to_switch(chain);
  if (switches_unready) account.cover.reset();
  bool harmed = switches_unready;
  for (const Holding& holding : chain.grants) {
    for (const Breakdown* breakdown : breakdowns_.present()) {
      if (breakdowns_.touches(*breakdown, holding)) account.touched_at = world_.now();
    }
    harmed = harmed || (account.touched_at == world_.now() && is_harmed(holding));
  }
  account.is_out = (account.is_out || harmed) && !is_safe(chain);
  if (!account.is_out) return;
  account.touched_at = world_.now();
  allow(account);
}

void Outages::allow(Account& account) {
  const std::int64_t count = account.cover ? account.cover->most_lost.value_or(kAnyNumber) : kAnyNumber;
  const Cycles now{world_.now() - kLongestFlight, world_.now() + 2 * kWatchEvery, count};
  if (account.allowed.empty() || account.allowed.back().until < now.from || account.allowed.back().count != count) {
    if (count != kAnyNumber) world_.count("gaps held against gap_us");
    account.allowed.push_back(now);
  }
  account.allowed.back().until = now.until;
}

// The status speaks for the spec that it names. Any other that may have frames is judged by its own grants.
std::optional<Outages::Cover> Outages::cover_of(const Chain& chain, const Breakdown& breakdown) const {
  if (chain.spec->protection == Protection::none || chain.over() || chain.state == State::displaced ||
      has_any(chain.exposed, breakdown.parts))
    return std::nullopt;
  Cover cover{&breakdown};
  bool has_gap =
      breakdown.kind < Kind::program_hangs && breakdown.kind != Kind::skew && !mix_.has(Feature::busy_agents);
  std::int64_t most_lost = 0;
  for (const Revision generation : generations_of(chain)) {
    std::vector<const Grant*> grants;
    SpecPtr spec;
    const bool is_due = chain.duty && chain.duty->generation == generation;
    for (const Holding& holding : chain.grants) {
      if (holding.generation != generation || (is_due && holding.phase == Phase::installing)) continue;
      grants.push_back(holding.grant.get());
      spec = holding.spec;
    }
    if (!spec) return std::nullopt;
    const Exposure exposure = exposure_of(*record_.tables().plant, *spec, grants);
    const bool is_exposed = spec->protection == Protection::none || has_any(exposure.exposed, breakdown.parts);
    if (is_exposed && generation != chain.generation && !is_due && chain.timed) return std::nullopt;
    has_gap &= !is_exposed || (generation == chain.generation && is_due);
    const Micros gap_us = generation == chain.generation ? chain.gap_us : exposure.gap_us;
    most_lost = std::max(most_lost, hollowmere::Cycles(*spec).containing(gap_us + 1));
  }
  if (has_gap) cover.most_lost = most_lost;
  return cover;
}

void Outages::on_breakdown(const Breakdown& breakdown) {
  const bool is_single = breakdowns_.present().size() == 1 && Breakdowns::is_one_part(breakdown);
  for (auto& [id, account] : accounts_) {
    account.cover = is_single && !account.is_out ? cover_of(*account.status, breakdown) : std::nullopt;
    review(account);
  }
}

// Until the failure is known, a client may still get a chain a place that is exposed to it, or has a longer gap.
void Outages::update_cover(Account& account, const ledger::Change& change) const {
  if (!account.cover) return;
  if (change.after->state == State::retired) return account.cover.reset();
  if (change.after->over() || knows_of_a_failure(record_.tables())) return;
  const std::optional<std::int64_t> before = account.cover->most_lost;
  account.cover = cover_of(*change.after, *account.cover->breakdown);
  if (!account.cover || !account.cover->most_lost) return;
  account.cover->most_lost = before ? std::max(before, account.cover->most_lost) : std::nullopt;
}

void Outages::on_change(const ledger::Change& change) {
  if (ended_) return;
  const Chain& after = *change.after;
  Account& account = accounts_[after.id()];
  if (account.status) review(account);
  if (change.before && change.before->state != after.state && !breakdowns_.time_was_bent())
    require_reason(account, change);
  account.status = change.after;
  update_cover(account, change);
  if (change.before && change.before->duty && change.before->duty != after.duty) account.duty_changed_at = world_.now();
  const bool is_new = !change.before || change.before->spec_revision != after.spec_revision;
  const bool interrupts = is_new && interrupting_.contains(serial_of(*after.spec));
  if (interrupts) mix_.note(Feature::interrupt, after.id());
  const bool is_taken_back = after.state == State::displaced && !account.cover && !account.allowed.empty() &&
                             account.allowed.back().until + kProvisional > world_.now();
  if (change.before && (cuts_a_drain_short(change) || interrupts || is_taken_back)) {
    account.cover.reset();
    account.is_out = true;
    allow(account);
  }
  review(account);
}

void Outages::require_reason(const Account& account, const ledger::Change& change) const {
  const Chain& after = *change.after;
  const bool was_touched = account.touched_at + kProvisional >= world_.now();
  if (after.state == State::displaced)
    world_.require(was_touched, "{} is displaced, though its path is healthy", after.id());
  if (after.state != State::revoked) return;
  world_.require(was_touched && (account.is_out || !is_in_service(*change.before)),
                 "{} is revoked, though its path is healthy", after.id());
  world_.require(!account.cover, "{} is revoked by a failure that it was protected against", after.id());
  world_.require(!is_in_service(*change.before) || breakdowns_.first_struck_at() + kSoonestRevocation < world_.now(),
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
        !breakdowns_.explains(part))
      doubted.push_back(part);
  }
  if (doubted.empty()) return;
  planner::Planner planner = planning::planner_for(tables);
  const auto has_place = [&] {
    return !std::holds_alternative<Refusal>(planner.plan(*before.spec, {.alone = true, .explain = false}));
  };
  if (has_place()) return;
  for (const PartIndex part : doubted) planner.set_open(part, true);
  world_.require(!has_place(), "{} is revoked while a place for it is in doubt for no fault of its own", before.id());
}

// A sink that has not heard of the end of a duty counts misses that it takes back later, so it is not read meanwhile.
void Outages::read(Agents::Host& host, Sink& sink) {
  const Micros now = world_.now();
  const Micros last_read_at = std::exchange(sink.read_at, now);
  for (const Delivery& row : host.core->tallies(host.process.now())) {
    Account& account = accounts_.at(row.id);
    Reading& reading = sink.readings.try_emplace(row.id, Reading{.at = last_read_at}).first->second;
    if (sink.in_touch_at != now && account.duty_changed_at + kCatchUp > sink.in_touch_at) continue;
    const auto missed = static_cast<std::int64_t>(row.cycles() - row.on_time);
    if (missed > reading.missed) {
      world_.trace("{} has missed {} of {}: {} without a grant, {} to lag, {} to jitter, {} lost, {} overran", row.id,
                   missed, row.cycles(), row.no_grant, row.host_lag, row.jitter, row.lost, row.overran);
      reading.entries.push_back(account.missed.size());
      account.missed.push_back({reading.at - micros(timers::kMaxLag) - kLongestFlight, now, missed - reading.missed});
    }
    for (std::int64_t taken_back = reading.missed - missed; taken_back > 0; --taken_back) {
      if (--account.missed[reading.entries.back()].count == 0) reading.entries.pop_back();
    }
    reading.missed = missed;
    reading.at = now;
  }
}

void Outages::require_no_lost_cycle() {
  ended_ = true;
  if (breakdowns_.time_was_bent()) return;
  for (auto& [id, account] : accounts_) {
    std::ranges::stable_sort(account.allowed, std::greater(), &Cycles::count);
    for (Cycles& missed : account.missed) {
      bool had_gap = false;
      for (Cycles& allowed : account.allowed) {
        if (allowed.until < missed.from || missed.until < allowed.from) continue;
        const std::int64_t taken = std::min(allowed.count, missed.count);
        allowed.count -= taken;
        missed.count -= taken;
        had_gap = true;
      }
      world_.require(!had_gap || missed.count == 0, "{} lost more cycles than its gap_us allows: {} between {} and {}",
                     id, missed.count, missed.from, missed.until);
      world_.require(had_gap || missed.count == 0, "{} lost cycles on a healthy path: {} between {} and {}", id,
                     missed.count, missed.from, missed.until);
    }
  }
  for (const Delivery& row : agents_.deliveries()) world_.count("cycles on time", row.on_time);
}

}  // namespace hollowmere::simulation
