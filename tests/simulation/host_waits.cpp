#include "simulation/host_waits.h"

#include <set>

#include "ends/host_pact.h"

namespace hollowmere::simulation {
namespace {

constexpr Micros kUsualTakeover = carrier::HostPact::kPromise + micros(timers::kSwitchMargin);
// If the two hosts had been apart for two seconds already.
constexpr Micros kLongestTakeover = micros(timers::kOverdueAfter) + carrier::HostPact::kLongLease;

}  // namespace

std::vector<Breakdowns::Span> waits_of_hosts(const Record& record, const Breakdowns& breakdowns,
                                             const std::string& id) {
  std::vector<Breakdowns::Span> waits;
  std::set<NodeIndex> devices;
  std::vector<Stint> before;
  for (const Record::Status& status : record.history(id)) {
    const std::vector<Stint>& stints = status.chain->stints;
    if (stints == before) continue;
    for (const Stint& stint : stints) devices.insert(stint.end.device);
    const auto is_mute = [&](const Stint& old) {
      return breakdowns.was_mute(old.host, status.at, status.at + micros(timers::kTimeToHear));
    };
    const auto was_apart = [&](const Stint& one) {
      const Micros since = status.at - micros(timers::kPromise);
      return breakdowns.was_mute(one.host, since, since + micros(timers::kTimeToHear));
    };
    const bool is_long = std::ranges::any_of(before, was_apart) || std::ranges::any_of(stints, was_apart);
    const Micros wait = (is_long ? kLongestTakeover : kUsualTakeover) + 2 * Micros{status.chain->spec->period_us};
    if (std::ranges::any_of(std::exchange(before, stints), is_mute)) waits.push_back({status.at, status.at + wait});
  }
  for (const auto& [device, span] : breakdowns.silences_of_hosts()) {
    if (devices.contains(device)) waits.push_back(span);
  }
  return waits;
}

}  // namespace hollowmere::simulation
