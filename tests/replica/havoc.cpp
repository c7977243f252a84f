#include "replica/havoc.h"

#include <array>

namespace hollowmere::simulation {

Havoc::Havoc(World& world, Group& group)
    : world_(world), group_(group), old_disks_(group.size()), tampering_(world.any_of(std::array{0U, 30U, 90U})) {
  harms_.push_back(Harm::crash_one);
  if (world.percent(20)) harms_.push_back(Harm::step_clock);  // rare, since no promise of timing survives it
  for (std::uint8_t harm = 0; Harm{harm} < Harm::step_clock; ++harm)
    harms_.insert(harms_.end(), world.any_of(std::array{0, 1, 1, 3}), Harm{harm});
}

void Havoc::strike(Harm harm) {
  const World::Aside aside(world_);
  constexpr std::array kByHarm = {&Havoc::crash_one, &Havoc::crash_in_turn, &Havoc::crash_all, &Havoc::pause,
                                  &Havoc::isolate,   &Havoc::cut_one_way,   &Havoc::split,     &Havoc::foul_weather,
                                  &Havoc::slow_disk, &Havoc::step_clock,    &Havoc::pause_all, &Havoc::lose_disk};
  for (Member member = 0; member < group_.size(); ++member) old_disks_[member].push_back(group_[member].disk);
  (this->*kByHarm[static_cast<std::size_t>(harm)])();
}

void Havoc::rage(Micros mean_gap) {
  later(world_.between(0, 2 * mean_gap), [this, mean_gap] {
    strike(world_.any_of(harms_));
    rage(mean_gap);
  });
}

void Havoc::heal() {
  world_.trace("healing");
  healed_ = true;
  group_.mend_network();
  group_.weather() = {};
  for (Member member = 0; member < group_.size(); ++member) {
    group_[member].sync_time = 300;
    group_[member].process.resume();
    group_.start(member);
  }
}

Member Havoc::victim() {
  const Member any = world_.below(group_.size());
  return world_.percent(40) ? group_.leader().value_or(any) : any;
}

void Havoc::later(Micros delay, World::Action action) {
  world_.cue_after(delay, [this, action = std::move(action)] {
    if (!healed_) action();
  });
}

void Havoc::restart(Member member, Micros delay) {
  world_.count("fault: crash");
  group_.crash(member);
  if (world_.percent(tampering_)) tamper(member);
  restarts_at_[member] = world_.now() + delay;
  later(delay, [this, member] { group_.start(member); });
}

void Havoc::tamper(Member member) {
  const World::Aside aside(world_);
  std::uint32_t others = 0;
  for (Member other = 0; other < group_.size(); ++other) others += other != member && group_[other].lost_data ? 1 : 0;
  if (others >= group_.size() / 2) return;
  Group::Host& host = group_[member];
  host.lost_data = true;
  const std::uint32_t kind = world_.below(4);
  world_.trace("{} loses data, kind {}", member, kind);
  if (kind == 0) {
    world_.count("fault: empty disk");
    host.disk = {};
  } else if (kind == 1) {
    world_.count("fault: damaged disk");
    replica::Stored left = host.disk.load();
    left.entries.resize(world_.below(left.entries.size() + 1));
    if (world_.percent(30)) left = {left.lineage, left.hard_state};
    left.hard_state.damaged = left.lineage.cluster != 0;
    host.disk = Disk(std::move(left));
  } else {
    world_.count("fault: old disk");
    host.disk = world_.any_of(old_disks_[member]);
  }
}

void Havoc::crash_one() { restart(victim(), duration()); }

// The second goes down about when the first leaves quarantine.
void Havoc::crash_in_turn() {
  restart(victim(), world_.between(0, kMillisecond));
  later(world_.spread(500, 100 * kMillisecond), [this] { restart(victim(), duration()); });
}

void Havoc::crash_all() {
  world_.count("fault: all crash at once");
  for (Member member = 0; member < group_.size(); ++member) restart(member, duration() / 4);
}

void Havoc::pause() {
  world_.count("fault: pause");
  const Member member = victim();
  world_.trace("{} pauses", member);
  group_[member].process.pause();
  later(duration(), [this, member] {
    world_.trace("{} resumes", member);
    group_[member].process.resume();
  });
}

void Havoc::pause_all() {
  world_.count("fault: all pause at once");
  world_.trace("all pause");
  for (Member member = 0; member < group_.size(); ++member) group_[member].process.pause();
  later(world_.spread(200 * kMillisecond, 4 * kSecond), [this] {
    world_.trace("all resume");
    for (Member member = 0; member < group_.size(); ++member) group_[member].process.resume();
  });
}

void Havoc::lose_disk() {
  const unsigned usual = std::exchange(tampering_, 100);
  crash_one();
  tampering_ = usual;
}

void Havoc::isolate() {
  world_.count("fault: partition");
  const Member member = victim();
  world_.trace("{} is cut off", member);
  group_.isolate(member);
  later(duration(), [this] { group_.mend_network(); });
}

void Havoc::cut_one_way() {
  world_.count("fault: one-way partition");
  const Member member = victim();
  const bool outward = world_.percent(50);
  world_.trace("{} is cut {}", member, outward ? "outward" : "inward");
  for (Member other = 0; other < group_.size(); ++other) {
    if (world_.percent(75)) (outward ? group_[member].cut_to[other] : group_[other].cut_to[member]) = true;
  }
  later(duration(), [this] { group_.mend_network(); });
}

// Two sides, and perhaps members that reach both.
void Havoc::split() {
  world_.count("fault: partition");
  std::vector<std::uint32_t> sides;
  for (Member member = 0; member < group_.size(); ++member)
    sides.push_back(world_.any_of(std::array{0U, 0U, 1U, 2U, 2U}));
  world_.trace("split {}", fmt::join(sides, " "));
  for (Member from = 0; from < group_.size(); ++from) {
    for (Member to = 0; to < group_.size(); ++to)
      group_[from].cut_to[to] = sides[from] != 1 && sides[from] + sides[to] == 2;
  }
  later(duration(), [this] { group_.mend_network(); });
}

void Havoc::foul_weather() {
  world_.count("fault: loss, repeats and reordering");
  world_.trace("foul weather");
  group_.weather() = {world_.spread(50, 10 * kMillisecond), world_.below(30), world_.below(20), world_.below(40)};
  later(2 * duration(), [this] { group_.weather() = {}; });
}

void Havoc::slow_disk() {
  world_.count("fault: slow disk");
  const Member member = victim();
  group_[member].sync_time = world_.spread(2 * kMillisecond, 600 * kMillisecond);
  world_.trace("{} syncs in {} us", member, group_[member].sync_time);
  later(2 * duration(), [this, member] { group_[member].sync_time = 300; });
}

// No core reads a wall clock. This is a monotonic one that jumps, as after a migration of the machine.
void Havoc::step_clock() {
  world_.count("fault: clock step");
  const Member member = victim();
  const Micros step = world_.spread(kMillisecond, 100 * kSecond);
  world_.trace("{} steps its clock by {} us", member, step);
  group_[member].process.step_clock(step);
  watch_for_lead(member, world_.now() + kSecond);
}

// Only a leader's clock moves plant time, and a follower's is corrected at the leader's next answer. But a leader
// that has just started takes its time from a follower.
void Havoc::watch_for_lead(Member member, Micros until) {
  const bool is_corrected =
      group_.leader().value_or(member) != member && group_[member].process.running() &&
      group_[member].role.leader == group_.leader() && group_.weather() == Weather{} &&
      (!restarts_at_.contains(*group_.leader()) || restarts_at_[*group_.leader()] + kSecond < world_.now());
  if (!is_corrected) return world_.count("steps of a clock that may keep plant time");
  if (world_.now() < until) world_.after(kMillisecond, [=, this] { watch_for_lead(member, until); });
}

}  // namespace hollowmere::simulation
