#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "turns/quarantine.h"

namespace hollowmere::carrier {

// Remembers which chains' frames a stage's program has answered in time. Those frames are *proven*, and show when a
// fault is more likely the process's own than that of the frame in its hand.
class TrackRecord {
 public:
  using Frames = Quarantine::Frames;

  void note_answer(const attachment::Program& program, const Frames& frames, Micros period_us, Micros now);
  [[nodiscard]] bool are_proven(const attachment::Program& program, const Frames& frames) const;

  // A process was killed with one of these frames in hand. Returns whether that does not count against them. A program
  // may also kill itself on a frame, so only proven frames are excused, and only once in timers::kFailuresCountFor.
  bool excuse_kill(const attachment::Program& program, const Frames& frames, Micros called_us, Micros now);

  // The program has overrun with none but proven frames in hand. It is then *sick* until it answers in time, or until
  // `until_us`.
  void note_sickness(const attachment::Program& program, Micros until_us) { wards_[program].sick_until_us = until_us; }
  // It has other processes now.
  void forget_sickness(const attachment::Program& program);
  [[nodiscard]] bool is_sick(const attachment::Program& program, Micros now) const;

  void sweep(Micros now);
  void clear() { wards_.clear(); }

 private:
  struct Record {
    Micros proven_until_us = 0;
    Micros killed_us = -kNever;  // the last kill that was excused
  };

  struct Ward {
    absl::flat_hash_map<Frames, Record> proven;
    Micros sick_until_us = -kNever;
  };

  absl::btree_map<attachment::Program, Ward> wards_;
};

}  // namespace hollowmere::carrier
