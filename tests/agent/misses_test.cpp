// What agents remember of missed cycles, and the reasons that a controller makes of it.

#include <gmock/gmock.h>

#include "dataplane/drops.h"
#include "delivery/reasons.h"
#include "support/known.h"
#include "works.h"

namespace hollowmere::agent {
namespace {

using attachment::Cause;
using attachment::Role;
using delivery::Miss;
using protocol::Fate;
using protocol::HopEnds;
using protocol::Mishap;
using testing::IsEmpty;
using testing::SizeIs;

constexpr Micros kMs = kMillisecond;

// A miss is counted a deadline and 250 ms after its cycle.
std::vector<Miss> misses_in(Rig& rig, delivery::Testimony& testimony, const delivery::MissFilter& filter = {}) {
  rig.run(400 * kMs);
  rig.misses.clear();
  rig.send(protocol::AskMisses{1, chain_key("c")});
  rig.run(20 * kMs);
  testimony = {{rig.misses.begin(), rig.misses.end()}};
  return delivery::list_misses(testimony, rig.plant(), filter).misses;
}

// Hop k of the chain has its one slot k ms after the release. Its frames go early, and reach the stage after 0.1 ms.
class RealMisses : public testing::Test, protected Works {
 protected:
  RealMisses() {
    protocol::Install install = attached().install(0);
    install.ids = {"cam", "sw1", "edge1", "edge1", "sw2", "plc"};
    admit(attached(), install);
    rig.run(100 * kMs);
    victim_us = (rig.plant_time() / kPeriod + 3) * kPeriod;
  }

  std::vector<Miss> listed(const delivery::MissFilter& filter = {}) { return misses_in(rig, testimony_, filter); }
  void answer_victim(Role role, const Carriers::Answer& answer) {
    carriers.answer = [=, this](const Carriers::Called& call) {
      return call.program.role == role && call.instance_us == victim_us ? answer : Carriers::Answer{};
    };
  }
  void delay_victim(NodeIndex to, const std::vector<Micros>& delays) {
    carriers.delays = [=, this](const Carriers::Sent& sent) {
      const bool is_it = sent.to == std::to_string(to) && sent.head.label.frame.release_us == victim_us;
      return is_it ? delays : std::vector<Micros>{0};
    };
  }
  [[nodiscard]] const Carriers::Heard& heard_of_victim() const {
    return *std::ranges::find(carriers.heard, victim_us, &Carriers::Heard::instance_us);
  }

  Micros victim_us = 0;

 private:
  delivery::Testimony testimony_;
};

TEST_F(RealMisses, FramesThatAreOnTimeLeaveNoRecord) {
  EXPECT_THAT(listed(), IsEmpty());
  ASSERT_THAT(rig.misses, SizeIs(4));
  for (const auto& [address, answer] : rig.misses) EXPECT_THAT(answer.drops, IsEmpty());
}

TEST_F(RealMisses, ASlowLinkIsNamedWithTheTimesDueAndCame) {
  delay_victim(kEdge1, {9'200});
  const std::vector<Miss> all = listed();
  ASSERT_THAT(all, SizeIs(1));
  EXPECT_EQ(all[0].first_release_us, victim_us);
  EXPECT_EQ(all[0].fate, Fate::jitter);
  const protocol::Drop& drop = *all[0].drop;
  EXPECT_EQ(drop.mishap, Mishap::came_late);
  EXPECT_EQ(drop.hop, (HopEnds{kSw1, kEdge1}));
  EXPECT_EQ(drop.link, 1);
  EXPECT_EQ(drop.due_us, victim_us + 2 * kMs);
  EXPECT_NEAR(*drop.came_us - victim_us, 9'300, 200);
  EXPECT_EQ(heard_of_victim().cause, Cause::late);
  EXPECT_EQ(heard_of_victim().hop, "sw1 -> edge1");
}

TEST_F(RealMisses, AStageThatOverrunsIsNamedWithTheTimeOfItsAnswer) {
  answer_victim(Role::stage, {.after_us = 9'400});
  const std::vector<Miss> all = listed();
  ASSERT_THAT(all, SizeIs(1));
  const protocol::Drop& drop = *all[0].drop;
  EXPECT_EQ(std::tuple(drop.mishap, drop.fate, drop.program), std::tuple(Mishap::stage, Fate::overran, "p"));
  EXPECT_EQ(drop.due_us, victim_us + 3 * kMs);
  EXPECT_NEAR(drop.came_us.value_or(0) - victim_us, 9'500, 200);
  EXPECT_EQ(heard_of_victim().hop, "edge1");
}

TEST_F(RealMisses, ALateFrameThatIsDroppedFurtherOnIsPutDownToWhereItFellBehind) {
  answer_victim(Role::stage, {.after_us = 4'900});
  delay_victim(kSw2, {5'200});
  const std::vector<Miss> all = listed();
  ASSERT_THAT(all, SizeIs(1));
  const protocol::Drop& drop = *all[0].drop;
  EXPECT_EQ(std::tuple(drop.mishap, drop.fate, drop.program), std::tuple(Mishap::stage, Fate::overran, "p"));
  EXPECT_EQ(drop.due_us, victim_us + 3 * kMs);
  EXPECT_NEAR(drop.came_us.value_or(0) - victim_us, 5 * kMs, 200);
}

TEST_F(RealMisses, ALateFrameThatMeetsItsDeadlineIsNoMissButIsCountedOnItsHop) {
  delay_victim(kEdge1, {2'400});
  EXPECT_THAT(listed(), IsEmpty());
  ASSERT_THAT(carriers.reported.saved, SizeIs(1));
  EXPECT_EQ(carriers.reported.saved[0].hop, (HopEnds{kSw1, kEdge1}));
  for (const auto& [address, answer] : rig.misses) EXPECT_THAT(answer.drops, IsEmpty());
}

TEST_F(RealMisses, ASourceThatFailsIsNamed) {
  answer_victim(Role::source, {.cause = Cause::failed});
  const std::vector<Miss> all = listed();
  ASSERT_THAT(all, SizeIs(1));
  EXPECT_EQ(all[0].drop->mishap, Mishap::source);
  EXPECT_EQ(heard_of_victim().hop, "cam");
}

TEST_F(RealMisses, AnAgentThatStallsIsNamedThoughItsNewsComesAfterTheSinkHasHeard) {
  carriers.is_stalled = [this](NodeIndex node) {
    return node == kEdge1 && rig.plant_time() >= victim_us && rig.plant_time() < victim_us + 29'900;
  };
  const std::vector<Miss> all = listed();
  ASSERT_THAT(all, SizeIs(3));
  EXPECT_EQ(heard_of_victim().cause, Cause::lost);
  for (const Miss& miss : all) {
    EXPECT_EQ(miss.drop->mishap, Mishap::agent_late);
    EXPECT_EQ(miss.drop->witness, kEdge1);
    EXPECT_NEAR(miss.drop->came_us.value_or(0) - victim_us, 29'900, 200);
  }
}

TEST_F(RealMisses, AFrameThatVanishesIsListedWithoutAHop) {
  delay_victim(kSw2, {});
  const std::vector<Miss> all = listed();
  ASSERT_THAT(all, SizeIs(1));
  EXPECT_EQ(std::pair(all[0].fate, all[0].drop), (std::pair<Fate, const protocol::Drop*>(Fate::lost, nullptr)));
  EXPECT_EQ(heard_of_victim().hop, "");
}

TEST_F(RealMisses, ASinkThatIsAwayTakesOneRecordHoweverLong) {
  carriers.has_sink = false;
  rig.run(3 * kSecond);
  carriers.has_sink = true;
  const std::vector<Miss> all = listed();
  ASSERT_THAT(all, SizeIs(1));
  EXPECT_EQ(all[0].cycles, counted_misses());
  EXPECT_EQ(all[0].drop->mishap, Mishap::sink);
  EXPECT_THAT(rig.misses.at(Rig::address_of(rig.at(kPlc))).drops, SizeIs(1));
}

// As when a former camera overruns its last frame in the cycle in which the new one's result is late at the sink.
TEST_F(RealMisses, ASinkThatHadAResultIsNamedBeforeTheDropOfAnotherCopy) {
  carriers.has_sink = false;
  delivery::Testimony testimony;
  protocol::Drop other = *misses_in(rig, testimony).at(0).drop;
  other.mishap = Mishap::source;
  other.due_us = -1;
  testimony.answers.begin()->second.drops.push_back(other);
  EXPECT_EQ(delivery::list_misses(testimony, rig.plant()).misses.at(0).drop->mishap, Mishap::sink);
}

TEST_F(RealMisses, ADroppedCopyIsNoMissIfAnotherCameInTime) {
  keep_booked_times(rig);
  start(attached({.id = 2, .edge = kEdge2}).install(0));
  victim_us = (rig.plant_time() / kPeriod + 5) * kPeriod;
  delay_victim(kEdge1, {1'500});
  EXPECT_THAT(listed(), IsEmpty());
  EXPECT_THAT(rig.misses.at(std::to_string(kEdge1)).drops, SizeIs(1));
}

TEST_F(RealMisses, AFilterCutsASeriesAtItsCycles) {
  carriers.has_sink = false;
  rig.run(kSecond);
  const std::vector<Miss> some = listed({.from_us = victim_us + 1, .until_us = victim_us + 4 * kPeriod});
  ASSERT_THAT(some, SizeIs(1));
  EXPECT_EQ(std::pair(some[0].first_release_us, some[0].cycles), std::pair(victim_us + kPeriod, std::int64_t{3}));
}

TEST(MissesOfLargeFrames, ALostPartNamesItsLink) {
  Works works;
  keep_booked_times(works.rig);
  const Way way = attached({.bytes = 3'100});
  works.admit(way, changed(way.install(0), [](Grant& grant, Spec&) {
                grant.hops[0].runs = {{0, 4, 1'500}};
                grant.hops[1].runs = {{8, 2, 1'500}, {12, 2, 1'500}};
              }));
  works.rig.run(100 * kMs);
  bool lost = false;
  works.carriers.delays = [&](const Carriers::Sent& sent) {
    const bool is_it = sent.to == std::to_string(kEdge1) && sent.head.offset > 0 && !std::exchange(lost, true);
    return is_it ? std::vector<Micros>{} : std::vector<Micros>{0};
  };
  delivery::Testimony testimony;
  const std::vector<Miss> all = misses_in(works.rig, testimony);
  ASSERT_THAT(all, SizeIs(1));
  ASSERT_NE(all[0].drop, nullptr);
  EXPECT_EQ(all[0].drop->mishap, Mishap::incomplete);
  EXPECT_EQ(all[0].drop->hop, (HopEnds{kSw1, kEdge1}));

  lost = false;
  for (int step = 0; step < 20 && !lost; ++step) works.rig.run(kMs);
  works.rig.run(2 * kMs);
  works.carriers.core_at(kEdge1).on_overflow(works.rig.now());
  const std::vector<Miss> later = misses_in(works.rig, testimony);
  ASSERT_THAT(later, SizeIs(2));
  EXPECT_EQ(later[1].drop->mishap, Mishap::overloaded) << "the link is not to blame for the host's overflow";
  EXPECT_EQ(std::pair(later[0].fate, later[1].fate), std::pair(Fate::lost, Fate::host_lag));
}

// The kernel says only how many packets it has dropped, so nothing shows that the frame was among them.
TEST_F(RealMisses, AFrameThatAnOverloadedHostDropsWholeCountsAsItsLag) {
  delay_victim(kEdge1, {});
  rig.run(victim_us + 2 * kMs - rig.plant_time());
  carriers.core_at(kEdge1).on_overflow(rig.now());
  const std::vector<Miss> all = listed();
  ASSERT_THAT(all, SizeIs(1));
  expected_failure("N1046", all[0].fate == Fate::host_lag);
}

TEST(SimulatedMisses, EachCountedMissIsListedWithALinkThatWasLateAlsoAfterTheChainHasEnded) {
  Rig rig(false, 1, {.name = "rough", .exponential_p99_us = 2'000});
  rig.run(50 * kMs);
  rig.admit({});
  rig.run(70 * kSecond);  // a sink's log keeps the places of its misses for only a minute
  rig.send(protocol::EndDuty{"c", 1, rig.plant_time() - kPeriod});
  rig.send(protocol::Remove{1, rig.plant_time()});
  rig.run(3 * kSecond);
  delivery::Testimony testimony;
  std::uint64_t listed = 0;
  for (const Miss& miss : misses_in(rig, testimony)) {
    listed += miss.cycles;
    ASSERT_NE(miss.drop, nullptr);
    ASSERT_TRUE(miss.drop->link.has_value());
    ASSERT_GT(miss.drop->came_us, miss.drop->due_us);
  }
  EXPECT_GT(listed, 500);
  EXPECT_EQ(listed, rig.delivery().cycles() - rig.delivery().on_time);
}

TEST(DropLog, KeepsTheLatestTenThousand) {
  dataplane::DropLog log;
  for (Micros cycle = 0; cycle < 10'005; ++cycle)
    log.add({.chain = 7, .first_release_us = cycle, .last_release_us = cycle, .came_us = cycle}, 1);
  ASSERT_THAT(log.of(7), SizeIs(10'000));
  EXPECT_EQ(log.of(7).front().first_release_us, 5);
  EXPECT_THAT(log.of(8), IsEmpty());
}

}  // namespace
}  // namespace hollowmere::agent
