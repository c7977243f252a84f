#pragma once

// How a planner follows the ledger.

#include <algorithm>
#include <optional>
#include <span>
#include <vector>

#include "ledger/ledger.h"
#include "planner/planner.h"

namespace hollowmere::job_pool {

using WorkerIndex = std::uint32_t;

// A grant to book, or to release.
struct Update {
  // Whose it is: the ledger's, a hold's, or the ledger's in place of a hold's.
  enum Owner : std::uint8_t { ledger, hold, ledger_after_hold };

  GrantPtr grant;
  bool books = false;
  Owner owner = ledger;
  std::optional<WorkerIndex> planned_by;  // which has booked it already
};

// Adds what the changes have booked and released, in order.
void add_updates(std::span<const ledger::StatusChange> changes, std::vector<Update>& updates);
void follow(planner::Planner& planner, std::span<const Update* const> updates);
void follow(planner::Planner& planner, std::span<const ledger::StatusChange> changes);

// Tells a planner that has closed nothing yet which parts and ways take no new grants, and where programs are.
void follow_health(planner::Planner& planner, const ledger::Tables& tables);

// A planner that has booked every grant of the tables, and knows which parts take no new ones.
planner::Planner planner_for(const ledger::Tables& tables);

}  // namespace hollowmere::job_pool
