#include "admission/standing_period.h"

#include <algorithm>

#include "analysis/pool.h"
#include "format/read_period.h"
#include "model/protection.h"

namespace hollowmere::admission {
namespace {

// A job that is longer than its period needs several lanes.
constexpr std::int32_t kMostLanesForAJob = 8;

bool leaves_period_open(const Spec& spec) { return spec.trigger && !spec.written.has(Written::period); }

}  // namespace

void keep_standing_period(const ledger::Ledger& ledger, ledger::Step& step) {
  ledger::Put* put = std::get_if<ledger::Put>(&step);
  if (put == nullptr || !leaves_period_open(*put->spec)) return;
  const ChainPtr chain = ledger.find_live(put->spec->id);
  if (!chain) return;
  Spec spec = *put->spec;
  spec.written.fields |= Written::period;
  const SpecPtr next = chain->timed ? chain->next().spec.value_or(nullptr) : nullptr;
  for (const SpecPtr& known : {chain->spec, chain->committed().spec, next}) {
    if (!known) continue;
    spec.period_us = known->period_us;
    if (spec.pool) spec.trigger = known->trigger;
    if (spec != *known) continue;
    if (spec.period_us != put->spec->period_us) put->grants.clear();
    put->spec = std::make_shared<const Spec>(std::move(spec));
    return;
  }
}

SpecPtr with_standing_period(planner::Planner& planner, const PlantPtr& plant, const SpecPtr& given) {
  if (!leaves_period_open(*given)) return given;
  Spec spec = *given;
  spec.written.fields |= Written::period;
  spec.books_headers.value = spec.attached;
  std::optional<planner::Planner> empty;
  const auto fits = [&] {
    if (spec.pool && !analysis::derive_trigger(spec)) return false;
    if (!asks_for_protection(spec)) return planner.fits_when_empty(spec);
    return !std::holds_alternative<Refusal>((empty ? *empty : empty.emplace(plant)).plan(spec, {.explain = false}));
  };
  const Timing& timing = plant->timing();
  std::int32_t job_us = timing.slot_us;
  for (const Stage& stage : spec.stages) job_us = std::max(job_us, stage.wcet_us);
  // If none fits, the refusal is most telling with the shortest that has room for each job.
  for (std::int32_t shortest_us = spec.period_us; !fits();) {
    if (spec.period_us >= job_us) shortest_us = spec.period_us;
    const bool is_last = spec.period_us <= std::max(timing.slot_us, job_us / kMostLanesForAJob);
    spec.period_us = is_last ? shortest_us : format::period_up_to(timing, spec.period_us - 1);
    if (is_last) break;
  }
  if (spec.pool && !analysis::derive_trigger(spec))
    std::tie(spec.period_us, spec.trigger) = std::tie(given->period_us, given->trigger);
  spec.books_headers.value = false;
  return std::make_shared<const Spec>(std::move(spec));
}

}  // namespace hollowmere::admission
