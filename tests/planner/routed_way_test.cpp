// N1691: an attached chain books the one way along which its host routes the packets of a hosted device.

#include <gtest/gtest.h>

#include "analysis/suggested.h"
#include "model/segment.h"
#include "planner/desk.h"

namespace hollowmere::workshop {
namespace {

constexpr std::int32_t kGigabit = 12'500;

// The camera's host has two cards on its switch.
class TwoCards : public testing::Test {
 protected:
  void build(std::int32_t first_speed, bool has_spare = false) {
    const NodeIndex hub = sketch.passive_switch();
    first_card = sketch.link(host, hub, first_speed);
    second_card = sketch.link(host, hub, kGigabit);
    for (const NodeIndex node : {camera, plc, spare}) sketch.link(node, hub, kGigabit);
    Layout layout = sketch.plant()->layout();
    layout.nodes[camera].hosts = {host};
    if (has_spare) layout.nodes[camera].hosts.push_back(spare);
    plant = std::make_shared<const Plant>(layout);
    desk.emplace(plant);
  }
  static LinkIndex card_of(const GrantPtr& grant) {
    return index_of_resource(segment_at(grant->hops, 0).hops.back().resource);
  }

  Sketch sketch{{.cycle_us = 50'000, .slot_us = 100, .hyperperiod_us = 50'000}};
  NodeIndex camera = sketch.device();
  NodeIndex plc = sketch.device();
  NodeIndex host = sketch.edge();
  NodeIndex spare = sketch.edge();
  LinkIndex first_card = 0;
  LinkIndex second_card = 0;
  Spec spec{.id = "line",
            .source = camera,
            .sink = plc,
            .deadline_us = 40'000,
            .bytes = 100'000,
            .period_us = 50'000,
            .attached = true};
  std::shared_ptr<const Plant> plant;
  std::optional<Desk> desk;
};

TEST_F(TwoCards, N1691AllAttachedChainsTakeTheRoutedCardHoweverBusyItIs) {
  build(kGigabit);
  for (const char* id : {"a", "b", "c", "d"}) {
    spec.id = id;
    EXPECT_EQ(card_of(desk->admit(spec).front()), first_card) << id;
  }
}

TEST_F(TwoCards, N1691WithoutTheRoutedCardAnAttachedChainTakesAnotherHost) {
  build(kGigabit, true);
  desk->planner.set_open(link_part(first_card), false);
  EXPECT_EQ(stretches_of(*plant, *desk->admit(spec).front()).front().host, spare);
  spec.id = "simulated";
  spec.attached = false;
  desk->planner.set_open(node_part(spare), false);
  EXPECT_EQ(card_of(desk->admit(spec).front()), second_card);
}

TEST_F(TwoCards, N1691ASuggestedGrantOnTheOtherCardIsPassedOver) {
  build(kGigabit);
  const GrantPtr routed = desk->admit(spec).front();
  EXPECT_FALSE(analysis::accept_suggested(*plant, spec, {routed}).empty());
  Layout layout = plant->layout();
  layout.links[second_card].mbps *= 10;
  EXPECT_TRUE(analysis::accept_suggested(Plant(layout), spec, {routed}).empty());
}

TEST_F(TwoCards, N1629TheFasterCardIsTakenThoughItIsListedLast) {
  build(kGigabit / 10);
  for (const bool attached : {false, true}) {
    spec.id = attached ? "attached" : "simulated";
    spec.attached = attached;
    EXPECT_EQ(card_of(desk->admit(spec).front()), second_card);
  }
}

}  // namespace
}  // namespace hollowmere::workshop
