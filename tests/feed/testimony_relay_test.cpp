#include "feed/testimony_relay.h"

#include <gtest/gtest.h>

#include "model/hosted.h"
#include "model/state.h"
#include "support/small_plant.h"

namespace hollowmere::feed {
namespace {

using namespace hollowmere::testing;
using protocol::Testimony;

// The chain "c" has a stage with state on edge-a. Each node's agent has the node's index as its session.
class Relay : public ::testing::Test, ledger::CommandLog {
 protected:
  Relay() {
    Spec spec = chain_spec("c");
    spec.attached = true;
    spec.stages[0].state_bytes = 8;
    Chain chain{{.spec = share(spec), .state = State::revoked}};
    chain.trouble = std::make_shared<const Refusal>();
    chain.stateful_since_us = 1;
    chain.state_witnesses = {{kPlc, kEdgeA, 1, 2}};
    ledger::Tables tables = ledger::genesis(small_plant(), 1, true);
    tables.chains.push_back(std::make_shared<const Chain>(chain));
    ledger.emplace(std::move(tables));
  }

  void propose(ledger::Command command, Done /*done*/) override { ledger->apply(command); }
  void barrier(std::function<void()> done) override { done(); }

  // How many are passed on.
  std::size_t send(SessionId from, const Testimony& testimony, int times = 1) {
    while (times-- > 0) relay.take(from, testimony);
    const std::vector<std::optional<SessionId>> agents{kSwitch, kCamera, kPlc, kEdgeA, kEdgeB, kEdgeC};
    return relay.work(*ledger, agents, now += Duration(protocol::kAskWitnessEvery), *this).size();
  }

  std::optional<ledger::Ledger> ledger;
  TestimonyRelay relay;
  HostTime now;
  const SessionId keeper = possible_hosts(*small_plant(), kPlc).front();
  Testimony message{chain_key("c"), kPlc, kEdgeA, 5};
};

TEST_F(Relay, N1647PassesOnlyAKeepersQuestionToItsWitnessAndThatOnce) {
  EXPECT_EQ(send(kEdgeB, message), 0);
  EXPECT_EQ(send(kEdgeB, {message.chain, kEdgeB, kEdgeA}), 0);
  EXPECT_EQ(send(keeper, {message.chain, kPlc, kEdgeB}), 0);
  EXPECT_EQ(send(keeper, {chain_key("unknown"), kPlc, kEdgeA}), 0);
  EXPECT_EQ(send(keeper, message, 100'000), 1);
  EXPECT_EQ(send(keeper, message), 1);
}

TEST_F(Relay, N1647PassesOnlyAWitnessesAnswerOfAPossibleSize) {
  message.answer = std::string(2 * kMaxGraphStages * kMaxStateBytes, 's');
  EXPECT_EQ(send(kEdgeB, message), 0);
  EXPECT_EQ(send(kEdgeA, message), 1);
  message.answer->resize(2 * message.answer->size());
  EXPECT_EQ(send(kEdgeA, message), 0);
}

TEST_F(Relay, N1042RecordsAKeepersClaimUnlessAnotherHasComeBetween) {
  const auto claim_after = [&](SessionId from) {
    EXPECT_EQ(send(from, message), 0);
    return claim_of(ledger->find("c")->state_claims, kPlc);
  };
  message.replaced_claim = 0;
  EXPECT_EQ(claim_after(kEdgeA), 0);
  EXPECT_EQ(claim_after(keeper), 5);
  message.asked_us = 6;
  EXPECT_EQ(claim_after(keeper), 5);
  message.replaced_claim = 5;
  EXPECT_EQ(claim_after(keeper), 6);
}

}  // namespace
}  // namespace hollowmere::feed
