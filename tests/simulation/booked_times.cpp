#include "simulation/booked_times.h"

#include <algorithm>
#include <utility>

#include "model/seats.h"
#include "model/walk.h"

namespace hollowmere::simulation {
namespace {

// An agent corrects its plant time by small steps, also between two calls.
constexpr Micros kClockCorrection = 50;

}  // namespace

BookedTimes::BookedTimes(World& world, Record& record, Agents& agents, const Breakdowns& breakdowns)
    : world_(world), record_(record), breakdowns_(breakdowns) {
  record.on_revision.emplace_back([this](const ledger::StatusChange& change) {
    for (const Holding& holding : change.after->grants) note(holding);
  });
  agents.on_call = [this](NodeIndex node, const Machine::Called& call) { note(node, call); };
}

void BookedTimes::note(const Holding& holding) {
  const Grant& grant = *holding.grant;
  if (!grant.attached) return;
  const Plant& plant = *record_.tables().plant;
  const Micros slot_us = plant.timing().slot_us;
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

void BookedTimes::note(NodeIndex node, const Machine::Called& call) {
  std::optional<Use> use;
  for (const attachment::Turn& turn : call.turns) {
    const auto found = bookings_.find({turn.instance.chain, node, turn.stage - 1});
    if (found == bookings_.end() || !found->second) continue;
    const Booking& booking = *found->second;
    const Micros release_us = micros(turn.instance.name);
    // In a move, a grant may carry a frame of the other's phase.
    if (release_us % micros(turn.instance.period) != booking.release_us) continue;
    const Micros age_us = call.at - micros(turn.instance.release);
    if (was_skewed(node, world_.now() - age_us)) continue;
    // After a step of its clock an agent's plant time jumps, and times before a jump do not compare with those after
    // it.
    const Micros offset_us = world_.now() - (release_us + age_us);
    const Micros jump_us = std::abs(offset_us - std::exchange(offsets_us_[node], offset_us));
    if (jump_us > kClockCorrection && breakdowns_.stepped_at(node) != kNever) uses_.erase(node);
    if (age_us < booking.from_us - kClockCorrection) {
      world_.count("early calls held against their bookings");
      world_.require(age_us + call.run_time <= booking.until_us, "an early call for {} ends {} us after its booking",
                     turn.instance.chain, age_us + call.run_time - booking.until_us);
      use = {release_us + age_us, release_us + age_us + call.run_time, call.program, true};
    } else if (booking.is_one_chance && age_us >= booking.from_us) {
      use = {release_us + booking.from_us, release_us + booking.from_us + call.run_time, call.program};
    }
  }
  if (use) require_lanes(node, *use);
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
           (!one.is_early && !use.is_early && one.from_us == use.from_us && one.program == use.program);
  });
  uses.push_back(use);
  for (const Use& begun : uses) {
    if (begun.from_us >= use.until_us || begun.until_us <= use.from_us) continue;
    const Micros at_us = std::max(begun.from_us, use.from_us) + kClockCorrection;
    const auto is_on = [&](const Use& one) { return one.from_us <= at_us && at_us < one.until_us; };
    if (std::ranges::none_of(uses, [&](const Use& one) { return one.is_early && is_on(one); })) continue;
    const Node& spec = record_.tables().plant->nodes()[node];
    world_.require(std::ranges::count_if(uses, is_on) <= spec.lanes, "an early call on {} takes a booked lane at {}",
                   spec.id, at_us);
  }
}

}  // namespace hollowmere::simulation
