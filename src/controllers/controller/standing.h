#pragma once

#include <memory>

#include "health/plant_clock.h"
#include "ledger/ledger.h"
#include "replica/types.h"

namespace hollowmere::controller {

// Where this controller stands: in time, in the group and in the log. Only the controller itself changes it.
struct Standing {
  replica::Member self = 0;
  Micros now = 0;      // the host's clock
  Micros wall_us = 0;  // its wall clock, which only stamps the entries that it appends
  health::PlantClock clock;
  replica::Role role;
  replica::Index applied = 0;
  replica::Term applied_term = 0;
  bool lags = false;                       // as Monitor::lags
  std::unique_ptr<ledger::Ledger> ledger;  // null until the first snapshot

  [[nodiscard]] const ledger::Tables& tables() const { return ledger->tables(); }
  [[nodiscard]] Micros plant_now() const { return micros(clock.read(host_time(now)).value_or(PlantTime())); }

  // It has a leader, and has applied all that earlier leaders committed.
  [[nodiscard]] bool caught_up() const {
    return ledger && !role.quarantined && role.leader && applied_term == role.term;
  }
  [[nodiscard]] bool serving() const { return caught_up() && clock.source() != health::TimeSource::none; }
  [[nodiscard]] bool leading() const { return serving() && role.leader == self; }

  // The answer to a new request, if another controller would serve it much sooner.
  [[nodiscard]] RefusalPtr unfit() const;
  // The answer to a request that has waited for the log since then, if that is too long.
  [[nodiscard]] RefusalPtr overdue(Micros since) const;
};

}  // namespace hollowmere::controller
