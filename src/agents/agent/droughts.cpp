#include "agent/droughts.h"

#include "agent/streaks.h"
#include "model/timers.h"

namespace hollowmere::agent {

void Droughts::add(const carrier::TurnEnd& turn, Micros now) {
  const ChainStage key{turn.chain, turn.stage};
  if (turn.kind == carrier::TurnEnd::good) return void(droughts_.erase(key));
  // A spec that fails its trial is taken back, and its failures say nothing of the spec that then has the frames.
  const bool counts = turn.kind != carrier::TurnEnd::spared && !turn.is_on_trial;
  if (!counts && !droughts_.contains(key)) return;
  Drought& drought = droughts_.try_emplace(key, Drought{turn.release_us}).first->second;
  drought.forget_at = now + turn.period_us + micros(timers::kFailuresCountFor);
  if (!counts) return;
  drought.until_us = turn.release_us;
  ++drought.frames;
}

std::vector<ChainStage> Droughts::report(Micros now) {
  absl::erase_if(droughts_, [&](const auto& one) { return one.second.forget_at < now; });
  std::vector<ChainStage> failing;
  for (const auto& [key, drought] : droughts_) {
    if (drought.frames >= kFewestFailuresInARow && drought.until_us - drought.from_us >= micros(timers::kDoubtAfter))
      failing.push_back(key);
  }
  return failing;
}

}  // namespace hollowmere::agent
