#include "simulation/dues.h"

#include "ledger/handover.h"
#include "model/graph.h"

namespace hollowmere::simulation {

void Dues::note(const ledger::Change& change, Micros now) {
  const Chain& after = *change.after;
  Account& account = accounts_[after.id()];
  account.over_at = after.over() ? now : kNever;
  if (!change.before) return;
  const Chain& before = *change.before;
  const bool switches = before.timed && before.next().at.plant_us <= after.changed_us;
  account.switched_unready |= switches && !is_ready_to_switch(before);
  if (after.duty && after.due_us != 0 && (!before.duty || before.duty->generation != after.duty->generation))
    account.backdated.push_back(
        {now - (after.changed_us - after.due_us), now, cycles_ended_by(*after.duty, after.changed_us) + 1});
  // A spec that was due from an instant, and has not started, has lost its cycles since.
  if (!before.duty && before.due_us != 0 && !before.over() && (after.over() || after.generation != before.generation))
    allow(account, before, Cycles(*before.spec).between(before.due_us, after.changed_us) + 1);
  if (!before.duty || (after.duty && after.duty->generation == before.duty->generation)) return;
  // A real source has one turn in a frame rate's cycle, so the spec that has begun one keeps it.
  const Micros set_us = switches ? before.next().at.plant_us : 0;
  const auto due_grant = std::ranges::find_if(before.grants, [&](const Holding& holding) {
    return holding.generation == before.duty->generation && holding.phase == Phase::active;
  });
  const Spec* at_source = before.handover_us != 0            ? before.spec.get()
                          : due_grant != before.grants.end() ? due_grant->spec.get()
                                                             : nullptr;
  const bool has_turns = at_source != nullptr && at_source->attached;
  const Micros switched_us = has_turns ? Cycles(*at_source).first_release(0, set_us) : set_us;
  const Micros until_us = switches            ? switched_us
                          : !after.duty       ? after.changed_us
                          : after.due_us != 0 ? after.due_us
                                              : after.duty->from_us;
  // A retire that leaves nothing to drain gives up each instance that is still on its way to any sink.
  const auto duties = duties_of(*before.duty);
  const bool drains = std::ranges::any_of(after.grants, [&](const Holding& holding) {
    return holding.generation == before.duty->generation && holding.stop_us >= after.changed_us;
  });
  const Micros given_up = after.state == State::retired && !switches && !drains
                              ? std::ranges::max(duties, {}, &Duty::deadline_us).deadline_us
                              : 0;
  for (const Duty& duty : duties) {
    Due& due = account.rows[row_of(after, duty.index, duty.sink)];
    due.sinks.insert(duty.sink);
    due.shortest_period_us = std::min<Micros>(due.shortest_period_us, duty.period_us);
    // The cycles of a trial are not the old spec's.
    const Micros trial_us = !after.duty || switches ? before.handover_us.value_or(0) : 0;
    due.least += cycles_ended_by(duty, std::min(until_us - given_up, trial_us != 0 ? trial_us : kNever));
    // A move may cut the last period short.
    due.most += cycles_ended_by(duty, after.duty && !switches ? after.duty->from_us : until_us) +
                (switches || after.duty || trial_us != 0 ? 1 : 0);
  }
  // Those of a trial that is cut short count from its first frame.
  if (after.duty || before.handover_us.value_or(0) == 0 || !before.spec->attached) return;
  allow(account, before, Cycles(*before.spec).between(*before.handover_us, until_us) + 1);
}

void Dues::allow(Account& account, const Chain& chain, std::int64_t cycles) const {
  const Sinks sinks = sinks_of(*chain.spec);
  for (std::size_t sink = 0; sink < sinks.size(); ++sink) {
    const auto index = has_graph_form(*chain.spec) ? std::optional(static_cast<std::uint8_t>(sink)) : std::nullopt;
    account.rows[row_of(chain, index, sinks[sink].node)].most += std::max<std::int64_t>(0, cycles);
  }
}

void Dues::keep_counts(const std::vector<Delivery>& deliveries) {
  for (const Delivery& delivery : deliveries) kept_[delivery.id] += static_cast<std::int64_t>(delivery.cycles());
}

void Dues::require_counted(World& world, const std::vector<Delivery>& deliveries,
                           const std::map<NodeIndex, Micros>& unwatched, const std::vector<Lapse>& lapses,
                           absl::FunctionRef<Micros(NodeIndex)> until) const {
  std::map<std::string, std::int64_t> counted;
  for (const Delivery& delivery : deliveries) counted[delivery.id] += static_cast<std::int64_t>(delivery.cycles());
  for (const auto& [chain, account] : accounts_) {
    for (const auto& [id, due] : account.rows) {
      const auto is_open_at = [&, over_at = account.over_at](NodeIndex sink) { return over_at >= until(sink); };
      if (account.over_at == kNever || std::ranges::any_of(due.sinks, is_open_at)) continue;
      // A sink counts from when it has a grant. If it is killed or its clock steps, it forgets the frames that it has
      // no duty for yet.
      std::int64_t uncounted = 0;
      for (const Backdated& backdated : account.backdated) {
        const auto hits = [&sinks = due.sinks, &backdated](const Lapse& lapse) {
          return sinks.contains(lapse.node) && lapse.from <= backdated.until && backdated.from <= lapse.until;
        };
        uncounted += account.switched_unready || std::ranges::any_of(lapses, hits) ? backdated.cycles : 0;
      }
      if (counted[id] < due.least && uncounted > 0) world.count("excused: backdated cycles that a sink may lack");
      uncounted += kept_.contains(id) ? kept_.at(id) : 0;
      for (const auto& [node, time_us] : unwatched)
        uncounted += due.sinks.contains(node) ? time_us / due.shortest_period_us : 0;
      world.require(counted[id] <= due.most, "{} has counted {} cycles, and only {} were due", id, counted[id],
                    due.most);
      world.require(counted[id] >= due.least - uncounted, "{} has counted only {} cycles, and {} were due", id,
                    counted[id], due.least);
      world.count("chains whose count was held against their history");
    }
  }
}

}  // namespace hollowmere::simulation
