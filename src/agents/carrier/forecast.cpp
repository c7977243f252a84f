#include "carrier/forecast.h"

#include <algorithm>

namespace hollowmere::carrier {

void Forecast::Term::follow_grants() {
  if (grants.empty()) return;
  way = grants.begin()->second.way;
  if (has_ended) return;
  until_us = -kNever;
  for (const auto& [id, held] : grants) until_us = std::max(until_us, held.until_us);
}

void Forecast::install(const Holding& holding, const Way& way) {
  Term& term = terms_[holding.generation];
  term.cycles = Cycles(*holding.grant);
  term.period_us = holding.grant->period_us;
  if (holding.from_us != 0 && holding.tenure != Tenure::in_line) open(holding.generation, holding.from_us);
  term.grants[holding.id] = {way, holding.until_us != 0 ? holding.until_us : kNever};
  term.follow_grants();
}

void Forecast::remove(const Holding& holding, Micros now) {
  Term& term = terms_[holding.generation];
  term.grants.erase(holding.id);
  term.gone_us = term.cycles.after(now, 2);
  term.follow_grants();
}

void Forecast::begin(const protocol::BeginDuty& begin) {
  const Duty& duty = begin.duty;
  const auto [found, is_new] = terms_.try_emplace(duty.generation);
  Term& term = found->second;
  term.cycles = Cycles(duty);
  term.period_us = duty.period_us;
  if (is_new) term.way = {term.cycles.phase_of(duty.from_us), duty.deadline_us, duty.deadline_us};
  open(duty.generation, begin.tried_from_us > 0 ? std::min(begin.tried_from_us, duty.from_us) : duty.from_us);
  term.has_duty = true;
  // After a backup has been restored.
  if (std::exchange(term.has_ended, false)) term.until_us = kNever;
  term.follow_grants();
}

void Forecast::end(const protocol::EndDuty& end) {
  const auto found = terms_.find(end.generation);
  if (found == terms_.end()) return;
  Term& term = found->second;
  term.has_duty = false;
  term.has_ended = true;
  // If its grants were taken without draining, the source has had turns that are not due.
  term.gone_us = std::max(term.gone_us, end.until_us);
  term.until_us = term.grants.empty() ? std::max(std::min(term.until_us, term.gone_us), end.until_us) : end.until_us;
}

void Forecast::open(Revision generation, Micros from_us) {
  const auto found = terms_.find(generation);
  if (found != terms_.end()) found->second.from_us = std::min(found->second.from_us, from_us);
}

Forecast::Frame Forecast::frame_of(Revision generation, const Term& term, Micros release_us) {
  return {{term.cycles, release_us}, generation, 0, term.period_us, release_us + term.way.deadline_us};
}

// At which the source is that term's, or never.
Micros Forecast::first_release(const Term& term, Micros from_us) const {
  from_us = std::max(from_us, term.from_us);
  if (from_us >= term.end_us()) return kNever;
  const Micros release_us = term.release_from(from_us);
  for (const auto& [generation, other] : terms_) {
    if (other.supersedes(term, release_us)) return first_release(term, other.end_us());
  }
  return term.contains(release_us) ? release_us : kNever;
}

std::optional<Forecast::Frame> Forecast::next(const Frame& last, Micros from_us) const {
  const auto present = terms_.find(last.generation);
  const bool is_late = present != terms_.end() && last.name_us >= present->second.until_us;
  std::optional<Frame> first = is_late ? unchanged(last, from_us) : std::nullopt;
  if (first) return first;
  for (const auto& [generation, term] : terms_) {
    const Micros release_us = first_release(term, std::max(last.end_us, term.cycles.first_release(0, from_us)));
    if (release_us < (first ? first->name_us : kNever)) first = frame_of(generation, term, release_us);
  }
  return first;
}

std::optional<Forecast::Frame> Forecast::unchanged(const Frame& last, Micros from_us) const {
  const auto found = terms_.find(last.generation);
  if (found == terms_.end() || found->second.grants.empty()) return std::nullopt;
  const Term& term = found->second;
  const Micros release_us = term.release_from(std::max(last.end_us, term.cycles.first_release(0, from_us)));
  return frame_of(last.generation, term, release_us);
}

Forecast::Chances Forecast::chances_of(const Frame& frame) const {
  Chances chances;
  const auto add = [&](const Way& way) {
    chances.until_us = std::max(chances.until_us, frame.start_us + way.phase_us + way.patience_us);
  };
  for (const auto& [generation, term] : terms_) {
    const bool overlaps = term.contains(frame.name_us) && frame.has_cycle_of({term.cycles, frame.name_us});
    if (generation != frame.generation && !overlaps) continue;
    add(term.way);
    for (const auto& [id, held] : term.grants) add(held.way);
    chances.has_other_grant |= term.grants.size() > term.grants.count(frame.grant);
  }
  return chances;
}

bool Forecast::is_superseded(const Frame& frame, Revision other) const {
  return terms_.contains(frame.generation) && terms_.contains(other) &&
         terms_.at(other).supersedes(terms_.at(frame.generation), frame.name_us);
}

bool Forecast::has_begun(Revision generation) const {
  return terms_.contains(generation) && terms_.at(generation).from_us != kNever;
}

Micros Forecast::longest_deadline_us() const {
  Micros longest_us = 0;
  for (const auto& [generation, term] : terms_) longest_us = std::max(longest_us, term.way.deadline_us);
  return longest_us;
}

Micros Forecast::forget(Micros before_us) {
  std::erase_if(terms_, [&](const auto& entry) { return entry.second.over_us() < before_us; });
  Micros next_us = kNever;
  for (const auto& [generation, term] : terms_) next_us = std::min(next_us, term.over_us());
  return next_us;
}

}  // namespace hollowmere::carrier
