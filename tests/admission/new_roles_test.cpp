// A change of the plant gives a node an agent, takes it away, or moves a host's route to its device.

#include "model/routed_way.h"
#include "plant_scenes.h"

namespace hollowmere::admission {
namespace {

using namespace hollowmere::testing;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

Layout with_hosted_camera() {
  Layout layout = small_layout();
  layout.nodes[kSwitch].passive = true;
  layout.nodes[kSwitch].buffer_bytes = 500'000;
  layout.nodes[kCamera].hosts = {kEdgeA};
  return layout;
}

Layout with_faster_card(Layout layout) {
  layout.links.push_back({"fast", kEdgeA, kSwitch, 10'000, 1, 1'250'000});
  return layout;
}

TEST(NewRoles, N1724ANodeThatNeedsAnAgentNowTakesNoGrantUntilThatIsHeard) {
  for (const auto& [before, after, node] : {std::tuple(with_hosted_camera(), small_layout(), kSwitch),
                                            std::tuple(small_layout(), with_hosted_camera(), kPlc)}) {
    Bench bench(before);
    bench.leader.apply({ledger::SetMode{{node_part(node)}, Mode::cordoned}});
    bench.leader.apply({bench.checked(after)});
    EXPECT_EQ(bench.ledger.tables().health[node_part(node)].condition, Condition::unreachable);
    EXPECT_EQ(bench.ledger.tables().health[node_part(node)].mode, Mode::cordoned);
    EXPECT_TRUE(bench.ledger.tables().health[node_part(kEdgeA)].takes_grants());
  }
}

TEST(NewRoles, N1724ARunningChainsDeviceGoesToNoAgentThatHasYetToBeStarted) {
  Bench bench;
  bench.leader.apply({ledger::Register{{kSwitch}, "switch:1"}});
  ASSERT_FALSE(bench.put(chain_spec("c")));
  Layout layout = small_layout();
  layout.nodes.push_back(with_hosted_camera().nodes[kSwitch]);
  layout.nodes.back().id = "plain";
  layout.links.push_back({"second", kCamera, kEdgeC + 1, 1'000, 1, 125'000});
  const auto change = change_plant(bench.ledger.tables(), layout, true);
  ASSERT_EQ(change.index(), 1U);
  EXPECT_THAT(std::get<RefusalPtr>(change)->message, HasSubstr("which is not heard"));
}

TEST(NewRoles, N1870ADeviceGetsNoFurtherHostThatItsPresentOneCannotHearOf) {
  Layout layout = with_hosted_camera();
  layout.nodes[kCamera].hosts.push_back(kEdgeB);
  for (const Condition condition : {Condition::healthy, Condition::unreachable, Condition::failed}) {
    Bench bench(with_hosted_camera());
    ASSERT_FALSE(bench.put(real_chain("c")));
    const ledger::SetPlant checked_before = bench.checked(layout);
    PlantChanges changes;
    EXPECT_TRUE(changes.begin(1, bench.ledger, checked_before));
    bench.judge(node_part(kEdgeA), condition);
    const auto change = change_plant(bench.ledger.tables(), layout, true);
    ASSERT_EQ(change.index(), condition == Condition::unreachable ? 1U : 0U);
    if (change.index() == 1) {
      EXPECT_THAT(std::get<RefusalPtr>(change)->message, HasSubstr("edge-a is not heard"));
    }
  }
}

TEST(NewRoles, N2163NorDoesItLoseOneWhoseAnswersThePresentOneNeeds) {
  Layout layout = with_hosted_camera();
  layout.nodes[kCamera].hosts.push_back(kEdgeB);
  for (const NodeIndex unheard : {kEdgeA, kEdgeB}) {
    Bench bench(layout);
    Spec spec = real_chain("c");
    spec.stages[0].on = {kEdgeA};
    ASSERT_FALSE(bench.put(spec));
    bench.judge(node_part(unheard), Condition::unreachable);
    const auto change = change_plant(bench.ledger.tables(), with_hosted_camera(), true);
    EXPECT_EQ(change.index(), unheard == kEdgeA ? 1U : 0U);
  }
}

// N1790 and N1791
TEST(NewRoles, NoChainWaitsForTheWordOfACameraThatIsHostedOrRemoved) {
  Layout without_camera = small_layout();
  without_camera.nodes[kCamera].id = "other";
  for (const Layout& layout : {with_hosted_camera(), without_camera}) {
    ledger::Tables tables = ledger::genesis(small_plant(), 1, true);
    tables.programs = std::make_shared<const AttachedPrograms>();
    Bench bench(std::move(tables));
    ASSERT_FALSE(bench.put(chain_spec("c")));
    bench.judge(node_part(kCamera), Condition::failed);
    bench.leader.apply({ledger::Decide{.steps = {ledger::Retire{"c"}}}});
    bench.settle();
    ASSERT_THAT(bench.ledger.find("c")->unconfirmed, ElementsAre(kCamera));
    bench.leader.apply({bench.checked(layout)});
    EXPECT_THAT(bench.ledger.find("c")->unconfirmed, IsEmpty());
  }
}

TEST(NewRoles, N1792NoChainIsMovedForAPlantThatWouldStillBeRefused) {
  Layout layout = with_hosted_camera();
  layout.nodes[kPlc].hosts = {kEdgeA};
  Bench bench(layout);
  Spec spec = tracker();
  spec.stages[0].on = {kEdgeB};
  ASSERT_FALSE(bench.put(spec));
  layout.nodes[kPlc].hosts.push_back(kEdgeC);
  EXPECT_FALSE(moves_for_plant(bench.ledger.tables(), layout));
}

TEST(RoutedWay, N1691ANewCardMayNotTakeTheRouteOffTheBookedLinks) {
  Bench bench(with_hosted_camera());
  ASSERT_FALSE(bench.put(real_chain("c")));
  const Layout wanted = with_faster_card(with_hosted_camera());
  const auto change = change_plant(bench.ledger.tables(), wanted);
  ASSERT_EQ(change.index(), 1U);
  EXPECT_THAT(std::get<RefusalPtr>(change)->message, HasSubstr("edge-a would reach cam over other links"));
  EXPECT_FALSE(moves_for_plant(bench.ledger.tables(), wanted));
}

TEST(RoutedWay, N1691AStoredGrantOffTheRouteMovesAndIsNeverRevoked) {
  for (const Mode mode : {Mode::open, Mode::cordoned}) {
    Bench old(with_hosted_camera());
    ASSERT_FALSE(old.put(real_chain("c")));
    Bench bench(stored_with(old, with_faster_card(with_hosted_camera())));
    bench.leader.apply({ledger::SetMode{{link_part(bench.ledger.plant().find_link("fast").value())}, mode}});
    bench.leader.apply({ledger::RaiseFeatures{kLeastFeatureVersion}});
    EXPECT_EQ(bench.ledger.find("c")->state, State::running);
    bench.settle();
    const ChainPtr chain = bench.ledger.find("c");
    ASSERT_EQ(chain->state, State::running);
    ASSERT_EQ(chain->grants.size(), 1U);
    EXPECT_EQ(unrouted_stretch(bench.ledger.plant(), *chain->spec, *chain->grants[0].grant).has_value(),
              mode != Mode::open);
  }
}

}  // namespace
}  // namespace hollowmere::admission
