// Chains that call one program on one node share its processes.

#include <gmock/gmock.h>

#include "works.h"

namespace hollowmere::agent {
namespace {

using attachment::Cause;
using attachment::Role;

const attachment::Program kModel{Role::stage, "edge1", "p"};

class SharedProcess : public testing::Test, protected Works {
 protected:
  // The first chain's job begins before the second's, and the two overlap.
  void admit_two(std::int32_t first_priority, std::int32_t second_priority) {
    for (const Way& way :
         {Way{.chain = "first", .bytes = 100, .priority = first_priority}, Way{.id = 2,
                                                                           .generation = 2,
                                                                           .chain = "second",
                                                                           .release_us = 250,
                                                                           .bytes = 100,
                                                                           .priority = second_priority}}) {
      admit(attached(way), changed(attached(way).install(0), [](Grant& grant, Spec& spec) {
              spec.stages[0].wcet_us = 500;
              grant.hops[2].runs[0].count = 4;
              for (const int hop : {3, 4}) grant.hops[hop].runs[0].first += 12;
            }));
    }
  }

  // A frame that finds the process at work gets no turn in time.
  void leave_one_process() {
    carriers.set_processes(kEdge1, kModel, 1);
    carriers.answer = [this](const Carriers::Called& call) {
      if (call.program.role != Role::stage) return Carriers::Answer{};
      if (call.at_us < busy_until_us_) return Carriers::Answer{.cause = Cause::overran, .finds_no_process = true};
      busy_until_us_ = call.at_us + run_us.at(call.chain);
      return Carriers::Answer{run_us.at(call.chain)};
    };
  }

  // Runs for so long, and gives the share of each chain's frames that got a result.
  std::map<std::string, double> results_in(Micros span) {
    carriers.heard.clear();
    rig.run(span);
    std::map<std::string, double> shares{{"first", 0}, {"second", 0}};
    for (const Carriers::Heard& heard : carriers.heard)
      shares[heard.chain] += heard.cause == Cause::none ? static_cast<double>(kPeriod) / static_cast<double>(span) : 0;
    return shares;
  }

  std::map<std::string, Micros> run_us{{"first", 0}, {"second", 0}};

 private:
  Micros busy_until_us_ = 0;
};

// N1638
TEST_F(SharedProcess, SlowFramesAreWithheldUntilOneIsQuickAgain) {
  admit_two(9, 1);
  leave_one_process();
  run_us["first"] = 300 * kMillisecond;
  rig.run(5 * kSecond);
  EXPECT_GT(results_in(5 * kSecond)["second"], 0.9);
  run_us["first"] = 0;
  rig.run(8 * kSecond);
  EXPECT_GT(results_in(kSecond)["first"], 0.98);
}

TEST_F(SharedProcess, OneStallCostsNoFurtherFrame) {
  admit_two(5, 5);
  leave_one_process();
  run_us["first"] = 800 * kMillisecond;
  rig.run(100 * kMillisecond);
  run_us["first"] = 0;
  rig.run(750 * kMillisecond);
  EXPECT_GT(results_in(kSecond)["first"], 0.98);
}

// N1615
TEST_F(SharedProcess, TheHigherPriorityGetsTheOneThatIsLeftUntilTheOtherIsBack) {
  admit_two(1, 9);
  run_us = {{"first", 400}, {"second", 400}};
  leave_one_process();
  rig.run(1'700 * kMillisecond);
  EXPECT_GT(results_in(kSecond)["second"], 0.98);
  carriers.answer = [](const Carriers::Called& /*call*/) { return Carriers::Answer{}; };
  carriers.set_processes(kEdge1, kModel, 2);
  EXPECT_GT(results_in(kSecond)["first"], 0.98);
}

TEST_F(SharedProcess, TheLowerPriorityGetsItBackWhenTheHigherHasLeft) {
  admit_two(1, 9);
  run_us = {{"first", 400}, {"second", 400}};
  leave_one_process();
  rig.run(2 * kSecond);
  drain(2);
  rig.run(300 * kMillisecond);
  EXPECT_GT(results_in(kSecond)["first"], 0.98);
}

TEST_F(SharedProcess, AChainDoesNotGiveWayToItsOwnPriority) {
  admit_two(5, 5);
  run_us = {{"first", 400}, {"second", 400}};
  leave_one_process();
  rig.run(2 * kSecond);
  EXPECT_GT(results_in(kSecond)["first"], 0.98);
}

}  // namespace
}  // namespace hollowmere::agent
