#include "offline/offline.h"

#include <absl/container/flat_hash_set.h>
#include <absl/time/time.h>
#include <fmt/format.h>
#include <algorithm>
#include <chrono>
#include <cmath>
#include <map>

#include "admission/advice.h"
#include "admission/make_room.h"
#include "base/check.h"
#include "base/error.h"
#include "format/read.h"
#include "format/text.h"
#include "healing/merging.h"

namespace hollowmere::offline {
namespace {

using Clock = std::chrono::steady_clock;

// A cluster merges batches every few seconds. With no clock, that is after so many seats have been freed.
constexpr std::size_t kSeatsBetweenMerges = 200;

float micros_since(Clock::time_point begun) {
  return std::chrono::duration<float, std::micro>(Clock::now() - begun).count();
}

std::vector<PartIndex> parts_of(const Event& event) {
  std::vector<PartIndex> parts;
  parts.reserve(event.nodes.size() + event.links.size());
  for (const NodeIndex node : event.nodes) parts.push_back(node_part(node));
  for (const LinkIndex link : event.links) parts.push_back(link_part(link));
  return parts;
}

}  // namespace

Offline::Offline(const PlantPtr& plant, Options options)
    : options_(options), rehearsal_(ledger::genesis(plant, 1, true), progress_) {}

void Offline::apply(const client::Changes& changes) {
  std::vector<Event> events;
  std::map<absl::Time, std::vector<client::Change>> later;
  for (const client::Change& change : changes.list) {
    if (!change.waits()) events.push_back(event_of(change));
    if (!change.next) continue;
    absl::Time time;
    CHECK(absl::ParseTime(absl::RFC3339_full, change.next->at, &time, nullptr));
    later[time].push_back({.id = change.id, .spec = change.next->spec, .grants = change.next->grants});
  }
  const bool makes_room = std::exchange(options_.make_room, options_.make_room || changes.make_room);
  changes.atomic || !changes.at.empty() ? apply_whole(events) : play(events, options_.strategy == Strategy::ladders);
  for (const auto& [time, list] : later) {
    events.clear();
    for (const client::Change& change : list) events.push_back(event_of(change));
    apply_whole(events, repair::Rehearsal::instant_ahead(absl::ToUnixMicros(time)));
  }
  options_.make_room = makes_room;
  applying_.clear();
}

Event Offline::event_of(const client::Change& change) {
  applying_[change.spec] = &change;
  Event event;
  event.op = change.spec ? Event::Op::put : Event::Op::retire;
  event.id = change.id;
  event.chain = change.spec;
  return event;
}

ledger::Put Offline::put_of(const Event& event) const {
  ledger::Put put{.spec = event.chain};
  const auto found = applying_.find(event.chain);
  if (found == applying_.end()) return put;
  const client::Change& change = *found->second;
  put.interrupt = change.interrupt;
  if (change.grants.empty()) return put;
  const boost::json::value members = format::parse_reply("{" + change.grants.substr(1) + "}");
  put.suggested.value = format::read_grants(format::Fields(format::Field(members)), *tables().plant, change.spec);
  return put;
}

// The puts of one moment are gathered until an event comes that must not overtake them. Retires of other chains may.
void Offline::play(std::span<const Event> scenario, bool together) {
  std::vector<Event> puts;
  absl::flat_hash_set<std::string_view> ids;
  const auto flush = [&] {
    if (!puts.empty()) puts.size() > 1 ? put_together(puts) : play(puts.front());
    puts.clear();
    ids.clear();
  };
  for (const Event& event : scenario) {
    const bool of_a_chain = event.op == Event::Op::put || event.op == Event::Op::retire;
    if (!puts.empty() && (!of_a_chain || event.at_ms != puts.front().at_ms || ids.contains(event.id))) flush();
    heal_if_due(event.at_ms);
    if (together && event.op == Event::Op::put) {
      puts.push_back(event);
      ids.insert(event.id);
    } else {
      play(event);
    }
  }
  flush();
  heal_if_due(INFINITY);
  while (seats_freed_ > 0) merge();
}

std::size_t Offline::follow(healing::Itinerary itinerary) {
  std::size_t moves = 0;
  while (std::optional<ledger::Decide> wave = itinerary.next_wave(rehearsal_.ledger())) {
    moves += rehearsal_.apply({std::move(*wave)}).statuses.size();
  }
  return moves;
}

void Offline::heal(healing::Scope scope) {
  while (const std::size_t moves =
             follow(healing::plan_healing(rehearsal_.planner(), tables(), scope, progress_).itinerary)) {
    tally_.healed += moves;
    rehearsal_.settle();
  }
}

void Offline::restore(const Event& event) {
  rehearsal_.set_homecoming(true);
  rehearsal_.restore(parts_of(event));
  heal(healing::Scope::homecoming);
  rehearsal_.set_homecoming(false);
  rehearsal_.settle();
  heals_at_ms_ = event.at_ms + static_cast<double>(healing::kWaitToRestore) / kMillisecond;
}

void Offline::heal_if_due(double now_ms) {
  if (!heals_at_ms_ || now_ms < *heals_at_ms_) return;
  heals_at_ms_.reset();
  heal(healing::Scope::all);
}

void Offline::merge() {
  seats_freed_ = follow(healing::plan_merges(rehearsal_.planner(), tables(), progress_));
  tally_.merged += seats_freed_;
}

void Offline::note_change(const ChainPtr& before) {
  if (!before) return;
  const ChainPtr after = rehearsal_.ledger().find(before->id());
  if (healing::frees_a_seat(before.get(), after ? *after : Chain{}) && ++seats_freed_ >= kSeatsBetweenMerges) merge();
}

void Offline::retire(const std::string& id) {
  const ChainPtr before = rehearsal_.ledger().find(id);
  tally_.retired += rehearsal_.apply({ledger::Decide{.steps = {ledger::Retire{id}}}}).refusal ? 0 : 1;
  note_change(before);
}

void Offline::play(const Event& event) {
  switch (event.op) {
    case Event::Op::put:
      return put(put_of(event));
    case Event::Op::retire:
      return retire(event.id);
    case Event::Op::fail:
      return fail(event);
    case Event::Op::skew:
      if (std::abs(event.offset_us) > tables().plant->timing().clock_error_us) fail(event);
      return;
    case Event::Op::cut:
      return cut(event);
    case Event::Op::restore:
      return restore(event);
  }
}

// As the cluster does with a changeover that is not atomic: a draft of the whole, and then each put by itself.
void Offline::put_together(std::span<const Event> events) {
  admission::Request draft{.dry_run = true, .explain = false, .starts_threads = true};
  for (const Event& event : events) draft.decide.steps.emplace_back(put_of(event));
  admission::read_ledger(rehearsal_.ledger(), draft);
  const auto begun = Clock::now();
  admission::plan_request(rehearsal_.planner(), draft, progress_);
  const float share_us = micros_since(begun) / static_cast<float>(events.size());
  std::vector<ledger::Step>& steps = draft.decide.steps;
  std::ranges::stable_sort(steps, {}, admission::turn_of);
  for (ledger::Step& step : steps) put(std::get<ledger::Put>(std::move(step)), share_us);
}

void Offline::put(ledger::Put put, float planning_us) {
  ++tally_.puts;
  const SpecPtr spec = put.spec;
  const ChainPtr before = rehearsal_.ledger().find(spec->id);
  admission::Request request{.decide = {.steps = {std::move(put)}, .plant_version = tables().plant_version}};
  const ledger::Outcome outcome = see_through(request, planning_us);
  if (!request.unchanged.front()) tally_.planning_us.push_back(planning_us);
  if (outcome.refusal) return note_refusal(spec->id, *outcome.refusal);
  ++tally_.admitted;
  note_change(before);
}

// A chain is interrupted by a retire before its put.
void Offline::apply_whole(std::span<const Event> events, std::optional<Instant> at) {
  if (options_.strategy != Strategy::ladders)
    throw InputError("--strategy compares single plans, so it takes no atomic or timed changeover");
  admission::Request request{.decide = {.changeover = true, .plant_version = tables().plant_version, .at = at},
                             .starts_threads = true};
  std::vector<ledger::Step>& steps = request.decide.steps;
  absl::flat_hash_map<std::string_view, Event::Op> last;
  std::vector<ChainPtr> before;
  std::vector<std::string_view> puts;
  std::size_t retires = 0;
  for (const Event& event : events) {
    const auto [earlier, first] = last.try_emplace(event.id, event.op);
    if (!first && (std::exchange(earlier->second, event.op) == Event::Op::put || event.op != Event::Op::put)) {
      throw InputError(
          fmt::format("chain {} comes twice; an atomic changeover names an id once, or retires and then puts it",
                      format::quote(event.id)));
    }
    const ChainPtr chain = first ? rehearsal_.ledger().find(event.id) : nullptr;
    const bool is_listed = chain && chain->state != State::retired;
    const bool interrupts = event.chain && applying_.at(event.chain)->interrupt;
    if (is_listed) before.push_back(chain);
    if (is_listed && (!event.chain || interrupts)) steps.emplace_back(ledger::Retire{event.id});
    retires += is_listed && !event.chain ? 1 : 0;
    if (!event.chain) continue;
    steps.emplace_back(put_of(event));
    puts.push_back(event.id);
  }
  float planning_us = 0;
  const ledger::Outcome outcome = see_through(request, planning_us);
  tally_.puts += puts.size();
  for (const std::string_view id : puts) {
    tally_.planning_us.push_back(planning_us / static_cast<float>(puts.size()));
    if (!outcome.refusal) continue;
    const std::string& culprit = id_of(steps[outcome.refused_step]);
    const std::string why = fmt::format("it is in one atomic changeover with {}", culprit);
    note_refusal(std::string(id), id == culprit ? *outcome.refusal : make_refusal((*outcome.refusal)->reason, why));
  }
  if (outcome.refusal) return;
  tally_.admitted += puts.size();
  if (at) return;
  tally_.retired += retires;
  for (const ChainPtr& chain : before) note_change(chain);
}

ledger::Outcome Offline::see_through(admission::Request& request, float& planning_us) {
  request.make_room = options_.make_room;
  ledger::Outcome outcome = decide(request, planning_us);
  for (std::uint32_t wave = 0; wave < admission::kMostWaves && outcome.nominated.value; ++wave) {
    request.resumes = true;
    outcome = decide(request, planning_us);
  }
  CHECK(!outcome.again);
  return outcome;
}

void Offline::note_refusal(std::string id, RefusalPtr refusal) {
  tally_.refused.push_back({std::move(id), std::move(refusal)});
  if (tally_.refused.size() == kRefusalsOfAFullPlant) tally_.admitted_until_full = tally_.admitted;
}

void Offline::plan_for_comparison(ledger::Put& put) {
  planner::Plan plan = plan_by(options_.strategy, rehearsal_.planner(), *put.spec);
  if (Refusal* refusal = std::get_if<Refusal>(&plan)) {
    put.refusal = std::make_shared<const Refusal>(std::move(*refusal));
  } else {
    put.grants = std::get<std::vector<GrantPtr>>(std::move(plan));
  }
}

ledger::Outcome Offline::decide(admission::Request& request, float& planning_us) {
  planner::Planner& planner = rehearsal_.planner();
  admission::read_ledger(rehearsal_.ledger(), request);
  request.nominated.clear();  // nobody races this planner, so it has not booked them
  const auto begun = Clock::now();
  if (options_.strategy != Strategy::ladders) {
    if (!request.unchanged.front()) plan_for_comparison(std::get<ledger::Put>(request.decide.steps.front()));
    planning_us += micros_since(begun);
    return rehearsal_.apply({request.decide});
  }
  const std::vector<GrantPtr> booked = admission::plan_request(planner, request, progress_);
  if (request.make_room && admission::lacks_room(request) && !admission::resume(request))
    admission::make_room(planner, admission::Holders(tables()), request, progress_);
  planning_us += micros_since(begun);
  // The planner follows the ledger, which is about to hold them.
  for (const GrantPtr& grant : booked) planner.release(*grant);
  if (tally_.refused.size() < kRefusalsOfAFullPlant && admission::lacks_room(request))
    admission::advise(planner, admission::Holders(tables()), request, progress_);
  tally_.moved += std::ranges::count(request.decide.moves, 0, &ledger::Move::wave);
  return rehearsal_.apply({request.decide});
}

void Offline::fail(const Event& event) {
  for (const ChainPtr& hit : rehearsal_.fail(parts_of(event))) {
    if (hit->state != State::displaced) continue;
    ++tally_.displaced;
    tally_.revoked += rehearsal_.ledger().find(hit->id())->state == State::revoked ? 1 : 0;
  }
}

void Offline::cut(const Event& event) {
  ledger::SetHealth set;
  for (const PartIndex part : parts_of(event)) {
    if (!is_silent(tables().health[part].condition))
      set.verdicts.push_back({part, Condition::unreachable, tables().time_us});
  }
  rehearsal_.apply({std::move(set)});
}

}  // namespace hollowmere::offline
