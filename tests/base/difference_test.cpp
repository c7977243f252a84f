#include "base/difference.h"

#include <gtest/gtest.h>

#include <random>

namespace hollowmere {
namespace {

struct WithId {
  std::uint64_t id = 0;
  std::int64_t amount = 0;
  TAGS(id = 1, amount = 2);
};

struct Word {
  std::string text;
  TAGS(text = 1);
};

struct Whole {
  bool is_on = true;
  std::optional<Word> note;
  std::optional<std::shared_ptr<const WithId>> shared;
  std::vector<WithId> items;
  std::vector<Word> words;
  std::vector<int> numbers;
  TAGS(is_on = 1, note = 2, shared = 3, items = 4, words = 5, numbers = 6);
};

struct NothingShared {};

std::string difference_of(const Whole& old, const Whole& value) {
  WireBuffer buffer;
  NothingShared shared;
  difference::Writer(buffer, shared).write(1, old, value);
  std::string bytes;
  buffer.move_to(bytes);
  return bytes;
}

template <class T>
T with_difference(T value, const std::string& bytes) {
  protozero::pbf_reader message(bytes);
  message.next();
  difference::Reader(NothingShared()).apply(message, value);
  return value;
}

TEST(Difference, LeadsFromAnyValueToAnyOther) {
  std::mt19937 random(1);
  const auto below = [&](int bound) { return static_cast<int>(random() % bound); };
  const auto any_value = [&] {
    Whole value{.is_on = below(2) == 0, .numbers = std::vector(below(3), below(2))};
    if (below(2) == 0) value.note = {std::string(below(2), 'x')};
    if (below(2) == 0) value.shared = std::make_shared<const WithId>(WithId{0, below(3) - 1});
    for (std::uint64_t id = 0; id < 5; ++id) {
      if (below(3) > 0) value.items.push_back({id, below(3) - 1});
      if (below(3) > 0) value.words.push_back({std::string(below(3), 'x')});
    }
    if (below(2) == 0) std::ranges::shuffle(value.items, random);
    return value;
  };
  for (int round = 0; round < 5'000; ++round) {
    const Whole old = any_value();
    const Whole value = any_value();
    ASSERT_EQ(encode(with_difference(old, difference_of(old, value))), encode(value)) << round;
  }
}

TEST(Difference, OfOneItemInALongListIsShort) {
  Whole old;
  for (int number = 0; number < 10'000; ++number) old.words.push_back({std::to_string(number)});
  Whole value = old;
  value.words[5'000].text = "other";
  value.words.erase(value.words.begin() + 100);
  EXPECT_LT(difference_of(old, value).size(), 40);
}

struct WithFewerFields {
  std::vector<int> numbers;
  TAGS(numbers = 6);
};

TEST(Difference, IsReadByAStructThatHasLostFields) {
  const Whole value{.is_on = false, .words = {{"gone"}}, .numbers = {7}};
  EXPECT_EQ(with_difference(WithFewerFields(), difference_of({}, value)).numbers, value.numbers);
}

TEST(Difference, ThatNeedsItemsWhichTheValueLacksIsRefused) {
  const Whole old{.words = {{"a"}, {"b"}}};
  EXPECT_THROW(with_difference(Whole(), difference_of(old, {.words = {{"b"}}})), DecodeError);
}

}  // namespace
}  // namespace hollowmere
