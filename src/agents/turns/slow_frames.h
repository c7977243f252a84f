#pragma once

#include <absl/container/btree_map.h>
#include <cstdint>
#include <optional>

#include "turns/quarantine.h"

namespace hollowmere::carrier {

// Keeps a chain's frames from a stage's program that overruns on one after another of them, while other chains' frames
// miss their turns for that. Those overruns bring no result anyway, and a call cannot be broken off.
//
// One frame is let through from time to time, since only that can show that the camera has been mended. If the program
// is slow on every chain's frames, no hold would help anybody, and there is none.
//
// Quick frames between the slow ones get the program, but it takes a few in a row to clear the record.
//
// A batch is as slow as its slowest frame. So the chains of one that keeps overrunning are first tried one at a time.
class SlowFrames {
 public:
  using Frames = Quarantine::Frames;

  // A process still has one of these frames when its turn ends. Whether it is slow shows only later, but the other
  // chains miss their turns meanwhile.
  void note_overdue(const attachment::Program& program, const Frames& frames, Micros called_us);
  // The program has taken longer than was booked, or is far overdue. `is_alone` if no other frame in hand can have been
  // the cause.
  void note_overrun(const attachment::Program& program, const Frames& frames, bool is_alone, Micros called_us);
  void note_in_time(const attachment::Program& program, const Frames& frames, Micros period_us);
  // One of these frames has missed its turn for the sake of others that were slow.
  void note_crowded_out(const attachment::Program& program, const Frames& frames);
  // The chain still passes the stage, but has no frame for it in this period.
  void note_skip(const attachment::Program& program, ChainKey chain, Micros period_us, Micros now);
  // Somebody has restarted the program, and may have mended it.
  void forget(const attachment::Program& program) { records_.erase(program); }

  // Asked once for each frame that has come for a stage.
  [[nodiscard]] bool withholds(const attachment::Program& program, const Frames& frames, Micros period_us, Micros now);
  // How often these frames have overrun by themselves, if they keep overrunning. A batch takes only one such frame,
  // that with the lowest count.
  [[nodiscard]] std::optional<std::int32_t> suspicion_of(const attachment::Program& program, const Frames& frames,
                                                         Micros now) const;

  void sweep(Micros now);
  void clear() { records_.clear(); }

 private:
  // Of frames of which one of the last few has overrun.
  struct Record {
    std::int32_t overruns = 0;
    std::int32_t lone_overruns = 0;
    Micros since_us = 0;               // when the first of those was called
    Micros active_us = 0;              // when the last of these frames came
    bool has_harmed = false;           // another chain, whose own frames are not slow
    Micros shared_until_us = -kNever;  // such a chain's next frame will have come by then
    Micros shared_frame_us = -kNever;  // when the last one came
    std::int32_t quick_frames = 0;     // since the last that has overrun
    Micros hold_us = 0;                // zero while they are not withheld
    Micros next_try_us = 0;

    [[nodiscard]] bool is_slow() const { return quick_frames == 0; }
  };

  absl::btree_map<attachment::Program, absl::btree_map<Frames, Record>> records_;
};

}  // namespace hollowmere::carrier
