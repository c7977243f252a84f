// The first switch of a device with two cables: a drain of it, and a change of the plant that gives the device another.

#include <gmock/gmock.h>

#include "admission/plan_request.h"
#include "admission/plant_change.h"
#include "fixture.h"

namespace hollowmere::repair {
namespace {

constexpr NodeIndex kFirstSwitch = 6;

// The camera's first cable, which no grant uses, leads to another switch.
Layout two_cables() {
  Layout layout = small_layout();
  layout.nodes.push_back({"first", NodeKind::network_switch});
  layout.links.push_back(layout.links[link_to(kCamera)]);
  layout.links[link_to(kCamera)] = {"first-to-cam", kCamera, kFirstSwitch, 1'000, 1, 125'000};
  return layout;
}

class DeviceHome : public ::testing::Test {
 protected:
  DeviceHome() {
    tables.addresses.edit(kSwitch) = "one:1";
    tables.addresses.edit(kFirstSwitch) = "other:1";
    next.links.erase(next.links.begin() + link_to(kCamera));
  }

  void add_chain(bool attached) {
    Spec spec = chain_spec("c");
    const planner::Plan plan = job_pool::planner_for(tables).plan(spec);
    spec.attached = attached;
    Chain chain;
    chain.spec = share(spec);
    Holding& holding = chain.grants.emplace_back();
    holding.grant = std::get<job_pool::Grants>(plan).front();
    holding.spec = chain.spec;
    tables.chains.push_back(std::make_shared<const Chain>(std::move(chain)));
  }

  bool is_taken() { return std::holds_alternative<SetPlant>(admission::change_plant(tables, next)); }

  Tables tables = genesis(std::make_shared<const Plant>(two_cables()), 1, true);
  Layout next = two_cables();
};

TEST_F(DeviceHome, ItIsNotTakenFromTheAgentThatHasItsProgram) {
  add_chain(true);
  ASSERT_FALSE(is_taken());
  EXPECT_THAT(std::get<RefusalPtr>(admission::change_plant(tables, next))->message,
              ::testing::HasSubstr("cam would leave the agent of first"));
  EXPECT_FALSE(admission::moves_for_plant(tables, next));
}

TEST_F(DeviceHome, ItMayChangeSwitchesWithinOneAgent) {
  add_chain(true);
  tables.addresses.edit(kFirstSwitch) = "one:1";
  EXPECT_TRUE(is_taken());
}

TEST_F(DeviceHome, ASimulatedOneMayChangeAgentsOnlyAsAnInterruption) {
  add_chain(false);
  EXPECT_FALSE(is_taken());
  EXPECT_FALSE(admission::moves_for_plant(tables, next));
  EXPECT_TRUE(std::holds_alternative<SetPlant>(admission::change_plant(tables, next, true)));
}

class DrainedHome : public RepairTest {
 protected:
  DrainedHome() {
    Tables tables = genesis(std::make_shared<const Plant>(two_cables()), 1, true);
    tables.programs = std::make_shared<const AttachedPrograms>();
    std::destroy_at(&leader);
    ledger = Ledger(std::move(tables));
    std::construct_at(&leader, ledger, 2);
  }

  void set(Mode mode) { leader.apply({SetMode{{node_part(kFirstSwitch)}, mode}}); }
  bool is_admitted(Decide asked) {
    planner::Planner planner = job_pool::planner_for(ledger.tables());
    admission::Request request{std::move(asked)};
    read_ledger(ledger, request);
    job_pool::Progress progress;
    plan_request(planner, request, progress);
    const Outcome outcome = leader.apply({std::move(request.decide)});
    return !outcome.again && !outcome.refusal;
  }
  void live_for(Micros time) {
    for (; time > 0; time -= 50 * kMillisecond) {
      leader.mend();
      leader.pass(50 * kMillisecond);
    }
  }
};

TEST_F(DrainedHome, AnAbortBringsBackTheChainThatWasThere) {
  Spec tried = chain_spec("tried", 2'000);
  tried.attached = true;
  tried.stages[0].program = "find";
  leader.apply({SetHealth{.programs = {{kCamera, ProgramRole::source, "tried", 1},
                                       {kPlc, ProgramRole::sink, "tried", 1},
                                       {kEdgeA, ProgramRole::stage, "find", 2}}}});
  ASSERT_TRUE(is_admitted({{Put{share(tried)}}}));
  start("tried");
  run_on(kEdgeC, "old", 5);
  set(Mode::draining);
  tried.stages[0].wcet_us = 3'000;
  ASSERT_TRUE(is_admitted({.steps = {Retire{"old"}, Put{share(tried)}}, .changeover = true}));
  const GrantId grant = std::ranges::max(ledger.find("tried")->grants, {}, &Holding::id).id;
  leader.apply({Started{"tried", grant, ledger.tables().time_us}});
  leader.apply({Checked{"tried", grant, {Check::stage}, Finding::failed, "it is broken"}});
  start("old");
  EXPECT_EQ(state("old"), State::running);
  EXPECT_FALSE(is_admitted({{Put{share(chain_spec("new", 1'000))}}}));
}

TEST_F(DrainedHome, ATimedPutCanBeSentAgain) {
  Spec elsewhere = chain_spec("c");
  elsewhere.source = kPlc;
  ASSERT_TRUE(is_admitted({{Put{share(elsewhere)}}}));
  start("c");
  const Decide timed{.steps = {Put{share(chain_spec("c"))}}, .changeover = true, .at = Instant{60 * kSecond, kSecond}};
  ASSERT_TRUE(is_admitted(timed));
  set(Mode::draining);
  EXPECT_TRUE(is_admitted(timed));
}

TEST_F(DrainedHome, ARevokedChainIsReadmittedOnlyOnceItIsOpen) {
  for (const bool grooms : {false, true}) {
    leader.grooms = grooms;
    Spec spec = chain_spec("c");
    spec.readmit = true;
    spec.stages[0].on = {kEdgeA};
    ASSERT_TRUE(is_admitted({{Put{share(spec)}}}));
    start("c");
    judge_and_mend(kEdgeA, Condition::failed, ledger.tables().time_us);
    ASSERT_EQ(state("c"), State::revoked);
    set(Mode::draining);
    judge(kEdgeA, Condition::healthy);
    live_for(15 * kSecond);
    EXPECT_EQ(state("c"), State::revoked) << grooms;
    set(Mode::open);
    live_for(2 * kSecond);
    EXPECT_EQ(state("c"), State::admitted) << grooms;
  }
}

}  // namespace
}  // namespace hollowmere::repair
