// No client's work holds up a verdict or a repair for long.

#include <gmock/gmock.h>

#include "controller/lone_controller.h"

namespace hollowmere::controller {
namespace {

using namespace hollowmere::testing;

Write put(const std::string& id) {
  return {{ledger::Decide{{ledger::Put{share(chain_spec(id, 1'000))}}}, ledger::make_claim("key of " + id, id)}};
}

// The decider is busy for so long, and a put waits for it.
class Backlog : public ::testing::Test, public LoneController {
 protected:
  Backlog() { pass(10 * kMillisecond); }

  // Whether the put was decided when its turn came.
  bool is_decided_after(Micros busy_us, bool has_verdict) {
    is_decider_held = true;
    asked = ask(put("c"));
    pass(10 * kMillisecond);
    if (has_verdict) ask(Write{{ledger::SetHealth{{{node_part(kEdgeC), Condition::failed, 10'000}}}}});
    pass(busy_us);
    is_decider_held = false;
    pass(kMillisecond);
    return ledger().find("c") != nullptr;
  }

  RequestId asked = 0;
};

TEST_F(Backlog, N1507RequestsThatHaveWaitedLongGiveWayToAVerdictAndAreDecidedAfterIt) {
  EXPECT_FALSE(is_decided_after(200 * kMillisecond, true));
  EXPECT_EQ(ledger().tables().health[node_part(kEdgeC)].condition, Condition::failed);
  pass(100 * kMillisecond);
  EXPECT_EQ(replies.at(asked).refusal, nullptr);
  EXPECT_FALSE(replies.at(asked).repeated);
  EXPECT_NE(ledger().find("c"), nullptr);
}

TEST_F(Backlog, AShortWaitCostsNoRequestItsTurn) { EXPECT_TRUE(is_decided_after(20 * kMillisecond, true)); }

TEST_F(Backlog, NorDoesALongOneWhileNothingHasFailed) { EXPECT_TRUE(is_decided_after(200 * kMillisecond, false)); }

}  // namespace
}  // namespace hollowmere::controller
