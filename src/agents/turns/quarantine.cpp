#include "turns/quarantine.h"

#include <algorithm>
#include <utility>

#include "model/timers.h"

namespace hollowmere::carrier {
namespace {

// Long enough for the chain to start on another node before its own program dies again.
constexpr Micros kHoldAlone = micros(timers::kPromise);
constexpr Micros kFewestHeldFrames = 3;

// Each new try costs the program's other chains a restart, so with such chains the tries become rarer.
Micros hold_us(std::int32_t holds, bool is_shared) {
  return is_shared ? std::min(kHoldAlone << std::min(holds, 8), micros(timers::kFailuresCountFor)) : kHoldAlone;
}

}  // namespace

bool Quarantine::note_death(const attachment::Program& program, const Frames& frames, bool is_alone, Micros called_us,
                            Micros now) {
  Ward& ward = wards_[program];
  ward.expects_loss = true;
  Record& record = ward.records[frames];
  // Processes that are stopped together may each hold a frame of one chain.
  if (called_us > record.died_us && ++record.deaths == 1) record.processes_before = ward.processes;
  record.died_us = record.active_us = now;
  record.is_on_probation = record.deaths > 1;
  if (record.is_on_probation && is_alone && !std::exchange(record.is_held, true)) {
    ++record.holds;
    record.held_from_us.reset();
  }
  return record.is_held;
}

void Quarantine::note_death_beside_another(const attachment::Program& program, const Frames& frames) {
  wards_[program].records[frames].reach_another_copy = true;
}

void Quarantine::note_answer(const attachment::Program& program, const Frames& frames) {
  const auto ward = wards_.find(program);
  if (ward == wards_.end()) return;
  const auto found = ward->second.records.find(frames);
  if (found == ward->second.records.end() || found->second.is_held) return;
  // It has only shared a batch with the frames that are to blame.
  const bool is_cleared = std::exchange(found->second.is_on_probation, false) && found->second.holds == 0;
  if (is_cleared) ward->second.records.erase(found);
}

void Quarantine::note_presence(const attachment::Presence& presence) {
  Ward& ward = wards_[presence.program];
  const bool has_lost_one = presence.processes < std::exchange(ward.processes, presence.processes);
  // No frame ended that process, so somebody is restarting the program, and may have mended it.
  if (has_lost_one && !std::exchange(ward.expects_loss, false)) ward.records.clear();
}

bool Quarantine::withholds(const attachment::Program& program, const Frames& frames, Micros period_us, Micros now) {
  const auto found = wards_.find(program);
  if (found == wards_.end()) return false;
  Ward& ward = found->second;
  for (auto& [other, record] : ward.records) record.is_shared |= other.chain != frames.chain;
  const auto own = ward.records.find(frames);
  if (own == ward.records.end() || ward.processes == 0) return false;
  Record& record = own->second;
  // Nothing has replaced the processes that died, so nothing would replace the last one.
  const bool is_last = ward.processes == 1 && record.processes_before > 1;
  const bool needs_the_last = is_last && record.is_shared;
  // The chains of that other copy may be on their way here.
  const bool spares_it =
      record.reach_another_copy && (needs_the_last || (is_last && now < record.died_us + micros(timers::kFailAfter)));
  if (!record.is_held && !spares_it) return false;
  record.active_us = now;
  if (!record.is_held) return true;
  record.held_from_us = record.held_from_us.value_or(now);
  const Micros wait_us = std::max(hold_us(record.holds, record.is_shared), kFewestHeldFrames * period_us);
  record.is_held = now < *record.held_from_us + wait_us || needs_the_last;
  return record.is_held;
}

bool Quarantine::is_on_probation(const attachment::Program& program, const Frames& frames) const {
  const auto ward = wards_.find(program);
  if (ward == wards_.end()) return false;
  const auto found = ward->second.records.find(frames);
  return found != ward->second.records.end() && found->second.is_on_probation;
}

void Quarantine::sweep(Micros now) {
  for (auto& [program, ward] : wards_) {
    absl::erase_if(ward.records,
                   [&](const auto& one) { return now - one.second.active_us > micros(timers::kFailuresCountFor); });
  }
  absl::erase_if(wards_, [](const auto& one) { return one.second.processes == 0 && one.second.records.empty(); });
}

void Quarantine::clear() {
  for (auto& [program, ward] : wards_) ward.records.clear();
}

}  // namespace hollowmere::carrier
