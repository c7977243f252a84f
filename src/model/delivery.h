#pragma once

#include <algorithm>
#include <cstdint>
#include <string>

#include "base/tags.h"

namespace hollowmere {

// With fewer cycles, chance alone can put a chain below its promise, so such chains are judged together.
inline constexpr std::uint64_t kCyclesToJudgeAlone = 10'000;

// What a sink saw of one chain. Each cycle is on time or is missed for exactly one cause.
struct Delivery {
  std::string id;
  std::uint64_t on_time = 0;
  std::uint64_t jitter = 0;
  std::uint64_t no_grant = 0;
  std::uint64_t host_lag = 0;
  std::uint64_t lost = 0;
  std::uint64_t longest_gap_cycles = 0;  // the most cycles missed in a row

  [[nodiscard]] std::uint64_t cycles() const { return on_time + jitter + no_grant + host_lag + lost; }
  // On time in at least 99.9% of its cycles.
  [[nodiscard]] bool keeps_promise() const { return 1'000 * on_time >= 999 * cycles(); }

  void add(const Delivery& other) {
    on_time += other.on_time;
    jitter += other.jitter;
    no_grant += other.no_grant;
    host_lag += other.host_lag;
    lost += other.lost;
    longest_gap_cycles = std::max(longest_gap_cycles, other.longest_gap_cycles);
  }

  TAGS(id = 1, on_time = 2, jitter = 3, no_grant = 4, host_lag = 5, lost = 6, longest_gap_cycles = 7);
};

}  // namespace hollowmere
