#pragma once

// How one message moves through the plant: shared by the simulator and the live agents, and written apart from the
// analysis so that it can contradict it. Slots count from the start of the period in which the instance is released,
// as a Run's do.

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <numbers>
#include <optional>
#include <span>

#include "model/frames.h"
#include "model/grant.h"
#include "model/spec.h"

namespace hollowmere::simulator {

// Scrambles a number. Draws made from counters do not depend on the order in which they are asked for.
constexpr std::uint64_t mix(std::uint64_t bits) {
  bits += 0x9e3779b97f4a7c15;
  bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ bits >> 27) * 0x94d049bb133111eb;
  return bits ^ bits >> 31;
}

// From random bits to a number in (0, 1].
constexpr double uniform(std::uint64_t bits) { return static_cast<double>((bits >> 11) + 1) * 0x1p-53; }

// The worst delay that the profile allows, for `u` uniform in (0, 1]: its tail equals the profile's bound everywhere.
// Rounding up changes no verdict, since every slot and deadline is a whole microsecond. Past a table's last point
// nothing is promised, so that share of the draws is kNever.
inline Micros draw_jitter(const Jitter& profile, double u) {
  const auto whole = [](double us) { return us < 1e15 ? static_cast<Micros>(std::ceil(std::max(us, 0.0))) : kNever; };
  if (profile.exponential_p99_us > 0) {
    return whole(profile.exponential_p99_us * std::log(u) * (-0.5 / std::numbers::ln10));
  }
  if (profile.table.empty()) return 0;
  const auto point = std::ranges::partition_point(profile.table, [u](const Jitter::Point& at) { return at.tail >= u; });
  return point == profile.table.end() ? kNever : whole(point->us);
}

// Where a link may break a message off.
struct Framing {
  std::int64_t slot_bytes = 0;  // the link's capacity
  std::int64_t frame_bytes = kFullFrame;
};

// The slot boundary at which a message of `bytes` on the wire, ready in slot `ready`, has crossed a link on its own
// budget. Nothing if that budget can no longer carry it. A frame passes from one slot into the next only if both are
// held whole. `on_burst(slot, bytes, amount)` hears of each series of frames that leaves without a pause.
template <class OnBurst>
std::optional<std::int64_t> send(std::span<const Run> runs, std::int64_t ready, std::int64_t bytes, Framing framing,
                                 OnBurst on_burst) {
  for (auto run = runs.begin(); run != runs.end(); ++run) {
    const std::int64_t amount = run->amount;
    const bool whole = amount >= framing.slot_bytes;
    std::int64_t slot = std::max<std::int64_t>(ready, run->first);
    std::int64_t end = std::int64_t{run->first} + run->count;
    while (whole && run + 1 != runs.end() && run[1].first == end && run[1].amount == amount) end += (++run)->count;
    for (; slot < end; slot = whole ? end : slot + 1) {
      const std::int64_t room = whole ? (end - slot) * amount : amount;
      const std::int64_t burst = room >= bytes ? bytes : room - room % framing.frame_bytes;
      on_burst(slot, burst, amount);
      if (burst == bytes) return slot + ceil_div(bytes, amount);
      bytes -= burst;
    }
  }
  return std::nullopt;
}

inline std::optional<std::int64_t> send(std::span<const Run> runs, std::int64_t ready, std::int64_t bytes,
                                        Framing framing) {
  return send(runs, ready, bytes, framing, [](std::int64_t, std::int64_t, std::int64_t) {});
}

// The slot boundary at which a job of `slots` slots, ready in slot `ready`, is done. It runs without a break.
inline std::optional<std::int64_t> compute(std::span<const Run> runs, std::int64_t ready, std::int64_t slots) {
  for (const Run& run : runs) {
    const std::int64_t done = std::max<std::int64_t>(ready, run.first) + slots;
    if (done <= std::int64_t{run.first} + run.count) return done;
  }
  return std::nullopt;
}

// Either of the two. `work` is in bytes on the wire for a link, and in slots for an edge node.
inline std::optional<std::int64_t> carry(const Hop& hop, std::int64_t ready, std::int64_t work, Framing framing) {
  return is_link_resource(hop.resource) ? send(hop.runs, ready, work, framing) : compute(hop.runs, ready, work);
}

// The work of an edge node, alone or for a batch of so many frames. One that has no stated time never ends.
inline std::int64_t job_slots(const Stage& stage, const Node& node, std::int32_t slot_us, std::size_t frames = 1) {
  if (frames < 2) return ceil_div(wcet_on(stage, node), slot_us);
  const std::vector<std::int32_t> times = batch_times_on(stage, node);
  return frames <= times.size() ? ceil_div(times[frames - 1], slot_us) : INT32_MAX;
}

}  // namespace hollowmere::simulator
