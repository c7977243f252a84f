// The sinks' counts while a chain changes.

#include "one_chain.h"

namespace hollowmere::agent {
namespace {

using CountsOfChanges = OneChain;

TEST_F(CountsOfChanges, ATrialAtAnotherSinkIsNoLossThoughATimedChangeEndsItUnheard) {
  begin();
  const Micros at_us = set_timed_upgrade();
  attach(kCam, ProgramRole::sink, "c");
  spec.sink = kCam;
  spec.stages[0].program = "v3";
  ASSERT_TRUE(put(spec));
  while (!is_on_trial(*ledger.find("c"))) run(kMs);
  run(kMs);
  rig.run(at_us + 100 * kMs - rig.plant_time());  // the controllers have no majority
  run(2 * kSecond);
  ASSERT_EQ(ledger.find("c")->state, State::running);
  ASSERT_GT(std::ranges::count(heard("c"), std::vector<std::string>{"v3"}, &Carriers::Heard::programs), 100);
  ASSERT_TRUE(all_are_good());
  EXPECT_TRUE(rig.delivery().lost == 0);
}

TEST_F(CountsOfChanges, TheOldSinkHearsOfNoLossAfterAnAbortedTrialAtAnother) {
  begin();
  attach(kCam, ProgramRole::sink, "c");
  spec.sink = kCam;
  hears_checks = false;
  ASSERT_TRUE(put(spec));
  run(kSecond);
  ASSERT_FALSE(ledger.apply({ledger::Cancel{.change = ledger.find("c")->change_id()}}).refusal);
  run(kSecond);
  expect_every_frame("c");
}

}  // namespace
}  // namespace hollowmere::agent
