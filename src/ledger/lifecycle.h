#pragma once

// How a chain's state follows from its grants and from the health of their paths.

#include <optional>

#include "ledger/tables.h"

namespace hollowmere::ledger {

// What a chain lacks, most pressing first.
struct Need {
  enum Kind : std::uint8_t {
    path,     // it has no grant on a path that works
    standby,  // it has one, and asks for two
    retreat,  // it works, but on a part that is being drained
  };

  Kind kind = path;
  bool last_chance = false;       // its path has failed for good: re-place it now or revoke it
  const Holding* best = nullptr;  // into the chain; null if it has no grant left
};

std::optional<Need> need_of(const Tables& tables, const Chain& chain);
bool needs_path(const Tables& tables, const Chain& chain);

// Whether the grant's path has failed for good.
bool is_dead(const Tables& tables, const Holding& holding);

// When a draining grant's last instance has passed its deadline.
inline Micros drained_at(const Holding& holding) { return holding.stop_us + holding.spec->deadline_us; }

// Works out the state, hands over from old grants to new ones that run, and lets go of the grants that are not needed.
// Settling a chain twice changes nothing more.
void settle(const Tables& tables, Chain& chain);

// When the duty of `before` stops being due, given that `after` has another or none.
Micros end_of_duty(const Chain& before, const Chain& after);

// Whether two statuses of one generation look the same to clients and agents.
bool same_status(const Chain& a, const Chain& b);

}  // namespace hollowmere::ledger
