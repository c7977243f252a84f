#include "converter/frozen/model/reserve.h"

#include <algorithm>
#include <iterator>
#include <optional>
#include <utility>

#include "converter/frozen/base/check.h"

namespace frozen {
namespace {

void add_to(std::span<std::int32_t> sums, const Draw& draw) {
  static constexpr std::int64_t kCeiling = 1 << 30;  // past any capacity, and safe to add to
  for_each_amount(draw, sums.size(), [sums](std::uint32_t slot, std::int64_t amount) {
    sums[slot] = static_cast<std::int32_t>(std::min(sums[slot] + amount, kCeiling));
  });
}

constexpr auto kPartOf = [](const auto& entry) { return entry.draw.part; };
constexpr std::uint64_t bit_of(std::int32_t slot) { return std::uint64_t{1} << (slot & 63); }

// All zeros, and to be left so. Clearing the few slots that were used is cheaper than clearing a row.
std::span<std::int32_t> blank_row(std::size_t slots) {
  thread_local std::vector<std::int32_t> row;
  if (row.size() < slots) row.resize(slots);
  return std::span(row).first(slots);
}

}  // namespace

std::vector<Draw> draws_of(std::span<const Grant* const> grants, std::int32_t slot_us, Sharing sharing) {
  std::vector<Draw> draws;
  absl::InlinedVector<const Grant*, 8> carrying;
  for (const Grant* grant : grants) {
    if (!grant->is_fallback()) carrying.push_back(grant);
  }
  const std::size_t ordinary = carrying.size();
  for (auto fallback = grants.begin(); fallback != grants.end(); ++fallback) {
    if (!(*fallback)->is_fallback()) continue;
    // Mostly all of its parts have the same grants beside it.
    std::optional<decltype(carrying)> beside;
    absl::InlinedVector<Draw, 64> beyond;
    const auto note = [&](const Hop& /*hop*/, const Draw& draw, std::int32_t /*instance*/) {
      beyond.emplace_back(draw).first %= draw.period;
    };
    for (const PartIndex part : (*fallback)->covers) {
      carrying.resize(ordinary);
      std::copy_if(grants.begin(), fallback, std::back_inserter(carrying),
                   [&](const Grant* earlier) { return std::ranges::binary_search(earlier->covers, part); });
      if (beside != carrying) {
        beyond.clear();
        for_each_draw_beyond(**fallback, slot_us, sharing, beside.emplace(carrying), note);
      }
      for (Draw& draw : beyond) draw.part = part;
      draws.insert(draws.end(), beyond.begin(), beyond.end());
    }
  }
  std::ranges::sort(draws);
  return draws;
}

std::span<const Reserve::Entry> Reserve::entries_for(PartIndex part) const {
  return std::ranges::equal_range(entries_, part, {}, kPartOf);
}

Reserve::Slots Reserve::slots_of(const Draw& draw) const {
  Slots slots = 0;
  for_each_slot(draw, most_.size(), [&](std::int32_t slot) { slots |= bit_of(slot); });
  return slots;
}

void Reserve::lengthen(std::size_t slots) {
  const std::size_t known = most_.size();
  if (slots == known) return;
  most_.resize(slots);
  for (std::size_t slot = known; known > 0 && slot < slots; ++slot) total_ += most_[slot] = most_[slot - known];
  for (Entry& entry : entries_) entry.slots = slots_of(entry.draw);
}

void Reserve::set(std::int32_t slot, std::int32_t amount, std::span<std::int32_t> booked) {
  const std::int64_t more = std::int64_t{amount} - std::exchange(most_[slot], amount);
  booked[slot] = static_cast<std::int32_t>(booked[slot] + more);
  total_ += more;
}

// Finds the first part that may draw on the changed slots, and leaves them with at least that. Gives the later parts.
std::span<const Reserve::Entry> Reserve::raise_to_first(std::span<const Entry> entries, Slots changed,
                                                        std::span<std::int32_t> booked) {
  const auto matters = [changed](const Entry& entry) { return (entry.slots & changed) != 0; };
  const auto first = std::ranges::find_if(entries, matters);
  const auto last =
      std::find_if(first, entries.end(), [&](const Entry& one) { return one.draw.part != first->draw.part; });
  const std::span<std::int32_t> sums = blank_row(most_.size());
  for (const Entry& entry : std::span(first, last)) {
    if (matters(entry)) add_to(sums, entry.draw);
  }
  for (const Entry& entry : std::span(first, last)) {
    if (!matters(entry)) continue;
    for_each_slot(entry.draw, sums.size(), [&](std::int32_t slot) {
      if (const std::int32_t sum = std::exchange(sums[slot], 0); sum > most_[slot]) set(slot, sum, booked);
    });
  }
  return {last, entries.end()};
}

void Reserve::add(std::span<const Draw> draws, std::span<std::int32_t> booked) {
  lengthen(booked.size());
  for (auto next = draws.begin(); next != draws.end();) {
    const PartIndex part = next->part;
    absl::InlinedVector<Entry, 8> added;
    Slots changed = 0;
    for (; next != draws.end() && next->part == part; ++next)
      changed |= added.emplace_back(Entry{*next, slots_of(*next)}).slots;
    entries_.insert(std::ranges::upper_bound(entries_, part, {}, kPartOf), added.begin(), added.end());
    raise_to_first(entries_for(part), changed, booked);
  }
}

// One pass for each part, since a frame in every slot brings thousands of draws.
void Reserve::erase_entries(std::span<const Draw> draws) {
  while (!draws.empty()) {
    const std::span<const Draw> own = std::ranges::equal_range(draws, draws.front().part, {}, &Draw::part);
    absl::InlinedVector<std::uint32_t, 16> found(own.size());  // at the first of equal draws: how many of them
    const auto goes = [&](const Entry& entry) {
      const std::size_t first = std::ranges::lower_bound(own, entry.draw) - own.begin();
      if (first == own.size() || first + found[first] == own.size() || own[first + found[first]] != entry.draw)
        return false;
      ++found[first];
      return true;
    };
    const auto gone = std::ranges::remove_if(std::ranges::equal_range(entries_, own.front().part, {}, kPartOf), goes);
    FROZEN_CHECK(gone.size() == own.size());
    entries_.erase(gone.begin(), gone.end());
    draws = draws.subspan(own.size());
  }
}

// Mostly another part is soon found to draw as much as the slot held.
void Reserve::remove(std::span<const Draw> draws, std::span<std::int32_t> booked) {
  lengthen(booked.size());
  thread_local std::vector<std::pair<std::int32_t, std::int32_t>> falling;  // slots, with what they held
  falling.clear();
  erase_entries(draws);
  for (const Draw& draw : draws) {
    for_each_slot(draw, most_.size(), [&](std::int32_t slot) {
      if (most_[slot] > 0) falling.emplace_back(slot, most_[slot]);
      set(slot, 0, booked);
    });
  }
  for (std::span<const Entry> left = entries_; !left.empty() && !falling.empty();) {
    Slots changed = 0;
    for (const auto& [slot, held] : falling) changed |= bit_of(slot);
    left = raise_to_first(left, changed, booked);
    std::erase_if(falling, [&](const auto& was) { return most_[was.first] == was.second; });
  }
}

}  // namespace frozen
