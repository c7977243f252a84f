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

}  // namespace
}  // namespace hollowmere::agent
