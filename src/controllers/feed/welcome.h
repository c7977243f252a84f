#pragma once

// What agents are told when they join. Those that come together share one scan of the ledger.

#include <absl/functional/function_ref.h>

#include <string>
#include <vector>

#include "delivery/store.h"
#include "feed/contacts.h"
#include "ledger/ledger.h"

namespace hollowmere::feed {

// The shell numbers the agents' connections, and never uses a number twice.
using SessionId = std::uint64_t;

struct Joiner {
  SessionId session = 0;
  std::vector<NodeIndex> hosted;   // no two have a node in common
  Micros informed_until = kNever;  // it may have missed the duties that ended from then on
  std::vector<ledger::EndedDuty> missed;
};

// All that their tables need of the ledger. Making the tables takes longer than finding this, and any thread can do it.
struct Welcome {
  Welcome(const ledger::Ledger& ledger, std::vector<Joiner> all, const delivery::Store& counts);

  // For each session that is wanted, encoded: the contacts of its ways, its Table, and the duties that it may have missed.
  [[nodiscard]] std::vector<std::pair<SessionId, std::string>> tables(absl::FunctionRef<bool(SessionId)> wanted, Contacts& contacts) const;

  PlantPtr plant;
  std::uint64_t epoch;
  Revision revision;
  Micros time_us;
  std::vector<Joiner> joiners;
  std::vector<ChainPtr> chains;  // on any of their nodes
};

}  // namespace hollowmere::feed
