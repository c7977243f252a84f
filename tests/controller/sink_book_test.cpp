#include "controller/sink_book.h"

#include "../ledger/fixture.h"

namespace hollowmere::controller {
namespace {

using namespace hollowmere::ledger;

using DeadSinks = LedgerTest;

TEST_F(DeadSinks, OneWithNoWitnessLosesCyclesOnlyFromWhenItsRegionFellSilent) {
  Layout layout = small_layout();
  const auto border = static_cast<LinkIndex>(layout.links.size());
  layout.links.push_back({"border", kEdgeB, kEdgeC, 1'000, 1, 125'000});
  run("c", kEdgeA);
  SinkBook book;
  book.take({.boot = 7, .tallies = {.at_us = kSecond}, .nodes = {kSwitch}});
  book.on_verdicts(
      {{{link_part(border), Condition::failed, 4 * kSecond}, {node_part(kSwitch), Condition::failed, 5 * kSecond}}},
      Plant(layout));
  const Duty duty = *ledger.find("c")->duty;
  book.reckon(ledger.tables(), 5 * kSecond + duty.deadline_us);
  const auto& unseen = book.records().at(7).unseen;
  ASSERT_EQ(unseen.size(), 1);
  EXPECT_EQ(unseen[0].cycles, kSecond / duty.period_us);
}

TEST_F(DeadSinks, OneThatIsRecalledFromTheDiskLosesCyclesOnlyOnceItIsKnownToBeDead) {
  run("c", kEdgeA);
  const Duty duty = *ledger.find("c")->duty;
  SinkBook book;
  book.recall({.boot = 7, .nodes = {kSwitch}, .counted_us = kSecond});
  book.reckon(ledger.tables(), 3 * kSecond);
  EXPECT_TRUE(book.records().at(7).unseen.empty());
  book.on_verdicts({{{link_part(link_to(kEdgeB)), Condition::failed, 4 * kSecond},
                     {node_part(kSwitch), Condition::failed, 5 * kSecond}}},
                   ledger.plant());
  book.reckon(ledger.tables(), 5 * kSecond + duty.deadline_us);
  EXPECT_EQ(book.records().at(7).unseen.at(0).cycles, kSecond / duty.period_us);
}

TEST_F(DeadSinks, OfTwoRecordsOfOneProcessTheOneThatKnowsMoreStands) {
  const SinkRecord old{.boot = 7, .counted_us = kSecond};
  const SinkRecord later{.boot = 7, .counted_us = 2 * kSecond};
  const SinkRecord dead{.boot = 7, .counted_us = 2 * kSecond, .closed = true, .unseen = {{1, "c", 20}}};
  SinkBook book;
  for (const SinkRecord& record : {old, later, dead, later, old}) book.adopt(record);
  EXPECT_EQ(book.records().at(7).counted_us, 2 * kSecond);
  EXPECT_EQ(book.records().at(7).unseen.size(), 1);
}

}  // namespace
}  // namespace hollowmere::controller
