#include "dataplane/demand.h"

#include <absl/container/flat_hash_set.h>
#include <algorithm>

namespace hollowmere::dataplane {
namespace {

// As for_each_draw_beyond, beside the chain's grants. Of two grants, the earlier holds the slot.
void for_each_draw_on(ResourceIndex resource, const Flow& flow, const Timing& timing, auto visit) {
  const std::vector<Flow*>& siblings = flow.siblings->flows;
  absl::InlinedVector<const Grant*, 4> others;
  const bool shares =
      !is_booked(flow) || std::ranges::any_of(flow.legs, [](const Flow::Leg& leg) { return leg.shared != nullptr; });
  for (const Flow* other : siblings) {
    if (shares && is_booked(*other) && (!is_booked(flow) || other->holding.id < flow.holding.id))
      others.push_back(&other->grant());
  }
  const auto source_of = [&](const Grant& grant) {
    return (*std::ranges::find(siblings, &grant, [](const Flow* one) { return &one->grant(); }))->path.front();
  };
  for_each_draw_beyond(flow.grant(), timing.slot_us, Sharing(source_of), others,
                       [&](const Hop& hop, const Draw& draw, std::int32_t instance) {
                         if (draw.resource == resource) visit(hop, draw, instance);
                       });
}

// The seats on that resource of a chain's grants, or what its fallback needs besides.
std::vector<TakenSeat> seats_on(ResourceIndex resource, const Flow& flow, const Timing& timing) {
  if (is_link_resource(resource)) return {};
  std::vector<const Grant*> grants;
  for (const Flow* other : flow.siblings->flows) {
    if (is_booked(*other) || other == &flow) grants.push_back(&other->grant());
  }
  std::vector<TakenSeat> seats = seats_taken_by(grants, timing.slot_us);
  const PartIndex part = flow.is_fallback ? flow.grant().covers.front() : kGranted;
  std::erase_if(seats,
                [&](const TakenSeat& seat) { return node_resource(seat.node) != resource || seat.part != part; });
  return seats;
}

// When something that begins in slot `first`, and again in every period, last began up to `slot`.
std::int64_t last_start(std::int64_t first, std::int64_t period, std::int64_t slot) {
  return first + (ceil_div(slot + 1 - first, period) - 1) * period;
}

}  // namespace

Batches book_grants(ResourceIndex resource, std::span<const Flow* const> flows, const Timing& timing,
                    std::span<std::int64_t> row) {
  Batches batches;
  Batches::Change change;
  absl::flat_hash_set<const Siblings*> seated;
  for (const Flow* flow : flows) {
    for_each_draw_on(resource, *flow, timing,
                     [&](const Hop& /*hop*/, const Draw& draw, std::int32_t /*instance*/) { add_draw(draw, 1, row); });
    if (flow->grant().seats.empty() || !seated.insert(flow->siblings.get()).second) continue;
    for (const TakenSeat& seat : seats_on(resource, *flow, timing)) batches.take(seat, 1, change);
  }
  for (const Draw& draw : change.added) add_draw(draw, 1, row);
  return batches;
}

Footprint footprint_on(ResourceIndex resource, const Flow& fallback, const Timing& timing) {
  Footprint need{.siblings = fallback.siblings.get(), .seats = seats_on(resource, fallback, timing)};
  for_each_draw_on(resource, fallback, timing, [&](const Hop& hop, const Draw& draw, std::int32_t instance) {
    need.passages.push_back({draw, fallback.places[&hop - fallback.grant().hops.data() + 1].message, instance});
  });
  return need;
}

std::int64_t Demand::add(const Footprint& fallback) {
  std::int64_t more = 0;
  for (const auto& [draw, message, instance] : fallback.passages) {
    for (auto start = last_start(draw.first, draw.period, slot_); start + draw.count > slot_; start -= draw.period)
      more += send({fallback.siblings, message, start - draw.first + instance}, draw.amount);
  }
  for (const TakenSeat& taken : fallback.seats) {
    const std::int32_t longest = taken.seat->lengths.back();
    for (auto start = last_start(taken.first, taken.period, slot_); start + longest > slot_; start -= taken.period)
      more += seat({fallback.siblings, &taken, start});
  }
  return more;
}

std::int64_t Demand::send(const Sent& one, std::int64_t amount) {
  auto* known = std::ranges::find(sent_, one, &std::pair<Sent, std::int64_t>::first);
  if (known == sent_.end()) known = &sent_.emplace_back(one, 0);
  const std::int64_t more = std::max<std::int64_t>(0, amount - known->second);
  known->second += more;
  return more;
}

std::int64_t Demand::seat(const Seated& one) {
  const Seat& kind = *one.taken->seat;
  const Batch* batch = one.start < 0 ? nullptr : granted_.find(kind.program, one.start, kind.lengths);
  std::int32_t frames = batch == nullptr ? 0 : batch->frames;
  for (const auto& [siblings, taken, start] : seated_) {
    if (start != one.start || taken->seat->program != kind.program || taken->seat->lengths != kind.lengths) continue;
    // Seats that are whole periods apart bring different instances to one batch.
    if (siblings == one.siblings && taken->stage == one.taken->stage && taken->first == one.taken->first) return 0;
    ++frames;
  }
  seated_.push_back(one);
  for (const Run& run : lanes_added(kind.lengths, frames, frames + 1)) {
    if (one.start + run.first <= slot_ && slot_ < one.start + run.first + run.count) return run.amount;
  }
  return 0;
}

}  // namespace hollowmere::dataplane
