#include "turns/track_record.h"

#include "model/timers.h"

namespace hollowmere::carrier {

void TrackRecord::note_answer(const attachment::Program& program, const Frames& frames, Micros period_us, Micros now) {
  Ward& ward = wards_[program];
  ward.sick_until_us = -kNever;
  ward.proven[frames].proven_until_us = latest_next_frame_us(now, period_us) + micros(timers::kFailuresCountFor);
}

bool TrackRecord::are_proven(const attachment::Program& program, const Frames& frames) const {
  const auto ward = wards_.find(program);
  return ward != wards_.end() && ward->second.proven.contains(frames);
}

bool TrackRecord::excuse_kill(const attachment::Program& program, const Frames& frames, Micros called_us, Micros now) {
  if (!are_proven(program, frames)) return false;
  Micros& killed_us = wards_.at(program).proven.at(frames).killed_us;
  // Processes that are stopped together may each hold a frame of one chain.
  if (called_us > killed_us && now <= killed_us + micros(timers::kFailuresCountFor)) return false;
  killed_us = now;
  return true;
}

void TrackRecord::forget_sickness(const attachment::Program& program) {
  if (const auto ward = wards_.find(program); ward != wards_.end()) ward->second.sick_until_us = -kNever;
}

bool TrackRecord::is_sick(const attachment::Program& program, Micros now) const {
  const auto ward = wards_.find(program);
  return ward != wards_.end() && now < ward->second.sick_until_us;
}

void TrackRecord::sweep(Micros now) {
  for (auto& [program, ward] : wards_)
    absl::erase_if(ward.proven, [&](const auto& one) { return one.second.proven_until_us < now; });
  absl::erase_if(wards_, [](const auto& one) { return one.second.proven.empty(); });
}

}  // namespace hollowmere::carrier
