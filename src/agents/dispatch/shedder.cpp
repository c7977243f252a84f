#include "dispatch/shedder.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "model/carry.h"

namespace hollowmere::carrier {
namespace {

// A thread that is not overloaded halves its lateness within so many times that lateness.
constexpr Micros kTimesToCatchUp = 16;
// Losses that are closer than the first have one cause, and those further apart than the second are unrelated.
constexpr Micros kOneLoss = 15 * kMillisecond;
constexpr Micros kRelatedLosses = 1'100 * kMillisecond;
constexpr int kLossesToShed = 3;
constexpr std::int64_t kStepsToShedAll = 8;
// Chains that are taken back are on trial until the next ones' turn.
constexpr Micros kTrial = 500 * kMillisecond;
// Each failed trial costs other chains a frame or two, so the next one waits longer.
constexpr Micros kShortestPause = 2 * kSecond;
constexpr Micros kLongestPause = 128 * kSecond;
constexpr Micros kPauseGrowth = 4;

std::int64_t load_of(const auto& chains) {
  std::int64_t load = 0;
  for (const auto* chain : chains) load += chain->load;
  return load;
}

}  // namespace

bool Shedder::sheds(const Flow& flow, std::size_t place, Micros now) {
  if (now - std::max(reviewed_, last_loss_) >= kTrial) {
    reviewed_ = now;
    const Micros served_until = now - lines_[timers].late_us;
    absl::erase_if(chains_, [&](const auto& entry) { return entry.second.known_until < served_until; });
    shed_count_ = std::ranges::count_if(chains_, [](const auto& entry) { return entry.second.is_shed; });
    try_some_more(now);
  }
  Carried& chain = chains_[flow.grant().chain];
  if (flow.holding.generation > chain.generation) {
    chain.id = flow.holding.spec->id;
    chain.generation = flow.holding.generation;
    chain.load = 0;
  }
  chain.priority = flow.holding.spec->priority;
  chain.load = std::max(chain.load, carry_bits(static_cast<std::int64_t>(most_bytes(flow, place)), flow.period_us));
  chain.period_us = flow.period_us;
  chain.known_until = now + 2 * Micros{flow.period_us} + kSecond;
  return chain.is_shed;
}

Shedder::Rank Shedder::rank_of(ChainKey chain, std::int32_t priority) const {
  const auto found = sheds_any() ? chains_.find(chain) : chains_.end();
  return priority + (found != chains_.end() && found->second.is_shed ? 2 * Rank{INT32_MIN} : 0);
}

void Shedder::Lateness::note(Micros new_late_us, Micros now, Micros busy_since) {
  const Micros before = std::exchange(noted, now);
  const Micros growth_us = std::min(new_late_us - std::exchange(late_us, new_late_us), now - before);
  by_work_us = std::clamp<Micros>(by_work_us + (before >= busy_since ? growth_us : 0), 0, late_us);
  const bool has_caught_up = now - late_us >= before;
  if (has_caught_up || late_us < level_us / 2 || late_us > 2 * level_us) {
    level_us = late_us;
    level_since = now;
  }
}

// Once a buffer is full, the lateness grows no further, whatever has filled it.
bool Shedder::Lateness::is_overload() const {
  return 2 * by_work_us > late_us || noted - level_since > kTimesToCatchUp * std::max(level_us, kLongestRound);
}

void Shedder::note_lateness(Line line, Micros late_us, Micros now) {
  lines_[line].note(late_us, now, now - kLongestRound);
}

void Shedder::note_lateness(const Reading& reading) {
  if (reading.inlet >= inlets_.size()) inlets_.resize(reading.inlet + 1);
  inlets_[reading.inlet].note(std::max<Micros>(reading.read - reading.came, 0), reading.read, reading.busy_since);
}

// A thread that has time works off a burst of timers by itself, and the Agenda keeps the higher priorities out of it.
bool Shedder::is_overloaded(Line line) const {
  return lines_[line].is_overload() && (line != timers || !cores_.carrier_has_time);
}

void Shedder::note_lapse(Line line, Micros now, std::int32_t priority) {
  if (now < wary_until_ && lines_[line].late_us > kLongestRound && is_overloaded(line)) count_loss(now, priority);
}

void Shedder::note_loss(Line line, Micros now, std::int32_t priority) {
  // Paced streams are due together, so the last of them is always a little late. What they lose then, a stall has cost.
  if (line == timers && lines_[line].late_us <= kLongestRound) return;
  if (!is_overloaded(line)) return;
  wary_until_ = now + kRelatedLosses;
  count_loss(now, priority);
}

void Shedder::set_core_use(const CoreUse& use, Micros now) {
  cores_ = use;
  if (use.crowding == Crowding::full) end_trial(now, INT32_MAX);
}

void Shedder::note_overrun(Micros now, std::int32_t priority) {
  if (cores_.crowding == Crowding::full) count_loss(now, priority);
}

void Shedder::note_loss(const Reading& reading) {
  // A loss with so little lateness is the doing of the carrier's own thread.
  const Lateness& inlet = inlets_[reading.inlet];
  if (inlet.late_us > kLongestRound && inlet.is_overload()) count_loss(reading.read, INT32_MAX);
}

void Shedder::count_loss(Micros now, std::int32_t priority) {
  if (now - last_loss_ < kOneLoss || now < settled_) return;
  losses_ = now - std::exchange(last_loss_, now) <= kRelatedLosses ? losses_ + 1 : 1;
  shed_some(now, priority);
}

// Among equals the largest goes first, so that the fewest suffer, and then the newest.
std::vector<Shedder::Carried*> Shedder::ranked(bool is_shed) {
  std::vector<Carried*> chains;
  for (auto& [key, chain] : chains_) {
    if (chain.is_shed == is_shed) chains.push_back(&chain);
  }
  std::ranges::stable_sort(chains, [](const Carried* one, const Carried* other) {
    return std::tie(one->priority, other->load, other->generation) <
           std::tie(other->priority, one->load, one->generation);
  });
  return chains;
}

bool Shedder::end_trial(Micros now, std::int32_t up_to_priority) {
  std::vector<Carried*> on_trial = ranked(false);
  const std::int64_t load = load_of(on_trial);
  std::erase_if(on_trial,
                [&](const Carried* one) { return now - one->changed >= kTrial || one->priority > up_to_priority; });
  if (on_trial.empty()) return false;
  std::tie(too_much_, losses_, to_try_) = std::tuple(load, 1, 1);
  for (Carried* one : on_trial) set_shed(*one, true, now);
  return true;
}

void Shedder::shed_some(Micros now, std::int32_t up_to_priority) {
  const std::vector<Carried*> carried = ranked(false);
  // Nobody would gain by shedding the last one.
  if (carried.size() < 2 || end_trial(now, up_to_priority) || losses_ < kLossesToShed) return;
  std::tie(too_much_, losses_, to_try_) = std::tuple(load_of(carried), 1, 1);
  std::int64_t excess = too_much_ / kStepsToShedAll;
  for (std::size_t index = 0; index + 1 < carried.size() && excess > 0; ++index) {
    if (carried[index]->priority > up_to_priority) break;
    excess -= carried[index]->load;
    set_shed(*carried[index], true, now);
  }
}

// Each trial that goes well doubles the next, up to an eighth of all chains' load.
void Shedder::try_some_more(Micros now) {
  if (!sheds_any() || cores_.crowding != Crowding::none) return;
  std::size_t tried = 0;
  for (std::int64_t left = (load_of(ranked(false)) + load_of(ranked(true))) / kStepsToShedAll;
       tried < to_try_ && left >= 0; ++tried) {
    const std::int64_t load = try_one_more(now);
    if (load == 0) break;
    left -= load;
  }
  to_try_ = std::max<std::size_t>(1, 2 * tried);
}

// A chain need not wait out its pause if others have left since. It goes before a higher one only if it is much
// smaller.
std::int64_t Shedder::try_one_more(Micros now) {
  std::vector<Carried*> shed = ranked(true);
  const std::int64_t room = too_much_ - load_of(ranked(false)) - load_of(shed);
  std::int64_t least_load = INT64_MAX;
  std::ranges::reverse(shed);
  for (Carried* next : shed) {
    Carried& chain = *next;
    if (chain.load <= least_load / 2 && (room > 0 || now - chain.changed >= chain.pause_us)) {
      set_shed(chain, false, now);
      return chain.load;
    }
    least_load = std::min(least_load, chain.load);
  }
  return 0;
}

void Shedder::set_shed(Carried& chain, bool is_shed, Micros now) {
  if (is_shed) {
    // Its sender is told only at its next frame, and the losses until that has passed show nothing new.
    settled_ = std::max(settled_, now + std::min(2 * chain.period_us + kOneLoss, kTrial));
    const bool is_again = now - chain.changed < kPauseGrowth * chain.pause_us;
    chain.pause_us = is_again ? std::min(kPauseGrowth * chain.pause_us, kLongestPause) : kShortestPause;
  } else {
    wary_until_ = std::max(wary_until_, now + kTrial);
  }
  is_shed ? ++shed_count_ : --shed_count_;
  chain.is_shed = is_shed;
  chain.changed = now;
  report_.sheddings.push_back({chain.id, is_shed});
}

}  // namespace hollowmere::carrier
