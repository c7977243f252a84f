#include <gmock/gmock.h>
#include <map>

#include "health/judge_deaths.h"
#include "job_pool/mirror.h"
#include "ledger/failures/programs.h"
#include "support/small_plant.h"

namespace hollowmere::health {
namespace {

using namespace hollowmere::testing;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

// Three nodes have the program "find", and a leader hears of its deaths.
class Deaths : public ::testing::Test {
 protected:
  Deaths() {
    tables.programs = std::make_shared<const AttachedPrograms>();
    for (const NodeIndex node : {kEdgeA, kEdgeB, kEdgeC}) told[node] = {node, ProgramRole::stage, "find", 1};
    rule();
  }

  static Spec attached(const std::string& id) {
    Spec spec = chain_spec(id, 1'000);
    spec.attached = true;
    spec.stages[0].program = "find";
    spec.stages[0].batch_us = {1'000, 1'100, 1'200, 1'300};
    return spec;
  }
  GrantPtr plan(const Spec& spec) const {
    return std::get<std::vector<GrantPtr>>(job_pool::planner_for(tables).plan(spec)).front();
  }
  void run_on(NodeIndex node, const std::string& id, bool is_failing = false) {
    Spec spec = attached(id);
    spec.stages[0].on = {node};
    Chain chain;
    chain.spec = std::make_shared<const Spec>(id == "pinned" ? spec : attached(id));
    chain.grants.emplace_back().grant = plan(spec);
    chain.is_failing = is_failing;
    tables.chains.push_back(std::make_shared<const Chain>(std::move(chain)));
  }
  void await_readmission(const std::string& id, NodeIndex cause) {
    Spec spec = attached(id);
    spec.readmit = true;
    Chain chain;
    std::tie(chain.spec, chain.state) = std::pair(std::make_shared<const Spec>(spec), State::revoked);
    chain.trouble = std::make_shared<const Refusal>(Refusal{.reason = Reason::path_failed, .part = node_part(cause)});
    tables.chains.push_back(std::make_shared<const Chain>(std::move(chain)));
  }
  void die(NodeIndex node, const std::vector<std::string>& in_hand, bool had_answered) {
    now += kSecond;
    told[node].processes = 0;
    for (const std::string& id : in_hand) {
      told[node].deaths.push_back({.chain = chain_key(id),
                                   .node = node,
                                   .at_us = now,
                                   .is_alone = in_hand.size() == 1,
                                   .had_answered = had_answered});
    }
    rule();
  }
  void restart(NodeIndex node) {
    told[node].processes = 1;
    rule();
  }
  void let_agents_forget() {
    now += 31 * kSecond;
    for (auto& [node, program] : told) program.deaths.clear();
    rule();
  }
  // Returns how many verdicts on suspects there were.
  std::size_t rule() {
    const std::vector programs{told[kEdgeA], told[kEdgeB], told[kEdgeC]};
    evidence.hear(*tables.plant, 1, {now, now, {{kEdgeA, kEdgeB, kEdgeC}, {}, programs}}, plant_time(now));
    const std::vector<Suspect> news = judge_deaths(tables, evidence, programs, plant_time(now));
    tables.programs = ledger::with_programs(tables, programs, news);
    return news.size();
  }
  [[nodiscard]] std::vector<NodeIndex> barred(const std::string& id) const {
    const Suspect* suspect = tables.programs->suspect(key_of_name("find"), chain_key(id));
    return suspect != nullptr ? suspect->barred : std::vector<NodeIndex>();
  }

  ledger::Tables tables = ledger::genesis(small_plant(), 1, true);
  Evidence evidence;
  std::map<NodeIndex, AttachedProgram> told;
  Micros now = 10 * kSecond;
};

TEST_F(Deaths, OneBarsOnlyALastCopyThatOthersUse) {
  run_on(kEdgeB, "other");
  die(kEdgeA, {"c"}, true);
  EXPECT_THAT(barred("c"), IsEmpty());
  die(kEdgeC, {}, false);
  EXPECT_THAT(barred("c"), ElementsAre(kEdgeB));
  EXPECT_EQ(rule(), 0);
  let_agents_forget();
  EXPECT_THAT(tables.programs->suspects, IsEmpty());
}

TEST_F(Deaths, ASecondOnTheFirstFrameBarsEveryCopyThatOthersUse) {
  run_on(kEdgeC, "other");
  die(kEdgeA, {"c"}, true);
  restart(kEdgeA);
  die(kEdgeB, {"c"}, false);
  EXPECT_THAT(barred("c"), ElementsAre(kEdgeC));
}

TEST_F(Deaths, FramesThatKillOnlyNowAndThenAreBlamedAtTheThird) {
  run_on(kEdgeC, "other");
  for (const NodeIndex node : {kEdgeA, kEdgeB, kEdgeC}) {
    EXPECT_THAT(barred("c"), IsEmpty());
    die(node, {"c"}, true);
    restart(node);
  }
  EXPECT_THAT(barred("c"), ElementsAre(kEdgeC));
}

TEST_F(Deaths, TheyAreRememberedWhileTheChainHasNoResults) {
  run_on(kEdgeA, "c", true);
  run_on(kEdgeC, "other");
  die(kEdgeA, {"c"}, true);
  die(kEdgeB, {"c"}, false);
  let_agents_forget();
  EXPECT_THAT(barred("c"), ElementsAre(kEdgeC));
}

TEST_F(Deaths, TheChainsOfABatchGetNoSeatsUntilOneOfThemHasKilledByItself) {
  ASSERT_FALSE(plan(attached("mate"))->seats.empty());
  die(kEdgeA, {"c", "mate"}, true);
  EXPECT_TRUE(plan(attached("mate"))->seats.empty());
  die(kEdgeB, {"c"}, false);
  EXPECT_FALSE(plan(attached("mate"))->seats.empty());
  EXPECT_TRUE(plan(attached("c"))->seats.empty());
}

// N1613
TEST_F(Deaths, OneBarsTheLastCopyThatTheChainsOfTheDeadOneAreAboutToNeed) {
  for (const char* id : {"c", "other"}) run_on(kEdgeA, id);
  die(kEdgeC, {}, false);
  die(kEdgeA, {"c"}, true);
  EXPECT_THAT(barred("c"), ElementsAre(kEdgeB));
}

TEST_F(Deaths, TheLastCopyIsNotKeptForOtherSuspectsOrForChainsThatCannotGoThere) {
  for (const char* id : {"c", "mate", "pinned"}) run_on(kEdgeA, id);
  die(kEdgeC, {}, false);
  die(kEdgeA, {"c", "mate"}, true);
  for (const char* id : {"c", "mate"}) EXPECT_THAT(barred(id), IsEmpty());
}

// N1783
TEST_F(Deaths, ACopyThatTakesNoChainIsNotAmongThoseThatAreLeft) {
  run_on(kEdgeB, "other");
  die(kEdgeA, {"c"}, true);
  for (const PartIndex part : {node_part(kEdgeC), link_part(link_to(kEdgeC))}) {
    for (const Health health : {Health{.condition = Condition::failed}, Health{.mode = Mode::draining}}) {
      tables.set_health(part, health);
      rule();
      EXPECT_THAT(barred("c"), ElementsAre(kEdgeB));
      tables.set_health(part, {});
      rule();
      EXPECT_THAT(barred("c"), IsEmpty());
    }
  }
}

// N1783
TEST_F(Deaths, NorIsOneOnWhichNoOtherChainMayRun) {
  run_on(kEdgeB, "pinned");
  die(kEdgeA, {"c"}, true);
  EXPECT_THAT(barred("c"), ElementsAre(kEdgeB));
}

// N2144. The first of its two processes has been given up, and the second is about to be.
TEST_F(Deaths, ACopyOnWhichTheSuspectStillRunsIsNotLeftToTheOthers) {
  told[kEdgeC].processes = 0;
  run_on(kEdgeA, "c");
  run_on(kEdgeB, "sound");
  die(kEdgeA, {"c"}, true);
  restart(kEdgeA);
  EXPECT_THAT(barred("c"), ElementsAre(kEdgeB));
  // No further process has died, so the chain may leave a copy that only fails.
  now += 1'300 * kMillisecond;
  rule();
  EXPECT_THAT(barred("c"), IsEmpty());
}

// N2144. It would otherwise get a fallback there.
TEST_F(Deaths, NorIsOneToWhichItHasMoved) {
  run_on(kEdgeB, "c");
  run_on(kEdgeC, "sound");
  die(kEdgeA, {"c"}, true);
  EXPECT_THAT(barred("c"), ElementsAre(kEdgeC));
}

// N2140
TEST_F(Deaths, TheOnlyCopyIsKeptForAChainThatAwaitsReadmission) {
  for (const NodeIndex node : {kEdgeB, kEdgeC}) told[node].processes = 0;
  await_readmission("sound", kEdgeA);
  die(kEdgeA, {"c"}, true);
  restart(kEdgeA);
  EXPECT_THAT(barred("c"), IsEmpty());
  die(kEdgeA, {"c"}, true);
  restart(kEdgeA);
  EXPECT_THAT(barred("c"), ElementsAre(kEdgeA));
}

// N2147
TEST_F(Deaths, ButNotForOneThatWasRevokedForSomethingElse) {
  told[kEdgeC].processes = 0;
  await_readmission("off", kCamera);
  die(kEdgeA, {"c"}, true);
  EXPECT_THAT(barred("c"), IsEmpty());
}

}  // namespace
}  // namespace hollowmere::health
