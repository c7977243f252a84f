// A check that fails while a chain is planned or decided harms that chain alone. The faults are planted at safe points,
// so they strike in the middle of the work, and leave the planner or the decider half changed.

#include "base/containment.h"

#include <gmock/gmock.h>

#include "admission/booking.h"
#include "controller/lone_controller.h"
#include "repair/trial.h"

namespace hollowmere::controller {
namespace {

using namespace hollowmere::testing;
using ::testing::HasSubstr;

class Containment : public ::testing::Test, public LoneController {
 protected:
  Containment() {
    set_containment(true);
    pass(10 * kMillisecond);
  }
  ~Containment() override { set_containment(false); }

  static Write put(const std::string& id) {
    return {{ledger::Decide{{ledger::Put{share(chain_spec(id, 1'000))}}}, ledger::make_claim("key of " + id, id)}};
  }
  static bool is_internal_error(const Reply& reply) {
    return reply.refusal && reply.refusal->field == "internal_error";
  }

  void expect_report(std::string_view work) {
    pass(100 * kMillisecond);
    const Cluster& cluster = *answer_to(ReadCluster{}).cluster;
    EXPECT_EQ(cluster.counters.failed_checks, failed_before + struck);
    EXPECT_THAT(cluster.members.at(0).failed_check, HasSubstr(std::string(work) + ", at chain bad"));
  }

  // As another leader has decided them.
  void commit_all(const std::vector<ledger::Command>& commands) {
    ledger::Decider earlier(ledger::decode_tables(ledger::encode_tables(ledger().tables())), ledger::kRemembered);
    commit(encode_entry(decide(earlier, {ledger().tables().time_us, {{2, ++entries, commands}}})));
  }

  static ledger::Put put_on(NodeIndex edge, const std::string& id, std::int32_t slot) {
    Grant grant = *grant_on(edge, 1);
    for (Hop& hop : std::span(grant.hops).subspan(2)) hop.runs.front().first += slot;
    Spec spec = chain_spec(id, 1'000);
    spec.priority += edge == kEdgeA ? 0 : 1;
    return {.spec = share(spec), .grants = {std::make_shared<const Grant>(grant)}};
  }

  // Three chains run on one edge node.
  void start_three() {
    std::vector<ledger::Command> commands;
    GrantId grant_id = ledger().tables().next_grant;
    for (std::int32_t slot = 0; const std::string id : {"a", "bad", "c"}) {
      commands.push_back({ledger::Decide{.steps = {put_on(kEdgeA, id, slot++)}, .plant_version = 1}});
      commands.push_back({ledger::Started{id, grant_id++, 10'000}});
    }
    commit_all(commands);
  }

  [[nodiscard]] ledger::Command verdict_on_their_node(Condition condition) const {
    return {ledger::SetHealth{{{node_part(kEdgeA), condition, ledger().tables().time_us}}}};
  }

  void fail_their_node() {
    start_three();
    commit_all({verdict_on_their_node(Condition::failed)});
    ASSERT_EQ(ledger().find("bad")->state, State::displaced);
    pass(200 * kMillisecond);
  }

  void expect_revoked_for_the_fault() {
    ASSERT_EQ(ledger().find("bad")->state, State::revoked);
    EXPECT_THAT((*ledger().find("bad")->trouble)->message, HasSubstr("a fault in the controller"));
    EXPECT_TRUE(ledger().find("bad")->grants.empty());
    EXPECT_NO_THROW(ledger::Ledger(ledger::decode_tables(ledger::encode_tables(ledger().tables()))));
  }

  void expect_the_others_repaired() {
    for (const char* id : {"a", "c"}) {
      ASSERT_FALSE(ledger().find(id)->grants.empty()) << id;
      EXPECT_NE(edge_of(ledger().find(id)->grants.back()), kEdgeA) << id;
    }
  }

  std::optional<Thread> faulty;
  std::uint64_t struck = 0;
  std::uint64_t entries = 0;
  const std::uint64_t failed_before = failed_checks().count;
  Supervisor planted{[this](std::string_view chain) {
    const bool strikes = chain == "bad" && faulty == thread;
    struck += strikes ? 1 : 0;
    CHECK(!strikes);
  }};
};

TEST_F(Containment, AFaultInPlanningFailsOnlyItsRequest) {
  faulty = Thread::planner;
  const std::array asked{ask(put("before")), ask(put("bad")), ask(put("after"))};
  pass(20 * kMillisecond);
  EXPECT_EQ(replies.at(asked[0]).refusal, nullptr);
  EXPECT_TRUE(is_internal_error(replies.at(asked[1])));
  EXPECT_EQ(replies.at(asked[2]).refusal, nullptr);
  expect_report("planning");
  faulty.reset();
  EXPECT_EQ(answer_to(put("bad")).refusal, nullptr);
}

TEST_F(Containment, AFaultInDecidingKeepsTheEntriesBeforeAndAfterItAndLeavesTheKeyUnused) {
  faulty = Thread::decider;
  is_decider_held = is_log_held = true;
  Write changeover = put("bad");
  auto& steps = std::get<ledger::Decide>(changeover.command.action).steps;
  steps.insert(steps.begin(), ledger::Put{share(chain_spec("also", 1'000))});
  std::vector<RequestId> asked;
  for (const Write& write : {put("before"), changeover, put("after")}) {
    asked.push_back(ask(write));
    pass(5 * kMillisecond);
  }
  is_decider_held = false;
  asked.push_back(ask(put("meanwhile")));
  pass(5 * kMillisecond);
  is_log_held = false;
  pass(20 * kMillisecond);
  for (const RequestId id : asked) EXPECT_EQ(replies.at(id).refusal != nullptr, id == asked[1]);
  EXPECT_TRUE(is_internal_error(replies.at(asked[1])));
  EXPECT_EQ(ledger().find("also"), nullptr);
  EXPECT_EQ(ledger().tables().sorted_chains().size(), 3);
  expect_report("deciding");
  faulty.reset();
  const Reply& retry = answer_to(changeover);
  EXPECT_TRUE(!retry.refusal && !retry.repeated);
}

TEST_F(Containment, AChainWhoseRepairCannotBePlannedIsRevokedWithThatReason) {
  faulty = Thread::planner;
  fail_their_node();
  expect_the_others_repaired();
  ASSERT_EQ(ledger().find("bad")->state, State::revoked);
  EXPECT_THAT((*ledger().find("bad")->trouble)->message, HasSubstr("a fault in the controller"));
  EXPECT_EQ(struck, 2);
  expect_report("planning");
}

TEST_F(Containment, N1770ARepairThatCannotBeDecidedHoldsUpNoOther) {
  faulty = Thread::decider;
  fail_their_node();
  expect_the_others_repaired();
  expect_revoked_for_the_fault();
  pass(2 * kSecond);
  EXPECT_EQ(struck, 1);
  expect_report("deciding");
}

TEST_F(Containment, N1770AVerdictStandsForTheOtherChains) {
  start_three();
  faulty = Thread::decider;
  EXPECT_EQ(answer_to(Write{verdict_on_their_node(Condition::failed)}).refusal, nullptr);
  pass(200 * kMillisecond);
  expect_the_others_repaired();
  expect_revoked_for_the_fault();
  EXPECT_EQ(struck, 1);
}

TEST_F(Containment, N1770AVerdictLeavesAFaultyChainAloneWhileItsPathWorks) {
  start_three();
  const ChainPtr before = ledger().find("bad");
  faulty = Thread::decider;
  EXPECT_EQ(answer_to(Write{verdict_on_their_node(Condition::held)}).refusal, nullptr);
  EXPECT_EQ(ledger().tables().health[node_part(kEdgeA)].condition, Condition::held);
  EXPECT_EQ(ledger().find("bad"), before);
}

// No agent is heard here, so after a moment a verdict says that. It costs the second failure in these tests.
TEST_F(Containment, N1770ADrainThatCannotBeDecidedRests) {
  start_three();
  commit_all({{ledger::SetMode{{node_part(kEdgeA)}, Mode::draining}}});
  faulty = Thread::decider;
  pass(100 * kMillisecond);
  EXPECT_EQ(struck, 1);
  for (const char* id : {"a", "c"}) EXPECT_EQ(ledger().find(id)->grants.size(), 2) << id;
  pass(5 * kSecond);
  EXPECT_EQ(struck, 2);
  EXPECT_EQ(ledger().find("bad")->state, State::running);
}

TEST_F(Containment, N1770ARepeatedReportFailsOnlyOnceAndCountsAfterTheRest) {
  ASSERT_EQ(answer_to(put("bad")).refusal, nullptr);
  faulty = Thread::decider;
  const Write report{{ledger::Started{"bad", ledger().find("bad")->grants.front().id, 10'000}}};
  for (int repeat = 0; repeat < 10; ++repeat) answer_to(report);
  EXPECT_EQ(struck, 1);
  faulty.reset();
  pass(ledger::kRestAfterFault);
  answer_to(report);
  EXPECT_EQ(ledger().find("bad")->grants.front().phase, Phase::active);
}

TEST_F(Containment, N1770ADrainedGrantIsFreedAndItsChainRunsOn) {
  start_three();
  const GrantId next = ledger().tables().next_grant;
  const ledger::Move move{"bad", ledger().find("bad")->revision, put_on(kEdgeB, "bad", 0).grants};
  commit_all({{ledger::Decide{.plant_version = 1, .moves = {move}}}, {ledger::Started{"bad", next, 10'000}}});
  ASSERT_EQ(ledger().find("bad")->grants.back().phase, Phase::draining);
  faulty = Thread::decider;
  pass(200 * kMillisecond);
  EXPECT_EQ(struck, 1);
  EXPECT_EQ(ledger().find("bad")->state, State::running);
  ASSERT_EQ(ledger().find("bad")->grants.size(), 1);
  EXPECT_EQ(ledger().find("bad")->grants.front().id, next);
  EXPECT_EQ(answer_to(put("after")).refusal, nullptr);
}

TEST_F(Containment, N1770ATimedChangeIsMadeWithoutItsFaultyChainAndSaysSo) {
  start_three();
  const Micros at_us = ledger().tables().time_us / kSecond * kSecond + 4 * kSecond;
  const GrantId next = ledger().tables().next_grant;
  const ledger::Decide timed{.steps = {put_on(kEdgeB, "a", 0), put_on(kEdgeB, "bad", 1)},
                             .changeover = true,
                             .plant_version = 1,
                             .at = Instant{at_us, at_us}};
  commit_all({{timed}, {ledger::Started{"a", next, at_us}}, {ledger::Started{"bad", next + 1, at_us}}});
  const ChangeId id = ledger().find("a")->change_id();
  ASSERT_EQ(ledger().find_change(id)->state, ChangeState::armed);
  faulty = Thread::decider;
  pass(5 * kSecond);
  expect_revoked_for_the_fault();
  EXPECT_EQ(ledger().find("a")->spec->priority, 6);
  commit_all({{ledger::Commit{id}}});
  EXPECT_EQ(ledger().find_change(id)->state, ChangeState::committed);
  EXPECT_THAT(ledger().find_change(id)->left, ::testing::ElementsAre("bad"));
  EXPECT_EQ(ledger().find("c")->state, State::running);
}

// A fault that so many chains share is no reason to stop their lines.
TEST_F(Containment, N1770AFaultInTheTimedStepsOfAllChainsRevokesNone) {
  const Micros at_us = ledger().tables().time_us / kSecond * kSecond + 4 * kSecond;
  ledger::Decide timed{.changeover = true, .plant_version = 1, .at = Instant{at_us, at_us}};
  for (std::int32_t slot = 0; slot < 12; ++slot)
    timed.steps.emplace_back(put_on(slot % 2 == 0 ? kEdgeA : kEdgeB, std::to_string(slot), slot / 2));
  commit_all({{timed}});
  const ChangeId id = ledger().find("0")->change_id();
  {
    const Supervisor everywhere([&](std::string_view chain) { CHECK(thread != Thread::decider || chain.empty()); });
    pass(5 * kSecond);
    EXPECT_EQ(answer_to(Write{{ledger::SetMode{{node_part(kEdgeC)}, Mode::cordoned}}}).refusal, nullptr);
    for (const ChainPtr& chain : ledger().tables().sorted_chains()) EXPECT_EQ(chain->state, State::admitted);
  }
  pass(15 * kSecond);
  EXPECT_FALSE(ledger().find_change(id)->is_open());
}

TEST_F(Containment, ACheckThatFailsInADestructorEndsTheWorkAtItsNextSafePoint) {
  struct Booking {
    ~Booking() {
      clean_up([] { CHECK(false); });
    }
  };
  bool has_gone_on = false;
  EXPECT_TRUE(contain("a test", [&] {
    const Booking outer;
    { const Booking inner; }
    safe_point();
    has_gone_on = true;
  }));
  EXPECT_FALSE(has_gone_on);
}

TEST_F(Containment, N1906WorkThatIsGivenUpWhileItBooksFailsNoCheck) {
  planner::Planner planner(small_plant());
  const GrantPtr grant = admission::try_plan(planner, chain_spec("c", 1'000)).at(0);
  EXPECT_FALSE(contain("a test", [&] {
    const Supervisor gives_up([](std::string_view /*chain*/) { throw std::range_error("its client has gone"); });
    EXPECT_THROW(repair::Trial(planner).book(grant), std::range_error);
  }));
  EXPECT_FALSE(planner.is_booked(*grant));
}

TEST_F(Containment, ACheckOutsideStillStopsTheProcess) { EXPECT_DEATH(CHECK(false), "check failed"); }

}  // namespace
}  // namespace hollowmere::controller
