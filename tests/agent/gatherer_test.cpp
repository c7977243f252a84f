#include "wire/gatherer.h"

#include <gtest/gtest.h>

#include "base/codec.h"

namespace hollowmere::carrier {
namespace {

class Gathering : public testing::Test {
 protected:
  Gathering() { gatherer.expect({7, 2, "near", 10, attachment::Program{attachment::Role::stage, "edge", "p"}}); }

  Gathered take(Micros release_us, std::uint32_t offset, const std::string& payload, std::uint32_t size = 9,
                const std::string& from = "near") {
    std::string bytes = encode(ParcelHead{{{.grant = 7, .hop = 2, .release_us = release_us}}, size, offset});
    Encoder(bytes).put(payload);
    Gathered gathered = gatherer.take(std::make_shared<std::string>(from), bytes, {});
    std::ranges::fill(bytes, '?');  // the reader uses its memory again
    EXPECT_EQ(gathered.parcel->payload, payload);
    return gathered;
  }
  static bool has_landed(const Gathered& gathered) { return gathered.parcel->message.size() > 0; }

  std::vector<attachment::Buffer> lent;
  Gatherer gatherer{[this](const attachment::Program& /*program*/, std::size_t size) {
    return lent.emplace_back(attachment::Buffer::copy_of(std::string(size, '.')));
  }};
};

TEST_F(Gathering, PutsAMessageInItsProgramsMemoryAndOnlyItsEndIsUrgent) {
  EXPECT_FALSE(take(100, 0, "abc").is_urgent());
  EXPECT_FALSE(take(100, 3, "def").is_urgent());
  const Gathered last = take(100, 6, "ghi");
  EXPECT_TRUE(last.is_urgent());
  ASSERT_EQ(lent.size(), 1);
  EXPECT_EQ(last.parcel->message.data(), lent[0].data());
  EXPECT_EQ(lent[0].text(), "abcdefghi");
}

TEST_F(Gathering, LeavesOvertakenAndRepeatedParcelsToTheCarrier) {
  take(100, 3, "def");
  const Gathered overtaken = take(100, 0, "abc");
  EXPECT_FALSE(has_landed(overtaken));
  EXPECT_TRUE(overtaken.is_urgent());
  EXPECT_FALSE(has_landed(take(100, 5, "XX")));
  take(100, 6, "ghi");
  EXPECT_FALSE(has_landed(take(100, 6, "XXX")));
  EXPECT_FALSE(has_landed(take(100, 0, "XXX")));
  ASSERT_EQ(lent.size(), 1);
  EXPECT_EQ(lent[0].text(), "...defghi");
}

TEST_F(Gathering, KeepsTheInstancesApartAlsoAfterAStepOfTheClock) {
  take(100, 0, "abc");
  take(200, 0, "ABC");
  EXPECT_FALSE(has_landed(take(100, 3, "def")));
  take(200, 3, "DEF");
  take(50, 0, "123");
  ASSERT_EQ(lent.size(), 3);
  EXPECT_EQ(lent[0].text(), "abc......");
  EXPECT_EQ(lent[1].text(), "ABCDEF...");
  EXPECT_EQ(lent[2].text(), "123......");
}

TEST_F(Gathering, GivesNoMemoryToWhatTheGrantDoesNotAllow) {
  EXPECT_FALSE(has_landed(take(100, 0, "abc", 9, "another")));
  EXPECT_FALSE(has_landed(take(100, 0, "abc", 11)));
  EXPECT_FALSE(has_landed(take(100, 7, "abc")));
  EXPECT_FALSE(gatherer.take(std::make_shared<std::string>("near"), "\xff", {}).parcel);
  EXPECT_TRUE(lent.empty());
  take(100, 0, "ab", 4);
  EXPECT_FALSE(has_landed(take(100, 2, "cdefghi")));
  gatherer.forget(7);
  EXPECT_FALSE(has_landed(take(100, 2, "cd", 4)));
}

}  // namespace
}  // namespace hollowmere::carrier
