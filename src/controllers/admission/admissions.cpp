#include "admission/admissions.h"

#include <algorithm>

#include "admission/conditions.h"
#include "admission/make_room.h"
#include "admission/weight.h"
#include "base/codec.h"
#include "ledger/internal_error.h"
#include "ledger/requests/conditions.h"
#include "model/timers.h"

namespace hollowmere::admission {
namespace {

using ledger::CommitResult;
using ledger::Decide;
using ledger::Put;

constexpr std::size_t kStartsAtOnce = 512;
// With more requests here than this, the other controllers probably have some too.
constexpr std::size_t kCrowd = 4;
// For all controllers together. Whatever is proposed is applied before any later repair, so a flood has to wait here
// instead. This many are some tens of milliseconds of work.
constexpr std::size_t kMostProposed = 1'536;
// Every planner reaches for the same best gap, and the leader's gets there first. A request that has lost so many races
// looks at a random phase instead, where nobody else is looking.
constexpr int kRacesBeforeScatter = 3;
constexpr int kMostRaces = 32;
// In a flood some plan lapses during every search, so each refusal would take the planners from the other requests
// again and again. It is planned anew only so often, and only while this controller has no more than so many requests.
constexpr int kMostSecondLooks = 16;
constexpr std::size_t kFlood = 64;
// A repair, or a failure, can spoil the room that was made.
constexpr std::size_t kMostNominations = 3 * std::size_t{kMostWaves};
// For the end of an open change that the request does not replace.
constexpr Micros kWaitForChange = kSecond;
constexpr Micros kWaitForFrames = timers::kMaxLag.count() + 10 * kMillisecond;

bool is_put(const ledger::Step& step) { return std::holds_alternative<Put>(step); }
std::size_t count_puts(const Decide& decide) { return std::ranges::count_if(decide.steps, is_put); }

Queue::Kind kind_of(const Write& write, std::size_t puts) {
  return write.bulk ? Queue::bulk : puts > 0 ? Queue::with_puts : Queue::without_puts;
}

// Its own moves have taken the ledger past the revision that it named.
void hold_to_present_specs(Decide& decide, const ledger::Ledger& ledger) {
  const std::optional<Revision> revision = std::exchange(decide.if_ledger, std::nullopt);
  if (!revision) return;
  for (ledger::Step& step : decide.steps) require_spec_as_of(*revision, ledger.find(id_of(step)), step);
}

}  // namespace

void Admissions::turn_away(RequestId id, std::string why) {
  context_.answer(id, {make_refusal(Reason::busy, std::move(why))});
}

void Admissions::add(RequestId id, Write write) {
  Decide* const decide = std::get_if<Decide>(&write.command.action);
  // Upkeep and tokens are rare, and may be what ends the overload.
  const bool is_upkeep = decide == nullptr;
  const std::size_t puts = is_upkeep ? 0 : count_puts(*decide);
  if (!is_upkeep && !write.bulk) {
    if (ready_.room(kind_of(write, puts)) <= 0) return turn_away(id, kTooFast);
    if (write.make_room && pool_.background_wait() > Queue::kLongestWait)
      return turn_away(id, "too many requests are waiting for room to be made; try again");
  }
  ready_.push(id, kind_of(write, puts), is_upkeep);
  std::shared_ptr<Request> request;
  if (puts > 0 || (!is_upkeep && write.dry_run))
    request = std::make_shared<Request>(Request{.decide = std::move(*decide),
                                                .dry_run = write.dry_run,
                                                .make_room = write.make_room,
                                                .explain = !write.draft,
                                                .stays_booked = write.draft,
                                                .starts_threads = true});
  const Iterator entry = by_id_[id] = pending_.try_emplace(pending_.end(), id, std::move(write), puts, context_.now());
  entry->second.request = std::move(request);
}

Admissions::Iterator Admissions::find(RequestId id) {
  const auto found = by_id_.find(id);
  return found == by_id_.end() ? pending_.end() : found->second;
}

void Admissions::forget(Iterator entry) {
  by_id_.erase(entry->first);
  pending_.erase(entry);
}

void Admissions::requeue(Iterator entry) {
  entry->second.enter(RequestState::queued);
  ready_.push(entry->first, kind_of(entry->second.write, entry->second.puts), true);
}

void Admissions::defer(Iterator entry, Deferral deferral) {
  entry->second.enter(RequestState::deferred);
  deferred_.emplace_back(entry->first, deferral);
}

bool Admissions::has_work() const {
  return !ready_.empty() && context_.serving() && proposed_ * members_ < kMostProposed &&
         pool_.free_thread(job_pool::Lane::admission);
}

void Admissions::work() {
  advisor_.expire();
  settle_refusals();
  if (context_.is_alarmed()) alarmed_at_ = context_.now();
  for (std::size_t started = 0; started < kStartsAtOnce && has_work(); ++started) {
    if (const auto entry = find(ready_.pop()); entry != pending_.end()) start(entry);
  }
}

void Admissions::start(Iterator entry) {
  auto& [id, pending] = *entry;
  if (!pending.planned && pending.write.client_left && *pending.write.client_left)
    return finish(entry, {make_refusal(Reason::busy, "the client closed its connection while the request waited")});
  if (pending.write.objection) return refuse(entry, pending.write.objection);
  if (waits_for_moves(pending) || waits_for_change(pending)) return defer(entry);
  if (pending.request) return plan(entry);
  if (!pending.moved.empty())
    return finish(entry, {.revision = context_.ledger().tables().revision, .moved = std::move(pending.moved)});
  if (const auto* retires = std::get_if<Decide>(&pending.write.command.action)) {
    if (RefusalPtr refusal = excess_weight_of(context_.ledger(), *retires)) return refuse(entry, std::move(refusal));
  }
  if (auto* change = std::get_if<ledger::SetPlant>(&pending.write.command.action)) {
    // A new plant can stall the controllers, which puts verdicts off as well as repairs. It may be what ends a run of
    // failures, so its wait is bounded.
    if ((plant_changes_.would_delay_repairs(context_.plant_now()) || context_.is_alarmed()) &&
        context_.now() < pending.since + micros(timers::kPromise))
      return defer(entry, {context_.now()});
    if (plant_changes_.has(id)) {
      if (plant_changes_.awaits_agents(id, context_)) return defer(entry, {context_.now()});
      plant_changes_.end(id, context_.ledger(), *change);
    } else if (plant_changes_.begin(id, context_.ledger(), *change)) {
      return defer(entry, {context_.now() + kWaitForFrames});
    }
  }
  propose(entry, pending.write.command, nullptr);
}

void Admissions::refuse(Iterator entry, RefusalPtr refusal) {
  const ledger::Command& asked = entry->second.write.command;
  if (!asked.claim) return finish(entry, {std::move(refusal)});
  propose(entry, {ledger::Refuse{refusal}, asked.claim, asked.author, asked.token}, nullptr);
}

void Admissions::note_moves(Pending& pending, const std::vector<std::string>& ids) {
  for (const std::string& id : ids) {
    const ChainPtr chain = context_.ledger().find(id);
    if (chain)
      pending.moving_until = std::max(pending.moving_until, context_.now() + ledger::longest_move(*chain->spec));
  }
  pending.moving = ids;
  std::ranges::sort(pending.moving);
  std::vector<std::string> moved;
  std::ranges::set_union(pending.moved, pending.moving, std::back_inserter(moved));
  pending.moved = std::move(moved);
}

// The ledger says which chains are making room, so a retry at another controller waits for the same ones.
bool Admissions::waits_for_moves(Pending& pending) {
  const ledger::Ledger& ledger = context_.ledger();
  if (pending.request && pending.write.make_room && !pending.write.dry_run) {
    for (const ledger::NominationPtr& nomination : ledger.nominations_of(pending.request->decide)) {
      if (std::ranges::count(pending.nominations, nomination) == 0)
        note_moves(pending, pending.nominations.emplace_back(nomination)->moved);
    }
  }
  for (; !pending.moving.empty(); pending.moving.pop_back()) {
    pending.since = context_.now();
    const ChainPtr chain = ledger.find(pending.moving.back());
    if (!chain || !ledger::is_changing(*chain) || context_.now() >= pending.moving_until) continue;
    // A model may load for longer than a client waits with no sign of progress.
    if (pending.write.progress) ++pending.write.progress->looks_at_moves;
    return true;
  }
  return false;
}

// Most changes are over in a moment, which spares the request a refusal and gives their old room back. After that the
// ledger decides. The time does not run while a change's end may be held up, as after the controllers' own outage.
bool Admissions::waits_for_change(Pending& pending) const {
  if (!pending.request || pending.write.dry_run || !context_.ledger().change_in_the_way(pending.request->decide))
    return false;
  pending.blocked_since = std::min(pending.blocked_since, context_.now());
  return context_.now() < std::max(pending.blocked_since, alarmed_at_) + kWaitForChange;
}

void Admissions::plan(Iterator entry) {
  const ledger::Ledger& ledger = context_.ledger();
  Pending& pending = entry->second;
  Request& request = *pending.request;
  if (const PlantPtr& read = pending.write.read_against; read && read != ledger.tables().plant && pending.moved.empty())
    return finish(entry,
                  {std::make_shared<const Refusal>(Refusal{.reason = Reason::stale_revision, .field = kReadAgain})});
  if (request.decide.if_ledger && ledger.tables().is_past_its_condition(pending.write.command.claim))
    hold_to_present_specs(request.decide, ledger);
  ++counters_.plans;
  nominated_.follow(ledger.tables());  // any report can end a change, and so free its old room
  read_ledger(ledger, request);
  request.decide.basis = pending.caught_up ? std::nullopt : std::optional(ledger.tables().openings);
  if (pending.puts == 1 && (pending_.size() > kCrowd || pending.races > 0)) {
    request.shares = members_;
    request.share = self_;
  }
  if (pending.races >= kRacesBeforeScatter) request.scatter = (counters_.plans * members_) + self_;

  if (pending.nominations.size() >= kMostNominations) request.make_room = false;

  // Most requests fit, so only one that has not gets a view, which is not free. A long dry run gives its own advice.
  job_pool::Job job{.size = pending.lacked_room ? pending.puts * kPlansToMakeRoom : pending.puts,
                    .wants_view = request.explain && pending.is_long() && (request.make_room || request.dry_run)};
  if (!pending.is_long()) {
    const auto put = std::ranges::find_if(request.decide.steps, is_put);
    const auto zone = pending.puts > 0 ? ledger.plant().zone_of(std::get<Put>(*put).spec->source) : 0;
    job.lane = job_pool::Lane::admission;
    // Chains from one zone compete for the same slots, so they go to one thread, which sees its own plans.
    job.thread = pool_.free_thread(job.lane, zone);
  }
  const auto previewed =
      request.dry_run ? std::make_shared<Answer>(Answer{.revision = ledger.tables().revision}) : nullptr;
  const ledger::Command& asked = pending.write.command;
  pending.planned = std::make_shared<ledger::Command>(ledger::Command{{}, asked.claim, asked.author, asked.token});
  job.work = [request = pending.request, planned = pending.planned, previewed](job_pool::Workspace& workspace) {
    job_pool::Grants booked = workspace.view
                                  ? plan_among_chains(workspace.planner, *workspace.view, *request, workspace.progress)
                                  : plan_request(workspace.planner, *request, workspace.progress);
    if (workspace.progress.abandoned) return booked;
    if (!previewed) {
      note_draining(workspace.planner, *request, workspace.progress);
      planned->action = request->decide;
      planned->encoded.value = encode(*planned);
      return booked;
    }
    if (request->explain) {
      previewed->results = preview(*request);
    } else {
      previewed->draft = {request, &request->decide};
      for (GrantPtr& grant : std::exchange(booked, {})) workspace.foreseen->push_back({std::move(grant), true});
    }
    for (const ledger::Move& move : request->decide.moves) previewed->moved.push_back(move.id);
    std::ranges::sort(previewed->moved);
    return booked;
  };
  job.done = [this, id = entry->first, previewed](job_pool::Hold hold) { on_planned(id, std::move(hold), previewed); };
  job.failed = [this, id = entry->first] {
    if (const auto failed = find(id); failed != pending_.end()) finish(failed, {ledger::internal_error()});
  };
  pending.enter(RequestState::planning);
  pending.lapsed_before = pool_.plans_lapsed();
  pending.job = pool_.submit(std::move(job));
}

void Admissions::on_planned(RequestId id, job_pool::Hold hold, const std::shared_ptr<Answer>& previewed) {
  const auto entry = find(id);
  if (entry == pending_.end()) return;
  Pending& pending = entry->second;
  pending.plans_seen = pool_.plans_held();
  if (pending.is_long()) pending.since = context_.now();
  if (!hold || (previewed == nullptr && !context_.serving())) return requeue(entry);
  const Decide& decide = pending.request->decide;
  if (RefusalPtr refusal = excess_weight_of(context_.ledger(), decide))
    return previewed != nullptr ? finish(entry, {std::move(refusal)}) : refuse(entry, std::move(refusal));
  if (previewed == nullptr) {
    if (context_.ledger().must_wait(decide) || waits_for_change(pending)) return defer(entry);
    // A retry may have been refused for the room that its own first attempt holds.
    if (ledger::first_refused(decide) != nullptr && is_key_proposed(pending)) return defer(entry);
    if (const auto deferral = deferrals_.of(*pending.request, pending.arrived)) return defer(entry, *deferral);
  }
  if (const Request& request = *pending.request; request.explain && lacks_room(request)) {
    if (request.make_room && !pending.is_long()) {
      pending.lacked_room = true;
      return requeue(entry);
    }
    if (!request.make_room && !(request.dry_run && pending.is_long())) {
      pending.enter(RequestState::advising);
      return advisor_.ask(request, [this, id, hold, previewed](const std::vector<Result>& advised) {
        go_on(id, hold, previewed.get(), advised);
      });
    }
  }
  go_on(id, std::move(hold), previewed.get(), {});
}

// The advice goes into the log, since a key must give the same answer each time.
void Admissions::go_on(RequestId id, job_pool::Hold hold, Answer* previewed, const std::vector<Result>& advised) {
  const auto entry = find(id);
  if (entry == pending_.end()) return;
  Pending& pending = entry->second;
  if (previewed != nullptr) {
    for (std::size_t step = 0; step < advised.size(); ++step)
      previewed->results[step].refusal = with_advice(previewed->results[step].refusal, advised[step]);
    return finish(entry, std::move(*previewed));
  }
  auto& decide = std::get<Decide>(pending.planned->action);
  if (deferrals_.is_near_an_alarm(decide)) return defer(entry, {.outlasts_alarm = true});
  if (!pending.is_long() && right_of_way_.must_yield(pending.request->decide, context_.now())) return defer(entry);
  for (std::size_t step = 0; step < advised.size(); ++step) {
    Put* put = std::get_if<Put>(&decide.steps[step]);
    if (put != nullptr && put->refusal) put->refusal = with_advice(*put->refusal, advised[step]);
    pending.planned->encoded.value.clear();
  }
  if (!lacks_room(*pending.request) || pending.is_long() || pending.second_looks == kMostSecondLooks ||
      pending_.size() > kFlood)
    return propose(entry, std::move(*pending.planned), std::move(hold));
  pending.enter(RequestState::unsure);
  unsure_.push_back(id);
}

// The planner has kept off the room of plans that were on their way. If one of them is not booked, that room may be
// free.
void Admissions::settle_refusals() {
  std::erase_if(unsure_, [&](RequestId id) {
    const auto entry = find(id);
    if (entry == pending_.end()) return true;
    Pending& pending = entry->second;
    if (!pool_.has_let_go_of(pending.plans_seen)) return false;
    if (pool_.plans_lapsed() == pending.lapsed_before) {
      propose(entry, std::move(*pending.planned), nullptr);
    } else {
      ++pending.second_looks;
      requeue(entry);
    }
    return true;
  });
}

bool Admissions::is_key_proposed(const Pending& pending) const {
  const std::optional<ledger::Claim>& own = pending.write.command.claim;
  return own && std::ranges::any_of(pending_, [&](const auto& other) {
           const std::optional<ledger::Claim>& claim = other.second.write.command.claim;
           return other.second.state() == RequestState::proposed && claim && claim->key_low == own->key_low &&
                  claim->key_high == own->key_high;
         });
}

void Admissions::propose(Iterator entry, ledger::Command command, job_pool::Hold hold) {
  if (const auto& replaced = entry->second.write.token_replaced; replaced && *replaced) {
    return finish(entry, {.refusal = make_refusal(Reason::unauthorized, "this token is revoked"),
                          .moved = std::move(entry->second.moved)});
  }
  ++proposed_;
  entry->second.enter(RequestState::proposed);
  log_.propose(std::move(command), [this, id = entry->first, hold = std::move(hold)](CommitResult result) {
    on_committed(id, std::move(result));
  });
}

void Admissions::on_committed(RequestId id, CommitResult result) {
  --proposed_;
  const auto entry = find(id);
  if (entry == pending_.end()) return;
  Pending& pending = entry->second;
  if (result.kind == CommitResult::unknown) {
    // Its first attempt may still be on its way, so no other answer would be safe.
    return finish(entry,
                  {make_refusal(Reason::timed_out,
                                "this controller fell behind; the outcome is unknown, so retry with the same key")});
  }
  if (const auto& refusal = result.outcome.refusal;
      refusal && (*refusal)->reason == Reason::key_reused && pending.write.former_claim) {
    pending.write.command.claim = std::exchange(pending.write.former_claim, std::nullopt);
    return requeue(entry);
  }
  if (result.kind == CommitResult::applied) {
    if (!result.outcome.again || result.outcome.refusal) return answer(entry, std::move(result.outcome));
    pending.caught_up = true;
    if (pending.request) pending.request->resumes = result.outcome.nominated.value;
    if (result.outcome.nominated.value) {
      hold_to_present_specs(pending.request->decide, context_.ledger());
      return requeue(entry);
    }
    if (result.outcome.waits) return defer(entry);
    ++counters_.lost_races;
    if (++pending.races > kMostRaces)
      return finish(entry, {make_refusal(Reason::busy, "other requests kept taking the same slots; try again")});
  } else if (pending.is_long() && ++pending.races > kMostRaces) {
    // Each plan starts its time limit again, so nothing else would end it.
    return finish(entry,
                  {make_refusal(Reason::timed_out, "the leader never got it; send it there, with the same key")});
  }
  requeue(entry);
}

void Admissions::answer(Iterator entry, ledger::Outcome outcome) {
  Pending& pending = entry->second;
  Answer answer{outcome.refusal.value_or(nullptr), outcome.revision, outcome.repeated.value};
  const Decide* decide =
      pending.request ? &pending.request->decide : std::get_if<Decide>(&pending.write.command.action);
  if (decide != nullptr && decide->steps.empty() && !outcome.statuses.empty()) {
    std::vector<std::string> ids;
    ids.reserve(outcome.statuses.size());
    for (const ChainPtr& status : outcome.statuses) ids.push_back(status->id());
    note_moves(pending, ids);
    return requeue(entry);
  }
  answer.moved = std::move(pending.moved);
  if (decide != nullptr) answer.results.resize(decide->steps.size());
  if (answer.refusal && outcome.refused_step < answer.results.size())
    answer.results[outcome.refused_step].refusal = answer.refusal;
  answer.changes = std::move(outcome.changes);
  for (std::size_t step = 0; step < outcome.statuses.size() && step < answer.results.size(); ++step) {
    Result& result = answer.results[step];
    result.status = std::move(outcome.statuses[step]);
    result.change = answer.changes.empty() ? 0 : answer.changes.front();
    const Candidate* candidate = result.status->immediate();
    result.interrupted =
        candidate != nullptr && candidate->change == result.change && candidate->kind == Candidate::interruption;
  }
  if (!pending.write.wait_running) return finish(entry, std::move(answer));
  starts_.hold(entry->first, std::move(answer), pending.since, decide != nullptr && decide->changeover);
  forget(entry);
}

void Admissions::finish(Iterator entry, Answer answer) {
  if (entry->second.job) entry->second.job->abandoned = true;
  plant_changes_.forget(entry->first);
  context_.answer(entry->first, std::move(answer));
  forget(entry);
}

void Admissions::on_applied(const ledger::RareEffects& effects) {
  nominated_.follow(context_.ledger().tables());
  right_of_way_.on_applied(effects, context_.now());
}

void Admissions::on_change(const ChainPtr& chain) {
  plant_changes_.on_change(context_.ledger(), *chain);
  starts_.on_change(chain);
}

void Admissions::on_new_ledger() {
  nominated_.forget();
  nominated_.follow(context_.ledger().tables());
  plant_changes_.spoil_all();
  deferrals_.on_new_ledger();
  starts_.recheck();
}

void Admissions::tend() {
  ready_.measure(context_.now(), context_.serving());
  if (context_.serving()) nominated_.follow(context_.ledger().tables());
  std::erase_if(deferred_, [&](const auto& deferred) {
    const auto entry = find(deferred.first);
    if (entry != pending_.end() && !deferrals_.is_over(deferred.second, entry->second.request.get())) return false;
    if (entry != pending_.end()) requeue(entry);
    return true;
  });
  for (auto next = pending_.begin(); next != pending_.end();) {
    const auto entry = next++;
    const Pending& pending = entry->second;
    if (pending.state() == RequestState::planning && pending.is_long()) {
      watch_long_job(entry);
    } else if (RefusalPtr refusal = context_.overdue(pending.since)) {
      finish(entry, {std::move(refusal)});
    }
  }
  starts_.expire();
  if (!context_.serving()) ready_.erase_if([&](RequestId id) { return !by_id_.contains(id); });
}

// It has no time limit, since its search has one. It ends early only if its client has gone.
void Admissions::watch_long_job(Iterator entry) {
  const Pending& pending = entry->second;
  const job_pool::ProgressPtr& shown = pending.write.progress;
  if (!shown || pending.write.bulk) return;  // the steps of a changeover are counted by their call
  shown->total = pending.request->present.size();
  shown->done = pending.job->done.load();
  if (shown->abandoned) finish(entry, {make_refusal(Reason::busy, "the request was given up before it was planned")});
}

}  // namespace hollowmere::admission
