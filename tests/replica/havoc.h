#pragma once

#include <map>
#include <vector>

#include "replica/group.h"

namespace hollowmere::simulation {

// Does random harm to a group that has started. It keeps within what the promises assume: at any time, only a minority
// of the members has lost data and not yet caught up. Each run favours some kinds of fault, and leaves out others.
class Havoc {
 public:
  enum class Harm : std::uint8_t {
    crash_one,
    crash_in_turn,
    crash_all,
    pause,
    isolate,
    cut_one_way,
    split,
    foul_weather,
    slow_disk,
    step_clock,
    pause_all,
    lose_disk
  };

  Havoc(World& world, Group& group);

  void strike(Harm harm);
  // Strikes again and again, `mean_gap` apart, until it is told to heal.
  void rage(Micros mean_gap);
  // For a new epoch, whose seed is the only copy at first.
  void spare_disks() { tampering_ = 0; }
  // Ends every fault, and starts every member.
  void heal();

 private:
  Member victim();
  Micros duration() { return world_.spread(2 * kMillisecond, 1500 * kMillisecond); }
  void later(Micros delay, World::Action action);
  void restart(Member member, Micros delay);
  void tamper(Member member);

  void crash_one();
  void crash_in_turn();
  void crash_all();
  void pause();
  void pause_all();
  void lose_disk();
  void isolate();
  void cut_one_way();
  void split();
  void foul_weather();
  void slow_disk();
  void step_clock();
  void watch_for_lead(Member member, Micros until);

  World& world_;
  Group& group_;
  std::vector<Harm> harms_;
  std::vector<std::vector<Disk>> old_disks_;  // by member
  std::map<Member, Micros> restarts_at_;
  unsigned tampering_;  // the percentage of restarts
  bool healed_ = false;
};

}  // namespace hollowmere::simulation
