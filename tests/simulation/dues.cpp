#include "simulation/dues.h"

#include "model/graph.h"
#include "model/hosted.h"
#include "simulation/record.h"

namespace hollowmere::simulation {
namespace {

// Until when the duty that this revision ends has been due at least, by the instants of the chain's changes alone.
Micros earliest_end(const Chain& before, const Chain& after) {
  const Revision generation = before.duty->generation;
  Micros end_us = after.changed_us;
  const Candidate* next = before.immediate();
  const Spec& unedited = next != nullptr && next->previous ? **next->previous : *before.leading().spec;
  // An interruption gives up the frames that are on their way.
  for (const Holding& old : before.grants) {
    if (old.generation == generation && after.last_change != before.last_change &&
        std::ranges::count(after.grants, old.id, &Holding::id) == 0)
      end_us =
          std::min(end_us, after.changed_us - std::max(latest_deadline_us(*old.spec), latest_deadline_us(unedited)));
  }
  if (before.timed && before.next().is_armed) end_us = std::min(end_us, before.next().at.plant_us);
  // After an early commit the former duty ends just as it would have in the trial.
  if (const Version& committed = before.committed();
      before.duty->generation < committed.generation && committed.has_frames) {
    const bool is_due = after.duty && after.duty->generation == committed.generation;
    end_us = std::min(end_us, is_due ? Cycles(*after.duty).after(after.duty->from_us, -1) : committed.from_us);
  }
  if (next == nullptr || next->has_switched || next->from_us == 0) return end_us;
  // If the sources have switched late, the old spec was due until then.
  const bool hands_over = next->version && after.duty && after.duty->generation == next->version->generation;
  return std::min(end_us, hands_over ? Cycles(*after.duty).after(after.duty->from_us, -1) : next->from_us);
}

}  // namespace

void Dues::note(const World& world, const ledger::StatusChange& change) {
  const Micros now = world.now();
  const Chain& after = *change.after;
  Account& account = accounts_[after.id()];
  account.over_at = after.over() ? now : kNever;
  if (!change.before) return;
  const Chain& before = *change.before;
  if (before.interlude != after.interlude) note_interlude(account, after);
  const bool has_same_duty = before.duty && after.duty && before.duty->generation == after.duty->generation &&
                             before.duty->from_us == after.duty->from_us;
  if (has_same_duty) return;
  if (after.duty) {
    account.backdated.push_back({now - std::max<Micros>(0, after.changed_us - after.duty->from_us), now,
                                 cycles_ended_by(*after.duty, after.changed_us) + 1});
  }
  if (!before.duty) return;
  // A duty that passes to another host leaves no cycle out.
  const bool goes_on = after.duty && after.duty->generation == before.duty->generation &&
                       after.duty->hosts != before.duty->hosts &&
                       std::abs(after.duty->from_us - after.duty_ended_us) < after.duty->period_us;
  world.require(goes_on || after.duty_ended_us >= earliest_end(before, after), "the duty of {} ends too early, at {}",
                after.id(), after.duty_ended_us);
  for (const Duty& duty : duties_of(*before.duty)) {
    Due& due = account.rows[row_of(after, duty.index, duty.sink)];
    due.sinks.insert(sink_host(duty));
    due.shortest_period_us = std::min<Micros>(due.shortest_period_us, duty.period_us);
    // An end that lies ahead may yet come sooner.
    due.least += cycles_ended_by(duty, std::min(after.duty_ended_us, after.changed_us));
    // An interruption gives up the frames that are on their way, though they are of the duty before an abort.
    if (after.duty_ended_us < std::min(duty.from_us, after.changed_us))
      due.least -= ceil_div(std::min(duty.from_us, after.changed_us) - after.duty_ended_us, duty.period_us);
    // The last period may be cut short.
    due.most += cycles_ended_by(duty, after.duty_ended_us) + 1;
  }
}

// Each cycle between the two duties may count once, for whichever version has had its frame.
void Dues::note_interlude(Account& account, const Chain& chain) const {
  std::map<std::pair<std::string, NodeIndex>, std::int64_t> most;  // a line's two sinks have rows of one name
  const auto allow = [&](const Spec& spec, Revision generation) {
    for (const Duty& duty : duties_of(duty_of(spec, generation, chain.interlude->from_us))) {
      std::int64_t& cycles = most[{row_of(chain, duty.index, duty.sink), duty.sink}];
      cycles = std::max(cycles, cycles_ended_by(duty, chain.interlude->until_us) + 1);
    }
  };
  if (!chain.interlude) return;
  for (const Holding& holding : chain.grants) {
    if (interlude_of(chain, holding)) allow(*holding.spec, holding.generation);
  }
  // If the change has taken its room, agents that have not heard so still carry the old version's frames.
  if (waits_for_free_room(chain)) allow(*chain.leading().spec, chain.interlude->generation);
  for (const auto& [place, cycles] : most) account.in_interludes[place.first] += cycles;
}

// A host may serve one line's sinks one after another, and then names the later ones like a graph's first. Readers add
// those rows up too.
std::string Dues::merged(const std::string& row) const {
  return plant_->has_segments() && row.ends_with(":0") ? row.substr(0, row.find(' ')) : row;
}

void Dues::keep_counts(const std::vector<Delivery>& deliveries) {
  for (const Delivery& delivery : deliveries)
    kept_[merged(delivery.id)] += static_cast<std::int64_t>(delivery.cycles());
}

void Dues::require_counted(World& world, const std::vector<Delivery>& deliveries,
                           const std::map<NodeIndex, Micros>& unwatched, const std::vector<Lapse>& lapses,
                           absl::FunctionRef<Micros(NodeIndex)> until) const {
  std::map<std::string, std::int64_t> counted;
  for (const Delivery& delivery : deliveries)
    counted[merged(delivery.id)] += static_cast<std::int64_t>(delivery.cycles());
  for (const auto& [chain, account] : accounts_) {
    for (const auto& [id, due] : account.rows) {
      const auto is_open_at = [&, over_at = account.over_at](NodeIndex sink) { return over_at >= until(sink); };
      if (account.over_at == kNever || std::ranges::any_of(due.sinks, is_open_at)) continue;
      // If a sink is killed or its clock steps, it forgets the frames that it has no duty for yet.
      std::int64_t forgotten = 0;
      for (const Backdated& backdated : account.backdated) {
        const auto hits = [&sinks = due.sinks, &backdated](const Lapse& lapse) {
          return sinks.contains(lapse.node) && lapse.from <= backdated.until && backdated.from <= lapse.until;
        };
        forgotten += std::ranges::any_of(lapses, hits) ? backdated.cycles : 0;
      }
      std::int64_t uncounted = kept_.contains(id) ? kept_.at(id) : 0;
      for (const auto& [node, time_us] : unwatched)
        uncounted += due.sinks.contains(node) ? time_us / due.shortest_period_us : 0;
      if (counted[id] < due.least - uncounted) world.count("excused: backdated cycles that a sink may lack");
      const std::int64_t most = due.most + (account.in_interludes.contains(id) ? account.in_interludes.at(id) : 0);
      world.require(counted[id] <= most, "{} has counted {} cycles, and only {} were due", id, counted[id], most);
      world.require(counted[id] >= due.least - uncounted - forgotten, "{} has counted only {} cycles, and {} were due",
                    id, counted[id], due.least);
      world.count("chains whose count was held against their history");
    }
  }
}

}  // namespace hollowmere::simulation
