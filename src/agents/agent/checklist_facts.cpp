#include "agent/checklist_facts.h"

#include <fmt/core.h>
#include <algorithm>
#include <utility>

#include "model/remnant.h"
#include "model/timers.h"

namespace hollowmere::agent {
namespace {

using carrier::Observation;
using protocol::Fate;
using protocol::HoldingView;

// An election can lose a report.
constexpr Micros kRepeatEvery = 100 * kMillisecond;
// What a source may take to get its camera back, once that answers pings again.
constexpr Micros kToReconnect = 500 * kMillisecond;

// The path has brought word of the frame, whatever a program has made of it.
bool is_word_in_time(Fate fate) { return fate >= Fate::absent; }

bool is_without(const HoldingView& holding, NodeIndex end) {
  return std::ranges::count(holding.grant->without, end) > 0;
}

std::string describe(const Spec& spec, const Observation& bad) {
  if (!is_word_in_time(bad.fate))
    return bad.fate == Fate::lost ? "its frames were lost on the way" : "its frames came too late";
  if (bad.check.kind == Check::sink) return "its sink died with a result in hand";
  const std::size_t stage = bad.check.kind == Check::arrival ? bad.culprit - 1 : bad.check.index;
  const std::string who = bad.check.kind == Check::source || stage >= spec.stages.size()
                              ? "its source"
                              : fmt::format("{}, of stages[{}],", spec.stages[stage].program, stage);
  const char* what = bad.fate == Fate::overran          ? "overran its time"
                     : bad.fate == Fate::failed         ? "failed on its frames"
                     : bad.fate == Fate::too_large      ? "sent more bytes than the spec allows"
                     : bad.check.kind == Check::arrival ? "was not there for its turns"
                                                        : "died in its turns";
  return fmt::format("{} {}", who, what);
}

}  // namespace

void ChecklistFacts::follow(const GrantTable::Entry& entry, const Moment& now) {
  const HoldingView& holding = entry.holding;
  if (!holding.spec->attached || holding.grant->is_fallback()) return;
  const Checks untested = holding.checklist.unanswered();
  // An aborted spec releases a few more frames, which are as deadly as its first.
  if (const auto watch = watches_.find(holding.id); holding.phase == Phase::draining && watch != watches_.end() &&
                                                    std::ranges::any_of(watch->second.records, &Record::may_be_deadly))
    return;
  if (holding.phase == Phase::draining || (untested == 0 && !holding.awaits_report()))
    return void(watches_.erase(holding.id));
  std::vector<Record>& records =
      watches_.try_emplace(holding.id, Watch{.sending_from_local = now.local}).first->second.records;
  std::erase_if(records, [&](const Record& record) { return (untested & bit_of(record.check)) == 0; });
  for (const Check check : entries_of(untested)) {
    const std::optional<NodeIndex> node = protocol::node_of(check, *holding.spec, *holding.grant);
    if (node && grants_.has_node(protocol::host_of(check, *node, entry)) &&
        std::ranges::count(records, check, &Record::check) == 0)
      records.push_back({check, *node, (holding.checklist.excused & bit_of(check)) != 0});
  }
}

// A fallback carries nothing until a part fails.
bool ChecklistFacts::awaits_word(const GrantTable::Entry& entry, NodeIndex sink) const {
  const auto watch = watches_.find(entry.holding.id);
  return watch != watches_.end() && std::ranges::count(watch->second.sinks_with_word, sink) == 0;
}

bool ChecklistFacts::may_be_deadly(const GrantTable::Entry& entry, std::size_t stage) const {
  // A repair or a migration has only a new node, and its spec has run elsewhere.
  const bool is_new_spec = entry.holding.is_candidate || (!entry.holding.is_repair && !entry.protects);
  const auto watch = watches_.find(entry.holding.id);
  return is_new_spec && watch != watches_.end() &&
         std::ranges::any_of(watch->second.records, [&](const Record& record) {
           return record.check.index == stage && record.may_be_deadly();
         });
}

void ChecklistFacts::note(const Observation& seen, const Moment& now) {
  if (watches_.empty()) return;
  for (const auto& [id, entry] : grants_.of_chain(seen.chain)) {
    const auto found = watches_.find(id);
    if (found == watches_.end() || entry->holding.generation != seen.generation) continue;
    if (seen.check.kind == Check::arrival) {
      note_arrival(*entry, found->second, seen, now.local);
      continue;
    }
    for (Record& record : found->second.records) {
      if (record.check != seen.check || record.node != seen.node) continue;
      record.is_unanswered = seen.is_unanswered.value_or(record.is_unanswered);
      note_answer(*entry->holding.spec, record, seen, now.local);
      has_news_ = true;
    }
  }
}

void ChecklistFacts::note_bad(Record& record, const Observation& seen, Micros now_local) {
  if (record.bad_answers == 0) {
    record.first_bad = seen;
    record.first_bad_local = now_local;
  }
  if (record.bad_answers < kBadAnswersToFail) record.failed_local = now_local;
  record.bad_answers = std::min(record.bad_answers + 1, kBadAnswersToFail);
  record.last_bad_local = now_local;
}

void ChecklistFacts::note_answer(const Spec& spec, Record& record, const Observation& seen, Micros now_local) {
  record.has_passed |= seen.kind == Observation::good;
  // A device has one process, which may not come back to die twice more. Any other absence leaves it untested.
  const bool is_away =
      seen.check.kind != Check::stage && seen.kind == Observation::excused && seen.fate == Fate::absent;
  const bool has_died = record.bad_answers > 0 && record.first_bad.fate == Fate::absent;
  if (!record.has_passed && (seen.kind == Observation::bad || (is_away && has_died))) note_bad(record, seen, now_local);
  // One camera that is always late must not keep a graph from starting.
  const bool is_one_of_several = seen.check.kind == Check::source && !spec.other_sources.empty();
  if (!is_away && !(is_one_of_several && seen.kind == Observation::excused)) record.busy_local = now_local;
}

void ChecklistFacts::note_arrival(const GrantTable::Entry& entry, Watch& watch, const Observation& seen,
                                  Micros now_local) {
  const GrantTable::Entry* carrier = grants_.find(seen.grant);
  const bool is_on_fallback =
      carrier != nullptr && carrier->holding.grant->is_fallback() && carrier->holding.twin == entry.holding.id;
  if (carrier == &entry && is_word_in_time(seen.fate) && std::ranges::count(watch.sinks_with_word, seen.node) == 0)
    watch.sinks_with_word.push_back(seen.node);
  const auto record = std::ranges::find(watch.records, seen.check, &Record::check);
  if (record == watch.records.end()) return;
  // The sink has something to lose while any grant serves it.
  if (seen.kind == Observation::good) record->busy_local = now_local;
  if (carrier != &entry && !is_on_fallback) {
    if (seen.kind != Observation::no_frame) record->is_served_elsewhere = seen.kind == Observation::good;
    return;
  }
  has_news_ |= seen.kind == Observation::good;
  record->has_passed |= seen.kind == Observation::good;
  if (seen.kind == Observation::bad) note_bad(*record, seen, now_local);
  // Only words can show that no frame is coming, so a silence does not count towards that.
  if (now_local - record->silent_since_local > trial_us(*entry.holding.spec)) record->busy_local = now_local;
  (is_word_in_time(seen.fate) ? record->silent_since_local : record->busy_local) = now_local;
}

// A source fails its turns while its host cannot reach the camera, which says nothing of the spec. This forgets such
// answers, and is true while the pings have yet to tell.
bool ChecklistFacts::may_blame_cable(const GrantTable::Entry& entry, Record& record) const {
  if (record.check.kind != Check::source || record.bad_answers == 0) return false;
  const auto stretch = std::ranges::find(entry.ways, record.node, &protocol::WayView::device);
  const auto contact = stretch != entry.ways.end() ? devices_.contact_over(stretch->name) : std::nullopt;
  if (!contact) return false;
  if (record.first_bad_local <= contact->resumed_local + kToReconnect) record.bad_answers = 0;
  return record.bad_answers >= kBadAnswersToFail && contact->answered_local < record.failed_local;
}

std::optional<std::string> ChecklistFacts::failure_of(const HoldingView& holding, const Watch& watch,
                                                      const Record& record, Micros now_local) {
  const Spec& spec = *holding.spec;
  const bool has_enough = record.bad_answers >= kBadAnswersToFail;
  if (record.check.kind != Check::arrival)
    return has_enough ? std::optional(describe(spec, record.first_bad)) : std::nullopt;
  if (is_without(holding, record.node)) return std::nullopt;
  const Micros least_us = sinks_of(spec)[record.check.index].deadline_us + kSecond;
  const bool goes_on = now_local - record.last_bad_local < trial_us(spec);
  if (has_enough && goes_on && record.last_bad_local - record.first_bad_local >= least_us)
    return describe(spec, record.first_bad);
  // A source that sends no frame says so in each cycle. So silence means that all that it sends is lost.
  const Micros silent_us = now_local - std::max(record.silent_since_local, watch.sending_from_local);
  if (silent_us < std::max(least_us, trial_us(spec)) + Cycles(spec).length_us()) return std::nullopt;
  return describe(spec, record.bad_answers > 0 && goes_on ? record.first_bad : Observation{.fate = Fate::lost});
}

bool ChecklistFacts::is_idle(const HoldingView& holding, const Watch& watch, const Record& record, Micros now_local) {
  const Micros since_local = now_local - trial_us(*holding.spec);
  if (std::max(record.busy_local, watch.sending_from_local) > since_local) return false;
  if (record.check.kind != Check::arrival || is_without(holding, record.node)) return true;
  // A line that stops must not be handed to a grant whose frames have failed where another grant's did not.
  const bool is_worse = record.bad_answers >= kBadAnswersToFail && record.is_served_elsewhere;
  return !is_worse && record.silent_since_local > since_local;
}

void ChecklistFacts::report(const HoldingView& holding, const Watch& watch, Record& record, Micros now_local,
                            std::vector<protocol::Checked>& reports) {
  if (now_local >= record.repeat_local) record.told = holding.checklist;
  const auto tell = [&](Finding finding, std::string cause = {}) {
    if (!record.told.note(record.check, finding)) return;
    reports.push_back({holding.spec->id, holding.id, record.check, finding, std::move(cause)});
    record.repeat_local = now_local + kRepeatEvery;
  };
  // A program that has failed before its first good answer has failed its trial, also if no controller has heard of it.
  const bool owes_a_failure = record.check.kind != Check::arrival && record.bad_answers >= kBadAnswersToFail &&
                              (holding.checklist.untested & ~holding.checklist.failed & bit_of(record.check)) != 0;
  if (record.has_passed && !owes_a_failure) return tell(Finding::passed);
  if (auto cause = failure_of(holding, watch, record, now_local)) tell(Finding::failed, std::move(*cause));
  if (is_idle(holding, watch, record, now_local)) tell(Finding::idle);
}

std::vector<protocol::Checked> ChecklistFacts::take_reports(bool is_tick, const Moment& now) {
  std::vector<protocol::Checked> reports;
  if (!std::exchange(has_news_, false) && !is_tick) return reports;
  const bool was_stalled = now.local - std::exchange(polled_local_, now.local) > micros(timers::kMaxLag);
  absl::erase_if(watches_, [&](const auto& watch) { return grants_.find(watch.first) == nullptr; });
  for (auto& [id, watch] : watches_) {
    const GrantTable::Entry& entry = *grants_.find(id);
    const HoldingView& holding = entry.holding;
    if (holding.phase == Phase::draining) continue;
    // Time says nothing of a grant on which its sources may not be sending.
    if (was_stalled || holding.awaits_report() || holding.is_unconfirmed || !ordered_term(holding).contains(now.plant))
      watch.sending_from_local = now.local;
    for (Record& record : watch.records) {
      if (!may_blame_cable(entry, record)) report(holding, watch, record, now.local, reports);
    }
  }
  return reports;
}

}  // namespace hollowmere::agent
