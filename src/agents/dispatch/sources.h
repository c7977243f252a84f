#pragma once

#include "dispatch/agenda.h"
#include "dispatch/leeway.h"
#include "dispatch/overload.h"
#include "dispatch/table.h"
#include "ends/stints.h"
#include "ends/triggers.h"
#include "frames/host.h"
#include "turns/calls.h"

namespace hollowmere::carrier {

// Decides when an instance begins: it gives each source its turn, and has each keeper return its states.
class Sources {
 public:
  Sources(Table& table, Leeway& leeway, Agenda& agenda, Stints& stints, Calls& calls, Overload& overload, Host& host,
          Report& report)
      : table_(table),
        leeway_(leeway),
        agenda_(agenda),
        stints_(stints),
        calls_(calls),
        overload_(overload),
        host_(host),
        triggers_(host, stints, report, table.now) {}

  void start(const Start& start);
  void stop(Stop stop);
  // After a step of the clock.
  void restart();
  void run(CallSource task);
  void run(CloseTurn task);
  // Takes the pushes, and notes which sources are there.
  void on_programs(attachment::Events& events);
  void sweep() { triggers_.sweep(); }

 private:
  void schedule_turn(Flow& flow);
  void open_turn(Flow& flow, const protocol::Frame& frame);
  void pass_on_answers();

  Table& table_;
  Leeway& leeway_;
  Agenda& agenda_;
  Stints& stints_;
  Calls& calls_;
  Overload& overload_;
  Host& host_;
  Triggers triggers_;
};

}  // namespace hollowmere::carrier
