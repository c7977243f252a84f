#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "format/samples.h"

namespace hollowmere::format {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

struct Mistake {
  std::string_view pointer;
  std::string_view replacement;
  std::string_view message;
};

TEST(PlantFile, EachMistakeNamesItsFieldAndCause) {
  for (const Mistake& mistake : std::initializer_list<Mistake>{
           {"/cycle", "1", "cycle: unknown field"},
           {"/cycle_us", "", "cycle_us: is missing"},
           {"/slot_us", "300", "slot_us: must be a divisor of cycle_us (10000), not 300"},
           {"/slot_us", "0", "slot_us: must be a whole number from 1"},
           {"/slot_us", "125.5", "slot_us: must be a whole number"},
           {"/hyperperiod_us", "15000", "hyperperiod_us: must be a multiple of cycle_us"},
           {"/hyperperiod_us", "2510000", "hyperperiod_us: makes 20080 slots"},
           {"/jitter_independent", "1", "jitter_independent: must be true or false"},
           {"/jitter/noisy/table", "[[1, 0]]", "jitter.noisy: needs either"},
           {"/jitter/measured/table", "[]", "jitter.measured.table: needs at least one"},
           {"/jitter/measured/table", "[[5, 1.5]]", "jitter.measured.table[0][1]: must be a number from 0 to 1"},
           {"/nodes/0/jitter", R"("noisy")", R"(nodes[0].jitter: "sw" is a switch)"},
           {"/nodes/0/lanes", "2", "nodes[0].lanes: only an edge node"},
           {"/nodes/0/kind", R"("hub")", "nodes[0].kind: must be one of device, edge, switch"},
           {"/nodes/1/lanes", "", "nodes[1].lanes: is missing"},
           {"/nodes/1/id", R"("sw")", R"(nodes[1].id: "sw" is already the id of nodes[0])"},
           {"/nodes/1/id", R"("\u001b[2J")", R"(nodes[1].id: "\u001b[2J" has a control character)"},
           {"/links/1/id", R"("l1")", R"(links[1].id: "l1" is already)"},
           {"/links/0/b", R"("gone")", R"(links[0].b: the plant has no node "gone")"},
           {"/links/0/b", R"("sw")", "links[0].b: the link joins"},
           {"/links/0/jitter", R"("calm")", "links[0].jitter: the plant has no jitter profile"},
           {"/links/0/reservable", "1.01", "links[0].reservable: must be a number from 0 to 1"},
           {"/links/0/mbps", "0", "links[0].mbps: gives 0 reservable bytes"},
           {"/links/0/mbps", "1e9", "links[0].mbps: gives 14062500000 reservable bytes"}}) {
    EXPECT_THAT(complaint([&] { read_layout(edited(kPlant, mistake.pointer, mistake.replacement)); }),
                StartsWith(std::string(mistake.message)));
  }
}

TEST(PlantFile, CapacityIsTheFloorInExactDecimals) {
  EXPECT_EQ(sample_plant().links()[0].slot_bytes, 14'062);
  EXPECT_EQ(slot_bytes(100, 0.29, 8), 29);  // 28 in doubles
  EXPECT_EQ(slot_bytes(1e9, 1, kMaxTimeUs), 12'500'000'000'000'000);
  EXPECT_EQ(slot_bytes(1000, 1e-300, 125), 0);
  EXPECT_EQ(slot_bytes(8, 0.9999999999999999, 1), 0);
}

RC_GTEST_PROP(PlantFile, CapacityAgreesWithIntegerArithmetic, ()) {
  const std::int64_t tenths = *rc::gen::inRange(1, 4'000'000);
  const std::int64_t thousandths = *rc::gen::inRange(1, 1'001);
  const std::int32_t slot_us = *rc::gen::element(8, 25, 125, 800, 1000);
  const double mbps = parse_json(std::to_string(tenths) + "e-1").as_double();
  const double reservable = parse_json(std::to_string(thousandths) + "e-3").as_double();
  RC_ASSERT(slot_bytes(mbps, reservable, slot_us) == tenths * thousandths * slot_us / 80'000);
}

TEST(PlantFile, ATableIsSortedAndNeverRises) {
  const Layout layout = read_layout(edited(kPlant, "/jitter/measured/table", "[[9,0.3],[5,0.2],[5,0.1],[20,0]]"));
  EXPECT_EQ(layout.profiles[1].table, (std::vector<Jitter::Point>{{5, 0.1}, {9, 0.1}, {20, 0}}));
}

TEST(ChainSpec, EachMistakeNamesItsFieldAndCause) {
  for (const Mistake& mistake : std::initializer_list<Mistake>{
           {"/id", "", "id: is missing"},
           {"/id", R"("")", R"(id: "" is empty)"},
           {"/source", R"("sw")", R"(source: "sw" is not a device)"},
           {"/sink", R"("edge")", R"(sink: "edge" is not a device)"},
           {"/deadline_us", R"("40000")", R"(deadline_us: must be a whole number from 1 to 100000000, not the text)"},
           {"/bytes", "-1", "bytes: must be a whole number"},
           {"/bytes", "18446744073709551615", "bytes: must be a whole number"},
           {"/period_us", "130", "period_us: must be a multiple of the plant's slot_us"},
           {"/period_us", "3333",
            "period_us: must be a multiple of the plant's slot_us (125), not 3333; the nearest valid periods are 2500 "
            "and 4000, or give a rate_hz of 300.03 instead"},
           {"/rate_hz", "0", "rate_hz: must be a number from 1 to 8000"},
           {"/rate_hz", "29.97003", "rate_hz: must be a number with at most three decimals"},
           {"/trigger_us", "0", "trigger_us: needs rate_hz"},
           {"/period_us", "3000", "period_us: must be a divisor of the plant's hyperperiod_us"},
           {"/release_us", "10000", "release_us: must be a whole number from 0 to 9999"},
           {"/release_us", "100", "release_us: must be a multiple"},
           {"/max_miss", "0.001", "max_miss: must be a number from 0 to 0.0001"},
           {"/priority", "10", "priority: must be a whole number from 0 to 9"},
           {"/stages", "[1,2,3,4,5,6,7,8,9]", "stages: has 9 stages; the limit is 8"},
           {"/stages/0/wcet", "1", "stages[0].wcet: unknown field"},
           {"/attached", "true", R"(stages[0]: needs a "program", since its chain is attached)"},
           {"/stages/0/on", "[]", "stages[0].on: is empty"},
           {"/stages/0/on", "null", "stages[0].on: must be a list"},
           {"/stages/0/on", R"(["plc"])", R"(stages[0].on[0]: "plc" is not an edge node)"}}) {
    EXPECT_THAT(complaint([&] { read_spec(edited(kSpec, mistake.pointer, mistake.replacement), sample_plant()); }),
                StartsWith(std::string(mistake.message)));
  }
}

TEST(ChainSpec, AnAttachedChainsFramesMustFitInSharedMemory) {
  boost::json::value spec = edited(kSpec, "/stages/0/program", R"("find")");
  spec.as_object()["attached"] = true;
  for (const char* pointer : {"/bytes", "/stages/0/out_bytes"}) {
    spec.at_pointer(pointer) = kMaxAttachedBytes + 1;
    EXPECT_THAT(complaint([&] { read_spec(spec, sample_plant()); }),
                HasSubstr("an attached chain's limit is 33554432"));
    spec.at_pointer(pointer) = kMaxAttachedBytes;
  }
  EXPECT_TRUE(read_spec(spec, sample_plant()).attached);
}

TEST(ChainSpec, TakesItsIdFromThePathAndMayNotDifferFromIt) {
  EXPECT_EQ(read_spec(edited(kSpec, "/id", ""), sample_plant(), "c2").id, "c2");
  EXPECT_THAT(complaint([] { read_spec(parse_json(kSpec), sample_plant(), "c2"); }), StartsWith("id: is \"c1\""));
  EXPECT_THAT(complaint([] { read_spec(edited(kSpec, "/id", ""), sample_plant(), "\xff"); }), HasSubstr("not UTF-8"));
}

TEST(ChainSpec, AWholeNumberMayBeWrittenAsADecimal) {
  for (const char* number : {"1e4", "10000.0", "1.0E+4"}) {
    EXPECT_EQ(read_spec(edited(kSpec, "/bytes", number), sample_plant()).bytes, 10'000);
  }
}

TEST(ScenarioFile, EachMistakeNamesItsLine) {
  for (const auto& [line, message] : std::initializer_list<std::pair<std::string, std::string>>{
           {R"({"at_ms": 4, "op": "retire", "id": "c"})", "line 3: at_ms: must be at least 5"},
           {R"({"at_ms": 5, "op": "retire", "id": "c", "nodes": []})", "line 3: nodes: unknown field"},
           {R"({"at_ms": 5, "op": "put", "chain": {"id": "c"}})", "line 3: chain.source: is missing"},
           {R"({"at_ms": 5, "op": "fail", "how": "melt"})", "line 3: how: must be one of kill, pause"},
           {R"({"at_ms": 5, "op": "restore", "links": ["l9"]})", "line 3: links[0]: the plant has no link"},
           {R"({"at_ms": 5, "op": "cut", "controllers": ["boss"]})", "line 3: controllers[0]: must be leader"},
           {"{", "line 3: an event must be on one line"},
           {R"({"at_ms": 5, "op")", "line 3, column 18: the JSON ends too early"}}) {
    const std::string text = "{\"at_ms\": 5, \"op\": \"restore\"}\r\n\r\n" + line;
    EXPECT_THAT(complaint([&text] { parse_scenario(text, sample_plant()); }), StartsWith(message));
  }
}

TEST(Statuses, MayAllowNodesThatAreGoneOrAreNoLongerEdgeNodes) {
  const boost::json::object status{
      {"id", "c1"}, {"state", "running"}, {"spec", edited(kSpec, "/stages/0/on", R"(["gone", "sw", "edge"])")}};
  EXPECT_EQ(read_status(status, sample_plant()).spec->stages[0].on, std::vector{*sample_plant().find_node("edge")});
}

}  // namespace
}  // namespace hollowmere::format
