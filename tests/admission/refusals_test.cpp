// What a refusal says is true, and finding it out takes bounded work.

#include <ctime>

#include "admission/advice.h"
#include "bench.h"
#include "format/write.h"
#include "support/known.h"

namespace hollowmere::admission {
namespace {

using namespace hollowmere::testing;

Layout layout_of(std::string_view json) { return format::read_layout(format::parse_json(json)); }

Reason reason_of(const Bench& bench, const Spec& spec) {
  const Request request = bench.plan({share(spec)});
  const ledger::Put* refused = ledger::first_refused(request.decide);
  EXPECT_NE(refused, nullptr);
  return refused != nullptr ? (*refused->refusal)->reason : Reason::busy;
}

// The processor time that it takes this thread. Tests compare two of these, so the machine's speed does not matter.
template <class Work>
double seconds_for(Work work) {
  const auto now = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
  };
  const double began = now();
  work();
  return now() - began;
}

TEST(Impossible, IsNotSaidOfAStandbyThatFitsOnTheEmptyPlant) {
  Bench bench(layout_of(R"({"cycle_us": 6993, "slot_us": 333,
    "nodes": [{"id": "s0", "kind": "switch"}, {"id": "s1", "kind": "switch"}, {"id": "d0", "kind": "device"},
              {"id": "d1", "kind": "device"}, {"id": "d2", "kind": "device"},
              {"id": "e0", "kind": "edge", "lanes": 2, "labels": ["a"]},
              {"id": "e2", "kind": "edge", "lanes": 2, "labels": ["b"]}],
    "links": [{"id": "a", "a": "s1", "b": "s0", "mbps": 250.5}, {"id": "b", "a": "s1", "b": "e0", "mbps": 100},
              {"id": "c", "a": "s1", "b": "e2", "mbps": 100}, {"id": "d", "a": "s0", "b": "d0", "mbps": 100},
              {"id": "e", "a": "s0", "b": "d1", "mbps": 250.5}, {"id": "f", "a": "s0", "b": "d2", "mbps": 100}]})"));
  const Spec spec = bench.spec(R"({"id": "c3", "deadline_us": 27972, "source": "d1", "sink": "d2", "bytes": 0,
    "period_us": 2331, "standby": true,
    "stages": [{"wcet_us": 699, "out_bytes": 128}, {"wcet_us": 3495, "out_bytes": 100}]})");
  ASSERT_EQ(bench.grants_for(spec).size(), 2U);
  ASSERT_FALSE(bench.put(bench.spec(R"({"id": "c0", "deadline_us": 10488, "source": "d0", "sink": "d0", "bytes": 3000,
    "stages": [{"wcet_us": 699, "out_bytes": 0}]})")));
  ASSERT_FALSE(bench.put(bench.spec(R"({"id": "c1", "deadline_us": 41958, "source": "d1", "sink": "d2", "bytes": 100,
    "stages": [{"wcet_us": 349, "out_bytes": 1}]})")));
  EXPECT_EQ(reason_of(bench, spec), Reason::search_gave_up);
}

TEST(Impossible, IsNotSaidOfAJoinThatOnlyTheSearchMisses) {
  const Bench bench(layout_of(R"({"cycle_us": 10000, "slot_us": 250, "jitter": {"exp": {"exponential_p99_us": 1000}},
    "nodes": [{"id": "s0", "kind": "switch"}, {"id": "s1", "kind": "switch"}, {"id": "s2", "kind": "switch"},
              {"id": "s3", "kind": "switch"}, {"id": "d0", "kind": "device"}, {"id": "d3", "kind": "device"},
              {"id": "e0", "kind": "edge", "lanes": 1}, {"id": "e1", "kind": "edge", "lanes": 1, "labels": ["a"]},
              {"id": "e2", "kind": "edge", "lanes": 2}],
    "links": [{"id": "a", "a": "s1", "b": "s0", "mbps": 100},
              {"id": "b", "a": "s2", "b": "s0", "mbps": 100, "jitter": "exp"},
              {"id": "c", "a": "s3", "b": "s1", "mbps": 1000}, {"id": "d", "a": "s2", "b": "e0", "mbps": 1000},
              {"id": "e", "a": "s3", "b": "e1", "mbps": 100}, {"id": "f", "a": "s2", "b": "d0", "mbps": 1000},
              {"id": "g", "a": "s0", "b": "d3", "mbps": 100}]})"));
  Spec spec = bench.spec(R"({"id": "c6", "deadline_us": 20000, "sinks": [{"node": "d3"}],
    "sources": [{"node": "d0", "bytes": 3000}, {"node": "d3", "bytes": 3214}],
    "stages": [{"wcet_us": 1000, "out_bytes": 43}]})");
  EXPECT_EQ(reason_of(bench, spec), Reason::search_gave_up);
  spec.stages[0].on = {*bench.ledger.plant().find_node("e1")};
  EXPECT_EQ(bench.grants_for(spec).size(), 1U);
}

TEST(Impossible, IsSaidIfNoWayAroundAPartCouldServe) {
  Layout layout = small_layout();
  for (const NodeIndex spare : {kEdgeB, kEdgeC}) layout.links[link_to(spare)].delay_us = 50'000;
  Spec spec = chain_spec("c");
  spec.protection = Protection::edge;
  EXPECT_EQ(reason_of(Bench(layout), spec), Reason::impossible);
  spec.protection = Protection::none;
  spec.standby = true;
  EXPECT_EQ(reason_of(Bench(layout), spec), Reason::impossible);
}

TEST(Offer, OfADeadlineIsAdmitted) {
  Bench bench(layout_of(R"({"cycle_us": 5250, "slot_us": 250,
    "nodes": [{"id": "s1", "kind": "switch"}, {"id": "s2", "kind": "switch"}, {"id": "d1", "kind": "device"},
              {"id": "e0", "kind": "edge", "lanes": 3}],
    "links": [{"id": "a", "a": "s2", "b": "s1", "mbps": 10000, "delay_us": 700},
              {"id": "b", "a": "s2", "b": "e0", "mbps": 10000, "delay_us": 700},
              {"id": "c", "a": "s2", "b": "d1", "mbps": 10000}, {"id": "d", "a": "d1", "b": "s2", "mbps": 10000}]})"));
  const auto within = [&](std::int32_t deadline_us) {
    return bench.spec(R"({"id": "c5", "source": "d1", "sink": "d1", "bytes": 0, "rate_hz": 59.94, "protection": "full",
      "stages": [{"wcet_us": [525, 682], "out_bytes": 1500, "program": "p0"}], "survival_us": 10000, "deadline_us": )" +
                      std::to_string(deadline_us) + "}");
  };
  const RefusalPtr refusal = bench.put(within(7'874));
  ASSERT_TRUE(refusal && refusal->best_deadline_us);
  const RefusalPtr again = bench.put(within(*refusal->best_deadline_us));
  EXPECT_FALSE(again) << again->message;
}

TEST(Advice, ToInterruptDoesNotCountOnATimedChangesRoom) {
  for (const bool is_timed : {false, true}) {
    Bench bench;
    const auto spec = [](std::int32_t wcet_us, std::int32_t release_us) {
      Spec one = chain_spec("c", wcet_us);
      one.stages[0].on = {kEdgeA};
      one.release_us = release_us;
      return one;
    };
    ASSERT_FALSE(bench.put(spec(4'000, 0)));
    ASSERT_FALSE(is_timed && bench.put(spec(4'000, 5'000), 60 * kSecond));
    Request request = bench.plan({share(spec(8'000, 2'000))});
    planner::Planner planner = job_pool::planner_for(bench.ledger.tables());
    job_pool::Progress progress;
    advise(planner, Holders(bench.ledger.tables()), request, progress);
    EXPECT_EQ((*ledger::first_refused(request.decide)->refusal)->interrupt_helps, !is_timed);
    EXPECT_EQ(bench.put({.spec = share(spec(8'000, 2'000)), .interrupt = true}) == nullptr, !is_timed);
  }
}

TEST(Listing, AJoinThatStartsOnTimeHasARunOfJustItsLength) {
  Layout layout = small_layout();
  layout.timing.hyperperiod_us = 100'000;
  Bench bench(layout);
  const Plant& plant = bench.ledger.plant();
  ASSERT_FALSE(bench.put(bench.spec(R"({"id": "g", "deadline_us": 20000, "rate_hz": 30, "trigger_us": 27000,
    "sources": [{"node": "cam", "bytes": 100}, {"node": "plc", "bytes": 100}], "sinks": [{"node": "plc"}],
    "stages": [{"wcet_us": 8000, "out_bytes": 100, "min_inputs": 1}]})")));
  const ChainPtr chain = bench.ledger.find("g");
  const HopIndex join = jobs_of(*chain->grants.front().grant).front().index;
  std::string text;
  format::write_status(text, *chain, plant);
  boost::json::value status = format::parse_json(text);
  const auto read_back = [&] { return *format::read_status(status, plant).grants.front().grant; };
  EXPECT_EQ(read_back().hops, chain->grants.front().grant->hops);

  // Release 0.3.0 listed what is booked.
  const std::vector<Grant> booked = instances_of(*chain->grants.front().grant);
  std::int64_t slots = 0;
  for (std::size_t index = 0; index < booked.size(); ++index) {
    boost::json::value& count = status.at("grants").at(index).at("hops").at(join).at("runs").at(0).at(1);
    EXPECT_EQ(count, 8);
    count = booked[index].hops[join].runs.front().count;
    slots += count.as_int64();
  }
  EXPECT_EQ(slots, 3 * 8 + 1);
  EXPECT_EQ(read_back().hops, chain->grants.front().grant->hops);
}

// Both do the same number of repeats in all.
TEST(Work, OfASeatGrowsOnlyWithItsRepeats) {
  const auto seconds_with = [](std::int32_t repeats) {
    const Seat seat{0, 1, {1, 2}};
    const Seat later{0, 2, {1, 2}};
    Batches batches;
    Batches::Change change;
    batches.take({.period = repeats, .seat = &later}, 1, change);
    batches.take({.period = repeats, .seat = &seat}, 1, change);
    batches.take({.period = 1, .seat = &later}, 1, change);
    return seconds_for([&] {
      for (std::int32_t round = 0; round < 160'000 / repeats; ++round) {
        for (const std::int32_t sign : {1, -1}) batches.take({.period = 1, .seat = &seat}, sign, change = {});
      }
    });
  };
  EXPECT_LT(seconds_with(20'000), 8 * seconds_with(200));
}

TEST(Work, OfASeatDoesNotGrowWithASlowChainThatItDoesNotSitWith) {
  const Seat seat{0, 1, {1, 2}};
  const Seat other{0, 2, {1, 2}};
  Batches batches;
  Batches::Change change;
  batches.take({.period = 20'000, .seat = &seat}, 1, change);
  batches.take({.period = 8, .first = 1, .seat = &seat}, 1, change);
  batches.take({.period = 8, .seat = &other}, 1, change);
  EXPECT_EQ(change.added.size(), 3);
  EXPECT_EQ(batches.all().size(), 3);
  EXPECT_EQ(batches.lane_slots(), 1 + 2 * 2'500);
}

TEST(Work, OfASeatDoesNotGrowWithASlowChainThatItSitsWith) {
  const Seat seat{0, 1, {1, 2}};
  Batches batches;
  Batches::Change change;
  batches.take({.period = 20'000, .seat = &seat}, 1, change);
  batches.take({.period = 8, .seat = &seat}, 1, change);
  expected_failure("N24", change.added.size() < 100);
}

// A frame in each slot, whose fallback could start in any of many periods and fits in none.
TEST(Work, OfAFallbackThatDoesNotFitDoesNotGrowWithItsStarts) {
  Layout layout = small_layout();
  layout.timing = {10'000, 50, 1'000'000};
  Bench bench(layout);
  const auto seconds_with = [&](std::int32_t deadline_us) {
    Spec spec = chain_spec("c", 50);
    spec.period_us = 50;
    spec.deadline_us = deadline_us;
    spec.protection = Protection::edge;
    return seconds_for([&] { EXPECT_TRUE(bench.put(spec)); });
  };
  for (const NodeIndex node : {kEdgeA, kEdgeB, kEdgeC}) {
    Spec slow = chain_spec(layout.nodes[node].id, 50);
    slow.period_us = 1'000'000;
    slow.stages[0].on = {node};
    if (node == kEdgeA) slow.stages.clear();
    ASSERT_FALSE(bench.put(slow));
  }
  EXPECT_LT(seconds_with(50'000), 8 * seconds_with(1'000));
}

TEST(Work, StopsWhenItsRequestHasGone) {
  const Bench bench;
  planner::Planner planner = job_pool::planner_for(bench.ledger.tables());
  for (const bool is_abandoned : {true, false}) {
    Request request{.decide = {.steps = {ledger::Put{share(chain_spec("c"))}}}};
    read_ledger(bench.ledger, request);
    job_pool::Progress progress{.abandoned = is_abandoned};
    plan_request(planner, request, progress);
    EXPECT_EQ(grants_of(request.decide).empty(), is_abandoned);
  }
}

}  // namespace
}  // namespace hollowmere::admission
