#include "simulation/rules.h"

#include "job_pool/mirror.h"
#include "model/graph.h"
#include "model/timers.h"

namespace hollowmere::simulation {
namespace {

constexpr Micros kPromise = micros(timers::kPromise);
constexpr Micros kWatchEvery = 50 * kMillisecond;
// A round may be lost on its way into the log, or be proposed twice.
constexpr int kMostTries = 25;

bool is_moving(const Chain& chain) { return chain.duty && chain.duty->generation != chain.generation; }

const Spec& spec_with_frames(const Chain& chain) {
  return chain.earlier && chain.handover_us.value_or(0) == 0 ? **chain.earlier : *chain.spec;
}

bool comes_before(const Spec& one, const Spec& other) {
  return one.priority != other.priority ? one.priority > other.priority : one.deadline_us < other.deadline_us;
}

template <class Action>
const Action* action_of(const ledger::Command* command) {
  return command != nullptr ? std::get_if<Action>(&command->action) : nullptr;
}

bool is_told(const ledger::History& history, const Chain& status) {
  const auto& requests = history.topics[ledger::History::requests];
  for (std::size_t position = requests.end_position(); position-- > requests.begin_position();) {
    const ledger::HistoryEntry entry = requests.item(position);
    if (entry.revision <= status.revision) return entry.revision == status.revision && entry.subject() == status.id();
  }
  return false;
}

}  // namespace

Rules::Rules(World& world, Record& record, Breakdowns& breakdowns)
    : world_(world), record_(record), breakdowns_(breakdowns) {
  record.on_change.emplace_back(std::bind_front(&Rules::on_change, this));
  record.on_command = std::bind_front(&Rules::on_command, this);
  watch();
}

void Rules::on_change(const ledger::Change& change) {
  const Chain& after = *change.after;
  const bool was_out = change.before && change.before->state == State::displaced;
  if (record_.cause() == nullptr) reliefs_ = record_.tables().reliefs;
  const bool is_request = action_of<ledger::Decide>(record_.cause()) != nullptr;
  for (const Holding& holding : new_holdings(change)) {
    if (is_request) {
      can_wait_[holding.id] = "a request";
    } else if (change.before->state == State::revoked) {
      // A timed change gets back the grants that it had.
      if (!after.is_waiting()) can_wait_[holding.id] = "a readmission";
    } else if (holding.twin != 0 && !was_out) {
      can_wait_[holding.id] = "new protection";
    }
  }
  if (!change.before) return;
  const Chain& before = *change.before;
  if (before.timed && before.timed != after.timed) require_end_of_timed_change(before, after);
  if (was_out && after.state == State::displaced) require_same_two_seconds(before, after);
  if (after.state == State::revoked && !before.over() && !before.is_waiting() && !breakdowns_.time_was_bent()) {
    require_earlier_spec_kept(before);
    if (action_of<ledger::Repair>(record_.cause()) != nullptr && outages_.contains(before.id()))
      revocations_.push_back({change.before, outages_.at(before.id()).next_grant});
  }
  if (after.state != State::displaced) return void(outages_.erase(after.id()));
  Outage& outage = outages_.try_emplace(after.id(), Outage{world_.now(), record_.tables().next_grant}).first->second;
  if (before.spec != after.spec) outage = {world_.now(), record_.tables().next_grant};
}

// A move that has not taken over can always be taken back.
void Rules::require_earlier_spec_kept(const Chain& before) const {
  if (!is_moving(before)) return;
  world_.count("revocations during a move");
  const auto is_healthy = [&](const Holding& holding) {
    return holding.generation == before.duty->generation && holding.phase == Phase::active &&
           !holding.grant->is_fallback() && std::ranges::none_of(breakdowns_.present(), [&](const auto* breakdown) {
             return breakdowns_.harms(*breakdown, holding);
           });
  };
  world_.require(std::ranges::none_of(before.grants, is_healthy),
                 "{} is revoked for its move, though the spec before it has a healthy path", before.id());
}

// They run from the first failure, for as long as that lasts.
void Rules::require_same_two_seconds(const Chain& before, const Chain& after) const {
  const std::optional<Displacement>& first = before.displacement;
  if (!first || before.spec != after.spec || after.changed_us >= first->began_us() + kPromise) return;
  const Health health = record_.tables().health_of(*first);
  if (!is_silent(health.condition) || health.since_us != first->since_us) return;
  world_.require(after.displacement && after.displacement->since_us <= first->since_us,
                 "the two seconds of {} have begun again", after.id());
}

// It is planned once more, without the grants that should have waited for it or given way. Of several stages, the
// search may miss a place that it finds beside other chains.
void Rules::require_no_right_to_room(const Revocation& revocation) const {
  const Chain& chain = *revocation.before;
  const Spec& spec = *chain.spec;
  if (!chain.displacement || is_moving(chain) || spec.stages.size() > 1 || !is_line(spec)) return;
  const ledger::Tables& tables = record_.tables();
  planner::Planner planner = job_pool::planner_for(tables);
  const auto has_place = [&] {
    return !std::holds_alternative<Refusal>(planner.plan(spec, {.alone = true, .explain = false}));
  };
  if (has_place()) {
    // So late in its two seconds, there is no time to plan again.
    if (action_of<ledger::Repair>(record_.cause())->basis != reliefs_ &&
        tables.time_us >= chain.displacement->began_us() + micros(timers::kRecheckUntil))
      return world_.count("excused: a late revocation beside room that opened while it was planned");
    for (const Revocation& other : revocations_) {
      if (&other != &revocation)
        std::ranges::for_each(grants_of(*other.before), std::bind_front(&planner::Planner::book, &planner));
    }
    world_.require(!has_place(), "{} is revoked beside free room", chain.id());
    return world_.count("excused: a revocation for room that another of the same round freed");
  }
  std::vector<std::string> rivals;
  for (const ChainPtr& other : tables.sorted_chains()) {
    for (const Holding& holding : other->grants) {
      const auto made_for = can_wait_.find(holding.id);
      const bool is_newcomer = made_for != can_wait_.end() && holding.id >= revocation.next_grant;
      const bool is_behind = holding.repairs && !holding.grant->is_fallback() && holding.phase != Phase::draining &&
                             holding.repairs->cause == chain.displacement->cause &&
                             holding.repairs->since_us == chain.displacement->since_us &&
                             comes_before(spec, spec_with_frames(*other));
      if (other->id() == chain.id() || (!is_newcomer && !is_behind)) continue;
      planner.release(*holding.grant);
      rivals.push_back(fmt::format("{} of {}", is_newcomer ? made_for->second : "the repair", other->id()));
    }
  }
  if (rivals.empty()) return;
  world_.require(!has_place(), "{} is revoked, though it comes before {}", chain.id(), fmt::join(rivals, ", "));
  world_.count("revocations held against the order of room");
}

void Rules::require_end_of_timed_change(const Chain& before, const Chain& after) const {
  const Timed& was = before.next();
  const ledger::Command* cause = record_.cause();
  if (after.timed && after.next().at.wall_us == was.at.wall_us && after.next().spec == was.spec) return;
  bool may_end = after.changed_us >= was.at.plant_us;
  if (const auto* cancel = action_of<ledger::Cancel>(cause)) may_end |= cancel->wall_us == was.at.wall_us;
  if (const auto* decide = action_of<ledger::Decide>(cause)) {
    bool is_put = false;
    bool is_retired = false;
    for (const ledger::Step& step : decide->steps) {
      if (ledger::id_of(step) != after.id()) continue;
      const auto* put = std::get_if<ledger::Put>(&step);
      is_put |= put != nullptr;
      is_retired = put == nullptr || (is_retired && !put->interrupt);
    }
    may_end |= decide->at ? decide->at->wall_us == was.at.wall_us && (is_put || is_retired) : is_retired;
  }
  may_end |= was.spec && **was.spec == *after.spec && !after.over() && !is_moving(after);
  world_.require(may_end, "the timed change of {} has ended for no reason that the manual gives", after.id());
  world_.require(is_told(record_.tables().history, after),
                 "the history does not tell that the timed change of {} has ended", after.id());
  world_.count("ends of timed changes checked");
}

void Rules::on_command(const ledger::Command& command) {
  for (const Revocation& revocation : revocations_) require_no_right_to_room(revocation);
  revocations_.clear();
  reliefs_ = record_.tables().reliefs;
  require_no_tries_in_vain(command);
}

void Rules::require_no_tries_in_vain(const ledger::Command& command) {
  const auto* repair = std::get_if<ledger::Repair>(&command.action);
  if (std::exchange(tried_at_, record_.revision()) != record_.revision() || repair == nullptr) return tries_.clear();
  for (const ledger::Repair::Item& item : repair->items) {
    world_.require(++tries_[item.id] <= kMostTries, "a repair of {} is tried again and again in vain", item.id);
  }
}

// However many breakdowns there are, no chain stays displaced while they stay the same.
void Rules::watch() {
  for (const auto& [id, outage] : outages_) {
    const ChainPtr chain = record_.status_at(id, record_.revision());
    if (!chain || chain->state != State::displaced) continue;
    const Micros since = std::max(outage.began_at, breakdowns_.unchanged_since());
    const Micros startup_us = std::max(startup_of(*chain->spec), startup_of(spec_with_frames(*chain)));
    world_.require(world_.now() < since + kPromise + startup_us || breakdowns_.time_was_bent(),
                   "{} is neither repaired nor revoked", id);
  }
  world_.after(kWatchEvery, [this] { watch(); });
}

}  // namespace hollowmere::simulation
