#pragma once

// The life of one version of a chain. Commands end it by the events below, and `settle` moves it among the three states
// in which it is in force, by its grants and the health of their paths. Nothing else sets a state.
//
//     ┌──────────────── in force ────────────────┐
//     │ admitted ◄──► running ◄──► displaced     │ ── revoke ──► revoked
//     └──────────────────────────────────────────┘ ── retire ──► retired
//
// None of this knows of changes. ledger/draft.h puts a chain's versions together.

#include <string>

#include "ledger/tables.h"
#include "model/remnant.h"
#include "model/timers.h"

namespace hollowmere::ledger {

enum class LifeEvent : std::uint8_t { revoke, retire };

// `why` is for a revocation. The grants of a version that is retired must drain.
void undergo(Version& version, LifeEvent event, RefusalPtr why = nullptr);

// No result can flow, since it lacks a source's or a sink's program.
inline bool is_idle(const Version& version) { return version.source_missing || version.sink_missing; }
inline bool is_in_service(const Version& version) { return version.has_run && !is_idle(version); }

// Empty if it was a whole part that failed.
std::string program_of(const Spec& spec, const Displacement& failure);
// Such as "link up-3".
std::string describe(const Plant& plant, const Spec& spec, const Displacement& failure);

// Whether the agents may be sending the version's frames over this fallback.
bool is_carrying(const Tables& tables, const Version& version, const Holding& fallback);

// When a draining grant's last instance has passed its deadline. Never while a source may still send on it.
inline Micros drained_at(const Holding& holding) {
  if (holding.stopped_us == kNever) return kNever;
  const Micros last_us = std::max(holding.stop_us, holding.stopped_us);
  // Only a candidate has sent nothing before its term. A version that an abort has brought back ran until a moment ago.
  return holding.is_candidate && last_us < holding.from_us ? last_us : last_us + latest_deadline_us(*holding.spec);
}

inline bool is_real_repair_starting(const Holding& holding) {
  return holding.phase == Phase::installing && holding.repairs && holding.spec->attached;
}

// A real chain's repair over a degraded link has until then to bring a result.
inline Micros last_try_after(const Displacement& failure, const Spec& spec) {
  return failure.began_us() + micros(timers::kRecheckUntil) + startup_of(spec);
}
inline Micros last_try_of(const Holding& repair) { return last_try_after(*repair.repairs, *repair.spec); }

// When time alone changes something for that grant, or never.
inline Micros expiry_of(const Holding& holding) {
  if (holding.phase == Phase::draining) return drained_at(holding);
  if (holding.stays_until_us != 0) return holding.stays_until_us;
  return is_real_repair_starting(holding) && !holding.repairs->kept.empty() ? last_try_of(holding) : kNever;
}

// Works out the state, hands over from old grants to new ones that run, and lets go of the grants that are not needed.
// `is_confirmed` if its sources have confirmed their order. Settling a version twice changes nothing more.
void settle(const Tables& tables, Version& version, bool is_confirmed);

// The invariants of a settled version.
bool is_consistent(const Version& version);

// Whether the two look the same to clients and agents.
bool same_version(const Version& a, const Version& b);

}  // namespace hollowmere::ledger
