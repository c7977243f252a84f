// N1551: a hosted camera sends one picture after the other, so a new grant must not want its first too soon.

#include "bench.h"

namespace hollowmere::admission {
namespace {

using namespace hollowmere::testing;

// Its last picture is still being sent when the next period begins.
class HostedCamera : public ::testing::Test, protected Bench {
 protected:
  HostedCamera() : Bench(layout()) {
    spec.attached = true;
    spec.bytes = 200'000;
    spec.stages[0].program = "m";
    spec.stages[0].on = {kEdgeA, kEdgeB};
    spec.release_us = 8'000;
    EXPECT_EQ(put(spec), nullptr);
  }
  static Layout layout() {
    Layout layout = small_layout();
    layout.nodes[kSwitch].passive = true;
    layout.nodes[kSwitch].buffer_bytes = 10'000'000;
    layout.nodes[kCamera].hosts = {kEdgeC};
    return layout;
  }

  Spec spec = chain_spec("c", 1'000);
};

TEST_F(HostedCamera, N1551AnEarlierPhaseNeedsInterrupt) {
  spec.release_us = 0;
  const RefusalPtr refusal = put(spec);
  ASSERT_NE(refusal, nullptr);
  EXPECT_EQ(refusal->field, "release_us") << refusal->message;
  EXPECT_EQ(put(ledger::Put{.spec = share(spec), .interrupt = true}), nullptr);
}

TEST_F(HostedCamera, N1551ALaterPhaseDoesNot) {
  spec.release_us = 9'000;
  EXPECT_EQ(put(spec), nullptr);
}

TEST_F(HostedCamera, N1842ATimedPhaseIsNotTakenForThePresentOne) {
  spec.id = "early";
  spec.release_us = 0;
  ASSERT_EQ(put(spec), nullptr);
  spec.release_us = 9'000;
  ASSERT_EQ(put(spec, 100 * kSecond), nullptr);
  spec.release_us = 1'000;
  EXPECT_EQ(put(spec, 100 * kSecond), nullptr);
}

TEST_F(HostedCamera, N1551ThePlannerPicksNoPhaseThatIsTooEarly) {
  spec.release_us.reset();
  const GrantPtr old = ledger.find("c")->grants.front().grant;
  planner::Planner planner = job_pool::planner_for(ledger.tables());
  const planner::Plan plan = planner.plan(spec, {.release_us = 0, .is_new_spec = true});
  const auto& last = old->hops.front().runs.front();
  EXPECT_GE(std::get<0>(plan).at(0)->hops.front().runs.front().first + 10, last.first + last.count);
}

}  // namespace
}  // namespace hollowmere::admission
