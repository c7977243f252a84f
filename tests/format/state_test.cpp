#include <gtest/gtest.h>

#include "format/samples.h"

namespace hollowmere::format {
namespace {

using testing::HasSubstr;

constexpr std::string_view kTracker = R"({"id": "strip", "source": "caméra", "sink": "plc", "deadline_us": 90000,
  "bytes": 6000, "params": {"threshold": 0.4, "gain": 2.0, "lanes": [1, "two", null, {}]},
  "stages": [{"name": "find", "wcet_us": 1500, "out_bytes": 512},
             {"name": "track", "wcet_us": 200, "out_bytes": 64, "state_bytes": 65536}]})";

std::string complaint_of(const boost::json::value& spec) {
  return complaint([&] { return read_spec(spec, sample_plant()); });
}

TEST(StateAndParams, AreWrittenAsTheyWereSent) {
  std::string text;
  write_spec(text, read_spec(parse_json(kTracker), sample_plant()), sample_plant());
  EXPECT_EQ(parse_json(text), parse_json(kTracker));
}

TEST(StateAndParams, TheOrderOfKeysMakesNoOtherRecipe) {
  EXPECT_EQ(read_spec(parse_json(kTracker), sample_plant()).params,
            R"({"gain":2.0,"lanes":[1,"two",null,{}],"threshold":0.4})");
}

TEST(StateAndParams, HaveLimits) {
  const auto with_text = [](std::size_t length) {
    return edited(kTracker, "/params", '"' + std::string(length, 'x') + '"');
  };
  EXPECT_EQ(read_spec(with_text(4'094), sample_plant()).params.size(), 4'096);
  EXPECT_THAT(complaint_of(with_text(4'095)),
              HasSubstr("params: takes 4097 bytes as JSON without spaces; the limit is 4096"));
  EXPECT_THAT(complaint_of(edited(kTracker, "/params", std::string(17, '[') + std::string(17, ']'))),
              HasSubstr("nested too deeply"));
  EXPECT_THAT(complaint_of(edited(kTracker, "/stages/1/state_bytes", "65537")),
              testing::AllOf(HasSubstr("stages[1].state_bytes"), HasSubstr("65536")));
}

TEST(StateAndParams, WhatCannotKeepOneLineOfStatesIsRefused) {
  EXPECT_THAT(complaint_of(edited(kTracker, "/sink", R"("caméra")")), HasSubstr("cannot also be a source"));
  EXPECT_THAT(complaint_of(edited(kTracker, "/stages/1/min_inputs", "1")),
              HasSubstr("no turn may go without its state"));

  boost::json::value two_sinks = edited(kTracker, "/sinks", R"([{"node": "plc"}, {"node": "caméra"}])");
  two_sinks.as_object().erase("sink");
  EXPECT_THAT(complaint_of(two_sinks), HasSubstr("may lead to only one sink"));
  two_sinks.at("sinks").at(1).as_object()["from"] = "find";
  EXPECT_EQ(read_spec(two_sinks, sample_plant()).other_sinks.size(), 1);
}

}  // namespace
}  // namespace hollowmere::format
