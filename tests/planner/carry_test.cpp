// What agents can carry of real frames is booked like any other resource.

#include "model/carry.h"

#include <gmock/gmock.h>

#include "ledger/ledger.h"
#include "model/rivals.h"
#include "planner/desk.h"

namespace hollowmere::workshop {
namespace {

using testing::HasSubstr;

constexpr std::int32_t kTenGigabit = 125'000;  // bytes in each slot

PlantPtr with_carry_mbps(const Sketch& sketch) {
  Layout layout = sketch.plant()->layout();
  for (Node& node : layout.nodes) node.carry_mbps = node.passive ? std::nullopt : std::optional(2'500);
  return std::make_shared<const Plant>(layout);
}

// Each camera has a switch of its own, with a cable to each server, so only the servers are shared.
struct Hall {
  explicit Hall(int server_count) {
    const NodeIndex hub = sketch.network_switch();
    sketch.link(plc, hub, kTenGigabit);
    for (int i = 0; i < server_count; ++i) sketch.link(servers.emplace_back(sketch.edge(64)), hub, kTenGigabit);
    for (int i = 0; i < 6; ++i) {
      const NodeIndex own = sketch.network_switch();
      sketch.link(cameras.emplace_back(sketch.device()), own, kTenGigabit);
      for (const NodeIndex server : servers) sketch.link(own, server, kTenGigabit);
    }
  }

  [[nodiscard]] PlantPtr plant() const { return with_carry_mbps(sketch); }

  [[nodiscard]] Spec chain(std::size_t camera, std::int32_t bytes) const {
    return {.source = cameras[camera],
            .sink = plc,
            .deadline_us = 50'000,
            .bytes = bytes,
            .period_us = 10'000,
            .stages = {{.wcet_us = 100, .out_bytes = 16, .program = "ends"}},
            .attached = true};
  }

  Sketch sketch{{.cycle_us = 10'000, .slot_us = 100, .hyperperiod_us = 10'000}};
  NodeIndex plc = sketch.device();
  std::vector<NodeIndex> servers;
  std::vector<NodeIndex> cameras;
};

constexpr std::int32_t kGigabit = 1'250'000;  // bytes in each period

TEST(Carry, AServerTakesNoMoreRealFramesThanItsAgentCanCarry) {
  Hall hall(2);
  Desk desk(hall.plant());
  for (std::size_t camera = 0; camera < 4; ++camera) desk.admit(hall.chain(camera, kGigabit));
  const Refusal refusal = desk.refuse(hall.chain(4, kGigabit));
  EXPECT_EQ(refusal.reason, Reason::no_room);
  EXPECT_EQ(refusal.field, "carry_mbps");
  EXPECT_THAT(refusal.message, HasSubstr("its carry_mbps is 2500"));

  Spec simulated = hall.chain(4, kGigabit);
  simulated.attached = false;
  desk.admit(simulated);
}

TEST(Carry, ThePlantMayDeclareMoreAndARetiredChainFreesItsLoad) {
  Hall hall(1);
  Layout layout = hall.plant()->layout();
  layout.nodes[hall.servers[0]].carry_mbps = 5'300;
  Desk desk(std::make_shared<const Plant>(layout));
  GrantPtr last;
  for (std::size_t camera = 0; camera < 5; ++camera) last = desk.admit(hall.chain(camera, kGigabit)).front();
  EXPECT_EQ(desk.refuse(hall.chain(5, kGigabit)).part, node_part(hall.servers[0]));
  desk.release(*last);
  desk.admit(hall.chain(5, kGigabit));
}

TEST(Carry, AChainThatNoAgentCouldCarryIsImpossible) {
  Hall hall(1);
  const Refusal refusal = Desk(hall.plant()).refuse(hall.chain(0, 3 * kGigabit));
  EXPECT_EQ(refusal.reason, Reason::impossible);
  EXPECT_EQ(refusal.field, "carry_mbps");
}

TEST(Carry, EachMessageCostsSomethingHoweverSmall) {
  Hall hall(1);
  Desk desk(hall.plant());
  // Two messages of 32,784 bytes, 100 times a second, are 52.5 Mbit/s.
  for (std::size_t count = 0; count < 47; ++count) desk.admit(hall.chain(count % 6, 16));
  EXPECT_EQ(desk.refuse(hall.chain(0, 16)).field, "carry_mbps");
}

TEST(Carry, AFallbackHasItsLoadBookedOnTheSpare) {
  Hall hall(2);
  Desk desk(hall.plant());
  Spec spec = hall.chain(0, kGigabit);
  spec.protection = Protection::edge;
  desk.admit(spec);
  spec.source = hall.cameras[1];
  desk.admit(spec);
  spec.source = hall.cameras[2];
  EXPECT_THAT(desk.refuse(spec).message, HasSubstr("carry_mbps"));
}

// Cameras with agents, a PLC and servers on one passive switch, with links of 25 Gbit/s.
struct PassiveHall {
  explicit PassiveHall(int server_count) {
    const NodeIndex hub = sketch.passive_switch();
    const auto plugged_in = [&](NodeIndex node) {
      sketch.link(node, hub, 312'500);
      return node;
    };
    plc = plugged_in(sketch.device());
    for (int i = 0; i < server_count; ++i) servers.push_back(plugged_in(sketch.edge(64)));
    for (int i = 0; i < 80; ++i) cameras.push_back(plugged_in(sketch.device()));
  }

  [[nodiscard]] PlantPtr plant() const { return with_carry_mbps(sketch); }

  [[nodiscard]] Spec chain(std::size_t camera, std::int32_t bytes, std::int32_t deadline_us) const {
    return {.source = cameras[camera],
            .sink = plc,
            .deadline_us = deadline_us,
            .bytes = bytes,
            .period_us = 100'000,
            .stages = {{.wcet_us = 100, .out_bytes = 16, .program = "ends"}},
            .attached = true};
  }

  Sketch sketch{{.cycle_us = 100'000, .slot_us = 100, .hyperperiod_us = 100'000}};
  NodeIndex plc = 0;
  std::vector<NodeIndex> servers;
  std::vector<NodeIndex> cameras;
};

TEST(Carry, APacedMessageCountsAtTheSpeedThatItsRunAsksFor) {
  // Its mean is 400 Mbit/s, but a deadline of 5 ms asks for over 8,000.
  const PassiveHall hall(1);
  Desk desk(hall.plant());
  const Refusal refusal = desk.refuse(hall.chain(0, 5'000'000, 5'000));
  EXPECT_EQ(refusal.reason, Reason::impossible);
  EXPECT_EQ(refusal.field, "carry_mbps");
  desk.admit(hall.chain(0, 5'000'000, 25'000));
}

TEST(Carry, SlowStreamsCountForTheirManyParcels) {
  // Each has 20 Mbit/s, in 186 parcels of one packet with its headers (N1509), and so counts as 56.
  const PassiveHall hall(1);
  Desk desk(hall.plant());
  for (std::size_t camera = 0; camera < 44; ++camera) desk.admit(hall.chain(camera, 250'000, 400'000));
  EXPECT_EQ(desk.refuse(hall.chain(44, 250'000, 400'000)).field, "carry_mbps");
}

TEST(Carry, TheSearchPassesOverServersThatHaveRoomOnlyForAMessagesMean) {
  const PassiveHall hall(60);
  Layout layout = hall.plant()->layout();
  for (const NodeIndex server : std::span(hall.servers).first(59)) layout.nodes[server].carry_mbps = 1'000;
  layout.nodes[hall.servers.back()].lanes = 1;
  const GrantPtr grant = Desk(std::make_shared<const Plant>(layout)).admit(hall.chain(0, 5'000'000, 25'000)).front();
  EXPECT_EQ(grant->programs.front().node, hall.servers.back());
}

TEST(Carry, TheDefaultMachineTakesInWhatACardOfTwentyFiveGigabitBrings) {
  const PassiveHall hall(1);
  Desk desk(hall.sketch.plant());
  for (std::size_t camera = 0; camera < 23; ++camera) desk.admit(hall.chain(camera, 11'000'000, 150'000));
  EXPECT_NE(desk.refuse(hall.chain(23, 44'000'000, 150'000)).field, "machine");
}

TEST(Carry, AnAgentWithOneCoreTakesInLargeFramesOnTheThreadThatDecides) {
  const AgentWork work = work_of_message(PacketFormat(), 1'000'000, 10'000, false);
  Machine machine = default_machine();
  machine.packet_ns = 0;
  machine.millicores = 2'000;
  EXPECT_EQ(use_of(machine, work).threads, AgentUse::wire);
  machine.millicores = 1'000;
  const AgentUse on_one = use_of(machine, work);
  machine.millicores = 500;
  EXPECT_DOUBLE_EQ(use_of(machine, work).share, 2 * on_one.share);
  EXPECT_GT(on_one.share, 5 * use_of(default_machine(), work).share);
}

TEST(Carry, AStandbyWithoutStagesIsRefusedIfItsEndsHaveTimeForOneGrantOnly) {
  Sketch sketch{{.cycle_us = 50, .slot_us = 5, .hyperperiod_us = 50}};
  Spec spec{.source = sketch.device(), .sink = sketch.device(), .deadline_us = 1'000, .bytes = 8, .period_us = 50};
  spec.attached = true;
  for (const NodeIndex between : {sketch.network_switch(), sketch.network_switch()}) {
    sketch.link(spec.source, between, kTenGigabit);
    sketch.link(between, spec.sink, kTenGigabit);
  }
  Desk(sketch.plant()).admit(spec);
  spec.standby = true;
  EXPECT_THAT(Desk(sketch.plant()).refuse(spec).message, HasSubstr("processor time"));
}

TEST(Carry, GrantsStoredBeforeTheLimitAreKeptAndLeaveNoRoomForNewOnes) {
  Hall hall(1);
  const PlantPtr plant = hall.plant();
  Layout roomy = plant->layout();
  roomy.nodes[hall.servers[0]].carry_mbps = 100'000;
  Desk desk(std::make_shared<const Plant>(roomy));
  Occupancy ledger(plant);
  for (std::size_t camera = 0; camera < 5; ++camera) {
    Grant stored = *desk.admit(hall.chain(camera, kGigabit)).front();
    stored.payloads.clear();
    EXPECT_TRUE(ledger.book(std::make_shared<const Grant>(stored)));
  }
  EXPECT_FALSE(ledger.book(desk.admit(hall.chain(5, 100)).front()));
}

TEST(Carry, AChangeoverStopsARetiredChainThatSharesOnlyAnAgentWithItsSuccessor) {
  Hall hall(0);
  Sketch& sketch = hall.sketch;
  const NodeIndex crossing = sketch.network_switch();
  const auto far_device = [&] {
    const NodeIndex own = sketch.network_switch();
    const NodeIndex device = sketch.device();
    sketch.link(device, own, kTenGigabit);
    sketch.link(own, crossing, kTenGigabit);
    return device;
  };
  std::vector<Spec> specs(2, hall.chain(0, kGigabit));
  for (Spec& spec : specs) {
    spec.source = far_device();
    spec.sink = far_device();
    spec.id = std::to_string(spec.source);
    spec.stages.clear();
  }
  const PlantPtr plant = hall.plant();
  const ledger::Put old{.spec = std::make_shared<const Spec>(specs[0]), .grants = Desk(plant).admit(specs[0])};
  ledger::Put next{.spec = std::make_shared<const Spec>(specs[1]), .grants = Desk(plant).admit(specs[1])};
  next.interrupt = true;
  EXPECT_TRUE(are_rivals(*plant, *old.grants.front(), *next.grants.front()));

  ledger::Ledger ledger(ledger::genesis(plant, 1, true));
  const std::uint64_t version = ledger.tables().plant_version;
  ledger.apply({ledger::Decide{.steps = {old}, .plant_version = version}});
  ledger.apply({ledger::Started{specs[0].id, ledger.find(specs[0].id)->grants.front().id, 0}});
  ledger.apply(
      {ledger::Decide{.steps = {ledger::Retire{specs[0].id}, next}, .changeover = true, .plant_version = version}});
  ASSERT_TRUE(ledger.find(specs[1].id));
  EXPECT_LE(ledger.occupancy().agent_loads().bits_at(crossing), 2'500'000'000);
}

}  // namespace
}  // namespace hollowmere::workshop
