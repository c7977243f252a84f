#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>

#include "ledger/ledger.h"

namespace hollowmere::controller {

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
  std::uint64_t ledgers_compared = 0;
  std::uint64_t ledgers_differed = 0;
  std::uint64_t failed_checks = 0;  // that it has contained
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

// Counts what the log says of failures and repairs.
class OutageCounter {
 public:
  explicit OutageCounter(Counters& counters) : counters_(counters) {}

  void on_change(const ledger::StatusChange& change);
  void on_health(PartIndex part, Condition condition, const ledger::Tables& before);
  void on_new_ledger() { displaced_at_.clear(); }

 private:
  Counters& counters_;
  std::map<std::string, Micros> displaced_at_;
};

}  // namespace hollowmere::controller
