// Changes of a spec that meet a failure.

#include "changes.h"

namespace hollowmere::agent {
namespace {

// "c" runs on kEdge1, and its next spec is for kEdge2.
class OpenMoves : public Changes {
 protected:
  OpenMoves() {
    spec.stages[0].on = {kEdge1};
    EXPECT_TRUE(put(spec));
    run(2 * kSecond);
    spec.stages[0].on = {kEdge2};
  }
  [[nodiscard]] const Chain& chain() const { return *ledger.find("c"); }

  Spec spec = spec_of("c");
};

TEST_F(OpenMoves, NoFrameTakesANewPathThatDiedBeforeItsReportWasCommitted) {
  spec.stages[0].program = "v2";
  ASSERT_TRUE(put(spec));
  for (int step = 0; step < 1'000 && rig.started.empty(); ++step) run(kMs);
  ASSERT_FALSE(rig.started.empty());
  // The report is in the log when the majority goes, and the verdict follows it by 20 ms once that is back.
  news_takes_us = 2 * kSecond;
  const Micros died_us = rig.plant_time();
  rig.fault(kEdge2, {Fault::Kind::silence, {"edge2"}});
  run(20 * kMs);
  ASSERT_TRUE(is_on_trial(chain()));
  ledger.apply({ledger::SetHealth{{{node_part(kEdge2), Condition::failed, died_us}}}});
  const ledger::Repair::Item item{
      .id = "c", .spec_revision = chain().spec_revision, .revocation = make_refusal(Reason::path_failed, "no place")};
  apply_repair(item);
  const auto lost = [&] { return std::ranges::count(heard("c"), false, &Carriers::Heard::is_intact); };
  run(1'900 * kMs);
  ASSERT_EQ(lost(), 0);
  run(kSecond);
  ASSERT_EQ(chain().spec->stages[0].program, "v1");
  ASSERT_TRUE(heard("c").back().is_intact);
  EXPECT_EQ(lost(), 0);
}

// A graph of two cameras runs on kEdge1. A put waits in line, since its trial would not end before a timed put.
class InLine : public Changes {
 protected:
  static constexpr std::int32_t kLongPeriod = 400 * kMs;

  InLine() : Changes(false, 0, kLongPeriod) { run_us = 150 * kMs; }

  void SetUp() override {
    Spec spec = spec_of("c");
    std::tie(spec.sink, spec.period_us, spec.deadline_us) = std::tuple(kCam, kLongPeriod, kLongPeriod);
    spec.other_sources = {{kPlc, 500}};
    spec.stages[0].on = {kEdge1};
    ASSERT_TRUE(put(spec));
    run(2 * kSecond);
    ASSERT_EQ(chain().state, State::running);
    const Micros at_us = (rig.plant_time() / kLongPeriod + 8) * kLongPeriod;
    spec.stages[0].on = {kEdge2};
    spec.stages[0].program = "v3";
    put_at(spec, at_us);
    run(at_us - 2'520 * kMs - rig.plant_time());
    spec.stages[0].program = "v2";
    ASSERT_TRUE(put(spec));
    run(50 * kMs);
  }
  [[nodiscard]] const Chain& chain() const { return *ledger.find("c"); }
};

TEST_F(InLine, AGraphRunsWithinTwoSecondsOfLosingItsPath) {
  const Micros died_us = rig.plant_time();
  rig.at(kEdge1).paused = true;
  run(280 * kMs);
  ledger.apply({ledger::SetHealth{{{node_part(kEdge1), Condition::down, died_us}}}});
  while (chain().state != State::running && rig.plant_time() < died_us + 4 * kSecond) run(10 * kMs);
  const Micros took_us = rig.plant_time() - died_us;
  ASSERT_EQ(chain().state, State::running);
  run(kSecond);
  ASSERT_TRUE(heard("c").back().is_intact);
  EXPECT_TRUE(took_us <= 2 * kSecond);
}

}  // namespace
}  // namespace hollowmere::agent
