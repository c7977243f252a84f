#pragma once

#include "replica/havoc.h"
#include "simulation/clients.h"

namespace hollowmere::simulation {

// Strikes the plant and the controllers with the faults of a run's mix. Chance alone seldom hits a chain while it
// changes, or a controller while a part fails, so it often waits for such a moment.
class Storm {
 public:
  Storm(World& world, Mix& mix, Record& record, Controllers& controllers, Programs& programs, Breakdowns& breakdowns,
        Havoc& havoc);

  void rage();
  void end() { ended_ = true; }

 private:
  void again_and_again(Micros mean_gap, void (Storm::*strike)());
  void later(Micros delay, World::Action action);
  void plan_breakdown();
  bool is_worth_a_strike(const Chain& chain, std::uint64_t key) const;
  void on_revision(const ledger::StatusChange& change);
  void break_down(const std::string& chain);
  void harm_controllers();
  void stop_a_line();
  void stop_line(NodeIndex camera);
  void trouble_end(const attachment::Program& end);
  void trouble_change(const Holding& next);

  World& world_;
  Mix& mix_;
  Record& record_;
  Controllers& controllers_;
  Programs& programs_;
  Breakdowns& breakdowns_;
  Havoc& havoc_;
  bool one_at_a_time_;  // then more is promised
  bool lies_in_wait_ = false;
  Micros waits_until_ = 0;
  bool ended_ = false;
};

}  // namespace hollowmere::simulation
