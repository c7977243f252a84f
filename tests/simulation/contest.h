#pragma once

#include "simulation/drill.h"

namespace hollowmere::simulation {

// Two chains reach one edge node, mostly by different links. It breaks down in a drill, and the only other node that
// they may use has room for one of them. That must be the one with the higher priority, whichever link is reported
// first.
class Contest {
 public:
  Contest(World& world, Record& record, Clients& clients, Breakdowns& breakdowns, Drill& drill)
      : world_(world), record_(record), clients_(clients), breakdowns_(breakdowns), drill_(drill) {}

  static Layout plant(World& world);
  void run();

 private:
  void admit(const std::string& id, std::uint8_t priority, LinkIndex not_by);
  [[nodiscard]] bool has_the_room(const std::string& id) const;
  void watch(Micros until);

  World& world_;
  Record& record_;
  Clients& clients_;
  Breakdowns& breakdowns_;
  Drill& drill_;
  Micros stranded_at_ = -kNever;  // when the higher priority last could have had no grant at all
};

}  // namespace hollowmere::simulation
