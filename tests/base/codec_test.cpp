#include "base/codec.h"

#include <gtest/gtest.h>
#include <protozero/pbf_writer.hpp>

#include "model/chain.h"

namespace hollowmere {
namespace {

Spec sample() {
  return {.id = "caméra",
          .source = 3,
          .sink = 70'000,
          .deadline_us = 40'000,
          .release_us = 0,
          .max_miss = 1e-5,
          .stages = {{.wcet_us = 1'500, .needs = {"gpu"}, .on = {1, 2}}}};
}

TEST(Codec, GivesBackWhatWasPut) {
  EXPECT_EQ(decode<Spec>(encode(sample())), sample());
  const Grant grant{250, 10'000, {{7, {{2, 2, 8'231}, {9, 1, 1}, {20, 1, 1}}}}};
  EXPECT_EQ(*decode<Holding>(encode(Holding{.spec = std::make_shared<Spec>(), .grant = std::make_shared<Grant>(grant)}))
                 .grant,
            grant);
  for (const std::int64_t value : {INT64_MIN, std::int64_t{-1}, std::int64_t{0}, INT64_MAX}) {
    EXPECT_EQ(decode<std::int64_t>(encode(value)), value);
  }
}

TEST(Codec, RefusesEveryShortenedOrLengthenedMessage) {
  const std::string bytes = encode(sample());
  for (std::size_t size = 0; size < bytes.size(); ++size)
    EXPECT_THROW(decode<Spec>(bytes.substr(0, size)), DecodeError);
  EXPECT_THROW(decode<Spec>(bytes + 'x'), DecodeError);
}

TEST(Codec, RefusesSizesAndKindsThatCannotBe) {
  using Either = std::variant<int, std::string>;
  EXPECT_THROW(decode<std::vector<int>>(encode(std::uint64_t{1} << 40)), DecodeError);
  EXPECT_THROW(decode<std::uint8_t>(encode(256U)), DecodeError);
  EXPECT_THROW(decode<Either>(encode(2U)), DecodeError);
}

struct Nothing {};

struct Older {
  std::string name;
  std::int32_t priority = 5;
  TAGS(name = 1, priority = 3);
};

// Its fields are in another order, too.
struct Newer {
  std::int32_t priority = 5;
  std::vector<std::vector<Run>> ladders;
  std::int32_t memory_mb = 64;
  std::string name;
  std::optional<std::int32_t> release_us;
  std::vector<std::variant<Older, Nothing>> choices;
  double share = 1;
  SpecPtr spec = std::make_shared<Spec>();
  TAGS(name = 1, priority = 3, ladders = 2, memory_mb = 4, release_us = 5, choices = 6, share = 7, spec = 200);
};

TEST(Codec, SkipsUnknownFieldsAndGivesAbsentOnesTheirDefaults) {
  const auto older = decode<Older>(encode(Newer{0, {{{1, 2, 3}}}, 7, "a", 0, {Nothing{}}, 0.5}));
  EXPECT_EQ(std::pair(older.name, older.priority), std::pair(std::string("a"), 0));
  const auto newer = decode<Newer>(encode(Older{"b", 9}));
  EXPECT_EQ(std::tuple(newer.name, newer.priority, newer.memory_mb, newer.share), std::tuple("b", 9, 64, 1));
  EXPECT_FALSE(newer.release_us.has_value());
}

TEST(Codec, TellsZerosAndEmptyThingsFromAbsentOnes) {
  const auto back = decode<Newer>(encode(Newer{0, {{}, {{0, 0, 0}}}, 0, "", 0, {Nothing{}, Older{"", 0}}, 0}));
  EXPECT_EQ(std::tuple(back.priority, back.memory_mb, back.release_us, back.share), std::tuple(0, 0, 0, 0));
  EXPECT_EQ(back.ladders, decltype(back.ladders)({{}, {{0, 0, 0}}}));
  ASSERT_EQ(back.choices.size(), 2);
  EXPECT_TRUE(std::holds_alternative<Nothing>(back.choices[0]));
  EXPECT_EQ(std::get<Older>(back.choices[1]).priority, 0);
}

TEST(Codec, NeverGivesANullPointer) { EXPECT_EQ(*decode<Holding>(encode(Nothing{})).spec, Spec{}); }

TEST(Codec, RefusesAFieldOfAnotherType) { EXPECT_THROW(decode<Older>(encode(Duty{7})), DecodeError); }

// As protoc encodes `message Hop { uint32 resource = 1; repeated sint32 runs = 2; }`, after the length.
TEST(Codec, WritesProtobuf) { EXPECT_EQ(encode(Hop{7, {{1, 2, 3}}}), "\x07\x08\x07\x12\x03\x02\x04\x06"); }

struct Text {
  std::string text;
  double number = 0;
  TAGS(text = 1, number = 300);
};
struct Around {
  Text inner;
  TAGS(inner = 2);
};

// Across each size at which a length takes another byte, or the encoder needs more memory.
TEST(Codec, WritesWhatProtozeroWrites) {
  for (const std::size_t near : {128, 4'096, 16'384, 1 << 21}) {
    for (std::size_t size = near - 24; size < near + 4; ++size) {
      const Around value{{std::string(size, 'x'), 0.1}};
      std::string expected;
      protozero::pbf_writer outer(expected);
      {
        protozero::pbf_writer inner(outer, 2);
        inner.add_bytes(1, value.inner.text);
        inner.add_double(300, value.inner.number);
      }
      ASSERT_TRUE(encode(value) == encode(expected)) << size;
    }
  }
}

}  // namespace
}  // namespace hollowmere
