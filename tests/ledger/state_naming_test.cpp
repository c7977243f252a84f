#include "ledger/grants/state_naming.h"

#include <gmock/gmock.h>

#include "ledger/grants/state_rules.h"
#include "model/state.h"
#include "model/state_names.h"
#include "support/small_plant.h"

namespace hollowmere::ledger {
namespace {

using hollowmere::testing::share;
using ::testing::_;
using ::testing::AnyOfArray;
using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::Not;
using Identities = std::vector<std::uint64_t>;

struct View {
  std::string name;
  NodeIndex camera = 0;
  std::string program = "tracker";
};

// A stage with state for each view, and one that joins them.
Spec graph_of(const std::vector<View>& views) {
  Spec spec{.id = "c", .source = views.front().camera, .sink = 9};
  Stage fuse{.program = "fuse"};
  for (const View& view : views) {
    if (view.camera != spec.source) spec.other_sources.push_back({view.camera});
    fuse.from.push_back(made_by(spec.stages.size()));
    spec.stages.push_back(
        {.program = view.program, .name = view.name, .from = {sent_by(view.camera)}, .state_bytes = 8});
  }
  spec.stages.push_back(fuse);
  return spec;
}

// N1552. The chain's first spec has been admitted by release 0.5.0, which records no names.
class StateNaming : public ::testing::Test {
 protected:
  Identities admit(const std::vector<View>& views) {
    chain.spec = share(graph_of(views));
    chain.stateful_since_us = 1;
    return identities();
  }

  Identities put(const std::vector<View>& views) {
    Draft draft(chain);
    draft.committed.spec = share(graph_of(views));
    ++tables.revision;
    note_state_names(tables, &chain, draft);
    chain = status_of(tables, std::move(draft));
    return identities();
  }

  // As agents have them.
  [[nodiscard]] Identities identities() const {
    const Identities named = identities_in(chain.state_names, *chain.spec);
    Identities all;
    for (const std::size_t stage : stages_with_state(*chain.spec))
      all.push_back(named.empty() ? identity_by_position(*chain.spec, stage) : named[stage]);
    return all;
  }

  Tables tables;
  Chain chain;
};

TEST_F(StateNaming, FollowsNamesOnOneCamera) {
  const Identities first = admit({{"left", 1}, {"right", 1}});
  EXPECT_THAT(put({{"right", 1}, {"left", 1}}), ElementsAre(first[1], first[0]));
  EXPECT_THAT(put({{"new", 1}, {"left", 1}}), ElementsAre(Not(AnyOfArray(first)), first[0]));
}

TEST_F(StateNaming, N2321FollowsCamerasThroughNewNamesButNoNameToANewCamera) {
  const Identities first = admit({{"a", 1}, {"b", 2}});
  EXPECT_THAT(put({{"low", 2}, {"top", 1}}), ElementsAre(first[1], first[0]));
  EXPECT_THAT(put({{"top", 3}, {"low", 2}}), ElementsAre(Not(AnyOfArray(first)), first[1]));
}

TEST_F(StateNaming, GuessesNothingIfNamesAndCamerasDisagree) {
  const Identities first = admit({{"first", 1}, {"second", 2}});
  EXPECT_TRUE(has_unclear_predecessor(*chain.spec, graph_of({{"first", 2}}), 0));
  EXPECT_THAT(put({{"first", 2}}), Each(Not(AnyOfArray(first))));
}

TEST_F(StateNaming, N2321GivesALinesOnlyTrackerANewStateWithEachNewCamera) {
  const Identities first = admit({{"", 1}});
  const Identities second = put({{"", 2}});
  EXPECT_NE(second, first);
  EXPECT_THAT(put({{"", 3}, {"", 2}}), ElementsAre(Not(AnyOfArray({first[0], second[0]})), second[0]));
}

TEST_F(StateNaming, N2080GuessesNothingIfALineGetsOrLosesOneOfSeveralUnnamedTrackers) {
  const Stage track{.program = "track", .state_bytes = 8};
  const Stage model{.program = "m"};
  const auto line = [](std::vector<Stage> stages) { return Spec{.source = 1, .sink = 9, .stages = std::move(stages)}; };
  const Spec two = line({track, model, track});
  const Spec one = line({model, track});
  EXPECT_TRUE(has_unclear_predecessor(two, one, 1));
  EXPECT_TRUE(has_unclear_predecessor(one, two, 0));
  EXPECT_EQ(predecessor_of(two, line({model, track, model, track}), 3), 2);

  // With names, given in a step of their own, it is clear.
  Spec named = two;
  std::tie(named.stages[0].name, named.stages[2].name) = std::pair("first", "second");
  EXPECT_EQ(predecessor_of(two, named, 0), 0);
  EXPECT_EQ(predecessor_of(two, named, 2), 2);
  EXPECT_EQ(predecessor_of(named, line({model, named.stages[2]}), 1), 2);
}

TEST_F(StateNaming, GivesASpecThatIsPutAgainItsOwn) {
  const Identities first = admit({{"a", 1}, {"b", 2}});
  EXPECT_THAT(put({{"a", 1, "broken"}, {"b", 2}}), ElementsAre(_, first[1]));
  EXPECT_EQ(put({{"a", 1}, {"b", 2}}), first);
}

TEST_F(StateNaming, N1873EndsAStateWhoseSinkARunningSpecHasLeftOut) {
  const Identities first = admit({{"a", 1}});
  const auto leave_out_the_sink = [&](State state) {
    Draft draft(chain);
    draft.committed.spec = share(Spec{.id = "c", .source = 1, .sink = 8});
    draft.committed.state = state;
    note_state_names(tables, &chain, draft);
    chain = status_of(tables, std::move(draft));
  };
  leave_out_the_sink(State::admitted);
  EXPECT_EQ(put({{"a", 1}}), first) << "a spec that has never run has ended nothing";
  leave_out_the_sink(State::running);
  EXPECT_NE(put({{"a", 1}}), first);
}

TEST_F(StateNaming, N1875MatchesTheStagesOfATimedSpecFromBeforeTheUpgrade) {
  const Identities first = admit({{"a", 1}, {"b", 2}});
  Draft draft(chain);
  const SpecPtr timed = share(graph_of({{"b", 2}, {"a", 1}}));
  draft.timed = Candidate{.version = Version{.spec = timed, .is_candidate = true, .has_frames = false}};
  chain.versions = std::make_shared<const Versions>(draft);
  note_state_names(tables, &chain, draft);
  EXPECT_THAT(identities_in(draft.state_names, *timed), ElementsAre(first[1], first[0], _));
}

TEST_F(StateNaming, N2092GivesEachTimedSpecItsOwnAtAnotherSink) {
  admit({{"a", 1}});
  chain.state = State::running;
  const auto set_for_later = [&](const char* program, Revision generation) {
    Spec spec = graph_of({{"a", 1, program}});
    ++spec.sink;
    Draft draft(chain);
    draft.timed = Candidate{.version = Version{.spec = share(spec), .generation = generation}};
    note_state_names(tables, &chain, draft);
    return identities_in(draft.state_names, spec).at(0);
  };
  EXPECT_NE(set_for_later("tracker", 5), set_for_later("other", 6));
}

TEST_F(StateNaming, N1754IsNotMisledByATimedSpecWithAnotherSink) {
  Spec timed = graph_of({{"b", 1}});
  ++timed.sink;
  std::vector present{states_of(graph_of({{"a", 1}}))};
  present.push_back(name_states(states_of(timed), present, {}, 1));
  EXPECT_EQ(name_states(states_of(graph_of({{"b", 1}})), present, {}, 2).states[0].identity,
            present[0].states[0].identity);
}

TEST_F(StateNaming, N1755SeesThatATimedSpecWouldGetAnotherStagesState) {
  admit({{"a", 1}});
  Draft draft(chain);
  const SpecPtr timed = share(graph_of({{"b", 1}}));
  draft.timed = Candidate{.version = Version{.spec = timed}};
  note_state_names(tables, &chain, draft);
  chain.state_names = draft.state_names;
  chain.versions = std::make_shared<const Versions>(draft);
  EXPECT_EQ(stage_crossed_with(chain, *timed, graph_of({{"a", 1}, {"b", 1}})), 0);
  EXPECT_EQ(stage_crossed_with(chain, *timed, graph_of({{"a", 1}})), std::nullopt);
}

TEST(StateLimits, N1561HoldForALoneChainIfAStageFollowsTheOneWithState) {
  Spec larger = graph_of({{"a", 1}});
  const Version old{.spec = share(larger), .generation = 1};
  larger.stages[0].state_bytes *= 2;
  const auto limits = [&] {
    const Version next{.spec = share(larger), .generation = 2};
    Chain chain;
    chain.spares_old_states = true;
    chain.versions = std::make_shared<const Versions>(Versions{old, Candidate{.is_alone = true, .version = next}});
    return state_limits_of(chain, {.generation = 2, .spec = next.spec, .is_candidate = true});
  };
  EXPECT_THAT(limits(), ElementsAre(8, 0));
  larger.stages.pop_back();
  EXPECT_THAT(limits(), ElementsAre());
}

TEST(StateLimits, N2082HoldIfAResultLeavesAProgramUntried) {
  const Spec old{
      .source = 1, .sink = 9, .stages = {{.program = "join"}, {.out_bytes = 4, .program = "track", .state_bytes = 8}}};
  const auto limits_with = [&](void (*alter)(Spec&)) {
    Spec larger = old;
    larger.stages[1].state_bytes *= 2;
    alter(larger);
    const Version next{.spec = share(larger), .generation = 2};
    Chain chain;
    chain.spares_old_states = true;
    chain.versions = std::make_shared<const Versions>(
        Versions{{.spec = share(old), .generation = 1}, Candidate{.is_alone = true, .version = next}});
    return state_limits_of(chain, {.generation = 2, .spec = next.spec, .is_candidate = true});
  };
  EXPECT_THAT(limits_with([](Spec&) {}), ElementsAre());
  EXPECT_THAT(limits_with([](Spec& spec) { spec.stages[0].min_inputs = 1; }), ElementsAre(0, 8));
  EXPECT_THAT(limits_with([](Spec& spec) { spec.standby = true; }), ElementsAre(0, 8));
  EXPECT_THAT(limits_with([](Spec& spec) { spec.stages[1].out_bytes *= 2; }), ElementsAre(0, 8));
}

}  // namespace
}  // namespace hollowmere::ledger
