#include "admission/plan_request.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/core.h>
#include <algorithm>
#include <random>

#include "admission/add_copy.h"
#include "admission/edit.h"
#include "admission/standing_period.h"
#include "admission/together.h"
#include "analysis/suggested.h"
#include "ledger/changes/kept_chains.h"
#include "ledger/failures/drained_hosts.h"
#include "ledger/failures/shared_copies.h"
#include "ledger/grants/state_rules.h"
#include "ledger/requests/conditions.h"
#include "ledger/requests/crowded_out.h"
#include "model/graph.h"
#include "model/hosts.h"
#include "model/protection.h"
#include "planner/grant_search.h"
#include "repair/protect_again.h"

namespace hollowmere::admission {
namespace {

// One request's changes to a planner's bookings.
class Attempt {
 public:
  Attempt(planner::Planner& planner, const Request& request, job_pool::Progress& progress)
      : planner_(planner), request_(request), progress_(progress), own_nominations_(planner, request.nominated) {
    planner_.search().effort().heed(&progress.abandoned);
  }
  ~Attempt() { planner_.search().effort().heed(nullptr); }
  Attempt(const Attempt&) = delete;
  Attempt& operator=(const Attempt&) = delete;

  // False if the put still needs a place.
  bool edit(ledger::Put& put, const ChainPtr& present) {
    if (!present || !plan_edit(planner_, *request_.plant, *present, put) || !book(put.grants)) return false;
    if (put.interrupt) {
      for (const Holding& holding : present->grants) kept_.insert(holding.grant);
    }
    return true;
  }

  bool place(ledger::Put& put) {
    if (!put.grants.empty() && (book(put.grants) || (reuse() && book(put.grants)))) return true;
    planner::PlanOptions options{.is_new_spec = true, .shares = request_.shares, .share = request_.share};
    options.near = put.grants.empty() ? nullptr : put.grants.front();
    if (request_.scatter) options.release_us = random_phase(*put.spec);
    options.explain = !can_reuse() && request_.explain;
    put.grants.clear();
    planner::Plan plan = planner_.plan(*put.spec, options);
    if (std::holds_alternative<Refusal>(plan) && reuse())
      plan = planner_.plan(*put.spec, {.is_new_spec = true, .explain = request_.explain});
    if (Refusal* refusal = std::get_if<Refusal>(&plan)) {
      put.refusal = std::make_shared<const Refusal>(std::move(*refusal));
      return false;
    }
    put.grants = std::move(std::get<Grants>(plan));
    for (const GrantPtr& grant : put.grants) planner_.book(booked_.emplace_back(grant));
    return true;
  }

  bool place_together(const std::vector<ledger::Put*>& puts) {
    std::vector<Applicant> applicants;
    applicants.reserve(puts.size());
    for (ledger::Put* put : puts) applicants.push_back({put->spec, std::exchange(put->grants, {})});
    const std::vector<Applicant> as_given = can_reuse() ? applicants : std::vector<Applicant>();
    const auto is_placed = [](const Applicant& applicant) { return !applicant.grants.empty(); };
    TogetherOptions options{request_.is_all_or_none(), !reused_ && !request_.reusable.empty(), request_.starts_threads};
    plan_together(planner_, applicants, options, progress_);
    if (!std::ranges::all_of(applicants, is_placed) && can_reuse()) {
      for (std::size_t index = 0; index < puts.size(); ++index) {
        release_all(planner_, applicants[index].grants);
        if (!as_given[index].grants.empty()) applicants[index] = as_given[index];
      }
      // Only now: a reusable grant may have drained meanwhile, and a new one that equals it must not be taken for it.
      reuse();
      options.one_order = false;
      plan_together(planner_, applicants, options, progress_);
    }
    for (std::size_t index = 0; index < puts.size(); ++index) {
      puts[index]->grants = applicants[index].grants;
      booked_.insert(booked_.end(), puts[index]->grants.begin(), puts[index]->grants.end());
    }
    // The others are planned once more, now for the reason.
    const auto own_room = reusable_by_chain(request_);
    bool placed = true;
    for (ledger::Put* put : puts) {
      if (put->grants.empty() && !progress_.abandoned) {
        const Unbooked own(planner_, own_room.contains(put->spec->id) ? own_room.at(put->spec->id) : Grants());
        placed &= place(*put);
      }
    }
    return placed;
  }

  // Once all is planned: the reusable grants that do not fit beside the new ones.
  absl::flat_hash_set<GrantPtr> grants_in_the_way() {
    reused_.reset();
    const auto is_overbooked = [&](const Hop& hop) { return planner_.search().bookings().is_overbooked(hop.resource); };
    Grants contested;
    std::ranges::copy_if(request_.reusable, std::back_inserter(contested), [&](const GrantPtr& grant) {
      return !kept_.contains(grant) && std::ranges::any_of(grant->hops, is_overbooked);
    });
    // Some may have drained since the request was read.
    contested = Unbooked(planner_, contested).grants();
    return ledger::crowded_out(planner_, contested, [](const Grant& /*grant*/) { return true; });
  }

  Grants finish(bool keep) {
    if (!keep) release_all(planner_, std::exchange(booked_, {}));
    return std::move(booked_);
  }

 private:
  [[nodiscard]] std::int32_t random_phase(const Spec& spec) const {
    std::mt19937_64 random(*request_.scatter + booked_.size());
    const std::int32_t slot_us = request_.plant->timing().slot_us;
    return static_cast<std::int32_t>(random() % (spec.period_us / slot_us)) * slot_us;
  }

  bool book(const Grants& grants) {
    const bool fits = book_all(planner_, grants);
    if (fits) booked_.insert(booked_.end(), grants.begin(), grants.end());
    return fits;
  }

  [[nodiscard]] bool can_reuse() const { return !reused_ && !request_.reusable.empty() && !request_.reuses_apart(); }

  // Reusing a grant stops its chain without draining, so that is tried last. False if it would free nothing more.
  bool reuse() {
    if (!can_reuse()) return false;
    Grants grants = request_.reusable;
    std::erase_if(grants, [&](const GrantPtr& grant) { return kept_.contains(grant); });
    reused_.emplace(planner_, grants);
    return true;
  }

  planner::Planner& planner_;
  const Request& request_;
  job_pool::Progress& progress_;
  Unbooked own_nominations_;
  std::optional<Unbooked> reused_;
  absl::flat_hash_set<GrantPtr> kept_;  // by edits, and so not reusable after all
  Grants booked_;
};

// Then it needs a new grant, though its slots may do.
bool loads_anew(const Spec& before, const Spec& spec) {
  const auto load = [](const Stage& stage) { return std::tie(stage.program, stage.memory_mb); };
  return before.stages.size() == spec.stages.size() && !std::ranges::equal(before.stages, spec.stages, {}, load, load);
}

// A node may have no memory for both the program that a chain has there and its successor.
RefusalPtr with_way_to_swap(const Refusal& refusal, const Chain& present) {
  if (refusal.reason != Reason::no_room || !refusal.field.ends_with(".memory_mb")) return nullptr;
  for (const Holding& holding : present.grants) {
    for (const ProgramUse& use : holding.grant->programs) {
      if (use.memory_mb == 0 || refusal.part != node_part(use.node)) continue;
      const auto stage = std::ranges::find(holding.spec->stages, use.program,
                                           [](const Stage& one) { return key_of_name(one.program); });
      Refusal advised = refusal;
      advised.message += fmt::format(
          "; {} takes {} MB there. To swap it, change all the chains that use it there in one atomic changeover that "
          "may interrupt them (apply --atomic --interrupt). They are then out until the new program has started",
          stage != holding.spec->stages.end() ? stage->program : "its present program", use.memory_mb);
      return std::make_shared<const Refusal>(std::move(advised));
    }
  }
  return nullptr;
}

void note_exposure(const Plant& plant, Chain& chain) {
  std::vector<const Grant*> grants;
  grants.reserve(chain.grants.size());
  for (const Holding& holding : chain.grants) grants.push_back(holding.grant.get());
  Exposure exposure = exposure_of(plant, *chain.spec, grants);
  chain.exposed = std::move(exposure.exposed);
  expose_hosts(plant, chain);
  chain.gap_us = exposure.gap_us;
}

// For a dry run. The puts of a changeover that is not atomic are decided one by one, so none replaces a change of
// several.
void read_conflicts(const ledger::Ledger& ledger, Request& request) {
  const ledger::Decide& decide = request.decide;
  const auto note = [&](std::size_t first, const std::optional<ledger::Outcome>& conflict) {
    if (conflict && !request.mismatches[first + conflict->refused_step])
      request.mismatches[first + conflict->refused_step] = *conflict->refusal;
  };
  if (decide.changeover) {
    note(0, ledger.conflict_of(decide));
    return note(0, ledger::unmet_condition(ledger, decide));
  }
  for (std::size_t index = 0; index < decide.steps.size(); ++index) {
    if (request.present[index] && request.present[index]->versions)
      note(index, ledger.conflict_of({{decide.steps[index]}}));
  }
}

// For a dry run.
void read_kept_chains(const ledger::Ledger& ledger, Request& request) {
  request.if_interrupted.clear();
  for (const ledger::Wish& wish : ledger::wishes_of(ledger, request.decide)) {
    RefusalPtr& mismatch = request.mismatches[request.if_interrupted.size()];
    if (!mismatch) mismatch = ledger::why_it_cannot_join(ledger, request.decide, wish);
    const ledger::ChangePtr timed = ledger::change_to_join(ledger, request.decide, wish);
    request.if_interrupted.push_back(timed ? ledger::room_is_kept(wish.chain->id(), *timed) : nullptr);
  }
}

// For a dry run.
void read_shared_copies(const ledger::Ledger& ledger, Request& request) {
  for (std::size_t index = 0; const RefusalPtr& refusal : ledger::unsafe_sharing(ledger, request.decide)) {
    if (!request.mismatches[index]) request.mismatches[index] = refusal;
    ++index;
  }
}

// A request that comes back to its nomination, perhaps at another controller, takes the grants that were kept for it.
void read_nominations(const ledger::Ledger& ledger, Request& request) {
  const std::vector<ledger::NominationPtr> nominations = ledger.nominations_of(request.decide);
  request.nominated = ledger::grants_of(nominations);
  for (const GrantPtr& rest : ledger.old_room_for(request.decide)) request.nominated.push_back(rest);
  request.nomination = nominations.empty() ? nullptr : nominations.front();
  if (nominations.empty()) return;
  absl::flat_hash_map<std::string_view, const ledger::Put*> nominees;
  for (const ledger::NominationPtr& nomination : nominations) {
    for (const ledger::Put& put : nomination->puts) nominees.emplace(put.spec->id, &put);
  }
  const auto is_open = [&](const GrantPtr& grant) { return ledger.tables().takes_grant(*grant); };
  for (ledger::Step& step : request.decide.steps) {
    auto* put = std::get_if<ledger::Put>(&step);
    const auto found = nominees.find(ledger::id_of(step));
    if (put == nullptr || found == nominees.end()) continue;
    const ledger::Put& nominee = *found->second;
    if (*nominee.spec == *put->spec && nominee.keeps.empty() && std::ranges::all_of(nominee.grants, is_open))
      put->grants = nominee.grants;
  }
}

bool needs_other_room(const Spec& before, const Spec& spec) {
  return spec.stages != before.stages || sources_of(spec) != sources_of(before);
}

// An edit keeps all of its chain's room, however little of that the new spec needs.
bool could_free_room(const ledger::Put& put, const ChainPtr& present) {
  return put.interrupt && present && needs_other_room(*present->spec, *put.spec);
}

// A revoked chain tries the place that it has lost first. On a full plant no search is sure to find that again, and a
// newer planner may ask for more room than the stored grant has. It is checked like a grant that a client has sent.
void suggest_lost_place(const Plant& plant, const ChainPtr& present, ledger::Put& put) {
  if (!present || present->committed().state != State::revoked || !put.suggested.value.empty()) return;
  const Version& lost = present->committed();
  const auto is_removed = [&](PartIndex part) { return !plant.has_part(part); };
  const auto has_lost_a_part = [&](const GrantPtr& grant) { return any_part(plant, *grant, is_removed); };
  if (!needs_other_room(*lost.spec, *put.spec) && std::ranges::none_of(lost.former_grants, has_lost_a_part))
    put.suggested.value = lost.former_grants;
}

// An edit lets go at once of the standby or the fallbacks that the new spec does not ask for.
bool gives_up_spares(const Spec& before, const Spec& spec) {
  return (before.standby && !spec.standby) || !includes(spec.protection, before.protection);
}

// Whether an abort could bring back the spec that this step replaces: its change has another put, which may have to be
// tried, or takes the place of an open one.
bool may_be_taken_back(const Request& request, std::size_t step) {
  for (std::size_t index = 0; request.decide.changeover && index < request.present.size(); ++index) {
    const ChainPtr& present = request.present[index];
    const bool is_new = std::holds_alternative<ledger::Put>(request.decide.steps[index]) && !request.unchanged[index];
    if (index != step && (is_new || (present && present->immediate() != nullptr))) return true;
  }
  return false;
}

// The slots of the chain's best grant and of those spares that the spec still asks for, if they prove it.
Grants copy_with_fewer_spares(const Request& request, const Spec& spec, const Chain& present) {
  Grants kept;
  for (const Holding& holding : present.grants) {
    if (holding.generation != present.generation || holding.phase == Phase::draining ||
        request.closed.contains(holding.id) || !holding.grant->without.empty())
      continue;
    if (holding.grant->is_fallback() ? spec.protection != Protection::none : kept.empty() || has_twin(spec))
      kept.push_back(holding.grant);
  }
  return analysis::copy_grants(*request.plant, spec, kept);
}

// With `shrinks`, a put that could free room gets new grants, though its present ones would do.
Grants plan_steps(planner::Planner& planner, Request& request, job_pool::Progress& progress, bool shrinks) {
  std::vector<ledger::Step>& steps = request.decide.steps;
  progress.total = steps.size();
  Attempt attempt(planner, request, progress);
  std::vector<ledger::Put*> puts;
  std::optional<planner::Planner> empty;
  for (std::size_t index = 0; index < steps.size(); ++index) {
    ledger::Put* put = std::get_if<ledger::Put>(&steps[index]);
    if (put == nullptr) continue;
    if (request.unchanged[index]) put->grants.clear();
    const ChainPtr& present = request.present[index];
    // The old spec must keep its spares until the commit, so the new one becomes a version of its own beside it.
    const bool spares_stay = present && !present->over() && !request.unchanged[index] &&
                             gives_up_spares(*present->spec, *put->spec) && may_be_taken_back(request, index);
    const bool may_edit = !request.decide.at && !spares_stay && !(shrinks && could_free_room(*put, present));
    if (request.unchanged[index] || (may_edit && attempt.edit(*put, present))) continue;
    if (!std::exchange(put->keeps, {}).empty()) put->grants.clear();
    const Grants suggested = std::exchange(put->suggested.value, {});
    const auto take = [&](Grants copies) {
      if (needs_a_new_pair(*request.plant, *put->spec, present.get(), copies) &&
          repair::can_be_apart(empty ? *empty : empty.emplace(request.plant), *request.plant, *put->spec)) {
        if (present && !present->over()) return;
        // A saved list must fit as it was, so the two move apart later.
        copies[1] = marked_too_close(*copies[1]);
      }
      put->grants = std::move(copies);
    };
    if (put->grants.empty()) take(analysis::accept_suggested(*request.plant, *put->spec, suggested));
    if (put->grants.empty() && spares_stay) take(copy_with_fewer_spares(request, *put->spec, *present));
    if (put->grants.empty() && present &&
        (request.decide.at || present->versions || loads_anew(*present->spec, *put->spec) ||
         changes_real_work(*present->spec, *put->spec)))
      take(analysis::copy_own_grants(*request.plant, *put->spec, *present, request.closed));
    puts.push_back(put);
  }
  const bool placed =
      puts.size() == 1 && !request.reuses_apart() ? attempt.place(*puts.front()) : attempt.place_together(puts);
  for (std::size_t index = 0; !placed && index < steps.size(); ++index) {
    ledger::Put* put = std::get_if<ledger::Put>(&steps[index]);
    if (put == nullptr || !put->refusal || !request.present[index]) continue;
    if (RefusalPtr advised = with_way_to_swap(**put->refusal, *request.present[index])) put->refusal = advised;
  }
  progress.done = steps.size();
  if (request.dry_run) request.reused = attempt.grants_in_the_way();
  return attempt.finish((request.dry_run ? request.stays_booked : placed) && !progress.abandoned);
}

Grants plan_as_given(planner::Planner& planner, Request& request, job_pool::Progress& progress) {
  std::vector<ledger::Step>& steps = request.decide.steps;
  const auto any_could_free_room = [&](bool as_edit) {
    return request.decide.changeover && std::ranges::any_of(steps, [&](const ledger::Step& step) {
             const auto* put = std::get_if<ledger::Put>(&step);
             return put != nullptr && could_free_room(*put, request.present[&step - steps.data()]) &&
                    (!as_edit || !put->keeps.empty());
           });
  };
  if (!any_could_free_room(false)) return plan_steps(planner, request, progress, false);
  const std::vector<ledger::Step> as_given = steps;
  Grants booked = plan_steps(planner, request, progress, false);
  if (ledger::first_refused(request.decide) == nullptr || !any_could_free_room(true)) return booked;
  steps = as_given;
  return plan_steps(planner, request, progress, true);
}

}  // namespace

absl::flat_hash_map<std::string_view, Grants> reusable_by_chain(const Request& request) {
  absl::flat_hash_map<std::string_view, Grants> grants;
  if (!request.reuses_apart()) return grants;
  const absl::flat_hash_set<GrantPtr> reusable(request.reusable.begin(), request.reusable.end());
  for (const ChainPtr& chain : request.present) {
    for (const Holding& holding : chain ? chain->grants : std::span<const Holding>()) {
      if (reusable.contains(holding.grant)) grants[chain->id()].push_back(holding.grant);
    }
  }
  return grants;
}

void read_ledger(const ledger::Ledger& ledger, Request& request) {
  const ledger::Tables& tables = ledger.tables();
  ledger::Decide& decide = request.decide;
  const auto takes = [&](const GrantPtr& grant) { return tables.takes_grant(*grant); };
  const auto is_open = [&](const GrantPtr& grant) {
    return decide.plant_version == tables.plant_version && takes(grant);
  };
  request.present.clear();
  request.mismatches.clear();
  request.closed.clear();
  absl::flat_hash_set<std::string_view> retired;
  for (ledger::Step& step : decide.steps) {
    add_copy_if_needed(ledger, step);
    keep_standing_period(ledger, step);
    const std::string& id = ledger::id_of(step);
    const bool is_put = std::holds_alternative<ledger::Put>(step);
    request.present.push_back(retired.contains(id) ? nullptr : is_put ? ledger.find_live(id) : ledger.find(id));
    if (request.dry_run) {
      RefusalPtr mismatch = drained_host_of(ledger, step);
      if (!mismatch) mismatch = lack_of_a_witness(ledger, step);
      if (!mismatch && request.present.back()) mismatch = harm_to_state(ledger, step, decide.at.has_value());
      if (!mismatch) mismatch = ledger.mismatch(step);
      request.mismatches.push_back(mismatch ? mismatch : ledger.untimely(decide, request.mismatches.size()));
    }
    ledger::Put* put = std::get_if<ledger::Put>(&step);
    if (put == nullptr && decide.changeover) retired.insert(ledger::id_of(step));
    if (put == nullptr) continue;
    if (const ChainPtr& chain = request.present.back(); chain && tables.closed_parts > 0) {
      for (const Holding& holding : chain->grants) {
        if (!takes(holding.grant)) request.closed.insert(holding.id);
      }
    }
    put->refusal.reset();
    put->seen_generation = request.present.back() ? request.present.back()->generation : 0;
    put->saw_it_displaced = request.present.back() && request.present.back()->state == State::displaced;
    if (!std::exchange(put->keeps, {}).empty() || !std::ranges::all_of(put->grants, is_open)) put->grants.clear();
    suggest_lost_place(*tables.plant, request.present.back(), *put);
    if (!std::ranges::all_of(put->suggested.value, takes)) put->suggested.value.clear();
  }
  if (request.dry_run) {
    read_conflicts(ledger, request);
    read_kept_chains(ledger, request);
    read_shared_copies(ledger, request);
  }
  decide.moves.clear();
  read_nominations(ledger, request);
  decide.plant_version = tables.plant_version;
  decide.seen_below = tables.next_grant;
  request.plant = tables.plant;
  request.unchanged = ledger.unchanged(decide);
  request.reusable = ledger.reusable(decide);
}

std::vector<GrantPtr> plan_request(planner::Planner& planner, Request& request, job_pool::Progress& progress) {
  std::vector<ledger::Step>& steps = request.decide.steps;
  for (std::size_t index = 0; index < steps.size(); ++index) {
    if (auto* put = std::get_if<ledger::Put>(&steps[index]);
        put != nullptr && !request.unchanged[index] && put->grants.empty())
      put->spec = with_standing_period(planner, request.plant, put->spec);
  }
  for (;;) {
    Grants booked = plan_as_given(planner, request, progress);
    bool has_other_specs = false;
    for (std::size_t index = 0; index < steps.size(); ++index) {
      if (auto* put = std::get_if<ledger::Put>(&steps[index]))
        has_other_specs |= give_up_impossible_copy(*put, request.present[index].get());
    }
    if (!has_other_specs) return booked;
    release_all(planner, booked);
    for (ledger::Step& step : steps) {
      auto* put = std::get_if<ledger::Put>(&step);
      if (put == nullptr) continue;
      put->refusal.reset();
      if (!std::exchange(put->keeps, {}).empty()) put->grants.clear();
    }
  }
}

void note_draining(planner::Planner& planner, Request& request, job_pool::Progress& progress) {
  request.fits_once_drained = false;
  const ledger::Put* refused = ledger::first_refused(request.decide);
  if (refused == nullptr || (*refused->refusal)->reason == Reason::impossible) return;
  Grants draining;
  for (const ChainPtr& chain : request.present) {
    if (!chain || chain->id() != refused->spec->id) continue;
    for (const Holding& holding : chain->grants) {
      if (holding.phase == Phase::draining) draining.push_back(holding.grant);
    }
  }
  // With room to be made, it may be the moves that they are in the way of.
  request.fits_once_drained = !draining.empty();
  if (draining.empty() || request.make_room) return;
  Request trial = request;
  trial.explain = false;
  for (ledger::Step& step : trial.decide.steps) {
    if (auto* put = std::get_if<ledger::Put>(&step)) put->refusal.reset();
  }
  const Unbooked drained(planner, draining);
  release_all(planner, plan_request(planner, trial, progress));
  request.fits_once_drained = ledger::first_refused(trial.decide) == nullptr;
}

int turn_of(const ledger::Step& drafted) {
  const auto* put = std::get_if<ledger::Put>(&drafted);
  return put == nullptr || !put->grants.empty() || !put->keeps.empty() ? 0 : 10 - put->spec->priority;
}

std::vector<GrantPtr> grants_of(const ledger::Decide& decide) {
  std::vector<GrantPtr> grants;
  for (const ledger::Step& step : decide.steps) {
    if (const auto* put = std::get_if<ledger::Put>(&step))
      grants.insert(grants.end(), put->grants.begin(), put->grants.end());
  }
  for (const ledger::Move& move : decide.moves) grants.insert(grants.end(), move.grants.begin(), move.grants.end());
  return grants;
}

std::vector<Result> preview(const Request& request) {
  std::vector<Result> results;
  for (std::size_t index = 0; index < request.decide.steps.size(); ++index) {
    const auto* put = std::get_if<ledger::Put>(&request.decide.steps[index]);
    Result& result = results.emplace_back(Result{.refusal = request.mismatches[index]});
    if (!result.refusal && put != nullptr && put->refusal) result.refusal = *put->refusal;
    if (result.refusal) continue;
    const ChainPtr& present = request.present[index];
    const bool is_unchanged = present && (put != nullptr ? request.unchanged[index] : present->state == State::retired);
    if (is_unchanged && put != nullptr && !request.decide.at && *present->spec != *put->spec) {
      // It needs no plan, but takes the chain back from an open change.
      result.status = std::make_shared<const Chain>(Chain{present->committed()});
    } else if (is_unchanged) {
      result.status = present;
    } else if (put == nullptr) {
      result.status = std::make_shared<const Chain>(Chain{{present->spec, State::retired}});
    } else {
      result.interrupted =
          put->interrupt && present && std::ranges::any_of(present->grants, [&](const Holding& holding) {
            return holding.phase == Phase::active && !holding.is_held && request.reused.contains(holding.grant);
          });
      if (result.interrupted && request.if_interrupted[index]) {
        result = {.refusal = request.if_interrupted[index]};
        continue;
      }
      Chain planned{{put->spec}};
      for (const GrantId id : put->keeps) {
        planned.state = present->state;
        planned.grants.push_back(*std::ranges::find(present->grants, id, &Holding::id));
        planned.grants.back().spec = put->spec;
        planned.grants.back().generation = planned.generation;
      }
      for (const GrantPtr& grant : put->grants) planned.grants.push_back({.spec = put->spec, .grant = grant});
      if (asks_for_protection(*put->spec)) note_exposure(*request.plant, planned);
      result.status = std::make_shared<const Chain>(std::move(planned));
    }
  }
  return results;
}

}  // namespace hollowmere::admission
