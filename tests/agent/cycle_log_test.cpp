#include "dataplane/cycle_log.h"

#include <gtest/gtest.h>

#include "protocol/tallies.h"

namespace hollowmere::dataplane {
namespace {

// As when a switch wakes, and sends on the frames of an outage that a fallback's frames have already explained.
TEST(CycleLog, AMissThatWasReportedIsNotCountedAgainUnderAnotherCause) {
  CycleLog log({.period_us = 10 * kMillisecond, .deadline_us = 20 * kMillisecond}, 0);
  log.record(0, protocol::Fate::no_grant, 10 * kMillisecond);
  const Micros now = 500 * kMillisecond;
  const Delivery told = log.tally(now);
  log.record(0, protocol::Fate::host_lag, now);
  log.record(10 * kMillisecond, protocol::Fate::host_lag, now);

  const Delivery merged = protocol::follow_tallies({told}, {log.tally(now)}).front();
  EXPECT_EQ(merged.no_grant, 1U);
  EXPECT_EQ(merged.lost, told.lost);
  EXPECT_EQ(merged.cycles(), told.cycles());
}

}  // namespace
}  // namespace hollowmere::dataplane
