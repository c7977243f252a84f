// A turn that starts late is still at work when the next one's slots begin.

#include <gmock/gmock.h>

#include "works.h"

namespace hollowmere::agent {
namespace {

using attachment::Role;

constexpr Micros kJobStart = 2'000;  // after the release
constexpr Micros kJob = 500;

// Two chains fill both lanes, and a third follows them at once. Each has 2 ms to spare after its job.
class LateTurns : public testing::Test, protected Works {
 protected:
  LateTurns() {
    keep_booked_times(rig);
    GrantId id = 0;
    for (const auto& [chain, release_us] : {std::pair("a", 0), {"b", 0}, {"next", kJob}}) {
      ++id;
      const Way way = attached({.id = id, .generation = id, .chain = chain, .release_us = release_us, .bytes = 100});
      admit(way, changed(way.install(0), [](Grant& grant, Spec& spec) {
              spec.stages[0].wcet_us = kJob;
              grant.hops[2].runs[0].count = 4;
              for (const int hop : {3, 4}) grant.hops[hop].runs[0].first += 12;
            }));
    }
  }

  // Returns how late the third one's turn starts.
  Micros delay_of_next(Micros stall_us, Micros run_us) {
    carriers.answer = [=](const Carriers::Called& call) {
      return Carriers::Answer{call.program.role == Role::stage ? run_us : 0};
    };
    carriers.is_stalled = [=, this](NodeIndex node) {
      return node == kEdge1 && (rig.plant_time() - kJobStart) % kPeriod < stall_us;
    };
    rig.run(10 * kPeriod);
    EXPECT_THAT(misses("next"), testing::IsEmpty());
    std::erase_if(carriers.calls, [](auto& call) { return call.chain != "next" || call.program.role != Role::stage; });
    return carriers.calls.back().at_us - carriers.calls.back().instance_us - kJobStart;
  }
};

TEST_F(LateTurns, TheNextOneWaitsForTheLane) { EXPECT_EQ(delay_of_next(400, kJob), 400); }

TEST_F(LateTurns, ItWaitsOnlyWhileTheyAreAtWork) { EXPECT_EQ(delay_of_next(400, 300), 200); }

// The rig moves in steps of 100 us.
TEST_F(LateTurns, ItDoesNotWaitForAnOverrun) { EXPECT_LE(delay_of_next(0, 2 * kJob), 100); }

}  // namespace
}  // namespace hollowmere::agent
