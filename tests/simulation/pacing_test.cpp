// Real frames across passive switches, on a whole cluster. MarkedFrames holds each parcel against the bookings.

#include <gmock/gmock.h>

#include "format/read.h"
#include "replica/tally.h"
#include "simulation/script.h"
#include "support/known.h"

namespace hollowmere::simulation {
namespace {

using Words = Script::Words;

// Every device and edge node has an agent, and every link has 100 Mbit/s.
void make_passive(Layout& layout) {
  for (Node& node : layout.nodes) {
    node.passive = node.kind == NodeKind::network_switch;
    node.buffer_bytes = node.passive ? 2'000'000 : 0;
  }
  for (Link& link : layout.links) {
    link.mbps = 100;
    link.slot_bytes = static_cast<std::int32_t>(format::slot_bytes(link.mbps, 1, layout.timing.slot_us));
  }
}

class Paced : public ::testing::TestWithParam<std::uint64_t> {
 protected:
  explicit Paced(const std::function<void(Layout&)>& adapt = [](Layout&) {})
      : plant(GetParam(), [&](Layout& layout) {
          make_passive(layout);
          layout.packets.mtu = GetParam() % 2 == 0 ? 9'000 : 1'500;
          adapt(layout);
        }) {
    for (const NodeIndex cell : {0, 1, 2}) plant.start_model("m", edge_of(cell));
  }

  // Its pictures take more than half of a link.
  [[nodiscard]] Spec heavy(std::string id, NodeIndex cell, std::optional<NodeIndex> edge_cell) const {
    Spec spec = plant.line(std::move(id), "m", cell);
    spec.bytes = 130'000;
    spec.deadline_us = 100'000;
    if (edge_cell) spec.stages[0].on = {edge_of(*edge_cell)};
    return spec;
  }
  void set_management(NodeIndex node, agent::Fault::Kind kind) {
    ASSERT_TRUE(plant.agents.inject(plant.agents.host_of(node), {kind}));
  }
  void set_cable(NodeIndex node, bool is_cut) {
    for (Agents::Host& other : plant.agents.hosts()) {
      plant.agents.impair(plant.agents.host_of(node), other, {is_cut ? 1.0 : 0.0});
      plant.agents.impair(other, plant.agents.host_of(node), {is_cut ? 1.0 : 0.0});
    }
  }
  // The first camera's chain gives its room at the third edge node to the second camera's, with no drain.
  void replace_old_by_new() {
    ledger::Put put = plant.step(heavy("new", 1, 2));
    put.interrupt = true;
    const controller::Reply reply = plant.changeover({ledger::Retire{"old"}, put});
    ASSERT_FALSE(reply.refusal) << reply.refusal->message;
  }

  Script plant;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Paced, ::testing::Range<std::uint64_t>(1, 5));

TEST_P(Paced, FramesOfEverySizeArriveMarkedAndBlameNoLink) {
  for (const std::int32_t bytes : {64, 1'346, 1'347, 8'846, 8'847, 130'000}) {
    Spec spec = heavy(std::to_string(bytes), 0, 1);
    spec.bytes = bytes;
    plant.admit(spec);
    EXPECT_EQ(plant.hears(spec.id, kSecond), Words{"m"}) << bytes;
    EXPECT_GE(plant.marked_frames.marked(spec.id), 100);
    EXPECT_EQ(plant.marked_frames.unmarked(spec.id), 0);
    plant.retire(spec.id);
    plant.run(300 * kMillisecond);
  }
  plant.record.tables().health.for_each([](const Health& health) { EXPECT_LT(health.condition, Condition::degraded); });
  EXPECT_THAT(plant.record.tables().freed_room, ::testing::IsEmpty());
}

TEST_P(Paced, ASenderThatStallsDoesNotBurstAndLosesOnlyThoseFrames) {
  plant.admit(heavy("c", 0, 1));
  for (Micros stall_us = 300; stall_us < 30'000; stall_us += stall_us / 8) {
    plant.breakdowns.stall(plant.agents.host_of(camera_of(0)), stall_us);
    plant.run(77 * kMillisecond);
  }
  plant.run(200 * kMillisecond);
  EXPECT_EQ(plant.hears("c", kSecond), Words{"m"});
}

TEST_P(Paced, FreedRoomIsUsedAsSoonAsItsSenderHasStopped) {
  plant.admit(heavy("old", 0, 2));
  replace_old_by_new();
  plant.run(500 * kMillisecond);
  EXPECT_EQ(plant.hears("new", kSecond), Words{"m"});
  EXPECT_EQ(plant.marked_frames.unmarked("new"), 0);
  EXPECT_THAT(plant.record.tables().freed_room, ::testing::IsEmpty());
}

TEST_P(Paced, FreedRoomIsNotUsedWhileItsSenderRunsAnOldTable) {
  Spec old = heavy("old", 0, 2);
  plant.admit(old);
  // The new chain needs the same link, but ends at an agent that is heard.
  Spec next = heavy("new", 2, 0);
  next.bytes = 100;
  next.stages[0].out_bytes = old.bytes;
  const std::array unheard{camera_of(0), edge_of(2), plc_of(0)};
  for (LinkIndex link = 0; link < plant.plant->links().size(); ++link) {
    const Link& ends = plant.plant->links()[link];
    if (ends.a == switch_of(1) && ends.b == switch_of(2))
      plant.ask(controller::Write{{ledger::SetMode{{link_part(link)}, Mode::cordoned}}});
  }
  ledger::Put put = plant.step(next);
  put.interrupt = true;
  plant.run(300 * kMillisecond);
  for (const NodeIndex node : unheard) set_management(node, agent::Fault::Kind::cut);
  ASSERT_FALSE(plant.changeover({ledger::Retire{"old"}, put}).refusal);
  EXPECT_EQ(plant.hears("old", 3 * kSecond), Words{"m"});
  EXPECT_EQ(plant.marked_frames.unmarked("old") + plant.marked_frames.marked("new"), 0);
  for (const NodeIndex node : unheard) set_management(node, agent::Fault::Kind::restore);
  plant.run(3 * kSecond);
  EXPECT_EQ(plant.hears("new", kSecond), Words{"m"});
}

TEST_P(Paced, ASenderThatWasTakenForFailedMarksNothingUntilItHasANewTable) {
  plant.admit(heavy("old", 0, 2));
  set_management(camera_of(0), agent::Fault::Kind::cut);
  set_cable(camera_of(0), true);
  plant.run(2 * kSecond);
  ASSERT_EQ(plant.status("old")->state, State::revoked);
  plant.admit(heavy("new", 1, 2));
  const std::int64_t before = plant.marked_frames.marked("old");
  set_cable(camera_of(0), false);
  EXPECT_EQ(plant.hears("new", 2 * kSecond), Words{"m"});
  EXPECT_EQ(plant.marked_frames.marked("old"), before);
  EXPECT_EQ(plant.marked_frames.unmarked("new"), 0);
}

class PacedWithHosts : public Paced {
 protected:
  PacedWithHosts()
      : Paced([](Layout& layout) {
          layout.nodes[camera_of(0)].hosts = {edge_of(0)};
          layout.nodes[plc_of(0)].hosts = {edge_of(2)};
        }) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, PacedWithHosts, ::testing::Values(1, 2));

TEST_P(PacedWithHosts, ACamerasProgramMayAnswerOnlyWhenThePictureHasCrossedItsStretch) {
  plant.agents.programs.source_answers_after_us = 12'000;  // what the picture takes at the cable's full speed
  plant.admit(heavy("c", 0, 1));
  EXPECT_EQ(plant.hears("c", kSecond), Words{"m"});
  EXPECT_EQ(plant.marked_frames.unmarked("c"), 0);
}

// U3. Two cameras have the third edge node as their host, whose cable holds only one's pictures.
class PacedCameras : public Paced {
 protected:
  PacedCameras()
      : Paced([](Layout& layout) {
          for (const NodeIndex cell : {0, 1}) layout.nodes[camera_of(cell)].hosts = {edge_of(2)};
          layout.timing.hyperperiod_us = kLongPeriod;
        }) {}

  // From the old chain's last turn to the new one's first.
  Micros pause_between_cameras() {
    plant.run(3 * kSecond);
    EXPECT_EQ(plant.hears("new", kSecond), Words{"m"});
    EXPECT_THAT(plant.record.tables().freed_room, ::testing::IsEmpty());
    return plant.agents.programs.log_of("new").sent.at(0).instance_us -
           plant.agents.programs.log_of("old").sent.back().instance_us;
  }

  static constexpr std::int32_t kLongPeriod = 800 * kMillisecond;
  static constexpr Micros kToStop = 240 * kMillisecond;
};
INSTANTIATE_TEST_SUITE_P(Seeds, PacedCameras, ::testing::Values(1, 2));

TEST_P(PacedCameras, OneGetsAnothersRoomOnlyWhenThatHasHadTimeToStop) {
  plant.admit(heavy("old", 0, 2));
  replace_old_by_new();
  EXPECT_GT(pause_between_cameras(), kToStop);
}

TEST_P(PacedCameras, AlsoAfterADrainThatIsShorterThanThat) {
  const auto slow = [&](const std::string& id, NodeIndex cell) {
    Spec spec = heavy(id, cell, 2);
    std::tie(spec.period_us, spec.bytes) = std::tuple(kLongPeriod, 700'000);
    return spec;
  };
  plant.admit(slow("old", 0));
  plant.retire("old");
  while (!plant.status("old")->grants.empty()) plant.run(kMillisecond);
  ASSERT_FALSE(plant.put(heavy("new", 1, 2)).refusal);
  EXPECT_GT(pause_between_cameras(), 2 * kLongPeriod);
}

TEST_P(PacedCameras, N2126WhichAtARateIsTwiceTheTimeBetweenItsFrames) {
  const Timing& timing = plant.plant->timing();
  Spec spec = heavy("old", 0, 2);
  spec.rate = Rate::best(500, timing.slots(), timing.slot_us);
  spec.period_us = spec.rate.period() * timing.slot_us;
  spec.bytes = 700'000;
  spec.deadline_us += static_cast<std::int32_t>(spec.rate.wait_us(spec.deadline_us));
  ASSERT_FALSE(plant.put(spec).refusal);
  ASSERT_TRUE(plant.world.run_until(10 * kSecond, [&] { return plant.status("old")->state == State::running; }));
  replace_old_by_new();
  plant.run(3 * kSecond);
  EXPECT_THAT(plant.record.tables().freed_room,
              ::testing::Contains(::testing::Pointee(::testing::Field(&ledger::FreedRoom::sender, camera_of(0)))));
}

TEST_P(PacedCameras, OneDoesNotWaitForItself) {
  plant.admit(heavy("old", 0, 2));
  ledger::Put put = plant.step(heavy("new", 0, 2));
  put.interrupt = true;
  ASSERT_FALSE(plant.changeover({ledger::Retire{"old"}, put}).refusal);
  EXPECT_LT(pause_between_cameras(), kToStop);
}

TEST_P(PacedCameras, OneWhoseHostHasDiedKeepsItsRoomOnlyForAMoment) {
  plant.admit(heavy("old", 0, 2));
  ASSERT_NE(plant.breakdowns.inflict(Breakdowns::Kind::kill, edge_of(2)), nullptr);
  while (!plant.status("old")->grants.empty()) plant.run(kMillisecond);
  const auto has_room = [&] {
    return std::ranges::any_of(plant.record.tables().freed_room,
                               [](const ledger::FreedRoomPtr& room) { return room->sender == camera_of(0); });
  };
  plant.run(100 * kMillisecond);
  EXPECT_TRUE(has_room());
  plant.run(kSecond);
  EXPECT_FALSE(has_room());
}

// U3. A chain that is admitted after the backup goes on while its agents hear no controller.
class PacedAfterARestore : public Paced {
 protected:
  void restore_after(const std::function<void()>& lost_history, const std::function<void(ledger::Tables&)>& edit = {}) {
    ledger::Tables tables = ledger::decode_tables(ledger::encode_tables(plant.record.tables()));
    if (edit) edit(tables);
    lost_history();
    for (Member member = 0; member < plant.controllers.group.size(); ++member) plant.controllers.group.crash(member);
    ledger::begin_epoch(tables, 2, 1'000'000);
    // The last listeners are the rules for changes, which go by what clients were told in the lost history.
    plant.record.on_applied.pop_back();
    plant.record.on_revision.pop_back();
    plant.record.restore(tables);
    plant.controllers.group.seed(0, {Tally::kLineage.cluster, 2, 2}, bytes_of(ledger::encode_tables(tables)));
    plant.controllers.group.start_all();
  }
  void put_new_chain() {
    plant.run(4 * kSecond);
    ASSERT_FALSE(plant.put(heavy("new", 1, 1)).refusal);
    plant.run(kSecond);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, PacedAfterARestore, ::testing::Values(1, 2));

TEST_P(PacedAfterARestore, ANewChainWaitsForAnAgentThatMayRunALostGrant) {
  const std::array unheard{camera_of(0), edge_of(2)};
  restore_after([&] {
    plant.admit(heavy("old", 0, 2));
    for (const NodeIndex node : unheard) set_management(node, agent::Fault::Kind::cut);
  });
  put_new_chain();
  EXPECT_EQ(plant.marked_frames.marked("new"), 0);
  for (const NodeIndex node : unheard) set_management(node, agent::Fault::Kind::restore);
  plant.run(3 * kSecond);
  EXPECT_EQ(plant.hears("new", kSecond), Words{"m"});
  EXPECT_EQ(plant.marked_frames.unmarked("new"), 0);
}

TEST_P(PacedAfterARestore, ButNotForOneThatIsDead) {
  restore_after([&] {
    plant.admit(heavy("old", 0, 2));
    for (const NodeIndex node : {camera_of(0), edge_of(2)}) plant.breakdowns.inflict(Breakdowns::Kind::kill, node);
  });
  put_new_chain();
  EXPECT_EQ(plant.hears("new", kSecond), Words{"m"});
}

// The edge node's cable holds only one of the two.
TEST_P(PacedAfterARestore, TheBackupsOwnChainWaitsToo) {
  plant.admit(heavy("kept", 1, 2));
  restore_after([&] {
    plant.retire("kept");
    plant.run(kSecond);
    plant.admit(heavy("old", 0, 2));
    set_management(camera_of(0), agent::Fault::Kind::cut);
  });
  plant.run(3 * kSecond);
  const auto marked = plant.marked_frames.marked("kept");
  EXPECT_EQ(plant.hears("kept", kSecond), Words{"m"});
  EXPECT_EQ(plant.marked_frames.marked("kept"), marked);
  set_management(camera_of(0), agent::Fault::Kind::restore);
  plant.run(2 * kSecond);
  const auto unmarked = plant.marked_frames.unmarked("kept");
  EXPECT_EQ(plant.hears("kept", kSecond), Words{"m"});
  EXPECT_EQ(plant.marked_frames.unmarked("kept"), unmarked);
  EXPECT_THAT(plant.record.tables().awaiting_room, ::testing::IsEmpty());
}

TEST_P(PacedAfterARestore, EvenForAnAgentThatIsNewerThanTheBackup) {
  plant.admit(heavy("kept", 1, 2));
  const auto lost_history = [&] {
    plant.retire("kept");
    plant.run(kSecond);
    plant.admit(heavy("old", 0, 2));
    set_management(camera_of(0), agent::Fault::Kind::cut);
  };
  restore_after(lost_history, [](ledger::Tables& backup) { backup.addresses.edit(camera_of(0)).clear(); });
  bool overlap = false;
  for (int step = 0; step < 20; ++step) {
    const auto kept = plant.marked_frames.marked("kept");
    const auto old = plant.marked_frames.marked("old");
    plant.run(100 * kMillisecond);
    overlap |= plant.marked_frames.marked("kept") > kept && plant.marked_frames.marked("old") > old;
  }
  expected_failure("U3", !overlap);
}

TEST_P(PacedAfterARestore, AndSoDoesARepair) {
  Spec kept = heavy("kept", 1, 1);
  kept.stages[0].on = {edge_of(1), edge_of(2)};
  plant.admit(kept);
  ASSERT_TRUE(uses(*plant.plant, *plant.status("kept")->grants.front().grant, node_part(edge_of(1))));
  restore_after([&] {
    plant.admit(heavy("old", 0, 2));
    set_management(camera_of(0), agent::Fault::Kind::cut);
  });
  plant.run(2 * kSecond);
  ASSERT_NE(plant.breakdowns.inflict(Breakdowns::Kind::kill, edge_of(1)), nullptr);
  plant.run(2 * kSecond);
  const auto marked = plant.marked_frames.marked("kept");
  EXPECT_EQ(plant.hears("kept", kSecond), Words{"m"});
  EXPECT_EQ(plant.marked_frames.marked("kept"), marked);
}

TEST_P(PacedAfterARestore, N2123AGrantThatWaitsStartsWhenItsChainGoesOut) {
  Spec spec = plant.line("c", "m", 1);
  spec.deadline_us = 100'000;
  spec.stages[0].on = {edge_of(1), edge_of(2)};
  plant.admit(spec);
  ASSERT_TRUE(uses(*plant.plant, *plant.status("c")->grants.front().grant, node_part(edge_of(1))));
  // The agent that is not heard had all of the other edge node's cable.
  const auto free_room = [&](ledger::Tables& backup) {
    const ResourceIndex port = plant.plant->ports(edge_of(2)).front().in;
    const ledger::FreedRoom::Share share{port, plant.plant->ports(camera_of(0)).front().out,
                                         plant.plant->capacity(port)};
    backup.freed_room = {std::make_shared<const ledger::FreedRoom>(
        ledger::FreedRoom{.sender = camera_of(0), .receiver = edge_of(2), .shares = {share}})};
  };
  restore_after([&] { set_management(camera_of(0), agent::Fault::Kind::cut); }, free_room);
  plant.run(2 * kSecond);
  plant.ask(controller::Write{{ledger::SetMode{{node_part(edge_of(1))}, Mode::draining}}});
  EXPECT_EQ(plant.hears("c", kSecond), Words{"m"});
  ASSERT_EQ(std::ranges::count(plant.status("c")->grants, Phase::installing, &Holding::phase), 1);
  ASSERT_NE(plant.breakdowns.inflict(Breakdowns::Kind::kill, edge_of(1)), nullptr);
  plant.run(2 * kSecond);
  EXPECT_EQ(plant.status("c")->state, State::running);
  EXPECT_EQ(plant.hears("c", kSecond), Words{"m"});
}

TEST_P(PacedAfterARestore, N2124AProtectedChainOutlivesOneNodeAfterAnother) {
  Spec spec = plant.line("c", "m", 1);
  spec.deadline_us = 100'000;
  spec.protection = Protection::edge;
  plant.admit(spec);
  restore_after([&] { set_management(camera_of(0), agent::Fault::Kind::cut); });
  plant.run(2 * kSecond);
  const ChainPtr chain = plant.status("c");
  ASSERT_EQ(chain->grants.size(), 2);
  for (const Holding& holding : chain->grants) {
    const NodeIndex node = index_of_resource(jobs_of(*holding.grant).front().resource);
    ASSERT_NE(plant.breakdowns.inflict(Breakdowns::Kind::kill, node), nullptr);
    plant.run(2 * kSecond);
    EXPECT_EQ(plant.status("c")->state, State::running);
    EXPECT_EQ(plant.hears("c", kSecond), Words{"m"});
  }
}

TEST_P(PacedAfterARestore, N2124AChainLeavesAModelThatFails) {
  Spec spec = plant.line("c", "m", 1);
  spec.deadline_us = 100'000;
  spec.stages[0].on = {edge_of(1), edge_of(2)};
  plant.admit(spec);
  ASSERT_TRUE(uses(*plant.plant, *plant.status("c")->grants.front().grant, node_part(edge_of(1))));
  restore_after([&] { set_management(camera_of(0), agent::Fault::Kind::cut); });
  plant.run(2 * kSecond);
  plant.set_program("m", edge_of(1), {1, Mood::failing});
  plant.run(3 * kSecond);
  EXPECT_EQ(plant.hears("c", kSecond), Words{"m"});
}

TEST_P(PacedAfterARestore, AChainThatHasRunAllAlongKeepsItsMarks) {
  plant.admit(heavy("kept", 1, 1));
  restore_after([&] { set_management(camera_of(0), agent::Fault::Kind::cut); });
  plant.run(3 * kSecond);
  EXPECT_EQ(plant.hears("kept", kSecond), Words{"m"});
  set_management(camera_of(0), agent::Fault::Kind::restore);
  EXPECT_EQ(plant.hears("kept", 2 * kSecond), Words{"m"});
  EXPECT_EQ(plant.marked_frames.unmarked("kept"), 0);
}

TEST_P(PacedAfterARestore, AChainLeavesAnAgentThatMayHaveDroppedItsGrant) {
  Spec kept = heavy("kept", 1, 1);
  kept.bytes = 1'000;  // so that a second grant fits beside the first
  kept.stages[0].on = {edge_of(1), edge_of(2)};
  plant.admit(kept);
  ASSERT_TRUE(uses(*plant.plant, *plant.status("kept")->grants.front().grant, node_part(edge_of(1))));
  restore_after([&] {
    plant.retire("kept");
    plant.run(kSecond);
    set_management(edge_of(1), agent::Fault::Kind::cut);
  });
  plant.run(4 * kSecond);
  EXPECT_EQ(plant.hears("kept", kSecond), Words{"m"});
}

TEST_P(Paced, ALineWhoseStageHasFailedBrieflyOutlivesTheNodeOfItsFallback) {
  Spec spec = plant.line("c", "m");
  spec.deadline_us = 100'000;
  spec.protection = Protection::edge;
  spec.stages[0].on = {edge_of(0), edge_of(1)};
  plant.admit(spec);
  ASSERT_EQ(jobs_of(*plant.status("c")->grants.front().grant).front().resource, node_resource(edge_of(0)));
  plant.set_program("m", edge_of(0), {1, Mood::failing});
  plant.run(50 * kMillisecond);
  plant.set_program("m", edge_of(0), {1, Mood::well});
  plant.run(3 * kSecond);
  ASSERT_NE(plant.breakdowns.inflict(Breakdowns::Kind::kill, edge_of(1)), nullptr);
  EXPECT_EQ(plant.hears("c", 2 * kSecond), Words{"m"});
}

// The silent way to the dead sink starts the fallback, though the edge node works.
TEST_P(Paced, AProtectedGraphThatLosesASinkGoesOnForTheOther) {
  Spec spec = plant.line("c", "m");
  spec.deadline_us = 100'000;
  spec.protection = Protection::edge;
  spec.sink_from = made_by(0);
  spec.other_sinks = {{plc_of(1), made_by(0)}};
  plant.admit(spec);
  plant.run(kSecond);
  ASSERT_NE(plant.breakdowns.inflict(Breakdowns::Kind::kill, plc_of(1)), nullptr);
  EXPECT_EQ(plant.hears("c", 3 * kSecond, plc_of(0)), Words{"m"});
  EXPECT_THAT(plant.status("c")->grants, ::testing::Each(::testing::Field(&Holding::phase, Phase::active)));
}

}  // namespace
}  // namespace hollowmere::simulation
