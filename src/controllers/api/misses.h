#pragma once

#include <absl/container/flat_hash_map.h>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "model/chain.h"
#include "model/delivery.h"

namespace hollowmere::api {

// Between two readings of the counts, at a controller that works.
inline constexpr Micros kMostWatchPause = 30 * kSecond;

// The cycles that each chain has missed in the last minutes. Sinks count since a chain first ran, so this is made from
// the differences between successive readings.
class RecentMisses {
 public:
  static constexpr Micros kWindow = 300 * kSecond;

  // Both readings are sorted by id. There is none before the first.
  void add(std::span<const Delivery> before, std::span<const Delivery> after, Micros now);

  // Until when the chain is below its promise at some sink, if it misses no more. Nothing if it is not.
  [[nodiscard]] std::optional<Micros> below_promise_until(const Chain& chain) const;
  [[nodiscard]] bool has_missed(const std::string& id) const { return trails_.contains(id); }
  [[nodiscard]] bool empty() const { return trails_.empty(); }

  struct Missed {
    std::uint64_t cycles = 0;
    Micros from_us = kNever;  // they lie between these two
    Micros to_us = -kNever;
  };
  // In the readings that cover that time. Nothing unless they cover all of it. A graph runs again while some of its
  // sinks still get nothing, so their misses count for as long as they go on, and there is nothing until they end.
  // Beside such a gap that is longer than the window, a sink whose shorter one is forgotten has none.
  [[nodiscard]] std::optional<Missed> missed_around(const Spec& spec, NodeIndex sink, Micros from_us,
                                                    Micros to_us) const;

 private:
  // Between two readings.
  struct Stretch {
    Micros since_us = 0;
    Micros read_us = 0;
    std::uint64_t cycles = 0;
    std::uint64_t missed = 0;
  };
  struct Trail {
    std::uint64_t cycles = 0;  // since the chain first ran
    std::vector<Stretch> stretches;
    Micros known_from_us = 0;  // it has every stretch since then

    void take_back(std::uint64_t missed);
    // But for the beginning of a gap that has lasted beyond then.
    void forget(Micros until_us);
    // `later_us` after the last reading.
    [[nodiscard]] bool is_below_promise(Micros cycle_us, Micros read_us, Micros later_us) const;
  };

  void add(const std::string& row, const Delivery& was, const Delivery& is, Micros now);

  // Whether that sink's gap began then, and has outlasted the window.
  [[nodiscard]] bool has_long_gap(const Spec& spec, NodeIndex sink, Micros from_us, Micros to_us) const;

  Micros first_read_us_ = kNever;
  Micros last_read_us_ = -kNever;
  absl::flat_hash_map<std::string, Trail> trails_;  // only of sinks that have missed some
};

}  // namespace hollowmere::api
