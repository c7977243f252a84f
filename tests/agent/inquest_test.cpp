#include "carrier/inquest.h"

#include <gtest/gtest.h>
#include <map>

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
  Inquests() {
    for (auto& [node, witness] : witnesses) witness.set_feature_version(kStateRecordsVersion);
  }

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

TEST_P(Inquests, TakeNoStateThatACommittedSpecHasLeftOut) {
  show(kEdgeA, 2, kTracker, false);
  show(GetParam(), 3, kOther, false);
  show(GetParam(), 4, kOther, true);
  EXPECT_EQ(find_state(verdict(), kTracker), nullptr);
}

}  // namespace
}  // namespace hollowmere::carrier
