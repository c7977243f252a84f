#include "simulation/booked_times.h"

#include <algorithm>
#include <utility>

#include "model/graph.h"
#include "model/seats.h"
#include "model/segment.h"
#include "model/timers.h"
#include "model/walk.h"

namespace hollowmere::simulation {
namespace {

// An agent corrects its plant time by small steps, also between two calls.
constexpr Micros kClockCorrection = 50;
// A parcel is read within this time.
constexpr Micros kReading = 100;
// For so long after trouble on its node, a frame may have to wait for those that were held up. None goes later.
constexpr Micros kAftermath = micros(timers::kTimeToHear);

}  // namespace

BookedTimes::BookedTimes(World& world, Record& record, Agents& agents, const Breakdowns& breakdowns)
    : world_(world), record_(record), breakdowns_(breakdowns) {
  record.on_revision.emplace_back([this](const ledger::StatusChange& change) {
    for (const Holding& holding : change.after->grants) note(holding);
  });
  agents.on_call = [this](NodeIndex node, const Machine::Called& call) { note(node, call); };
  agents.programs.on_word = [this](const auto& sink, const auto& result, Micros now) { note(sink, result, now); };
}

void BookedTimes::note(const Holding& holding) {
  const Grant& grant = *holding.grant;
  if (!grant.attached) return;
  const Plant& plant = *record_.tables().plant;
  const Micros slot_us = plant.timing().slot_us;
  for (const Sink& sink : sinks_of(*holding.spec)) {
    Micros hold_us = std::min<Micros>(sink.deliver_at_us, sink.deadline_us - kMillisecond);
    for (const Segment& segment : segments_of(grant.hops)) {
      if (plant.is_hosted(sink.node) && segment.receiver(plant) == sink.node)
        hold_us = std::min(hold_us, segment.run().first * slot_us - grant.release_us);
    }
    Micros& least_us = holds_us_.try_emplace({holding.spec->id, plant.nodes()[sink.node].id}, kNever).first->second;
    least_us = std::min(least_us, hold_us);
  }
  for (const WalkedHop& hop : walk(*holding.spec, grant)) {
    if (!hop.is_job() || hop.runs().empty()) continue;
    const NodeIndex node = index_of_resource(hop.resource);
    const Run& last = hop.runs().back();
    const auto lengths = batch_slots_on(holding.spec->stages[hop.stage()], plant.nodes()[node], plant.timing().slot_us);
    std::optional<Booking> booking = Booking{
        hop.runs().front().first * slot_us - grant.release_us, (last.first + last.count) * slot_us - grant.release_us,
        hop.runs().size() == 1 && (last.count == lengths.front() || hop.hop->seats > 1), grant.release_us};
    if (grant.rate) booking.reset();  // its leap slots move each instance's by another amount
    auto& known = bookings_.try_emplace({holding.spec->id, node, hop.stage()}, booking).first->second;
    if (known != booking) known.reset();
  }
}

void BookedTimes::note(const attachment::Program& sink, const attachment::Result& result, Micros now) {
  const auto hold = holds_us_.find({result.instance.chain, sink.node});
  if (hold == holds_us_.end() || hold->second <= 0 || result.cause != attachment::Cause::none) return;
  world_.count("results held for their sink");
  const Micros age_us = now - micros(result.part_tag ? *result.taken : result.instance.release);
  world_.require(age_us >= hold->second, "{} gets a result of {} {} us before the time that it asked for", sink.node,
                 result.instance.chain, hold->second - age_us);
}

void BookedTimes::note(NodeIndex node, const Machine::Called& call) {
  std::optional<Use> use;
  for (auto came_at = call.came_at.begin(); const attachment::Turn& turn : call.turns) {
    const Micros came_us = *came_at++ - micros(turn.instance.release);
    const auto found = bookings_.find({turn.instance.chain, node, turn.stage - 1});
    if (found == bookings_.end() || !found->second) continue;
    const Booking& booking = *found->second;
    const Micros release_us = micros(turn.instance.name);
    // In a move, a grant may carry a frame of the other's phase.
    if (release_us % micros(turn.instance.period) != booking.release_us) continue;
    const Micros age_us = call.at - micros(turn.instance.release);
    if (was_skewed(node, world_.now() - age_us)) continue;
    // After a step of its own clock or a controller's, an agent's plant time jumps. Times before a jump do not compare
    // with those after it.
    const Micros offset_us = world_.now() - (release_us + age_us);
    const Micros jump_us = std::abs(offset_us - std::exchange(offsets_us_[node], offset_us));
    if ((jump_us > kClockCorrection && breakdowns_.stepped_at(node) != kNever) ||
        (jump_us > kMillisecond && breakdowns_.time_was_bent()))
      uses_.erase(node);
    const Use as_called{release_us + age_us, release_us + age_us + call.run_time, call.program, true};
    // A link's delay may be added only after its parcels have been read.
    const bool came_in_time = came_us + kReading + kClockCorrection <= booking.from_us && came_us >= 0 &&
                              !has_had(Breakdowns::Kind::bad_link, world_.now() - age_us);
    if (jump_us > kClockCorrection) jumped_at_[node] = world_.now();
    const bool is_calm =
        call.calm_since < call.at - age_us - kAftermath && jumped_at_[node] < world_.now() - age_us - kAftermath;
    if (age_us < booking.from_us - kClockCorrection) {
      world_.count("early calls held against their bookings");
      world_.require(age_us + call.run_time <= booking.until_us, "an early call for {} ends {} us after its booking",
                     turn.instance.chain, age_us + call.run_time - booking.until_us);
      use = as_called;
    } else if (came_us > (booking.is_one_chance ? booking.from_us + kReading : booking.until_us)) {
      world_.count("late calls held against others' bookings");
      use = as_called;
    } else if (came_in_time && is_calm) {
      world_.count("calls of punctual frames held against their bookings");
      world_.require(age_us + call.run_time <= booking.until_us + kReading,
                     "a frame of {} that came in time is done {} us after its booking on {}", turn.instance.chain,
                     age_us + call.run_time - booking.until_us, record_.tables().plant->nodes()[node].id);
    }
    if (use || !booking.is_one_chance || age_us < booking.from_us || came_us > booking.from_us) continue;
    // A call that its own host has held up may meet any other. One that has only waited has its lane all the same.
    const bool is_on_time = age_us <= booking.from_us + kClockCorrection;
    const Micros from_us = release_us + (is_on_time ? booking.from_us : age_us);
    if (is_on_time || is_calm) use = {from_us, from_us + call.run_time, call.program};
  }
  if (use) require_lanes(node, *use);
}

bool BookedTimes::has_had(Breakdowns::Kind kind, Micros since) const {
  return std::ranges::any_of(breakdowns_.all(), [&](const Breakdowns::Breakdown& one) {
    return one.kind == kind && (!one.mended || one.mended_at >= since);
  });
}

// Such a node has its slots at other times than the ledger.
bool BookedTimes::was_skewed(NodeIndex node, Micros since) const {
  return std::ranges::any_of(breakdowns_.all(), [&](const Breakdowns::Breakdown& one) {
    return one.kind == Breakdowns::Kind::skew && one.host->node == node && (!one.mended || one.mended_at >= since);
  });
}

void BookedTimes::require_lanes(NodeIndex node, const Use& use) {
  std::vector<Use>& uses = uses_[node];
  // The frames of one booked batch may be called apart, if their agent is late.
  std::erase_if(uses, [&](const Use& one) {
    return one.until_us < use.from_us - 200 * kMillisecond ||
           (!one.is_unbooked && !use.is_unbooked && one.from_us == use.from_us && one.program == use.program);
  });
  uses.push_back(use);
  for (const Use& begun : uses) {
    if (begun.from_us >= use.until_us || begun.until_us <= use.from_us) continue;
    const Micros at_us = std::max(begun.from_us, use.from_us) + kClockCorrection;
    const auto is_on = [&](const Use& one) { return one.from_us <= at_us && at_us < one.until_us; };
    if (std::ranges::none_of(uses, [&](const Use& one) { return one.is_unbooked && is_on(one); })) continue;
    const Node& spec = record_.tables().plant->nodes()[node];
    world_.require(std::ranges::count_if(uses, is_on) <= spec.lanes,
                   "a call in free room on {} takes a booked lane at {}", spec.id, at_us);
  }
}

}  // namespace hollowmere::simulation
