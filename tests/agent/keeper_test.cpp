#include "state/keeper.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "model/graph.h"
#include "model/state_names.h"
#include "support/small_plant.h"

namespace hollowmere::carrier {
namespace {

using hollowmere::testing::kEdgeA;
using hollowmere::testing::kEdgeB;
using hollowmere::testing::kPlc;

// The stage has run on edge-a from the first second to the fifth, and on edge-b since the fourth.
protocol::HoldingView holding_with_state() {
  Spec spec = hollowmere::testing::chain_spec("c");
  spec.stages[0].state_bytes = 8;
  return {.id = 7,
          .spec = hollowmere::testing::share(spec),
          .grant = hollowmere::testing::grant_on(kEdgeB),
          .stateful_since_us = kSecond,
          .state_witnesses = {{kPlc, kEdgeA, kSecond, 5 * kSecond}, {kPlc, kEdgeB, 4 * kSecond}}};
}

StageStates child_of(std::uint64_t parent) {
  return {{.key = state_key(holding_with_state(), 0), .name = parent + 1, .parent = parent}};
}

class MemoryShelf final : public Shelf {
 public:
  explicit MemoryShelf(std::string& bytes) : bytes_(bytes) {}
  [[nodiscard]] std::string read() const override { return bytes_; }
  void write(std::string_view bytes) override { bytes_ = bytes; }

 private:
  std::string& bytes_;
};

// It is the twentieth second.
class Keepers : public ::testing::Test {
 protected:
  Keepers() { questions.set_served(true, now); }

  void start_process(Micros changed_us = 10 * kSecond) {
    keeper.emplace(kPlc, std::make_unique<MemoryShelf>(shelf), service, questions);
    keeper->note_grant(holding, changed_us, {now, now});
    wait(0);
  }

  void wait(Micros time) {
    for (const Micros end = now + time; now <= end; now += 10 * kMillisecond) {
      std::vector<protocol::Testimony> claims;
      keeper->inquire({now, now}, claims);
      questions.poll(now, asked);
      if (claims.empty() || !takes_claims) continue;
      holding.state_claims = {{kPlc, claims[0].asked_us}};
      keeper->note_grant(holding, now, {now, now});
    }
  }

  // The state that the witness has last seen is named for that second.
  void hear(NodeIndex witness, int second, Micros remembers_from_us = 0) {
    protocol::Testimony testimony = asked.at(asked.size() - 1);
    testimony.witness = witness;
    testimony.answer = encode(second == 0 ? Recollection() : Recollection{second * kSecond, child_of(second - 1)});
    testimony.remembers_from_us = remembers_from_us;
    questions.hear(testimony, now);
    wait(0);
  }

  protocol::HoldingView holding = holding_with_state();
  Micros now = 20 * kSecond;
  Service service{true, 1};
  bool takes_claims = true;  // the ledger
  Questions questions;
  std::string shelf;
  std::optional<Keeper> keeper;
  std::vector<protocol::Testimony> asked;
};

// Release 0.6.0 has left the shelf while the ledger had no names, so each stage's key is that of its position.
class KeepersOfAnOldShelf : public Keepers {
 protected:
  void list(const std::vector<std::string>& names) {
    Spec spec = *holding_with_state().spec;
    Stage tracker = spec.stages[0];
    Stage join = tracker;
    join.state_bytes = 0;
    tracker.from = {sent_by(spec.source)};
    spec.stages.clear();
    for (const std::string& name : names) {
      join.from.push_back(made_by(spec.stages.size()));
      spec.stages.emplace_back(tracker).name = name;
    }
    spec.stages.push_back(join);
    holding.spec = hollowmere::testing::share(spec);
  }
  void run(const std::vector<std::string>& names) {
    list(names);
    std::ignore = keeper->to_return(holding, now);
  }
  // One for each stage. The first turns leave 10 and 20.
  [[nodiscard]] StageStates made_from(const std::vector<std::uint64_t>& parents) const {
    StageStates states;
    for (const std::uint64_t parent : parents) {
      const std::size_t stage = states.size();
      states.push_back({.key = state_key(holding, stage), .name = parent + 10 * (stage + 1), .parent = parent});
    }
    return states;
  }
  struct OldHead {
    Micros life = 0;
    GrantId newest_grant = 0;
    std::optional<StateNames> places;
    TAGS(life = 2, newest_grant = 3, places = 10);
  };
  void make_first_states() {
    list({"left", "right"});
    StateNames places = states_of(*holding.spec);
    for (const std::size_t stage : {0, 1}) places.states[stage].identity = state_key(holding, stage);
    shelf = encode(OldHead{holding.stateful_since_us, holding.id, places}) + encode(made_from({0, 0}));
    start_process();
    holding.is_candidate = true;
  }
};

TEST_F(KeepersOfAnOldShelf, N1875GiveEachStageItsOwnState) {
  make_first_states();
  run({"right", "left"});
  EXPECT_TRUE(keeper->continues(holding, made_from({20, 10})));
  // The change is then aborted.
  run({"right", "left"});
  holding.is_candidate = false;
  run({"left", "right"});
  EXPECT_TRUE(keeper->continues(holding, made_from({10, 20})));
}

TEST_F(KeepersOfAnOldShelf, N2094KeepAStateThatTheSpecOnTrialLeavesOut) {
  make_first_states();
  run({"right"});
  EXPECT_TRUE(keeper->continues(holding, made_from({20})));
  start_process();
  run({"right"});
  holding.is_candidate = false;
  run({"left", "right"});
  EXPECT_TRUE(keeper->continues(holding, made_from({10, 20})));
}

TEST_F(Keepers, N1752KeepTheOldStateThroughAnyNumberOfTrialsThatSkip) {
  start_process(kSecond);
  keeper->keep(holding, child_of(0), Content::frame);
  for (std::uint64_t trial = 1; trial <= 100; ++trial)
    keeper->keep(holding, {{.key = trial, .name = 1, .since_us = now}}, Content::stage_skip);
  EXPECT_TRUE(keeper->continues(holding, child_of(1)));
}

// The commit of a spec without state drops a witness, which is a break, while the ending's claim is on its way.
TEST_F(Keepers, N1936KnowTheirOwnClaimAfterABreak) {
  start_process(kSecond);
  StageStates states = child_of(0);
  states[0].since_us = 2 * kSecond;
  keeper->keep(holding, states, Content::frame);
  holding.spec = hollowmere::testing::share(hollowmere::testing::chain_spec("c"));
  keeper->keep(holding, {}, Content::frame, now);
  std::vector<protocol::Testimony> claims;
  keeper->inquire({now, now}, claims);
  ASSERT_EQ(claims.size(), 1);
  now += kMillisecond;
  holding.state_witnesses.erase(holding.state_witnesses.begin());
  keeper->note_grant(holding, now, {now, now});
  holding.state_claims = {{kPlc, claims[0].asked_us}};
  keeper->note_grant(holding, now, {now, now});
  EXPECT_FALSE(keeper->has_inquest());
}

TEST_F(Keepers, KeepTheirStatesWhileAGrantToAnotherSinkBringsResults) {
  start_process(kSecond);
  keeper->keep(holding, child_of(0), Content::frame);
  holding.served_grant = holding.id + 1;
  keeper->note_grant(holding, now, {now, now});
  EXPECT_TRUE(keeper->continues(holding, child_of(1)));
}

TEST_F(Keepers, N1556EndAStateOnlyWithAResultOfAnotherProgram) {
  start_process(kSecond);
  keeper->keep(holding, child_of(0), Content::frame);
  keeper->note_told(keeper->untold_reset_us().value());
  protocol::HoldingView other = holding;
  other.state_identities = {99};
  keeper->keep(other, {}, Content::no_frame);
  keeper->keep(other, {{.key = state_key(other, 0), .name = 50, .since_us = now}}, Content::stage_skip);
  ASSERT_TRUE(keeper->continues(holding, child_of(1)));
  keeper->keep(holding, child_of(1), Content::frame);
  EXPECT_FALSE(keeper->untold_reset_us());
  keeper->keep(other, {{.key = state_key(other, 0), .name = 60, .since_us = now}}, Content::frame);
  EXPECT_TRUE(keeper->continues(holding, child_of(0)));
}

struct HeadOfRelease050 {
  Micros life = 0;
  GrantId newest_grant = 0;
  TAGS(life = 2, newest_grant = 3);
};

TEST_F(Keepers, GoOnWithWhatRelease050HasSaved) {
  service.epoch = 77;
  shelf = encode(HeadOfRelease050{kSecond, holding.id}) + encode(child_of(3));
  start_process();
  EXPECT_TRUE(keeper->continues(holding, child_of(4)));
}

TEST_F(Keepers, N1877DoubtWhatRelease050HasSavedBeforeARestore) {
  shelf = encode(HeadOfRelease050{kSecond, holding.id}) + encode(child_of(3));
  holding.served_grant = 999'999;
  start_process();
  EXPECT_TRUE(keeper->has_inquest());
}

TEST_F(Keepers, N1042ServeOnlyWhileTheLedgerHasTheirClaim) {
  takes_claims = false;
  start_process();
  hear(kEdgeB, 10);
  EXPECT_TRUE(keeper->has_inquest());
  takes_claims = true;
  wait(200 * kMillisecond);
  start_process();
  EXPECT_TRUE(keeper->continues(holding, child_of(10)));
  ++holding.state_claims.at(0).number;
  keeper->note_grant(holding, now, {now, now});
  EXPECT_TRUE(keeper->has_inquest());
}

TEST_F(Keepers, N1751DoubtACopyOfTheirShelfFromBeforeTheLastStart) {
  start_process(kSecond);
  keeper->keep(holding, child_of(0), Content::frame);
  const std::string copy = shelf;
  start_process();
  keeper->keep(holding, child_of(1), Content::frame);
  shelf = copy;
  start_process();
  EXPECT_FALSE(keeper->continues(holding, child_of(1)));
}

TEST_F(Keepers, GoOnAtOnceWhetherOrNotTheirLastProcessHasHeardOfItsClaim) {
  start_process(kSecond);
  keeper->keep(holding, child_of(0), Content::frame);
  takes_claims = false;
  const Micros claim = now;
  start_process();
  EXPECT_TRUE(keeper->continues(holding, child_of(1)));
  holding.state_claims = {{kPlc, claim}};
  start_process();
  EXPECT_TRUE(keeper->continues(holding, child_of(1)));
}

TEST_F(Keepers, N1330GetBackTheCopyThatWasHeardThoughThePreferredOneWasLate) {
  start_process(kSecond);
  const StageStates heard = child_of(0);
  const Recollection choice = keeper->notice_of(heard, 6 * kSecond).value();
  keeper->keep(holding, heard, Content::frame);
  shelf.clear();
  start_process();
  for (protocol::Testimony testimony : asked) {
    Recollection known{5 * kSecond, {}, {{6 * kSecond, heard[0]}}};
    if (testimony.witness == kEdgeB) ++known.made[0].state.name;
    if (testimony.witness == kEdgeA) known.add(choice);
    testimony.answer = encode(known);
    questions.hear(testimony, now);
  }
  wait(0);
  ASSERT_FALSE(keeper->has_inquest());
  EXPECT_TRUE(keeper->continues(holding, child_of(heard[0].name)));
}

TEST_F(Keepers, N1330TellTheWitnessesOfAFrameThatTheNextOneHasOvertaken) {
  start_process(kSecond);
  const Micros due_us = now + holding.spec->deadline_us;
  StageStates first = child_of(0);
  first[0].name |= std::uint64_t{1} << 63;
  ASSERT_TRUE(are_unrivalled(first));
  std::ignore = keeper->to_return(holding, now);
  EXPECT_FALSE(keeper->notice_of(first, due_us)) << "in steady running nothing is sent";
  std::ignore = keeper->to_return(holding, now + kMillisecond);
  Recollection known{now, {}, {{due_us, first[0]}, {due_us + kMillisecond, child_of(0)[0]}}};
  known.add(keeper->notice_of(first, due_us).value());
  EXPECT_EQ(known.newest().at(0).name, first[0].name);
}

// Its process has begun with an empty shelf.
class NewKeeper : public Keepers {
 protected:
  NewKeeper() { start_process(); }
};

TEST_F(NewKeeper, NeedsNoWitnessThatHadLeftBeforeTheNewestState) {
  hear(kEdgeB, 10);
  EXPECT_TRUE(keeper->continues(holding, child_of(10)));
}

TEST_F(NewKeeper, WaitsForAWitnessThatMayKnowBetter) {
  hear(kEdgeB, 4);
  EXPECT_TRUE(keeper->has_inquest());
  hear(kEdgeA, 5);
  EXPECT_TRUE(keeper->continues(holding, child_of(5)));
}

TEST_F(NewKeeper, BeginsAnewIfThatWitnessHasRestarted) {
  hear(kEdgeA, 5);
  hear(kEdgeB, 0, 15 * kSecond);
  EXPECT_TRUE(keeper->continues(holding, child_of(0)));
}

TEST_F(NewKeeper, BeginsAnewIfThatWitnessIsSilentForTwoSeconds) {
  hear(kEdgeA, 5);
  wait(1'900 * kMillisecond);
  EXPECT_TRUE(keeper->has_inquest());
  wait(100 * kMillisecond);
  EXPECT_TRUE(keeper->continues(holding, child_of(0)));
}

TEST_F(NewKeeper, N1334TakesNoWitnessForSilentWhileItHasNoController) {
  questions.set_served(false, now);
  wait(5 * kSecond);
  questions.set_served(true, now);
  wait(kSecond);
  hear(kEdgeB, 10);
  EXPECT_TRUE(keeper->continues(holding, child_of(10)));
}

}  // namespace
}  // namespace hollowmere::carrier
