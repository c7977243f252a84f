#pragma once

#include "simulation/drill.h"

namespace hollowmere::simulation {

// Two to five chains reach one edge node by its two links. It breaks down in a drill, and the only other node that they
// may use has room for some of them, at times only once another chain has left it. New requests for that node arrive at
// every controller meanwhile. The room must go to the highest priorities, whichever link is reported first.
class Contest {
 public:
  Contest(World& world, Record& record, Clients& clients, Breakdowns& breakdowns, Drill& drill)
      : world_(world), record_(record), clients_(clients), breakdowns_(breakdowns), drill_(drill) {}

  static Layout plant(World& world);
  // The two edge nodes of the contest are cordoned in turn, so no device may depend on them as its hosts.
  static void spare_the_devices(Layout& layout);
  void run();

 private:
  struct Contender {
    SpecPtr spec;
    Revision displaced_at = 0;  // when it last ceased to run
    bool touched = false;       // by the breakdown
  };

  Spec lane_filler(std::string id, std::uint8_t priority, std::vector<NodeIndex> on);
  void admit(const Spec& spec, const std::vector<PartIndex>& closed);
  void strike();
  void send_newcomers(Micros until);
  void on_revision(const ledger::StatusChange& change);
  void require_no_place_for(const Contender& revoked);
  void count_winners();

  World& world_;
  Record& record_;
  Clients& clients_;
  Breakdowns& breakdowns_;
  Drill& drill_;
  std::vector<Contender> contenders_;  // by priority
  bool has_tenant_ = false;
  bool struck_ = false;
};

}  // namespace hollowmere::simulation
