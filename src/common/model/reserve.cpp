#include "model/reserve.h"

#include <algorithm>
#include <iterator>
#include <numeric>
#include <optional>
#include <utility>

#include "base/check.h"
#include "base/prefetch.h"

namespace hollowmere {
namespace {

constexpr std::int64_t kCeiling = 1 << 30;  // past any capacity, and safe to add to

void add_to(std::span<std::int32_t> sums, const Draw& draw) {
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

// One slow chain makes a row long, and each quick draw then repeats hundreds of times in it. This is the length within
// which the quick ones repeat together, or 0 if that saves little.
std::size_t short_length(const auto& entries, std::size_t slots) {
  constexpr std::size_t kFewestRepeats = 8;
  constexpr std::size_t kShortestRow = 512;
  if (slots < kShortestRow) return 0;
  std::size_t length = 1;
  for (const auto& entry : entries) {
    const auto period = static_cast<std::size_t>(entry.draw.period);
    if (length % period != 0 && std::lcm(length, period) * kFewestRepeats <= slots) length = std::lcm(length, period);
  }
  return length > 1 ? length : 0;
}

// The most that any one part of some entries draws on each slot of a long row. Quick draws are summed once, in a short
// row, so the work grows only with the slots of the slow ones.
class Peaks {
 public:
  Peaks(const auto& entries, std::size_t short_slots, std::size_t slots)
      : quick_(short_slots), slow_(blank_row(2 * slots).last(slots)) {
    const std::span<std::int32_t> slow_sums = blank_row(slots);
    std::vector<std::int32_t> sums(short_slots);
    const auto is_quick = [&](const Draw& draw) { return short_slots % static_cast<std::size_t>(draw.period) == 0; };
    for (auto first = entries.begin(), last = first; first != entries.end(); first = last) {
      last = std::find_if(first, entries.end(), [&](const auto& one) { return one.draw.part != first->draw.part; });
      const std::span of_part(first, last);
      for (const auto& [draw, bits] : of_part) add_to(is_quick(draw) ? std::span(sums) : slow_sums, draw);
      for (const auto& [draw, bits] : of_part) {
        if (is_quick(draw)) continue;
        for_each_slot(draw, slots, [&](std::uint32_t slot) {
          const std::int64_t sum = std::int64_t{std::exchange(slow_sums[slot], 0)} + sums[slot % short_slots];
          slow_[slot] = std::max(slow_[slot], static_cast<std::int32_t>(std::min(sum, kCeiling)));
          slow_slots_.push_back(slot);
        });
      }
      for (const auto& [draw, bits] : of_part) {
        if (!is_quick(draw)) continue;
        for_each_slot(draw, short_slots,
                      [&](std::uint32_t slot) { quick_[slot] = std::max(quick_[slot], std::exchange(sums[slot], 0)); });
      }
    }
  }
  ~Peaks() {
    for (const std::uint32_t slot : slow_slots_) slow_[slot] = 0;
  }
  Peaks(const Peaks&) = delete;
  Peaks& operator=(const Peaks&) = delete;

  [[nodiscard]] std::int32_t at(std::uint32_t slot) const {
    return std::max(quick_[slot % static_cast<std::uint32_t>(quick_.size())], slow_[slot]);
  }

 private:
  std::vector<std::int32_t> quick_;
  std::span<std::int32_t> slow_;  // in the blank row, so only one of these may live at a time
  std::vector<std::uint32_t> slow_slots_;
};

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

void Reserve::read_draws(PartIndex part, std::vector<std::int32_t>& drawn) const {
  drawn.assign(most_.size(), 0);
  for (const Entry& entry : entries_for(part)) add_to(drawn, entry.draw);
}

void Reserve::prefetch() const {
  hollowmere::prefetch(entries_.data(), std::min<std::size_t>(entries_.size(), 16));
  hollowmere::prefetch(most_.data(), std::min<std::size_t>(most_.size(), 80));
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
    const std::span<const Entry> of_part = entries_for(part);
    const std::size_t short_slots = short_length(of_part, most_.size());
    if (short_slots == 0) {
      raise_to_first(of_part, changed, booked);
      continue;
    }
    const Peaks peaks(of_part, short_slots, most_.size());
    for (const Entry& entry : added) {
      for_each_slot(entry.draw, most_.size(), [&](std::int32_t slot) {
        if (const std::int32_t sum = peaks.at(slot); sum > most_[slot]) set(slot, sum, booked);
      });
    }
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
    CHECK(gone.size() == own.size());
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
  if (const std::size_t short_slots = short_length(entries_, most_.size()); short_slots > 0) {
    const Peaks peaks(entries_, short_slots, most_.size());
    for (const Draw& draw : draws)
      for_each_slot(draw, most_.size(), [&](std::int32_t slot) { set(slot, peaks.at(slot), booked); });
    return;
  }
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

}  // namespace hollowmere
