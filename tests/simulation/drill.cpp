#include "simulation/drill.h"

#include <array>

namespace hollowmere::simulation {
namespace {

constexpr Micros kLongestHarm = 2'500 * kMillisecond;
constexpr Micros kAround = 1'500 * kMillisecond;
// The sum in docs/internals/failures.md, for one fault of a controller.
constexpr Micros kBudget = 1'700 * kMillisecond;
// Nothing can be done while all agents stand still, so what is left of the two seconds cannot also cover a failover.
constexpr Micros kLongestStandstill = 1'300 * kMillisecond;
constexpr Micros kLongestWithHarm = 700 * kMillisecond;
// Long enough for agents to give a controller up.
constexpr Micros kShortestSilence = 300 * kMillisecond;
constexpr Micros kBand = 250 * kMillisecond;

}  // namespace

void Drill::run(World::Action strike) {
  // A new leader keeps its agents for a while, and a controller that has restarted has none and knows of none.
  const Micros strike_at = world_.now() + world_.between(kAround, 4 * kSecond);
  if (world_.percent(30)) restart(world_.below(controllers_.group.size()), world_.spread(kMillisecond, kSecond));
  world_.cue_at(strike_at, std::move(strike));

  if (world_.percent(30))
    world_.cue_at(strike_at + world_.between(-kSecond, kSecond), [this] { clients_.change_plant(); });

  const std::uint32_t load = world_.below(10);
  const Micros standstill = load == 0 ? world_.between(100 * kMillisecond, kLongestStandstill) : 0;
  const Micros stalls = load == 1 ? world_.spread(10 * kMillisecond, 100 * kMillisecond) : 0;
  for (Agents::Host& host : agents_.hosts()) {
    // The whole machine stands still, with the last keep-alives unread.
    if (standstill > 0) world_.cue_at(strike_at + 1, [=, this, &host] { breakdowns_.stall(host, standstill); });
    if (stalls > 0)
      world_.cue_at(strike_at - kAround, [=, this, &host] { starve(host, stalls, strike_at + 2 * kSecond); });
  }
  if (load < 2) world_.count(load == 0 ? "fault: agents' machine stalled" : "fault: agents starved");

  Micros harm_at = strike_at + world_.between(-kAround, kAround);
  for (Member left = standstill > kLongestWithHarm ? 0 : controllers_.group.size() / 2; left > 0; --left) {
    world_.cue_at(harm_at, [this] { harm_a_controller(); });
    if (world_.percent(30)) break;
    if (world_.percent(70)) harm_at = strike_at + world_.between(-kAround, kAround);
  }
  world_.run_for(strike_at + kAround + kLongestHarm + kSecond - world_.now());
  world_.count(fmt::format("longest repair in ms, with {} controllers harmed{}", harmed_.size(),
                           load == 0   ? " and the agents' machine stalled"
                           : load == 1 ? " and agents starved"
                                       : ""),
               breakdowns_.took() / kMillisecond);
  if (load >= 2 && harmed_.size() <= 1)
    world_.require(breakdowns_.took() <= kBudget, "a repair took {} us, which is over its budget", breakdowns_.took());
}

void Drill::run_rolling() {
  const Micros strike_at = world_.now() + world_.between(kAround, 4 * kSecond);
  world_.cue_at(strike_at, [this] { breakdowns_.strike_for_good(); });
  const Micros longest = world_.between(2 * kShortestSilence, 4 * kShortestSilence);
  for (Member left = controllers_.group.size() / 2; left > 0; --left)
    world_.cue_at(strike_at - world_.between(0, kAround), [=, this] { roll(longest, strike_at + 2 * kSecond); });
  world_.run_for(strike_at + 3 * kSecond + longest - world_.now());
  world_.count("longest repair in ms", breakdowns_.took() / kMillisecond);
  if (breakdowns_.took() > 0)
    world_.count(fmt::format("repairs within {:>4} ms", ceil_div(breakdowns_.took(), kBand) * kBand / kMillisecond));
}

void Drill::roll(Micros longest, Micros until) {
  if (world_.now() >= until) return;
  Group& group = controllers_.group;
  Member member = world_.below(group.size());
  while (std::ranges::count(harmed_, member) > 0) member = (member + 1) % group.size();
  harmed_.push_back(member);
  const Micros duration = world_.between(kShortestSilence, longest);
  (this->*world_.any_of(std::array{&Drill::restart, &Drill::pause, &Drill::cut_from_agents}))(member, duration);
  world_.cue_after(duration + 1, [=, this] {
    once_caught_up(member, [=, this, chance = Chance(world_.bits())] {
      const World::Aside aside(world_, chance);
      std::erase(harmed_, member);
      roll(longest, until);
    });
  });
}

void Drill::once_caught_up(Member member, World::Action action) {
  if (!controllers_.group[member].role.quarantined) return action();
  world_.after(kMillisecond, [this, member, action = std::move(action)] { once_caught_up(member, action); });
}

void Drill::harm_a_controller() {
  Group& group = controllers_.group;
  Member member = world_.percent(40) ? group.leader().value_or(0) : world_.below(group.size());
  while (std::ranges::count(harmed_, member) > 0) member = (member + 1) % group.size();
  harmed_.push_back(member);
  const Micros duration = world_.percent(60) ? kLongestHarm : world_.spread(10 * kMillisecond, kLongestHarm);
  switch (world_.below(7)) {
    case 0:
    case 1:
      return restart(member, duration);
    case 2:
      return pause(member, duration);
    case 3:
      return cut_from_agents(member, duration);
    default:
      return cut(member, duration);
  }
}

void Drill::restart(Member member, Micros down_for) {
  world_.count("fault: crash");
  controllers_.group.crash(member);
  world_.cue_after(down_for, [this, member] { controllers_.group.start(member); });
}

void Drill::pause(Member member, Micros duration) {
  world_.count("fault: pause");
  world_.trace("{} pauses", member);
  controllers_.group[member].process.pause();
  world_.after(duration, [this, member] { controllers_.group[member].process.resume(); });
}

void Drill::cut_from_agents(Member member, Micros duration) { controllers_.cut_from_agents_for(member, duration); }

// From all the others or from the leader alone, and one way or both.
void Drill::cut(Member member, Micros duration) {
  Group& group = controllers_.group;
  const std::uint32_t ways = 1 + world_.below(3);
  const bool only_leader = group.leader() != member && world_.percent(30);
  world_.count(ways == 3 ? "fault: partition" : "fault: one-way partition");
  world_.trace("{} is cut{}{}{}", member, ways & 1 ? " outward" : "", ways & 2 ? " inward" : "",
               only_leader ? ", from the leader" : "");
  for (Member other = 0; other < group.size(); ++other) {
    if (other == member || (only_leader && group.leader() != other)) continue;
    for (const auto& [from, to] : {std::pair(member, other), std::pair(other, member)}) {
      if ((ways & (from == member ? 1 : 2)) == 0) continue;
      group[from].cut_to[to] = true;
      world_.after(duration, [&group, from = from, to = to] { group[from].cut_to[to] = false; });
    }
  }
}

void Drill::starve(Agents::Host& host, Micros longest, Micros until) {
  if (world_.now() >= until) return;
  const Micros stall = world_.between(0, longest);
  breakdowns_.stall(host, stall);
  world_.cue_after(stall + world_.spread(kMillisecond, 30 * kMillisecond),
                   [=, this, &host] { starve(host, longest, until); });
}

}  // namespace hollowmere::simulation
