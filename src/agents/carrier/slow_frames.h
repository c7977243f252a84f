#pragma once

#include <absl/container/btree_map.h>
#include <cstdint>

#include "carrier/quarantine.h"

namespace hollowmere::carrier {

// Keeps a chain's frames from a stage's program that overruns on one after another of them, while other chains' frames
// miss their turns for that. Those overruns bring no result anyway, and a call cannot be broken off.
//
// One frame is let through from time to time, since only that can show that the camera has been mended. If the program
// is slow on every chain's frames, no hold would help anybody, and there is none.
class SlowFrames {
 public:
  using Frames = Quarantine::Frames;

  // The program has taken longer than was booked for a frame by itself, or is far overdue with it.
  void note_overrun(const attachment::Program& program, const Frames& frames, Micros called_us);
  void note_in_time(const attachment::Program& program, const Frames& frames);
  // One of these frames has found no process in time.
  void note_crowded_out(const attachment::Program& program, const Frames& frames);
  // Somebody has restarted the program, and may have mended it.
  void forget(const attachment::Program& program) { records_.erase(program); }

  // Asked once for each frame that has come for a stage.
  [[nodiscard]] bool withholds(const attachment::Program& program, const Frames& frames, Micros period_us, Micros now);

  void sweep(Micros now);
  void clear() { records_.clear(); }

 private:
  // Of frames whose last call has overrun.
  struct Record {
    std::int32_t overruns = 0;
    Micros since_us = 0;               // when the first of those was called
    Micros active_us = 0;              // when the last of these frames came
    bool has_harmed = false;           // another chain, whose own frames are not slow
    Micros shared_until_us = -kNever;  // such a chain's next frame will have come by then
    Micros hold_us = 0;                // zero while they are not withheld
    Micros next_try_us = 0;
  };

  absl::btree_map<attachment::Program, absl::btree_map<Frames, Record>> records_;
};

}  // namespace hollowmere::carrier
