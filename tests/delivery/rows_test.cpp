// How the agents' rows become the counts of chains and of their sinks.

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <functional>
#include <map>

#include "delivery/store.h"

namespace hollowmere {
namespace {

constexpr NodeIndex kPlc = 3;
constexpr NodeIndex kDisplay = 12;

class Rows : public testing::Test {
 protected:
  using Lost = std::map<std::string, std::vector<std::uint64_t>>;  // the chain's own, and then its sinks'

  void count(const std::string& id, std::optional<std::uint8_t> index, NodeIndex sink, std::uint64_t lost) {
    rows.push_back({.id = row_id(id, index, sink), .lost = lost, .sink = sink});
  }
  void put(const std::string& id, NodeIndex first, std::vector<Sink> others = {}) {
    Spec spec{.id = id, .sink = first};
    spec.other_sinks = std::move(others);
    specs[id] = std::make_shared<const Spec>(spec);
  }
  Lost read() {
    const std::vector<Delivery> chains = by_chain(rows, [&](std::string_view id) { return specs[std::string(id)]; });
    EXPECT_TRUE(std::ranges::is_sorted(chains, {}, &Delivery::id));
    Lost lost;
    for (const Delivery& chain : chains) {
      lost[chain.id].push_back(chain.lost);
      for (const Delivery& sink : chain.sinks.value) lost[chain.id].push_back(sink.lost);
    }
    return lost;
  }

  std::vector<Delivery> rows;
  std::map<std::string, SpecPtr> specs;
};

TEST_F(Rows, AnIdIsOnlyText) {
  count("cam", 0, kPlc, 1);
  count("cam 0", {}, kPlc, 2);
  count("cam 1", 0, kPlc, 3);
  count("cam 1", 1, kDisplay, 4);
  count("weld check", {}, kPlc, 5);
  EXPECT_EQ(read(), (Lost{{"cam", {1, 1}}, {"cam 0", {2}}, {"cam 1", {3, 3, 4}}, {"weld check", {5}}}));
}

TEST_F(Rows, ThoseOfAnEarlierReleaseAreReadByTheLedgersIds) {
  rows = {{.id = "cam", .lost = 1},
          {.id = "cam 0", .lost = 2},
          {.id = "my fan 0", .lost = 3},
          {.id = "my fan 1", .lost = 4},
          {.id = "weld check", .lost = 5}};
  put("cam 0", kPlc);
  count("my fan", 1, kDisplay, 10);
  EXPECT_EQ(read(), (Lost{{"cam", {1}}, {"cam 0", {2}}, {"my fan", {3, 3, 14}}, {"weld check", {5}}}));
}

TEST_F(Rows, ASinkKeepsItsCountsInAnyPlaceAndTheChainsOwnNeverFall) {
  count("fan", {}, kPlc, 100);
  count("fan", 0, kPlc, 1);
  count("fan", 1, kDisplay, 20);
  count("fan", 0, kDisplay, 0);
  put("fan", kDisplay, {{kPlc}});
  EXPECT_EQ(read(), (Lost{{"fan", {101, 20, 101}}}));
  put("fan", kDisplay);
  EXPECT_EQ(read(), (Lost{{"fan", {101, 20}}}));
}

TEST_F(Rows, AnotherOrderAfterTheUpgradeMovesNoEarlierCounts) {
  rows = {{.id = "fan 0", .lost = 100}, {.id = "fan 1", .lost = 2'000}};
  count("fan", 0, kDisplay, 10);
  count("fan", 1, kPlc, 20);
  put("fan", kDisplay, {{kPlc}});
  EXPECT_EQ(read(), (Lost{{"fan", {110, 110, 2'020}}}));
  put("fan", kPlc, {{kDisplay}});
  count("fan", 1, kDisplay, 1);
  EXPECT_EQ(read(), (Lost{{"fan", {110, 2'020, 111}}}));
  count("fan", 0, kPlc, 2);
  EXPECT_EQ(read(), (Lost{{"fan", {112, 2'022, 111}}}));
}

TEST_F(Rows, SinksThatSwapAndSwapBackKeepWhatAnEarlierReleaseCounted) {
  rows = {{.id = "fan 0", .lost = 100}, {.id = "fan 1", .lost = 2'000}};
  put("fan", kPlc, {{kDisplay}});
  ledger::Tables tables;
  tables.chains.push_back(std::make_shared<const Chain>(Chain{{.spec = specs["fan"]}, {}, {}}));
  delivery::Store late;
  late.merge({.boot = 1, .chains = std::make_shared<const std::vector<Delivery>>(rows)});
  delivery::Store first = late;
  first.name_old_rows(tables);
  for (const delivery::SinkRecord& record : first.records_other_than(late.digests())) late.merge(record);
  rows = *late.counts().tallies.at(0);
  for (const int place : {0, 1}) {
    count("fan", place, kPlc, 0);
    count("fan", place, kDisplay, 0);
  }
  put("fan", kDisplay, {{kPlc}});
  EXPECT_EQ(read(), (Lost{{"fan", {100, 2'000, 100}}}));
  put("fan", kPlc, {{kDisplay}});
  EXPECT_EQ(read(), (Lost{{"fan", {100, 100, 2'000}}}));
}

TEST_F(Rows, WhatALineCountedAtEachOfItsSinksStaysThere) {
  count("fan", {}, kPlc, 100);
  count("fan", {}, kDisplay, 20);
  EXPECT_EQ(read(), (Lost{{"fan", {120}}}));
  count("fan", 0, kPlc, 1);
  count("fan", 1, kDisplay, 2);
  put("fan", kPlc, {{kDisplay}});
  EXPECT_EQ(read(), (Lost{{"fan", {121, 101, 22}}}));
}

}  // namespace
}  // namespace hollowmere
