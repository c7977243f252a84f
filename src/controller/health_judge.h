#pragma once

#include <map>
#include <vector>

#include "controller/evidence.h"
#include "controller/grounds.h"

namespace hollowmere::controller {

// Turns what agents hear of their neighbours into verdicts on links and nodes. All instants are plant time.
//
// Only links are witnessed. That is enough to find the chains in trouble, since a chain that uses a node uses a link
// of it; a node's verdict follows from its links and from whether its agent is heard.
class HealthJudge {
 public:
  // The verdicts that differ from the ledger's. Silence before `in_office_since` is no evidence: the reports may have
  // gone to a controller that is gone.
  ledger::SetHealth judge(const ledger::Tables& tables, const Evidence& evidence, Micros now, Micros in_office_since);

  // Nodes that some neighbour misses and that have not been heard since. Their other links are probably about to be
  // reported too, so repairs keep away from them.
  [[nodiscard]] const std::vector<PartIndex>& doubted() const { return doubted_; }

  // For each of the last hearing's verdicts.
  std::vector<Grounds> take_grounds() { return std::move(grounds_); }

  // The ledger has taken the link for suspect.
  void on_suspicion(LinkIndex link, Micros now) { suspicions_[link] = now; }

 private:
  struct Charge {
    Micros since_us = kNever;
    bool upheld = false;  // it has lasted long enough for the link to have failed
  };
  class Hearing;

  PlantPtr plant_;
  std::vector<NodeIndex> homes_;
  std::vector<PartIndex> doubted_;
  std::vector<Grounds> grounds_;
  std::map<LinkIndex, Micros> suspicions_;  // the last of each link
};

}  // namespace hollowmere::controller
