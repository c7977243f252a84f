#pragma once

// What clients can ask of a controller, and what it answers.

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "admission/write.h"
#include "base/tags.h"
#include "controller/counters.h"
#include "delivery/record.h"
#include "delivery/testimony.h"
#include "health/status.h"
#include "ledger/tables.h"
#include "protocol/timings.h"
#include "replica/replica.h"

namespace hollowmere::controller {

using admission::kMaxAtomicSteps;
using admission::Result;
using admission::Write;

// Gives one result, or the refusal not_found.
struct ReadChain {
  std::string id;
};

// Gives only `revision`.
struct ReadRevision {};

// Gives `view`.
struct ReadLedger {};

// Gives `tallies` and `unheard_agents`.
struct ReadDelivery {
  bool lasting = false;  // no later read finds less, even after a crash of everything. That costs a write to disk
};

// Gives `testimony` and `view`.
struct ReadMisses {
  std::string id;
};

// Gives `cluster` and `view` as this controller sees them. It needs no quorum; `view` and `plant` are null in
// quarantine.
struct ReadCluster {
  // The view and the list of agents cost the controller's thread more on a larger plant, so a frequent probe goes
  // without.
  bool with_view = true;
};

// Answered once the controllers have built the plant that the edit leads to, or have had their time for that. A
// SetPlant does without, but all decisions then wait while it is built.
struct ExpectPlant {
  PlantEditPtr edit;
  std::uint64_t plant_version = 0;  // that it starts from
  TAGS(edit = 1, plant_version = 2);
};

using Request =
    std::variant<Write, ReadChain, ReadRevision, ReadLedger, ReadDelivery, ReadCluster, ReadMisses, ExpectPlant>;

struct Cluster {
  replica::Member self = 0;
  replica::Role role;
  RefusalPtr unfit;  // as Standing::unfit
  std::optional<Micros> plant_us;
  std::vector<health::MemberStatus> members;
  std::vector<health::AgentStatus> agents;  // those that some controller hears
  std::size_t waiting = 0;                  // requests in progress here
  Counters counters;
  std::vector<protocol::TimingsPtr> timings;  // of the agents that are connected here; only with the view
  std::optional<std::size_t> awaited_agents;  // while it waits for them to connect after its start
};

struct Reply {
  RefusalPtr refusal;  // null on success
  Revision revision = 0;
  bool repeated = false;  // this is the first decision for a key, told again
  PlantPtr plant;         // may be null with the refusals busy and no_quorum, which name no part
  std::vector<Result> results;
  std::vector<ChangeId> changes;
  std::vector<std::string> moved;
  std::shared_ptr<const ledger::Decide> draft;
  ledger::View view;
  std::shared_ptr<const Cluster> cluster;
  std::shared_ptr<const delivery::Testimony> testimony;
  delivery::Tallies tallies;
  std::size_t unheard_agents = 0;  // whose counts are the last that this controller got, if any
};

}  // namespace hollowmere::controller
