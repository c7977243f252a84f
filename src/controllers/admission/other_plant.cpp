#include "admission/other_plant.h"

#include <absl/container/flat_hash_set.h>
#include <boost/json/monotonic_resource.hpp>
#include <boost/json/parse.hpp>

#include "admission/together.h"
#include "analysis/suggested.h"
#include "base/check.h"
#include "base/error.h"
#include "format/read.h"
#include "format/write.h"
#include "repair/rehearsal.h"

namespace hollowmere::admission {
namespace {

// The chain as the other plant would read it from `get -o json`. Throws InputError if its spec makes no sense there.
Applicant translate(const Chain& chain, const Plant& from, const Plant& to) {
  std::string text;
  format::write_status(text, chain, from);
  boost::json::monotonic_resource storage;
  boost::json::value status = boost::json::parse(text, &storage);
  const bool same_slots =
      from.timing().slot_us == to.timing().slot_us && from.timing().hyperperiod_us == to.timing().hyperperiod_us;
  boost::json::value& spec = status.at("spec");
  // A period must not follow the other plant's default, but a rate's pattern must follow its slots.
  if (!chain.spec->rate) spec.as_object()["period_us"] = chain.spec->period_us;
  if (chain.spec->rate && !same_slots) spec.as_object().erase("period_us");
  Applicant applicant{std::make_shared<const Spec>(format::read_spec(format::Field(spec), to, chain.id(), true))};
  if (!same_slots) return applicant;
  try {
    const format::Fields fields{format::Field(status)};
    applicant.grants = analysis::accept_suggested(to, *applicant.spec, format::read_grants(fields, to, applicant.spec));
  } catch (const InputError&) {
    applicant.grants.clear();  // a part of its path is gone
  }
  return applicant;
}

// Leaves each with its grants, or with none and a refusal.
void admit(repair::Rehearsal& rehearsal, std::vector<Applicant>& applicants, std::vector<Transplant::Refused>& refused,
           job_pool::Progress& progress) {
  planner::Planner& planner = rehearsal.planner();
  progress.done = 0;
  progress.total = applicants.size();
  plan_together(planner, applicants, {}, progress);
  for (Applicant& applicant : applicants) {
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
    CHECK(!outcome.refusal && !outcome.again);
  }
}

// As its timed change will leave it, if that is a put.
ChainPtr after_its_change(const ChainPtr& chain) {
  if (!chain->timed) return chain;
  if (!chain->next().spec) return nullptr;
  Chain later{.spec = *chain->next().spec, .generation = chain->next().generation};
  std::ranges::copy_if(chain->grants, std::back_inserter(later.grants),
                       [&](const Holding& holding) { return chain->is_upcoming(holding); });
  return std::make_shared<const Chain>(std::move(later));
}

Transplant transplant_all(const ledger::Tables& today, std::span<const ChainPtr> chains, const OtherPlant& other,
                          job_pool::Progress& progress) {
  absl::flat_hash_set<std::string_view> left_out(other.retire.begin(), other.retire.end());
  for (const SpecPtr& spec : other.chains) left_out.insert(spec->id);
  Transplant result;
  std::vector<Applicant> applicants;
  for (const ChainPtr& chain : chains) {
    if (!chain || chain->over() || left_out.contains(chain->id())) continue;
    try {
      applicants.push_back(translate(*chain, *today.plant, *other.plant));
    } catch (const InputError& error) {
      result.refused.push_back({chain->id(), make_refusal(Reason::impossible, error.what())});
    }
  }

  repair::Rehearsal rehearsal(ledger::genesis(other.plant, 1, true), progress);
  const std::vector<Applicant> as_today = applicants;
  admit(rehearsal, applicants, result.refused, progress);
  for (std::size_t index = 0; index < applicants.size(); ++index) {
    if (applicants[index].grants.empty()) continue;
    if (applicants[index].grants == as_today[index].grants) {
      ++result.kept;
    } else {
      result.moved.push_back(applicants[index].spec->id);
    }
  }

  applicants.clear();
  for (const SpecPtr& spec : other.chains) applicants.push_back({spec});
  admit(rehearsal, applicants, result.refused, progress);
  for (const Applicant& applicant : applicants) {
    if (!applicant.grants.empty()) result.added.push_back(applicant.spec->id);
  }
  result.tables = repair::scratch_copy(rehearsal.ledger().tables(), true);
  return result;
}

}  // namespace

Transplant transplant(const ledger::Tables& today, const OtherPlant& other, job_pool::Progress& progress) {
  std::vector<ChainPtr> chains = today.sorted_chains();
  Transplant result = transplant_all(today, chains, other, progress);
  if (std::ranges::none_of(chains, [](const ChainPtr& chain) { return chain->timed && chain->next().spec; }))
    return result;
  std::ranges::transform(chains, chains.begin(), after_its_change);
  for (const auto& [id, why] : transplant_all(today, chains, other, progress).refused) {
    if (std::ranges::count(result.refused, id, &Transplant::Refused::id) > 0) continue;
    Refusal later = *why;
    later.message = "after the timed changes, " + later.message;
    result.refused.push_back({id, std::make_shared<const Refusal>(std::move(later))});
    if (std::erase(result.moved, id) + std::erase(result.added, id) == 0 && result.kept > 0) --result.kept;
  }
  return result;
}

}  // namespace hollowmere::admission
