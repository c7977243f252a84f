// A model has two copies, and dies on one chain's frames.

#include <gmock/gmock.h>

#include "simulation/script.h"
#include "support/known.h"

namespace hollowmere::simulation {
namespace {

using attachment::Role;
using Kind = Breakdowns::Kind;
using Words = Script::Words;

void set_processes(Script& plant, std::size_t processes) {
  for (const NodeIndex cell : {0, 1}) plant.set_program("m", edge_of(cell), {processes});
}

// The parameter says whether the model hangs. Otherwise it crashes.
class LastCopy : public ::testing::TestWithParam<bool> {
 protected:
  LastCopy() {
    for (const NodeIndex cell : {0, 1}) plant.start_model("m", edge_of(cell));
    plant.agents.programs.on_work = [this](const attachment::Program& program, const attachment::Turn& turn,
                                           attachment::Done& done) {
      const bool is_bad_picture = are_pictures_at_fault && turn.instance.chain == "c" && copies() < 2;
      if (program.role != Role::stage || (turn.params.size() == 0 && !is_bad_picture)) return;
      const bool hangs = GetParam();
      done = {.tag = turn.tag,
              .cause = hangs ? attachment::Cause::overran : attachment::Cause::absent,
              .is_at_work = hangs,
              .has_died = !hangs};
      plant.world.after(run_time_of("m") + 100, [this, program, hangs] {
        plant.breakdowns.strike(hangs ? Kind::program_hangs : Kind::program_dies, program, 60 * kSecond);
      });
    };
  }

  Spec protected_line(const std::string& params) {
    Spec spec = plant.line("c", "m");
    spec.protection = Protection::edge;
    spec.params = params;
    return spec;
  }
  [[nodiscard]] std::ptrdiff_t copies() const {
    return std::ranges::count_if(plant.agents.programs.all(), [](const auto& one) {
      return one.first.name == "m" && one.second.processes > 0 && one.second.mood == Mood::well;
    });
  }

  static constexpr const char* kDeadly = R"({"kills":true})";
  Script plant;
  bool are_pictures_at_fault = false;  // after the first death, the frames of "c" kill with any recipe
};
INSTANTIATE_TEST_SUITE_P(CrashesOrHangs, LastCopy, ::testing::Bool());

// N1130
TEST_P(LastCopy, GetsNoDeadlyRecipeThroughAFallback) {
  plant.admit(protected_line(""));
  ASSERT_FALSE(plant.put(protected_line(kDeadly)).refusal);
  plant.run(4 * kSecond);
  EXPECT_EQ(copies(), 1);
  EXPECT_EQ(plant.status("c")->spec->params, "");
  EXPECT_EQ(plant.hears("c", kSecond), Words{"m"});
}

// A simulated process is never reported as far overdue, so tests/e2e/test_crashing_programs.py has the case of a hang.
using LastCopyOfOthers = LastCopy;
INSTANTIATE_TEST_SUITE_P(Crashes, LastCopyOfOthers, ::testing::Values(false));

// N1130. The spare processes with which it was admitted have gone before its first frame.
TEST_P(LastCopyOfOthers, OutlivesANewProtectedChainWithADeadlyRecipe) {
  plant.admit(plant.line("other", "m", 1));
  plant.stop_line(camera_of(0));
  set_processes(plant, 2);
  ASSERT_FALSE(plant.put(protected_line(kDeadly)).refusal);
  set_processes(plant, 1);
  plant.start_line(camera_of(0));
  plant.run(4 * kSecond);
  EXPECT_EQ(copies(), 1);
  EXPECT_EQ(plant.status("c")->state, State::revoked);
  EXPECT_EQ(plant.hears("other", kSecond), Words{"m"});
}

// N1782
TEST_P(LastCopyOfOthers, OutlivesPicturesThatTurnDeadlyDuringATrial) {
  Spec other = plant.line("other", "m", 1);
  other.stages[0].on = {edge_of(1)};
  plant.admit(other);
  Spec spec = plant.line("c", "m");
  plant.admit(spec);
  are_pictures_at_fault = true;
  spec.params = kDeadly;
  ASSERT_FALSE(plant.put(spec).refusal);
  plant.run(4 * kSecond);
  EXPECT_EQ(copies(), 1);
  EXPECT_EQ(plant.hears("other", kSecond), Words{"m"});
}

// N1783
TEST_P(LastCopy, IsKeptForTheOldSpecThoughADrainedNodeHasAnother) {
  plant.start_model("m", edge_of(2));
  ASSERT_FALSE(plant.ask(controller::Write{{ledger::SetMode{{node_part(edge_of(2))}, Mode::draining}}}).refusal);
  Spec spec = plant.line("c", "m");
  plant.admit(spec);
  spec.params = kDeadly;
  ASSERT_FALSE(plant.put(spec).refusal);
  plant.run(5 * kSecond);
  EXPECT_EQ(copies(), 2);
  EXPECT_EQ(plant.hears("c", kSecond), Words{"m"});
}

// Each copy has two processes, and nothing restarts them. The parameter says whether the chain has a standby.
// Otherwise it has a fallback.
using LastProcess = ::testing::TestWithParam<bool>;
INSTANTIATE_TEST_SUITE_P(FallbackOrStandby, LastProcess, ::testing::Bool());

// N1130
TEST_P(LastProcess, OutlivesTheDeadlyPicturesOfAProtectedChain) {
  Script plant;
  Programs& programs = plant.agents.programs;
  for (const NodeIndex cell : {0, 1}) plant.set_program("m", edge_of(cell), {2});
  Spec other = plant.line("other", "m", 1);
  other.stages[0].on = {edge_of(1)};
  plant.admit(other);
  Spec spec = plant.line("c", "m");
  spec.standby = GetParam();
  spec.protection = GetParam() ? Protection::none : Protection::edge;
  plant.admit(spec);
  ASSERT_EQ(plant.status("c")->grants.front().grant->programs.front().node, edge_of(0));
  programs.on_work = [&](const attachment::Program& program, const attachment::Turn& turn, attachment::Done& done) {
    if (program.role != Role::stage || turn.instance.chain != "c") return;
    done = {.tag = turn.tag, .cause = attachment::Cause::absent, .has_died = true};
    plant.world.after(run_time_of("m") + 100,
                      [&programs, program] { programs.set(program, {programs.state_of(program).processes - 1}); });
  };
  plant.run(4 * kSecond);
  EXPECT_EQ(plant.hears("other", kSecond), Words{"m"});
}

// N1130. Each copy has one process, so the deadly frames of "c" would reach the last. The parameter says whether that
// chain has a standby. Otherwise it has a fallback.
class OnlyProcesses : public ::testing::TestWithParam<bool> {
 protected:
  OnlyProcesses() {
    set_processes(plant, 1);
    guarded.standby = GetParam();
    guarded.protection = GetParam() ? Protection::none : Protection::edge;
  }

  static void expect_refusal(const RefusalPtr& refusal) {
    ASSERT_TRUE(refusal);
    EXPECT_EQ(refusal->reason, Reason::path_unhealthy);
    EXPECT_THAT(refusal->message,
                ::testing::HasSubstr("chain c crashed m, they would do so on both nodes and stop other"));
  }
  void expect_other_outlives_deadly_pictures() {
    Programs& programs = plant.agents.programs;
    programs.on_work = [&](const attachment::Program& program, const attachment::Turn& turn, attachment::Done& done) {
      if (program.role != Role::stage || turn.instance.chain != "c") return;
      done = {.tag = turn.tag, .cause = attachment::Cause::absent, .has_died = true};
      plant.world.after(run_time_of("m") + 100,
                        [&programs, program] { programs.set(program, {programs.state_of(program).processes - 1}); });
    };
    plant.run(4 * kSecond);
    EXPECT_EQ(plant.hears("other", kSecond), Words{"m"});
  }

  Script plant;
  Spec guarded = plant.line("c", "m");
  Spec other = plant.line("other", "m", 1);
};
INSTANTIATE_TEST_SUITE_P(FallbackOrStandby, OnlyProcesses, ::testing::Bool());

TEST_P(OnlyProcesses, TakeNoProtectedChainBesideAnotherUntilEachHasASecond) {
  plant.admit(other);
  expect_refusal(plant.put(guarded).refusal);
  plant.set_program("m", edge_of(0), {2});
  expect_refusal(plant.put(guarded).refusal);
  set_processes(plant, 2);
  plant.admit(guarded);
  expect_other_outlives_deadly_pictures();
}

TEST_P(OnlyProcesses, TakeNoChainBesideAProtectedOneUntilAThirdNodeHasTheProgram) {
  plant.admit(guarded);
  expect_refusal(plant.put(other).refusal);
  plant.start_model("m", edge_of(2));
  plant.admit(other);
  expect_other_outlives_deadly_pictures();
}

TEST_P(OnlyProcesses, LetNeitherComeInOneChangeoverNorByANewSpec) {
  expect_refusal(plant.changeover({plant.step(guarded), plant.step(other)}).refusal);
  plant.admit(other);
  plant.admit(plant.line("c", "m"));
  expect_refusal(plant.put(guarded).refusal);
  EXPECT_FALSE(plant.changeover({plant.step(guarded), ledger::Retire{"other"}}).refusal);
}

TEST_P(OnlyProcesses, StillLetTheChainsThatTheyHaveChange) {
  set_processes(plant, 2);
  plant.admit(guarded);
  plant.admit(other);
  set_processes(plant, 1);
  guarded.params = other.params = R"({"threshold":1})";
  plant.admit(guarded);
  plant.admit(other);
}

std::ptrdiff_t misses_of(const Script& plant) {
  return std::ranges::count_if(plant.agents.programs.log_of("c").heard,
                               [](const Programs::Frame& frame) { return frame.cause != attachment::Cause::none; });
}

// N1831. The copy overruns on another chain's frames too, so that says nothing of the new spec.
TEST(SickCopy, DoesNotKeepANewSpecFromItsFallback) {
  Script plant;
  set_processes(plant, 2);
  Spec spec = plant.line("c", "m");
  spec.protection = Protection::edge;
  ASSERT_FALSE(plant.changeover({plant.step(spec)}, plant.instant_in(2 * kSecond)).refusal);
  const Micros instant = plant.world.now() + 2 * kSecond;
  const NodeIndex edge = plant.status("c")->grants.front().grant->programs.front().node;
  Spec other = plant.line("other", "m", 1);
  other.stages[0].on = {edge};
  plant.admit(other);
  set_processes(plant, 1);
  plant.run(instant - 100 * kMillisecond - plant.world.now());
  plant.agents.programs.set({Role::stage, plant.plant->nodes()[edge].id, "m"}, {1, Mood::overrunning});
  plant.run(kSecond);
  ASSERT_GT(plant.agents.programs.log_of("c").heard.size(), 2);
  EXPECT_LE(misses_of(plant), 1);  // its stated gap, since the first frame waits for the process as any late one does
  expected_failure("N3042", misses_of(plant) == 0);
}

// N1831. The process was paused before the new spec's first frame came.
TEST(SickCopy, NorDoesOneThatHasNotReadItsFrames) {
  Script plant;
  for (const NodeIndex cell : {0, 1}) plant.start_model("m", edge_of(cell));
  Spec spec = plant.line("c", "m");
  spec.protection = Protection::edge;
  spec.params = R"({"threshold":1})";
  plant.agents.programs.on_work = [&](const attachment::Program& program, const attachment::Turn& turn,
                                      attachment::Done& done) {
    if (program.role == Role::stage && program.node == plant.plant->nodes()[edge_of(0)].id)
      done = {.tag = turn.tag, .cause = attachment::Cause::overran, .is_at_work = true, .is_unread = true};
  };
  ASSERT_FALSE(plant.put(spec).refusal);
  ASSERT_EQ(plant.status("c")->grants.front().grant->programs.front().node, edge_of(0));
  plant.run(3 * kSecond);
  EXPECT_LE(misses_of(plant), 2);
  EXPECT_EQ(plant.hears("c", kSecond), Words{"m"});
}

TEST(SickCopy, NorDoesOneThatHasHadNoOtherFrames) {
  Script plant;
  plant.start_model("m", edge_of(0), Mood::overrunning);
  plant.start_model("m", edge_of(1));
  Spec spec = plant.line("c", "m");
  spec.protection = Protection::edge;
  ASSERT_FALSE(plant.put(spec).refusal);
  ASSERT_EQ(plant.status("c")->grants.front().grant->programs.front().node, edge_of(0));
  plant.run(3 * kSecond);
  ASSERT_EQ(plant.hears("c", kSecond), Words{"m"});
  expected_failure("N1831", misses_of(plant) <= 2);
}

// N2142. Only one in several of its instances has a frame.
TEST(SickCopy, IsLeftByAChainWithASlowFrameRate) {
  Script plant;
  for (const NodeIndex cell : {0, 1}) plant.start_model("m", edge_of(cell));
  Spec spec = plant.line("c", "m");
  const Timing& timing = plant.plant->timing();
  spec.rate = Rate::best(4'000, timing.slots(), timing.slot_us);
  spec.period_us = spec.rate.period() * timing.slot_us;
  spec.deadline_us += spec.period_us;
  ASSERT_FALSE(plant.put(spec).refusal);
  plant.run(2 * kSecond);
  ASSERT_EQ(plant.hears("c", kSecond), Words{"m"});
  plant.set_program("m", plant.status("c")->grants.front().grant->programs.front().node, {1, Mood::failing});
  plant.run(2 * kSecond);
  EXPECT_EQ(plant.hears("c", kSecond), Words{"m"});
}

// The model's processes are ended by a signal while they have a frame of "c" in hand.
class KilledModel : public ::testing::Test {
 protected:
  void start(std::initializer_list<NodeIndex> cells, std::size_t processes, Protection protection,
             bool standby = false) {
    for (const NodeIndex cell : cells) plant.set_program("m", edge_of(cell), {processes});
    plant.admit(plant.line("other", "m", 1));
    Spec spec = plant.line("c", "m");
    std::tie(spec.protection, spec.standby) = std::pair(protection, standby);
    plant.admit(spec);
    plant.agents.programs.on_work = [this](const attachment::Program& program, const attachment::Turn& turn,
                                           attachment::Done& done) {
      if (program.role != Role::stage || turn.instance.chain != "c" || kills == 0) return;
      --kills;
      done = {.tag = turn.tag, .cause = attachment::Cause::absent, .has_died = true, .was_killed = !crashes};
      plant.world.after(run_time_of("m") + 100, [&programs = plant.agents.programs, program] {
        programs.set(program, {programs.state_of(program).processes - 1});
      });
    };
  }

  Script plant;
  bool crashes = false;
  int kills = 0;  // that are still to come
};

// U5
TEST_F(KilledModel, LeavesItsChainTheLastCopy) {
  start({0, 1}, 1, Protection::none);
  kills = 1;
  plant.run(2 * kSecond);
  ASSERT_EQ(kills, 0);
  EXPECT_EQ(plant.hears("c", kSecond), Words{"m"});
}

TEST_F(KilledModel, SoDoesOneThatCrashesByChance) {
  start({0, 1}, 1, Protection::none);
  std::tie(kills, crashes) = std::pair(1, true);
  plant.run(2 * kSecond);
  ASSERT_EQ(kills, 0);
  expected_failure("U5", plant.status("c")->state == State::running);
}

TEST_F(KilledModel, ThatKillsItselfOnEachFrameKeepsTheLastOfThreeCopies) {
  start({0, 2, 1}, 1, Protection::none);
  kills = 100;
  plant.run(4 * kSecond);
  EXPECT_LE(100 - kills, 2);
}

TEST_F(KilledModel, ThatCrashesByChanceCostsAChainWithAStandbyNoFrame) {
  start({0, 1}, 2, Protection::none, true);
  std::tie(kills, crashes) = std::pair(1, true);
  EXPECT_EQ(plant.hears("c", 3 * kSecond), Words{"m"});
  ASSERT_EQ(kills, 0);
  EXPECT_FALSE(plant.status("c")->standby_missing);
}

// N2148. The picture reaches both copies at once.
TEST_F(KilledModel, ThatCrashesOnOnePictureCostsAChainWithAStandbyOnlyThat) {
  start({0, 1}, 2, Protection::none, true);
  Spec second = plant.line("second", "m", 2);
  second.stages[0].on = {edge_of(0)};
  plant.admit(second);
  std::tie(kills, crashes) = std::pair(2, true);
  plant.run(2 * kSecond);
  ASSERT_EQ(kills, 0);
  EXPECT_EQ(misses_of(plant), 1);
}

// N1830
TEST_F(KilledModel, OnASharedFallbackLeavesItsChainTheLastProcess) {
  start({0, 1}, 2, Protection::edge);
  ASSERT_EQ(plant.status("c")->grants.front().grant->programs.front().node, edge_of(0));
  ASSERT_NE(plant.breakdowns.inflict(Kind::kill, edge_of(0)), nullptr);
  kills = 1;
  plant.run(200 * kMillisecond);
  ASSERT_EQ(kills, 0);
  EXPECT_EQ(plant.hears("c", 3 * kSecond), Words{"m"});
}

}  // namespace
}  // namespace hollowmere::simulation
