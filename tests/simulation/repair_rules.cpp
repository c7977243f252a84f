#include "simulation/repair_rules.h"

#include "job_pool/mirror.h"
#include "ledger/failures/hit.h"
#include "model/graph.h"
#include "model/hosted.h"
#include "model/timers.h"

namespace hollowmere::simulation {
namespace {

constexpr Micros kPromise = micros(timers::kPromise);
constexpr Micros kWatchEvery = 50 * kMillisecond;
// A round may be lost on its way into the log, or be proposed twice.
constexpr Micros kSearchTakes = 100 * kMillisecond;
constexpr int kMostTries = 25;
constexpr std::size_t kMostRepairsInASecond = 20;

// At the fixed time only the priorities count, as in the promise.
bool comes_before(const Spec& one, const Spec& other, bool is_overdue) {
  return one.priority != other.priority || is_overdue ? one.priority > other.priority
                                                      : one.deadline_us < other.deadline_us;
}

}  // namespace

RepairRules::RepairRules(World& world, Record& record, Breakdowns& breakdowns)
    : world_(world), record_(record), breakdowns_(breakdowns) {
  record.on_revision.emplace_back(std::bind_front(&RepairRules::on_revision, this));
  record.on_applied.emplace_back(std::bind_front(&RepairRules::on_applied, this));
  watch();
}

void RepairRules::on_revision(const ledger::StatusChange& change) {
  const Chain& after = *change.after;
  const bool was_out = change.before && change.before->state == State::displaced;
  const bool is_request = action_of<ledger::Decide>(record_.cause()) != nullptr;
  for (const Holding& holding : new_holdings(change)) {
    if (is_request) {
      can_wait_[holding.id] = "a request";
    } else if (change.before->state == State::revoked) {
      can_wait_[holding.id] = "a readmission";
    } else if (holding.twin != 0 && !was_out) {
      can_wait_[holding.id] = "new protection";
    }
  }
  if (!change.before) return;
  const Chain& before = *change.before;
  if (action_of<ledger::Repair>(record_.cause()) != nullptr && !new_holdings(change).empty())
    require_no_endless_repairs(after.id());
  if (was_out && after.state == State::displaced) require_same_two_seconds(before, after);
  if (after.state == State::revoked && !before.over() && !before.is_waiting() && !before.leading().over() &&
      !breakdowns_.time_was_bent() && action_of<ledger::Repair>(record_.cause()) != nullptr &&
      outages_.contains(before.id()))
    revocations_.push_back({change.before, outages_.at(before.id())});
  if (after.state != State::displaced) return void(outages_.erase(after.id()));
  const Outage from_now{world_.now(), record_.tables().next_grant, record_.tables().reliefs};
  Outage& outage = outages_.try_emplace(after.id(), from_now).first->second;
  if (before.spec != after.spec || before.leading().spec != after.leading().spec) outage = from_now;
}

// They run from the first failure, for as long as that lasts.
void RepairRules::require_same_two_seconds(const Chain& before, const Chain& after) const {
  const std::optional<Displacement>& first = before.displacement;
  if (!first || before.leading().spec != after.leading().spec || after.changed_us >= first->began_us() + kPromise)
    return;
  const Health health = record_.tables().health_of(*first);
  if (!is_silent(health.condition) || health.since_us != first->since_us) return;
  world_.require(after.displacement && after.displacement->since_us <= first->since_us,
                 "the two seconds of {} have begun again", after.id());
}

// It is planned once more, without the grants that should have waited for it or given way. Of several stages, the
// search may miss a place that it finds beside other chains.
void RepairRules::require_no_right_to_room(const Revocation& revocation) const {
  const Chain& chain = *revocation.before;
  const Spec& spec = *chain.leading().spec;
  if (!chain.displacement || spec.stages.size() > 1 || !is_line(spec)) return;
  const ledger::Tables& tables = record_.tables();
  planner::Planner planner = job_pool::planner_for(tables);
  const bool is_overdue = action_of<ledger::Repair>(record_.cause())->basis == ledger::kAnyBasis &&
                          tables.time_us >= chain.displacement->began_us() + micros(timers::kRecheckUntil);
  const auto has_place = [&] {
    return !std::holds_alternative<Refusal>(planner.plan(spec, {.alone = true, .explain = false}));
  };
  if (has_place()) {
    if (is_overdue && revocation.outage.reliefs != reliefs_ &&
        relieved_at_us_ + kSearchTakes >= chain.displacement->began_us() + micros(timers::kRecheckUntil))
      return world_.count("excused: a revocation beside room that opened too late for another search");
    // So late in its two seconds, there is no time to plan again.
    if (action_of<ledger::Repair>(record_.cause())->basis != reliefs_ &&
        tables.time_us >= chain.displacement->began_us() + micros(timers::kLastRepair))
      return world_.count("excused: a late revocation beside room that opened while it was planned");
    const bool is_late = tables.time_us >= chain.displacement->began_us() + micros(timers::kLastRepair);
    world_.require(is_overdue || is_late, "{} is revoked beside free room", chain.id());
    for (const Revocation& other : revocations_) {
      if (&other != &revocation)
        std::ranges::for_each(grants_of(*other.before), std::bind_front(&planner::Planner::book, &planner));
    }
    world_.require(!has_place(), "{} is revoked beside free room", chain.id());
    return world_.count("excused: a late revocation for room that another of the same round freed (W8)");
  }
  std::vector<std::string> rivals;
  for (const ChainPtr& other : tables.sorted_chains()) {
    for (const Holding& holding : other->grants) {
      const auto made_for = can_wait_.find(holding.id);
      const bool is_newcomer = made_for != can_wait_.end() && holding.id >= revocation.outage.next_grant;
      const bool is_behind = holding.repairs && !holding.grant->is_fallback() && holding.phase != Phase::draining &&
                             holding.repairs->cause == chain.displacement->cause &&
                             holding.repairs->since_us == chain.displacement->since_us &&
                             comes_before(spec, *other->leading().spec, is_overdue);
      if (other->id() == chain.id() || (!is_newcomer && !is_behind)) continue;
      planner.release(*holding.grant);
      rivals.push_back(fmt::format("{} of {}", is_newcomer ? made_for->second : "the repair", other->id()));
    }
  }
  if (rivals.empty()) return;
  world_.require(!has_place(), "{} is revoked, though it comes before {}", chain.id(), fmt::join(rivals, ", "));
  world_.count("revocations held against the order of room");
}

void RepairRules::on_applied(const ledger::Command* command, const ledger::Outcome& outcome) {
  for (const Revocation& revocation : revocations_) require_no_right_to_room(revocation);
  revocations_.clear();
  if (reliefs_ != record_.tables().reliefs) relieved_at_us_ = record_.tables().time_us;
  reliefs_ = record_.tables().reliefs;
  // A round that waits for a displaced chain does so for two seconds at most.
  if (command != nullptr && !outcome.waits) require_no_tries_in_vain(*command);
}

void RepairRules::require_no_endless_repairs(const std::string& id) {
  std::vector<Micros>& times = repaired_at_[id];
  std::erase_if(times, [&](Micros at) { return at + kSecond < world_.now(); });
  times.push_back(world_.now());
  world_.require(times.size() <= kMostRepairsInASecond, "{} gets repairs without end", id);
}

void RepairRules::require_no_tries_in_vain(const ledger::Command& command) {
  const auto* repair = std::get_if<ledger::Repair>(&command.action);
  if (std::exchange(tried_at_, record_.revision()) != record_.revision() || repair == nullptr) return tries_.clear();
  for (const ledger::Repair::Item& item : repair->items) {
    world_.require(++tries_[item.id] <= kMostTries, "a repair of {} is tried again and again in vain", item.id);
  }
}

// However many breakdowns there are, no chain stays displaced while they stay the same. Only if no witness is
// left does it say `unheard` instead.
void RepairRules::watch() {
  for (const auto& [id, outage] : outages_) {
    const ChainPtr chain = record_.status_at(id, record_.revision());
    if (!chain || chain->state != State::displaced) continue;
    if (waits_for_free_room(*chain)) continue;
    const Micros since = std::max(outage.began_at, breakdowns_.unchanged_since());
    const Micros startup_us = std::max(startup_of(*chain->spec), startup_of(*chain->leading().spec));
    if (world_.now() < since + kPromise + startup_us || breakdowns_.time_was_bent()) continue;
    const auto is_unheard = [&](const Breakdowns::Breakdown* breakdown) {
      const NodeIndex node = breakdown->host->node;
      return has_own_agent(*record_.tables().plant, node) &&
             breakdowns_.last_in_touch(node, world_.now()) < world_.now();
    };
    world_.require(chain->unheard && std::ranges::any_of(breakdowns_.present(), is_unheard),
                   "{} is neither repaired nor revoked", id);
    world_.count("excused: a displaced chain that was unheard (W6)");
  }
  world_.after(kWatchEvery, [this] { watch(); });
}

}  // namespace hollowmere::simulation
