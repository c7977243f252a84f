#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "controller/gossip.h"
#include "controller/request.h"
#include "feed/outlet.h"
#include "health/judge.h"
#include "job_pool/worker.h"

namespace hollowmere::controller {

// The shell numbers requests and agents' connections, and never uses a number twice.
using admission::RequestId;
using feed::SessionId;

// What the controller wants done.
struct Outbox {
  struct Decision {
    replica::Term term = 0;
    replica::Bytes entry;                           // for the replica; null if nothing was proposed
    std::shared_ptr<const ProposedEntry> commands;  // that it has the effects of
    std::vector<ledger::Chore> chores;
  };
  using Decide = std::function<Decision()>;
  struct ToPeer {
    replica::Member to = 0;
    std::string bytes;
    bool is_bulk = false;  // as in controller/gossip.h
  };
  struct Compact {
    replica::Index index = 0;
    ledger::View view;
  };

  // If it is set, it must be run once, after those of the earlier outboxes. Any thread may do that.
  Decide decide;
  // If it is set, any thread must run it once, and the controller must then get its result.
  std::function<health::Ruling()> judge;
  bool hurry = false;                              // for Replica::hurry: chains are out
  std::vector<ToPeer> to_peers;                    // may be lost, repeated or reordered
  feed::Orders to_agents;                          // for every feed::Outlet, in order
  std::vector<std::vector<job_pool::Task>> tasks;  // for each worker; may be empty
  // For watchers, before any reply goes out: a restart drops the kept history, and the events follow that revision.
  std::optional<Revision> history_restart;
  std::vector<ChainPtr> events;
  PlantPtr plant;  // set when it has changed; before the events
  std::vector<std::pair<RequestId, Reply>> replies;
  // Encode it with ledger::encode_tables, off this thread, and hand it to the replica. One that comes while the last is
  // still being saved may be dropped.
  std::optional<Compact> compact;
  std::shared_ptr<const delivery::Checkpoint> notes;  // for the next start, in place of the last
  std::vector<health::VerdictRecord> verdicts;        // to be logged, off this thread
  // Large things that the controller no longer needs, to be let go of off this thread.
  std::vector<std::shared_ptr<const void>> garbage;
  std::vector<ledger::Chore> chores;  // off this thread too
};

}  // namespace hollowmere::controller
