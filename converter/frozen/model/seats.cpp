#include "converter/frozen/model/seats.h"

#include <algorithm>
#include <iterator>
#include <numeric>
#include <tuple>

#include "converter/frozen/base/check.h"
#include "converter/frozen/base/sorted.h"
#include "converter/frozen/model/pattern.h"
#include "converter/frozen/model/walk.h"

namespace frozen {
namespace {

template <class Drawn>
auto entry_of(Drawn& drawn, PartIndex part) {
  return std::ranges::find(drawn, part, &std::pair<PartIndex, std::int32_t>::first);
}

bool comes_before(const Batch& batch, ProgramKey program, std::int32_t first, std::span<const std::int32_t> lengths) {
  if (batch.program != program) return batch.program < program;
  return batch.first != first ? batch.first < first : std::ranges::lexicographical_compare(batch.lengths, lengths);
}

bool is_in_order(const Batch& a, const Batch& b) { return comes_before(a, b.program, b.first, b.lengths); }

bool is_empty(const Batch& batch) { return batch.frames == 0 && batch.drawn.empty(); }

}  // namespace

std::vector<std::int32_t> batch_slots_on(const Stage& stage, const Node& node, std::int32_t slot_us) {
  std::vector<std::int32_t> lengths = batch_times_on(stage, node);
  for (std::int32_t& length : lengths) length = static_cast<std::int32_t>(ceil_div(length, slot_us));
  return lengths;
}

absl::InlinedVector<Run, 3> lanes_added(std::span<const std::int32_t> lengths, std::int32_t before,
                                        std::int32_t after) {
  const auto seats = static_cast<std::int32_t>(lengths.size());
  const auto last_batch = [&](std::int32_t frames) { return frames % seats == 0 ? 0 : lengths[frames % seats - 1]; };
  const auto lanes = [&](std::int32_t frames, std::int32_t slot) {
    return frames / seats + (slot < last_batch(frames) ? 1 : 0);
  };
  const auto [shorter, longer] = std::minmax({last_batch(before), last_batch(after)});
  absl::InlinedVector<Run, 3> runs;
  std::int32_t first = 0;
  for (const std::int32_t end : {shorter, longer, lengths.back()}) {
    const std::int32_t amount = lanes(after, first) - lanes(before, first);
    if (end > first && amount > 0) runs.push_back({first, end - first, amount});
    first = end;
  }
  return runs;
}

std::strong_ordering TakenSeat::operator<=>(const TakenSeat& other) const {
  const auto key = [](const TakenSeat& one) {
    return std::tie(one.node, one.part, one.period, one.first, one.release_us, one.rate, one.instance, one.stage,
                    one.seat->program, one.seat->lengths);
  };
  return key(*this) <=> key(other);
}

std::vector<TakenSeat> seats_taken_by(std::span<const Grant* const> grants, std::int32_t slot_us) {
  std::vector<TakenSeat> taken;
  for (const Grant* grant : grants) {
    if (grant->seats.empty()) continue;
    const Walk hops = walk(0, *grant);
    for (const Seat& seat : grant->seats) {
      const WalkedHop& job = hops[seat.hop];
      for (const PartIndex part : grant->is_fallback() ? std::span(grant->covers) : std::span(&kGranted, 1)) {
        std::int32_t instance = 0;
        for_each_start(grant->rate, job.runs().front().first, [&](std::int32_t first) {
          taken.push_back({index_of_resource(job.resource), part, pattern_slots(*grant, slot_us), first,
                           grant->release_us, grant->rate, instance++, job.stage(), &seat});
        });
      }
    }
  }
  if (taken.size() < 2) return taken;
  sort_and_drop_repeats(taken);
  std::vector<TakenSeat> needed;
  for (const TakenSeat& one : taken) {
    TakenSeat granted = one;
    granted.part = kGranted;
    if (one.part == kGranted || !std::ranges::binary_search(taken, granted)) needed.push_back(one);
  }
  return needed;
}

std::size_t Batches::place_of(ProgramKey program, std::int32_t first, std::span<const std::int32_t> lengths) const {
  const auto is_before = [&](const Batch& batch) { return comes_before(batch, program, first, lengths); };
  return std::ranges::partition_point(batches_, is_before) - batches_.begin();
}

const Batch* Batches::find(ProgramKey program, std::int64_t first, std::span<const std::int32_t> lengths) const {
  for (const std::int32_t period : periods_) {
    const auto start = static_cast<std::int32_t>(first % period);
    const std::size_t place = place_of(program, start, lengths);
    if (place == batches_.size()) continue;
    const Batch& batch = batches_[place];
    if (batch.program == program && batch.period == period && batch.first == start &&
        std::ranges::equal(batch.lengths, lengths))
      return &batch;
  }
  return nullptr;
}

void Batches::take(const TakenSeat& taken, std::int32_t sign, Change& change) {
  const std::int32_t period = make_room_for(taken, change);
  const Seat& seat = *taken.seat;
  // Beside a slower chain it has a batch in each of its repeats, so they are added and erased all at once.
  std::vector<Batch> opened;
  bool has_emptied = false;
  for (std::int32_t first = taken.first % taken.period; first < period; first += taken.period) {
    const Batch* known = find(seat.program, first, seat.lengths);
    FROZEN_CHECK(known != nullptr || sign > 0);
    Batch& batch = known != nullptr ? batches_[known - batches_.data()]
                                    : opened.emplace_back(Batch{seat.program, period, first, seat.lengths});
    take_in(batch, taken, sign, change);
    has_emptied |= is_empty(batch);
  }
  if (has_emptied) std::erase_if(batches_, is_empty);
  insert(std::move(opened));
}

void Batches::insert(std::vector<Batch> batches) {
  if (batches.empty()) return;
  std::ranges::sort(batches, is_in_order);
  const auto known = std::ssize(batches_);
  std::ranges::move(batches, std::back_inserter(batches_));
  std::ranges::inplace_merge(batches_, batches_.begin() + known, is_in_order);
}

void Batches::note_period(std::int32_t period) {
  if (std::ranges::count(periods_, period) > 0) return;
  periods_.push_back(period);
  const std::int32_t longer = std::lcm(std::max(slots_, 1), period);
  lane_slots_ *= longer / std::max(slots_, 1);
  slots_ = longer;
}

// A draw is removed just as it was added, so a batch's reserve is listed anew with the longer period.
std::int32_t Batches::make_room_for(const TakenSeat& taken, Change& change) {
  const Seat& seat = *taken.seat;
  const Batch* same = find(seat.program, taken.first, seat.lengths);
  if (same != nullptr && same->period == taken.period) return taken.period;
  std::vector<Batch*> met;
  std::int32_t period = taken.period;
  for (Batch& batch : std::ranges::equal_range(batches_, seat.program, {}, &Batch::program)) {
    if ((batch.first - taken.first) % std::gcd(batch.period, taken.period) != 0 || batch.lengths != seat.lengths)
      continue;
    met.push_back(&batch);
    period = std::lcm(period, batch.period);
  }
  note_period(period);
  std::vector<Batch> repeats;
  for (Batch* batch : met) {
    if (batch->period == period) continue;
    list_reserve(taken.node, *batch, change.removed);
    const std::int32_t step = std::exchange(batch->period, period);
    list_reserve(taken.node, *batch, change.added);
    for (std::int32_t first = batch->first + step; first < period; first += step) {
      repeats.emplace_back(*batch).first = first;
      list_reserve(taken.node, repeats.back(), change.added);
    }
  }
  insert(std::move(repeats));
  return period;
}

// A part's frames come on top of the grants', so with a grant's seat they need the next one's time instead.
void Batches::take_in(Batch& batch, const TakenSeat& taken, std::int32_t sign, Change& change) {
  std::vector<Draw>& gained = sign > 0 ? change.added : change.removed;
  if (taken.part == kGranted) {
    const std::int32_t before = std::min(batch.frames, batch.frames + sign);
    batch.frames += sign;
    for (const Run& run : lanes_added(batch.lengths, before, before + 1))
      lane_slots_ += std::int64_t{sign} * run.count * run.amount * (slots_ / batch.period);
    list(taken.node, batch, kGranted, {before, before + 1}, gained);
    for (const auto& [part, frames] : batch.drawn) {
      list(taken.node, batch, part, {before, before + 1}, sign > 0 ? change.removed : change.added);
      list(taken.node, batch, part, {before + frames, before + frames + 1}, gained);
    }
    return;
  }
  auto* entry = entry_of(batch.drawn, taken.part);
  if (entry == batch.drawn.end()) entry = &batch.drawn.emplace_back(taken.part, 0);
  const std::int32_t before = batch.frames + std::min(entry->second, entry->second + sign);
  list(taken.node, batch, taken.part, {before, before + 1}, gained);
  entry->second += sign;
  if (entry->second == 0) batch.drawn.erase(entry);
}

// Frame by frame, so that a further one leaves the others' draws as they are.
void Batches::list(NodeIndex node, const Batch& batch, PartIndex part, std::pair<std::int32_t, std::int32_t> frames,
                   std::vector<Draw>& draws) const {
  for (std::int32_t before = frames.first; before < frames.second; ++before) {
    for (const Run& run : lanes_added(batch.lengths, before, before + 1))
      draws.push_back({node_resource(node), part, batch.period, batch.first + run.first, run.count, run.amount});
  }
}

void Batches::list_reserve(NodeIndex node, const Batch& batch, std::vector<Draw>& draws) const {
  for (const auto& [part, frames] : batch.drawn) list(node, batch, part, {batch.frames, batch.frames + frames}, draws);
}

}  // namespace frozen
