// An agent that has more real frames than it can carry.

#include <gmock/gmock.h>

#include <deque>

#include "base/codec.h"
#include "dispatch/shedder.h"
#include "works.h"

namespace hollowmere::agent {
namespace {

using attachment::Cause;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;

// Three chains pass the first edge node. In each period in which more of their frames are sent there than it has time
// for, it falls behind until its socket overflows.
class Overload : public testing::Test, protected Works {
 protected:
  Overload() {
    GrantId id = 0;
    for (const auto& [chain, priority] : {std::pair("middle", 5), {"low", 2}, {"high", 7}}) {
      ++id;
      const auto release_us = static_cast<std::int32_t>(id * 2'000);
      admit(attached({.id = id, .generation = id, .chain = chain, .release_us = release_us, .priority = priority}));
    }
    carriers.delays = [this](const Carriers::Sent& sent) {
      if (!is_frame_for_edge(sent)) return std::vector<Micros>{0};
      const bool is_dropped = ++frames_ == dropped_frame_;
      return is_dropped ? std::vector<Micros>{} : std::vector<Micros>{0};
    };
  }

  static bool is_frame_for_edge(const Carriers::Sent& sent) {
    return sent.to == std::to_string(kEdge1) && sent.payload_bytes > 0;
  }
  void run(Micros duration, Micros bearable_frames, bool is_stalled = false) {
    for (Micros period = 0; period < duration / kPeriod; ++period) {
      const bool overflows = std::exchange(frames_, 0) > bearable_frames;
      dropped_frame_ = overflows ? 1 + period % 3 : 0;
      for (Micros late_us = kStep; late_us <= kPeriod; late_us += kStep) {
        rig.run(kStep);
        if (!overflows) continue;
        if (!is_stalled || late_us == kPeriod) carriers.core_at(kEdge1).on_parcel("", "", rig.now(), late_us);
        carriers.core_at(kEdge1).on_overflow(rig.now());
      }
    }
  }
  void forget_the_past() {
    carriers.heard.clear();
    carriers.sent.clear();
  }

  static constexpr Micros kSlow = 2;
  static constexpr Micros kQuick = 3;
  static constexpr Micros kStep = 200;

 private:
  Micros frames_ = 0;  // in this period
  Micros dropped_frame_ = 0;
};

TEST_F(Overload, OnlyTheLowestPriorityLosesFramesAndTheyAreNotEvenSent) {
  run(500 * kMillisecond, kSlow);
  forget_the_past();
  run(kSecond, kSlow);
  EXPECT_THAT(misses("high"), IsEmpty());
  EXPECT_THAT(misses("middle"), IsEmpty());
  EXPECT_THAT(misses("low"), ElementsAre(Key(Cause::late)));
  EXPECT_GT(rig.delivery("low").host_lag, 100);
  EXPECT_EQ(std::ranges::count_if(carriers.sent, is_frame_for_edge), 200);
}

TEST_F(Overload, OnlyItsOwnAgentSaysSoUntilItIsOver) {
  const auto overloaded = [this] {
    std::vector<std::string> addresses;
    for (const auto& [address, report] : rig.timings) {
      if (report.is_overloaded) addresses.push_back(address);
    }
    return addresses;
  };
  run(2'500 * kMillisecond, kSlow);
  EXPECT_THAT(overloaded(), ElementsAre(std::to_string(kEdge1)));
  run(22 * kSecond, kQuick);
  EXPECT_THAT(overloaded(), IsEmpty());
}

TEST_F(Overload, TheRecordOfAShedFrameNamesTheOverloadedAgent) {
  run(kSecond, kSlow);
  rig.send(protocol::AskMisses{1, chain_key("low")});
  run(20 * kMillisecond, kSlow);
  const protocol::Drop& last = rig.misses.at(std::to_string(kSw1)).drops.back();
  EXPECT_EQ(last.mishap, protocol::Mishap::overloaded);
  EXPECT_EQ(last.witness, kEdge1);
}

TEST_F(Overload, NoLinkIsBlamed) {
  run(kSecond, kSlow);
  EXPECT_THAT(carriers.reported.lossy_ports, IsEmpty());
  for (const NodeIndex node : {kSw1, kEdge1}) EXPECT_THAT(rig.links_in(node, protocol::LinkState::degraded), IsEmpty());
}

TEST_F(Overload, AShedChainComesBackWhenThereIsTime) {
  run(500 * kMillisecond, kSlow);
  run(2'500 * kMillisecond, kQuick);
  forget_the_past();
  run(kSecond, kQuick);
  EXPECT_THAT(misses("low"), IsEmpty());
  EXPECT_THAT(carriers.reported.sheddings,
              ElementsAre(testing::FieldsAre("low", true), testing::FieldsAre("low", false)));
}

TEST_F(Overload, AChainThatStillDoesNotFitIsTriedEverMoreSeldom) {
  run(15 * kSecond, kSlow);
  EXPECT_THAT(carriers.reported.sheddings,
              testing::AllOf(testing::SizeIs(5), testing::Each(testing::Field(&carrier::Shedding::chain, "low"))));
}

// Nothing overflows, but each frame is read later than the one before.
TEST_F(Overload, FramesThatAWireThreadReadsTooLateShedTheLowestPriority) {
  std::deque<Carriers::Sent> waiting;
  carriers.delays = [&](const Carriers::Sent& sent) {
    if (!is_frame_for_edge(sent)) return std::vector<Micros>{0};
    waiting.push_back(sent);
    return std::vector<Micros>{};
  };
  carrier::Gatherer gatherer({});
  const Micros began = rig.now();
  for (int step = 0; step < 100 && carriers.reported.sheddings.empty(); ++step) {
    rig.run(kPeriod / 2);
    if (waiting.empty()) continue;
    const Carriers::Sent& sent = waiting.front();
    std::string bytes = encode(sent.head);
    Encoder(bytes).put(std::string(sent.payload_bytes, 'x'));
    const carrier::Reading reading{0, sent.at_us - rig.plant_time() + rig.now(), rig.now(), began};
    carriers.core_at(kEdge1).on_gathered(gatherer.take(std::make_shared<std::string>(sent.from), bytes, reading),
                                         rig.now());
    waiting.pop_front();
  }
  EXPECT_THAT(carriers.reported.sheddings, ElementsAre(testing::FieldsAre("low", true)));
}

TEST_F(Overload, StallsOfTheHostShedNobody) {
  run(2 * kSecond, kSlow, true);
  EXPECT_THAT(carriers.reported.sheddings, IsEmpty());
}

// N2344
TEST(Shedding, AChainThatNeverLeavesItsAgentIsShedBeforeItsSourcesTurn) {
  Works works(true);
  works.admit(attached({.id = 1, .generation = 1, .chain = "high", .priority = 7}));
  works.admit(attached({.id = 2, .generation = 2, .chain = "low", .release_us = 4'000, .priority = 2}));
  for (Micros late_us = 200; late_us < 100 * kMillisecond; late_us += 200) {
    works.rig.run(200);
    works.carriers.core_at(kEdge1).on_parcel("", "", works.rig.now(), late_us);
    works.carriers.core_at(kEdge1).on_overflow(works.rig.now());
  }
  works.carriers.calls.clear();
  works.carriers.heard.clear();
  works.rig.run(10 * kPeriod);
  EXPECT_THAT(works.misses("high"), IsEmpty());
  EXPECT_THAT(works.misses("low"), ElementsAre(testing::Pair(Cause::late, 10)));
  EXPECT_EQ(std::ranges::count(works.carriers.calls, "low", &Carriers::Called::chain), 0);
}

// N2480: the thread has time for little more than half of its tasks, and not even for the news of the shed chains.
TEST(Shedding, AThreadThatStaysBehindKeepsTheHigherPriorityOnTimeFromTheFirstFrame) {
  constexpr GrantId kChains = 16;
  Works works(true);
  for (GrantId id = 1; id <= kChains; ++id) {
    works.admit(attached({.id = id,
                          .generation = id,
                          .chain = id == 5 ? "high" : std::to_string(id),
                          .release_us = static_cast<std::int32_t>(id - 1) * 500,
                          .priority = id == 5 ? 7 : 2}));
  }
  works.rig.run(10 * kPeriod);
  works.carriers.heard.clear();
  works.carriers.most_steps = 1;
  works.rig.run(3 * kSecond);
  EXPECT_THAT(works.misses("high"), IsEmpty());
  EXPECT_THAT(works.carriers.reported.sheddings, testing::SizeIs(testing::Gt(4)));
  EXPECT_EQ(std::ranges::count(works.carriers.reported.sheddings, "high", &carrier::Shedding::chain), 0);

  // A failed trial has made the pause 8 s. One at a time, they would then take 7 s more to come back.
  works.carriers.most_steps = SIZE_MAX;
  works.rig.run(11 * kSecond);
  works.carriers.heard.clear();
  works.rig.run(10 * kPeriod);
  for (GrantId id = 1; id <= kChains; ++id) EXPECT_THAT(works.misses(id == 5 ? "high" : std::to_string(id)), IsEmpty());
}

// N2480: the agent is on time, but its stage is too slow for as long as both chains are carried.
TEST(Shedding, OverrunsShedTheLowestPriorityOnlyWhileTheAgentsCoresAreFull) {
  Works works(true);
  works.admit(attached({.id = 1, .generation = 1, .chain = "high", .priority = 7}));
  works.admit(attached({.id = 2, .generation = 2, .chain = "low", .release_us = 4'000, .priority = 2}));
  const std::vector<carrier::Shedding>& sheddings = works.carriers.reported.sheddings;
  works.carriers.answer = [&](const Carriers::Called& call) {
    const bool is_starved = call.program.role == attachment::Role::source && sheddings.size() % 2 == 0;
    return Carriers::Answer{.after_us = is_starved ? 3 * kPeriod : 0};
  };
  const auto run_with = [&](carrier::Crowding crowding, Micros duration) {
    works.carriers.core_at(kEdge1).obey(carrier::CoreUse{crowding}, works.rig.now());
    works.rig.run(duration);
  };
  run_with(carrier::Crowding::tight, kSecond);
  EXPECT_THAT(sheddings, IsEmpty());
  run_with(carrier::Crowding::full, 200 * kMillisecond);
  works.carriers.heard.clear();
  run_with(carrier::Crowding::tight, 5 * kSecond);
  EXPECT_THAT(sheddings, ElementsAre(testing::FieldsAre("low", true)));
  EXPECT_THAT(works.misses("high"), IsEmpty());

  // A trial ends as soon as the cores are full again, before any frame is lost.
  works.carriers.answer = [](const Carriers::Called& /*call*/) { return Carriers::Answer{}; };
  for (int left = 100; left > 0 && sheddings.size() < 2; --left) run_with(carrier::Crowding::none, kPeriod);
  run_with(carrier::Crowding::full, kPeriod);
  EXPECT_THAT(sheddings, ElementsAre(testing::_, testing::FieldsAre("low", false), testing::FieldsAre("low", true)));
}

TEST(Shedding, LateTimersShedNobodyWhileTheThreadHasTimeToSpare) {
  for (const bool has_time : {true, false}) {
    carrier::Report report;
    carrier::Shedder shedder(report);
    shedder.set_core_use({.carrier_has_time = has_time}, 0);
    for (const char* chain : {"a", "b"}) {
      dataplane::Flow flow;
      flow.holding = attached({.chain = chain}).install(0).holding;
      flow.period_us = kPeriod;
      flow.places.emplace_back().message = sent_by(kCam);
      shedder.sheds(flow, 0, 0);
    }
    for (Micros now = 0; now < 60 * kMillisecond; now += 100) {
      shedder.note_lateness(carrier::Shedder::timers, now / 2, now);
      shedder.note_loss(carrier::Shedder::timers, now);
    }
    EXPECT_EQ(report.sheddings.empty(), has_time);
  }
}

TEST(Shedding, MissedBookingsShedNobodyUntilAFrameIsLost) {
  for (const bool loses_one : {false, true}) {
    carrier::Report report;
    carrier::Shedder shedder(report);
    for (const char* chain : {"a", "b"}) {
      dataplane::Flow flow;
      flow.holding = attached({.chain = chain}).install(0).holding;
      flow.period_us = kPeriod;
      flow.places.emplace_back().message = sent_by(kCam);
      shedder.sheds(flow, 0, 0);
    }
    for (Micros now = 0; now < 100 * kMillisecond; now += 100) {
      shedder.note_lateness(carrier::Shedder::timers, now / 2, now);
      shedder.note_lapse(carrier::Shedder::timers, now);
      if (loses_one && now == 10 * kMillisecond) shedder.note_loss(carrier::Shedder::timers, now);
    }
    EXPECT_EQ(report.sheddings.size(), loses_one ? 1 : 0);
  }
}

// Two inlets take turns on a wire thread. One is kept up with, and the other's parcels wait ever longer.
TEST(Shedding, AnInletThatFallsBehindIsAnOverloadUnlessItsThreadHasBeenStalled) {
  for (const bool is_stalled : {false, true}) {
    carrier::Report report;
    carrier::Shedder shedder(report);
    for (const auto& [chain, priority] : {std::pair("high", 7), {"low", 2}}) {
      dataplane::Flow flow;
      flow.holding = attached({.chain = chain, .priority = priority}).install(0).holding;
      flow.period_us = kPeriod;
      flow.places.emplace_back().message = sent_by(kCam);
      shedder.sheds(flow, 0, 0);
    }
    for (Micros now = 0; now <= 60 * kMillisecond; now += kMillisecond) {
      const Micros busy_since = is_stalled ? now : 0;
      const carrier::Reading behind{1, now / 2, now, busy_since};
      shedder.note_lateness({0, now, now, busy_since});
      shedder.note_lateness(behind);
      if (now >= 20 * kMillisecond) shedder.note_loss(behind);
    }
    ASSERT_EQ(report.sheddings.size(), is_stalled ? 0 : 1);
    EXPECT_TRUE(is_stalled || report.sheddings[0].chain == "low");
  }
}

// N2285: a stall fills the socket. A thread with time to spare then catches up, and an overloaded one stays that late.
TEST(Shedding, LatenessThatAStallHasBegunIsAnOverloadIfWorkKeepsItUp) {
  for (const bool catches_up : {true, false}) {
    carrier::Report report;
    carrier::Shedder shedder(report);
    for (const char* chain : {"a", "b"}) {
      dataplane::Flow flow;
      flow.holding = attached({.chain = chain}).install(0).holding;
      flow.period_us = kPeriod;
      flow.places.emplace_back().message = sent_by(kCam);
      shedder.sheds(flow, 0, 0);
    }
    for (Micros now = 0; now < 400 * kMillisecond; now += 100) {
      shedder.note_lateness(carrier::Shedder::parcels, 5 * kMillisecond - (catches_up ? now % 50'000 / 10 : 0), now);
      shedder.note_loss(carrier::Shedder::parcels, now);
      if (catches_up && now % 50'000 == 49'900) now += 50'000;  // the next stall
    }
    EXPECT_EQ(report.sheddings.empty(), catches_up);
  }
}

TEST(Shedding, TimersThatAreOnlyDueTogetherAreNoOverloadButEverLaterOnesAre) {
  for (const Micros worst_us : {100, 2'000}) {
    carrier::Report report;
    carrier::Shedder shedder(report);
    for (const char* chain : {"a", "b"}) {
      dataplane::Flow flow;
      flow.holding = attached({.chain = chain}).install(0).holding;
      flow.period_us = kPeriod;
      flow.places.emplace_back().message = sent_by(kCam);
      shedder.sheds(flow, 0, 0);
    }
    for (Micros due = 0; due < kSecond; due += 2 * kPeriod) {
      for (Micros late_us = 0; late_us <= worst_us; late_us += 10)
        shedder.note_lateness(carrier::Shedder::timers, late_us, due + late_us);
      shedder.note_loss(carrier::Shedder::timers, due + worst_us);
    }
    EXPECT_EQ(report.sheddings.size(), worst_us > 100 ? 1 : 0);
  }
}

}  // namespace
}  // namespace hollowmere::agent
