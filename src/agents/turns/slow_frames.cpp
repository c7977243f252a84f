#include "turns/slow_frames.h"

#include <algorithm>
#include <utility>

#include "model/timers.h"

namespace hollowmere::carrier {
namespace {

// A frame that is far overdue counts then, and again when it is answered. So one stall of the process is too few.
constexpr std::int32_t kFewestOverruns = 3;
// The program may have been slow on any frame, and be well again.
constexpr Micros kFirstHold = micros(timers::kFailingAfter);
// In a row. Slow frames that lie further apart may be the program's own pauses.
constexpr std::int32_t kQuickFramesToClear = 4;
// A camera may skip many periods between two pictures. After so long its line is taken to stand still.
constexpr Micros kStandstill = 10 * kSecond;

}  // namespace

void SlowFrames::note_overdue(const attachment::Program& program, const Frames& frames, Micros called_us) {
  auto& records = records_[program];
  Record& record = records.try_emplace(frames, Record{.since_us = called_us, .active_us = called_us}).first->second;
  // The first slow frame after quick ones was the try.
  if (std::exchange(record.quick_frames, 0) > 0) record.next_try_us = called_us + record.hold_us;
}

void SlowFrames::note_overrun(const attachment::Program& program, const Frames& frames, bool is_alone,
                              Micros called_us) {
  note_overdue(program, frames, called_us);
  auto& records = records_.at(program);
  Record& record = records.at(frames);
  // One more chain's frames are slow, so it is open again whether a hold helps anybody.
  if (++record.overruns == 1) {
    for (auto& [other, known] : records) {
      known.has_harmed &= other == frames;
    }
  }
  record.lone_overruns += is_alone ? 1 : 0;
}

std::optional<std::int32_t> SlowFrames::suspicion_of(const attachment::Program& program, const Frames& frames,
                                                     Micros now) const {
  const auto found = records_.find(program);
  if (found == records_.end()) return std::nullopt;
  const auto own = found->second.find(frames);
  if (own == found->second.end() || !own->second.is_slow() || own->second.overruns < kFewestOverruns ||
      now - own->second.since_us < micros(timers::kDoubtAfter))
    return std::nullopt;
  return own->second.lone_overruns;
}

void SlowFrames::note_in_time(const attachment::Program& program, const Frames& frames, Micros period_us) {
  const auto found = records_.find(program);
  if (found == records_.end()) return;
  const auto own = found->second.find(frames);
  if (own == found->second.end()) return;
  const std::int32_t quick = ++own->second.quick_frames;
  if (!own->second.has_harmed || quick >= kQuickFramesToClear || quick * period_us >= micros(timers::kDoubtAfter))
    found->second.erase(own);
}

void SlowFrames::note_crowded_out(const attachment::Program& program, const Frames& frames) {
  const auto found = records_.find(program);
  if (found == records_.end() || found->second.contains(frames)) return;
  for (auto& [slow, record] : found->second) record.has_harmed |= slow.chain != frames.chain && record.is_slow();
}

void SlowFrames::note_skip(const attachment::Program& program, ChainKey chain, Micros period_us, Micros now) {
  const auto found = records_.find(program);
  if (found == records_.end()) return;
  for (auto& [slow, record] : found->second) {
    if (slow.chain != chain && now < record.shared_frame_us + kStandstill)
      record.shared_until_us = std::max(record.shared_until_us, latest_next_frame_us(now, period_us));
  }
}

bool SlowFrames::withholds(const attachment::Program& program, const Frames& frames, Micros period_us, Micros now) {
  const auto found = records_.find(program);
  if (found == records_.end()) return false;
  const auto own = found->second.find(frames);
  if (own == found->second.end()) {
    for (auto& [slow, record] : found->second) {
      if (slow.chain == frames.chain) continue;
      record.shared_frame_us = now;
      record.shared_until_us = std::max(record.shared_until_us, latest_next_frame_us(now, period_us));
    }
    return false;
  }
  Record& record = own->second;
  record.active_us = now;
  if (!record.is_slow()) return false;
  if (!record.has_harmed || now > record.shared_until_us ||
      suspicion_of(program, frames, now).value_or(0) < kFewestOverruns) {
    record.hold_us = 0;
    return false;
  }
  if (record.hold_us > 0 && now < record.next_try_us) return true;
  // Each try costs the other chains some frames, so the tries become rarer.
  const bool is_a_try = record.hold_us > 0;
  record.hold_us =
      std::max(std::clamp(2 * record.hold_us, kFirstHold, micros(timers::kFailuresCountFor)), 3 * period_us);
  record.next_try_us = now + record.hold_us;
  return !is_a_try;
}

void SlowFrames::sweep(Micros now) {
  for (auto& [program, records] : records_) {
    absl::erase_if(records,
                   [&](const auto& one) { return now - one.second.active_us > micros(timers::kFailuresCountFor); });
  }
  absl::erase_if(records_, [](const auto& one) { return one.second.empty(); });
}

}  // namespace hollowmere::carrier
