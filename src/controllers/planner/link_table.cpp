#include "planner/link_table.h"

#include <algorithm>
#include <utility>

namespace hollowmere::planner {

// Sends a message as if all that is free were its own, for at most so many slots.
LinkTable::Progress LinkTable::dry_run(std::int64_t bytes, Slots ready, Slots most) const {
  Slots slots = 0;
  std::int64_t room = 0;  // in the present series of empty slots
  for (std::size_t at = index(ready); slots < most && room < bytes; at = next(at)) {
    ++slots;
    if (free_[at] == capacity_) {
      room += capacity_;
    } else {
      bytes -= burst_in(room, bytes);
      bytes -= burst_in(free_[at], bytes);
      room = 0;
    }
  }
  effort_.spend(4 + 2 * slots);
  return {slots, bytes - burst_in(room, bytes)};
}

// Frames leave in order, so the place that has room for the last one beside full ones must come last. Gives the first
// start from `ready` on with which it does, or else `ready`.
Slots LinkTable::start_for_last_frame(std::int64_t bytes, Slots ready, Slots most) const {
  constexpr int kMostStarts = 4;
  const std::int64_t last_frame = (bytes - 1) % kFullFrame + 1;
  int tried = 0;
  for (Slots slot = ready; slot < ready + period() && tried < kMostStarts; ++slot) {
    if (free_[index(slot)] % kFullFrame < last_frame) continue;
    if (dry_run(bytes, slot + 1, most).unsent == 0) return slot + 1;
    ++tried;
  }
  return ready;
}

Slots LinkTable::send(const Leg& leg, const Ladder::Rung& rung, Slots ready, Slots pace,
                      std::vector<std::int32_t>& scratch, Runs& runs) {
  // The only series with room for a frame may be the one in which the message gets ready, a period later.
  const Slots longest = period() + std::min(leg.work - 1, kFullFrame) / capacity_;
  Slots window = pace;
  for (const std::int32_t offset : rung.offsets) {
    Progress progress = dry_run(leg.work, ready + offset, longest);
    if (progress.unsent > 0 && progress.unsent < kFullFrame && rung.offsets.size() == 1) {
      ready = start_for_last_frame(leg.work, ready, longest);
      progress = dry_run(leg.work, ready, longest);
    }
    if (progress.unsent > 0 || effort_.spent()) return kForever;
    window = std::max(window, progress.slots);
  }
  // Chances a period apart draw on the same slots, and then need a longer window.
  for (; !effort_.spent(); window = std::min(longest, window + 1 + window / 4)) {
    const bool whole = take_chances(leg.work, rung, ready, window, pace > 0, scratch);
    for (std::size_t slot = 0; slot < scratch.size(); ++slot) {
      if (scratch[slot] == 0) continue;
      if (slot > 0 && scratch[slot] == scratch[slot - 1]) {
        ++runs.back().count;
      } else {
        runs.push_back({static_cast<std::int32_t>(ready + static_cast<Slots>(slot)), 1, scratch[slot]});
      }
    }
    if (whole) return ready + window;
    give_back(runs);
    if (window == longest) break;
  }
  return kForever;
}

// Makes the window of each chance hold the whole message. Windows that overlap share their bytes, so each but the last
// takes the slots that the next one can use too.
bool LinkTable::take_chances(std::int64_t bytes, const Ladder::Rung& rung, Slots ready, Slots slots, bool evenly,
                             std::vector<std::int32_t>& own) {
  own.assign(rung.offsets.back() + slots, 0);
  effort_.spend(static_cast<std::int64_t>(20 + own.size() + rung.offsets.size() * (4 + 3 * slots)));
  bool overlaps_last = false;
  for (std::size_t chance = 0; chance < rung.offsets.size(); ++chance) {
    const Slots first = rung.offsets[chance];
    const Window window{index(ready + first), std::span(own).subspan(first, slots)};
    const bool overlaps_next = chance + 1 < rung.offsets.size() && rung.offsets[chance + 1] < first + slots;
    const bool shaped = (evenly || overlaps_next || overlaps_last) && slots <= period() &&
                        take_in_single_slots(bytes, window, evenly ? Fill::evenly : Fill::from_the_end);
    if (!shaped && !take_earliest(bytes, window)) return false;
    overlaps_last = overlaps_next;
  }
  return true;
}

// The latest slot with room for it, or -1. A message that is spread would sooner use what full frames cannot.
Slots LinkTable::slot_for_last_frame(std::int64_t bytes, const Window& window, Fill fill) const {
  const std::int64_t full_frames = (bytes - 1) / kFullFrame;
  const std::int64_t last_frame = bytes - full_frames * kFullFrame;
  Slots last = -1;
  std::int64_t frames = 0;
  for (Slots slot = 0; fill == Fill::evenly && slot < std::ssize(window.own); ++slot) {
    const std::int64_t room = within_reach(window, slot);
    frames += room / kFullFrame;
    if (frames >= full_frames && room % kFullFrame >= last_frame) last = slot;
  }
  if (last >= 0) return last;
  for (last = std::ssize(window.own) - 1; last >= 0 && within_reach(window, last) < last_frame;) --last;
  return last;
}

// Adds what the window lacks, with no frame in more than one slot. Takes nothing if that cannot be done.
bool LinkTable::take_in_single_slots(std::int64_t bytes, const Window& window, Fill fill) {
  const std::int64_t full_frames = (bytes - 1) / kFullFrame;
  const std::int64_t last_frame = bytes - full_frames * kFullFrame;
  if (std::ranges::any_of(window.own, [&](std::int32_t own) { return own >= bytes; })) return true;
  const Slots last = slot_for_last_frame(bytes, window, fill);
  if (last < 0) return false;
  const auto set_aside = [&](Slots slot) { return slot == last ? last_frame : 0; };
  const auto frames_in = [&](Slots slot, std::int64_t amount) {
    return std::max<std::int64_t>(amount - set_aside(slot), 0) / kFullFrame;
  };
  std::int64_t missing = full_frames;
  for (Slots slot = 0; slot <= last && missing > 0; ++slot) missing -= frames_in(slot, window.own[slot]);
  std::int64_t possible = 0;
  for (Slots slot = last; slot >= 0 && possible < full_frames; --slot)
    possible += frames_in(slot, within_reach(window, slot));
  if (possible < full_frames) return false;

  raise(window, last, last_frame);
  const auto add_frames = [&](Slots slot, std::int64_t wanted) {
    const std::int64_t held = frames_in(slot, window.own[slot]);
    const std::int64_t frames = std::min(held + wanted, frames_in(slot, within_reach(window, slot)));
    raise(window, slot, frames * kFullFrame + set_aside(slot));
    missing -= frames - held;
  };
  for (Slots slot = 0; fill == Fill::evenly && slot <= last && missing > 0; ++slot)
    add_frames(slot, ceil_div(missing, last + 1 - slot));
  for (Slots slot = last; slot >= 0 && missing > 0; --slot) add_frames(slot, missing);
  return true;
}

// Takes each frame's first place.
bool LinkTable::take_earliest(std::int64_t bytes, const Window& window) {
  const Slots end = std::ssize(window.own);
  for (Slots slot = 0; slot < end && bytes > 0;) {
    std::int64_t room = within_reach(window, slot);
    Slots count = 1;
    if (room == capacity_) {
      for (; room < bytes && slot + count < end && count < period() && within_reach(window, slot + count) == capacity_;
           ++count) {
        room += capacity_;
      }
    }
    const std::int64_t burst = burst_in(room, bytes);
    if (burst > 0) take_series(burst, window, slot);
    bytes -= burst;
    slot += count;
  }
  return bytes == 0;
}

// Takes room for frames that leave back to back, from a slot on that has it or begins a series of empty ones. Slots are
// held whole only where that gains a frame, since otherwise what they have left is of use to small messages.
void LinkTable::take_series(std::int64_t bytes, const Window& window, Slots first) {
  const Slots before_last = (bytes - 1) / capacity_;
  const std::int64_t in_one = burst_in(capacity_, bytes);
  const std::int64_t sent_before = burst_in(before_last * capacity_, bytes);
  const bool into_last = bytes - sent_before > capacity_;
  const bool whole = into_last || sent_before > before_last * in_one;
  for (Slots slot = first; slot < first + before_last; ++slot) raise(window, slot, whole ? capacity_ : in_one);
  raise(window, first + before_last, into_last ? capacity_ : bytes - sent_before);
}

void LinkTable::raise(const Window& window, Slots slot, std::int64_t amount) {
  const auto more = static_cast<std::int32_t>(amount - window.own[slot]);
  if (more <= 0) return;
  window.own[slot] += more;
  free_in(window, slot) -= more;
}

std::int64_t LinkTable::available(const Leg& leg, const Ladder::Rung& rung, Slots ready) const {
  std::int64_t unsent = 0;
  for (const std::int32_t offset : rung.offsets) {
    unsent = std::max(unsent, dry_run(leg.work, ready + offset, leg.service).unsent);
    if (effort_.spent()) break;
  }
  return leg.work - unsent;
}

FrameRoom LinkTable::frame_room() const {
  FrameRoom found;
  const auto add_place = [&](std::int64_t room) {
    found.full_frames += room / kFullFrame;
    found.largest_rest = std::max(found.largest_rest, room % kFullFrame);
  };
  // Starting after the fullest slot cuts no series in two.
  std::size_t at = std::ranges::min_element(free_) - free_.begin();
  std::int64_t series = 0;
  for (Slots left = period(); left > 0; --left) {
    at = next(at);
    if (free_[at] == capacity_) {
      series += capacity_;
    } else if (series > 0 || free_[at] > 0) {
      add_place(std::exchange(series, 0));
      add_place(free_[at]);
    }
  }
  add_place(series);
  return found;
}

}  // namespace hollowmere::planner
