// A graph on a plant that a failure has split into islands.

#include "bench.h"

namespace hollowmere::admission {
namespace {

// Without its trunk, only the station has a cable to both sides. The label steers the search to the wrong side.
constexpr std::string_view kPlant = R"({
  "name": "split", "cycle_us": 20000, "slot_us": 125, "hyperperiod_us": 20000, "clock_error_us": 0,
  "nodes": [
    {"id": "left", "kind": "switch"}, {"id": "right", "kind": "switch"},
    {"id": "hmi", "kind": "device"}, {"id": "station", "kind": "device"}, {"id": "cam", "kind": "device"},
    {"id": "right-edge", "kind": "edge", "lanes": 1},
    {"id": "left-edge", "kind": "edge", "lanes": 3, "labels": ["gpu"]}],
  "links": [
    {"id": "trunk", "a": "right", "b": "left", "mbps": 10000},
    {"id": "l1", "a": "right", "b": "right-edge", "mbps": 10000},
    {"id": "l2", "a": "left", "b": "left-edge", "mbps": 10000},
    {"id": "l3", "a": "right", "b": "hmi", "mbps": 10000},
    {"id": "l4", "a": "left", "b": "station", "mbps": 10000},
    {"id": "l5", "a": "station", "b": "right", "mbps": 10000},
    {"id": "l6", "a": "left", "b": "cam", "mbps": 10000}]})";

TEST(SplitPlant, AGraphKeepsTheSinkThatItsStagesStillReach) {
  Bench bench(format::read_layout(format::parse_json(kPlant)));
  Spec spec = bench.spec(R"({
    "id": "c", "deadline_us": 200000,
    "sources": [{"node": "cam", "bytes": 10}, {"node": "station", "bytes": 10}],
    "stages": [
      {"name": "pair", "wcet_us": 100, "out_bytes": 10, "from": ["station", "cam"]},
      {"name": "model", "wcet_us": 100, "out_bytes": 10, "from": ["station"], "on": ["left-edge"]},
      {"name": "join", "wcet_us": 100, "out_bytes": 10, "from": ["station", "pair", "model"]}],
    "sinks": [{"node": "station"}, {"node": "hmi", "from": "join"}]})");
  ASSERT_FALSE(bench.put(spec));
  ASSERT_EQ(bench.ledger.find("c")->state, State::running);
  bench.judge(link_part(0), Condition::failed);
  const State state = bench.ledger.find("c")->state;

  spec.id = "rest";
  spec.other_sinks.clear();
  for (Stage& stage : spec.stages) stage.on = spec.stages[1].on;
  ASSERT_FALSE(bench.put(spec));
  EXPECT_EQ(state, State::running);
}

}  // namespace
}  // namespace hollowmere::admission
