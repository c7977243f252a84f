#include "format/listed_grants.h"

#include "model/pattern.h"
#include "model/walk.h"

namespace hollowmere::format {
namespace {

bool starts_on_time(const Spec& spec, const WalkedHop& job) {
  return job.stage() < spec.stages.size() && spec.stages[job.stage()].min_inputs > 0 && job.hop->seats == 0 &&
         job.runs().size() == 1;
}

}  // namespace

std::vector<Grant> listed_instances(const Grant& grant, const Spec& spec, const Plant& plant) {
  std::vector<Grant> instances = instances_of(grant);
  for (Grant& instance : instances) instance = without_leaps_in_joins(std::move(instance), spec, plant);
  return instances;
}

Grant without_leaps_in_joins(Grant instance, const Spec& spec, const Plant& plant) {
  if (!spec.rate.has_leap_slots()) return instance;
  for (const WalkedHop& job : jobs_of(instance)) {
    if (!starts_on_time(spec, job)) continue;
    const Node& node = plant.nodes()[index_of_resource(job.resource)];
    const auto length = static_cast<std::int32_t>(ceil_div(wcet_on(spec.stages[job.stage()], node), spec.rate.slot_us));
    std::int32_t& count = instance.hops[job.index].runs.front().count;
    if (count > length && count - length <= ceil_div(length, spec.rate.period())) count = length;
  }
  return instance;
}

Grant from_first_listed(const Grant& first, const Spec& spec, const Plant& plant) {
  const Grant exact = without_leaps_in_joins(first, spec, plant);
  Grant grant = from_first_instance(exact, spec.rate);
  for (const WalkedHop& job : jobs_of(exact)) {
    if (starts_on_time(spec, job)) grant.hops[job.index].runs.front().count = job.runs().front().count;
  }
  return grant;
}

}  // namespace hollowmere::format
