// A trial's time begins only when the spec before it has had its last frame.

#include <gmock/gmock.h>

#include "changes.h"
#include "model/remnant.h"

namespace hollowmere::agent {
namespace {

class SlowPredecessor : public Changes {
 protected:
  SlowPredecessor() : Changes(false, 0, kSecond) {}

  void begin(std::int32_t release_us, std::int32_t work_us) {
    Spec slow = spec_of("c");
    slow.period_us = kSecond;
    slow.release_us = release_us;
    slow.deadline_us = work_us + 100'000;
    slow.stages[0].wcet_us = work_us;
    slow.stages[0].on = {kEdge1};
    ASSERT_TRUE(put(slow));
    run(4 * kSecond);
    ASSERT_EQ(chain().state, State::running);
  }
  void put_fast(const char* program) {
    Spec fast = spec_of("c");
    fast.stages[0].program = program;
    fast.stages[0].on = {kEdge2};
    ASSERT_TRUE(put(fast));
  }
  [[nodiscard]] const Chain& chain() const { return *ledger.find("c"); }
};

// With how far into the old period it is retired.
class PutAgain : public SlowPredecessor, public testing::WithParamInterface<Micros> {
 protected:
  void SetUp() override {
    begin(0, 2 * kMs);
    run(GetParam());
    retire("c");
    run(20 * kMs);
  }
};
INSTANTIATE_TEST_SUITE_P(WithAShorterPeriod, PutAgain, testing::Values(0, 350 * kMs, 700 * kMs, 930 * kMs));

TEST_P(PutAgain, ASoundSpecPassesItsTrial) {
  put_fast("v2");
  for (Micros left_us = 4 * kSecond; chain().state != State::running && left_us > 0; left_us -= kMs) run(kMs);
  EXPECT_EQ(chain().state, State::running);
  EXPECT_TRUE(heard("c").back().is_intact);
}

TEST_P(PutAgain, ABrokenOneFailsIt) {
  put_fast("broken");
  run(4 * kSecond);
  EXPECT_FALSE(instant_of(chain()));
  EXPECT_EQ(chain().state, State::admitted);
}

TEST_F(SlowPredecessor, ASoundSpecPassesItsTrialThoughTheOldGrantHasGone) {
  begin(0, 2 * kMs);
  retire("c");
  while (!chain().grants.empty()) run(kMs);
  put_fast("v2");
  for (Micros left_us = 4 * kSecond; chain().state != State::running && left_us > 0; left_us -= kMs) {
    run(kMs);
    ASSERT_EQ(chain().grants.at(0).checklist.failed, 0);
  }
  EXPECT_EQ(chain().state, State::running);
  EXPECT_THAT(heard("c").back().programs, testing::ElementsAre("v2"));
}

// Its last result comes 0.8 s after the end of its last cycle.
class SlowModel : public SlowPredecessor {
 protected:
  void SetUp() override { begin(900 * kMs, 900 * kMs); }
};

TEST_F(SlowModel, AFastOnePassesItsTrialBehindIt) {
  carriers.answer = [](const Carriers::Called& call) {
    return Carriers::Answer{call.program.name == "v1" ? 890 * kMs : 0};
  };
  put_fast("v2");
  run(4 * kSecond);
  EXPECT_EQ(chain().state, State::running);
  EXPECT_EQ(chain().spec->stages[0].program, "v2");
}

TEST_F(SlowModel, AlsoIfItFailsItsFirstFrame) {
  bool is_cold = true;
  carriers.answer = [&](const Carriers::Called& call) {
    if (call.program.name == "v2" && std::exchange(is_cold, false)) return Carriers::Answer{0, Cause::failed};
    return Carriers::Answer{call.program.name == "v1" ? 890 * kMs : 0};
  };
  put_fast("v2");
  run(4 * kSecond);
  EXPECT_EQ(chain().state, State::running);
  EXPECT_EQ(chain().spec->stages[0].program, "v2");
}

TEST_F(SlowPredecessor, AQuickOneWithALaxDeadlineGivesNoMoreTime) {
  Spec lax = spec_of("c");
  lax.deadline_us = 4 * kSecond;
  ASSERT_TRUE(put(lax));
  run(kSecond);
  put_fast("v2");
  run(20 * kMs);
  ASSERT_TRUE(is_on_trial(chain()));
  carriers.delays = [](const Carriers::Sent&) { return std::vector<Micros>(); };
  run(instant_of(chain()) + chain().spec->deadline_us + kSecond + 150 * kMs - rig.plant_time());
  EXPECT_EQ(chain().spec->stages[0].program, "v1");
}

TEST_F(SlowModel, ABrokenOneGetsNoLongerForIt) {
  put_fast("broken");
  run(20 * kMs);
  ASSERT_TRUE(is_on_trial(chain()));
  run(instant_of(chain()) + trial_us(*chain().spec) + 150 * kMs - rig.plant_time());
  EXPECT_EQ(chain().spec->stages[0].program, "v1");
}

}  // namespace
}  // namespace hollowmere::agent
