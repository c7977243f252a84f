#include "admission/other_plant.h"

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>
#include <boost/json/monotonic_resource.hpp>
#include <boost/json/parse.hpp>
#include <functional>
#include <map>

#include "admission/booking.h"
#include "admission/plan_request.h"
#include "admission/standing_period.h"
#include "admission/together.h"
#include "analysis/suggested.h"
#include "base/error.h"
#include "format/read.h"
#include "format/write.h"
#include "repair/rehearsal.h"

namespace hollowmere::admission {
namespace {

// The chain as the other plant would read it from `get -o json`. Throws InputError if its spec makes no sense there.
Applicant translate(const Chain& chain, const Plant& from, const Plant& to,
                    const analysis::IsExcused& is_excused = nullptr) {
  std::string text;
  format::write_status(text, chain, from);
  boost::json::monotonic_resource storage;
  boost::json::value status = boost::json::parse(text, &storage);
  const bool same_slots =
      from.timing().slot_us == to.timing().slot_us && from.timing().hyperperiod_us == to.timing().hyperperiod_us;
  boost::json::value& spec = status.at("spec");
  // A period must not follow the other plant's default, but a rate's or a trigger's must follow its slots.
  if (!chain.spec->rate) spec.as_object()["period_us"] = chain.spec->period_us;
  if ((chain.spec->rate || chain.spec->trigger) && !same_slots) spec.as_object().erase("period_us");
  Applicant applicant{std::make_shared<const Spec>(format::read_spec(format::Field(spec), to, chain.id(), true))};
  if (!same_slots) return applicant;
  try {
    const format::Fields fields{format::Field(status)};
    applicant.grants =
        analysis::accept_suggested(to, *applicant.spec, format::read_grants(fields, to, applicant.spec), is_excused);
  } catch (const InputError&) {
    applicant.grants.clear();  // a part of its path is gone
  }
  return applicant;
}

// A change of the plant stops no chain for a part that gains a way around. So these are its grants, if all that they
// lack on the other plant is protection against parts that had none.
Grants grants_as_protected_today(const Chain& chain, const Plant& from, const Plant& to) {
  if (chain.grants.empty() || chain.spec->protection == Protection::none) return {};
  const auto had_no_way_around = [&](PartIndex part) {
    return std::ranges::any_of(chain.grants.front().grant->unavoidable, [&](PartIndex old) {
      return is_link_part(old) == is_link_part(part) && is_zone_part(old) == is_zone_part(part) &&
             from.part_id(old) == to.part_id(part);
    });
  };
  return translate(chain, from, to, had_no_way_around).grants;
}

// Leaves each with its grants, or with none and a refusal. `last_resort` gives the grants for one that finds no place.
void admit(repair::Rehearsal& rehearsal, std::vector<Applicant>& applicants, std::vector<Transplant::Refused>& refused,
           job_pool::Progress& progress, const std::function<Grants(std::size_t index)>& last_resort = nullptr) {
  planner::Planner& planner = rehearsal.planner();
  progress.done = 0;
  progress.total = applicants.size();
  for (Applicant& applicant : applicants)
    applicant.spec = with_standing_period(planner, rehearsal.ledger().tables().plant, applicant.spec);
  plan_together(planner, applicants, {}, progress);
  for (std::size_t index = 0; index < applicants.size(); ++index) {
    Applicant& applicant = applicants[index];
    if (applicant.grants.empty() && last_resort) {
      if (Grants grants = last_resort(index); book_all(planner, grants)) applicant.grants = std::move(grants);
    }
    if (!applicant.grants.empty()) continue;
    const bool explains = refused.size() < repair::Rehearsal::kMostExplained && !progress.abandoned;
    const RefusalPtr why =
        explains ? place_or_explain(planner, applicant) : make_refusal(Reason::no_room, "it would find no place");
    if (why) refused.push_back({applicant.spec->id, why});
  }
  // The planner follows the ledger, which is about to hold them.
  for (const Applicant& applicant : applicants) release_all(planner, applicant.grants);
  for (const Applicant& applicant : applicants) {
    if (applicant.grants.empty()) continue;
    const ledger::Put put{.spec = applicant.spec, .grants = applicant.grants};
    const ledger::Outcome outcome =
        rehearsal.apply({ledger::Decide{.steps = {put}, .plant_version = rehearsal.ledger().tables().plant_version}});
    if (outcome.refusal || outcome.again) {
      refused.push_back(
          {applicant.spec->id, outcome.refusal.value_or(make_refusal(Reason::no_room, "it would find no place"))});
    }
  }
}

// Throws InputError as `translate` does.
ledger::Step timed_step_of(const Chain& chain, const Plant& from, const Plant& to) {
  if (!chain.next().spec) return ledger::Retire{chain.id()};
  Chain later{{.spec = *chain.next().spec, .generation = chain.next().generation}};
  std::ranges::copy_if(chain.grants, std::back_inserter(later.grants),
                       [&](const Holding& holding) { return chain.is_upcoming(holding); });
  Applicant applicant = translate(later, from, to);
  ledger::Put put{.spec = applicant.spec};
  put.suggested.value = std::move(applicant.grants);
  return put;
}

// As one changeover, less the steps that it is refused for. Returns the others, with their grants.
std::vector<ledger::Step> reserve(repair::Rehearsal& rehearsal, std::vector<ledger::Step> steps, Micros wall_us,
                                  std::vector<Transplant::Refused>& refused, job_pool::Progress& progress) {
  while (!steps.empty() && !progress.abandoned) {
    Request request{.decide = {.steps = steps,
                               .changeover = true,
                               .plant_version = rehearsal.ledger().tables().plant_version,
                               .at = repair::Rehearsal::instant_ahead(wall_us)},
                    .explain = refused.size() < repair::Rehearsal::kMostExplained};
    read_ledger(rehearsal.ledger(), request);
    release_all(rehearsal.planner(), plan_request(rehearsal.planner(), request, progress));
    const ledger::Outcome outcome = rehearsal.apply({request.decide});
    if (!outcome.refusal) {
      for (std::size_t index = 0; index < steps.size(); ++index) {
        if (auto* put = std::get_if<ledger::Put>(&steps[index]))
          put->grants = std::get<ledger::Put>(request.decide.steps[index]).grants;
      }
      return steps;
    }
    // A refusal that names no step is one of each in turn.
    const auto culprit = steps.begin() + (outcome.refused_step < steps.size() ? outcome.refused_step : 0);
    Refusal why = **outcome.refusal;
    why.message = "at its timed change, " + why.message;
    refused.push_back({id_of(*culprit), std::make_shared<const Refusal>(std::move(why))});
    steps.erase(culprit);
  }
  return {};
}

}  // namespace

Transplant transplant(const ledger::Tables& today, const OtherPlant& other, job_pool::Progress& progress) {
  absl::flat_hash_set<std::string_view> left_out(other.retire.begin(), other.retire.end());
  for (const SpecPtr& spec : other.chains) left_out.insert(spec->id);
  Transplant result;
  std::vector<Applicant> applicants;
  std::vector<ChainPtr> originals;  // of those
  std::map<Micros, std::vector<ledger::Step>> timed;
  for (const ChainPtr& chain : today.sorted_chains()) {
    const bool comes_later = chain->state == State::revoked && chain->timed && chain->next().spec;
    if ((chain->over() && !comes_later) || left_out.contains(chain->id())) continue;
    try {
      std::optional<Applicant> applicant;
      if (!chain->is_waiting() && !comes_later) applicant = translate(*chain, *today.plant, *other.plant);
      if (chain->timed) {
        ledger::Step step = timed_step_of(*chain, *today.plant, *other.plant);
        timed[chain->next().at.wall_us].push_back(std::move(step));
      }
      if (!applicant) continue;
      applicants.push_back(std::move(*applicant));
      originals.push_back(chain);
    } catch (const InputError& error) {
      result.refused.push_back({chain->id(), make_refusal(Reason::impossible, error.what())});
    }
  }

  repair::Rehearsal rehearsal(ledger::genesis(other.plant, 1, true), progress);
  std::vector<Applicant> as_today = applicants;
  admit(rehearsal, applicants, result.refused, progress, [&](std::size_t index) {
    if (!as_today[index].grants.empty()) return Grants();
    return as_today[index].grants = grants_as_protected_today(*originals[index], *today.plant, *other.plant);
  });
  absl::btree_map<std::string, bool> is_moved;
  for (std::size_t index = 0; index < applicants.size(); ++index) {
    if (!applicants[index].grants.empty())
      is_moved[applicants[index].spec->id] = applicants[index].grants != as_today[index].grants;
  }
  absl::flat_hash_set<std::string> placeless;
  for (const Transplant::Refused& one : result.refused) placeless.insert(one.id);
  for (auto& [wall_us, steps] : timed) {
    std::erase_if(steps, [&](const ledger::Step& step) { return placeless.contains(id_of(step)); });
    for (const ledger::Step& step : reserve(rehearsal, std::move(steps), wall_us, result.refused, progress)) {
      const auto* put = std::get_if<ledger::Put>(&step);
      if (put == nullptr) continue;
      const auto is_same = [](const GrantPtr& one, const GrantPtr& other) { return *one == *other; };
      is_moved.try_emplace(put->spec->id, !std::ranges::equal(put->grants, put->suggested.value, is_same));
    }
  }
  for (const Transplant::Refused& one : result.refused) is_moved.erase(one.id);
  for (const auto& [id, moves] : is_moved) {
    if (moves) result.moved.push_back(id);
  }
  result.kept = is_moved.size() - result.moved.size();

  applicants.clear();
  for (const SpecPtr& spec : other.chains) applicants.push_back({spec});
  admit(rehearsal, applicants, result.refused, progress);
  for (const Applicant& applicant : applicants) {
    if (!applicant.grants.empty()) result.added.push_back(applicant.spec->id);
  }
  result.tables = repair::scratch_copy(rehearsal.ledger().tables(), true);
  return result;
}

}  // namespace hollowmere::admission
