#include "planner/aligner.h"

#include <algorithm>
#include <array>
#include <limits>
#include <numeric>

#include "model/frames.h"

namespace hollowmere::planner {
namespace {

// Harm is counted in slots of a link that is otherwise idle. journal/whole-frames.md has the sweeps.
constexpr float kBlocked = std::numeric_limits<float>::infinity();
constexpr float kCutHarm = 0.8F;     // of a frame's length, for each side that leaves a useful gap
constexpr float kSliverHarm = 1.5F;  // of a gap that is too short for a frame
constexpr float kJobWeight = 8;
// Waiting gets dearer until the waits fit. In the end it outweighs all harm.
constexpr std::array kWaitCosts{0.03F, 0.1F, 0.4F, 1.5F, 6.0F, 25.0F, 1e4F};
// While no shorter period is booked, room is kept for a half and a quarter of the chain's own, if those are long enough
// for so many frames. Together they outweigh a cut.
constexpr float kUnseenWeight = 0.5F;
constexpr int kUnseenHalvings = 2;
constexpr Slots kUnseenFrames = 6;
constexpr std::size_t kMostFolds = 6;

// Calls `visit(slot, run)` for each empty slot of a cycle, with the number of empty ones right before it in the
// direction `step`. Does nothing if all are empty.
template <class Visit>
void for_each_empty(std::span<const std::int32_t> empty, Slots step, Visit visit) {
  const Slots size = std::ssize(empty);
  Slots slot = std::ranges::find(empty, 0) - empty.begin();
  if (slot == size) return;
  for (Slots left = size, run = 0; left > 0; --left) {
    slot = slot + step == size ? 0 : slot + step < 0 ? size - 1 : slot + step;
    if (empty[slot] != 0) visit(slot, run);
    run = empty[slot] != 0 ? run + 1 : 0;
  }
}

// Calls `visit(start, count)` with the number of slots that pass the test among `length` from each start of a cycle.
template <class Test, class Visit>
void slide(std::span<const std::int32_t> row, Slots length, Test test, Visit visit) {
  const Slots size = std::ssize(row);
  Slots count = std::ranges::count_if(row.first(length), test);
  for (Slots start = 0, end = length % size; start < size; ++start, end = end + 1 == size ? 0 : end + 1) {
    visit(start, count);
    count += (test(row[end]) ? 1 : 0) - (test(row[start]) ? 1 : 0);
  }
}

}  // namespace

void Aligner::open(Slots period) {
  period_ = period;
  hops_.clear();
  harms_.clear();
  folds_.assign(1, {period, 1});
  float grants = 1;
  for (const auto& [slots, count] : bookings_.periods()) grants += static_cast<float>(count);
  for (const auto& [slots, count] : bookings_.periods())
    add_fold(std::gcd(period, Slots{slots}), static_cast<float>(count) / grants);
  if (folds_.size() > 1) return;
  for (Slots slots = period, left = kUnseenHalvings; left > 0 && slots % 2 == 0; --left)
    folds_.push_back({slots /= 2, kUnseenWeight, kUnseenFrames});
}

void Aligner::add_fold(Slots slots, float weight) {
  if (slots == period_) return;
  if (const auto known = std::ranges::find(folds_, slots, &Fold::slots); known != folds_.end()) {
    known->weight += weight;
  } else if (folds_.size() < kMostFolds) {
    folds_.push_back({slots, weight});
  }
}

void Aligner::add_hop(const Leg& leg, const Ladder::Rung& rung, std::span<const std::int32_t> free) {
  hops_.push_back({rung.lead, leg.service});
  harms_.resize(hops_.size() * period_, 0);
  const Slots length = rung.offsets.back() + leg.service;
  const auto chances = static_cast<Slots>(rung.offsets.size());
  if (leg.shares_slots() || length > period_ || length > chances * leg.service) return;
  effort_.spend(period_ * (8 + std::ssize(folds_)));

  const std::int64_t needed = leg.is_link() ? std::min<std::int64_t>(leg.work, leg.capacity) : 1;
  const float harm = leg.is_link() ? 0 : kJobWeight * static_cast<float>(leg.service);
  const std::span<float> harms = last_harms();
  slide(
      free, length, [&](std::int32_t amount) { return amount < needed; },
      [&](Slots start, Slots short_slots) { harms[start] = short_slots > 0 ? kBlocked : harm; });
  if (!leg.is_link()) return;

  const Slots frame = ceil_div(kFullFrame, leg.capacity);
  const float idle = leg.most * static_cast<float>(leg.work) / static_cast<float>(period_ * leg.capacity);
  for (const Fold& fold : folds_) {
    if (fold.slots < length + fold.least_frames * frame) continue;
    empty_.assign(fold.slots, 1);
    for (Slots start = 0; start < period_; start += fold.slots) {
      for (Slots slot = 0; slot < fold.slots; ++slot) empty_[slot] &= free[start + slot] == leg.capacity ? 1 : 0;
    }
    add_harm(length, frame, fold.weight / (idle * idle));
  }
}

void Aligner::prefer(Slots start, float misfit) {
  float& harm = last_harms()[start];
  if (harm != kBlocked) harm = std::min(harm, kJobWeight * misfit);
}

// To the last hop's harms: the empty slots of a fold that the message takes, and what it leaves on each side.
void Aligner::add_harm(Slots length, Slots frame, float weight) {
  const Slots size = std::ssize(empty_);
  harms_in_fold_.resize(size);
  slide(
      empty_, length, [](std::int32_t empty) { return empty != 0; },
      [&](Slots start, Slots taken) { harms_in_fold_[start] = static_cast<float>(taken); });
  const auto harm_of_leaving = [&](Slots run) {
    return run < frame ? kSliverHarm * static_cast<float>(run) : kCutHarm * static_cast<float>(frame);
  };
  for_each_empty(empty_, 1, [&](Slots first, Slots run) { harms_in_fold_[first] += harm_of_leaving(run); });
  for_each_empty(empty_, -1, [&](Slots last, Slots run) {
    const Slots first = last + 1 - length;
    harms_in_fold_[first < 0 ? first + size : first] += harm_of_leaving(run);
  });
  const std::span<float> harms = last_harms();
  for (Slots start = 0; start < period_; start += size) {
    for (Slots slot = 0; slot < size; ++slot) harms[start + slot] += weight * harms_in_fold_[slot];
  }
}

std::optional<Slots> Aligner::align(std::optional<Slots> phase, Slots slack) {
  for (const float wait_cost : kWaitCosts) {
    const std::optional<Slots> found = cheapest(phase, wait_cost);
    if (!found || effort_.spent()) break;
    Slots waited = 0;
    for (const HopTimes& hop : hops_) waited += hop.wait;
    if (waited <= slack) return found;
  }
  return std::nullopt;
}

// `totals_` has the least cost with which a hop can start in each slot, counted as if no hop or transit took any time.
std::optional<Slots> Aligner::cheapest(std::optional<Slots> phase, float wait_cost) {
  effort_.spend(3 * std::ssize(harms_));
  waits_.resize(harms_.size());
  totals_.assign(period_, phase ? kBlocked : 0);
  if (phase) totals_[*phase] = 0;
  const auto next = [&](Slots slot) { return slot + 1 == period_ ? 0 : slot + 1; };
  Slots shift = 0;
  for (std::size_t hop = 0; hop < hops_.size(); ++hop) {
    shift = (shift + hops_[hop].lead) % period_;
    // No wait leads past the cheapest slot, so one round from there is enough.
    Slots slot = std::ranges::min_element(totals_) - totals_.begin();
    float carried = kBlocked;
    std::int32_t wait = 0;
    for (Slots left = period_, start = (slot + shift) % period_; left > 0;
         --left, slot = next(slot), start = next(start)) {
      wait = carried < totals_[slot] ? wait + 1 : 0;
      carried = std::min(carried, totals_[slot]);
      totals_[slot] = carried + harms_[hop * period_ + start];
      waits_[hop * period_ + slot] = wait;
      carried += wait_cost;
    }
    shift += hops_[hop].service;
  }
  Slots slot = std::ranges::min_element(totals_) - totals_.begin();
  if (totals_[slot] == kBlocked) return std::nullopt;
  for (std::size_t hop = hops_.size(); hop-- > 0;) {
    hops_[hop].wait = waits_[hop * period_ + slot];
    slot = (slot - hops_[hop].wait + period_) % period_;
  }
  return slot;
}

}  // namespace hollowmere::planner
