// Agents that have more to do than they have time for.

#include <gtest/gtest.h>
#include <set>

#include "base/codec.h"
#include "dataplane/channel.h"
#include "rig.h"
#include "support/known.h"

namespace hollowmere::agent {
namespace {

constexpr Micros kMs = kMillisecond;

bool has_frame(const Datagram& datagram) {
  Decoder decoder(datagram.bytes);
  for (decoder.get<protocol::Header>(); !decoder.done();) {
    if (std::holds_alternative<protocol::Frame>(decoder.get<protocol::Record>())) return true;
  }
  return false;
}

// After an outage, all three requests may come before the sender's next tick.
TEST(BusyAgents, ALongGapIsSentAgainOnlyOnceAtATime) {
  for (const std::size_t lost : {1, 100}) {
    dataplane::Channel near("far", 1);
    dataplane::Channel far("near", 2);
    const auto pass = [](dataplane::Channel& from, dataplane::Channel* to) {
      std::vector<Datagram> datagrams;
      from.flush(0, datagrams);
      for (const Datagram& datagram : datagrams) {
        if (to != nullptr) to->receive(datagram.bytes, [](const protocol::Record&) {});
      }
      return datagrams;
    };
    for (std::size_t number = 0; number < lost + 2; ++number) {
      near.send(protocol::Frame{}, 0);
      pass(near, number == 0 || number > lost ? &far : nullptr);
    }
    for (int request = 0; request < 3; ++request) pass(far, &near);
    std::multiset<std::string> again;
    for (const Datagram& datagram : pass(near, nullptr)) again.insert(datagram.bytes);
    EXPECT_EQ(again.size(), lost == 1 ? 3 : lost);
    EXPECT_EQ(std::set(again.begin(), again.end()).size(), lost);
  }
}

// Its turns are 70 ms apart, as when each begins with a full socket.
TEST(BusyAgents, K23AChainThatLagsTooFarBehindABusyAgentIsGivenAReasonToMove) {
  Rig rig;
  rig.run(50 * kMs);
  rig.admit({.deadline_us = 10 * kPeriod, .laps = 4});
  rig.run(kSecond);
  ASSERT_EQ(rig.delivery().on_time, rig.delivery().cycles());
  const auto be_busy = [&] {
    rig.at(kSw1).paused = true;
    rig.run(69 * kMs);
    rig.at(kSw1).paused = false;
    rig.run(kMs);
  };
  for (int turn = 0; turn < 30; ++turn) be_busy();
  const Delivery before = rig.delivery();
  bool is_reported = false;
  for (int turn = 0; turn < 30; ++turn) {
    be_busy();
    for (const NodeIndex node : {kSw1, kEdge1, kEdge2, kSw2})
      is_reported |= !rig.links_in(node, protocol::LinkState::degraded).empty();
  }
  const Delivery after = rig.delivery();
  ASSERT_GT(after.cycles(), before.cycles() + 150);
  ASSERT_TRUE(rig.silences().empty());
  expected_failure("K23", is_reported || after.cycles() - after.on_time == before.cycles() - before.on_time);
}

TEST(BusyAgents, FramesPassWhileALongMessageIsTakenIn) {
  Rig rig;
  rig.run(50 * kMs);
  rig.admit({});
  std::string message;
  for (GrantId id = 2; id < 500; ++id) {
    const Way way{.id = id, .generation = id, .chain = fmt::format("d{}", id)};
    message += encode(protocol::ToAgent(way.install(rig.plant_time())));
  }
  Rig::Process& source = rig.at(kSw1);
  Micros now = rig.now();
  std::vector<Datagram> sent;
  source.agent->on_controller(source.controller, message, now, [&] {
    std::ranges::move(source.agent->poll_frames(now += kMs), std::back_inserter(sent));
  });
  ASSERT_GT(now, rig.now() + 300 * kMs);
  ASSERT_FALSE(sent.empty());
  EXPECT_GE(std::ranges::count_if(sent, has_frame), (now - rig.now()) / kPeriod - 2);
}

}  // namespace
}  // namespace hollowmere::agent
