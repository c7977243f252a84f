#include "analysis/proof.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <cmath>
#include <map>

#include "analysis/frame_by_frame.h"
#include "analysis/hop_timing.h"
#include "model/frames.h"
#include "planner/workshop.h"

namespace hollowmere::analysis {
namespace {

using testing::HasSubstr;
using testing::Optional;
using workshop::Sketch;

// Follows the rules of docs/model.md, one microsecond of jitter and one slot at a time.
class BruteForce {
 public:
  BruteForce(const Plant& plant, const Spec& spec, const Grant& grant) : plant_(plant), spec_(spec), grant_(grant) {}

  double miss() { return miss_from(0, grant_.release_us); }

 private:
  [[nodiscard]] const Jitter& jitter_before(std::size_t hop) const {
    const ResourceIndex resource = hop == 0 ? node_resource(spec_.source) : grant_.hops[hop - 1].resource;
    const std::uint32_t index = index_of_resource(resource);
    return plant_.jitter(is_link_resource(resource) ? plant_.links()[index].jitter : plant_.nodes()[index].jitter);
  }

  // When a message that arrives at `us` leaves the hop, jitter aside.
  [[nodiscard]] Micros leaves(std::size_t hop, Micros us) const {
    const Micros slot_us = plant_.timing().slot_us;
    const auto stage = std::count_if(grant_.hops.begin(), grant_.hops.begin() + static_cast<std::ptrdiff_t>(hop),
                                     [](const Hop& earlier) { return !is_link_resource(earlier.resource); });
    const ResourceIndex resource = grant_.hops[hop].resource;
    if (is_link_resource(resource)) {
      const auto end = workshop::sent_frame_by_frame(grant_.hops[hop].runs, ceil_div(us, slot_us),
                                                     stage == 0 ? spec_.bytes : spec_.stages[stage - 1].out_bytes,
                                                     plant_.capacity(resource));
      if (!end) return kNever;
      return *end * slot_us + plant_.links()[index_of_resource(resource)].delay_us + plant_.timing().clock_error_us;
    }
    for (const Run& run : grant_.hops[hop].runs) {
      const Micros end =
          std::max<Micros>(run.first, ceil_div(us, slot_us)) + ceil_div(spec_.stages[stage].wcet_us, slot_us);
      if (end <= run.first + run.count) return end * slot_us;
    }
    return kNever;
  }

  double miss_from(std::size_t hop, Micros us) {
    const Micros due_us = grant_.release_us + spec_.deadline_us;
    if (us > due_us) return 1;
    const Jitter& jitter = jitter_before(hop);
    if (hop == grant_.hops.size()) return jitter.exceeds(static_cast<double>(due_us - us));
    if (const auto known = known_.find({hop, us}); known != known_.end()) return known->second;
    const bool independent = plant_.timing().jitter_independent && spec_.max_miss > 0;
    double miss = independent ? jitter.exceeds(static_cast<double>(due_us - us)) : 1;
    for (Micros extra = 0; us + extra <= due_us; ++extra) {
      const double tail = jitter.exceeds(static_cast<double>(extra));
      const double after = miss_from(hop + 1, leaves(hop, us + extra));
      miss = independent ? miss + (jitter.exceeds(static_cast<double>(extra - 1)) - tail) * after
                         : std::min(miss, tail + after);
    }
    return known_[{hop, us}] = miss;
  }

  const Plant& plant_;
  const Spec& spec_;
  const Grant& grant_;
  std::map<std::pair<std::size_t, Micros>, double> known_;
};

// A camera, an edge node and a PLC on one switch.
struct Star {
  explicit Star(Sketch sketch = Sketch(), const std::vector<JitterIndex>& jitters = std::vector(5, kNoJitter),
                std::int32_t delay_us = 0)
      : hub(sketch.network_switch()),
        camera(sketch.device(jitters[0])),
        edge(sketch.edge(1, {"gpu"}, jitters[1])),
        plc(sketch.device()),
        from_camera(link_resource(sketch.link(camera, hub, 1'000, jitters[2], delay_us), false)),
        to_edge(link_resource(sketch.link(hub, edge, 1'000, jitters[3], delay_us), false)),
        to_plc(link_resource(sketch.link(hub, plc, 1'000, jitters[4], delay_us), false)),
        plant(sketch.plant()) {}

  // Every hop follows the last without a pause, and 700 us is just enough.
  [[nodiscard]] Spec spec() const { return workshop::chain(camera, plc, 700, {300}); }
  [[nodiscard]] Grant grant(std::int32_t first = 0) const {
    return {first * 100,
            2'000,
            {{from_camera, {{first, 1, 142}}},
             {to_edge, {{first + 1, 1, 142}}},
             {node_resource(edge), {{first + 2, 3, 1}}},
             {to_edge + 1, {{first + 5, 1, 142}}},
             {to_plc, {{first + 6, 1, 142}}}}};
  }

  NodeIndex hub;
  NodeIndex camera;
  NodeIndex edge;
  NodeIndex plc;
  ResourceIndex from_camera;
  ResourceIndex to_edge;
  ResourceIndex to_plc;
  PlantPtr plant;
};

std::int32_t between(std::int32_t least, std::int32_t most) {
  return *rc::gen::resize(100, rc::gen::inRange(least, most + 1));
}

JitterIndex any_jitter(Sketch& sketch) {
  switch (between(0, 2)) {
    case 0:
      return kNoJitter;
    case 1:
      return sketch.exponential(between(2, 40));
    default:
      return sketch.table(
          {{between(0, 9) + 0.5, 0.3}, {1.0 * between(10, 30), 1e-3}, {1.0 * between(31, 60), between(0, 1) * 1e-6}});
  }
}

RC_GTEST_PROP(Proof, EqualsBruteForceAndItsBreakdownAddsUp, ()) {
  Sketch sketch({.cycle_us = 200,
                 .slot_us = 10,
                 .hyperperiod_us = 200,
                 .clock_error_us = between(0, 3),
                 .jitter_independent = between(0, 2) > 0});
  std::vector<JitterIndex> jitters(5);
  for (JitterIndex& jitter : jitters) jitter = any_jitter(sketch);
  const Star star(sketch, jitters, between(0, 12));
  Spec spec = workshop::chain(star.camera, star.plc, 0, {between(1, 30)}, 200);
  spec.bytes = *rc::gen::element(100, 100, 1'200, 1'501);
  spec.max_miss = between(0, 5) == 0 ? 0 : kMaxMiss;
  Grant grant = star.grant();
  grant.period_us = 200;
  std::int32_t start = between(0, 19);
  grant.release_us = 10 * start;
  for (Hop& hop : grant.hops) {
    hop.runs.clear();
    std::int32_t slot = start + between(0, 4);
    for (int left = between(1, 4); left > 0; --left) {
      const bool link = is_link_resource(hop.resource);
      hop.runs.push_back(
          {slot, between(link ? 1 : 2, 5), link ? *rc::gen::element(141, 142, 300, 999, 1'000, 1'000) : 1});
      slot += hop.runs.back().count + between(0, 3);
    }
    start = slot - between(0, slot - start) / 2;
  }
  spec.deadline_us = 10 * start - grant.release_us + between(0, 90);

  RC_ASSERT(!path_fault(*star.plant, spec, grant));
  const double expected = BruteForce(*star.plant, spec, grant).miss();
  RC_TAG(expected < 1e-3 ? "rarely late" : expected < 0.999 ? "often late" : "always late");
  RC_ASSERT(std::abs(miss_bound(*star.plant, spec, grant) - expected) <= 1e-9 * expected);

  const Breakdown breakdown = explain(*star.plant, spec, grant).front();
  Micros total_us = breakdown.source_jitter_us + breakdown.slack_us;
  for (const Breakdown::Share& step : breakdown.steps)
    total_us += step.wait_us + step.service_us + step.delay_us + step.jitter_us;
  RC_ASSERT(total_us == spec.deadline_us);
}

TEST(Frames, EachIsPaddedAndAnEmptyMessageIsOne) {
  for (const auto& [payload, bytes] :
       {std::pair(0, 84), {42, 84}, {43, 85}, {1'500, 1'542}, {1'501, 1'626}, {3'001, 3'168}})
    EXPECT_EQ(wire_bytes(payload), bytes) << payload;
}

TEST(Frames, ALinksChancesAreThoseOfSendingFrameByFrame) {
  workshop::Dice dice(1);
  for (int round = 0; round < 3'000; ++round) {
    const auto [runs, payload, capacity] = workshop::random_budget(dice);
    Sketch sketch;
    Spec spec = workshop::chain(sketch.device(), 1, 0);
    spec.bytes = payload;
    const Grant grant{.hops = {{link_resource(sketch.link(spec.source, sketch.device(), capacity), false), runs}}};
    const PlantPtr plant = sketch.plant();
    const HopTiming step = timing_of(*plant, spec, grant, walk(spec, grant).front());
    for (std::int64_t ready = 0; ready <= runs.back().first + runs.back().count; ++ready) {
      const auto* chance = std::ranges::lower_bound(step.chances, ready, {}, &Chance::ready);
      ASSERT_EQ(chance == step.chances.end() ? std::nullopt : std::optional(chance->done),
                workshop::sent_frame_by_frame(runs, ready, payload, capacity))
          << "round " << round;
    }
  }
}

TEST(Frames, OnlyAGrantThatSaysSoMayCutThem) {
  const Star star;
  Spec spec = star.spec();
  spec.deadline_us += 100;
  Grant grant = star.grant();
  grant.hops.back().runs = {{6, 2, 71}};
  EXPECT_EQ(miss_bound(*star.plant, spec, grant), 1);
  grant.cuts_frames = true;
  EXPECT_EQ(miss_bound(*star.plant, spec, grant), 0);
}

TEST(Proof, AnExactFitHoldsAndOneMicrosecondLessDoesNot) {
  const Star star;
  Spec spec = star.spec();
  EXPECT_EQ(miss_bound(*star.plant, spec, star.grant()), 0);
  --spec.deadline_us;
  EXPECT_EQ(miss_bound(*star.plant, spec, star.grant()), 1);
}

TEST(Proof, N2250AnUnboundedDelayNeverPassesForAHardBound) {
  Timing timing = workshop::kTiming;
  timing.jitter_independent = true;
  Sketch sketch(timing);
  const JitterIndex last_link = sketch.exponential(2);
  const Star star(sketch, {kNoJitter, kNoJitter, kNoJitter, kNoJitter, last_link});
  for (Spec spec = star.spec(); spec.deadline_us < 1'200; ++spec.deadline_us) {
    const double tail = star.plant->jitter(last_link).exceeds(static_cast<double>(spec.deadline_us - 700));
    ASSERT_NEAR(miss_bound(*star.plant, spec, star.grant()) / tail, 1, 1e-9) << spec.deadline_us;
  }
}

TEST(Proof, OneByteOrOneSlotTooManyMisses) {
  const Star star;
  Spec larger = star.spec();
  ++larger.bytes;
  EXPECT_THAT(proof_fault(*star.plant, larger, star.grant()), Optional(HasSubstr("may miss 1 of")));
  Spec longer = star.spec();
  ++longer.stages[0].wcet_us;
  EXPECT_THAT(proof_fault(*star.plant, longer, star.grant()), Optional(HasSubstr("may miss 1 of")));
}

TEST(Proof, RunsMayPassTheEndOfThePeriod) {
  const Star star;
  EXPECT_EQ(proof_fault(*star.plant, star.spec(), star.grant(17)), std::nullopt);
}

TEST(Proof, AJobDoesNotRunAcrossTwoRuns) {
  const Star star;
  Grant grant = star.grant();
  grant.hops[2].runs = {{2, 2, 1}, {4, 1, 1}};
  EXPECT_EQ(miss_bound(*star.plant, star.spec(), grant), 1);
}

TEST(Proof, AnUnboundedJitterNeverPassesForAHardBound) {
  Sketch sketch;
  const JitterIndex tiny = sketch.exponential(1);
  const Star star(sketch, {kNoJitter, kNoJitter, kNoJitter, kNoJitter, tiny});
  Spec spec = star.spec();
  spec.deadline_us = 100'000;
  EXPECT_EQ(proof_fault(*star.plant, spec, star.grant()), std::nullopt);
  spec.max_miss = 0;
  EXPECT_NE(proof_fault(*star.plant, spec, star.grant()), std::nullopt);
}

TEST(Path, EachBrokenRuleIsNamed) {
  const Star star;
  const auto fault_after = [&](auto change) {
    Spec spec = star.spec();
    Grant grant = star.grant(1);
    change(spec, grant);
    return path_fault(*star.plant, spec, grant).value_or("legal");
  };
  EXPECT_THAT(fault_after([](Spec& s, Grant&) { s.release_us = 0; }), HasSubstr("release"));
  EXPECT_THAT(fault_after([](Spec& s, Grant& g) { s.period_us = g.period_us = 300; }), HasSubstr("period"));
  EXPECT_THAT(fault_after([](Spec& s, Grant&) { s.stages[0].needs = {"fpga"}; }), HasSubstr("needs"));
  EXPECT_THAT(fault_after([&](Spec& s, Grant&) { s.stages[0].on = {star.hub}; }), HasSubstr("needs"));
  EXPECT_THAT(fault_after([](Spec&, Grant& g) { g.hops[0].runs[0].first = 0; }), HasSubstr("before the release"));
  EXPECT_THAT(fault_after([](Spec&, Grant& g) { g.hops[0].runs.push_back({1, 1, 1}); }), HasSubstr("overlap"));
  EXPECT_THAT(fault_after([](Spec&, Grant& g) { g.hops[0].runs[0].count = 1 << 30; }), HasSubstr("more than"));
  EXPECT_THAT(fault_after([](Spec&, Grant& g) { g.hops[2].runs[0].amount = 2; }), HasSubstr("one lane"));
  EXPECT_THAT(fault_after([](Spec&, Grant& g) { g.hops.erase(g.hops.begin() + 2); }), HasSubstr("no switch"));
  EXPECT_THAT(fault_after([](Spec&, Grant& g) { g.hops.erase(g.hops.begin()); }), HasSubstr("does not continue"));
  EXPECT_THAT(fault_after([](Spec&, Grant& g) { g.hops.pop_back(); }), HasSubstr("end at the sink"));
}

}  // namespace
}  // namespace hollowmere::analysis
