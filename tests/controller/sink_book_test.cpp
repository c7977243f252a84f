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

TEST_F(DeadSinks, TheEndOfADutyIsKeptUntilTheSinksAgentHasSurelyHeardOfIt) {
  run("c", kEdgeA);
  const ChainPtr running = ledger.find("c");
  Chain retired = *running;
  retired.duty.reset();
  SinkBook book;
  book.on_change({running, std::make_shared<const Chain>(retired)});
  book.reckon(ledger.tables(), 60 * kSecond);
  EXPECT_EQ(book.ended_at({running->duty->sink}).size(), 1);
  book.take({.boot = 7, .tallies = {.at_us = 60 * kSecond}, .nodes = {kSwitch}});
  book.reckon(ledger.tables(), 60 * kSecond);
  EXPECT_TRUE(book.ended_at({running->duty->sink}).empty());
}

}  // namespace
}  // namespace hollowmere::controller
