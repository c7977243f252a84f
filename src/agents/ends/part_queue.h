#pragma once

#include <deque>
#include <string>

#include "frames/manifest.h"

namespace hollowmere::carrier {

// The frames that one triggered source has pushed, until each has an instance or a reason why it gets none. They keep
// their order. Times are the plant's.
//
// A frame within the declared rate takes the first unused instance from its trigger on, which the proof allows for
// (model/trigger.h). One that is beyond the rate, or has missed that instance, goes only where it can delay no frame
// which is within the rate.
class PartQueue {
 public:
  // What its series needs in order to go on in the agent's next process.
  struct Count {
    Micros series = 0;
    Micros follows_us = 0;
    std::uint64_t parts = 0;
    PACKED_FIELDS;
  };

  // Forgets all parts, and goes on from that count.
  void begin(const Count& count);
  [[nodiscard]] Count count() const;

  attachment::Uptake push(const Spec& spec, attachment::Push push, Micros taken_us);
  // Of the frames that wait, those that may yet be sent.
  [[nodiscard]] std::size_t frames() const;

  // Whether the instance can take a frame now, or is of no use to the next. It gives up on the frames that come too
  // late for it. `follows_a_break` says that their own instance had no grant.
  bool is_ready_for(const Spec& spec, Micros instance_us, bool follows_a_break);
  // What the instance carries: the first frame if it `may_send` and that has been triggered by then, and the manifest.
  // After the `last` one, another host has the camera.
  Message take(const Spec& spec, Micros instance_us, bool may_send, bool is_last);

 private:
  struct Waiting {
    Part part;
    attachment::Buffer frame;
    std::string recipe;

    [[nodiscard]] bool is_alive() const { return part.fate == Fate::on_time; }
    void drop(Fate fate);
  };

  [[nodiscard]] Micros next_allowed_us(const Trigger& trigger) const;
  [[nodiscard]] bool may_take(const Spec& spec, const Waiting& first, Micros instance_us) const;

  void name_first(Micros instance_us);

  std::deque<Waiting> waiting_;
  Manifest manifest_;
  Micros paid_until_us_ = -kNever;  // each frame within the rate uses up one gap
};

}  // namespace hollowmere::carrier
