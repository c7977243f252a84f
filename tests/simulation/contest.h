#pragma once

#include "simulation/drill.h"

namespace hollowmere::simulation {

// Two to five chains reach one edge node by its two links. It breaks down in a drill, and the only other node that they
// may use has room for some of them. Those must be the highest priorities, whichever link is reported first.
class Contest {
 public:
  Contest(World& world, Record& record, Clients& clients, Breakdowns& breakdowns, Drill& drill)
      : world_(world), record_(record), clients_(clients), breakdowns_(breakdowns), drill_(drill) {}

  static Layout plant(World& world);
  void run();

 private:
  SpecPtr admit(std::uint8_t priority, std::uint32_t side);
  [[nodiscard]] std::ptrdiff_t in_refuge(const std::vector<SpecPtr>& chains) const;
  void watch(Micros until);

  World& world_;
  Record& record_;
  Clients& clients_;
  Breakdowns& breakdowns_;
  Drill& drill_;
  std::vector<SpecPtr> lower_;
  std::vector<SpecPtr> higher_;
  Micros stranded_at_ = -kNever;  // when one of the higher last could have had no grant at all
};

}  // namespace hollowmere::simulation
