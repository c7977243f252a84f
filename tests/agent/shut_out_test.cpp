#include "agent/shut_out.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "rig.h"

namespace hollowmere::agent {
namespace {

// The first switch hears that the key of its neighbour, the first edge node, is revoked.
class RevokedNeighbour : public testing::Test {
 protected:
  RevokedNeighbour() {
    rig.run(kSecond);
    Rig::Process& process = rig.at(kSw1);
    protocol::Slice slice = rig.slice_for(process);
    for (protocol::Slice::Port& port : slice.ports)
      port.is_revoked = port.far_address == Rig::address_of(rig.at(kEdge1));
    process.frames.emplace_back(process.controller, encode(protocol::ToAgent(slice)));
    rig.run(100 * kMillisecond);
  }

  bool is_shut_out() { return !rig.links_in(kEdge1, protocol::LinkState::silent).empty(); }

  Rig rig;
};

TEST_F(RevokedNeighbour, IsShutOutAfterThreeSeconds) {
  rig.run(2'800 * kMillisecond);
  EXPECT_FALSE(is_shut_out());
  rig.run(400 * kMillisecond);
  EXPECT_TRUE(is_shut_out());
}

TEST_F(RevokedNeighbour, KeepsItsTimeWhileNoControllerCouldTellOfItsNewKey) {
  rig.fault(kSw1, {Fault::Kind::cut});
  rig.run(8 * kSecond);
  EXPECT_FALSE(is_shut_out());
}

TEST(ShutOut, CountsNeitherAStallNorAnOutageAndGoesOnAfterThem) {
  protocol::Slice slice{.ports = {{.far_address = "there", .is_revoked = true}}};
  ShutOut shut_out;
  shut_out.take(slice);
  Micros now = 0;
  const auto closes_within = [&](Micros duration, bool is_served) {
    for (const Micros end = now + duration; now < end; now += 10 * kMillisecond) {
      if (const protocol::Slice* closed = shut_out.poll(now, is_served)) return closed->ports[0].far_address.empty();
    }
    return false;
  };
  EXPECT_FALSE(closes_within(2 * kSecond, true));
  EXPECT_FALSE(closes_within(10 * kSecond, false));
  now += 10 * kSecond;
  EXPECT_FALSE(closes_within(800 * kMillisecond, true));
  EXPECT_TRUE(closes_within(300 * kMillisecond, true));
}

}  // namespace
}  // namespace hollowmere::agent
