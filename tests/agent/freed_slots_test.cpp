// A grant is freed at once while one of its frames has slots, and a new grant gets those.

#include <gtest/gtest.h>

#include "fallbacks.h"
#include "works.h"

namespace hollowmere::agent {
namespace {

// Its job has these slots of each period, and its result leaves near the period's end.
protocol::Install with_job_in(const Way& way, std::int32_t first, std::int32_t count) {
  return changed(way.install(0), [&](Grant& grant, Spec& spec) {
    grant.hops[2].runs = {{first, count, 1}};
    for (const std::size_t hop : {3, 4}) grant.hops[hop].runs.front().first += 100;
    spec.stages[0].wcet_us = count * 125;
  });
}

// The node has two lanes. The freed job goes on in one, and the bystander's begins after the newcomer's.
TEST(FreedSlots, ANewGrantLeavesALaneToOthersWhileAFreedJobStillRuns) {
  const auto way_of = [](GrantId id, const char* chain, std::int32_t release_us) {
    return attached({.id = id, .generation = id, .chain = chain, .release_us = release_us, .deadline_us = 3 * kPeriod});
  };
  const Way freed = way_of(1, "freed", 0);
  const Way bystander = way_of(2, "bystander", 125);
  const Way newcomer = way_of(3, "newcomer", 4'000);
  for (Micros at_us = 0; at_us < kPeriod; at_us += 500) {
    Works works;
    works.admit(freed, with_job_in(freed, 16, 64));
    works.admit(bystander, with_job_in(bystander, 64, 16));
    works.rig.run(200 * kMillisecond + at_us);
    protocol::Install repair = with_job_in(newcomer, 48, 32);
    repair.at_us = works.rig.plant_time();
    repair.rescue = true;
    works.rig.send(protocol::Remove{freed.id, repair.at_us});
    works.admit(newcomer, repair);
    works.rig.run(500 * kMillisecond);
    EXPECT_EQ(works.counted_misses("bystander"), 0U) << at_us;
    EXPECT_LE(works.counted_misses("newcomer"), 1U) << at_us;
  }
}

// Two fallbacks carry in the node's two lanes. Their frames are served after the event.
TEST(FreedSlots, AFreedFallbackAndItsSuccessorDoNotBothCountAgainstOneThatCarries) {
  const Way freed = protected_way(1, "freed", 0, 9);
  const Way bystander = protected_way(2, "bystander", 125);
  const Way newcomer{.id = 3, .generation = 3, .edge = kEdge2, .chain = "newcomer"};
  for (Micros at_us = 0; at_us < kPeriod; at_us += 1'000) {
    Rig rig;
    rig.run(50 * kMillisecond);
    for (const Way& way : {freed, bystander}) rig.admit(way);
    rig.send(fallback_for(freed, 4));
    rig.send(changed(fallback_for(bystander, 4, 125), [](Grant& grant, Spec&) { --grant.hops[2].runs.front().first; }));
    rig.run(200 * kMillisecond);
    rig.fault(kEdge1, {Fault::Kind::silence, {"edge1"}});
    rig.run(300 * kMillisecond + at_us);
    for (const GrantId id : {freed.id, freed.id + 100}) rig.send(protocol::Remove{id, rig.plant_time()});
    rig.send(newcomer.install(rig.plant_time()));
    rig.run(600 * kMillisecond);
    const Delivery delivery = rig.delivery("bystander");
    EXPECT_GT(delivery.on_time, 90U);
    EXPECT_EQ(delivery.cycles(), delivery.on_time) << at_us;
  }
}

}  // namespace
}  // namespace hollowmere::agent
