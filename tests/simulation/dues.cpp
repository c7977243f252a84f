#include "simulation/dues.h"

namespace hollowmere::simulation {

void Dues::note(const ledger::Change& change) {
  const Chain& after = *change.after;
  Due& due = dues_[after.id()];
  due.over = after.over();
  if (!change.before || !change.before->duty) return;
  if (after.duty && after.duty->generation == change.before->duty->generation) return;
  const Duty& duty = *change.before->duty;
  const Micros until_us = after.duty ? after.duty->from_us : after.changed_us;
  // A move may cut the last period short, and a retire may give up the frames that are on their way.
  const Micros given_up = after.state == State::retired ? duty.deadline_us : 0;
  due.least += cycles_ended_by(duty, until_us - given_up);
  due.most += cycles_ended_by(duty, until_us) + (after.duty ? 1 : 0);
  due.sinks.insert(duty.sink);
}

void Dues::require_counted(World& world, const std::vector<Delivery>& deliveries) const {
  std::map<std::string, std::int64_t> counted;
  for (const Delivery& delivery : deliveries) counted[delivery.id] += static_cast<std::int64_t>(delivery.cycles());
  for (const auto& [id, due] : dues_) {
    if (!due.over) continue;
    const bool whole = std::ranges::none_of(due.sinks, [&](NodeIndex sink) { return forgetful_.contains(sink); });
    world.require(counted[id] <= due.most, "{} has counted {} cycles, and only {} were due", id, counted[id], due.most);
    world.require(!whole || counted[id] >= due.least, "{} has counted only {} cycles, and {} were due", id, counted[id],
                  due.least);
    world.count("chains whose count was held against their history");
  }
}

}  // namespace hollowmere::simulation
