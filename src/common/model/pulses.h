#pragma once

// A chain that needs a short gap cannot wait a whole tick to learn of a failure. The agents on its links send pulses
// between their keep-alives, as often as its grant says in `tick_us`. Only fallbacks heed them, and no controller.

#include <array>
#include <cstdint>
#include <optional>

#include "model/grant.h"
#include "model/keep_alives.h"
#include "model/timers.h"

namespace hollowmere {

// The ticks that a grant may ask for, the quickest first. The last is the agents' own, and needs no pulse.
inline constexpr std::array<std::int32_t, 3> kGrantTicks{2'000, 5'000, micros(timers::kTick)};

// A PLC's usual watchdog. A chain with zone protection aims at a gap within that, or of one period.
inline constexpr std::int32_t kUsualWatchdog = 30'000;

// The gap that the planner tries to keep the chain within. Only `survival_us` is a reason to refuse it.
inline std::optional<std::int32_t> wanted_gap_us(const Spec& spec) {
  if (spec.survival_us || spec.protection != Protection::zone) return spec.survival_us;
  return std::max(kUsualWatchdog, longest_period_us(spec));
}

// The longest time between two signs of life on the grant's links.
inline Micros keep_alive_every_us(const Grant& grant) {
  return grant.tick_us > 0 ? grant.tick_us : micros(timers::kTick);
}

// Of one pulse on the wire, in a datagram of its own.
inline constexpr std::int64_t kPulseBytes = 160;

// How many times kKeepAliveBytesInATick each of the grant's segments books.
inline std::uint8_t keep_alive_shares(const Grant& grant) {
  const std::int64_t pulses = micros(timers::kTick) / keep_alive_every_us(grant);
  return static_cast<std::uint8_t>(1 + (pulses > 1 ? ceil_div(pulses * kPulseBytes, kKeepAliveBytesInATick) : 0));
}

}  // namespace hollowmere
