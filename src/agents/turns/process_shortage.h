#pragma once

#include <absl/container/btree_map.h>
#include <span>
#include <vector>

#include "attachment/attachments.h"
#include "model/chain.h"

namespace hollowmere::carrier {

// Of one turn, in plant time.
struct TurnSlots {
  Micros start_us = 0;
  Micros due_us = 0;
  Micros period_us = 0;
  Micros between_frames_us = period_us;  // longer if the chain has a frame rate, and leaves some turns unused
};

// Gives a stage's processes to the higher priorities, once fewer are left than calls were booked for.
//
// A turn goes to whichever frame comes first. The chain that goes without then moves, if there is another place. Only
// if it is still here after that are the frames of the lower priority withheld, which may have no other place itself.
class ProcessShortage {
 public:
  // The grant's frame got no result in time, since those of `lower` had the process that it needed.
  void note_starved(const attachment::Program& program, GrantId grant, std::span<const GrantId> lower, Micros now);
  void note_served(const attachment::Program& program, GrantId grant, Micros now);
  // The grant still passes the stage in these slots, whether or not its source has sent anything in this period.
  void note_use(const attachment::Program& program, GrantId grant, const TurnSlots& slots, Micros now);
  // The program has another number of processes.
  void forget(const attachment::Program& program) { claims_.erase(program); }

  // Only a turn that would meet the next of a higher priority is withheld, and only while that one's line runs.
  [[nodiscard]] bool withholds(const attachment::Program& program, GrantId grant, const TurnSlots& slots,
                               Micros now) const;

  void sweep(Micros now);
  void clear() { claims_.clear(); }

 private:
  // Of a grant that has gone without.
  struct Claim {
    Micros starved_since_us = kNever;  // with no result since
    Micros until_us = 0;               // it has left unless it is used again by then
    Micros frame_us = 0;               // when it last had a real frame
    TurnSlots slots;                   // its last; they have no period until it is used again
    std::vector<GrantId> yielding;
  };

  [[nodiscard]] Claim* find(const attachment::Program& program, GrantId grant);

  absl::btree_map<attachment::Program, absl::btree_map<GrantId, Claim>> claims_;
};

}  // namespace hollowmere::carrier
