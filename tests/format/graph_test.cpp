#include <gtest/gtest.h>

#include "format/samples.h"
#include "model/graph.h"
#include "planner/planner.h"

namespace hollowmere::format {
namespace {

using testing::HasSubstr;

constexpr std::string_view kGraph = R"({"id": "strip", "deadline_us": 90000,
  "sources": [{"node": "caméra", "bytes": 6000}, {"node": "plc", "bytes": 10}],
  "stages": [{"name": "top", "from": ["caméra"], "wcet_us": 1500, "out_bytes": 512},
             {"name": "low", "from": ["plc"], "wcet_us": 1500, "out_bytes": 512},
             {"name": "fuse", "from": ["top", "low"], "wcet_us": 200, "out_bytes": 64, "min_inputs": 1}],
  "sinks": [{"node": "plc"}, {"node": "caméra", "from": "top", "deadline_us": 200000}]})";

TEST(GraphFile, IsWrittenAsItWasSent) {
  std::string text;
  write_spec(text, read_spec(parse_json(kGraph), sample_plant()), sample_plant());
  EXPECT_EQ(parse_json(text), parse_json(kGraph));
}

TEST(GraphFile, EachMistakeIsNamed) {
  for (const auto& [pointer, replacement, message] : std::initializer_list<std::array<std::string_view, 3>>{
           {"/stages/2/from", R"(["top", "lwo"])", R"(stages[2].from[1]: no source or stage is named "lwo")"},
           {"/stages/0/from", R"(["caméra", "fuse"])", R"(cycle: "top" feeds "fuse" feeds "top")"},
           {"/stages/1/from", R"(["low"])", R"(cycle: "low" feeds "low")"},
           {"/stages/0/from", R"(["caméra", "low"])", R"(stages[0].from: "low" is a later stage)"},
           {"/stages/2/from", R"(["top"])", R"(stages[1]: "low" leads to no sink)"},
           {"/stages/1/from", R"(["caméra"])", R"(sources[1]: "plc" leads to no sink)"},
           {"/stages/2/from", R"(["top", "top"])", "is named twice"},
           {"/stages/2/from", "[]", "stages[2].from: is empty"},
           {"/stages/2/min_inputs", "3", "stages[2].min_inputs: is 3, but the stage has only 2"},
           {"/stages/1/name", R"("plc")", "is also the name of a source"},
           {"/sinks/1/node", R"("plc")", R"(sinks[1]: "plc" is listed twice)"},
           {"/sinks/1/from", R"("hmi")", "sinks[1].from: no source or stage"},
           {"/sinks", "[1, 2, 3, 4, 5, 6, 7, 8, 9]", "sinks: has 9 entries; the limit is 8"},
           {"/bytes", "5", R"(sources: stands in place of "bytes")"},
           {"/stages", "[]", "sinks[1].from: no source or stage"}}) {
    const boost::json::value spec = edited(kGraph, pointer, replacement);
    EXPECT_THAT(complaint([&] { return read_spec(spec, sample_plant()); }), HasSubstr(message));
  }
}

TEST(GraphFile, WithMillionsOfPathsIsRefused) {
  boost::json::value spec = edited(kGraph, "/sinks", R"([{"node": "plc"}])");
  boost::json::array& stages = spec.at("stages").as_array();
  for (boost::json::array all{"top", "low", "fuse"}; stages.size() < kMaxGraphStages;) {
    const std::string name = "s" + std::to_string(stages.size());
    stages.push_back({{"name", name}, {"from", all}, {"wcet_us", 1}, {"out_bytes", 1}});
    all.emplace_back(name);
  }
  EXPECT_THAT(complaint([&] { return read_spec(spec, sample_plant()); }), HasSubstr("the limit is 256"));
}

TEST(GraphFile, AStatusReadsBackWithItsWiring) {
  const auto plant = std::make_shared<const Plant>(read_layout(parse_json(kPlant)));
  Chain chain{{.spec = std::make_shared<const Spec>(read_spec(parse_json(kGraph), *plant))}};
  const GrantPtr grant = std::get<0>(planner::Planner(plant).plan(*chain.spec)).front();
  chain.grants = {{.spec = chain.spec, .grant = grant}};
  std::string text;
  write_status(text, chain, *plant);
  EXPECT_EQ(*read_status(parse_json(text), *plant).grants.front().grant, *grant);
}

}  // namespace
}  // namespace hollowmere::format
