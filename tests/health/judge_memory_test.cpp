// What the judge remembers and leaves out must change no verdict. The rig holds each ruling against the oracle's.

#include <gtest/gtest.h>

#include "health/passive_rig.h"

namespace hollowmere::health {
namespace {

using namespace std::chrono_literals;

// Three rooms with a switch and six servers each. Each room hosts a camera, with a spare host next door.
class Rooms : public ::testing::TestWithParam<std::uint32_t> {
 protected:
  static constexpr int kRooms = 3;
  static constexpr int kServers = 6;
  static constexpr NodeIndex server(int room, int which) { return kRooms + kServers * (room % kRooms) + which; }
  static constexpr NodeIndex camera(int room) { return kRooms * (kServers + 1) + room; }

  static PlantPtr three_rooms() {
    Cabling cabling;
    for (int room = 0; room < kRooms; ++room) cabling.add_switch(fmt::format("room{}", room));
    for (int room = 0; room < kRooms; ++room) cabling.join(room, (room + 1) % kRooms);
    for (int index = 0; index < kRooms * kServers; ++index)
      cabling.add_host(index / kServers, NodeKind::edge, fmt::format("room{}", index / kServers));
    for (int room = 0; room < kRooms; ++room) cabling.add_hosted(room, {server(room, 0), server(room + 1, 1)});
    return std::make_shared<const Plant>(std::move(cabling.layout));
  }

  std::set<PartIndex> servers_of_room() {
    std::set<PartIndex> parts;
    for (int which = 0; which < kServers; ++which) parts.insert(node_part(server(0, which)));
    return parts;
  }

  PassiveRig rig{three_rooms(), {}, GetParam()};
};

INSTANTIATE_TEST_SUITE_P(Seeds, Rooms, ::testing::Range<std::uint32_t>(1, 9));

TEST_P(Rooms, ServersThatDieTogetherAreSuspectInOneVerdict) {
  rig.broken = servers_of_room();
  const PlantTime began = rig.now;
  while (rig.ever_closed.empty() && rig.now - began < 1s) rig.pass(2ms);
  EXPECT_EQ(rig.ever_closed, rig.broken) << rig.story;
  EXPECT_LE(rig.now - began, 60ms);
  rig.pass(900ms);
  EXPECT_EQ(rig.worse_than(Condition::down), rig.broken) << rig.story;
  EXPECT_EQ(rig.story.find("healthy"), std::string::npos) << rig.story;
}

TEST_P(Rooms, ServersThatAreOnlyOutOfTouchAreNotSuspectWhileOneOfThemIsReached) {
  for (const PartIndex part : servers_of_room()) rig.out_of_touch.insert(index_of_part(part));
  const auto is_inside = [&](NodeIndex node) { return rig.out_of_touch.contains(node); };
  bool is_first = true;
  for (const Way& way : probes_of(*rig.plant).all()) {
    const bool crosses = is_inside(rig.plant->from(way.first)) != is_inside(rig.plant->to(way.last));
    if (crosses && !std::exchange(is_first, false)) rig.blocked.insert({way, reversed(way)});
  }
  rig.pass(190ms);
  EXPECT_TRUE(rig.ever_silent.empty()) << rig.story;
}

TEST_P(Rooms, TheJudgeRestsWhileNothingChangesHoweverMuchIsAmiss) {
  rig.broken = servers_of_room();
  rig.out_of_touch = {server(1, 2), server(1, 3)};
  rig.devices_answer_pings = true;
  rig.pass(4s);
  rig.rulings = 0;
  rig.pass(5s);
  EXPECT_EQ(rig.rulings, 5);
  rig.broken.insert(node_part(server(2, 3)));
  rig.pass(70ms);
  EXPECT_EQ(rig.node(server(2, 3)), Condition::suspect);
}

TEST_P(Rooms, AnyStoryGetsTheOraclesVerdicts) {
  std::mt19937 draw(GetParam());
  const auto flip = [](auto& set, const auto& item) {
    if (set.erase(item) == 0) set.insert(item);
  };
  const auto flip_program = [&](NodeIndex node, AttachedProgram program) {
    std::vector<AttachedProgram>& all = rig.programs[node];
    program.since_us = micros(rig.now);
    if (std::erase_if(all, [&](const auto& old) { return old.key() == program.key(); }) == 0) all.push_back(program);
  };
  rig.devices_answer_pings = true;
  for (int step = 0; step < 60 && !HasFailure(); ++step) {
    const int room = static_cast<int>(draw() % kRooms);
    const NodeIndex node = server(room, static_cast<int>(draw() % kServers));
    const Micros now_us = micros(rig.now);
    switch (draw() % 8) {
      case 0:
        flip(rig.broken, node_part(node));
        break;
      case 1:
        flip(rig.broken, link_part(draw() % rig.plant->links().size()));
        break;
      case 2:
        flip(rig.out_of_touch, node);
        break;
      case 3:
        rig.broken.clear();
        break;
      case 4:
        flip_program(node, {node, ProgramRole::stage, "model", 1});
        break;
      case 5:
        flip_program(node, {.node = node,
                            .name = "model",
                            .processes = 1,
                            .streaks = {{chain_key("c"), now_us - kSecond, now_us, false, true, 1}}});
        break;
      default:
        flip_program(
            server(room, 0),
            {.node = camera(room), .role = ProgramRole::source, .name = "c", .processes = 1, .host = server(room, 0)});
    }
    rig.pass(std::array<Duration, 4>{20ms, 300ms, 1s, 4s}.at(draw() % 4));
  }
  EXPECT_FALSE(rig.tables.programs->all.empty());
}

}  // namespace
}  // namespace hollowmere::health
