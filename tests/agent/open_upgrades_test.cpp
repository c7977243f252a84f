// Open bugs of an unfinished upgrade from 0.2.0. Each test is expected to fail at its last line, and only there.

#include "changes.h"
#include "support/known.h"

namespace hollowmere::agent {
namespace {

class OpenUpgrades : public Changes {
 protected:
  OpenUpgrades() : Changes(1) {}

  // From a phase of 2 ms.
  void change_size(std::int32_t release_us) {
    Spec spec = spec_of("c");
    spec.release_us = 2'000;
    ASSERT_TRUE(put(spec));
    run(300 * kMs);
    ASSERT_EQ(ledger.find("c")->state, State::running);
    spec.bytes = 900;
    spec.release_us = release_us;
    spec.stages[0].program = "v2";
    ASSERT_TRUE(put(spec));
    run(3 * kSecond);
  }
};

TEST_F(OpenUpgrades, AChangeOfSizeDoesNotWaitForItsEnd) {
  change_size(2'000);
  expected_failure("K46", ledger.find("c")->state == State::running);
}

TEST_F(OpenUpgrades, AChangeToAnEarlierPhaseCountsNoMiss) {
  change_size(0);
  ASSERT_EQ(ledger.find("c")->state, State::running);
  expected_failure("K46", rig.delivery().on_time == rig.delivery().cycles());
}

}  // namespace
}  // namespace hollowmere::agent
