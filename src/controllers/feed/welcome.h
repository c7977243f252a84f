#pragma once

// Agents' slices and tables. They take long to make, so a thread that answers no heartbeats does that, from a view.

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "delivery/store.h"
#include "ledger/tables.h"
#include "protocol/management.h"

namespace hollowmere::feed {

// The shell numbers the agents' connections, and never uses a number twice.
using SessionId = std::uint64_t;

// A place among a session's messages that is kept free for a Briefing. What comes after it waits.
struct Place {
  SessionId session = 0;
  std::uint64_t number = 0;  // never used twice
};

// An agent that needs a table, or whose slice may have changed.
struct Recipient {
  Place place;
  std::vector<NodeIndex> hosted;  // no two have a node in common
  std::optional<protocol::Bookmark> bookmark;
  Micros informed_until = kNever;  // it may have missed the duties that ended from then on
  std::vector<ledger::EndedDuty> missed;
};

// What one of them is told, encoded.
struct Briefing {
  Place place;
  protocol::Bookmark bookmark;      // its revision is 0 without a table
  std::string slice;                // empty if the agent's own bookmark shows that it has it
  std::string table;                // with the duties that it may have missed
  std::vector<NodeIndex> far_ends;  // of the ways in its table, also those of the grants that it keeps
};

// The work for agents that come together. They share one scan of the ledger.
class Welcome {
 public:
  // For slices alone.
  Welcome(ledger::View view, std::vector<Recipient> recipients)
      : view_(std::move(view)), recipients_(std::move(recipients)) {}
  // For slices and tables.
  Welcome(ledger::View view, std::vector<Recipient> recipients, const delivery::Store& counts);

  // Gives one for each recipient. Any thread may call it.
  void brief(absl::FunctionRef<void(Briefing)> take) const;

 private:
  ledger::View view_;
  std::vector<Recipient> recipients_;
  bool has_tables_ = false;
};

using WelcomePtr = std::shared_ptr<const Welcome>;
using BriefingPtr = std::shared_ptr<const Briefing>;

}  // namespace hollowmere::feed
