// Failures that hit more chains than one round takes.

#include <fmt/core.h>
#include <set>

#include "repair/what_if.h"
#include "works.h"

namespace hollowmere::repair {
namespace {

constexpr Sizes kLarge{.large_above = 16, .large_round = 64, .huge_above = SIZE_MAX};
constexpr Sizes kHuge{.large_above = 16, .large_round = 64, .huge_above = 64};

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
    for (const PartIndex part : silenced_by(ledger.plant(), broken()))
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

  std::set<std::string> revoked_by_all_verdicts(std::uint32_t threads, Sizes sizes) {
    ledger = Ledger(works().copy());
    Leader leader(ledger, threads, sizes);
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
};

TEST_F(LargeFailure, TheNextRoundIsPlannedWhileOneIsCommittedAndFitsBesideIt) {
  Leader leader(ledger, 4, kLarge);
  judge(leader, Condition::down);
  ASSERT_TRUE(leader.plan(true));
  const std::size_t jobs = leader.jobs;
  leader.commit();
  leader.workers_rest = true;
  ASSERT_TRUE(leader.plan());
  EXPECT_EQ(leader.jobs, jobs);
  const Repair second = leader.proposed();
  leader.commit();
  for (const Repair::Item& item : second.items)
    EXPECT_EQ(std::ranges::count(ledger.find(item.id)->grants, item.grants.front(), &Holding::grant), 1) << item.id;
}

TEST_F(LargeFailure, ARoundIsPlannedAgainIfTheLedgerHasNotTakenAllOfTheOneBefore) {
  Leader leader(ledger, 4, kLarge);
  judge(leader, Condition::down);
  ASSERT_TRUE(leader.plan(true));
  leader.apply({Decide{.steps = {Retire{leader.proposed().items.front().id}}}});
  leader.commit();
  leader.workers_rest = true;
  EXPECT_FALSE(leader.plan());
  leader.workers_rest = false;
  EXPECT_TRUE(leader.plan());
}

TEST_F(LargeFailure, RevokesTheSameWhateverTheThreadsAndHardlyMoreThanAnUnhurriedSolve) {
  const auto count_from = [&](int priority, const auto& ids) {
    return std::ranges::count_if(ids, [&](const auto& id) { return ledger.find(id)->spec->priority >= priority; });
  };
  std::vector<std::string> foretold;
  for (const Forecast::Loss& loss : what_if(works().tables(), broken(), false).lost)
    foretold.push_back(loss.chain->id());
  ASSERT_GT(foretold.size(), 300U);
  for (const Sizes& sizes : {kLarge, kHuge}) {
    const std::set<std::string> revoked = revoked_by_all_verdicts(4, sizes);
    EXPECT_EQ(revoked, revoked_by_all_verdicts(1, sizes));
    for (int priority = 0; priority <= 9; ++priority)
      EXPECT_LE(count_from(priority, revoked), count_from(priority, foretold) + std::ssize(foretold) / 50) << priority;
  }
}

// On a busy plant some room opens during every round, so they would be planned again until the time is up.
TEST_F(LargeFailure, OnlyInAHugeOneDoRevocationsStandThoughAChainHasRetiredMeanwhile) {
  for (const Sizes& sizes : {kLarge, kHuge}) {
    ledger = Ledger(works().copy());
    Leader leader(ledger, 4, sizes);
    judge(leader, Condition::failed);
    const auto revokes = [](const Repair::Item& item) { return item.revocation.has_value(); };
    while (leader.plan(true) && std::ranges::none_of(leader.proposed().items, revokes)) leader.commit();
    ASSERT_TRUE(leader.plan());
    retire_one_that_runs(leader);
    leader.commit();
    EXPECT_EQ(in_state(State::revoked).empty(), sizes.huge_above == SIZE_MAX);
  }
}

TEST_F(LargeFailure, InAHugeOneASecondTryComesBeforeTheFirstOfALowerPriority) {
  Leader leader(ledger, 4, kHuge);
  const auto priority_of = [&](const std::string& id) -> int { return ledger.find(id)->spec->priority; };
  const auto highest_that_is_out = [&] {
    int highest = -1;
    for (const std::string& id : in_state(State::displaced)) {
      if (need_of(ledger.tables(), *ledger.find(id))) highest = std::max(highest, priority_of(id));
    }
    return highest;
  };
  judge(leader, Condition::suspect);
  while (leader.plan(true) && priority_of(leader.proposed().items.front().id) >= highest_that_is_out()) leader.commit();
  ASSERT_TRUE(leader.plan());
  const int refused = highest_that_is_out();
  for (const std::string& id : in_state(State::running)) leader.apply({Decide{.steps = {Retire{id}}}});
  leader.pass(250 * kMillisecond);
  judge(leader, Condition::down);
  for (int under_way = 0; under_way < 2 && leader.plan(true); ++under_way) leader.commit();

  std::vector<int> rounds;
  for (; leader.plan(true); leader.commit()) rounds.push_back(priority_of(leader.proposed().items.front().id));
  ASSERT_GT(rounds.size(), 2U);
  EXPECT_LT(rounds.back(), refused);
  EXPECT_TRUE(std::ranges::is_sorted(rounds, std::greater())) << ::testing::PrintToString(rounds);
}

TEST_F(LargeFailure, AHugeOneExplainsItsRevocationsOnlyWhenNoChainIsOut) {
  Leader leader(ledger, 4, {.large_above = 4, .large_round = 16, .huge_above = 64});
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
