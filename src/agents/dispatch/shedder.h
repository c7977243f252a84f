#pragma once

#include <absl/container/btree_map.h>
#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "frames/message.h"
#include "frames/orders.h"
#include "wire/gatherer.h"

namespace hollowmere::carrier {

// Decides whose frames an agent drops when it has more to carry than it can. Otherwise it would lose a part of every
// frame, and so all of them. It drops all frames of as few chains as it can, lowest priority first, so that the rest
// lose none. Times are the host's. journal/carry-limit.md has the figures.
class Shedder {
 public:
  // What waits for the carrier's thread, each in the order of its time.
  enum Line : std::uint8_t { parcels, timers };

  explicit Shedder(Report& report) : report_(report) {}

  // Ask before a source's turn, and for each message that is about to pass between this agent and another.
  bool sheds(const Flow& flow, std::size_t place, Micros now);
  [[nodiscard]] bool sheds_any() const { return shed_count_ > 0; }
  // Whose work goes first when the thread is far behind. A shed chain's sink still hears of each cycle, which takes
  // half as long as a frame. So it comes after all that are carried.
  using Rank = std::int64_t;
  [[nodiscard]] Rank rank_of(ChainKey chain, std::int32_t priority) const;
  // The next one of that line is being served, so long after its time.
  void note_lateness(Line line, Micros late_us, Micros now);
  // That lateness has cost a frame, or a part of one. If its priority is known, no higher one is shed for it.
  void note_loss(Line line, Micros now, std::int32_t priority = INT32_MAX);
  // It has cost a frame its booking, but the frame may still be in time. That is no reason to begin shedding. But once
  // frames have been lost, or while a shed chain is tried again, it is acted on before it costs any more.
  void note_lapse(Line line, Micros now, std::int32_t priority = INT32_MAX);
  void set_core_use(const CoreUse& use, Micros now);
  // A program has been too slow for a frame. That is a loss too while the agent leaves it no core.
  void note_overrun(Micros now, std::int32_t priority);
  // The first two again, for the queues that other threads serve.
  void note_lateness(const Reading& reading);
  void note_loss(const Reading& reading);

 private:
  struct Lateness {
    Micros noted = -kNever;
    Micros late_us = 0;
    // The part that has built up little by little, while the thread was at work. The rest comes from stalls of the
    // host, which shedding would not prevent.
    Micros by_work_us = 0;
    // It has stayed within half and twice of this since then, and the line has never been empty.
    Micros level_us = 0;
    Micros level_since = 0;

    // The thread has been at work since `busy_since`.
    void note(Micros new_late_us, Micros now, Micros busy_since);
    [[nodiscard]] bool is_overload() const;
  };
  struct Carried {
    std::string id;
    std::int32_t priority = 0;
    Revision generation = 0;
    std::int64_t load = 0;  // of its largest message here, as in model/carry.h
    Micros period_us = 0;
    Micros known_until = 0;
    bool is_shed = false;
    Micros changed = -kNever;  // when it was last shed or taken back
    Micros pause_us = 0;       // for which it was last shed
  };

  [[nodiscard]] bool is_overloaded(Line line) const;
  void count_loss(Micros now, std::int32_t priority);
  // Sheds those that have just been taken back, up to that priority. Returns whether there were any.
  bool end_trial(Micros now, std::int32_t up_to_priority);
  // The first to be shed comes first.
  [[nodiscard]] std::vector<Carried*> ranked(bool is_shed);
  void shed_some(Micros now, std::int32_t up_to_priority);
  // Returns its load, or 0 if none may be tried.
  std::int64_t try_one_more(Micros now);
  void try_some_more(Micros now);
  void set_shed(Carried& chain, bool is_shed, Micros now);

  Report& report_;
  std::array<Lateness, 2> lines_;
  std::vector<Lateness> inlets_;
  absl::btree_map<ChainKey, Carried> chains_;
  Micros last_loss_ = -kNever;
  int losses_ = 0;            // in a row, each soon after the one before
  Micros settled_ = -kNever;  // when the last shedding has taken effect
  Micros reviewed_ = -kNever;
  Micros wary_until_ = -kNever;
  CoreUse cores_;
  std::size_t shed_count_ = 0;
  std::size_t to_try_ = 1;     // chains in the next trial
  std::int64_t too_much_ = 0;  // the load that it had when it last shed some
};

}  // namespace hollowmere::carrier
