// Changes of attached chains, from the planner and the ledger to the programs' turns.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <cstdlib>
#include <deque>
#include <functional>
#include <map>
#include <random>

#include "base/codec.h"
#include "carriers.h"
#include "feed/outlet.h"
#include "job_pool/mirror.h"
#include "ledger/handover.h"
#include "workload/plan_put.h"

namespace hollowmere::agent {
namespace {

using attachment::Cause;
using attachment::Role;

constexpr Micros kMs = kMillisecond;
constexpr std::array kPrograms{"v1", "v2", "v3", "broken"};

// A controller's ledger, planner and feed, for a rig whose two edge nodes have one lane each.
class Changes : public testing::Test {
 protected:
  explicit Changes(std::uint32_t feature_version = kSupportedFeatureVersion, bool one_process = false,
                   double traffic = 0)
      : rig(one_process, traffic, {}, 1) {
    ledger::Tables tables = ledger::genesis(std::make_shared<const Plant>(rig.plant().layout()), 1, true);
    tables.programs = std::make_shared<const AttachedPrograms>();
    tables.feature_version = feature_version;
    ledger = ledger::Ledger(std::move(tables));
    const std::array<feed::Order, 2> orders{ledger.tables().plant,
                                            feed::order::Attach{1, {kCam, kSw1, kEdge1, kEdge2, kSw2, kPlc}}};
    outlet_.take(orders, {});
    carriers.answer = [this](const Carriers::Called& call) {
      if (call.program.role != Role::stage) return Carriers::Answer{};
      return Carriers::Answer{run_us, call.program.name == "broken" ? Cause::failed : Cause::none};
    };
    run(50 * kMs);
    for (const NodeIndex edge : {kEdge1, kEdge2}) {
      for (const char* program : kPrograms) attach(edge, ProgramRole::stage, program);
    }
  }

  void attach(NodeIndex node, ProgramRole role, const std::string& name) {
    rig.at(node).agent->on_program(role, ledger.plant().nodes()[node].id, name, 1, rig.now());
    ledger.apply({ledger::SetHealth{.programs = {{node, role, name, 1}}}});
  }

  [[nodiscard]] Spec spec_of(const std::string& id) const {
    Spec spec{.id = id, .source = kCam, .sink = kPlc, .deadline_us = 8 * kPeriod, .bytes = 500, .period_us = kPeriod};
    spec.stages = {{.wcet_us = static_cast<std::int32_t>(run_us) + 200, .out_bytes = 64, .program = "v1"}};
    spec.attached = true;
    return spec;
  }

  // False if it is refused, or has to wait.
  bool put(const Spec& spec) {
    if (!ledger.find(spec.id)) {
      for (const NodeIndex device : {kCam, kPlc}) attach(device, ProgramRole::source, spec.id);
      attach(spec.sink, ProgramRole::sink, spec.id);
    }
    planner::Planner planner = job_pool::planner_for(ledger.tables());
    const ledger::Outcome outcome = ledger.apply({lab::plan_put(ledger, planner, std::make_shared<const Spec>(spec))});
    return !outcome.again && !outcome.refusal;
  }

  void put_at(const Spec& spec, Micros at_us) {
    planner::Planner planner = job_pool::planner_for(ledger.tables());
    ledger::Decide decide = lab::plan_put(ledger, planner, std::make_shared<const Spec>(spec));
    decide.at = {at_us, at_us};
    ASSERT_FALSE(ledger.apply({decide}).refusal);
  }

  void retire(const std::string& id) { ledger.apply({ledger::Decide{{ledger::Retire{id}}}}); }

  [[nodiscard]] NodeIndex edge() const { return ledger.find("c")->grants.at(0).grant->programs.at(0).node; }

  void drain(NodeIndex node) {
    ledger.apply({ledger::SetMode{{node_part(node)}, Mode::draining}});
    planner::Planner planner = job_pool::planner_for(ledger.tables());
    const ChainPtr chain = ledger.find("c");
    const ledger::Repair::Item item{.id = "c",
                                    .spec_revision = chain->spec_revision,
                                    .grants = std::get<std::vector<GrantPtr>>(planner.plan(*chain->spec))};
    ledger.apply({ledger::Repair{{item}, 1, ledger.tables().reliefs}});
  }

  void run(Micros duration) {
    for (Micros left = duration; left > 0; left -= kMs) {
      ledger.advance(rig.plant_time());
      for (const protocol::Started& one : std::exchange(rig.started, {}))
        ledger.apply(
            {ledger::Started{one.chain, one.grant, one.first_release_us, one.switched_us, one.has_only_heard}});
      for (const protocol::NoResult& one : std::exchange(rig.failed_trials, {}))
        ledger.apply({ledger::FailTrial{one.chain, one.grant, one.cause}});
      before_news();
      feed_agents();
      rig.run(kMs);
    }
  }

  // Of one chain: the instances that its source had a turn for, and those that its sink has heard of.
  [[nodiscard]] std::vector<Micros> sent(const std::string& id) const {
    std::vector<Micros> instances;
    for (const Carriers::Called& call : carriers.calls) {
      if (call.program.role == Role::source && call.chain == id) instances.push_back(call.instance_us);
    }
    return instances;
  }
  [[nodiscard]] std::vector<Carriers::Heard> heard(const std::string& id) const {
    std::vector<Carriers::Heard> all = carriers.heard;
    std::erase_if(all, [&](const Carriers::Heard& one) { return one.chain != id; });
    return all;
  }

  // Each frame is heard of once and in order, but for those still on their way. Only a broken program spoils one.
  void expect_every_frame(const std::string& id) {
    SCOPED_TRACE(id);
    const std::vector<Micros> turns = sent(id);
    const std::vector<Carriers::Heard> results = heard(id);
    ASSERT_LE(results.size(), turns.size());
    EXPECT_GT(turns.at(results.size() - 1), rig.plant_time() - 12 * kPeriod);
    std::uint64_t spoilt = 0;
    for (std::size_t index = 0; index < results.size(); ++index) {
      const Carriers::Heard& result = results[index];
      ASSERT_EQ(result.instance_us, turns[index]) << index;
      ASSERT_EQ(result.cause, result.programs == std::vector<std::string>{"broken"} ? Cause::failed : Cause::none)
          << result.instance_us;
      ASSERT_EQ(result.is_intact, result.cause == Cause::none);
      spoilt += result.cause == Cause::none ? 0 : 1;
      if (index == 0) continue;
      ASSERT_GT(turns[index], turns[index - 1]);
      ASSERT_LE(turns[index] - turns[index - 1], 4 * kPeriod) << turns[index];
    }
    const std::vector<Delivery> rows = rig.at(ledger.find(id)->spec->sink).agent->tallies(rig.now());
    const auto row = std::ranges::find(rows, id, &Delivery::id);
    ASSERT_NE(row, rows.end());
    EXPECT_EQ(row->on_time == row->cycles(), spoilt == 0);
  }

  void expect_one_turn_on_a_lane() const {
    std::map<std::string, Micros> busy_until;
    for (const Carriers::Called& call : carriers.calls) {
      if (call.program.role != Role::stage) continue;
      ASSERT_GE(call.at_us, std::exchange(busy_until[call.program.node], call.at_us + run_us)) << call.chain;
    }
  }

  // The programs that its results came from, each once for as long as it had the chain.
  [[nodiscard]] std::vector<std::string> programs_of(const std::string& id) const {
    std::vector<std::string> programs;
    for (const Carriers::Heard& result : heard(id)) {
      if (programs.empty() || programs.back() != result.programs.at(0)) programs.push_back(result.programs.at(0));
    }
    return programs;
  }

  Rig rig;
  Carriers carriers{rig};
  ledger::Ledger ledger{ledger::genesis(std::make_shared<const Plant>(rig.plant().layout()), 1)};
  Micros run_us = 1'800;
  std::function<void()> before_news = [] {};
  Micros news_takes_us = 0;  // from the ledger to the agents

 private:
  void feed_agents() {
    std::vector<feed::Order> orders;
    for (ledger::Change& change : ledger.take_changes()) orders.emplace_back(std::move(change));
    outlet_.take(orders, host_time(rig.now()));
    for (auto& [session, bytes] : outlet_.take_output(host_time(rig.now())).frames)
      news_.emplace_back(rig.now() + news_takes_us, std::move(bytes));
    for (; !news_.empty() && news_.front().first <= rig.now(); news_.pop_front()) {
      for (Decoder in(news_.front().second); !in.done();) rig.send(in.get<protocol::ToAgent>());
    }
  }

  feed::Outlet outlet_;
  std::deque<std::pair<Micros, std::string>> news_;
};

class FullLane : public Changes {
 protected:
  FullLane() {
    run_us = 9'000;
    spec = spec_of("c");
    spec.stages[0].on = {kEdge1};
    EXPECT_TRUE(put(spec));
    run(300 * kMs);
  }
  void change_to(const char* program, Micros wait_us) {
    spec.stages[0].program = program;
    EXPECT_TRUE(put(spec));
    run(wait_us);
    EXPECT_EQ(ledger.find("c")->state, State::running);
    EXPECT_EQ(ledger.find("c")->grants.size(), 1);
  }

  Spec spec;
};

TEST_F(FullLane, AnUpgradeSwitchesAtOneInstanceHoweverLateTheSourceHears) {
  change_to("v2", 500 * kMs);
  news_takes_us = 400 * kMs;
  change_to("v3", 2 * kSecond);
  EXPECT_THAT(programs_of("c"), testing::ElementsAre("v1", "v2", "v3"));
  expect_every_frame("c");
  expect_one_turn_on_a_lane();
}

class UnfinishedUpgrade : public Changes, public testing::WithParamInterface<std::tuple<std::int32_t, bool>> {
 protected:
  UnfinishedUpgrade() : Changes(1) {}
};

TEST_P(UnfinishedUpgrade, AChangeOfSizeEndsWithIt) {
  Spec spec = spec_of("c");
  spec.release_us = 2'000;
  spec.standby = std::get<bool>(GetParam());
  ASSERT_TRUE(put(spec));
  run(300 * kMs);
  ASSERT_EQ(ledger.find("c")->state, State::running);
  spec.bytes = 900;
  spec.release_us = std::get<std::int32_t>(GetParam());
  spec.stages[0].program = "v2";
  ASSERT_TRUE(put(spec));
  run(kSecond);
  ledger.apply({ledger::RaiseFeatures{kRelease030}});
  run(kSecond);
  EXPECT_EQ(ledger.find("c")->state, State::running);
  EXPECT_EQ(ledger.find("c")->grants.size(), spec.standby ? 2 : 1);
  EXPECT_THAT(programs_of("c"), testing::ElementsAre("v1", "v2"));
  expect_every_frame("c");
}

INSTANTIATE_TEST_SUITE_P(Phases, UnfinishedUpgrade, testing::Combine(testing::Values(2'000, 4'000), testing::Bool()));

TEST_F(FullLane, TheOldProgramKeepsTheChainIfTheNewOneGivesNoResult) {
  change_to("broken", 2 * kSecond);
  const ChainPtr chain = ledger.find("c");
  EXPECT_EQ(chain->spec->stages[0].program, "v1");
  EXPECT_THAT(chain->failed_change.value()->why->message,
              testing::EndsWith("broken, of stages[0], failed on its frames"));
  const Delivery delivery = rig.delivery();
  EXPECT_EQ(delivery.cycles() - delivery.on_time,
            std::ranges::count(heard("c"), Cause::failed, &Carriers::Heard::cause));
  EXPECT_EQ(delivery.lost, 0);
  change_to("v2", 500 * kMs);
  EXPECT_FALSE(ledger.find("c")->failed_change);
  EXPECT_THAT(programs_of("c"), testing::ElementsAre("v1", "broken", "v1", "v2"));
  expect_every_frame("c");
  expect_one_turn_on_a_lane();
}

TEST_F(FullLane, ASourceWhoseAgentRestartsHasNoTurnTwice) {
  for (int restarts = 0; restarts < 10; ++restarts) {
    rig.restart(kCam);
    carriers.restart(kCam);
    run(101 * kMs);
  }
  const std::vector<Micros> turns = sent("c");
  EXPECT_GT(turns.back(), rig.plant_time() - kPeriod);
  EXPECT_EQ(std::ranges::adjacent_find(turns, std::greater_equal()), turns.end());
}

TEST_F(Changes, ASourceWhoseAgentRestartsInItsFirstTrialHasNoTurnTwice) {
  Spec spec = spec_of("c");
  spec.stages[0].program = "broken";
  ASSERT_TRUE(put(spec));
  for (int restarts = 0; restarts < 10; ++restarts) {
    run(203 * kMs);
    rig.restart(kCam);
    carriers.restart(kCam);
  }
  const std::vector<Micros> turns = sent("c");
  EXPECT_GT(turns.back(), rig.plant_time() - kPeriod);
  EXPECT_EQ(std::ranges::adjacent_find(turns, std::greater_equal()), turns.end());
}

TEST_F(FullLane, ARetireInATrialLeavesNoFrameUntoldAndNoneUncounted) {
  const Micros first_due_us = ledger.find("c")->duty->from_us;
  spec.stages[0].program = "v2";
  ASSERT_TRUE(put(spec));
  while (heard("c").back().programs.at(0) != "v2") run(kMs);
  run(kPeriod);
  ASSERT_TRUE(ledger.find("c")->handover_us);
  retire("c");
  const Micros retired_us = ledger.find("c")->changed_us;
  run(2 * kSecond);
  EXPECT_TRUE(std::ranges::equal(heard("c"), sent("c"), {}, &Carriers::Heard::instance_us));
  const Micros due = (retired_us - first_due_us) / kPeriod;
  EXPECT_EQ(rig.delivery().on_time, due);
  EXPECT_EQ(rig.delivery().cycles(), due);
}

TEST_F(Changes, ADrainEndsThoughTheFramesFailOnEveryNode) {
  ASSERT_TRUE(put(spec_of("c")));
  run(400 * kMs);
  carriers.answer = [](const auto& call) {
    return Carriers::Answer{0, call.program.role == Role::stage ? Cause::failed : Cause::none};
  };
  const NodeIndex first = edge();
  drain(first);
  run(600 * kMs);
  EXPECT_EQ(ledger.find("c")->grants.size(), 2);
  run(kSecond);
  EXPECT_EQ(ledger.find("c")->grants.size(), 1);
  EXPECT_NE(edge(), first);
}

TEST_F(Changes, AResultNamesOnlyTheStagesThatItsFrameHasPassed) {
  Spec spec = spec_of("c");
  spec.stages.resize(3, spec.stages[0]);
  spec.stages[1].program = "v2";
  spec.stages[1].from = {sent_by(kCam)};
  spec.stages[2].program = "v3";
  spec.stages[2].from = {made_by(0), made_by(1)};
  spec.stages[2].min_inputs = 1;
  ASSERT_TRUE(put(spec));
  run(500 * kMs);
  EXPECT_THAT(heard("c").back().programs, testing::ElementsAre("v1", "v2", "v3"));
  carriers.answer = [](const Carriers::Called& call) {
    return Carriers::Answer{0, call.program.name == "v2" ? Cause::failed : Cause::none};
  };
  run(100 * kMs);
  EXPECT_EQ(heard("c").back().cause, Cause::none);
  EXPECT_THAT(heard("c").back().programs, testing::ElementsAre("v1", "v3"));
}

TEST_F(Changes, AnotherNameForAStagesInputHasATrial) {
  Spec spec = spec_of("c");
  spec.stages[0].name = "top";
  spec.stages.push_back({.wcet_us = 2'000, .out_bytes = 8, .program = "v2"});
  ASSERT_TRUE(put(spec));
  run(500 * kMs);
  spec.stages[0].name = "upper";
  ASSERT_TRUE(put(spec));
  EXPECT_TRUE(ledger.find("c")->handover_us);
}

TEST_F(FullLane, NoFrameOfASpecThatIsTakenBackIsHeldAgainstItsProgram) {
  change_to("broken", 2 * kSecond);
  for (const carrier::TurnEnd& turn : carriers.reported.turns)
    ASSERT_TRUE(turn.kind != carrier::TurnEnd::bad || turn.is_on_trial) << turn.release_us;
}

class SimulatedChanges : public Changes {
 protected:
  SimulatedChanges() : Changes(kSupportedFeatureVersion, false, 1) {}
};

TEST_F(SimulatedChanges, TheCyclesAfterATimedSwitchAreDueThoughItsGrantNeverStarts) {
  Spec spec = spec_of("c");
  spec.attached = false;
  spec.stages[0].on = {kEdge1};
  ASSERT_TRUE(put(spec));
  run(500 * kMs);
  rig.at(kEdge2).paused = true;
  spec.stages[0].on = {kEdge2};
  put_at(spec, (rig.plant_time() / kPeriod + 120) * kPeriod);
  run(3'200 * kMs);
  EXPECT_NEAR(rig.delivery().lost, 170, 10);
  retire("c");
  run(2 * kSecond);
  EXPECT_NEAR(rig.delivery().lost, 200, 10);
}

// What a new grant must show before the old one goes. All nodes are in one agent.
class Proofs : public Changes {
 protected:
  Proofs() : Changes(kSupportedFeatureVersion, true) {
    carriers.answer = [this](const Carriers::Called& call) {
      const bool is_broken = call.program.name == "broken" || call.program.node == broken_node;
      if (call.program.role == Role::stage) return Carriers::Answer{0, is_broken ? Cause::failed : Cause::none};
      return Carriers::Answer{0, call.instance_us / kPeriod % sends_every == 0 ? camera : Cause::nothing};
    };
  }

  void add_display(Message from) {
    spec.other_sinks = {{.node = kCam, .from = from}};
    attach(kCam, ProgramRole::sink, "c");
  }
  void begin() {
    ASSERT_TRUE(put(spec));
    run(2 * kSecond);
    ASSERT_EQ(ledger.find("c")->state, State::running);
  }
  // Gives the program that has the chain after that time.
  std::string upgrade_to(const char* program, Micros wait_us) {
    spec.stages[0].program = program;
    EXPECT_TRUE(put(spec));
    run(wait_us);
    EXPECT_EQ(ledger.find("c")->state, State::running);
    return ledger.find("c")->spec->stages[0].program;
  }
  void expect_drain_to_wait_for_a_sound_model() {
    const NodeIndex first = edge();
    broken_node = first == kEdge1 ? "edge2" : "edge1";
    drain(first);
    run(4 * kSecond);
    ASSERT_EQ(ledger.find("c")->grants.size(), 2);
    broken_node.clear();
    run(2 * kSecond);
    EXPECT_EQ(ledger.find("c")->grants.size(), 1);
    EXPECT_NE(edge(), first);
  }

  Spec spec = spec_of("c");
  int sends_every = 1;
  Cause camera = Cause::none;
  std::string broken_node;
};

class RareFrames : public Proofs, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(OneIn, RareFrames, testing::Values(2, 120));

TEST_P(RareFrames, OnlyThoseThatAreSentDecideATrial) {
  sends_every = GetParam();
  begin();
  EXPECT_EQ(upgrade_to("broken", 5 * kSecond), "v1");
  EXPECT_EQ(upgrade_to("v2", 2 * kSecond), "v2");
  const Delivery delivery = rig.delivery();
  EXPECT_EQ(delivery.cycles() - delivery.on_time,
            std::ranges::count(heard("c"), Cause::failed, &Carriers::Heard::cause));
}

TEST_P(RareFrames, OnlyThoseThatAreSentEndADrain) {
  sends_every = GetParam();
  begin();
  expect_drain_to_wait_for_a_sound_model();
}

TEST_F(Proofs, ATrialWaitsForACameraThatHasNothing) {
  camera = Cause::nothing;
  begin();
  spec.stages[0].program = "v2";
  ASSERT_TRUE(put(spec));
  run(3 * kSecond);
  EXPECT_TRUE(ledger::is_on_trial(*ledger.find("c")));
  camera = Cause::none;
  run(kSecond);
  EXPECT_EQ(ledger.find("c")->state, State::running);
  EXPECT_FALSE(ledger.find("c")->failed_change);
  const Delivery delivery = rig.delivery();
  EXPECT_EQ(delivery.cycles(), delivery.on_time);
}

TEST_F(Proofs, AFirstSpecThatFailsOnEachFrameDoesNotRunByItsSkippedPeriods) {
  sends_every = 2;
  spec.stages[0].program = "broken";
  ASSERT_TRUE(put(spec));
  run(2 * kSecond);
  EXPECT_EQ(ledger.find("c")->state, State::admitted);
}

TEST_F(Proofs, OneSinksResultDoesNotAnswerForAnother) {
  add_display(sent_by(kCam));
  begin();
  EXPECT_EQ(upgrade_to("broken", 2 * kSecond), "v1");
  expect_drain_to_wait_for_a_sound_model();
}

TEST_F(Proofs, ASpecThatGivesNoneOfItsSinksAResultIsTakenBack) {
  add_display(made_by(0));
  begin();
  camera = Cause::too_large;
  EXPECT_EQ(upgrade_to("v2", 2 * kSecond), "v1");
}

TEST_F(Proofs, ACameraThatFailsAnywayKeepsNoOtherSinkFromANewSpec) {
  spec.other_sources = {{kPlc, 100}};
  spec.stages[0].from = {sent_by(kCam)};
  spec.sink = kCam;
  spec.other_sinks = {{.node = kPlc, .from = sent_by(kPlc)}};
  attach(kPlc, ProgramRole::sink, "c");
  std::string failing = "plc";
  carriers.answer = [&](const Carriers::Called& call) {
    return Carriers::Answer{0, call.program.node == failing ? Cause::failed : Cause::none};
  };
  begin();
  EXPECT_EQ(upgrade_to("v2", 3 * kSecond), "v2");
}

// The second camera is the PLC, which is in another agent.
class TwoCameras : public Changes {
 protected:
  TwoCameras() { spec.sink = kCam; }

  Spec spec = spec_of("c");
};

TEST_F(TwoCameras, TheySwitchAtOneInstance) {
  ASSERT_TRUE(put(spec));
  run(400 * kMs);
  spec.source = kPlc;
  ASSERT_TRUE(put(spec));
  run(kSecond);
  EXPECT_EQ(ledger.find("c")->state, State::running);
  expect_every_frame("c");
}

TEST_F(TwoCameras, ANewSpecWaitsForOneThatCannotBeToldToStop) {
  spec.other_sources = {{kPlc, 500}};
  spec.stages[0].min_inputs = 1;
  ASSERT_TRUE(put(spec));
  run(kSecond);
  const auto set_second = [&](Condition condition) {
    ledger.apply({ledger::SetHealth{{{node_part(kPlc), condition, rig.plant_time()}}}});
  };
  set_second(Condition::unreachable);
  spec.other_sources.clear();
  spec.stages[0].min_inputs = 0;
  spec.stages[0].program = "v2";
  ASSERT_TRUE(put(spec));
  run(3 * kSecond);
  EXPECT_THAT(programs_of("c"), testing::ElementsAre("v1"));
  set_second(Condition::healthy);
  run(2 * kSecond);
  EXPECT_THAT(programs_of("c"), testing::ElementsAre("v1", "v2"));
  EXPECT_EQ(ledger.find("c")->state, State::running);
}

TEST_F(TwoCameras, TheOldOneGoesOnWhileTheNewOneCannotHear) {
  ASSERT_TRUE(put(spec));
  run(400 * kMs);
  spec.source = kPlc;
  ASSERT_TRUE(put(spec));
  before_news = [&] {
    if (ledger.find("c")->handover_us > 0) rig.fault(kPlc, {Fault::Kind::cut});
  };
  run(3 * kSecond);
  expect_every_frame("c");
  before_news = [] {};
  rig.fault(kPlc, {Fault::Kind::restore});
  run(3 * kSecond);
  EXPECT_EQ(ledger.find("c")->state, State::running);
  EXPECT_EQ(ledger.find("c")->spec->source, kPlc);
  EXPECT_TRUE(std::ranges::all_of(heard("c"), &Carriers::Heard::is_intact));
}

TEST_F(TwoCameras, ATimedChangeWithinAFrameRatesCycleGivesThatOneFrame) {
  spec.rate = Rate::best(90'000, 160, 125);
  spec.period_us = spec.rate.period() * 125;
  for (const std::int32_t phase_us : {0, 8'000, 0}) {
    spec.release_us = phase_us;
    spec.source = spec.source == kCam ? kPlc : kCam;
    ledger.find("c")
        ? put_at(spec, (rig.plant_time() / kSecond + 2) * kSecond + 2 * kPeriod + (phase_us > 0 ? 4 * kPeriod : 0))
        : void(put(spec));
    run(3 * kSecond);
  }
  expect_every_frame("c");
  const std::vector<Micros> turns = sent("c");
  const Cycles cycles(spec);
  EXPECT_EQ(cycles.containing(turns.back()) - cycles.containing(turns.front()) + 1, std::ssize(turns));
}

TEST_F(Changes, APutThatComesTooLateToBeTriedDoesNotMoveATimedChange) {
  Spec spec = spec_of("c");
  ASSERT_TRUE(put(spec));
  run(400 * kMs);
  const Micros at_us = (rig.plant_time() / kSecond + 2) * kSecond + 2 * kPeriod;
  spec.stages[0].program = "v2";
  put_at(spec, at_us);
  run(at_us - rig.plant_time() - 2 * kPeriod);
  spec.rate = Rate::best(90'000, 160, 125);
  spec.period_us = spec.rate.period() * 125;
  ASSERT_GT(Cycles(spec).first_release(0, at_us), at_us);
  ASSERT_TRUE(put(spec));
  EXPECT_EQ(ledger::timed_instant(*ledger.find("c")), at_us);
  run(kSecond);
  expect_every_frame("c");
}

TEST_F(TwoCameras, BothHaveASecondToHearThatOneOfThemGoesOnAlone) {
  spec.other_sources = {{kPlc, 500}};
  ASSERT_TRUE(put(spec));
  run(600 * kMs);
  ASSERT_EQ(ledger.find("c")->state, State::running);
  spec.other_sources.clear();
  ASSERT_TRUE(put(spec));
  run(200 * kMs);
  EXPECT_GT(ledger.find("c")->handover_us, rig.plant_time() + 700 * kMs);
}

TEST_F(TwoCameras, AFormerOneThatHearsLateCostsTheNextOneNoFrame) {
  spec.sink = kPlc;
  spec.stages[0].on = {kEdge1};
  for (const std::int32_t phase_us : {0, 250}) {
    spec.id = fmt::format("c{}", phase_us);
    spec.source = kCam;
    spec.release_us = 0;
    ASSERT_TRUE(put(spec));
    run(400 * kMs);
    rig.fault(kCam, {Fault::Kind::cut});
    spec.source = kPlc;
    spec.release_us = phase_us;
    ASSERT_TRUE(put(spec));
    run(2 * kSecond);
    EXPECT_EQ(ledger.find(spec.id)->state, State::running);
    EXPECT_TRUE(std::ranges::all_of(heard(spec.id), &Carriers::Heard::is_intact)) << phase_us;
    rig.fault(kCam, {Fault::Kind::restore});
    retire(spec.id);
    run(2 * kSecond);
  }
}

TEST_F(FullLane, ASinkWhoseAgentRestartsHearsOfNoFrameTwice) {
  rig.restart(kPlc);
  carriers.restart(kPlc);
  run(300 * kMs);
  const std::vector<Carriers::Heard> results = heard("c");
  EXPECT_GT(results.back().instance_us, rig.plant_time() - 12 * kPeriod);
  EXPECT_EQ(std::ranges::adjacent_find(results, std::greater_equal(), &Carriers::Heard::instance_us), results.end());
}

TEST_F(FullLane, ASinkHearsOfTheLastFramesBeforeARevocation) {
  ledger.apply({ledger::SetHealth{{{node_part(kEdge1), Condition::failed, rig.plant_time()}}}});
  const ledger::Repair::Item item{.id = "c",
                                  .spec_revision = ledger.find("c")->spec_revision,
                                  .revocation = make_refusal(Reason::path_failed, "there is no other place")};
  ledger.apply({ledger::Repair{{item}, 1, ledger.tables().reliefs}});
  ASSERT_EQ(ledger.find("c")->state, State::revoked);
  run(300 * kMs);
  EXPECT_GE(heard("c").back().instance_us, sent("c").back());
}

TEST_F(FullLane, ATrialLastsUntilItsInstantAlsoIfItsFramesAreSimulated) {
  spec.attached = false;
  ASSERT_TRUE(put(spec));
  run(50 * kMs);
  const Micros at_us = ledger.find("c")->handover_us.value_or(0);
  ASSERT_GT(at_us, rig.plant_time());
  run(at_us - rig.plant_time() + 3 * kPeriod);
  EXPECT_EQ(ledger.find("c")->state, State::running);
}

TEST_F(FullLane, ATimedUpgradeIsTriedToo) {
  spec.stages[0].program = "broken";
  put_at(spec, (rig.plant_time() / kSecond + 2) * kSecond);
  run(4 * kSecond);
  EXPECT_THAT(programs_of("c"), testing::ElementsAre("v1", "broken", "v1"));
  EXPECT_EQ(ledger.find("c")->state, State::running);
  expect_every_frame("c");
}

// The timed spec was named first, so its generation is the older one.
TEST_F(FullLane, ARepairWaitsForTheInstantAtWhichAFailedTimedChangeHandsBack) {
  spec.stages[0].program = "broken";
  put_at(spec, (rig.plant_time() / kSecond + 3) * kSecond);
  spec.stages[0].program = "v2";
  ASSERT_TRUE(put(spec));
  for (int ms = 0; ms < 5'000 && !ledger.find("c")->failed_change; ++ms) run(kMs);
  Chain chain = *ledger.find("c");
  const Micros back_us = std::ranges::find(chain.grants, chain.generation, &Holding::generation)->from_us;
  ASSERT_GT(back_us, rig.plant_time());
  chain.grants.push_back({.id = 99, .generation = chain.generation, .spec = chain.spec});
  chain.grants.back().grant = chain.grants.front().grant;
  ledger::mark_instants(ledger.tables(), chain);
  EXPECT_EQ(chain.grants.back().from_us, back_us);
}

TEST_F(FullLane, ATimedUpgradeIsTriedHoweverShortlyBeforeItAnotherPutComes) {
  for (const Micros lead_us : {20 * kMs, 140 * kMs, 400 * kMs, 900 * kMs}) {
    SCOPED_TRACE(lead_us);
    const Micros at_us = (rig.plant_time() / kSecond + 3) * kSecond;
    spec.stages[0].program = "broken";
    put_at(spec, at_us);
    run(at_us - lead_us - rig.plant_time());
    Spec other = spec;
    ++other.stages[0].out_bytes;
    ASSERT_TRUE(put(other));
    run(lead_us + 2 * kSecond);
    ASSERT_EQ(ledger.find("c")->spec->stages[0].program, "v1");
    EXPECT_EQ(ledger.find("c")->state, State::running);
    expect_every_frame("c");
  }
}

TEST_F(FullLane, APutThatATimedChangeWouldSupersedeBeginsIfTheOldSpecFails) {
  const Micros at_us = (rig.plant_time() / kSecond + 3) * kSecond;
  spec.stages[0].program = "v3";
  put_at(spec, at_us);
  run(at_us - 700 * kMs - rig.plant_time());
  spec.stages[0].program = "v2";
  spec.stages[0].on = {kEdge2};
  ASSERT_TRUE(put(spec));
  run(50 * kMs);
  ASSERT_EQ(ledger.find("c")->handover_us, 0);
  ledger.apply({ledger::SetHealth{{{node_part(kEdge1), Condition::suspect, rig.plant_time()}}}});
  run(400 * kMs);
  EXPECT_EQ(ledger.find("c")->state, State::running);
}

TEST_F(FullLane, AnEditThatWasPlannedBeforeATimedChangeKeepsItsGrants) {
  spec.stages[0].program = "v2";
  put_at(spec, (rig.plant_time() / kSecond + 2) * kSecond);
  ++spec.priority;
  planner::Planner planner = job_pool::planner_for(ledger.tables());
  const ledger::Decide early = lab::plan_put(ledger, planner, std::make_shared<const Spec>(spec));
  run(3 * kSecond);
  EXPECT_TRUE(ledger.apply({early}).again);
  ASSERT_TRUE(put(spec));
  EXPECT_EQ(ledger.find("c")->state, State::running);
  EXPECT_EQ(ledger.find("c")->grants.size(), 1);
}

TEST_F(Changes, ATimedSpecWithNothingToGoBackToRunsOnlyOnceItGivesAResult) {
  for (const char* program : {"broken", "v1"}) {
    Spec spec = spec_of(program);
    spec.stages[0].program = program;
    attach(kCam, ProgramRole::source, spec.id);
    attach(kPlc, ProgramRole::sink, spec.id);
    put_at(spec, (rig.plant_time() / kSecond + 2) * kSecond);
    run(4 * kSecond);
  }
  EXPECT_EQ(ledger.find("broken")->state, State::admitted);
  EXPECT_EQ(ledger.find("v1")->state, State::running);
  expect_every_frame("v1");
}

TEST_F(FullLane, ATimedChangeThatComesNearerLosesNoFrame) {
  spec.stages[0].program = "v2";
  const Micros at_us = (rig.plant_time() / kSecond + 3) * kSecond;
  put_at(spec, at_us);
  run(200 * kMs);
  ledger.apply({ledger::Retime{{at_us - 200 * kMs, at_us}}});
  run(4 * kSecond);
  EXPECT_THAT(programs_of("c"), testing::ElementsAre("v1", "v2"));
  expect_every_frame("c");
}

TEST_F(FullLane, ATrialEndsThoughItsSourcesClockWasAheadWhenItHeard) {
  spec.stages[0].program = "v2";
  ASSERT_TRUE(put(spec));
  before_news = [&] {
    if (ledger.find("c")->handover_us > 0 && rig.at(kCam).clock_us == 0) rig.at(kCam).clock_us = 60 * kSecond;
  };
  run(2 * kSecond);
  EXPECT_EQ(ledger.find("c")->state, State::running);
}

TEST_F(Changes, ASinkMissesNoPeriodWhenTheGrantsOfAFailedTrialGo) {
  Spec spec = spec_of("c");
  spec.protection = Protection::edge;
  spec.release_us = 0;
  ASSERT_TRUE(put(spec));
  run(400 * kMs);
  spec.stages[0].program = "broken";
  spec.release_us = kPeriod - 125;
  ASSERT_TRUE(put(spec));
  while (!ledger.find("c")->failed_change) run(kMs);
  run(200 * kMs);
  carriers.delays = [](const auto&) { return std::vector<Micros>(); };
  run(400 * kMs);
  const std::vector<Carriers::Heard> results = heard("c");
  const std::vector<Micros> turns = sent("c");
  EXPECT_GE(results.size() + 9, turns.size());
  EXPECT_TRUE(std::ranges::equal(results, std::span(turns).first(results.size()), {}, &Carriers::Heard::instance_us));
}

TEST_F(Changes, ASinkThatGetsNothingAroundAChangeOfPeriodHearsACauseForEachFrame) {
  for (int wait_ms = 0; wait_ms < 20; wait_ms += 10) {
    Spec spec = spec_of("c" + std::to_string(wait_ms));
    ASSERT_TRUE(put(spec));
    run((400 + wait_ms) * kMs);
    spec.period_us = 2 * kPeriod;
    spec.release_us = 15 * kMs;
    ASSERT_TRUE(put(spec));
    const auto delays = std::exchange(carriers.delays, [](const Carriers::Sent&) { return std::vector<Micros>(); });
    run(250 * kMs);
    carriers.delays = delays;
    run(400 * kMs);
    std::vector<Micros> told;
    for (const Carriers::Heard& result : heard(spec.id)) told.push_back(result.instance_us);
    std::vector<Micros> turns = sent(spec.id);
    EXPECT_GE(told.size() + 8, turns.size());
    turns.resize(told.size());
    for (std::size_t index = 0; index < told.size(); ++index) ASSERT_LT(std::abs(told[index] - turns[index]), kPeriod);
    EXPECT_EQ(ledger.find(spec.id)->spec->period_us, 2 * kPeriod);
  }
}

TEST_F(Changes, AnotherDeadlineLosesNoFrameThatIsHalfwayOverALink) {
  Spec spec = spec_of("c");
  spec.bytes = 30'000;
  ASSERT_TRUE(put(spec));
  run(400 * kMs);
  const GrantId grant = ledger.find("c")->grants.at(0).id;
  for (int edits = 0; edits < 20; ++edits) {
    spec.deadline_us += kMs;
    ASSERT_TRUE(put(spec));
    run(11 * kMs);
  }
  EXPECT_EQ(ledger.find("c")->grants.at(0).id, grant);
  run(200 * kMs);
  expect_every_frame("c");
}

TEST_F(Changes, AFallbackCarriesANewSpecWhoseStageFailsOnTrial) {
  Spec spec = spec_of("c");
  spec.protection = Protection::edge;
  ASSERT_TRUE(put(spec));
  run(400 * kMs);
  spec.stages[0].program = "v2";
  ASSERT_TRUE(put(spec));
  const std::string first = ledger.plant().nodes()[ledger.find("c")->grants.at(0).grant->programs.at(0).node].id;
  carriers.answer = [&](const Carriers::Called& call) {
    return Carriers::Answer{0, call.program.name == "v2" && call.program.node == first ? Cause::failed : Cause::none};
  };
  const Micros gap_us = ledger.find("c")->gap_us;
  run(2 * kSecond);
  const std::vector<Carriers::Heard> results = heard("c");
  EXPECT_LE(std::ranges::count(results, false, &Carriers::Heard::is_intact) * kPeriod, gap_us);
  EXPECT_EQ(ledger.find("c")->state, State::running);
  EXPECT_FALSE(ledger.find("c")->failed_change);
  EXPECT_THAT(programs_of("c"), testing::ElementsAre("v1", "v2"));
}

TEST_F(Changes, AGraphPassesItsTrialByAFallbackButOnlyByOneThatGivesAResult) {
  Spec spec = spec_of("c");
  spec.protection = Protection::edge;
  spec.other_sinks = {{.node = kCam}};
  attach(kCam, ProgramRole::sink, "c");
  ASSERT_TRUE(put(spec));
  run(400 * kMs);
  spec.stages[0].program = "broken";
  ASSERT_TRUE(put(spec));
  run(2 * kSecond);
  EXPECT_EQ(ledger.find("c")->spec->stages[0].program, "v1");

  spec.stages[0].program = "v2";
  ASSERT_TRUE(put(spec));
  const ChainPtr chain = ledger.find("c");
  const Grant& tried = *std::ranges::find(chain->grants, chain->generation, &Holding::generation)->grant;
  const std::string first = ledger.plant().nodes()[tried.programs.at(0).node].id;
  carriers.answer = [&](const Carriers::Called& call) {
    return Carriers::Answer{0, call.program.name == "v2" && call.program.node == first ? Cause::overran : Cause::none};
  };
  run(2 * kSecond);
  EXPECT_EQ(ledger.find("c")->state, State::running);
  EXPECT_FALSE(ledger.find("c")->failed_change);
  EXPECT_THAT(carriers.heard.back().programs, testing::ElementsAre("v2"));
}

TEST_F(Changes, APutSoonAfterTheFirstLosesNoFrame) {
  for (int wait_ms = 0; wait_ms < 180; wait_ms += 36) {
    Spec spec = spec_of("c" + std::to_string(wait_ms));
    ASSERT_TRUE(put(spec));
    run(wait_ms * kMs);
    spec.stages[0].program = "v2";
    while (!put(spec)) run(kMs);
    run(500 * kMs);
    expect_every_frame(spec.id);
  }
}

// --gtest_random_seed draws other ones.
TEST_F(Changes, RandomOnesOnFullLanesLoseNoFrameAndNeverShareALane) {
  enum Kind : std::uint8_t { program, size, phase, period, node, protection, kinds };
  constexpr int kCount = 1'000;
  std::mt19937 random(GTEST_FLAG_GET(random_seed));
  const auto below = [&](int limit) { return static_cast<std::int32_t>(random() % limit); };

  // The two lanes have ten turns in a period. Ballast takes all that the changing chains leave, and gives way only
  // to a change that needs the room.
  constexpr int kChains = 5;
  std::vector<std::string> ids;
  while (ids.size() < kChains) ASSERT_TRUE(put(spec_of(ids.emplace_back("c" + std::to_string(ids.size())))));
  std::vector<std::string> ballast;
  std::size_t ballast_made = 0;
  const auto fill = [&] {
    for (const int periods : {1, 2}) {
      for (Spec spec = spec_of("");; ++ballast_made) {
        spec.id = "b" + std::to_string(ballast_made);
        spec.period_us = periods * kPeriod;
        if (!put(spec)) break;
        ballast.push_back(spec.id);
      }
    }
  };
  const auto put_for_ballast = [&](const Spec& spec) {
    for (int retired = 0; !put(spec); ++retired) {
      if (ballast.empty() || retired == 3) return false;
      std::swap(ballast[below(std::ssize(ballast))], ballast.back());
      retire(ballast.back());
      while (!ledger.find(ballast.back())->grants.empty()) run(kMs);
      ballast.pop_back();
    }
    return true;
  };
  run(300 * kMs);
  std::array<int, kinds> made{};
  std::map<std::string, std::size_t> switches;  // the most that its programs may make
  int refused = 0;
  for (int left = kCount; left > 0; run(below(20) * kMs)) {
    ASSERT_LT(refused, 50 * kCount);
    const Spec before = *ledger.find(ids[below(kChains)])->spec;
    Spec spec = before;
    const auto kind = static_cast<Kind>(below(kinds));
    if (kind == program) spec.stages[0].program = kPrograms.at(below(10) == 0 ? 3 : below(3));
    if (kind == size) spec.bytes = 200 * (1 + below(10));
    if (kind == period) spec.period_us = kPeriod * (1 + below(2));
    if (kind == period) spec.release_us.reset();
    if (kind == phase) spec.release_us = 125 * below(spec.period_us / 125);
    if (kind == node) spec.stages[0].on = std::array<std::vector<NodeIndex>, 3>{{{}, {kEdge1}, {kEdge2}}}.at(below(3));
    if (kind == protection)
      spec.protection = before.protection == Protection::none ? Protection::edge : Protection::none;
    news_takes_us = below(8) == 0 ? below(250) * kMs : below(3) * kMs;
    if (spec == before || ledger::is_on_trial(*ledger.find(spec.id))) continue;
    const bool is_admitted = put_for_ballast(spec);
    fill();
    if (!is_admitted) {
      ++refused;
      continue;
    }
    --left;
    ++made.at(kind);
    if (kind == program) switches[spec.id] += spec.stages[0].program == "broken" ? 2 : 1;
  }
  run(2 * kSecond);
  std::size_t frames = 0;
  for (const std::string& id : ids) {
    expect_every_frame(id);
    EXPECT_EQ(ledger.find(id)->state, State::running) << id;
    EXPECT_LE(programs_of(id).size(), 1 + switches[id]) << id;
    frames += heard(id).size();
  }
  expect_one_turn_on_a_lane();
  EXPECT_THAT(made, testing::Each(testing::Gt(0)));
  std::cout << frames << " frames; changes of each kind: " << testing::PrintToString(made) << "; " << refused
            << " refused\n";
}

}  // namespace
}  // namespace hollowmere::agent
