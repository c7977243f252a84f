// What a sink hears around a cancel or a retire. A test that ends in `expected_failure` shows an open bug.

#include "simulation/two_hosts.h"
#include "support/known.h"

namespace hollowmere::simulation {
namespace {

using attachment::Cause;

TEST(OpenWords, N2053ASinkHearsNoLossOfCyclesThatWentToAnother) {
  std::ptrdiff_t lost = 0;
  for (Micros ahead_us = 50'000; ahead_us < 300'000; ahead_us += 60'000) {
    Script plant;
    plant.start_model("m", edge_of(0));
    const auto line = [&](int version, NodeIndex cell) {
      Spec spec = plant.line("c", "m");
      spec.params = "{\"v\":" + std::to_string(version) + "}";
      spec.sink = plc_of(cell);
      return spec;
    };
    plant.admit(line(0, 0));
    plant.stop_line(camera_of(0));
    const Instant at = plant.instant_in(4 * kSecond);
    const controller::Reply timed = plant.changeover({plant.step(line(1, 1))}, at);
    ASSERT_FALSE(timed.refusal);
    ASSERT_FALSE(plant.put(line(2, 1)).refusal);
    // A put waits a second before it replaces a trial.
    plant.run(at.plant_us - plant.record.plant_now() - kSecond - ahead_us);
    ASSERT_FALSE(plant.put(line(3, 0)).refusal);
    plant.run(2 * kSecond);
    ASSERT_FALSE(plant.cancel(timed.changes.at(0)).refusal);
    plant.run(2 * kSecond);
    lost += std::ranges::count(plant.agents.programs.log_of("c").heard, Cause::lost, &Programs::Frame::cause);
  }
  EXPECT_EQ(lost, 0);
}

TEST(OpenWords, N2054ACancelOfAnotherCameraAndHostLosesNoFrame) {
  std::ptrdiff_t missed = 0;
  for (Micros armed_us = 10'000; armed_us < 130'000; armed_us += 20'000) {
    TwoHosts plant(false, 100'000);
    plant.spec.stages[0].on = {edge_of(2)};
    plant.spec.deadline_us = 300'000;
    plant.start();
    plant.set_mode(plant.former, Mode::cordoned);
    plant.spec.source = camera_of(1);
    const controller::Reply reply = plant.put(plant.spec);
    ASSERT_FALSE(reply.refusal);
    plant.run(armed_us);
    ASSERT_FALSE(plant.cancel(reply.changes.at(0)).refusal);
    plant.run(2 * kSecond);
    missed += std::ranges::count_if(plant.heard(), [](const auto& frame) { return frame.cause != Cause::none; });
  }
  EXPECT_EQ(missed, 0);
}

TEST(OpenWords, N2055ARetiredChainThatHasOnlyFailedTellsOfNoLossWithoutAFrame) {
  Script plant;
  plant.start_model("bad", edge_of(0), Mood::failing);
  ASSERT_FALSE(plant.put(plant.line("c", "bad")).refusal);
  plant.run(2 * kSecond);
  ASSERT_FALSE(plant.retire("c").refusal);
  plant.run(2 * kSecond);
  const Programs::Log& log = plant.agents.programs.log_of("c");
  ASSERT_FALSE(log.sent.empty());
  EXPECT_TRUE(std::ranges::none_of(log.heard, [&](const Programs::Frame& word) {
    return word.cause == Cause::lost && word.instance_us > log.sent.back().instance_us;
  }));
}

TEST(OpenWords, N1353AChainThatIsRetiredBeforeItsFirstFrameTellsOfNone) {
  Script plant;
  plant.start_model("m", edge_of(0));
  ASSERT_FALSE(plant.put(plant.line("c", "m")).refusal);
  plant.run(20 * kMillisecond);
  ASSERT_FALSE(plant.retire("c").refusal);
  plant.run(2 * kSecond);
  const Programs::Log& log = plant.agents.programs.log_of("c");
  ASSERT_TRUE(log.sent.empty());
  EXPECT_THAT(log.heard, ::testing::IsEmpty());
}

TEST(OpenWords, N1353NorDoesARevokedOneTellOfCyclesWithoutAFrame) {
  Script plant;
  plant.start_model("m", edge_of(0));
  plant.admit(plant.line("c", "m"));
  plant.breakdowns.inflict(Breakdowns::Kind::kill, edge_of(0));
  plant.run(3 * kSecond);
  ASSERT_EQ(plant.status("c")->state, State::revoked);
  const Programs::Log& log = plant.agents.programs.log_of("c");
  expected_failure("N1353", log.heard.back().instance_us <= log.sent.back().instance_us);
}

// Its source can begin to set it up only when the first instant has been named.
TEST(OpenWords, N1925APlainPutLeavesASlowCameraTimeForItsSetUp) {
  constexpr Micros kSetUp = 250 * kMillisecond;
  Script plant;
  plant.start_model("m", edge_of(0));
  ASSERT_FALSE(plant.put(plant.line("c", "m")).refusal);
  const Micros put_us = plant.record.plant_now();
  plant.run(kSecond);
  expected_failure("N1925", plant.agents.programs.log_of("c").sent.at(0).instance_us >= put_us + kSetUp);
}

}  // namespace
}  // namespace hollowmere::simulation
