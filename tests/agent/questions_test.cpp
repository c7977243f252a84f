#include "state/questions.h"

#include <gtest/gtest.h>
#include <deque>

#include "state/witness.h"

namespace hollowmere::carrier {
namespace {

using protocol::Testimony;

constexpr ChainKey kChains = 300;
constexpr NodeIndex kSink = 1, kLiving = 2, kDead = 3;

Witness witness_of_large_states() {
  Witness witness;
  const StageState state{.key = 1, .bytes = std::string(kMaxStateBytes, 's')};
  for (ChainKey chain = 1; chain <= kChains; ++chain) witness.note({chain, kSink}, {1, {state}, {{2, state}}});
  return witness;
}

class LinkOfMbps : public ::testing::TestWithParam<int> {};

INSTANTIATE_TEST_SUITE_P(Management, LinkOfMbps, ::testing::Values(100, 10));

TEST_P(LinkOfMbps, N1558CarriesEachLostStateOnceAndHoldsUpNoHeartbeat) {
  Witness witness = witness_of_large_states();
  Questions questions;
  questions.set_served(true, 0);
  std::vector<std::shared_ptr<const Questions::Question>> of_dead;
  std::vector<std::shared_ptr<const Questions::Question>> of_living;
  for (ChainKey chain = 1; chain <= kChains; ++chain) {
    of_dead.push_back(questions.add({chain, kSink, kDead}, kMaxStateBytes, 0));
    of_living.push_back(questions.add({chain, kSink, kLiving}, kMaxStateBytes, 0));
  }
  std::deque<std::pair<Micros, Testimony>> link;  // each with the time at which it has passed
  std::size_t carried = 0;
  for (Micros now = 0; !of_living.back()->answer; now += kMillisecond) {
    ASSERT_FALSE(questions.is_in_vain(*of_living.back(), now));
    ASSERT_LT(now, 30 * kSecond);
    ASSERT_EQ(questions.is_in_vain(*of_dead.back(), now), now >= 2 * kSecond);
    std::vector<Testimony> sent;
    questions.poll(now, sent);
    for (const Testimony& question : std::exchange(sent, {})) {
      if (question.witness == kLiving) witness.ask(question);
    }
    witness.answer({now, now}, sent);
    for (const Testimony& answer : sent) {
      link.emplace_back((link.empty() ? now : link.back().first) + std::ssize(*answer.answer) * 8 / GetParam(), answer);
      ASSERT_LT(link.back().first - now, micros(timers::kOverdueAfter));
    }
    for (; !link.empty() && link.front().first <= now; link.pop_front(), ++carried)
      questions.hear(link.front().second, now);
  }
  EXPECT_EQ(carried, kChains);
}

TEST(Witness, N1647KeepsItsPaceIfEveryQuestionIsRepeatedAllTheTime) {
  Witness witness = witness_of_large_states();
  std::vector<Testimony> answers;
  for (Micros now = 0; now < kSecond; now += 5 * kMillisecond) {
    for (ChainKey chain = 1; chain <= kChains; ++chain) witness.ask({chain, kSink, kLiving});
    witness.answer({now, now}, answers);
  }
  EXPECT_GT(answers.size(), 50);
  EXPECT_LT(answers.size(), 100);
  EXPECT_EQ(answers.back().chain, answers.size());
}

// A controller passes on no question about a chain that has been retired meanwhile.
TEST(Questions, N1850OneThatIsNeverAnsweredHoldsUpNoOtherToThatWitness) {
  Questions questions;
  questions.set_served(true, 0);
  const auto of_retired = questions.add({1, kSink, kLiving}, 100, 0);
  std::shared_ptr<const Questions::Question> later;
  for (Micros now = 0; now < kSecond; now += kMillisecond) {
    if (now == 300 * kMillisecond) later = questions.add({2, kSink, kLiving}, 100, now);
    std::vector<Testimony> due;
    questions.poll(now, due);
    for (const Testimony& question : due) {
      if (question.chain == 2) questions.hear(question, now);
    }
  }
  EXPECT_TRUE(later->answer);
}

}  // namespace
}  // namespace hollowmere::carrier
