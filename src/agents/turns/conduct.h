#pragma once

#include <absl/container/flat_hash_map.h>
#include <cstdint>
#include <optional>
#include <tuple>

#include "frames/message.h"

namespace hollowmere::carrier {

// The frames of one spec at one stage on one node. The stage is numbered as in attachment::Turn.
using Job = std::tuple<ChainKey, NodeIndex, std::uint8_t, Revision>;

inline Job job_on(const Flow& flow, std::size_t hop) {
  return {flow.grant().chain, flow.path[hop + 1], static_cast<std::uint8_t>(stage_of(flow.places[hop + 1].message) + 1),
          flow.holding.generation};
}

// Which jobs cannot be trusted with their declared time. A call cannot be broken off, so one that overruns takes its
// lane and its process from whichever frames come next, whatever their programs.
//
// After two overruns a job is a suspect: in free room it runs alone, and needs room for the time that it really takes.
// After three it also forfeits its claim, so it runs only there. A batch is as slow as its slowest frame, so all that
// were in it are suspects. One call alone clears a sound one, and any job is cleared by a few calls in time in a row.
class Conduct {
 public:
  // A call has ended, `over_us` after its declared time.
  void note(const Job& job, Micros over_us, bool was_alone, Micros now);
  // A real frame has come for the job, whether or not it gets a call.
  void note_frame(const Job& job, Micros now);
  // An overrun on that node has made another frame miss its booking.
  void note_harm(NodeIndex node);
  // Something has changed there, so each job may be tried at once.
  void end_holds_on(NodeIndex node);

  // Nothing for a job that is trusted. Otherwise by how much it is known to take longer.
  [[nodiscard]] std::optional<Micros> excess_of(const Job& job) const;
  // Whether it is worth keeping a slow job away from that one. It is not if that is slow too, or has long had no frame.
  [[nodiscard]] bool needs_shelter(const Job& job, Micros period_us, Micros now) const;
  // Whether the job's last overruns have been more than its booking has to spare, or have harmed another frame.
  // The node's profile allows for less, but not on call after call.
  [[nodiscard]] bool keeps_overrunning(const Job& job, Micros spare_us) const;
  // Asked once for each frame of such a job. One keeps its claim from time to time, since on a full lane only that can
  // show that the job is sound again.
  [[nodiscard]] bool gets_a_try(const Job& job, Micros period_us, Micros now);

  void sweep(Micros now);
  void clear() { *this = {}; }

 private:
  struct Record {
    std::int32_t overruns = 0;
    std::int32_t calls_in_time = 0;  // since the last of those
    Micros over_us = 0;              // of that last one
    Micros excess_us = 0;            // the most of a call without batch mates
    std::int32_t lone_overruns = 0;  // of such calls
    Micros active_us = 0;            // when it last overran, or was tried
    Micros hold_us = 0;              // from then until the next try
    bool has_harmed = false;
    bool may_try = false;  // at once
  };

  absl::flat_hash_map<Job, Record> records_;
  // These two are kept only while there are records.
  Micros watched_since_us_ = 0;
  absl::flat_hash_map<Job, Micros> last_frames_us_;
};

}  // namespace hollowmere::carrier
