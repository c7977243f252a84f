#include "simulation/dues.h"

#include "ledger/handover.h"

namespace hollowmere::simulation {

void Dues::note(const ledger::Change& change) {
  const Chain& after = *change.after;
  Due& due = dues_[after.id()];
  due.over = after.over();
  const bool switches = change.before && change.before->timed && change.before->next().at.plant_us <= after.changed_us;
  due.switched_unready |= switches && !is_ready_to_switch(*change.before);
  if (after.duty && after.due_us != 0 && !change.before->duty)
    due.backdated += cycles_ended_by(*after.duty, after.changed_us) + 1;
  if (!change.before || !change.before->duty) return;
  if (after.duty && after.duty->generation == change.before->duty->generation) return;
  const Duty& duty = *change.before->duty;
  due.sinks.insert(duty.sink);
  if (switches) {
    const std::int64_t whole = cycles_ended_by(duty, change.before->next().at.plant_us);
    due.least += whole;
    due.most += whole + 1;
    return;
  }
  Micros until_us = after.duty ? after.duty->from_us : after.changed_us;
  // After a handover the old spec's cycles end where its source has stopped.
  if (ledger::is_on_trial(*change.before))
    until_us = after.duty ? after.due_us : std::min(until_us, *change.before->handover_us);
  // A move may cut the last period short, and a retire may give up the frames that are on their way.
  const Micros given_up = after.state == State::retired ? duty.deadline_us : 0;
  due.least += cycles_ended_by(duty, until_us - given_up);
  due.most += cycles_ended_by(duty, until_us) + (after.duty || ledger::is_on_trial(*change.before) ? 1 : 0);
}

void Dues::require_counted(World& world, const std::vector<Delivery>& deliveries, bool a_clock_stepped) const {
  std::map<std::string, std::int64_t> counted;
  for (const Delivery& delivery : deliveries) counted[delivery.id] += static_cast<std::int64_t>(delivery.cycles());
  for (const auto& [id, due] : dues_) {
    if (!due.over) continue;
    const bool whole = std::ranges::none_of(due.sinks, [&](NodeIndex sink) { return forgetful_.contains(sink); });
    world.require(counted[id] <= due.most, "{} has counted {} cycles, and only {} were due", id, counted[id], due.most);
    // A sink counts from when it has a grant, and if its clock steps it forgets the frames that it has no duty for yet.
    const bool may_begin_late = due.switched_unready || a_clock_stepped;
    const std::int64_t least = due.least - (may_begin_late ? due.backdated : 0);
    world.require(!whole || counted[id] >= least, "{} has counted only {} cycles, and {} were due", id, counted[id],
                  due.least);
    world.count("chains whose count was held against their history");
  }
}

}  // namespace hollowmere::simulation
