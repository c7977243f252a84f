#pragma once

// Reports where and why a real frame was dropped, and marks its news with that hop for the sink's program. Each call
// leaves a message alone that is alive, or whose end has been noted already.

#include <string>

#include "frames/message.h"
#include "frames/orders.h"

namespace hollowmere::carrier {

class DropNotes {
 public:
  DropNotes(Report& report, const Timing& timing) : report_(report), timing_(timing) {}

  // It reached `place` at `at_us`, too late for the hop that it names.
  void note_late(const Flow& flow, Message& message, std::size_t place, Micros at_us);
  // It gets no slots on the hop that it names.
  void note_unserved(const Flow& flow, Message& message, const Moment& now);
  // It is not sent over the hop that it names, since this agent is overloaded, or the one at the far end.
  void note_shed(const Flow& flow, Message& message, bool by_far_end);
  void note_shed_at_source(const Flow& flow, Message& message);
  // It was whole at the place that it names at `at_us`, or was given up there.
  void note_arrived(const Flow& flow, Message& message, Micros at_us, const Moment& now);
  // The source or stage of the place that it names has made nothing. Its answer was wanted at `wanted_at`.
  void note_unanswered(const Flow& flow, Message& message, std::size_t wanted_at);
  // Its deadline has passed with only a part of it at the place that the frame names.
  void note_incomplete(const Flow& flow, protocol::Frame frame);

 private:
  void note(const Flow& flow, Message& message, protocol::Drop drop);

  Report& report_;
  const Timing& timing_;
};

// A sink's program was not there for the result, or has not taken it in time. It is not blamed for one that it was
// told only after the deadline.
Dropped dropped_by_sink(const Outcome& outcome, Micros told_us);

// Such as "sw-1 -> edge-1" or "edge-1". Empty if nobody knows where the message was dropped.
std::string hop_text(const Flow& flow, const Message& message);

}  // namespace hollowmere::carrier
