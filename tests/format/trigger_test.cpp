#include <gtest/gtest.h>

#include "format/read_trigger.h"
#include "format/samples.h"
#include "model/graph.h"

namespace hollowmere::format {
namespace {

constexpr std::string_view kPhotoEye = R"({"id": "eye", "source": "caméra", "sinks": [{"node": "plc",
  "deliver_at_us": 30000}], "deadline_us": 40000, "deliver_at_us": 35000, "bytes": 6000, "attached": true,
  "trigger": {"min_gap_us": 3600000000, "burst": 3}, "period_us": 10000,
  "recipes": {"1": {"threshold": 0.5}, "two": null}, "stages": [{"program": "m", "wcet_us": 1500, "out_bytes": 8}]})";

std::string fault_with(std::string_view pointer, std::string_view value) {
  return complaint([&] { return read_spec(edited(kPhotoEye, pointer, value), sample_plant()); });
}

TEST(TriggeredSpec, IsWrittenAsItWasSent) {
  std::string text;
  write_spec(text, read_spec(parse_json(kPhotoEye), sample_plant()), sample_plant());
  EXPECT_EQ(parse_json(text), parse_json(kPhotoEye));
}

TEST(TriggeredSpec, ABurstWaitsForAsManyPeriodsAsItHasFrames) {
  const Spec spec = read_spec(edited(kPhotoEye, "/period_us", ""), sample_plant());
  EXPECT_EQ(spec.period_us, 10'000);
  EXPECT_EQ(time_allowed_us(spec), 10'000);
}

TEST(TriggeredSpec, WhatCannotWorkIsRefusedWithAReason) {
  using ::testing::HasSubstr;
  EXPECT_THAT(fault_with("/trigger/min_gap_us", "3600000001"), HasSubstr("trigger.min_gap_us"));
  EXPECT_THAT(fault_with("/trigger/burst", "0"), HasSubstr("trigger.burst"));
  EXPECT_THAT(fault_with("/trigger/min_gap_us", "5000"), HasSubstr("period_us: is 10000; with this trigger"));
  EXPECT_THAT(fault_with("/rate_hz", "30"), HasSubstr("cannot go with rate_hz"));
  EXPECT_THAT(fault_with("/release_us", "0"), HasSubstr("cannot go with release_us"));
  EXPECT_THAT(fault_with("/stages/0/state_bytes", "8"), HasSubstr("cannot go with state_bytes"));
  EXPECT_THAT(fault_with("/trigger", ""), HasSubstr(R"(recipes: need a "trigger")"));
  EXPECT_THAT(fault_with("/recipes", R"({"": 1})"), HasSubstr("must have 1 to 64 bytes"));
}

constexpr std::string_view kSeatOfAPool = R"({"id": "eye", "source": "caméra", "sink": "plc", "deadline_us": 50000,
  "bytes": 6000, "pool": {"cameras": 1000, "min_gap_us": 1000000, "seats": 16, "seat": 3}, "period_us": 10000,
  "trigger": {"min_gap_us": 10000, "burst": 2}, "max_miss": 0.00008})";

TEST(PoolSpec, ItsTriggerFollowsAndIsWrittenWithIt) {
  const Spec spec = read_spec(edited(kSeatOfAPool, "/trigger", ""), sample_plant());
  EXPECT_EQ(spec.max_miss, 0.00004);
  std::string text;
  write_spec(text, spec, sample_plant());
  EXPECT_EQ(parse_json(text), parse_json(kSeatOfAPool));
  EXPECT_EQ(read_spec(parse_json(text), sample_plant()), spec);
}

TEST(PoolSpec, WithNoSeatItStandsForAll) {
  const boost::json::value pool = edited(kSeatOfAPool, "/pool/seat", "");
  const std::vector<Spec> seats = read_seats(Field(pool), sample_plant());
  ASSERT_EQ(seats.size(), 16);
  EXPECT_EQ(seats.back().id, "eye-16");
  EXPECT_EQ(seats.back().pool.seat, 16);
}

TEST(PoolSpec, WhatCannotWorkIsRefusedWithAReason) {
  using ::testing::HasSubstr;
  const auto fault = [](std::string_view pointer, std::string_view value) {
    return complaint([&] { return read_spec(edited(kSeatOfAPool, pointer, value), sample_plant()); });
  };
  EXPECT_THAT(fault("/pool/seat", ""), HasSubstr("is one chain for each seat"));
  EXPECT_THAT(fault("/pool/seat", "17"), HasSubstr("pool.seat"));
  EXPECT_THAT(fault("/pool/cameras", "32001"), HasSubstr("pool.cameras"));
  EXPECT_THAT(fault("/pool/cameras", "1590"), HasSubstr("has too many cameras for its seats"));
  EXPECT_THAT(fault("/max_miss", "0"), HasSubstr("has too many cameras for its seats"));
  EXPECT_THAT(fault("/trigger/burst", "1"), HasSubstr("trigger: follows from the pool"));
}

TEST(DeliverAt, IsTheChainsUnlessASinkHasItsOwnAndNeverAfterTheDeadline) {
  const auto at_us = [](const boost::json::value& spec) {
    return sinks_of(read_spec(spec, sample_plant())).front().deliver_at_us;
  };
  EXPECT_EQ(at_us(parse_json(kPhotoEye)), 30'000);
  EXPECT_EQ(at_us(edited(kPhotoEye, "/sinks/0/deliver_at_us", "")), 35'000);
  EXPECT_THAT(fault_with("/sinks/0/deliver_at_us", "40001"),
              ::testing::HasSubstr("sinks[0].deliver_at_us: is 40001, which is after the deadline of 40000 us"));
  EXPECT_THAT(complaint([] { return read_spec(edited(kSpec, "/deliver_at_us", "40001"), sample_plant()); }),
              ::testing::HasSubstr("deliver_at_us: is 40001"));
}

}  // namespace
}  // namespace hollowmere::format
