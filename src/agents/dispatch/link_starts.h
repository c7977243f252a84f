#pragma once

#include <absl/container/flat_hash_map.h>
#include <optional>
#include <vector>

#include "dispatch/agenda.h"
#include "dispatch/free_room.h"
#include "dispatch/leeway.h"

namespace hollowmere::carrier {

// Finds the times at which a message crosses a link before or after its booking (Leeway).
//
//   between two agents   the earliest free bytes (FreeRoom)
//   a segment            its rate is always booked, so whenever the pacer is not needed by the message before or after
//
// A message that waits here leaves a ticket on the agenda, which brings it back at its booked time. Each frame names
// its hop.
class LinkStarts {
 public:
  LinkStarts(const Table& table, Leeway& leeway, FreeRoom& room)
      : table_(table), now_(table.now), leeway_(leeway), room_(room) {}

  // From the frame's release on. Makes the task an early one or a ticket, or leaves it as it is.
  void advance(const Flow& flow, Depart& task);
  // For a frame that has come after its last chance. False if it finds no room while it is of use.
  bool place_late(const Flow& flow, Depart& task);
  // The same for what is left of a message whose slots have gone by while this host stood still.
  bool place_rest(const Flow& flow, SendMore& task);
  // What a ticket stands for, unless that has gone early.
  std::optional<Depart> redeem(const protocol::Frame& frame);

  // These are for a frame that has no further use for its hop. They return the next, if that has waited for its pacer.
  std::optional<Depart> note_sent(const Flow& flow, const protocol::Frame& frame);
  std::optional<Depart> note_news(const Flow& flow, const protocol::Frame& frame);

  void forget(GrantId grant);
  void sweep();
  void clear() { segments_.clear(); }

 private:
  struct Segment {
    Micros through_us = -kNever;  // the release up to which no frame will still be sent
    Micros rested_us = -kNever;   // when the last packet has been paid for at the booked rate
    std::vector<Depart> waiting;
  };

  // Gives the frame the earliest free bytes, if they carry it by then.
  bool take_link(const Flow& flow, Flow::Held& held, Pieces& pieces, std::size_t bytes, Micros until_us);
  void advance_on_segment(const Flow& flow, Depart& task);
  bool place_late_on_segment(const Flow& flow, Depart& task);
  std::optional<Depart> pass(const Flow& flow, const protocol::Frame& frame, Segment& segment);

  const Table& table_;
  const Moment& now_;
  Leeway& leeway_;
  FreeRoom& room_;
  std::uint64_t version_ = 0;                                                 // of the flows, at the last sweep
  absl::flat_hash_map<std::pair<GrantId, std::uint32_t>, Segment> segments_;  // by the hop
};

}  // namespace hollowmere::carrier
