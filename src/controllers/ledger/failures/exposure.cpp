#include "ledger/failures/exposure.h"

#include <algorithm>

#include "model/protection.h"
#include "model/segment.h"

namespace hollowmere::ledger {
namespace {

// The draining grants of one spec, and their fallbacks. One that was stopped before its first release carries nothing.
std::vector<const Holding*> draining_family(const Version& version, Revision generation) {
  std::vector<const Holding*> family;
  for (const Holding& holding : version.grants) {
    if (holding.phase != Phase::draining || holding.generation != generation) continue;
    const bool is_unused = holding.start_us >= holding.stop_us && !holding.is_held;
    if (holding.grant->is_fallback() ? !family.empty() : !is_unused) family.push_back(&holding);
  }
  return family;
}

// The loss of a part that they are not protected against costs all the frames that they have left.
void add_exposure_of_draining(const Tables& tables, const Version& owner, std::vector<const Holding*> family,
                              Version& version) {
  const Holding& old = *family.front();
  // A twin that stays has the same frames.
  for (const Holding& twin : owner.grants) {
    const bool is_twin = twin.twin == old.id || old.twin == twin.id || (old.twin != 0 && old.twin == twin.twin);
    if (!is_twin || twin.phase != Phase::active || twin.grant->is_fallback()) continue;
    const Ranked ranked = rank(tables, owner, twin);
    const auto is_ready = [](const Ranked& fallback) { return fallback.works() && fallback.active(); };
    if (ranked.delivers())
      std::ranges::copy(family_of(tables, owner, std::span(&ranked, 1), is_ready), std::back_inserter(family));
  }
  const Exposure exposure = exposure_of(tables, version, family);
  version.gap_us = std::max(version.gap_us, exposure.gap_us);
  bool loses_the_rest = false;
  for (const PartIndex part : exposure.exposed) {
    if (std::ranges::binary_search(version.exposed, part)) continue;
    if (is_named_by(version.spec->protection, *tables.plant, part) || std::ranges::count(exposure.missing, part) > 0) {
      loses_the_rest = true;
    } else {
      version.exposed.insert(std::ranges::lower_bound(version.exposed, part), part);
    }
  }
  const Micros period_us = Cycles(*old.spec).length_us();
  const Micros rest_us = std::max<Micros>(0, old.stop_us - tables.time_us) + latest_deadline_us(*old.spec);
  if (loses_the_rest) version.gap_us += ceil_div(rest_us, period_us) * period_us;
  version.protection_missing |= version.gap_us > version.spec->survival_us.value_or(INT32_MAX);
}

}  // namespace

void add_exposure(const Tables& tables, const Version& owner, const Roster& roster, bool in_service, Version& version) {
  const auto expose = [&](const std::vector<PartIndex>& parts) {
    std::vector<PartIndex> all;
    std::ranges::set_union(version.exposed, parts, std::back_inserter(all));
    version.exposed = std::move(all);
  };
  // While a running chain waits for a better grant to start, what counts is those that carry it.
  auto carrier = std::ranges::find_if(roster.grants, &Ranked::delivers);
  // They also stay until its fallbacks and its standby have started.
  const auto former = std::find_if(roster.grants.begin() + roster.kept, roster.grants.end(), [&](const Ranked& one) {
    return one.delivers() && one.grade < Grade::carried && one.lacks == roster.grants[0].lacks;
  });
  if (former != roster.grants.end() && !roster.complete()) carrier = former;
  const bool is_moving = in_service && carrier != roster.grants.end() && carrier != roster.grants.begin();
  const std::span<const Ranked> grants = is_moving ? std::span(carrier, roster.grants.end()) : roster.kept_grants();
  if (!roster.works() || grants[0].fallback != nullptr) {
    // Whatever carries it now has nothing behind it.
    version.protection_missing |= is_protected(version);
    if (roster.works()) expose(parts_and_zones_on(*tables.plant, *grants[0].fallback->grant));
    return;
  }
  const auto counts = [&](const Ranked& ranked) {
    const bool is_coming = ranked.holding->phase == Phase::installing;
    return ranked.works() && (ranked.active() || (!in_service && is_coming));
  };
  const Exposure exposure = exposure_of(tables, version, family_of(tables, owner, grants, counts));
  expose(exposure.exposed);
  version.gap_us = std::max(version.gap_us, exposure.gap_us);
  version.protection_missing |= is_protected(version) && !exposure.missing.empty();
  // Nothing stands in for the host to which a device is passing, and its death just before the handover is seen after.
  if (!is_moving) return;
  for (const Stretch& stretch : stretches_of(*tables.plant, *roster.grants[0].holding->grant))
    expose({node_part(stretch.host)});
}

void note_gap_of_draining(const Tables& tables, const Version& owner, Version& version) {
  if (!is_protected(version)) return;
  for (const Holding& holding : owner.grants) {
    if (holding.phase != Phase::draining || owner.over()) continue;
    const std::vector<const Holding*> family = draining_family(owner, holding.generation);
    if (!family.empty() && family.front() == &holding && rank(tables, owner, holding).works())
      add_exposure_of_draining(tables, owner, family, version);
  }
}

}  // namespace hollowmere::ledger
