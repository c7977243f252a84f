#pragma once

// Plays the agents of a plant with passive switches, and a leader who judges their reports. Each ruling of the judge
// must be the oracle's, which must have none while the judge rests.

#include <gtest/gtest.h>
#include <xxhash.h>
#include <map>

#include "base/codec.h"
#include "health/judge.h"
#include "health/oracle.h"
#include "health/passive_plants.h"
#include "model/timers.h"

namespace hollowmere::health {

class PassiveRig {
 public:
  // `used` has the ways of running chains. The seed gives each agent the phase of its ticks and heartbeats.
  explicit PassiveRig(PlantPtr given, const std::vector<Way>& used = {}, std::uint32_t seed = 0)
      : plant(std::move(given)), in_use_(plant), agents_(plant->nodes().size()) {
    tables.plant = plant;
    health.grow(plant->part_bound());
    std::mt19937 draw(seed);
    for (NodeIndex node = 0; node < agents_.size(); ++node) {
      health.edit(node_part(node)).condition = Condition::unreachable;
      agents_[node].phase = draw() % 50 * kStep;
    }
    std::set<Way> ways(used.begin(), used.end());
    for (const Way& way : ways) add_chain(way);
    ways.insert(probes_of(*plant).all().begin(), probes_of(*plant).all().end());
    for (const Way& way : ways) {
      if (in_use_.find(way)->is_stretch) continue;
      for (const Way& out : {way, reversed(way)})
        agents_[plant->from(out.first)].sessions[out] = {all_parts_of(*plant, way), now};
    }
    for (const Way& way : probes_of(*plant).stretches()) {
      const Way out = plant->is_hosted(plant->from(way.first)) ? reversed(way) : way;
      agents_[plant->from(out.first)].stretches[out] = {all_parts_of(*plant, way), plant_time(-kNever)};
    }
    pass(timers::kLease + timers::kHeartbeatEvery);
  }

  void pass(Duration time) {
    for (const PlantTime end = now + time; now < end;) {
      now += kStep;
      for (NodeIndex node = 0; node < agents_.size(); ++node) {
        if (runs_agent(*plant, node) && !broken.contains(node_part(node))) run_agent(node);
      }
      if (now >= next_ruling_) rule();
    }
  }

  void rule() {
    const WayWords words(in_use_, evidence, now, timers::kLeastPatience);
    const PassiveEvidence passive{words, bad_ways};
    judge_every_part(*plant, evidence, health, now, &passive);
    const ledger::SetHealth set = judge_everything(tables, evidence, &in_use_, now);
    EXPECT_EQ(encode(ask_judge()), encode(set)) << micros(now) / kMillisecond << story;
    readings = words.readings();
    next_ruling_ = std::min(now + timers::kHeartbeatEvery / 2, words.next_ripe().value_or(plant_time(kNever)));
    for (const auto& [part, condition, since_us] : set.verdicts) {
      changes_.parts.push_back(part);
      health.edit(part) = {.condition = condition, .since_us = since_us};
      if (!broken.empty() || !story.empty())
        story += fmt::format("\n{}: {} is {} since {}", micros(now) / kMillisecond, plant->part_id(part),
                             name_of(condition), since_us / kMillisecond);
      if (condition >= Condition::doubted) ever_closed.insert(part);
      if (is_silent(condition)) ever_silent.insert(part);
    }
    AttachedPrograms known = *tables.programs;
    for (const AttachedProgram& verdict : set.programs) known.set(verdict);
    for (const Suspect& verdict : set.suspects) known.set_suspect(verdict);
    tables.programs = std::make_shared<const AttachedPrograms>(std::move(known));
    for (const ledger::BadWay& verdict : set.ways) {
      std::erase_if(bad_ways, [&](const ledger::BadWay& old) { return old.way == verdict.way; });
      if (verdict.condition != Condition::healthy) bad_ways.push_back(verdict);
      ever_bad.insert(verdict.way);
    }
    std::ranges::sort(bad_ways, {}, &ledger::BadWay::way);
  }

  void restart_leader() {
    for (Evidence* one : {&evidence, &leaders_}) {
      one->forget();
      one->call_roll(now);
    }
  }

  [[nodiscard]] Condition node(NodeIndex index) const { return health[node_part(index)].condition; }
  [[nodiscard]] Condition link(LinkIndex index) const { return health[link_part(index)].condition; }
  // As the ledger sees it for a chain on that way.
  [[nodiscard]] Condition worst_on(const Way& way) const {
    const ledger::BadWay* bad = ledger::find_bad_way(bad_ways, undirected(way));
    Condition worst = bad != nullptr ? bad->condition : Condition::healthy;
    for (const PartIndex part : all_parts_of(*plant, way)) worst = std::max(worst, health[part].condition);
    return worst;
  }
  // The parts that are worse than that.
  [[nodiscard]] std::set<PartIndex> worse_than(Condition condition) const {
    std::set<PartIndex> parts;
    for (PartIndex part = 0; part < health.size(); ++part) {
      if (health[part].condition > condition) parts.insert(part);
    }
    return parts;
  }
  [[nodiscard]] bool all_is_healthy() const { return worse_than(Condition::healthy).empty() && bad_ways.empty(); }

  PlantPtr plant;
  PlantTime now = plant_time(kSecond);
  Evidence evidence;  // the oracle's, which reads each heartbeat in full
  ledger::Tables tables;
  SharedVector<Health>& health = tables.health;
  std::vector<ledger::BadWay>& bad_ways = tables.bad_ways;
  std::map<NodeIndex, std::vector<AttachedProgram>> programs;  // that the agents report
  std::size_t rulings = 0;                                     // of the judge
  std::set<PartIndex> ever_closed;
  std::set<PartIndex> ever_silent;
  std::set<Way> ever_bad;
  std::string story;         // the verdicts since the first fault
  std::size_t readings = 0;  // of ways' words, in the last judgement

  bool devices_answer_pings = false;

  // The faults.
  std::set<PartIndex> broken;
  std::set<Way> blocked;  // only in that direction
  std::set<NodeIndex> out_of_touch;
  std::set<NodeIndex> behind;
  std::map<PartIndex, protocol::LinkState> poor;  // what agents say of the ways over it
  std::set<Way> lossy;

 private:
  static constexpr Duration kStep = std::chrono::milliseconds(2);

  struct Session {
    std::set<PartIndex> parts;
    PlantTime received;
    PlantTime confirmed = received;  // by a keep-alive whose sender hears this end too
    protocol::LinkState told = protocol::LinkState::up;
  };
  struct Agent {
    Duration phase{};
    std::map<Way, Session> sessions;
    std::map<Way, Session> stretches;
  };

  void add_chain(const Way& way) {
    Grant grant;
    for (const ResourceIndex link : links_of(*plant, way))
      grant.hops.push_back(
          {.resource = link, .runs = {{0, 1, 1}}, .pacing = grant.hops.empty() ? Pacing::first : Pacing::onward});
    Chain chain;
    chain.spec = std::make_shared<const Spec>();
    chain.grants.push_back({.grant = std::make_shared<const Grant>(grant), .phase = Phase::active});
    in_use_.follow(nullptr, &chain);
    tables.chains.push_back(std::make_shared<const Chain>(std::move(chain)));
  }

  ledger::SetHealth ask_judge() {
    leaders_.drop_overdue(now);
    if (now < rests_until_ && !leaders_.has_changes()) return {};
    changes_.evidence = leaders_.take_changes(true);
    changes_.view = ledger::View(ledger::View(), &tables);
    changes_.question = {now, AlarmDelay({}), timers::kHoldFor};
    const Ruling ruling = judge_.take(std::exchange(changes_, {}));
    rests_until_ = ruling.stands_for == Judge::kRestFor ? now + Judge::kRestFor : now;
    ++rulings;
    return ruling.set;
  }

  void hear(NodeIndex node, const protocol::LinkReports& links) {
    protocol::Heartbeat heartbeat{micros(now), micros(now), links};
    if (evidence.hear(*plant, node + 1, heartbeat, now)) next_ruling_ = now;
    const std::string word = encode(links);
    heartbeat.digest = XXH3_64bits(word.data(), word.size());
    if (!leaders_.hear(Repeat{node, heartbeat.digest, micros(now), micros(now)}, false, now))
      leaders_.hear(*plant, node + 1, heartbeat, now);
  }

  void send_keep_alive(const Way& way, const Session& session) {
    if (blocked.contains(way) ||
        std::ranges::any_of(session.parts, [&](PartIndex part) { return broken.contains(part); }))
      return;
    Session& far = agents_[plant->to(way.last)].sessions.at(reversed(way));
    far.received = now;
    if (now - session.received < timers::kLeastPatience) far.confirmed = now;
  }

  [[nodiscard]] protocol::LinkState state_of(const Way& way, const Session& session) const {
    if (now - session.confirmed >= timers::kLeastPatience) return protocol::LinkState::silent;
    for (const auto& [part, state] : poor) {
      if (session.parts.contains(part)) return state;
    }
    return lossy.contains(way) ? protocol::LinkState::degraded : protocol::LinkState::up;
  }

  void run_agent(NodeIndex node) {
    Agent& agent = agents_[node];
    const Duration own_time = now.time_since_epoch() + agent.phase;
    protocol::LinkReports links{.nodes = {node}, .is_behind = behind.contains(node)};
    bool beats = own_time % timers::kHeartbeatEvery == Duration::zero();
    for (auto& [way, session] : agent.sessions) {
      if (own_time % timers::kTick == Duration::zero()) send_keep_alive(way, session);
      const protocol::LinkState state = state_of(way, session);
      const Duration age = now - session.confirmed;
      beats |= std::exchange(session.told, state) != state || age == timers::kDownAfter || age == timers::kFailAfter;
      if (state != protocol::LinkState::up)
        links.reports.push_back({.link = index_of_resource(way.first),
                                 .witness = node,
                                 .state = state,
                                 .since_us = micros(session.confirmed),
                                 .way = way});
    }
    for (auto& [way, stretch] : agent.stretches) {
      if (devices_answer_pings && own_time % kPingEvery == Duration::zero() &&
          std::ranges::find_first_of(stretch.parts, broken) == stretch.parts.end())
        stretch.received = now;
      const bool is_silent = stretch.received != plant_time(-kNever) && now - stretch.received >= 6 * kPingEvery;
      if (now - stretch.received >= kEchoCountsFor)
        links.reports.push_back({.link = index_of_resource(way.first),
                                 .witness = node,
                                 .state = is_silent ? protocol::LinkState::silent : protocol::LinkState::starting,
                                 .since_us = is_silent ? micros(stretch.received) : 0,
                                 .way = way});
    }
    if (!beats || out_of_touch.contains(node)) return;
    links.programs = programs[node];
    hear(node, links);
  }

  WaysInUse in_use_;
  std::vector<Agent> agents_;  // by node
  PlantTime next_ruling_;
  Evidence leaders_;
  Changes changes_{.has_new_plant = true};
  Judge judge_;
  PlantTime rests_until_;
};

}  // namespace hollowmere::health
