#include "agent/marking.h"

#include "model/timers.h"

namespace hollowmere::agent {
namespace {

constexpr Micros kRenewEvery = 50 * kMillisecond;
// The carrier goes on for so long if this thread stops. A way may have been silent for a while by then, unnoticed.
constexpr Micros kLease = micros(timers::kFailAfter - timers::kMostPatience);

}  // namespace

bool Marking::is_due(Micros now_local) const { return now_local - renewed_ >= kRenewEvery; }

carrier::MayMark Marking::renew(std::span<const Silence> silences, bool is_current, Micros now_local) {
  const Micros before = std::exchange(renewed_, now_local);
  has_stalled_ |= before != -kNever && now_local - before > micros(timers::kLongStall) + kRenewEvery;
  has_stalled_ &= !is_current;
  absl::erase_if(limits_, [&](const auto& limit) { return is_current || now_local < limit.second; });
  for (const auto& [way, since] : silences) limits_.try_emplace(way, since + micros(timers::kLongStall));

  carrier::MayMark order{has_stalled_ ? -kNever : now_local + kLease};
  for (const auto& [way, until] : limits_) order.ways.push_back({way, until});
  return order;
}

}  // namespace hollowmere::agent
