#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/clocks.h"
#include "health/plant_clock.h"
#include "health/status.h"
#include "ledger/tables.h"

namespace hollowmere::health {

// What the controllers' wall clocks make of plant time after all have restarted. The log ends before the last instance
// that the agents named, so if they have restarted too, nothing else tells how far they got.
//
// Each controller remembers by how much its own wall clock was ahead of plant time, so the clocks need not agree with
// each other. One that has no such memory, as after a restore, goes by the ledger's.
class WallClocks {
 public:
  WallClocks(std::uint32_t self, std::uint32_t members, std::optional<Micros> saved_lead_us)
      : self_(self), lead_us_(saved_lead_us), offsets_(members) {}

  // Call it while plant time is known, and save `lead_us`.
  void compare(PlantTime now, Micros wall_us) { lead_us_ = wall_us - micros(now); }
  [[nodiscard]] std::optional<Micros> lead_us() const { return lead_us_; }

  // Call it while plant time is not known, with all of the log applied. Only the first call counts.
  void read(const ledger::Tables& tables, Micros wall_us, HostTime now);
  [[nodiscard]] std::optional<PlantTime> own(HostTime now) const;
  void hear(std::uint32_t member, PlantTime reading, HostTime now);

  // The latest time that a second controller bears out, so no single wrong clock moves it.
  [[nodiscard]] Reckoning reckon(HostTime now) const;

 private:
  std::uint32_t self_;
  std::optional<Micros> lead_us_;
  std::vector<std::optional<Micros>> offsets_;  // from the host's clock, by member
  std::optional<HostTime> read_at_;
  bool has_timed_change_ = false;
};

// For a backup. The ledger's wall time is its leader's alone, and every controller that is restored will go by it.
[[nodiscard]] Micros median_wall_us(const ledger::Tables& tables, std::span<const MemberStatus> members);

}  // namespace hollowmere::health
