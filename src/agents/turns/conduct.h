#pragma once

#include <absl/container/flat_hash_map.h>
#include <cstdint>
#include <optional>
#include <tuple>

#include "frames/message.h"

namespace hollowmere::carrier {

using Job = std::tuple<ChainKey, NodeIndex, std::uint8_t>;  // with the stage, as in attachment::Turn

inline Job job_on(const Flow& flow, std::size_t hop) {
  return {flow.grant().chain, flow.path[hop + 1],
          static_cast<std::uint8_t>(stage_of(flow.places[hop + 1].message) + 1)};
}

// Which jobs cannot be trusted with their declared time. Free room is measured by that time, so a call that overruns
// there hits neighbours which its booked place would have spared, whatever their programs.
//
// A batch is as slow as its slowest frame, so all that were in it are suspects. One call alone clears a sound one.
class Conduct {
 public:
  // `over_us` is by how much the call has outlasted its declared time.
  void note(const Job& job, Micros over_us, bool was_alone, Micros now);

  // Nothing for a job that is trusted. A suspect goes early only alone, and needs room for so much longer.
  [[nodiscard]] std::optional<Micros> excess_of(const Job& job) const;
  [[nodiscard]] bool has_just_overrun(const Job& job) const;
  // The least by which a job overruns that does so on call after call, and also alone. Otherwise 0.
  [[nodiscard]] Micros steady_excess_of(const Job& job) const;
  // For a call of such a job that would only harm others. One is let through from time to time, since on a full lane
  // only that can show that the job is sound again.
  [[nodiscard]] bool withholds(const Job& job, Micros now);

  void sweep(Micros now);
  void clear() { records_.clear(); }

 private:
  // Of overruns with no call in time between them.
  struct Row {
    std::int32_t count = 0;
    Micros least_us = kNever;
    bool was_alone = false;
    Micros hold_us = 0;
    Micros next_try_us = 0;
  };

  struct Record {
    std::int32_t strikes = 0;
    Micros excess_us = 0;  // the most of a call without batch mates
    Micros overran_us = 0;
    Row row;
  };

  absl::flat_hash_map<Job, Record> records_;
};

}  // namespace hollowmere::carrier
