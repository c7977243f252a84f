#include "api/outages.h"

#include "ledger/fixture.h"
#include "rig.h"

namespace hollowmere::api {
namespace {

using namespace hollowmere::testing;

class Joined : public ledger::LedgerTest {
 protected:
  Joined() {
    ledger = ledger::Ledger(ledger::genesis(hollowmere::testing::small_plant(), 1, true));
    at(0);
    read(0, 0);
  }

  void at(Micros plant_us) { ledger.advance(plant_us, 1); }

  void fail_over(NodeIndex from, NodeIndex to, Micros silent_us) {
    at(silent_us + 20'000);
    judge(from, Condition::suspect, silent_us);
    repair("c", {.grants = {grant_on(to)}});
    at(silent_us + 30'000);
    start("c");
    judge(from, Condition::failed, silent_us);
  }

  void read(Micros now, std::uint64_t missed) {
    const std::vector<Delivery> reading{{.id = "c", .on_time = 1'000, .lost = missed}};
    misses_.add(std::exchange(last_, reading), reading, now);
  }

  // As a controller that has just loaded a snapshot would see them, and as one that has been there all along.
  std::deque<Outage> outages() {
    Outages fresh;
    fresh.catch_up(ledger::decode_tables(ledger::encode_tables(ledger.tables())));
    kept_.catch_up(ledger.tables());
    EXPECT_TRUE(std::ranges::equal(fresh.all(), kept_.all(), [](const Outage& a, const Outage& b) {
      return std::tie(a.number, a.cause, a.outcome, a.gap_us, a.went_to) ==
             std::tie(b.number, b.cause, b.outcome, b.gap_us, b.went_to);
    }));
    return fresh.all();
  }

  void measure(bool is_counted = true) {
    kept_.catch_up(ledger.tables());
    apply({kept_.measure(misses_, 0, kNever, [&](const std::string&) { return is_counted; })});
  }

 private:
  Outages kept_;
  RecentMisses misses_;
  std::vector<Delivery> last_;
};

TEST_F(Joined, AnOutageHasAnEstimatedGapUntilTheSinksIsKnown) {
  run("c", kEdgeA);
  fail_over(kEdgeA, kEdgeB, kSecond);
  measure();
  Outage outage = outages().at(0);
  EXPECT_EQ(outage.cause, link_part(link_to(kEdgeA)));
  EXPECT_EQ(outage.was_on, std::vector{kEdgeA});
  EXPECT_EQ(outage.went_to, std::vector{kEdgeB});
  EXPECT_EQ(outage.gap_us, 30'500);
  EXPECT_FALSE(outage.measured);

  read(4 * kSecond, 7);
  measure();
  ASSERT_EQ(outages().size(), 1U);
  outage = outages().at(0);
  EXPECT_EQ(outage.gap_us, 7 * outage.spec->period_us);
  EXPECT_TRUE(outage.measured);
}

TEST_F(Joined, ASilentLinkIsBlamedOnItsNodeOnceThatHasFailed) {
  run("c", kEdgeA);
  fail_over(kEdgeA, kEdgeB, kSecond);
  EXPECT_EQ(outages().at(0).cause, link_part(link_to(kEdgeA)));
  apply({ledger::SetHealth{{{node_part(kEdgeA), Condition::failed, kSecond}}}});
  EXPECT_EQ(outages().at(0).cause, node_part(kEdgeA));
}

TEST_F(Joined, ACutLinkIsNotBlamedOnAnEndThatWasSuspectForAMoment) {
  const PartIndex link = link_part(link_to(kEdgeA));
  const PartIndex node = node_part(kEdgeA);
  for (const Condition end : {Condition::healthy, Condition::failed}) {
    const std::string id(name_of(end));
    run(id, kEdgeA);
    apply({ledger::SetHealth{{{link, Condition::suspect, 1}, {node, Condition::suspect, 1}}}});
    EXPECT_EQ(outages().back().cause, node);
    apply({ledger::SetHealth{{{node, Condition::healthy, 1}}}});
    apply({ledger::SetHealth{{{link, end, 1}}}});
    EXPECT_EQ(outages().back().cause, link) << id;
    apply(request(ledger::Retire{id}));
    at(10 * kSecond);
  }
}

TEST(OutageOfAGraph, RemembersTheEndsThatItHasGotBack) {
  constexpr NodeIndex kSource = 1;
  constexpr NodeIndex kSink = 2;
  ledger::Tables tables = ledger::genesis(hollowmere::testing::small_plant(), 1, true);
  Micros now_us = 0;
  for (const auto& without : std::vector<std::vector<NodeIndex>>{{kSource, kSink}, {kSource}, {}}) {
    tables.history.add({.kind = ledger::HistoryEntry::moved,
                        .plant_us = now_us += kSecond,
                        .spec = std::make_shared<const Spec>(Spec{.id = "g"}),
                        .without = without},
                       10);
  }
  Outages outages;
  outages.catch_up(tables);
  ASSERT_EQ(outages.all().size(), 1U);
  EXPECT_TRUE(outages.all()[0].without.empty());
  EXPECT_EQ(outages.all()[0].was_without, (std::vector{kSink, kSource}));
  EXPECT_EQ(outages.all()[0].regrown_us, now_us);
}

TEST(MissesOfAGraph, AreMeasuredAfterAGapOfTenMinutes) {
  const Spec graph{.id = "g", .sink = 1, .other_sinks = {{.node = 2}}};
  RecentMisses misses;
  std::vector<Delivery> last;
  for (std::uint64_t second = 1; second <= 610; ++second) {
    const std::uint64_t lost = 100 * (std::min<std::uint64_t>(second, 601) - 1);
    std::vector<Delivery> reading{{.id = "g", .on_time = 100 * second}};
    reading[0].sinks.value = {{.on_time = 100 * second - lost, .lost = lost}};
    reading[0].sinks.value[0].sink = 2;
    misses.add(std::exchange(last, reading), reading, static_cast<Micros>(second) * kSecond);
  }
  EXPECT_EQ(misses.missed_around(graph, 2, 1'500'000, 1'900'000).value_or(RecentMisses::Missed{}).cycles, 60'000);
  EXPECT_EQ(misses.missed_around(graph, 1, 1'500'000, 1'900'000).value_or(RecentMisses::Missed{1}).cycles, 0);
  EXPECT_FALSE(misses.missed_around(graph, 2, 100 * kSecond, 101 * kSecond));
}

TEST(MissesOfAGraph, CountForAsLongAsASinkGetsNothing) {
  const Spec graph{.id = "g", .sink = 1, .other_sinks = {{.node = 2}}};
  RecentMisses misses;
  std::vector<Delivery> last;
  const auto read = [&](std::uint64_t second, std::uint64_t lost) {
    std::vector<Delivery> reading{{.id = "g", .on_time = 100 * second}};
    reading[0].sinks.value = {{.on_time = 100 * second}, {.on_time = 100 * second - lost, .lost = lost}};
    reading[0].sinks.value[0].sink = 1;
    reading[0].sinks.value[1].sink = 2;
    misses.add(std::exchange(last, reading), reading, static_cast<Micros>(second) * kSecond);
  };
  const auto missed_at = [&](NodeIndex sink) { return misses.missed_around(graph, sink, 1'500'000, 1'900'000); };
  read(1, 0);
  for (std::uint64_t second = 2; second <= 5; ++second) {
    read(second, 100 * second - 150);
    EXPECT_FALSE(missed_at(2)) << second;
  }
  read(6, 370);
  read(7, 371);
  EXPECT_EQ(missed_at(1).value().cycles, 0U);
  EXPECT_EQ(missed_at(2).value().cycles, 370U);
}

TEST_F(Joined, ARevokedChainIsOutUntilItIsAdmittedAgain) {
  run("c", kEdgeA);
  judge(kEdgeA, Condition::failed);
  repair("c", {.revocation = make_refusal(Reason::no_room, "full")});
  EXPECT_EQ(outages().at(0).back_us, kNever);
  at(5 * kSecond);
  run("c", kEdgeB);
  EXPECT_EQ(outages().at(0).back_us, 5 * kSecond);
  EXPECT_EQ(outages().at(0).why->message, "full");
}

TEST_F(Joined, TwoOutagesBetweenTheSameReadingsAreNotEachGivenAllTheMisses) {
  run("c", kEdgeA);
  fail_over(kEdgeA, kEdgeB, kSecond);
  fail_over(kEdgeB, kEdgeC, 2 * kSecond);
  read(4 * kSecond, 7);
  measure();
  ASSERT_EQ(outages().size(), 2U);
  for (const Outage& outage : outages())
    EXPECT_EQ(std::pair(outage.measured, *outage.gap_us), std::pair(false, 30'500L));
}

TEST_F(Joined, AStandbyLeavesNoGapButOnlyASinkThatCountsCanSaySo) {
  Spec spec = chain_spec("c");
  spec.standby = true;
  apply(request(ledger::Put{.spec = share(spec), .grants = {grant_on(kEdgeA), grant_on(kEdgeB)}}));
  start("c");
  at(kSecond);
  judge(kEdgeA, Condition::suspect, kSecond);
  read(4 * kSecond, 0);
  measure(false);
  EXPECT_EQ(outages().at(0).gap_us, std::nullopt);
  measure();
  const Outage outage = outages().at(0);
  EXPECT_TRUE(outage.is_failure() && !outage.displaced);
  EXPECT_EQ(outage.went_to, std::vector{kEdgeB});
  EXPECT_EQ(outage.gap_us, 0);
}

class OnItsFallback : public Joined {
 protected:
  void SetUp() override {
    Spec spec = chain_spec("c", 3'000);
    spec.protection = Protection::edge;
    spec.stages[0].startup_us = 3 * kSecond;
    const auto bound = [&](Grant grant) {
      bind_to_chain(grant, spec);
      return std::make_shared<const Grant>(std::move(grant));
    };
    Grant fallback = *grant_on(kEdgeB, 3);
    for (Hop& hop : std::span(fallback.hops).subspan(1)) hop.runs.front().first += 6;
    fallback.covers = {node_part(kEdgeA), link_part(link_to(kEdgeA))};
    std::ranges::sort(fallback.covers);
    fallback.kept_at = 1;
    apply(request(ledger::Put{.spec = share(spec), .grants = {bound(*grant_on(kEdgeA, 3)), bound(fallback)}}));
    start("c");
    at(kSecond);
    judge(kEdgeA, Condition::down, kSecond);
    repair("c", {.grants = {bound(*grant_on(kEdgeC, 3))}});
    EXPECT_EQ(outages().at(0).went_to, std::vector{kEdgeB});
  }
};

TEST_F(OnItsFallback, N124AMuchLaterMoveIsToldByItselfAndInItsOutage) {
  at(60 * kSecond);
  start("c");
  ASSERT_EQ(outages().size(), 2U);
  EXPECT_EQ(outages()[0].via, std::vector{kEdgeB});
  EXPECT_EQ(outages()[0].went_to, std::vector{kEdgeC});
  EXPECT_EQ(outages()[1].from_us, 60 * kSecond);
}

TEST_F(OnItsFallback, AChainLeavesItInTheSameOutageThoughItsProgramLoadsForLong) {
  at(4 * kSecond);
  start("c");
  ASSERT_EQ(outages().size(), 1U);
  EXPECT_EQ(outages()[0].via, std::vector{kEdgeB});
  EXPECT_EQ(outages()[0].went_to, std::vector{kEdgeC});
}

TEST_F(Joined, AnOutageEndsWithARevocationOrARetire) {
  run("c", kEdgeA);
  run("d", kEdgeB);
  for (const NodeIndex edge : {kEdgeA, kEdgeB}) judge(edge, Condition::failed);
  EXPECT_EQ(outages().at(1).outcome, State::displaced);
  repair("c", {.revocation = make_refusal(Reason::no_room, "full")});
  apply(request(ledger::Retire{"d"}));
  ASSERT_EQ(outages().size(), 2U);
  EXPECT_EQ(outages()[0].outcome, State::revoked);
  EXPECT_EQ(outages()[0].why->message, "full");
  EXPECT_EQ(outages()[1].outcome, State::retired);
}

TEST_F(Joined, TheActivityTellsEachFailoverApartHoweverSeldomItIsAsked) {
  ScriptedService service;
  const Server server(service, test_settings());
  const auto failovers = [&] {
    service.show(ledger::decode_tables(ledger::encode_tables(ledger.tables())));
    Client client(server);
    client.request("GET", "/v1/activity");
    return client.read_answer().json().at("failovers").as_array();
  };
  run("c", kEdgeA);
  run("d", kEdgeB);
  fail_over(kEdgeA, kEdgeC, kSecond);
  at(kSecond + 40'000);
  judge(kEdgeB, Condition::failed, kSecond);
  boost::json::array seen = failovers();
  ASSERT_EQ(seen.size(), 1U);
  EXPECT_EQ(seen[0].at("chains"), 2);
  EXPECT_EQ(seen[0].at("displaced"), 1);
  const Plant& plant = *ledger.tables().plant;
  EXPECT_EQ(seen[0].at("longest").at(1), (boost::json::value{{"id", "c"},
                                                             {"state", "running"},
                                                             {"switched", false},
                                                             {"from_us", 1'020'000},
                                                             {"to_us", 1'030'000},
                                                             {"was_on", boost::json::array{plant.nodes()[kEdgeA].id}},
                                                             {"went_to", boost::json::array{plant.nodes()[kEdgeC].id}},
                                                             {"gap_us", 30'500},
                                                             {"measured", false}}));

  repair("d", {.revocation = make_refusal(Reason::no_room, "full")});
  at(9 * kSecond);
  judge(kEdgeC, Condition::failed, 9 * kSecond);
  seen = failovers();
  ASSERT_EQ(seen.size(), 2U);
  EXPECT_EQ(seen[0].at("chains"), 1);
  EXPECT_EQ(seen[0].at("displaced"), 1);
  EXPECT_EQ(seen[1].at("revoked"), 1);
}

}  // namespace
}  // namespace hollowmere::api
