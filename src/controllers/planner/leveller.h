#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "planner/bookings.h"
#include "planner/route.h"
#include "planner/timetable.h"

namespace hollowmere::planner {

// A chain with a short period needs its slot in every repeat. So a slow message that fills a few slots of a link can
// close the link to that chain in every phase, however idle the link is otherwise.
//
// The leveller prevents that. It takes a message that has its slots on some links in a row, and sends it again in all
// the time that it has, leaving as much of each slot free as it can and still arrive. It never refuses anything.
class Leveller {
 public:
  // How much of each slot a message leaves free, in steps from nothing to most of the link's idle room.
  using Headroom = int;
  static constexpr Headroom kMostHeadroom = 14;
  static constexpr Headroom kNoWay = -1;  // the message is late even if it takes all that is free

  // One link of the message's way.
  struct Crossing {
    const Leg* leg = nullptr;
    Slots lead = 0;                // from the end of the hop before to the first slot that it may use
    std::span<std::int32_t> free;  // in each slot of the period, beside `runs`
    Timetable::Runs* runs = nullptr;
    Headroom headroom = 0;  // the leveller sets it
  };

  // All must outlive this.
  Leveller(const Bookings& bookings, const Plant& plant, Effort& effort)
      : bookings_(bookings), plant_(plant), effort_(effort) {}

  // Starts on a chain with this period.
  void open(Slots period);
  // The time that the most headroom would add to a hop. Zero if the hop is in no shorter period's way.
  [[nodiscard]] Slots slots_wanted(const Leg& leg) const;
  // Replaces the crossings' runs by ones that lie between `start` and `end`, with as much headroom as can be.
  void level(std::span<Crossing> crossings, Slots start, Slots end);
  // The most that all the links could be left between those times, or `known` if that is no less. Takes nothing.
  [[nodiscard]] Headroom common_headroom(std::span<Crossing> crossings, Slots start, Slots end, Headroom known) const;

 private:
  // What a message may take of one link.
  struct Limit {
    std::int32_t most = 0;  // bytes in one slot
    std::int32_t kept = 0;  // bytes that must stay free in a slot
    Slots exempt = 0;       // so many of every `comb_` slots, from the first on, need keep nothing
  };

  [[nodiscard]] bool is_shared(const Leg& leg) const;
  [[nodiscard]] Limit limit_at(const Leg& leg, Headroom headroom) const;
  // Returns when the message has crossed the link, or kForever if that is after `end`. Lists its slots in `runs`, if
  // that is not null, but does not take them.
  Slots cross(const Crossing& crossing, Slots ready, Slots end, Timetable::Runs* runs) const;
  Slots skip_blocks(const Crossing& crossing, const Limit& limit, Slots slot, Slots end, std::int64_t& unsent) const;
  [[nodiscard]] bool arrives(std::span<const Crossing> crossings, Slots start, Slots end) const;
  void replace_runs(std::span<const Crossing> crossings, Slots start, Slots end) const;
  void raise_each(std::span<Crossing> crossings, Slots start, Slots end) const;

  const Bookings& bookings_;
  const Plant& plant_;
  Effort& effort_;
  Slots period_ = 0;
  bool has_shorter_period_ = false;
  // A message that cannot leave a frame's room in every slot leaves it in some. Shorter periods can use those only
  // if they recur within what the periods have in common, which is so many slots.
  Slots comb_ = 1;
};

}  // namespace hollowmere::planner
