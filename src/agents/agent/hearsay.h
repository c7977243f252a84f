#pragma once

#include <absl/container/flat_hash_map.h>

#include "agent/grant_table.h"

namespace hollowmere::agent {

// Keeps an agent that no controller serves to the ledger's instants. It asks its neighbours on each attached grant's
// path what has become of that grant, and follows one that knows a later ledger. So a camera that is out of touch makes
// no change that was cancelled, and keeps no spec that was replaced, while any agent along its path has heard of that.
// It learns of no new grant.
class Hearsay {
 public:
  Hearsay(GrantTable& grants, dataplane::Dataplane& dataplane) : grants_(grants), dataplane_(dataplane) {}

  // The table is the ledger's of that time.
  void on_table(Micros at_us);
  void on_news(Micros at_us);

  // Call these two only while no controller serves this agent. The second returns whether the table has changed.
  void ask(const dataplane::Moment& now);
  // Here and below, `back` is the direction that leads to the message's sender.
  bool follow(const protocol::Terms& answer, ResourceIndex back, const dataplane::Moment& now);
  void answer(const protocol::Terms& question, ResourceIndex back, const dataplane::Moment& now);

 private:
  [[nodiscard]] Micros known_us(GrantId grant) const;

  GrantTable& grants_;
  dataplane::Dataplane& dataplane_;
  Micros heard_us_ = 0;                           // from a controller
  absl::flat_hash_map<GrantId, Micros> told_us_;  // by neighbours, since the last Table
  Micros next_ask_local_ = -kNever;
};

}  // namespace hollowmere::agent
