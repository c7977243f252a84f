#pragma once

#include <array>
#include <map>
#include <vector>

#include "controller/doubts.h"
#include "controller/evidence.h"
#include "controller/grounds.h"

namespace hollowmere::controller {

// Turns what agents hear of their neighbours into verdicts on links and nodes. All instants are plant time.
//
// Only links are witnessed. That is enough to find the chains in trouble, since a chain that uses a node uses a link
// of it; a node's verdict follows from its links and from whether its agent is heard.
class HealthJudge {
 public:
  struct Tenure {
    // Silence before this is no evidence: the reports may have gone to a controller that is gone.
    Micros in_office_since = 0;
    // Before this, an agent may have found no controller to take it. A quick election does not count as a break.
    Micros serving_since = 0;
    // From then on this controller has had everyone's reports, as a follower too.
    Micros informed_since = 0;
  };

  // The verdicts that differ from the ledger's.
  //
  // While displaced chains are `short_of_room`, a link fails as soon as it has surely lost frames, which frees its
  // grants.
  ledger::SetHealth judge(const ledger::Tables& tables, const Evidence& evidence, Micros now, Tenure tenure,
                          bool short_of_room = false);

  // As of the last hearing.
  [[nodiscard]] const Doubts& doubts() const { return doubts_; }

  // For each of the last hearing's verdicts.
  std::vector<Grounds> take_grounds() { return std::move(grounds_); }

  // The ledger has taken the link for suspect.
  void on_suspicion(LinkIndex link, Micros now) { suspicions_[link] = now; }

 private:
  struct Charge {
    Micros since_us = kNever;
    std::array<bool, 2> witnesses{};  // which ends make it
    bool upheld = false;              // it has lasted long enough for the link to have failed
    bool lossy = false;               // long enough to fail it early
  };
  class Hearing;

  PlantPtr plant_;
  std::vector<NodeIndex> homes_;
  Doubts doubts_;
  std::vector<Grounds> grounds_;
  std::map<LinkIndex, Micros> suspicions_;  // the last of each link
};

}  // namespace hollowmere::controller
