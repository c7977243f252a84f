#pragma once

#include <map>
#include <string>
#include <vector>

#include "simulation/breakdowns.h"

namespace hollowmere::simulation {

// Holds each revision against the rules of repairs: every need ends, and scarce room goes by one order.
class RepairRules {
 public:
  RepairRules(World& world, Record& record, Breakdowns& breakdowns);

 private:
  struct Outage {
    Micros began_at = 0;        // or when its chain last got another spec
    GrantId next_grant = 0;     // when its failure was reported
    std::uint64_t reliefs = 0;  // of the tables then
  };

  struct Revocation {
    ChainPtr before;
    Outage outage;
  };

  void on_revision(const ledger::StatusChange& change);
  void on_applied(const ledger::Command* command, const ledger::Outcome& outcome);
  void watch();
  void require_same_two_seconds(const Chain& before, const Chain& after) const;
  void require_no_right_to_room(const Revocation& revocation) const;
  void require_no_endless_repairs(const std::string& id);
  void require_no_tries_in_vain(const ledger::Command& command);

  World& world_;
  Record& record_;
  Breakdowns& breakdowns_;
  std::map<std::string, Outage> outages_;    // of the chains that are displaced
  std::map<GrantId, const char*> can_wait_;  // grants that ended no outage, and what they were made for
  std::vector<Revocation> revocations_;      // by the present command
  std::uint64_t reliefs_ = 0;                // of the tables, before it
  Micros relieved_at_us_ = 0;                // when that last rose
  Revision tried_at_ = 0;
  std::map<std::string, int> tries_;                        // of each chain's repair, since anything last changed
  std::map<std::string, std::vector<Micros>> repaired_at_;  // within the last second
};

}  // namespace hollowmere::simulation
