// Protected chains, standbys and joins that can spare an input use their slack as any other chain does (N2522).

#include <gmock/gmock.h>

#include "one_chain.h"
#include "turns/conduct.h"

namespace hollowmere::agent {
namespace {

enum class Safeguard { edge, full, standby, spared_input };

class SafeguardedChain : public OneChain, public ::testing::WithParamInterface<Safeguard> {
 protected:
  SafeguardedChain() {
    run_us = 800;
    spec = spec_of("c");
    spec.standby = GetParam() == Safeguard::standby;
    if (GetParam() == Safeguard::edge) spec.protection = Protection::edge;
    if (GetParam() == Safeguard::full) spec.protection = Protection::full;
    if (GetParam() == Safeguard::spared_input) add_camera(1);
  }
  [[nodiscard]] Micros last_latency_us() const { return heard("c").back().at_us - heard("c").back().instance_us; }
};

TEST_P(SafeguardedChain, GetsItsResultsBeforeTheirBookedTime) {
  begin();
  const Grant& grant = *ledger.find("c")->grants.at(0).grant;
  const Micros booked_us = grant.hops.back().runs.front().first * ledger.plant().timing().slot_us - grant.release_us;
  EXPECT_LT(last_latency_us(), booked_us - kMs);
}

TEST_P(SafeguardedChain, LosesNoFrameToAPauseOfAllItsHosts) {
  declare_that_no_host_pauses();
  begin();
  for (Micros phase_us = 0; phase_us < kPeriod; phase_us += 500) {
    const Micros from_us = (rig.plant_time() / kPeriod + 1) * kPeriod + phase_us;
    carriers.is_stalled = [=, this](NodeIndex) {
      return rig.plant_time() >= from_us && rig.plant_time() < from_us + 4 * kMs;
    };
    run(10 * kPeriod);
  }
  EXPECT_TRUE(each_frame_is_told());
  EXPECT_TRUE(all_are_good());
  EXPECT_THAT(carriers.reported.saved, ::testing::Not(::testing::IsEmpty()));
}

INSTANTIATE_TEST_SUITE_P(Each, SafeguardedChain,
                         ::testing::Values(Safeguard::edge, Safeguard::full, Safeguard::standby,
                                           Safeguard::spared_input));

// N2722
TEST(Conduct, OnePauseDoesNotKeepABatchMateOfASlowJobFromClearingItself) {
  carrier::Conduct conduct;
  const carrier::Job sound{1, kEdge1, 1, 1};
  const carrier::Job slow{2, kEdge1, 1, 2};
  for (const carrier::Job& job : {sound, slow, slow}) conduct.note(job, 6 * kMs, true, 0);
  for (const carrier::Job& job : {sound, slow}) conduct.note(job, 6 * kMs, false, 0);
  EXPECT_EQ(conduct.excess_of(slow), 6 * kMs);
  EXPECT_EQ(conduct.excess_of(sound), 0);
  conduct.note(sound, 0, true, 0);
  EXPECT_EQ(conduct.excess_of(sound), std::nullopt);
}

}  // namespace
}  // namespace hollowmere::agent
