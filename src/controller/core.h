#pragma once

#include <memory>

#include "controller/controller.h"
#include "controller/gossip.h"
#include "health/plant_clock.h"
#include "planning/pool.h"

namespace hollowmere::controller {

// What the parts of a controller share.
struct Core {
  explicit Core(const Settings& given) : settings(given), pool(given.workers) {}

  Settings settings;
  Micros now = 0;  // the host's clock
  health::PlantClock clock;
  replica::Role role;
  replica::Index applied = 0;
  replica::Term applied_term = 0;
  std::unique_ptr<ledger::Ledger> ledger;
  planning::Pool pool;
  Counters counters;
  Outbox out;

  [[nodiscard]] const ledger::Tables& tables() const { return ledger->tables(); }
  [[nodiscard]] const Plant& plant() const { return ledger->plant(); }
  [[nodiscard]] Micros plant_now() const { return micros(clock.read(host_time(now)).value_or(PlantTime())); }

  // It has a leader, and has applied all that earlier leaders committed.
  [[nodiscard]] bool caught_up() const {
    return ledger && !role.quarantined && role.leader && applied_term == role.term;
  }
  [[nodiscard]] bool serving() const { return caught_up() && clock.source() != health::TimeSource::none; }
  [[nodiscard]] bool leading() const { return serving() && role.leader == settings.self; }

  void send(replica::Member to, Gossip gossip);
  void send_to_all(Gossip gossip);
  // Adds the plant, and the revision if the reply has none.
  void reply(RequestId id, Reply reply);
  // The answer to a request that arrived at `arrived`, if it has waited too long by now.
  [[nodiscard]] RefusalPtr overdue(Micros arrived) const;
};

}  // namespace hollowmere::controller
