// A change of a few parts of the plant spares most of the work. Each test holds what is spared against doing it all.

#include <gmock/gmock.h>

#include "admission/booking.h"
#include "admission/plant_change.h"
#include "base/codec.h"
#include "feed/agent_view.h"
#include "feed/ways_view.h"
#include "health/passive_plants.h"
#include "health/ways_in_use.h"
#include "job_pool/mirror.h"
#include "ledger/requests/plant_check.h"
#include "model/hosted.h"
#include "model/levels.h"
#include "model/plant_change.h"
#include "support/small_plant.h"

namespace hollowmere::controller {
namespace {

class GrowingPlant {
 public:
  explicit GrowingPlant(std::uint32_t seed)
      : ledger(ledger::genesis(health::random_passive_plant(seed), 1, true)), draw_(seed) {}

  // Null if the plant cannot take what was drawn.
  PlantChangePtr add_something() {
    health::Cabling next{ledger.plant().layout()};
    const NodeIndex on = any(NodeKind::network_switch).value();
    const std::optional<NodeIndex> host = any(NodeKind::edge);
    const std::uint32_t kind = draw_() % 8;
    if (kind == 0) {
      const NodeIndex added = next.add_switch();
      next.join(on, added);
      if (draw_() % 2 == 0) next.join(any(NodeKind::network_switch).value(), added);
    } else if (kind < 4 || !host) {
      next.add_host(on, kind == 1 ? NodeKind::device : NodeKind::edge);
    } else {
      const NodeIndex spare = any(NodeKind::edge).value();
      next.add_hosted(on, spare == *host ? std::vector{*host} : std::vector{*host, spare});
    }
    for (Link& link : std::span(next.layout.links).subspan(ledger.plant().links().size())) {
      if (!next.layout.nodes[link.b].passive && next.layout.nodes[link.b].hosts.empty())
        link.address = {static_cast<std::uint32_t>(link.b + 1), 24};
    }
    const auto checked = admission::change_plant(ledger.tables(), next.layout);
    const auto* set = std::get_if<ledger::SetPlant>(&checked);
    if (set == nullptr) return nullptr;
    EXPECT_FALSE(ledger.apply({*set}).refusal);
    return ledger.plant_change();
  }

  // It may well break grants.
  PlantPtr with_something_altered() {
    Layout next = ledger.plant().layout();
    Link& link = next.links[draw_() % next.links.size()];
    Node& node = next.nodes[draw_() % next.nodes.size()];
    const std::uint32_t kind = draw_() % 8;
    if (kind == 0) link.mbps *= 2;
    if (kind == 1) link.delay_us += 1 + draw_() % 20;
    if (kind == 2) link.other_bytes = 1'000 + draw_() % 3'000;
    if (kind == 3) link.slot_bytes = 300 + draw_() % 15'000;
    if (kind == 4 && node.passive) node.buffer_bytes = 4'000 << draw_() % 8;
    if (kind == 4 && !node.passive) node.send_window_us = 100 + draw_() % 300;
    if (kind == 5 && node.kind == NodeKind::edge) node.lanes = 1 + draw_() % 3;
    if (kind == 5) std::ranges::reverse(node.hosts);
    if (kind == 6) next.timing.clock_error_us = draw_() % 2;
    if (kind == 7 && node.kind == NodeKind::device) {
      node.removed = true;
      for (const Plant::Port& port : ledger.plant().ports(&node - next.nodes.data()))
        next.links[port.link].removed = true;
    }
    return std::make_shared<const Plant>(std::move(next));
  }

  std::optional<Spec> any_chain() {
    const std::optional<NodeIndex> source = any(NodeKind::device);
    const std::optional<NodeIndex> sink = any(NodeKind::device);
    if (source == sink) return std::nullopt;
    Spec spec = hollowmere::testing::chain_spec(fmt::format("c{}", draw_()), 500);
    std::tie(spec.source, spec.sink) = std::tie(*source, *sink);
    return spec;
  }

  ledger::Ledger ledger;

 private:
  std::optional<NodeIndex> any(NodeKind kind) {
    std::vector<NodeIndex> nodes;
    for (NodeIndex node = 0; node < ledger.plant().nodes().size(); ++node) {
      if (ledger.plant().nodes()[node].kind == kind && ledger.plant().has_part(node_part(node))) nodes.push_back(node);
    }
    return nodes.empty() ? std::nullopt : std::optional(nodes[draw_() % nodes.size()]);
  }

  std::mt19937 draw_;
};

std::string all_that_is_told_to(NodeIndex node, const ledger::Tables& tables) {
  const std::array nodes{node};
  return encode(feed::slice_for(tables, nodes)) + encode(feed::probes_at(*tables.plant, nodes)) +
         encode(feed::host_routes_at(*tables.plant, nodes));
}

TEST(AddedParts, N715AnAgentThatIsNotConcernedWouldHaveBeenToldNothingNew) {
  int spared = 0;
  for (std::uint32_t seed = 0; seed < 60; ++seed) {
    GrowingPlant plant(seed);
    for (int step = 0; step < 12; ++step) {
      const ledger::View before = plant.ledger.view();
      const PlantChangePtr change = plant.add_something();
      for (NodeIndex node = 0; change && change->only_adds && node < before->plant->nodes().size(); ++node) {
        if (!has_own_agent(*before->plant, node) || std::ranges::binary_search(change->concerned, node)) continue;
        ASSERT_EQ(all_that_is_told_to(node, *before), all_that_is_told_to(node, plant.ledger.tables())) << seed;
        ++spared;
      }
    }
  }
  EXPECT_GT(spared, 1'000);
}

TEST(AddedParts, N715APlannerAndALedgerThatGoOnAreAsIfTheyHadBeenLoadedAnew) {
  int admitted = 0;
  for (std::uint32_t seed = 0; seed < 25; ++seed) {
    GrowingPlant plant(seed);
    ledger::Ledger& ledger = plant.ledger;
    planner::Planner planner = job_pool::planner_for(ledger.tables());
    for (int step = 0; step < 20; ++step) {
      const PlantChangePtr change = plant.add_something();
      if (!change) continue;
      ASSERT_TRUE(change->only_adds) << seed;
      planner.set_plant(change->next);
      job_pool::follow_health(planner, ledger.tables());
      const std::optional<Spec> spec = plant.any_chain();
      if (!spec) continue;
      const planner::Plan plan = planner.plan(*spec, {.explain = false});
      const planner::Plan anew = job_pool::planner_for(ledger.tables()).plan(*spec, {.explain = false});
      ASSERT_EQ(plan.index(), anew.index()) << seed;
      const auto* grants = std::get_if<std::vector<GrantPtr>>(&plan);
      if (grants == nullptr) continue;
      ASSERT_EQ(encode(*grants), encode(std::get<std::vector<GrantPtr>>(anew))) << seed;
      const ledger::Put put{.spec = hollowmere::testing::share(*spec), .grants = *grants};
      ASSERT_FALSE(ledger.apply({ledger::Decide{{put}, false, {}, ledger.tables().plant_version}}).refusal);
      job_pool::follow(planner, ledger.take_changes());
      ++admitted;
    }
    const ledger::Ledger loaded(ledger.frozen_tables());
    for (ResourceIndex port = 0; port < ledger.plant().resource_bound(); ++port) {
      ASSERT_EQ(ledger.occupancy().levels().level(port, QueueClass::large),
                loaded.occupancy().levels().level(port, QueueClass::large));
    }
  }
  EXPECT_GT(admitted, 100);
}

void expect_the_same_bookings(const Plant& plant, const Occupancy& one, const Occupancy& other) {
  for (ResourceIndex port = 0; port < plant.resource_bound(); ++port) {
    const auto state_of = [&](const Occupancy& booked) {
      const Queues::Fill fill = booked.levels().queues().fill(port);
      return std::tuple(booked.levels().level(port, QueueClass::large), fill.rate, fill.stay_us.large,
                        fill.switch_memory_bytes, fill.keep_alives);
    };
    ASSERT_EQ(state_of(one), state_of(other)) << port;
  }
  for (NodeIndex node = 0; node < plant.nodes().size(); ++node)
    ASSERT_EQ(one.agent_loads().bits_at(node), other.agent_loads().bits_at(node)) << node;
}

TEST(AlteredParts, N715APlannerAndALedgerThatGoOnAreAsIfTheyHadBeenLoadedAnew) {
  int rebooked = 0;
  int refused = 0;
  for (std::uint32_t seed = 0; seed < 40; ++seed) {
    GrowingPlant plant(seed);
    ledger::Ledger& ledger = plant.ledger;
    for (int step = 0; step < 6; ++step) plant.add_something();
    planner::Planner planner = job_pool::planner_for(ledger.tables());
    for (int step = 0; step < 40; ++step) {
      SCOPED_TRACE(fmt::format("seed {}, step {}", seed, step));
      const PlantPtr next = plant.with_something_altered();
      const Rebooking rebooking(ledger.plant(), *next);
      const bool breaks = !ledger::chains_broken_by(next, ledger.tables(), false).empty();
      const ledger::SetPlant set{edit_between(ledger.plant(), *next), ledger.tables().plant_version};
      ASSERT_EQ(ledger.apply({set}).refusal.has_value(), breaks);
      refused += breaks ? 1 : 0;
      for (const GrantPtr& grant : ledger.occupancy().all_booked()) rebooked += !breaks && rebooking.concerns(*grant);
      planner.set_plant(ledger.tables().plant);
      job_pool::follow_health(planner, ledger.tables());
      job_pool::follow(planner, ledger.take_changes());
      expect_the_same_bookings(ledger.plant(), ledger.occupancy(), ledger::Ledger(ledger.frozen_tables()).occupancy());

      std::optional<Spec> spec = plant.any_chain();
      if (!spec) continue;
      spec->attached = step % 2 == 0;
      if (spec->attached) spec->stages.front().program = "model";
      const auto grants = admission::try_plan(planner, *spec);
      planner::Planner anew = job_pool::planner_for(ledger.tables());
      ASSERT_EQ(encode(grants), encode(admission::try_plan(anew, *spec)));
      if (grants.empty()) continue;
      const ledger::Put put{.spec = hollowmere::testing::share(*spec), .grants = grants};
      ASSERT_FALSE(ledger.apply({ledger::Decide{{put}, false, {}, ledger.tables().plant_version}}).refusal);
      job_pool::follow(planner, ledger.take_changes());
    }
  }
  EXPECT_GT(rebooked, 500);
  EXPECT_GT(refused, 50);
}

TEST(AddedParts, N715TheJudgeKnowsTheSameWaysAsIfItHadBegunAnew) {
  for (std::uint32_t seed = 0; seed < 30; ++seed) {
    GrowingPlant plant(seed);
    health::WaysInUse ways(plant.ledger.tables().plant);
    for (int step = 0; step < 10; ++step) {
      if (const PlantChangePtr change = plant.add_something()) ways.follow(*change);
    }
    const health::WaysInUse anew(plant.ledger.tables().plant);
    for (PartIndex part = 0; part < plant.ledger.plant().part_bound(); ++part) {
      ASSERT_EQ(ways.on(part).size(), anew.on(part).size()) << seed;
      for (const health::KnownWay* way : ways.on(part)) EXPECT_EQ(way->parts, anew.find(way->name)->parts);
    }
  }
}

TEST(StoredProbes, AreThoseThatWouldHaveBeenChosen) {
  for (std::uint32_t seed = 0; seed < 30; ++seed) {
    GrowingPlant plant(seed);
    for (int step = 0; step < 10; ++step) plant.add_something();
    const Plant anew(plant.ledger.plant().layout());
    EXPECT_TRUE(std::ranges::equal(probes_of(plant.ledger.plant()).all(), probes_of(anew).all())) << seed;
  }
}

TEST(StoredProbes, AreNotChosenAgainAtARestart) {
  const PlantPtr plant = health::random_passive_plant(3);
  const std::vector<Way> one{probes_of(*plant).all().front()};
  ASSERT_GT(probes_of(*plant).all().size(), 1);
  const std::string snapshot = ledger::save_tables(ledger::genesis(stored_plant(plant->layout(), one), 1));
  EXPECT_TRUE(std::ranges::equal(probes_of(*ledger::decode_tables(snapshot).plant).all(), one));
}

TEST(PlantEdits, ThatDoNotFitTheirPlantAreRefused) {
  const PlantPtr plant = health::random_passive_plant(3);
  const auto spoilt = [&](const auto& spoil) {
    PlantEdit edit = *edit_between(*plant, *plant);
    spoil(edit);
    return change_by(std::make_shared<const PlantEdit>(edit), *plant);
  };
  EXPECT_THROW(spoilt([](PlantEdit& edit) { edit.nodes.push_back({999}); }), DecodeError);
  EXPECT_THROW(spoilt([](PlantEdit& edit) { edit.links.push_back({0, {"astray", 0, 999}}); }), DecodeError);
  EXPECT_THROW(spoilt([](PlantEdit& edit) { edit.new_probes.push_back({2'998, 2'999}); }), DecodeError);
}

}  // namespace
}  // namespace hollowmere::controller
