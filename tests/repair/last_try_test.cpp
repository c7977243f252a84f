// The search is a heuristic, and can miss a place if it is given more room.

#include "fixture.h"
#include "repair/round.h"

namespace hollowmere::repair {
namespace {

// "c3" has lost kEdgeA. The search finds it a place beside the three others, but none without "c0".
class LastTry : public RepairTest {
 protected:
  void SetUp() override {
    admit("c0", 5'000, 9'000, 60'000, {kEdgeA});
    admit("c1", 5'000, 17'000, 60'000, {kEdgeA});
    admit("c2", 1'000, 22'000, 330'000, {kEdgeA});
    admit("c3", 5'000, 11'000, 200'000, {kEdgeB, kEdgeC});
    leader.apply({SetHealth{{{node_part(kEdgeA), Condition::failed}}}});
    planner::Planner planner = job_pool::planner_for(ledger.tables());
    const auto has_place = [&] {
      return !std::holds_alternative<Refusal>(
          planner.plan(*ledger.find("c3")->spec, {.alone = true, .explain = false}));
    };
    ASSERT_TRUE(has_place());
    planner.release(*ledger.find("c0")->grants.at(0).grant);
    ASSERT_FALSE(has_place()) << "the search has changed, so these tests need another plant";
  }

  void admit(const std::string& id, std::int32_t wcet_us, std::int32_t deadline_us, std::int32_t bytes,
             const std::vector<NodeIndex>& closed) {
    Spec spec = chain_spec(id, wcet_us);
    spec.deadline_us = deadline_us;
    spec.bytes = bytes;
    spec.priority = id == "c0" ? 0 : 5;
    planner::Planner planner = job_pool::planner_for(ledger.tables());
    for (const NodeIndex edge : closed) planner.set_open(node_part(edge), false);
    const Put put{.spec = share(spec), .grants = std::get<job_pool::Grants>(planner.plan(spec))};
    ASSERT_EQ(leader.apply({Decide{.steps = {put}, .plant_version = 1}}).statuses.size(), 1U);
  }

  State after_its_round(bool explains) {
    const ChainPtr chain = ledger.find("c3");
    const ChainPtr victim = ledger.find("c0");
    Round round(
        ledger.tables(), {Task{chain, need_of(ledger.tables(), *chain).value()}},
        {.kind = Round::Kind::sifted_solve, .explains = explains, .hit = {{victim, {victim->grants.at(0).id}}}});
    planner::Planner planner = job_pool::planner_for(ledger.tables());
    job_pool::Progress progress;
    job_pool::Workspace workspace{planner, ledger.view(), progress};
    round.plan(workspace);
    leader.apply({round.take_command()});
    return state("c3");
  }
};

TEST_F(LastTry, GivesAChainThePlaceThatTheSearchForItsReasonFinds) {
  EXPECT_EQ(after_its_round(true), State::admitted);
}

// With more than 16 on their last try, a round does not look for reasons.
TEST_F(LastTry, AlsoAmongManyChains) { EXPECT_EQ(after_its_round(false), State::admitted); }

}  // namespace
}  // namespace hollowmere::repair
