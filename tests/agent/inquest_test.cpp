#include "state/inquest.h"

#include <gtest/gtest.h>
#include <map>

#include "model/state.h"
#include "support/small_plant.h"

namespace hollowmere::carrier {
namespace {

using hollowmere::testing::kEdgeA;
using hollowmere::testing::kEdgeB;
using hollowmere::testing::kPlc;

constexpr std::uint64_t kTracker = 1;
constexpr std::uint64_t kOther = 2;

// Both nodes are witnesses, and have been all along.
class Inquests : public ::testing::TestWithParam<NodeIndex> {
 protected:
  // The state that has come back is named for that second.
  void show(NodeIndex node, std::uint64_t second, std::uint64_t key, bool is_trial) {
    const Micros at_us = static_cast<Micros>(second) * kSecond;
    witnesses.at(node).note({holding.grant->chain, kPlc}, {at_us, {{.key = key, .name = second}}}, is_trial);
  }
  StageStates verdict() {
    const Moment now{20 * kSecond, 20 * kSecond};
    Questions questions;
    questions.set_served(true, now.local);
    Inquest inquest(holding, kPlc, questions, now);
    std::vector<protocol::Testimony> asked;
    std::vector<protocol::Testimony> answers;
    questions.poll(now.local, asked);
    for (const protocol::Testimony& question : asked) witnesses.at(question.witness).ask(question);
    for (auto& [node, witness] : witnesses) witness.answer(now, answers);
    for (const protocol::Testimony& answer : answers) questions.hear(answer, now.local);
    return inquest.verdict(now).value();
  }

  std::map<NodeIndex, Witness> witnesses{{kEdgeA, {}}, {kEdgeB, {}}};
  protocol::HoldingView holding{.spec = hollowmere::testing::share(hollowmere::testing::chain_spec("c")),
                                .grant = hollowmere::testing::grant_on(kEdgeB),
                                .state_witnesses = {{kPlc, kEdgeA, kSecond}, {kPlc, kEdgeB, kSecond}}};
};

INSTANTIATE_TEST_SUITE_P(NodeOfTheTrials, Inquests, ::testing::Values(kEdgeA, kEdgeB));

TEST_P(Inquests, N1752TakeAStateFromTheLastSpecOnTrialThatHadIt) {
  show(kEdgeA, 2, kTracker, false);
  show(GetParam(), 3, kTracker, true);
  show(GetParam(), 4, kOther, true);
  const StageStates states = verdict();
  ASSERT_EQ(states.size(), 2);
  EXPECT_EQ(find_state(states, kTracker)->name, 3);
}

TEST_P(Inquests, N1752DoSoAfterAnyNumberOfCorrections) {
  const auto show_line = [&](NodeIndex node, Micros at_us, std::uint64_t key, Micros since_us, bool is_trial) {
    const StageState state{.key = key, .name = static_cast<std::uint64_t>(at_us), .since_us = since_us};
    witnesses.at(node).note({holding.grant->chain, kPlc}, {at_us, {state}}, is_trial);
  };
  show_line(kEdgeA, 2 * kSecond, kTracker, kSecond, false);
  show_line(GetParam(), 3 * kSecond, kTracker, kSecond, true);
  for (Micros step = 0; step < 100; ++step)
    show_line(GetParam(), 4 * kSecond + step, kOther + step, 4 * kSecond + step, true);
  const StageStates states = verdict();
  ASSERT_NE(find_state(states, kTracker), nullptr);
  EXPECT_EQ(find_state(states, kTracker)->name, 3 * kSecond);
}

TEST_P(Inquests, N1752AndWithTheLargestStates) {
  for (std::uint64_t second = 2; second <= 5; ++second) {
    Recollection seen{static_cast<Micros>(second) * kSecond};
    // Each spec on trial leaves one more out.
    for (std::uint64_t key = second; key < kMaxGraphStages + 2; ++key)
      seen.returned.push_back({.key = key, .name = second, .bytes = std::string(kMaxStateBytes, 'x')});
    witnesses.at(second == 2 ? kEdgeA : GetParam()).note({holding.grant->chain, kPlc}, seen, second > 2);
  }
  const StageStates states = verdict();
  EXPECT_EQ(states.size(), kMaxGraphStages);
  for (const StageState& state : states) {
    EXPECT_EQ(state.name, std::min<std::uint64_t>(state.key, 5));
    EXPECT_EQ(state.bytes.size(), kMaxStateBytes);
  }
}

TEST_P(Inquests, TakeNoStateThatACommittedSpecHasLeftOut) {
  show(kEdgeA, 2, kTracker, false);
  show(GetParam(), 3, kOther, false);
  show(GetParam(), 4, kOther, true);
  EXPECT_EQ(find_state(verdict(), kTracker), nullptr);
}

}  // namespace
}  // namespace hollowmere::carrier
