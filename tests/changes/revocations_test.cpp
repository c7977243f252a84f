// A chain that is revoked in an open change stays so until a client asks for it again.

#include <gmock/gmock.h>

#include "analysis/audit.h"
#include "changes/fixture.h"

namespace hollowmere::ledger {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::Not;

// The old spec of "a" has a node to itself, and finds no other when that fails.
class OldPlace : public Changes {
 protected:
  void SetUp() override { run_on("a", kEdgeB); }
  void lose_it() {
    judge(kEdgeB, Condition::failed);
    for (int tries = 0; tries < 2 && chain("a")->state == State::displaced; ++tries) find_no_place("a");
  }
  void finish() {
    switch_on_stopped_lines();
    for (const char* line : kLines) obey(ledger, line);
  }
};

TEST_F(OldPlace, U8AChainThatIsRevokedWhileItsChangeoverPreparesDoesNotRunAgain) {
  const ChangeId id = ask({put_of("a", "v1"), put_of("b", "v1")});
  lose_it();
  ASSERT_EQ(chain("a")->state, State::revoked);
  finish();
  EXPECT_EQ(chain("a")->state, State::revoked);
  EXPECT_EQ(state(id), ChangeState::aborted);
  EXPECT_EQ(model_of(*chain("b")), "v0");
}

TEST_F(OldPlace, U8ItIsNotRevokedIfItsSwitchComesWithinTheTwoSeconds) {
  const ChangeId id = ask({put_of("a", "v1"), put_of("b", "v1")});
  for (const char* line : kLines) report(line);
  ASSERT_EQ(state(id), ChangeState::armed);
  judge(kEdgeB, Condition::failed);
  find_no_place("a");
  EXPECT_EQ(chain("a")->state, State::displaced);
  finish();
  EXPECT_EQ(state(id), ChangeState::committed);
}

TEST_F(OldPlace, U8ItLeavesAChangeThatCannotBeAborted) {
  const ChangeId id = ask({put_of("a", "v1"), Retire{"b"}, put_of("b", "v1")});
  ASSERT_TRUE(ledger.find_change(id)->interrupts);
  lose_it();
  finish();
  EXPECT_EQ(chain("a")->state, State::revoked);
  EXPECT_THAT(ledger.find_change(id)->left, ElementsAre("a"));
}

TEST_F(OldPlace, U8OneThatAsksToBeReadmittedStaysInItsChange) {
  const ChangeId id = ask({with_spec(put_of("a", "v1"), [](Spec& spec) { spec.readmit = true; }), put_of("b", "v1")});
  lose_it();
  ASSERT_EQ(chain("a")->state, State::revoked);
  finish();
  EXPECT_EQ(state(id), ChangeState::committed);
  EXPECT_EQ(chain("a")->state, State::running);
}

TEST_F(OldPlace, N1720APutBringsAnEditedChainBackWithinItsChange) {
  const auto urgent_on = [](NodeIndex edge) {
    return with_spec(put_of("a", "v3", edge), [](Spec& spec) { spec.priority = 9; });
  };
  const ChangeId id =
      ask({Put{.spec = urgent_on(kEdgeB).spec, .keeps = present_grants(*chain("a"))}, put_of("b", "v1")});
  lose_it();
  ASSERT_EQ(chain("a")->state, State::revoked);
  EXPECT_EQ(refusal_of(request({put_of("a", "v2")})), Reason::change_open);
  EXPECT_EQ(ask({urgent_on(kEdgeC)}), id);
  obey(ledger, "a");
  EXPECT_EQ(chain("a")->state, State::running);
  ledger.apply({Cancel{.change = id}});
  EXPECT_EQ(chain("a")->spec->priority, 5);
}

TEST_F(Changes, N1681TheOldRoomOfAChainThatIsRevokedOnTrialIsNoFault) {
  ask({put_of("a", "v1"), put_of("b", "v1", kEdgeB)});
  switch_on_stopped_lines();
  obey(ledger, "a");
  pass(kAbortWithin);
  judge(kEdgeB, Condition::failed);
  find_no_place("b");
  ASSERT_EQ(chain("b")->state, State::revoked);
  EXPECT_THAT(analysis::audit(ledger.plant(), ledger.tables().sorted_chains()).faults,
              Not(Contains(HasSubstr("is revoked"))));
}

TEST_F(Changes, N1841ATimedAddKeepsItsLostGrantWhenAnAbortLeavesOnlyThat) {
  ask({put_of("c", "v1", kEdgeB)}, kLater);
  run_on("a", kEdgeC);
  ask({put_of("c", "v2"), put_of("b", "v2")});
  judge(kEdgeC, Condition::failed);
  judge(kEdgeB, Condition::failed);
  ledger.apply({Cancel{.change = chain("b")->change_id()}});
  EXPECT_THAT(analysis::audit(ledger.plant(), ledger.tables().sorted_chains()).faults,
              Not(Contains(HasSubstr("has no grant for its spec"))));
}

}  // namespace
}  // namespace hollowmere::ledger
