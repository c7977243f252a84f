#pragma once

// What clients can ask of a controller, and what it answers.

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "admission/write.h"
#include "base/tags.h"
#include "delivery/record.h"
#include "health/status.h"
#include "ledger/tables.h"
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
struct ReadDelivery {};

// Gives `cluster` and `view` as this controller sees them. It needs no quorum; `view` and `plant` are null in
// quarantine.
struct ReadCluster {
  bool with_view = true;  // after each view the ledger copies what it changes, so a frequent probe goes without
};

using Request = std::variant<Write, ReadChain, ReadRevision, ReadLedger, ReadDelivery, ReadCluster>;

struct Counters {
  static constexpr std::array<Micros, 8> kOutageBounds{10'000,  25'000,  50'000,    100'000,
                                                       200'000, 500'000, 1'000'000, 2'000'000};

  // This controller's own work.
  std::uint64_t plans = 0;
  std::uint64_t lost_races = 0;
  std::uint64_t lost_proposals = 0;
  std::uint64_t turned_away = 0;
  std::uint64_t snapshots_taken = 0;
  std::uint64_t snapshots_loaded = 0;
  std::uint64_t leader_changes = 0;
  // What it has seen in the log since it started.
  std::uint64_t displaced = 0;
  std::uint64_t replaced = 0;
  std::uint64_t revoked = 0;
  std::uint64_t suspicions = 0;
  std::uint64_t false_alarms = 0;  // suspect links that were heard again before they failed
  // From displaced to running, in the first bucket whose bound holds it; the last has no bound.
  std::array<std::uint64_t, kOutageBounds.size() + 1> replacement_buckets{};
  Micros replacement_sum_us = 0;
};

struct Cluster {
  replica::Member self = 0;
  replica::Role role;
  std::optional<Micros> plant_us;
  std::vector<health::MemberStatus> members;
  std::vector<health::AgentStatus> agents;  // those that some controller hears
  std::size_t waiting = 0;                  // requests in progress here
  Counters counters;
};

struct Reply {
  RefusalPtr refusal;  // null on success
  Revision revision = 0;
  bool repeated = false;  // this is the first decision for a key, told again
  PlantPtr plant;         // may be null with the refusals busy and no_quorum, which name no part
  std::vector<Result> results;
  ledger::View view;
  std::shared_ptr<const Cluster> cluster;
  delivery::Tallies tallies;
  std::size_t unheard_agents = 0;  // whose counts are the last that this controller got, if any
};

}  // namespace hollowmere::controller
