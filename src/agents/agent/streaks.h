#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <deque>
#include <optional>
#include <utility>
#include <vector>

#include "frames/orders.h"
#include "model/attached.h"

namespace hollowmere::agent {

// Fewer failures than this may be chance, however far apart the frames are.
inline constexpr std::uint64_t kFewestFailuresInARow = 3;

// How one program on one node has done on each chain's latest frames. `now` is the agent's own clock.
class Streaks {
 public:
  void add(const carrier::TurnEnd& turn, Micros now);
  // The program has died again on the last frame of that stage.
  void mark_deadly(ChainKey chain, std::uint8_t stage);
  // A new process is not to blame for the old one's failures, unless the last restart did not help either. `away_us` is
  // how long the program had no process.
  void restart(Micros now, Micros away_us);

  [[nodiscard]] bool has_just_failed(ChainKey chain) const;
  [[nodiscard]] bool has_done_well(ChainKey chain, std::uint8_t stage) const;
  // Since when it has failed on every frame of every chain, if that is long. Only a good frame or a restart ends that.
  [[nodiscard]] std::optional<Micros> failing_since() const { return failing_since_; }

  // The long streaks of failures, and the good ones that have just begun and may show another node to be at fault.
  [[nodiscard]] std::vector<Streak> reports(Micros now);

 private:
  struct Record {
    Streak streak;
    std::uint64_t frames = 0;
    // When the frames began to come here, or to do well after a long failure. A chance failure does not count: while a
    // good streak is reported, each heartbeat must be sent in full.
    Micros new_from_us = 0;
    Micros period_us = 0;
    Micros last_local_us = 0;
    bool is_excused = false;  // its one failure is put down to a spec that is on trial

    [[nodiscard]] bool goes_on(Micros now) const;
    [[nodiscard]] bool is_long_failure() const;
  };

  void keep_if_long(const Record& record);

  absl::btree_map<std::pair<ChainKey, std::uint8_t>, Record> latest_;  // by chain and stage
  std::deque<Record> ended_;                                           // long failures, oldest first
  std::optional<Micros> failing_since_;
  // Those whose failures the last restart has cleared, until they have a good frame.
  absl::btree_set<std::pair<ChainKey, std::uint8_t>> forgiven_;
};

}  // namespace hollowmere::agent
