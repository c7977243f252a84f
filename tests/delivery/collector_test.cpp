#include "delivery/collector.h"

#include <deque>
#include <tuple>

#include "ledger/fixture.h"

namespace hollowmere::delivery {
namespace {

using namespace hollowmere::ledger;

constexpr Micros kPeriod = 10 * kMillisecond;

auto rows_of(std::vector<Delivery> rows) { return std::make_shared<const std::vector<Delivery>>(std::move(rows)); }

// Three controllers on one ledger, and a chain whose sink is in the switch's process.
class Counting : public LedgerTest {
 protected:
  Counting() {
    run("c", kEdgeA);
    for (std::uint32_t member = 0; member < 3; ++member) restart(member, {});
  }

  void restart(std::uint32_t member, Checkpoint disk) {
    const auto send = [=, this](std::uint32_t to, const Message& message) { mail_.emplace_back(member, to, message); };
    const auto send_to_all = [=](const Message& message) {
      for (const std::uint32_t step : {1, 2}) send((member + step) % 3, message);
    };
    const auto ask_agents = [this](const protocol::AskTallies& ask, const Awaited& awaited) {
      query = ask.query;
      questions.push_back(awaited);
    };
    controllers[member].emplace(member, 3,
                                Collector::Links{send, send_to_all, ask_agents, [this](NodeIndex) { return absent_at; },
                                                 [this] { return awaits_agents; }},
                                std::move(disk));
    controllers[member]->on_snapshot(ledger.tables());
  }

  void deliver() {
    for (; !mail_.empty(); mail_.pop_front()) {
      const auto& [from, to, message] = mail_.front();
      controllers[to]->on_message(from, message, ledger.tables());
    }
  }

  // No controller starts a round of its own.
  void poll() {
    for (std::uint32_t member = 0; member < 3; ++member) {
      if (const auto checkpoint = controllers[member]->poll(ledger.tables(), false, now(), now())) {
        disks[member] = *checkpoint;
        controllers[member]->on_saved(now());
      }
      deliver();
    }
  }

  void tally(std::uint64_t boot, Micros from_us, Delivery row) {
    row.id = std::string("c");
    controllers[0]->on_tallies(boot, {kSwitch}, {.chains = {row}, .from_us = from_us, .at_us = now()}, now());
    deliver();
  }

  void verdict(Condition condition) {
    const PartIndex part = node_part(kSwitch);
    apply({SetHealth{{{part, condition, now()}}}});
    for (auto& controller : controllers) controller->on_verdicts(ledger.tables(), {&part, 1});
  }

  Delivery read(std::uint32_t member) {
    std::optional<std::vector<Delivery>> rows;
    controllers[member]->read(true, [&](const Counts& counts) { rows = add_up(counts.tallies); });
    while (!rows) poll();
    return rows->empty() ? Delivery{} : rows->front();
  }

  [[nodiscard]] Micros now() const { return ledger.tables().time_us; }

  std::array<std::optional<Collector>, 3> controllers;
  std::array<Checkpoint, 3> disks;
  std::optional<PlantTime> absent_at = plant_time(kNever);
  bool awaits_agents = false;
  std::vector<Awaited> questions;  // for agents, at all controllers
  std::uint64_t query = 0;         // of the last

 private:
  std::deque<std::tuple<std::uint32_t, std::uint32_t, Message>> mail_;
};

TEST_F(Counting, AControllerWithAnOldDiskShowsNoLessThanTheOthers) {
  pass(kSecond);
  tally(7, 0, {.on_time = 100});
  const Checkpoint old = *controllers[1]->checkpoint();
  pass(kSecond);
  tally(7, 0, {.on_time = 200});
  pass(kSecond);
  tally(8, 2 * kSecond, {.on_time = 100});
  restart(1, old);
  const Delivery row = read(1);
  EXPECT_EQ(row.on_time, 300);
  EXPECT_EQ(row.cycles(), 300);
}

TEST_F(Counting, WhatOneControllerHasShownOutlivesIt) {
  tally(7, 0, {.on_time = 5});
  controllers[0]->on_message(1, Tally{.record = {.boot = 7, .chains = rows_of({{.id = "c", .on_time = 7}})}},
                             ledger.tables());
  EXPECT_EQ(read(0).on_time, 7);
  restart(0, {});
  EXPECT_EQ(read(1).on_time, 7);
}

TEST_F(Counting, WhatHasBeenShownOutlivesACrashOfItsAgentAndAllControllers) {
  for (const std::uint64_t on_time : {5, 6, 7}) {
    pass(kMillisecond);
    tally(7, 0, {.on_time = on_time});
    EXPECT_EQ(read(0).on_time, on_time);
  }
  for (std::uint32_t member = 0; member < 3; ++member) restart(member, disks[member]);
  EXPECT_EQ(read(2).on_time, 7);
}

TEST_F(Counting, ALateTallyTakesNothingBack) {
  tally(7, 0, {.on_time = 200, .jitter = 1});
  tally(7, 0, {.on_time = 199});
  for (std::uint32_t member = 0; member < 3; ++member) EXPECT_EQ(read(member).cycles(), 201);
}

TEST_F(Counting, ASinkLosesTheCyclesForWhichItsNewProcessWaitedForTheControllers) {
  pass(kSecond);
  tally(7, 0, {.on_time = 100});
  pass(10 * kSecond);
  controllers[0]->on_tallies(8, {kSwitch}, {.from_us = now(), .at_us = now(), .waited_us = 8 * kSecond}, now());
  deliver();
  for (const std::uint32_t member : {0, 1, 0}) EXPECT_EQ(read(member).lost, 800);
}

// The old process died with the controllers, and the new one began 2 s before they were back.
// N1588: its last tally had no cycle whose deadline was still to come.
TEST_F(Counting, ThoseThatNobodyWatchedAreShownAsUnobserved) {
  pass(kSecond);
  const Duty& duty = *ledger.find("c")->duty;
  const auto counted = static_cast<std::uint64_t>((kSecond - duty.deadline_us) / duty.period_us);
  ASSERT_LT(counted, 100);
  tally(7, 0, {.on_time = counted});
  pass(10 * kSecond);
  controllers[0]->on_tallies(8, {kSwitch}, {.from_us = now(), .at_us = now(), .waited_us = 2 * kSecond}, now());
  deliver();
  ASSERT_EQ(read(0).on_time, counted);
  for (const std::uint32_t member : {0, 1, 0}) {
    EXPECT_EQ(read(member).unobserved, 1'100 - counted);
    EXPECT_EQ(read(member).cycles(), counted);
  }
}

TEST_F(Counting, ASinkThatIsOutOfTouchLosesNothingUntilItsNeighboursMissIt) {
  pass(kSecond);
  tally(7, 0, {.on_time = 100});
  const Micros last_word_us = now();
  pass(10 * kSecond);
  const std::array parts{node_part(kSwitch), link_part(ledger.plant().ports(kSwitch).back().link)};
  apply({SetHealth{{{parts[0], Condition::down, last_word_us}, {parts[1], Condition::down, now()}}}});
  for (auto& controller : controllers) controller->on_verdicts(ledger.tables(), parts);
  pass(500 * kMillisecond);
  EXPECT_EQ(read(0).lost, 50);
}

TEST_F(Counting, ASinkLosesTheCyclesFromItsSilenceUntilAnotherProcessHasIt) {
  pass(kSecond);
  tally(7, 0, {.on_time = 100});
  pass(300 * kMillisecond);
  verdict(Condition::suspect);
  pass(200 * kMillisecond);
  verdict(Condition::healthy);
  tally(8, now(), {});
  pass(kSecond);
  for (const std::uint32_t member : {0, 1, 2, 0}) {
    const Delivery row = read(member);
    EXPECT_EQ(row.on_time, 100);
    EXPECT_EQ(row.lost, 20);
    EXPECT_EQ(row.longest_gap_cycles, 20);
  }
}

TEST_F(Counting, AnUnheardChainLosesNothingUntilItsSinkTurnsOutToHaveDied) {
  pass(kSecond);
  tally(7, 0, {.on_time = 100});
  verdict(Condition::unheard);
  pass(3 * kSecond);
  EXPECT_EQ(read(0).lost, 0);
  verdict(Condition::healthy);
  tally(8, now(), {});
  EXPECT_EQ(read(1).lost, 3 * kSecond / kPeriod);
}

TEST_F(Counting, ASinkThatIsDownLosesOnlyTheCyclesThatItIsKnownToHaveMissed) {
  pass(kSecond);
  tally(7, 0, {.on_time = 100});
  verdict(Condition::down);
  absent_at = plant_time(now() + 450 * kMillisecond);
  pass(3 * kSecond);
  EXPECT_EQ(read(0).lost, 20);
  absent_at.reset();
  pass(kSecond);
  EXPECT_EQ(read(1).lost, 20);
}

TEST_F(Counting, CyclesThatWereShownAsLostStaySoAndAreNotCountedAgain) {
  pass(kSecond);
  tally(7, 0, {.on_time = 100});
  verdict(Condition::down);
  pass(500 * kMillisecond);
  EXPECT_EQ(read(2).lost, 50);
  verdict(Condition::healthy);
  tally(7, 0, {.on_time = 130, .host_lag = 60, .lost = 10});
  const Delivery row = read(1);
  EXPECT_EQ(std::tuple(row.on_time, row.host_lag, row.lost), std::tuple(130, 20, 50));
}

TEST_F(Counting, AReadWaitsForAgentsThatAreWaitingToBeHeard) {
  apply({Register{{kSwitch}, "somewhere"}});
  bool answered = false;
  controllers[0]->read(true, [&](const Counts&) { answered = true; });
  const auto wait = [&](Micros time) {
    for (const Micros end = now() + time; now() < end; deliver()) {
      pass(100 * kMillisecond);
      poll();
    }
  };
  awaits_agents = true;
  wait(5 * kSecond);
  EXPECT_FALSE(answered);
  awaits_agents = false;
  wait(3 * kSecond);
  EXPECT_TRUE(answered);
}

TEST_F(Counting, AReadAsksAgainOnlyForThoseThatHaveNotAnswered) {
  apply({Register{{kSwitch}, "here"}});
  apply({Register{{kEdgeA}, "there"}});
  controllers[0]->read(false, [](const Counts&) {});
  poll();
  EXPECT_EQ(std::exchange(questions, {}), std::vector<Awaited>(3));
  controllers[1]->on_tallies(7, {kSwitch}, {.query = query, .at_us = now()}, now());
  deliver();
  pass(600 * kMillisecond);
  poll();
  EXPECT_EQ(questions, std::vector<Awaited>(3, std::vector{kEdgeA}));
}

TEST_F(Counting, ASinkThatOnlyLacksAControllerLosesNothing) {
  tally(7, 0, {.on_time = 1});
  verdict(Condition::unreachable);
  pass(kSecond);
  EXPECT_EQ(read(0).lost, 0);
}

TEST_F(Counting, AClockThatHasJumpedAheadAddsNoCycle) {
  controllers[0]->on_tallies(7, {kSwitch}, {.chains = {{.id = "c", .lost = 500}}, .at_us = 5 * kSecond}, now());
  EXPECT_EQ(read(0).cycles(), 0);
}

}  // namespace
}  // namespace hollowmere::delivery
