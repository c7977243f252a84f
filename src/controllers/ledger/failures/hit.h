#pragma once

// The chains that a failure has hit. Their repairs are flagged, and only a flagged repair can be taken back. Which of
// them are is for the leader's final solve to say (repair/solve.cpp).

#include <optional>
#include <span>
#include <vector>

#include "ledger/draft.h"

namespace hollowmere::ledger {

// The Repair::basis of a round whose revocations stand whatever room has opened, since there is no time to plan again.
inline constexpr std::uint64_t kAnyBasis = UINT64_MAX;

// A flag lapses with the two seconds in which its chain must run again.
bool is_flagged(const Tables& tables, const Holding& holding);

// A failure's two seconds run only while controllers work. After their absence it counts as having just become final,
// so that the flags of its repairs last until all its chains have had their last try.
void excuse_absence(const Tables& tables, Displacement& failure);

struct FlagRenewal {
  ChainPtr chain;
  std::vector<GrantId> repairs;
};
// The repairs whose own verdicts are overdue.
std::vector<FlagRenewal> flags_without_a_verdict(const Tables& tables);
// The ledger's time has leapt from `before_us`. If a chain had no place then, these are the repairs that were flagged.
std::vector<FlagRenewal> flags_at_a_standstill(const Tables& tables, Micros before_us);
Draft with_renewed_flags(const Tables& tables, const FlagRenewal& renewal);

// The failure that a flagged repair has escaped. Nothing if its chain has only met a false alarm.
std::optional<Displacement> hit_by(const Tables& tables, const Holding& holding);

// When the failure began. The links of a dying node can fall silent one after another, so that is the first of those.
Micros onset_of(const Tables& tables, const Displacement& failure);

// Takes those repairs from the chain, for the sake of `winner`. It is then displaced by its own failure again.
void give_way(const Tables& tables, Draft& chain, std::span<const GrantId> repairs, const Spec& winner);

}  // namespace hollowmere::ledger
