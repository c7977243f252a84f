// Trials and migrations of attached chains, in which each changed program is judged by its own answers.

#include <gmock/gmock.h>

#include <set>

#include "changes.h"
#include "model/protection.h"
#include "model/walk.h"

namespace hollowmere::agent {
namespace {

class Checklists : public Changes {
 protected:
  explicit Checklists(bool one_process = true, const std::vector<Link>& more_links = {})
      : Changes(one_process, 0, 2 * kPeriod, more_links) {
    run_us = 800;
    spec = spec_of("c");
    carriers.answer = [this](const Carriers::Called& call) {
      if (call.program.role == Role::source) return cameras[call.program.node];
      if (quiet.contains(call.program.name)) return Carriers::Answer{0, Cause::nothing};
      const bool is_broken = call.program.name == "broken" || call.program == sick;
      return Carriers::Answer{0, is_broken ? Cause::failed : Cause::none};
    };
  }

  void begin() {
    ASSERT_TRUE(put(spec));
    run(2 * kSecond);
    ASSERT_EQ(chain().state, State::running);
  }
  void put_model(const char* program, Micros wait_us = 3 * kSecond) {
    spec.stages[0].program = program;
    ASSERT_TRUE(put(spec));
    run(wait_us);
  }
  // The PLC is the second camera. A join takes what a model makes of each, and can do with one.
  void add_join() {
    spec.other_sources = {{kPlc, 500}};
    spec.stages.resize(3, spec.stages[0]);
    spec.stages[0].from = {sent_by(kCam)};
    spec.stages[1].program = "v2";
    spec.stages[1].from = {sent_by(kPlc)};
    spec.stages[2].program = "v3";
    spec.stages[2].from = {made_by(0), made_by(1)};
    spec.stages[2].min_inputs = 1;
  }
  // Its agent and the ledger both notice.
  void set_end(ProgramRole role, bool is_there) {
    if (role == ProgramRole::sink) carriers.has_sink = is_there;
    if (role == ProgramRole::source) cameras["cam"].cause = is_there ? Cause::nothing : Cause::absent;
    run(2 * kPeriod);
    ledger.apply({ledger::SetHealth{.programs = {{role == ProgramRole::sink ? kPlc : kCam, role, "c", is_there}}}});
  }
  void add_display(Message from) {
    spec.other_sinks = {{.node = kCam, .from = from}};
    attach(kCam, ProgramRole::sink, "c");
  }
  [[nodiscard]] const Chain& chain() const { return *ledger.find("c"); }
  void expect_to_run(const char* program) {
    EXPECT_EQ(chain().state, State::running);
    EXPECT_EQ(chain().spec->stages[0].program, program);
  }

  // Its trial is open, and waits for that program alone.
  void expect_untested(const char* program) {
    EXPECT_TRUE(is_on_trial(chain()));
    EXPECT_THAT(untested(), testing::ElementsAre(program));
  }

  Spec spec;
  std::map<std::string, Carriers::Answer> cameras;
  attachment::Program sick;
  std::set<std::string> quiet;  // the models that skip
};

// The end whose program is restarted, and the new model.
class RestartOfAnEnd : public Checklists, public testing::WithParamInterface<std::tuple<ProgramRole, const char*>> {
 protected:
  void SetUp() override {
    begin();
    due_from_us = chain().duty->from_us;
    cameras["cam"].cause = Cause::nothing;
  }
  void expect_a_frame_to_decide() {
    // The news that a grant has drained waits for other news.
    ASSERT_TRUE(put(spec_of("d")));
    run(2 * kSecond);
    EXPECT_TRUE(is_on_trial(chain()));
    cameras.clear();
    run(2 * kSecond);
    expect_to_run(model == std::string("broken") ? "v1" : model);
    EXPECT_TRUE(heard("c").back().is_intact);
    EXPECT_EQ(chain().grants.size(), 1);
    EXPECT_EQ(rig.delivery().lost + rig.delivery().no_grant, 0);
    const std::int64_t due = (rig.plant_time() - spec.deadline_us - due_from_us) / kPeriod;
    EXPECT_NEAR(rig.delivery().cycles(), due, 2);
  }

  Micros due_from_us = 0;
  const ProgramRole role = std::get<0>(GetParam());
  const char* const model = std::get<1>(GetParam());
};
INSTANTIATE_TEST_SUITE_P(WhileTheCameraSkips, RestartOfAnEnd,
                         testing::Combine(testing::Values(ProgramRole::source, ProgramRole::sink),
                                          testing::Values("v2", "broken")));

TEST_P(RestartOfAnEnd, DecidesNoTrial) {
  put_model(model, kSecond);
  set_end(role, false);
  run(2 * kSecond);
  set_end(role, true);
  expect_a_frame_to_decide();
}

TEST_P(RestartOfAnEnd, NorThatOfAPutMeanwhile) {
  set_end(role, false);
  put_model(model, 2 * kSecond);
  set_end(role, true);
  expect_a_frame_to_decide();
}

TEST_P(RestartOfAnEnd, FindsTheSpecThatWasPutMeanwhile) {
  set_end(role, false);
  put_model(model, 2 * kSecond);
  set_end(role, true);
  const std::size_t before = heard("c").size();
  cameras.clear();
  run(4 * kPeriod);
  const auto all = heard("c");
  ASSERT_GT(all.size(), before);
  for (const Carriers::Heard& one : std::span(all).subspan(before))
    EXPECT_THAT(one.programs, testing::Not(testing::Contains("v1")));
}

TEST_P(RestartOfAnEnd, NorThatOfATimedChangeMeanwhile) {
  spec.stages[0].program = model;
  put_at(spec, (rig.plant_time() / kSecond + 2) * kSecond);
  set_end(role, false);
  run(4 * kSecond);
  set_end(role, true);
  expect_a_frame_to_decide();
}

TEST_P(RestartOfAnEnd, NorThatOfATimedChangeOverAnOpenTrial) {
  spec.stages[0].program = model;
  put_at(spec, (rig.plant_time() / kSecond + 4) * kSecond);
  put_model("v3", 2 * kSecond);
  ASSERT_TRUE(is_on_trial(chain()));
  run(3 * kSecond);
  ASSERT_EQ(chain().spec->stages[0].program, model);
  set_end(role, false);
  run(kSecond);
  set_end(role, true);
  expect_a_frame_to_decide();
}

// The old spec's node is drained while the end is away. No repairs are made here, so it keeps its room there.
class OldPathDrained : public RestartOfAnEnd {
 protected:
  void expect_the_way_back() {
    set_end(role, true);
    run(2 * kSecond);
    EXPECT_TRUE(is_on_trial(chain()));
    cameras.clear();
    run(2 * kSecond);
    const bool is_broken = model == std::string("broken");
    EXPECT_EQ(chain().spec->stages[0].program, is_broken ? "v1" : model);
    EXPECT_EQ(chain().state, State::running);
  }
  void drain_old_node() {
    const auto old = std::ranges::find(chain().grants, chain().committed().generation, &Holding::generation);
    ledger.apply({ledger::SetMode{{node_part(old->grant->programs.at(0).node)}, Mode::draining}});
  }
  void pin_to_the_other_node() { spec.stages[0].on = {edge() == kEdge1 ? kEdge2 : kEdge1}; }
};
INSTANTIATE_TEST_SUITE_P(WhileTheCameraSkips, OldPathDrained,
                         testing::Combine(testing::Values(ProgramRole::source, ProgramRole::sink),
                                          testing::Values("v2", "broken")));

TEST_P(OldPathDrained, DuringTheTrial) {
  pin_to_the_other_node();
  put_model(model, kSecond);
  set_end(role, false);
  drain_old_node();
  run(3 * kSecond);
  expect_the_way_back();
}

TEST_P(OldPathDrained, BeforeThePut) {
  pin_to_the_other_node();
  set_end(role, false);
  drain_old_node();
  put_model(model);
  expect_the_way_back();
}

TEST_P(OldPathDrained, BeforeAnotherPut) {
  pin_to_the_other_node();
  set_end(role, false);
  drain_old_node();
  put_model("v3");
  put_model(model);
  expect_the_way_back();
}

// The graph is changed while its sink is away, and its old node is drained.
class JoinOnAnotherNode : public Checklists {
 protected:
  void SetUp() override {
    add_join();
    for (Stage& stage : spec.stages) stage.on = {kEdge1};
    begin();
    set_end(ProgramRole::sink, false);
    ledger.apply({ledger::SetMode{{node_part(kEdge1)}, Mode::draining}});
    for (Stage& stage : spec.stages) stage.on = {kEdge2};
  }
  void try_model(const char* program) {
    put_model(program);
    ledger.apply({ledger::SetMode{{node_part(kEdge1)}, Mode::open}});
    set_end(ProgramRole::sink, true);
    run(2 * kSecond);
  }
};

TEST_F(JoinOnAnotherNode, DoesNotKeepABrokenModel) {
  try_model("broken");
  EXPECT_EQ(chain().spec->stages[0].program, "v1");
}

TEST_F(JoinOnAnotherNode, NorOneWhoseCameraSkipsAtFirst) {
  cameras["cam"].cause = Cause::nothing;
  try_model("broken");
  ASSERT_TRUE(is_on_trial(chain()));
  cameras.clear();
  run(kSecond);
  EXPECT_EQ(chain().spec->stages[0].program, "v1");
}

TEST_F(JoinOnAnotherNode, KeepsASoundOne) {
  try_model("v2");
  expect_to_run("v2");
}

TEST_F(JoinOnAnotherNode, AlsoBesideAModelThatIsQuiet) {
  quiet = {"v2"};
  try_model("v3");
  expect_to_run("v3");
}

TEST_F(JoinOnAnotherNode, NamesAMovedModelWhoseCameraSkips) {
  cameras["plc"].cause = Cause::nothing;
  try_model("v3");
  expect_untested("v2");
}

TEST_F(JoinOnAnotherNode, OrFails) {
  cameras["plc"].cause = Cause::failed;
  try_model("v3");
  expect_untested("v2");
}

TEST_F(Checklists, ATrialWaitsForNoUnchangedModelWhoseCameraSkipsThoughTheOldPathIsDrained) {
  add_join();
  spec.stages[0].on = {kEdge1};
  spec.stages[1].on = spec.stages[2].on = {kEdge2};
  begin();
  cameras["plc"].cause = Cause::nothing;
  ledger.apply({ledger::SetMode{{node_part(kEdge1)}, Mode::draining}});
  spec.stages[0].on = {kEdge2};
  put_model("v3");
  expect_to_run("v3");
}

TEST_F(Checklists, AFalseAlarmLeavesAProtectedOldSpecItsGrantWhileTheCameraIsAway) {
  spec.protection = Protection::edge;
  begin();
  const Holding old = chain().grants.front();
  const NodeIndex node = edge();
  set_end(ProgramRole::source, false);
  put_model("v2", kSecond);
  for (const Condition condition : {Condition::suspect, Condition::healthy})
    ledger.apply({ledger::SetHealth{{{node_part(node), condition, rig.plant_time()}}}});
  run(kSecond);
  EXPECT_EQ(std::ranges::count(chain().grants, old.id, &Holding::id), 1);
}

TEST_F(Checklists, ASpecThatKillsItsSourcesProgramIsTakenBack) {
  begin();
  ++spec.bytes;
  put_model("v2", 0);
  while (!is_on_trial(chain())) run(kMs);
  run(instant_of(chain()) - kPeriod - rig.plant_time() - kMs);
  cameras["cam"] = {0, Cause::absent, true};
  run(2 * kPeriod);
  cameras["cam"].dies = false;
  set_end(ProgramRole::source, false);
  run(kSecond);
  set_end(ProgramRole::source, true);
  run(kSecond);
  expect_to_run("v1");
}

using ChecklistsWithWaits = WithAndWithoutWaits<Checklists>;
INSTANTIATE_TEST_SUITE_P(, ChecklistsWithWaits, ::testing::Bool());

TEST_P(ChecklistsWithWaits, SoIsOneThatKillsItsSinksProgram) {
  begin();
  ++spec.stages[0].out_bytes;
  put_model("v2", 0);
  while (!is_on_trial(chain())) run(kMs);
  carriers.sink_dies = true;
  carriers.has_sink = false;
  // With waits, the first result of the new spec comes a period later.
  run(instant_of(chain()) + (has_waits() ? 3 : 2) * kPeriod - rig.plant_time());
  carriers.sink_dies = false;
  set_end(ProgramRole::sink, false);
  run(kSecond);
  set_end(ProgramRole::sink, true);
  run(kSecond);
  expect_to_run("v1");
}

TEST_F(Checklists, AJoinThatCanSpareABrokenModelDoesNotPassItsTrial) {
  add_join();
  begin();
  put_model("broken");
  expect_to_run("v1");
  EXPECT_THAT(heard("c").back().programs, testing::ElementsAre("v1", "v2", "v3"));
}

TEST_F(Checklists, NorDoesItWhileTheModelsCameraSkips) {
  add_join();
  begin();
  spec.stages[0].program = "broken";
  ASSERT_TRUE(put(spec));
  run(900 * kMs);
  cameras["cam"].cause = Cause::nothing;
  while (!is_on_trial(chain())) run(kMs);
  run(instant_of(chain()) + 2 * kSecond - rig.plant_time());
  ASSERT_TRUE(is_on_trial(chain()));
  cameras.clear();
  run(kSecond);
  expect_to_run("v1");
}

TEST_F(Checklists, NorIfThatCameraHasLongBeenQuiet) {
  add_join();
  begin();
  cameras["cam"].cause = Cause::nothing;
  run(2 * kSecond);
  put_model("broken");
  ASSERT_TRUE(is_on_trial(chain()));
  cameras.clear();
  run(kSecond);
  expect_to_run("v1");
}

TEST_F(Checklists, NorIfTheJoinIsQuiet) {
  add_join();
  begin();
  quiet = {"v3"};
  run(kSecond);
  put_model("broken");
  expect_to_run("v1");
  put_model("v2");
  expect_to_run("v2");
}

TEST_F(Checklists, NorAtASetTime) {
  add_join();
  begin();
  cameras["cam"].cause = Cause::nothing;
  spec.stages[0].program = "broken";
  put_at(spec, (rig.plant_time() / kSecond + 3) * kSecond);
  run(5 * kSecond);
  ASSERT_TRUE(is_on_trial(chain()));
  cameras.clear();
  run(kSecond);
  expect_to_run("v1");
}

TEST_F(Checklists, NorByOneTurnThatItsSkippingCameraMisses) {
  add_join();
  begin();
  cameras["cam"].cause = Cause::nothing;
  put_model("broken");
  cameras["cam"].cause = Cause::failed;
  run(2 * kPeriod);
  cameras["cam"].cause = Cause::nothing;
  run(kSecond);
  EXPECT_TRUE(is_on_trial(chain()));
}

TEST_F(Checklists, ASpareCameraThatHasGoneLeavesItsNewModelUntested) {
  add_join();
  begin();
  cameras["cam"].cause = Cause::absent;
  put_model("v2");
  expect_untested("v2");
}

// The first camera is away. The second has a model that skips, and the join also takes its picture.
class DeadSpareCamera : public Checklists, public testing::WithParamInterface<Cause> {
 protected:
  void SetUp() override {
    add_join();
    spec.stages[2].from.push_back(sent_by(kPlc));
    begin();
    cameras["cam"].cause = GetParam();
  }
  void put_second(const char* program) {
    run(kSecond);
    spec.stages[1].program = program;
    ASSERT_TRUE(put(spec));
    run(3 * kSecond);
  }
};
INSTANTIATE_TEST_SUITE_P(AbsentOrFailing, DeadSpareCamera, testing::Values(Cause::absent, Cause::failed));

TEST_P(DeadSpareCamera, LeavesItsNewModelUntestedWhileAnotherStageSkips) {
  quiet = {"v2"};
  put_model("v3");
  expect_untested("v3");
}

TEST_P(DeadSpareCamera, AlsoWhileTheJoinDoes) {
  quiet = {"v3"};
  run(kSecond);
  put_model("v2");
  expect_untested("v2");
}

TEST_P(DeadSpareCamera, HoldsUpNoDrain) {
  quiet = {"v2"};
  run(kSecond);
  const NodeIndex first = edge();
  drain(first);
  run(3 * kSecond);
  EXPECT_NE(edge(), first);
}

TEST_P(DeadSpareCamera, NorAChangeOfAnotherModelThatIsQuiet) {
  quiet = {"v2", "v1"};
  put_second("v1");
  EXPECT_EQ(chain().state, State::running);
  EXPECT_EQ(chain().spec->stages[1].program, "v1");
}

TEST_P(DeadSpareCamera, ExcusesNoOtherModelThatIsBroken) {
  put_second("broken");
  EXPECT_EQ(chain().spec->stages[1].program, "v2");
}

// The first stage is a gate, and the second the model behind it.
class BehindAGate : public Checklists {
 protected:
  void SetUp() override {
    add_join();
    spec.stages[1].from = {made_by(0)};
    spec.stages[2].from = {made_by(1), sent_by(kPlc)};
    begin();
  }
  void put_second(const char* program) {
    spec.stages[1].program = program;
    ASSERT_TRUE(put(spec));
    run(3 * kSecond);
  }
};

TEST_F(BehindAGate, ABrokenModelPassesNoTrialUncalled) {
  quiet = {"v1"};
  put_second("broken");
  ASSERT_TRUE(is_on_trial(chain()));
  quiet.clear();
  run(kSecond);
  EXPECT_EQ(chain().spec->stages[1].program, "v2");
}

TEST_F(BehindAGate, ASoundOneFailsNone) {
  before_news = [&] {
    if (is_on_trial(chain()) && rig.plant_time() >= instant_of(chain())) quiet = {"v1"};
  };
  put_second("v3");
  ASSERT_TRUE(is_on_trial(chain()));
  before_news = [] {};
  quiet.clear();
  run(kSecond);
  EXPECT_EQ(chain().state, State::running);
  EXPECT_EQ(chain().spec->stages[1].program, "v3");
}

TEST_F(BehindAGate, AQuietOneReplacesAnotherAndNoResultNamesTheGate) {
  quiet = {"v2", "broken"};
  put_second("broken");
  EXPECT_EQ(chain().state, State::running);
  EXPECT_EQ(chain().spec->stages[1].program, "broken");
  EXPECT_THAT(heard("c").back().programs, testing::ElementsAre("v3"));
}

TEST_F(Checklists, ASoundModelPassesWithItsCamerasFirstFrame) {
  add_join();
  begin();
  cameras["cam"].cause = Cause::nothing;
  put_model("v2");
  ASSERT_TRUE(is_on_trial(chain()));
  cameras = {{"plc", {0, Cause::nothing}}};
  run(kSecond);
  expect_to_run("v2");
}

TEST_F(Checklists, AModelThatSkipsPassesWhileAnotherCameraSkips) {
  add_join();
  spec.stages[2].from.push_back(sent_by(kCam));
  begin();
  quiet = {"v1", "broken"};
  cameras["plc"].cause = Cause::nothing;
  run(kSecond);
  put_model("broken");
  expect_to_run("broken");
}

TEST_F(Checklists, ADrainDoesNotHandAJoinToABrokenModel) {
  add_join();
  begin();
  const NodeIndex first = edge();
  sick = {Role::stage, first == kEdge1 ? "edge2" : "edge1", "v1"};
  drain(first);
  run(3 * kSecond);
  ASSERT_EQ(chain().grants.size(), 2);
  const auto answer = carriers.answer;
  carriers.answer = [&](const Carriers::Called& call) {
    return call.program.name == "v1" ? Carriers::Answer{0, Cause::failed} : answer(call);
  };
  run(2 * kPeriod);
  carriers.answer = answer;
  run(2 * kSecond);
  ASSERT_EQ(chain().grants.size(), 2) << "after the old node has failed on a frame or two";
  sick = {};
  run(2 * kSecond);
  EXPECT_EQ(chain().grants.size(), 1);
  EXPECT_NE(edge(), first);
}

TEST_F(Checklists, NorDoesItIfBothGrantsShareTheJoinsTurn) {
  add_join();
  spec.stages[0].on = {kEdge1};
  spec.stages[1].on = spec.stages[2].on = {kEdge2};
  begin();
  spec.stages[0].on.clear();
  put_model("v1", kSecond);
  sick = {Role::stage, "edge2", "v1"};
  drain(kEdge1, chain().grants.at(0).grant->release_us);
  run(3 * kSecond);
  EXPECT_EQ(chain().grants.size(), 2);
}

TEST_F(Checklists, WhileThatModelsCameraSkipsADrainEndsAndNamesIt) {
  add_join();
  begin();
  const NodeIndex first = edge();
  cameras["cam"].cause = Cause::nothing;
  run(kSecond);
  drain(first);
  run(2 * kSecond);
  EXPECT_EQ(chain().grants.size(), 1);
  EXPECT_NE(edge(), first);
  EXPECT_THAT(untested(), testing::ElementsAre("v1"));
}

// The link to the graph's node is degraded, and the other node's copy of the first model is broken.
class DegradedLink : public Checklists {
 protected:
  void leave(Cause first_camera) {
    add_join();
    begin();
    first = edge();
    sick = {Role::stage, first == kEdge1 ? "edge2" : "edge1", "v1"};
    cameras["cam"].cause = first_camera;
    run(2 * kSecond);
    ledger.apply({ledger::SetHealth{{{link_part(ledger.plant().ports(first).front().link), Condition::degraded}}}});
    ASSERT_TRUE(chain().degraded);
    drain(first);
    run(2 * kSecond);
  }

  NodeIndex first = 0;
};

TEST_F(DegradedLink, AGraphLeavesItThoughASpareCameraHasLongBeenQuiet) {
  leave(Cause::nothing);
  EXPECT_EQ(chain().grants.size(), 1);
  EXPECT_NE(edge(), first);
}

TEST_F(Checklists, ANewStandbyDoesNotWaitForAQuietSpareCamera) {
  add_join();
  begin();
  cameras["cam"].cause = Cause::nothing;
  spec.standby = true;
  put_model("v1");
  ASSERT_EQ(chain().grants.size(), 2);
  EXPECT_THAT(chain().grants, testing::Each(testing::Field(&Holding::phase, Phase::active)));
  EXPECT_FALSE(chain().standby_missing);
}

// A link between the two switches leads around any one link of an edge node.
class DegradedStandby : public Checklists {
 protected:
  DegradedStandby() : Checklists(true, {{.id = "trunk", .a = kSw1, .b = kSw2, .slot_bytes = 1500}}) {}
};

TEST_F(DegradedStandby, ItsReplacementDoesNotWaitForAQuietSpareCamera) {
  add_join();
  spec.standby = true;
  begin();
  cameras["cam"].cause = Cause::nothing;
  run(2 * kSecond);
  // It is a link of the first grant that a standby of the second has a way around.
  const Holding twin = chain().grants.at(1);
  PartIndex link = 0;
  planner::Plan plan;
  ASSERT_TRUE(any_part(ledger.plant(), *chain().grants.at(0).grant, [&](PartIndex part) {
    if (!is_link_part(part) || uses(ledger.plant(), *twin.grant, part)) return false;
    planner::Planner planner = job_pool::planner_for(ledger.tables());
    planner.set_open(link = part, false);
    plan = planner.plan(spec, {.twin = twin.grant, .may_be_close = true});
    return !std::holds_alternative<Refusal>(plan);
  }));
  ledger.apply({ledger::SetHealth{{{link, Condition::degraded}}}});
  apply_repair({.id = "c",
                .spec_revision = chain().spec_revision,
                .grants = std::get<std::vector<GrantPtr>>(plan),
                .twin = twin.id});
  run(2 * kSecond);
  ASSERT_EQ(chain().grants.size(), 2);
  for (const Holding& holding : chain().grants) {
    EXPECT_EQ(holding.phase, Phase::active);
    EXPECT_FALSE(any_part(ledger.plant(), *holding.grant, [&](PartIndex part) { return part == link; }));
  }
}

TEST_F(DegradedLink, ButNotForABrokenModelThatIsInUse) {
  leave(Cause::none);
  EXPECT_EQ(chain().grants.size(), 2);
}

// A line gains a camera, with a model and a sink of its own.
class NewBranch : public Checklists, public testing::WithParamInterface<Cause> {
 protected:
  void put_branch(const char* model) {
    begin();
    spec.other_sources = {{kPlc, 500}};
    spec.stages.resize(2, spec.stages[0]);
    spec.stages[0].from = {sent_by(kCam)};
    spec.stages[1].from = {sent_by(kPlc)};
    spec.stages[1].program = model;
    spec.sink_from = made_by(0);
    add_display(made_by(1));
    cameras["plc"].cause = GetParam();
    ASSERT_TRUE(put(spec));
    while (!is_on_trial(chain())) run(kMs);
  }
  void add(const char* model, Micros cold_us) {
    ASSERT_NO_FATAL_FAILURE(put_branch(model));
    run(instant_of(chain()) + cold_us - rig.plant_time());
    cameras.clear();
    run(2 * kSecond);
    EXPECT_EQ(chain().state, State::running);
  }
};
INSTANTIATE_TEST_SUITE_P(ItsCameraIsCold, NewBranch, testing::Values(Cause::absent, Cause::failed));

TEST_P(NewBranch, ABrokenModelDoesNotPassByThat) {
  add("broken", 100 * kMs);
  EXPECT_EQ(chain().spec->stages.size(), 1);
}

TEST_P(NewBranch, ASoundOneDoesNotFailByIt) {
  add("v2", GetParam() == Cause::absent ? 100 * kMs : kPeriod / 2);
  EXPECT_EQ(chain().spec->stages.size(), 2);
}

TEST_P(NewBranch, OneThatStaysSoEndsTheTrialOnlyByBadAnswers) {
  add("v2", 3 * kSecond);
  EXPECT_EQ(chain().spec->stages.size(), GetParam() == Cause::absent ? 2 : 1);
}

TEST_P(NewBranch, NorDoesABrokenModelPassIfThatLastsLonger) {
  add("broken", 500 * kMs);
  EXPECT_TRUE(chain().spec->stages.size() == 1);
}

TEST_P(NewBranch, NorByTwoBadFramesWithOnlySkipsBetween) {
  ASSERT_NO_FATAL_FAILURE(put_branch("broken"));
  cameras["plc"].cause = Cause::nothing;
  run(instant_of(chain()) - rig.plant_time());
  for (int bad = 0; bad < 2; ++bad) {
    ASSERT_TRUE(is_on_trial(chain()));
    cameras["plc"].cause = GetParam();
    run(kPeriod);
    cameras["plc"].cause = Cause::nothing;
    run(400 * kMs);
  }
  cameras.clear();
  run(2 * kSecond);
  EXPECT_TRUE(chain().spec->stages.size() == 1);
}

// It skips but for one frame in ten, and fails on that.
TEST_P(NewBranch, ATriggeredCameraThatStaysBrokenPassesNoTrial) {
  carriers.answer = [](const Carriers::Called& call) {
    if (call.program.role != Role::source || call.program.node != "plc") return Carriers::Answer{};
    return Carriers::Answer{0, call.instance_us / kPeriod % 10 == 0 ? GetParam() : Cause::nothing};
  };
  ASSERT_NO_FATAL_FAILURE(put_branch("v2"));
  run(4 * kSecond);
  EXPECT_EQ(chain().committed().spec->stages.size(), 1);
  EXPECT_EQ(is_on_trial(chain()), GetParam() == Cause::absent);
}

// The graph is repaired, and then drained back to its first node, which has returned with a broken model.
class DrainAfterARepair : public Checklists {
 protected:
  void drain_after(Micros wait_us) {
    add_join();
    spec.other_sources.clear();
    spec.stages[1].from = {sent_by(kCam)};
    begin();
    const NodeIndex first = edge();
    ledger.apply({ledger::SetHealth{{{node_part(first), Condition::failed, rig.plant_time()}}}});
    const auto plan = job_pool::planner_for(ledger.tables()).plan(spec);
    const ledger::Repair::Item item{
        .id = "c", .spec_revision = chain().spec_revision, .grants = std::get<std::vector<GrantPtr>>(plan)};
    apply_repair(item);
    run(wait_us);
    ledger.apply({ledger::SetHealth{{{node_part(first), Condition::healthy, rig.plant_time()}}}});
    run(200 * kMs);
    ASSERT_EQ(chain().state, State::running);
    ASSERT_NE(edge(), first);
    ASSERT_TRUE(has_all_inputs());
    sick = {Role::stage, first == kEdge1 ? "edge1" : "edge2", "v1"};
    drain(edge());
    run(2 * kSecond);
  }
  [[nodiscard]] bool has_all_inputs() const {
    return heard("c").back().programs == std::vector<std::string>{"v1", "v2", "v3"};
  }
};

TEST_F(DrainAfterARepair, HandsNoInputToABrokenModel) {
  drain_after(3 * kSecond);
  EXPECT_TRUE(has_all_inputs());
}

TEST_F(DrainAfterARepair, NorWithinItsTwoSeconds) {
  drain_after(kSecond);
  EXPECT_TRUE(has_all_inputs());
}

// The second camera's switch dies just after a put, and the repair goes to the new spec. The first camera is the sink.
class CameraLostInATrial : public Checklists {
 protected:
  CameraLostInATrial() : Checklists(false) {
    add_join();
    std::tie(spec.sink, spec.deadline_us) = std::tuple(kCam, 900 * kMs);
    attach(kCam, ProgramRole::sink, "c");
  }

  // Gives the time from the death to the verdict.
  Micros change_and_lose_it(std::size_t stage, const char* program) {
    EXPECT_TRUE(put(spec));
    run(3 * kSecond);
    spec.stages[stage].program = program;
    EXPECT_TRUE(put(spec));
    run(50 * kMs);
    const Micros died_us = rig.plant_time();
    rig.at(kSw2).paused = true;
    run(280 * kMs);
    ledger.apply({ledger::SetHealth{{{node_part(kSw2), Condition::down, died_us}}}});
    const auto rest = job_pool::planner_for(ledger.tables()).plan(spec, {.may_lack = {kPlc}});
    const ledger::Repair::Item item{
        .id = "c", .spec_revision = chain().spec_revision, .grants = std::get<std::vector<GrantPtr>>(rest)};
    apply_repair(item);
    EXPECT_TRUE(is_on_trial(chain()));
    while (is_on_trial(chain()) && rig.plant_time() < died_us + 5 * kSecond) run(10 * kMs);
    return rig.plant_time() - died_us;
  }
};

TEST_F(CameraLostInATrial, ItsNewModelStaysUntestedWhileTheSinkIsServed) {
  change_and_lose_it(1, "broken");
  expect_untested("broken");
  for (const Carriers::Heard& word : std::span(carriers.heard).last(300)) ASSERT_TRUE(word.is_intact);
}

TEST_F(CameraLostInATrial, TheChangeOfAnotherModelStands) {
  EXPECT_LT(change_and_lose_it(0, "v3"), 2 * kSecond);
  expect_to_run("v3");
}

// As when the clock of its switch is off.
TEST_F(Checklists, AGraphLeavesTheFailedPathOfASpareCameraThoughItsFramesStillCome) {
  add_join();
  begin();
  ledger.apply({ledger::SetHealth{{{link_part(0), Condition::failed, rig.plant_time()}}}});
  const auto rest = job_pool::planner_for(ledger.tables()).plan(spec, {.may_lack = {kCam}});
  const ledger::Repair::Item item{
      .id = "c", .spec_revision = chain().spec_revision, .grants = std::get<std::vector<GrantPtr>>(rest)};
  apply_repair(item);
  ASSERT_THAT(std::ranges::max(chain().grants, {}, &Holding::id).grant->without, testing::ElementsAre(kCam));
  run(3 * kSecond);
  ASSERT_TRUE(heard("c").back().is_intact);
  EXPECT_TRUE(chain().grants.size() == 1);
}

TEST_F(Checklists, AGraphWhoseSpareCameraSkipsLeavesANodeWhoseOtherModelFails) {
  add_join();
  begin();
  const NodeIndex first = edge();
  cameras["cam"].cause = Cause::nothing;
  sick = {Role::stage, first == kEdge1 ? "edge1" : "edge2", "v2"};
  drain(first);
  run(2 * kSecond);
  EXPECT_NE(edge(), first);
}

// The first stage is a gate that passes one frame in fifteen to a model. The join also takes the picture. There is
// one camera, since the rig does not gather the reports of several agents.
class SeldomCalled : public Checklists, public testing::WithParamInterface<std::tuple<bool, Cause>> {
 protected:
  SeldomCalled() : Checklists(std::get<0>(GetParam())) {
    add_join();
    spec.other_sources.clear();
    spec.stages[1].from = {made_by(0)};
    spec.stages[2].from = {made_by(1), sent_by(kCam)};
  }
  [[nodiscard]] NodeIndex models_node() const {
    const Grant& grant = *chain().grants.at(0).grant;
    return index_of_resource((*std::ranges::next(jobs_of(grant).begin())).resource);
  }
  void expect_a_drain_to_wait_for_the_copy() {
    const Cause answer = std::get<1>(GetParam());
    const NodeIndex from = models_node();
    carriers.answer = [=](const Carriers::Called& call) {
      if (call.program.name == "v2" && call.program.node == (from == kEdge1 ? "edge2" : "edge1"))
        return Carriers::Answer{0, answer};
      const bool skips = call.program.name == "v1" && call.instance_us / kPeriod % 15 != 0;
      return Carriers::Answer{0, skips ? Cause::nothing : Cause::none};
    };
    run(2 * kSecond);
    drain(from, chain().grants.at(0).grant->release_us);
    run(4 * kSecond);
    EXPECT_EQ(chain().grants.size(), answer == Cause::none ? 1 : 2);
  }
};
INSTANTIATE_TEST_SUITE_P(InOneProcessOrMany, SeldomCalled,
                         testing::Combine(testing::Bool(), testing::Values(Cause::none, Cause::failed)));

TEST_P(SeldomCalled, ADrainBesideASharedJoinWaitsForTheCopysOwnOutput) {
  spec.stages[1].on = {kEdge1};
  spec.stages[0].on = spec.stages[2].on = {kEdge2};
  begin();
  spec.stages[1].on.clear();
  put_model("v1", kSecond);
  expect_a_drain_to_wait_for_the_copy();
}

// An agent with only a sink is not told that the first drain's grant has started.
TEST_P(SeldomCalled, SoDoesADrainThatFollowsAnother) {
  begin();
  const NodeIndex first = models_node();
  drain(first);
  run(2 * kSecond);
  ASSERT_NE(models_node(), first);
  ledger.apply({ledger::SetMode{{node_part(first)}, Mode::open}});
  expect_a_drain_to_wait_for_the_copy();
}

TEST_F(Checklists, AJoinThatLackedAnInputAnywayTakesANewSpec) {
  add_join();
  begin();
  for (const Cause cause : {Cause::nothing, Cause::absent, Cause::failed}) {
    cameras["plc"].cause = cause;
    put_model("v2");
    expect_to_run("v2");
    put_model("v1");
    expect_to_run("v1");
  }
}

TEST_F(Checklists, AnUnchangedCameraThatFailsBetweenItsSkipsKeepsNoChangeFromAnotherSink) {
  spec.other_sources = {{kPlc, 500}};
  spec.stages[0].from = {sent_by(kCam)};
  spec.sink = kCam;
  spec.other_sinks = {{.node = kPlc, .from = sent_by(kPlc)}};
  attach(kPlc, ProgramRole::sink, "c");
  begin();
  carriers.answer = [](const Carriers::Called& call) {
    if (call.program.role != Role::source || call.program.node != "plc") return Carriers::Answer{};
    return Carriers::Answer{0, call.instance_us / kPeriod % 10 == 0 ? Cause::failed : Cause::nothing};
  };
  put_model("v2");
  expect_to_run("v2");
}

TEST_F(Checklists, ALineCanGainABranchThatIsQuiet) {
  begin();
  cameras["plc"].cause = Cause::nothing;
  add_join();
  put_model("v1");
  EXPECT_TRUE(heard("c").back().is_intact);
  EXPECT_THAT(untested(), testing::UnorderedElementsAre("plc", "v2"));
}

TEST_F(Checklists, OrAModelThatIs) {
  begin();
  quiet = {"v2"};
  add_join();
  put_model("v1");
  EXPECT_EQ(chain().state, State::running);
  EXPECT_EQ(chain().spec->stages.size(), 3);
}

TEST_F(Checklists, ANewCameraWithNoProgramLeavesAGraphOnTrial) {
  add_display(sent_by(kCam));
  begin();
  cameras["plc"].cause = Cause::absent;
  spec.other_sources = {{kPlc, 500}};
  spec.stages[0].from = {sent_by(kPlc)};
  put_model("v2");
  EXPECT_EQ(chain().state, State::admitted);
  EXPECT_THAT(untested(), testing::UnorderedElementsAre("plc", "v2"));
}

TEST_F(Checklists, AGraphWhoseCamerasAllFailDoesNotRun) {
  spec.other_sources = {{kPlc, 100}};
  spec.stages[0].from = {sent_by(kCam)};
  spec.sink = kCam;
  spec.other_sinks = {{.node = kPlc, .from = sent_by(kPlc)}};
  attach(kPlc, ProgramRole::sink, "c");
  cameras["cam"].cause = cameras["plc"].cause = Cause::failed;
  ASSERT_TRUE(put(spec));
  run(2 * kSecond);
  EXPECT_EQ(chain().state, State::admitted);
  cameras.erase("plc");
  run(kSecond);
  EXPECT_EQ(chain().state, State::running);
}

TEST_F(Checklists, AGrantThatIsWithoutASinkPassesNoTrial) {
  add_display(sent_by(kCam));
  begin();
  hears_checks = false;
  put_model("broken", 200 * kMs);
  ASSERT_TRUE(is_on_trial(chain()));
  ledger.apply({ledger::SetHealth{.programs = {{kEdge1, ProgramRole::stage, "broken", 0, 0, Condition::failed},
                                               {kEdge2, ProgramRole::stage, "broken", 0, 0, Condition::failed}}}});
  const auto rest = job_pool::planner_for(ledger.tables()).plan(spec, {.may_lack = {kPlc}});
  const ledger::Repair::Item item{
      .id = "c", .spec_revision = chain().spec_revision, .grants = std::get<std::vector<GrantPtr>>(rest)};
  apply_repair(item);
  ASSERT_THAT(std::ranges::max(chain().grants, {}, &Holding::id).grant->without, testing::ElementsAre(kPlc));
  run(2 * kSecond);
  expect_to_run("v1");
  EXPECT_THAT(chain().without, testing::IsEmpty());
}

}  // namespace
}  // namespace hollowmere::agent
