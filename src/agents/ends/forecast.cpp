#include "ends/forecast.h"

#include <algorithm>

#include "model/timers.h"
#include "protocol/grants.h"

namespace hollowmere::carrier {
namespace {

// An agent misses its controller, and then asks its neighbours (agent/hearsay.h).
constexpr Micros kToHearFromANeighbour = micros(timers::kOverdueAfter + timers::kHeartbeatEvery);

}  // namespace

void Forecast::Term::follow_grants() {
  if (grants.empty()) return;
  const auto is_heard = [&](const auto& grant) { return grant.second.way.phase_us == heard_phase_us; };
  const auto sender = std::ranges::find_if(grants, is_heard);
  way = (sender != grants.end() ? sender : grants.begin())->second.way;
  if (ended_us) return;
  Micros last_us = -kNever;
  for (const auto& [id, held] : grants) last_us = std::max(last_us, held.until_us);
  if (last_us != -kNever) until_us = last_us;
}

Micros Forecast::Term::turns_until_us(Micros heard_us) const {
  return cycles.after(heard_us, 1) + 1 + std::max<Micros>(0, way.phase_us - least_phase_us);
}

// Sources that have confirmed the end send nothing unseen. But nothing is known of those of a grant that has gone.
void Forecast::Term::follow_confirmation() {
  if (!ended_us || !left_us.empty()) return;
  Micros last_us = *ended_us;
  for (const auto& [id, held] : grants) last_us = std::max(last_us, held.stopped_us);
  until_us = std::min(until_us, last_us);
  unseen_until_us = std::min(unseen_until_us, last_us);
}

void Forecast::install(const protocol::HoldingView& holding, const Way& way, Micros now) {
  if (!terms_.contains(holding.generation) && is_ending()) {
    for (auto& [generation, other] : terms_) other.was_ending = true;
  }
  Term& term = terms_[holding.generation];
  term.was_ending &= holding.phase == Phase::draining;
  term.cycles = Cycles(*holding.grant);
  term.period_us = holding.grant->period_us;
  term.source = holding.spec->source;
  term.is_closed &= holding.phase == Phase::draining;
  const bool has_begun = term.from_us <= now && term.from_us < term.until_us;
  if (holding.from_us != 0 && !holding.is_held && (!has_begun || term.from_us > holding.from_us))
    term.from_us = holding.from_us;
  // An abort has given it the source back. An agent that hears this from a neighbour is told of no duty.
  // It does not come back if a timed change takes the source first.
  const bool is_overtaken = holding.until_us != 0 && holding.until_us <= holding.from_us;
  const bool comes_back = holding.phase != Phase::draining && holding.from_us >= term.until_us && !is_overtaken;
  if (comes_back || (is_overtaken && has_begun && term.until_us < holding.until_us)) {
    const Micros from_us = std::min(term.until_us, term.ended_us.value_or(kNever));
    // If it has had no release since its last pause, the two are one.
    const bool goes_on = term.pause_until_us != 0 && term.release_from(term.pause_until_us) >= from_us;
    term.pause_from_us = goes_on ? std::min(term.pause_from_us, from_us) : from_us;
    term.pause_until_us = holding.from_us;
  }
  if (comes_back) {
    term.ended_us.reset();
    term.unseen_until_us = -kNever;
    for (auto& [generation, other] : terms_) {
      if (other.from_us > term.from_us && other.contains(holding.from_us) && other.from_us < holding.from_us)
        other.ended_us = other.until_us = holding.from_us;
    }
  }
  if (holding.has_skipped_pause && term.pause_until_us == holding.from_us) skip_pause(term);
  Micros until_us = holding.until_us != 0 ? holding.until_us : kNever;
  // It has been stopped before its instant, but its source may have had its first turn by then.
  if (holding.phase == Phase::draining && until_us == holding.from_us && holding.stop_us < until_us)
    until_us = std::max(until_us, term.cycles.after(holding.stop_us, 1) + 1);
  term.least_phase_us = std::min(term.least_phase_us, way.phase_us);
  Held& held = term.grants[holding.id] = {way, holding.grant->is_fallback() ? -kNever : until_us,
                                          protocol::end_of_turns(holding)};
  if (holding.phase == Phase::draining && !holding.is_unconfirmed)
    held.stopped_us = std::max(holding.stop_us, term.turns_until_us(now));
  term.follow_grants();
  term.follow_confirmation();
}

// The source has gone on with that term, so it has not begun the aborted one.
void Forecast::skip_pause(Term& term) {
  for (auto& [generation, other] : terms_) {
    if (other.source == term.source && other.heard_us == -kNever && other.from_us > term.from_us &&
        other.from_us < term.pause_until_us && other.until_us == term.pause_until_us)
      other.ended_us = other.until_us = other.from_us;
  }
  term.pause_from_us = term.pause_until_us = 0;
}

void Forecast::remove(const protocol::HoldingView& holding, Micros now) {
  Term& term = terms_[holding.generation];
  term.gone_us = term.cycles.after(now, 2);
  if (const auto gone = term.grants.extract(holding.id)) {
    const Micros turns_end_us = term.grants.empty() ? kNever : gone.mapped().turns_end_us;
    term.left_us[gone.mapped().way.phase_us] = std::min(term.gone_us, turns_end_us + gone.mapped().way.phase_us);
  }
  std::erase_if(term.left_us, [&](const auto& left) { return left.second + term.way.deadline_us + kSecond < now; });
  term.follow_grants();
}

void Forecast::begin(const protocol::BeginDuty& begin) {
  const Duty& duty = begin.duty;
  const auto [found, is_new] = terms_.try_emplace(duty.generation);
  Term& term = found->second;
  term.cycles = Cycles(duty);
  term.period_us = duty.period_us;
  if (is_new) term.way = {term.cycles.phase_of(duty.from_us), duty.deadline_us, duty.deadline_us};
  term.from_us = std::min(term.from_us, duty.from_us);
  term.has_duty = true;
  term.is_closed = false;
  term.unseen_until_us = -kNever;
  // After a backup has been restored.
  if (std::exchange(term.ended_us, std::nullopt)) term.until_us = kNever;
  term.follow_grants();
}

void Forecast::end(const protocol::EndDuty& end, Micros now) {
  const auto found = terms_.find(end.generation);
  if (found == terms_.end()) return;
  Term& term = found->second;
  // The news is for another of the chain's sinks, and this one has another host.
  if (term.way.is_hosted && !term.has_duty && end.from_us != 0) return;
  term.has_duty = false;
  term.ended_us = end.until_us;
  // Unless it was told an instant, the source has had turns for a period more than is due.
  // One that hears late has more. Their frames show that, unless the path brings none.
  const auto until_if_heard_by = [&](Micros heard_us) {
    return end.passes_on ? end.until_us
                         : std::max(end.until_us, std::min(term.until_us, term.turns_until_us(heard_us)));
  };
  const bool is_path_silent = term.cycles.after(std::max(term.heard_us, Micros{0}), 1) + term.way.patience_us < now;
  term.unseen_until_us = until_if_heard_by(now + (end.is_last ? kToHearFromANeighbour : 0));
  term.until_us = is_path_silent ? term.unseen_until_us : until_if_heard_by(now);
  term.gone_us = std::max(term.gone_us, term.until_us);
}

void Forecast::miss(const Frame& frame) {
  const auto found = terms_.find(frame.generation);
  if (found == terms_.end() || !found->second.ended_us) return;
  Term& term = found->second;
  // All frames that were due may have passed early. But the source had the next one's turn too, before the end.
  if (frame.name_us >= term.cycles.after(*term.ended_us, 1)) return;
  term.until_us = std::max(term.until_us, std::exchange(term.unseen_until_us, -kNever));
  term.gone_us = std::max(term.gone_us, term.until_us);
}

void Forecast::hear(const Frame& frame) {
  const auto found = terms_.find(frame.generation);
  if (found == terms_.end()) return;
  Term& term = found->second;
  term.from_us = std::min(term.from_us, frame.name_us);
  term.heard_us = std::max(term.heard_us, frame.name_us);
  term.heard_phase_us = frame.name_us - frame.start_us;
  term.follow_grants();
}

// A spec that has neither a duty nor an end goes on elsewhere only by a repair, which takes the sink at the first
// instant that is open. If the handover is later than that, the spec has been retired and its chain is to come back.
void Forecast::expect_until(Micros until_us, Micros now) {
  for (auto& [generation, term] : terms_) {
    const bool may_be_repaired = !term.is_closed && until_us <= term.cycles.after(now + micros(timers::kTimeToHear), 2);
    if (term.has_duty || term.until_us != kNever || may_be_repaired)
      term.gone_us = std::max(term.gone_us, std::min(until_us, term.until_us));
  }
}

void Forecast::close() {
  for (auto& [generation, term] : terms_) term.is_closed = true;
}

void Forecast::restart(Micros now) {
  for (auto& [generation, term] : terms_) {
    if (term.has_duty) term.from_us = std::min(term.from_us, now);
  }
}

// A migration names the cycle in which the source takes another phase. After a repair only a frame shows it, so the
// last one's phase holds for as long as it can.
Forecast::Frame Forecast::frame_after(const Frame& last, Revision generation, const Term& term, Micros release_us) {
  const Micros start_us = Instance(term.cycles, release_us).start_us;
  const auto has_last = [&](Micros phase_us) {
    return generation == last.generation && phase_us == last.name_us - last.start_us;
  };
  for (const auto& [phase_us, left_us] : term.left_us) {
    const Micros kept_us = term.cycles.first_release(phase_us, start_us);
    // A spec's first turn was on a grant that has gone since, if that was still there.
    const bool is_first = generation != last.generation && kept_us < term.cycles.after(left_us, -1);
    if (is_first || (has_last(phase_us) && kept_us < left_us)) release_us = kept_us;
  }
  const auto has_turns = [&](const auto& grant) { return start_us < grant.second.turns_end_us; };
  for (const auto& [id, held] : term.grants) {
    if (has_last(held.way.phase_us)) release_us = term.cycles.first_release(held.way.phase_us, start_us);
  }
  const auto has_phase = [&](const auto& grant) {
    return term.cycles.first_release(grant.second.way.phase_us, start_us) == release_us;
  };
  const auto next = std::ranges::find_if(term.grants, has_turns);
  if (next != term.grants.end() && std::ranges::any_of(term.grants, has_phase) &&
      std::ranges::none_of(term.grants, [&](const auto& grant) { return has_phase(grant) && has_turns(grant); }))
    release_us = term.cycles.first_release(next->second.way.phase_us, start_us);
  const auto period_us = static_cast<std::int32_t>(term.cycles.length_us());
  return {{term.cycles, release_us}, generation, 0, period_us, release_us + term.way.deadline_us};
}

// At which the source is that term's, or never.
Micros Forecast::first_release(const Term& term, Micros from_us) const {
  from_us = std::max(from_us, term.from_us);
  if (from_us >= term.end_us()) return kNever;
  const Micros release_us = term.release_from(from_us);
  if (term.pause_from_us <= release_us && release_us < term.pause_until_us)
    return first_release(term, term.pause_until_us);
  for (const auto& [generation, other] : terms_) {
    if (other.supersedes(term, release_us)) return first_release(term, other.end_us());
  }
  return term.contains(release_us) ? release_us : kNever;
}

std::optional<Forecast::Frame> Forecast::next(const Frame& last, Micros from_us) const {
  std::optional<Frame> first;
  for (const auto& [generation, term] : terms_) {
    const Micros release_us = first_release(term, std::max(last.end_us, term.cycles.first_release(0, from_us)));
    if (release_us < (first ? first->name_us : kNever)) first = frame_after(last, generation, term, release_us);
  }
  return first;
}

std::optional<Forecast::Frame> Forecast::unchanged(const Frame& last, Micros from_us) const {
  const auto found = terms_.find(last.generation);
  if (found == terms_.end() || found->second.grants.empty()) return std::nullopt;
  const Term& term = found->second;
  Micros release_us = term.release_from(std::max(last.end_us, term.cycles.first_release(0, from_us)));
  // If the aborted version sends to this sink too, each cycle of the pause has a frame of one of the two.
  const auto fills_pause = [&](const auto& other) {
    return &other.second != &term && first_release(other.second, std::max(last.end_us, from_us)) < term.pause_until_us;
  };
  if (last.name_us < term.pause_from_us && release_us >= term.pause_from_us &&
      std::ranges::none_of(terms_, fills_pause))
    release_us = term.release_from(std::max(release_us, term.pause_until_us));
  return frame_after(last, last.generation, term, release_us);
}

bool Forecast::is_past_its_term(const Frame& frame) const {
  const auto found = terms_.find(frame.generation);
  if (found == terms_.end()) return false;
  const Term& term = found->second;
  return !term.ended_us && frame.name_us >= term.until_us;
}

Forecast::Chances Forecast::chances_of(const Frame& frame) const {
  Chances chances;
  const auto add = [&](const Way& way) {
    chances.until_us = std::max(chances.until_us, frame.start_us + way.phase_us + way.patience_us);
  };
  for (const auto& [generation, term] : terms_) {
    const bool overlaps = term.contains(frame.name_us) && frame.has_cycle_of({term.cycles, frame.name_us});
    if (generation != frame.generation && !overlaps) continue;
    // What is not due is not waited for.
    if (frame.grant == 0 && frame.name_us >= term.ended_us.value_or(kNever)) {
      chances.until_us = std::max(chances.until_us, frame.name_us + term.way.hold_us);
      continue;
    }
    add(term.way);
    for (const auto& [id, held] : term.grants) {
      if (!held.way.reaches_sink) continue;
      add(held.way);
      chances.has_other_grant |= id != frame.grant;
    }
  }
  return chances;
}

Micros Forecast::unannounced_until(const Frame& frame) const {
  Micros until_us = -kNever;
  for (const auto& [generation, term] : terms_) {
    if (term.from_us != kNever || term.grants.empty()) continue;
    const Micros release_us = term.release_from(frame.start_us);
    if (release_us < frame.end_us) until_us = std::max(until_us, release_us + term.way.patience_us);
  }
  return until_us;
}

bool Forecast::is_superseded(const Frame& frame, Revision other) const {
  if (!terms_.contains(frame.generation) || !terms_.contains(other)) return false;
  const Term& own = terms_.at(frame.generation);
  const Term& later = terms_.at(other);
  // Another camera has taken the chain back after an abort, and this frame's has yet to hear of that.
  if (later.source != own.source && later.contains(frame.name_us) &&
      std::min(later.heard_us, frame.name_us) >= own.end_us())
    return true;
  return later.supersedes(own, frame.name_us) || (later.from_us > own.from_us && frame.name_us >= own.end_us());
}

bool Forecast::may_both_be_sent(const Frame& earlier, const Frame& later) const {
  const auto own = terms_.find(later.generation);
  return own != terms_.end() && terms_.contains(earlier.generation) &&
         terms_.at(earlier.generation).source != own->second.source && own->second.pause_from_us <= earlier.name_us &&
         earlier.name_us < own->second.pause_until_us && own->second.pause_until_us <= later.name_us;
}

bool Forecast::has_begun(Revision generation) const {
  return terms_.contains(generation) && terms_.at(generation).from_us != kNever;
}

bool Forecast::is_ending() const {
  const auto drains = [](const auto& grant) { return grant.second.turns_end_us != kNever; };
  return std::ranges::all_of(terms_, [&](const auto& term) { return std::ranges::all_of(term.second.grants, drains); });
}

bool Forecast::has_ended(Revision generation) const {
  return is_ending() || (terms_.contains(generation) && terms_.at(generation).was_ending);
}

Micros Forecast::longest_deadline_us() const {
  Micros longest_us = 0;
  for (const auto& [generation, term] : terms_) longest_us = std::max(longest_us, term.way.deadline_us);
  return longest_us;
}

Micros Forecast::least_phase_us() const {
  Micros least_us = kNever;
  for (const auto& [generation, term] : terms_) least_us = std::min({least_us, term.least_phase_us, term.way.phase_us});
  return terms_.empty() ? 0 : least_us;
}

Micros Forecast::longest_cycle_us() const {
  Micros longest_us = 0;
  for (const auto& [generation, term] : terms_) longest_us = std::max<Micros>(longest_us, term.period_us);
  return longest_us;
}

Micros Forecast::forget(Micros before_us) {
  std::erase_if(terms_, [&](const auto& entry) { return entry.second.over_us() < before_us; });
  Micros next_us = kNever;
  for (const auto& [generation, term] : terms_) next_us = std::min(next_us, term.over_us());
  return next_us;
}

}  // namespace hollowmere::carrier
