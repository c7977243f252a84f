// Failures that hit a crowd of chains.

#include <fmt/core.h>
#include <map>
#include <set>
#include <thread>

#include "repair/what_if.h"
#include "works.h"

namespace hollowmere::repair {
namespace {

constexpr Sizes kNoPass{.few = SIZE_MAX};

// Three of the eight areas of a nearly full steelworks lose their edge nodes.
class LargeFailure : public ::testing::Test {
 protected:
  static const Works& works() {
    static const Works works(3'200, 320);
    return works;
  }

  static std::vector<PartIndex> broken() {
    std::vector<PartIndex> parts;
    for (const char* area : {"a2", "a3", "a4"}) {
      for (int edge = 0; edge < 40; ++edge)
        parts.push_back(node_part(works().node(fmt::format("{}-edge{}", area, edge))));
    }
    return parts;
  }

  void judge(Leader& leader, Condition condition) {
    SetHealth set;
    for (const PartIndex part : silenced_by(ledger.plant(), silent))
      set.verdicts.push_back({part, condition, works().tables().time_us});
    leader.apply({set});
  }

  void retire_one_that_runs(Leader& leader) {
    const std::vector<ChainPtr> chains = ledger.tables().sorted_chains();
    leader.apply({Decide{.steps = {Retire{(*std::ranges::find(chains, State::running, &Chain::state))->id()}}}});
    leader.pass(250 * kMillisecond);
  }

  std::set<std::string> in_state(State state) const {
    std::set<std::string> ids;
    for (const ChainPtr& chain : ledger.tables().sorted_chains()) {
      if (chain->state == state) ids.insert(chain->id());
    }
    return ids;
  }

  std::set<std::string> revoked_by_all_verdicts(std::uint32_t threads) {
    ledger = Ledger(works().copy());
    Leader leader(ledger, threads);
    for (const Condition condition : {Condition::suspect, Condition::down, Condition::failed}) {
      judge(leader, condition);
      while (leader.plan(true)) leader.commit();
      for (const ChainPtr& chain : ledger.tables().sorted_chains()) {
        for (const Holding& holding : chain->grants) leader.apply({Started{chain->id(), holding.id, 0}});
      }
    }
    EXPECT_EQ(in_state(State::displaced).size(), 0U);
    return in_state(State::revoked);
  }

  Ledger ledger{works().copy()};
  std::vector<PartIndex> silent = broken();
};

TEST_F(LargeFailure, ThePlacesThatThreadsFindAtOnceFitTogether) {
  Leader leader(ledger, 1);
  judge(leader, Condition::failed);
  std::vector<Task> tasks;
  for (const std::string& id : in_state(State::displaced))
    tasks.push_back({ledger.find(id), need_of(ledger.tables(), *ledger.find(id)).value()});
  std::ranges::stable_sort(tasks, {}, &Task::turn);
  Round round(ledger.tables(), tasks, {.kind = Round::Kind::pass});
  const ledger::View view = ledger.view();
  std::atomic<int> last_ones = 0;
  {
    std::vector<std::jthread> threads(4);
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] {
        planner::Planner planner = job_pool::planner_for(*view);
        job_pool::Progress progress;
        job_pool::Workspace workspace{planner, view, progress};
        last_ones += round.plan(workspace) ? 1 : 0;
      });
    }
  }
  EXPECT_EQ(last_ones, 1);
  const Repair repair = round.take_command();
  ASSERT_GT(repair.items.size(), 100U);
  leader.apply({repair});
  for (const Repair::Item& item : repair.items)
    EXPECT_EQ(std::ranges::count(ledger.find(item.id)->grants, item.grants.front(), &Holding::grant), 1) << item.id;
}

TEST_F(LargeFailure, APlaceThatNeedsOldRoomIsKeptUntilAVerdictFreesThat) {
  silent.clear();
  for (int area = 0; area < 8; ++area) silent.push_back(node_part(works().node(fmt::format("a{}-sw0", area))));
  Leader leader(ledger, 4);
  judge(leader, Condition::suspect);
  std::map<std::string, GrantPtr> not_taken;
  while (leader.plan(true)) {
    const Repair repair = leader.proposed();
    leader.commit();
    for (const Repair::Item& item : repair.items) {
      if (ledger.find(item.id)->grants.size() == 1) not_taken[item.id] = item.grants.front();
    }
  }
  ASSERT_GT(not_taken.size(), 10U);
  judge(leader, Condition::failed);
  while (leader.plan(true) && leader.proposed().items.front().grants.size() == 1 &&
         leader.proposed().items.front().preempts.empty())
    leader.commit();
  for (const auto& [id, grant] : not_taken)
    EXPECT_EQ(std::ranges::count(ledger.find(id)->grants, grant, &Holding::grant), 1) << id;
}

// The planners have had the time for the first two steps of the verdict, and never answer at the last.
TEST_F(LargeFailure, OneEntryRevokesWhateverWasSearchedInVainAfterASecondAndAHalf) {
  Leader leader(ledger, 4);
  for (const Condition condition : {Condition::suspect, Condition::down}) {
    judge(leader, condition);
    while (leader.plan(true)) leader.commit();
  }
  leader.pass(900 * kMillisecond);
  judge(leader, Condition::failed);
  leader.workers_rest = true;
  ASSERT_FALSE(leader.plan());
  leader.pass(590 * kMillisecond);
  ASSERT_FALSE(leader.plan());
  leader.pass(50 * kMillisecond);
  ASSERT_TRUE(leader.plan());
  const std::size_t revocations = leader.proposed().items.size();
  leader.commit();
  EXPECT_GT(revocations, 300U);
  EXPECT_EQ(in_state(State::revoked).size(), revocations);
  // The rest have places that needed the final verdict, or a right to a lower priority's.
  std::set<std::string> waiting = in_state(State::displaced);
  std::erase_if(waiting, [&](const std::string& id) { return !need_of(ledger.tables(), *ledger.find(id)); });
  EXPECT_LT(waiting.size(), revocations / 10);
  leader.workers_rest = false;
  while (leader.plan(true)) leader.commit();
  EXPECT_LT(in_state(State::revoked).size(), revocations + waiting.size());
  for (const std::string& id : in_state(State::displaced))
    EXPECT_FALSE(need_of(ledger.tables(), *ledger.find(id))) << id << " has no grant on its way";
}

TEST_F(LargeFailure, ALeaderThatComesAfterTheTwoSecondsSearchesBeforeItRevokes) {
  const std::size_t usually = revoked_by_all_verdicts(1).size();
  ledger = Ledger(works().copy());
  Leader leader(ledger, 4);
  judge(leader, Condition::failed);
  leader.pass(5 * kSecond);
  while (leader.plan(true)) leader.commit();
  EXPECT_LE(in_state(State::revoked).size(), usually + usually / 20);
}

TEST_F(LargeFailure, RevokesHardlyMoreThanOneStrictSolveAtTheFinalVerdict) {
  const auto count_from = [&](int priority, const auto& ids) {
    return std::ranges::count_if(ids, [&](const auto& id) { return ledger.find(id)->spec->priority >= priority; });
  };
  Leader strict(ledger, 1, kNoPass);
  judge(strict, Condition::failed);
  while (strict.plan(true)) strict.commit();
  const std::set<std::string> least = in_state(State::revoked);
  ASSERT_GT(least.size(), 300U);
  const std::set<std::string> revoked = revoked_by_all_verdicts(4);
  for (int priority = 0; priority <= 9; ++priority)
    EXPECT_LE(count_from(priority, revoked), count_from(priority, least) + std::ssize(least) / 50) << priority;

  std::set<std::string> foretold;
  for (const Forecast::Loss& loss : what_if(works().tables(), broken(), false).lost) foretold.insert(loss.chain->id());
  for (int priority = 0; priority <= 9; ++priority)
    EXPECT_LE(count_from(priority, revoked), count_from(priority, foretold) + std::ssize(foretold) / 50) << priority;
}

// On a busy plant some room opens during every round, so they are planned again until the time is up.
TEST_F(LargeFailure, RevocationsStandOnlyAtTheFixedTimeIfRoomKeepsOpening) {
  Leader leader(ledger, 4);
  judge(leader, Condition::failed);
  const auto revokes = [](const Repair::Item& item) { return item.revocation.has_value(); };
  for (const bool is_time_up : {false, true}) {
    while (leader.plan() && std::ranges::none_of(leader.proposed().items, revokes)) leader.commit();
    ASSERT_TRUE(leader.plan());
    retire_one_that_runs(leader);
    leader.commit();
    EXPECT_EQ(in_state(State::revoked).size() > 300, is_time_up);
    EXPECT_EQ(in_state(State::revoked).empty(), !is_time_up);
    leader.pass(1'300 * kMillisecond);
  }
}

TEST_F(LargeFailure, ACrowdExplainsItsRevocationsOnlyWhenNoChainIsOut) {
  Leader leader(ledger, 4);
  judge(leader, Condition::failed);
  std::size_t revoked = 0;
  std::size_t explained = 0;
  for (; explained == 0 && leader.plan(true); leader.commit()) {
    for (const Repair::Item& item : leader.proposed().items) {
      if (!item.revocation) continue;
      const bool is_out = !ledger.find(item.id)->over();
      EXPECT_EQ((*item.revocation)->message.ends_with("there is no other place"), is_out) << item.id;
      ++(is_out ? revoked : explained);
    }
  }
  EXPECT_GT(revoked, 300U);
  EXPECT_GT(explained, 0U);
}

// Their grants are freed at the verdict, and a search would not fit all of them into that room again.
TEST(FullWorks, ChainsWhoseCamerasComeBackJustAfterTheVerdictGetTheirOwnRoomAgain) {
  const Works works(2'000);
  Ledger ledger(works.copy());
  Leader leader(ledger, 2);
  const std::vector<PartIndex> parts =
      silenced_by(ledger.plant(), {node_part(works.node("a0-c0-sw")), node_part(works.node("a1-c0-sw"))});
  const std::vector<ChainPtr> hit = ledger.chains_on(parts);
  for (const Condition condition : {Condition::suspect, Condition::failed, Condition::healthy}) {
    SetHealth set;
    for (const PartIndex part : parts) set.verdicts.push_back({part, condition, works.tables().time_us});
    leader.apply({set});
  }
  leader.mend();
  ASSERT_GT(hit.size(), 50U);
  for (const ChainPtr& before : hit) {
    const ChainPtr after = ledger.find(before->id());
    ASSERT_EQ(after->grants.size(), 1U) << after->id();
    EXPECT_EQ(after->grants.front().grant->hops, before->grants.front().grant->hops) << after->id();
  }
}

}  // namespace
}  // namespace hollowmere::repair
