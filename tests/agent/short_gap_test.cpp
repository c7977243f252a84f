// Grants with a tick of their own: pulses, and the gap that they keep.

#include <gtest/gtest.h>

#include "agent/link_session.h"
#include "fallbacks.h"
#include "model/protection.h"
#include "model/pulses.h"
#include "works.h"

namespace hollowmere::agent {
namespace {

protocol::Install with_tick(protocol::Install install, std::int32_t tick_us) {
  return changed(std::move(install), [&](Grant& grant, Spec& /*spec*/) { grant.tick_us = tick_us; });
}

enum class Loss : std::uint8_t { process, node, link, one_way };

void strike(Rig& rig, Loss loss) {
  if (loss == Loss::process) rig.at(kEdge1).paused = true;
  if (loss == Loss::node) rig.fault(kEdge1, {Fault::Kind::silence, {"edge1"}});
  if (loss == Loss::link) rig.fault(kEdge1, {.links = {"l1"}});
  if (loss != Loss::one_way) return;
  rig.after_poll = [&rig](Rig::Process& process, const Output& /*output*/) {
    const bool is_lossy = &process == &rig.at(kSw1);
    rig.copies = [is_lossy](Datagram& one) { return is_lossy && std::stoi(one.to) == int{kEdge1} ? 0 : 1; };
  };
}

struct GapOutcome {
  Micros stated_us = 0;
  Micros lost_us = 0;
};

GapOutcome outcome_of(bool is_real, bool one_process, std::int32_t tick_us, std::int32_t late, Loss loss,
                      Micros at_us) {
  Rig rig(one_process);
  Carriers carriers(rig);
  rig.run(50 * kMillisecond);
  const Way way = is_real ? attached(protected_way(1, "c")) : protected_way(1, "c");
  const protocol::Install twin = with_tick(way.install(0), tick_us);
  const protocol::Install fallback = changed(with_tick(fallback_for(way, late), tick_us), [](Grant& grant, Spec&) {
    grant.covers = {link_part(1), node_part(kEdge1)};
  });
  for (protocol::Install install : {twin, fallback}) {
    install.at_us = rig.plant_time();
    rig.send(install);
    rig.run(150 * kMillisecond);
    rig.send(protocol::Update{install.holding.id, Phase::active, rig.started.back().first_release_us});
  }
  rig.send(way.duty(rig.plant_time() / kPeriod * kPeriod + kPeriod));
  rig.run(150 * kMillisecond + at_us);
  strike(rig, loss);
  rig.run(450 * kMillisecond);
  const Plant plant = rig.plant();
  const auto gap_for = [&](PartIndex part) {
    return gap_us(plant, *twin.holding.grant, *fallback.holding.grant, part);
  };
  const Delivery delivery = rig.delivery();
  EXPECT_GT(delivery.on_time, 45U);
  return {std::max(gap_for(node_part(kEdge1)), gap_for(link_part(1))),
          static_cast<Micros>(delivery.cycles() - delivery.on_time) * kPeriod};
}

TEST(ShortGap, NoFailureAtAnyInstantCostsMoreThanIsStated) {
  for (const bool is_real : {false, true}) {
    for (const std::int32_t tick_us : kGrantTicks) {
      for (const Loss loss : {Loss::process, Loss::node, Loss::link, Loss::one_way}) {
        for (Micros at_us = 0; at_us < 2 * kPeriod; at_us += 1'700) {
          const auto [stated_us, lost_us] = outcome_of(is_real, false, tick_us, at_us < kPeriod ? 0 : 1, loss, at_us);
          EXPECT_LE(lost_us, stated_us) << is_real << " " << tick_us << " " << int(loss) << " " << at_us;
        }
      }
    }
  }
}

TEST(ShortGap, WithTheQuickestTickOnePeriodOfSlackSavesEveryFrame) {
  for (const bool one_process : {false, true}) {
    for (Micros at_us = 0; at_us < kPeriod; at_us += 900) {
      const auto [stated_us, lost_us] = outcome_of(false, one_process, kGrantTicks.front(), 1, Loss::node, at_us);
      EXPECT_EQ(stated_us, 0);
      EXPECT_EQ(lost_us, 0) << one_process << " " << at_us;
    }
  }
}

TEST(ShortGap, OnlyTheLinksOfAGrantThatAsksHavePulsesAndNoneSwitchesAFrame) {
  Rig rig;
  rig.run(50 * kMillisecond);
  const auto datagrams_to = [&](NodeIndex node) {
    int count = 0;
    rig.copies = [&](Datagram& one) { return count += std::stoi(one.to) == static_cast<int>(node) ? 1 : 0, 1; };
    rig.run(kSecond);
    rig.copies = [](Datagram&) { return 1; };
    return count;
  };
  const Way way = protected_way(1, "c");
  rig.send(with_tick(way.install(rig.plant_time()), kGrantTicks.front()));
  rig.send(with_tick(fallback_for(way, 1), kGrantTicks.front()));
  rig.run(300 * kMillisecond);
  EXPECT_NEAR(datagrams_to(kEdge1), 2 * 500, 10);
  EXPECT_NEAR(datagrams_to(kEdge2), 2 * 100, 10);
  EXPECT_EQ(rig.at(kSw1).agent->counters().frames_switched, 0U);
  rig.send(protocol::Remove{way.id, rig.plant_time()});
  rig.run(100 * kMillisecond);
  EXPECT_NEAR(datagrams_to(kEdge1), 2 * 100, 10);
}

TEST(ShortGap, ALastPulseThatIsLostLeavesNoLastingSilence) {
  Pulses pulses;
  pulses.receive({.sequence = 1, .next_us = 2'000}, 0, 0, 0);
  ASSERT_EQ(pulses.missed_at(), 6'000);
  EXPECT_EQ(pulses.note_keep_alive(9'000).size(), 1U);
  EXPECT_EQ(pulses.missed_at(), kNever);
}

TEST(ShortGap, AnEndThatIsNotHeardIsToldSoAndThenGetsOnePulseATick) {
  Pulses pulses;
  pulses.receive({.sequence = 1, .next_us = 2'000}, 0, 0, 0);
  std::vector<Micros> sent_ms;
  for (Micros now = 0; now <= 36'000; now += 1'000) {
    if (now == 33'000) pulses.receive({.sequence = 2, .next_us = 2'000}, now, now, now);
    if (!pulses.must_send(2'000, now)) continue;
    EXPECT_EQ(pulses.send(2'000, now / 10'000 * 10'000 + 10'000, now, now).overdue_us > 0, now > 6'000 && now < 33'000);
    sent_ms.push_back(now / 1'000);
  }
  EXPECT_EQ(sent_ms, (std::vector<Micros>{0, 2, 4, 6, 8, 10, 20, 30, 33, 34, 36}));
}

// Its two neighbours' keep-alives come at different times, so it misses one of them first. Both are alive.
TEST(ShortGap, ANodeThatGoesDeafStartsNoFallbackAroundItsNeighbour) {
  for (Micros at_us = 0; at_us < kPeriod; at_us += 500) {
    for (const NodeIndex restarted : {kSw1, kSw2, kEdge1}) {
      Rig rig;
      rig.restart(restarted);  // which gives its ticks another phase
      rig.run(200 * kMillisecond);
      const Way way = protected_way(1, "c");
      rig.admit(way);
      rig.send(fallback_for(way, 4, 0, node_part(kSw2)));
      rig.run(200 * kMillisecond + at_us);
      rig.copies = [](Datagram& one) { return std::stoi(one.to) == int{kEdge1} ? 0 : 1; };
      rig.run(200 * kMillisecond);
      EXPECT_EQ(rig.at(kSw1).agent->counters().frames_switched, 0U) << at_us << " " << restarted;
    }
  }
}

int parcels_sent_around_a_deaf_nodes_neighbour(std::int32_t tick_us) {
  int on_the_fallback = 0;
  for (Micros at_us = 0; at_us < kPeriod; at_us += 700) {
    for (const NodeIndex restarted : {kSw1, kSw2, kEdge1}) {
      Rig rig;
      rig.restart(restarted);
      Carriers carriers(rig);
      rig.run(200 * kMillisecond);
      const Way way = attached(protected_way(1, "c"));
      const protocol::Install fallback = fallback_for(way, 4, 0, node_part(kSw2));
      for (protocol::Install install : {way.install(0), fallback}) {
        install.holding.phase = Phase::active;
        rig.send(with_tick(std::move(install), tick_us));
      }
      carriers.delays = [&](const Carriers::Sent& parcel) {
        on_the_fallback += parcel.head.label.frame.grant == fallback.holding.id ? 1 : 0;
        return std::vector<Micros>{0};
      };
      const int before = on_the_fallback;
      rig.run(200 * kMillisecond + at_us);
      EXPECT_EQ(on_the_fallback, before);
      rig.copies = [](Datagram& one) { return std::stoi(one.to) == int{kEdge1} ? 0 : 1; };
      rig.run(200 * kMillisecond);
    }
  }
  return on_the_fallback;
}

TEST(ShortGap, NorDoesOneThatHasRealFrames) {
  for (const std::int32_t tick_us : kGrantTicks)
    EXPECT_EQ(parcels_sent_around_a_deaf_nodes_neighbour(tick_us), 0) << tick_us;
}

// A grant that only makes the link out of the first edge node have pulses.
protocol::Install pulses_out_of_edge1() {
  protocol::Install install = changed(protected_way(3, "quick", 500).install(0), [](Grant& grant, Spec& spec) {
    std::tie(spec.source, spec.sink, spec.stages) = std::tuple(kEdge1, kSw2, std::vector<Stage>());
    grant.hops = {grant.hops[3]};
    grant.tick_us = kGrantTicks.front();
  });
  install.path = {kEdge1, kSw2};
  return install;
}

// The rival's fallback leads around the deaf node's live neighbour, and wants the same slots.
std::uint64_t missed_around_a_deaf_node(bool has_rival, bool has_pulses, NodeIndex restarted, Micros at_us) {
  Works works;
  works.rig.restart(restarted);
  works.carriers.restart(restarted);
  works.rig.run(200 * kMillisecond);
  const Way low = attached(protected_way(1, "c", 0, 1));
  const Way high = attached(protected_way(2, "d", 125, 9));
  for (const Way& way : {low, high}) works.admit(way);
  works.start(fallback_for(low, 4));
  if (has_rival) works.start(fallback_for(high, 4, 0, node_part(kSw2)));
  if (has_pulses) works.rig.send(pulses_out_of_edge1());
  works.rig.run(100 * kMillisecond + at_us);
  works.rig.copies = [](Datagram& one) { return std::stoi(one.to) == int{kEdge1} ? 0 : 1; };
  works.carriers.delays = [](const Carriers::Sent& parcel) {
    return std::vector<Micros>(std::stoi(parcel.to) == int{kEdge1} ? 0 : 1);
  };
  works.rig.run(100 * kMillisecond);
  works.rig.copies = [](Datagram&) { return 1; };
  works.carriers.delays = [](const Carriers::Sent&) { return std::vector<Micros>(1); };
  works.rig.run(450 * kMillisecond);
  return works.counted_misses("c");
}

TEST(ShortGap, WhatADeafNodeStartsLeavesTheReserveToTheWayAroundIt) {
  for (const bool has_pulses : {false, true}) {
    for (const NodeIndex restarted : {kSw1, kSw2}) {
      for (Micros at_us = 0; at_us < kPeriod; at_us += 1'300) {
        EXPECT_EQ(missed_around_a_deaf_node(true, has_pulses, restarted, at_us),
                  missed_around_a_deaf_node(false, has_pulses, restarted, at_us))
            << has_pulses << " " << restarted << " " << at_us;
      }
    }
  }
}

// Its last keep-alive was sent just before the failure, and then waited in a queue behind the failed part.
TEST(ShortGap, AWayIsMissedInTimeHoweverLongItsLastKeepAliveWaited) {
  const LinkIndex way = 1 << 28;
  const MonitorSettings settings{.tick_us = micros(timers::kTick), .detect_multiplier = 4};
  for (const Micros waited_us : {0, 3'000, 9'000, 30'000}) {
    LinkSession session(way, 0, false, 0, timers::kNewcomerGrace, {});
    session.receive({.discriminator = 1, .sent_us = 0}, {waited_us, waited_us}, settings, {waited_us, waited_us});
    EXPECT_LE(session.overdue_at(settings) - 1, micros(timers::kTick + timers::kSwitchMargin) + kKeepAliveQueueing);
  }
}

// Both fallbacks want the same slots, and the ledger has kept them for one at a time: for the zone, or for a node.
TEST(ZoneReserve, GoesToTheZonesFallbackOnlyIfThatZoneExplainsBothSilences) {
  const PartIndex east = zone_part("east");
  for (const bool is_rival_there : {true, false}) {
    Rig rig;
    rig.run(50 * kMillisecond);
    const Way low = protected_way(1, "low", 0, 1);
    const Way high = protected_way(2, "high", 125, 9);
    for (const Way& way : {low, high}) rig.admit(way);
    protocol::Install for_zone =
        changed(fallback_for(low, 4), [&](Grant& grant, Spec&) { grant.covers.push_back(east); });
    for_zone.holding.twins_zones = {east};
    protocol::Install for_node = fallback_for(high, 4);
    for_node.holding.twins_zones = {is_rival_there ? east : zone_part("west")};
    for (const protocol::Install& fallback : {for_zone, for_node}) rig.send(fallback);
    rig.run(300 * kMillisecond);
    rig.at(kEdge1).paused = true;
    rig.run(kSecond);
    const Delivery winner = rig.delivery(is_rival_there ? "low" : "high");
    const Delivery loser = rig.delivery(is_rival_there ? "high" : "low");
    EXPECT_EQ(winner.cycles(), winner.on_time);
    EXPECT_GT(loser.cycles() - loser.on_time, 50U);
  }
}

// A drain can leave a chain with both. The node's fallback starts nearer to the failure, and has no reserve for the
// zone.
TEST(ZoneReserve, IsUsedAlsoByAChainThatHasAFallbackForTheNodeAlone) {
  const PartIndex east = zone_part("east");
  Rig rig;
  rig.run(50 * kMillisecond);
  const Way both = protected_way(1, "both");
  const Way rival = protected_way(2, "rival", 125);
  for (const Way& way : {both, rival}) rig.admit(way);
  const auto for_zone = [&](protocol::Install fallback, HopIndex kept_at) {
    fallback.holding.id += 100;
    return changed(std::move(fallback), [&](Grant& grant, Spec&) {
      grant.covers.push_back(east);
      grant.kept_at = kept_at;
      if (kept_at == 0) grant.hops[0].runs.front().first = grant.hops[1].runs.front().first - 8;
    });
  };
  for (protocol::Install fallback :
       {fallback_for(both, 4), for_zone(fallback_for(both, 4, 4'000), 0), for_zone(fallback_for(rival, 4), 1)}) {
    fallback.holding.twins_zones = {east};
    fallback.holding.phase = Phase::active;
    rig.send(fallback);
  }
  rig.run(300 * kMillisecond);
  rig.at(kEdge1).paused = true;
  rig.run(kSecond);
  for (const char* id : {"both", "rival"}) EXPECT_EQ(rig.delivery(id).cycles(), rig.delivery(id).on_time) << id;
}

}  // namespace
}  // namespace hollowmere::agent
