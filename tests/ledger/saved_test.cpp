// What a ledger takes on a disk, and what it is when it comes back.

#include <random>

#include "ledger/fingerprint.h"
#include "ledger/fixture.h"
#include "ledger/store/forgetting.h"

namespace hollowmere::ledger {
namespace {

std::string noise(std::size_t size, unsigned seed) {
  std::mt19937 random(seed);
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random());
  return bytes;
}

Command keyed(std::vector<Step> steps, int key) {
  const bool is_changeover = steps.size() > 1;
  return {Decide{.steps = std::move(steps), .changeover = is_changeover, .plant_version = 1},
          make_claim(std::to_string(key), "")};
}

// Its spec has so many bytes that do not compress.
Put made_large(Put put, unsigned seed, std::size_t bytes = 100'000) {
  Spec spec = *put.spec;
  spec.labels.push_back({"drawing", noise(bytes, seed)});
  put.spec = std::make_shared<const Spec>(spec);
  return put;
}

void do_chores(Ledger& ledger) {
  for (const Chore& chore : ledger.take_chores()) chore();
}

TEST(Encodings, GiveBackItemsOfAnySizeInAnyOrder) {
  const std::string common = noise(700'000, 1);
  std::vector<std::string> items{"", "a", std::string(50'000, 'k'), common, noise(4'095, 2), noise(4'096, 3), ""};
  for (unsigned number = 0; number < 20; ++number)
    items.push_back(noise(number * 300, number) + common.substr(number * 1'000, 90'000) + std::to_string(number));
  std::string bytes;
  Encoder out(bytes);
  Encodings(items.size(), [&](std::size_t at, std::string& to) { to += items[at]; }).save(out);
  EXPECT_LT(bytes.size(), 850'000);
  Decoder in(bytes);
  const Encodings loaded(in);
  for (std::size_t turn = 0; turn < 2 * items.size(); ++turn) {
    const std::size_t at = turn * 7 % items.size();
    std::string item;
    loaded.append_to(item, at);
    EXPECT_TRUE(item == items[at]) << at;
  }
}

TEST_F(LedgerTest, LargeSpecsThatNeverRepeatAreForgottenSoonerAndTheirKeysAreNot) {
  constexpr std::size_t kMostBytes = 2 << 20;
  constexpr int kRounds = 5'000;
  Ledger leader(genesis(small_plant(), 1, true));
  Ledger follower(genesis(small_plant(), 1, true));  // it is behind with its chores
  const auto put = [&](int round) {
    return keyed({made_large(put_on("c" + std::to_string(round), kEdgeA), round, 1'000)}, round);
  };
  for (int round = 0; round < kRounds; ++round) {
    const std::optional<Forget> forget = what_to_forget(leader.tables(), kMostBytes);
    for (Ledger* one : {&leader, &follower}) {
      if (forget) one->apply({*forget});
      ASSERT_FALSE(one->apply(put(round)).refusal);
      one->apply(keyed({Retire{"c" + std::to_string(round)}}, -round - 1));
      one->advance((round + 1) * 10 * kSecond, (round + 1) * 10 * kSecond);
    }
    ASSERT_FALSE(forget && what_to_forget(leader.tables(), kMostBytes));
    do_chores(leader);
  }
  do_chores(follower);
  const std::string saved = save_tables(leader.tables());
  EXPECT_LT(saved.size(), 5 * kMostBytes);
  EXPECT_TRUE(encode_tables(follower.tables()) == encode_tables(leader.tables()));
  Ledger loaded(decode_tables(saved));
  EXPECT_FALSE(loaded.find("c0"));
  EXPECT_TRUE(loaded.find("c" + std::to_string(kRounds - 300)));
  EXPECT_GT(loaded.tables().history.forgotten_us[History::requests], 0);
  EXPECT_EQ(loaded.apply(put(kRounds - 500)).statuses.size(), 1U);
  EXPECT_EQ(loaded.apply(put(0)).refusal.value()->reason, Reason::history_gone);
  EXPECT_EQ(loaded.tables().revision, leader.tables().revision);
}

TEST_F(LedgerTest, KeysThatRepeatLargeStatusesTakeLittleSpaceAndStillAnswer) {
  const Put one = made_large(put_on("one", kEdgeA), 1);
  const Put other = made_large(put_on("other", kEdgeB), 2);
  Ledger kept(genesis(small_plant(), 1, true));
  const auto command = [&](int key) { return key % 2 == 0 ? keyed({one, other}, key) : keyed({one}, key); };
  std::vector<Outcome> answers;
  for (int key = 0; key < 600; ++key) {
    answers.push_back(kept.apply(command(key)));
    ASSERT_FALSE(answers.back().refusal || answers.back().again);
    do_chores(kept);
  }
  const std::string saved = save_tables(kept.tables());
  EXPECT_LT(saved.size(), 2'000'000);  // the statuses add up to 180 MB
  Ledger loaded(decode_tables(saved));
  for (const int key : {0, 1, 300, 511, 512, 598, 599})
    EXPECT_TRUE(encode(loaded.apply(command(key))) == encode(answers[key])) << key;
}

TEST_F(LedgerTest, ALedgerThatWasSavedInPagesGoesOnAsTheOriginal) {
  Ledger original(genesis(small_plant(), 1, true), 700);
  std::optional<Ledger> copy(std::in_place, decode_tables(save_tables(original.tables())), 700);
  for (int round = 0; round < 1'500; ++round) {
    const int number = round % 10 == 9 ? round - 200 : round;  // some keys come again
    const std::string id = "c" + std::to_string(number % 800);
    for (const Command& command : {keyed({put_on(id, kEdgeC), put_on(id + "b", kEdgeB)}, number),
                                   keyed({Retire{id}}, 10'000 + number), keyed({Retire{id + "b"}}, 20'000 + number)}) {
      ASSERT_EQ(encode(copy->apply(command)), encode(original.apply(command))) << round;
    }
    for (Ledger* one : {&original, &*copy}) one->advance((round + 1) * 10 * kSecond, round + 1);
    if (round % 3 == 0) do_chores(*copy);
    if (round % 128 != 0) continue;
    copy.emplace(decode_tables(save_tables(*copy->view())), 700);
    copy->advance((round + 1) * 10 * kSecond, round + 1);
    ASSERT_EQ(encode_tables(copy->tables()), encode_tables(original.tables())) << round;
  }
  EXPECT_EQ(fingerprint(copy->tables()), fingerprint(original.tables()));
}

TEST_F(LedgerTest, NoPlantVersionOfAnEarlierEpochComesAgain) {
  Tables tables = genesis(small_plant(), 1, true);
  begin_epoch(tables, 2, 1'000'000);
  EXPECT_GE(tables.plant_version, 1'000'000);
}

}  // namespace
}  // namespace hollowmere::ledger
