#include "server/history.h"

#include <gtest/gtest.h>
#include <algorithm>
#include <random>
#include <thread>

#include "support/known.h"

namespace hollowmere::server {
namespace {

void append(History& history, Revision first, Revision last) {
  std::vector<ChainPtr> events;
  for (Revision revision = first; revision <= last; ++revision) {
    auto chain = std::make_shared<Chain>(Chain{{std::make_shared<const Spec>()}});
    chain->revision = revision;
    events.push_back(chain);
  }
  history.append(events);
  for (const ledger::Chore& chore : history.take_chores()) chore();
}

TEST(History, LetsGoOfLargeStatusesSoon) {
  History history(250'000);
  Spec large;
  large.stages.resize(8, {.wcet_us_on = std::vector<LabelledTime>(64)});
  const auto spec = std::make_shared<const Spec>(large);
  for (Revision revision = 1; revision <= 4'096; ++revision) {
    history.append({std::make_shared<const Chain>(Chain{{.spec = spec}, {.revision = revision}})});
    for (const ledger::Chore& chore : history.take_chores()) chore();
  }
  EXPECT_LT(spec.use_count(), 1'100);
  EXPECT_EQ(*history.read(0, 1)->at(0)->spec, large);
}

void append_noise(History& history) {
  std::mt19937 random(1);
  for (Revision revision = 1; revision <= 8'192; ++revision) {
    Spec spec{.id = std::string(2'000, ' ')};
    std::ranges::generate(spec.id, [&] { return static_cast<char>(random()); });
    spec.stages.resize(1, {.needs = std::vector<std::string>(500)});
    history.append(
        {std::make_shared<const Chain>(Chain{{.spec = std::make_shared<const Spec>(spec)}, {.revision = revision}})});
    for (const ledger::Chore& chore : history.take_chores()) chore();
  }
}

TEST(History, KeepsFewerRevisionsIfTheyAreLargeAndDoNotCompress) {
  History history(250'000, 4 << 20);
  append_noise(history);
  EXPECT_FALSE(history.read(4'096, 1));
  const std::vector<ChainPtr> kept = history.read(6'500, 10'000).value();
  EXPECT_EQ(kept.front()->revision, 6'501);
  EXPECT_EQ(kept.back()->revision, 8'192);
}

// With a 64th of the real bound on bytes, and specs as much smaller.
TEST(History, N10KeepsAllItsRevisionsHoweverLargeTheyAre) {
  History history(250'000, ledger::kMostPackedBytes / 64);
  append_noise(history);
  ASSERT_TRUE(history.read(8'000, 1));
  expected_failure("N10", history.read(0, 1).has_value());
}

TEST(History, KeepsWhatItPromisesAndSaysWhenMoreIsAsked) {
  History history(5000);
  for (Revision last = 700; last <= 70'000; last += 700) {
    append(history, last - 699, last);
    const Revision oldest = last - std::min<Revision>(last, 5000);
    const auto events = history.read(oldest, 10'000);
    ASSERT_TRUE(events);
    ASSERT_EQ(events->size(), last - oldest);
    EXPECT_EQ(events->front()->revision, oldest + 1);
    EXPECT_EQ(events->back()->revision, last);
  }
  EXPECT_FALSE(history.read(60'000, 1));
  EXPECT_TRUE(history.read(70'000, 1)->empty());
}

TEST(History, GivesBackTheRevisionsThatItHasEncoded) {
  History history(40'000);
  append(history, 1, 30'000);
  append(history, 30'001, 60'000);
  const std::vector<ChainPtr> events = history.read(20'001, 50'000).value();
  ASSERT_EQ(events.size(), 39'999);
  for (std::size_t index = 0; index < events.size(); ++index) ASSERT_EQ(events[index]->revision, 20'002 + index);
  EXPECT_EQ(events.front().use_count(), 1);
  EXPECT_EQ(events.back().use_count(), 2);
}

TEST(History, NeverBridgesARestart) {
  History history(5000);
  append(history, 1, 10);
  history.restart(500);
  append(history, 501, 502);
  EXPECT_FALSE(history.read(10, 100));
  EXPECT_EQ(history.read(500, 100)->size(), 2);
}

TEST(History, GivesAReaderEveryRevisionInOrderWhileItIsWritten) {
  constexpr Revision kLast = 50'000;
  History history(kLast);
  const std::jthread writer([&] {
    for (Revision last = 10; last <= kLast; last += 10) append(history, last - 9, last);
  });
  for (Revision seen = 0; seen < kLast;) {
    const std::vector<ChainPtr> events = history.read(seen, 1500).value();
    for (const ChainPtr& event : events) ASSERT_EQ(event->revision, ++seen);
  }
}

}  // namespace
}  // namespace hollowmere::server
