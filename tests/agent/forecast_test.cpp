#include "ends/forecast.h"

#include <gtest/gtest.h>

namespace hollowmere::carrier {
namespace {

class Forecasts : public ::testing::Test {
 protected:
  static constexpr std::int32_t kCycleUs = 40 * kMillisecond;

  // The generation's one grant, whose term is given in cycles. An end of 0 is none.
  void install(Revision generation, NodeIndex camera, Phase phase, Micros from, Micros until, Micros now) {
    Grant grant;
    grant.period_us = kCycleUs;
    const protocol::HoldingView holding{.id = generation,
                                        .generation = generation,
                                        .spec = std::make_shared<const Spec>(Spec{.source = camera}),
                                        .grant = std::make_shared<const Grant>(grant),
                                        .phase = phase,
                                        .from_us = from * kCycleUs,
                                        .until_us = until * kCycleUs};
    forecast.install(holding, {0, kCycleUs, kCycleUs}, now * kCycleUs);
  }

  static Forecast::Frame frame(Revision generation, Micros cycle) {
    return {{Cycles(Duty{.period_us = kCycleUs}), cycle * kCycleUs}, generation};
  }

  Forecast forecast;
};

TEST_F(Forecasts, AnAbortedSpecIsAwaitedThoughTheOldOneHadNeverBegun) {
  install(2, 0, Phase::active, 19, 0, 16);
  install(1, 0, Phase::active, 20, 19, 16);
  install(1, 0, Phase::active, 23, 0, 22);
  install(2, 0, Phase::draining, 19, 23, 22);
  const Forecast::Frame next = forecast.next(frame(2, 21), 0).value();
  EXPECT_EQ(next.generation, 2);
  EXPECT_EQ(next.name_us, 22 * kCycleUs);
}

TEST_F(Forecasts, ACameraThatHasMissedAnAbortDoesNotTakeTheChainFromTheOldOne) {
  install(1, 0, Phase::active, 1, 10, 0);
  install(2, 1, Phase::active, 10, 0, 0);
  install(1, 0, Phase::active, 1, 0, 50);
  install(2, 1, Phase::draining, 10, 10, 50);
  EXPECT_FALSE(forecast.is_superseded(frame(2, 51), 1));
  forecast.hear(frame(1, 52));
  EXPECT_TRUE(forecast.is_superseded(frame(2, 53), 1));
}

TEST_F(Forecasts, TheEndOfAnotherSinksDutyDoesNotBringBackASinkThatHasLeftThisHost) {
  Grant grant;
  grant.period_us = kCycleUs;
  const protocol::HoldingView holding{.id = 1,
                                      .generation = 1,
                                      .spec = std::make_shared<const Spec>(),
                                      .grant = std::make_shared<const Grant>(grant),
                                      .from_us = 10 * Micros{kCycleUs}};
  forecast.install(holding, {0, kCycleUs, kCycleUs, true, true}, 0);
  forecast.remove(holding, kCycleUs);
  forecast.end({"c", 1, 20 * Micros{kCycleUs}}, 15 * Micros{kCycleUs});
  EXPECT_FALSE(forecast.next({}, 0));
}

}  // namespace
}  // namespace hollowmere::carrier
