#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "model/frames.h"
#include "planner/timetable.h"

namespace hollowmere::planner {

// How much of what is left of a message fits in so much room: all of it, or else some of its full frames.
constexpr std::int64_t burst_in(std::int64_t room, std::int64_t unsent) {
  return room >= unsent ? unsent : room - room % kFullFrame;
}

// The room for frames in one period of a link.
struct FrameRoom {
  std::int64_t full_frames = 0;
  std::int64_t largest_rest = 0;  // of the places that are left beside those

  // On the wire, of the largest message that fits.
  [[nodiscard]] std::int64_t bytes() const { return full_frames * kFullFrame + largest_rest; }
};

// The free bytes of one direction of a link. A frame lies within one slot's amount, or within a series of slots that
// its grant holds whole.
class LinkTable : public Timetable {
 public:
  LinkTable(std::span<std::int32_t> free, std::int32_t capacity, Effort& effort)
      : Timetable(free, effort), capacity_(capacity) {}

  // Takes a rung's chances, the first from `ready` on, and appends them to empty `runs`. Returns when the first is
  // done, taking all to be as slow as the slowest; or kForever, with nothing taken. A pace spreads a message evenly
  // over at least so many slots.
  Slots send(const Leg& leg, const Ladder::Rung& rung, Slots ready, Slots pace, std::vector<std::int32_t>& scratch,
             Runs& runs);

  // How much of the message the worst of a rung's chances can send if it may not wait.
  [[nodiscard]] std::int64_t available(const Leg& leg, const Ladder::Rung& rung, Slots ready) const;
  [[nodiscard]] FrameRoom frame_room() const;

 private:
  // The slots in which one chance must send the message.
  struct Window {
    std::size_t start;            // in the period
    std::span<std::int32_t> own;  // what the grant has taken of each so far
  };
  // Which slots of a window get the frames that it lacks.
  enum class Fill : std::uint8_t { evenly, from_the_end };
  struct Progress {
    Slots slots;
    std::int64_t unsent;
  };

  [[nodiscard]] Progress dry_run(std::int64_t bytes, Slots ready, Slots most) const;
  [[nodiscard]] Slots start_for_last_frame(std::int64_t bytes, Slots ready, Slots most) const;
  bool take_chances(std::int64_t bytes, const Ladder::Rung& rung, Slots ready, Slots window, bool evenly,
                    std::vector<std::int32_t>& own);
  [[nodiscard]] Slots slot_for_last_frame(std::int64_t bytes, const Window& window, Fill fill) const;
  bool take_in_single_slots(std::int64_t bytes, const Window& window, Fill fill);
  bool take_earliest(std::int64_t bytes, const Window& window);
  void take_series(std::int64_t bytes, const Window& window, Slots first);
  [[nodiscard]] std::int32_t& free_in(const Window& window, Slots slot) const {
    std::size_t at = window.start + slot;
    while (at >= free_.size()) at -= free_.size();
    return free_[at];
  }
  [[nodiscard]] std::int64_t within_reach(const Window& window, Slots slot) const {
    return std::int64_t{window.own[slot]} + free_in(window, slot);
  }
  void raise(const Window& window, Slots slot, std::int64_t amount);

  std::int32_t capacity_;
};

}  // namespace hollowmere::planner
