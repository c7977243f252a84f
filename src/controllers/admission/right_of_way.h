#pragma once

#include <absl/container/flat_hash_set.h>
#include <map>
#include <string>

#include "ledger/command.h"

namespace hollowmere::ledger {
struct Effects;
struct RareEffects;
}  // namespace hollowmere::ledger

namespace hollowmere::admission {

// A large changeover needs thousands of slots to stay free while it is planned, so a steady stream of small requests
// would beat it every time. Every controller sees in the log that it has lost, and holds back the plans that touch its
// links and nodes until it has been decided.
class RightOfWay {
 public:
  // For the leader: notes in the effects of a large changeover what on_applied() needs.
  static void describe(const ledger::Command& command, ledger::Effects& effects);
  // For each command in the log, whoever proposed it.
  void on_applied(const ledger::RareEffects& effects, Micros now);
  [[nodiscard]] bool must_yield(const ledger::Decide& decide, Micros now) const;

 private:
  struct Wanted {
    absl::flat_hash_set<ResourceIndex> resources;
    Micros until = 0;
  };

  std::map<std::string, Wanted> by_changeover_;  // each is known by its first id
};

}  // namespace hollowmere::admission
