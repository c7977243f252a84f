#pragma once

#include <absl/container/btree_map.h>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "attachment/attachments.h"
#include "model/spec.h"
#include "model/timers.h"

namespace hollowmere::carrier {

// A chain that brings no further frame by then has stopped, or has left. A frame or two may be lost on the way.
inline Micros latest_next_frame_us(Micros now, Micros period_us) {
  return now + 3 * period_us + micros(timers::kFailingAfter);
}

// Keeps a chain's frames from a stage's program that has died on them twice, so that the program stays up for its other
// chains. One death proves nothing, since a busy program has some frame in hand whenever it is killed.
//
// The frames are withheld for a while, and then the program gets them again, since only a frame can show that the
// camera or the program has been mended. If a whole batch was in hand, its chains are tried one at a time instead.
class Quarantine {
 public:
  // The frames that one spec of a chain brings to one of its stages.
  struct Frames {
    ChainKey chain = kNoChain;
    std::uint64_t generation = 0;
    std::uint8_t stage = 0;
    auto operator<=>(const Frames&) const = default;
    template <class Hash>
    friend Hash AbslHashValue(Hash hash, const Frames& frames) {  // NOLINT(readability-identifier-naming)
      return Hash::combine(std::move(hash), frames.chain, frames.generation, frames.stage);
    }
  };

  // `is_alone` if no other frame in hand can have been the cause. Returns whether these frames will now be withheld.
  bool note_death(const attachment::Program& program, const Frames& frames, bool is_alone, Micros called_us,
                  Micros now);
  // The frames of that death came on a fallback, or on the second of two grants that carry them. So they may just have
  // killed another node's process too. If other chains call the program here, those frames get its last process only
  // when a dead one has been replaced.
  void note_death_beside_another(const attachment::Program& program, const Frames& frames);
  // The program has lived through one of the frames.
  void note_answer(const attachment::Program& program, const Frames& frames);
  // Call this after `note_death`, if a death is the cause.
  void note_presence(const attachment::Presence& presence);

  // Asked once for each frame that has come for a stage.
  [[nodiscard]] bool withholds(const attachment::Program& program, const Frames& frames, Micros period_us, Micros now);
  // Whether the next of these frames is an experiment. A batch takes only one such, so that a death has one cause.
  [[nodiscard]] bool is_on_probation(const attachment::Program& program, const Frames& frames) const;

  void sweep(Micros now);
  void clear();

 private:
  struct Record {
    std::int32_t deaths = 0;
    Micros died_us = -kNever;  // the last of those
    Micros active_us = 0;      // that, or the last frame that was withheld
    std::int32_t holds = 0;    // how often the frames have been withheld
    bool is_on_probation = false;
    bool is_held = false;
    std::optional<Micros> held_from_us;  // the first frame that found the program ready again
    bool is_shared = false;              // other chains call the program too
    bool reach_another_copy = false;
    std::size_t processes_before = 0;  // the first death
  };

  struct Ward {
    std::size_t processes = 1;
    bool expects_loss = false;  // of the process whose death has just been noted
    absl::btree_map<Frames, Record> records;
  };

  absl::btree_map<attachment::Program, Ward> wards_;
};

}  // namespace hollowmere::carrier
