// N2323: a revoked chain that is put again gets the place that it has lost, if that is still free.

#include "bench.h"
#include "ledger/failures/home.h"

namespace hollowmere::admission {
namespace {

using namespace hollowmere::testing;

// The chain runs on the last edge node, which is not the planner's first choice.
class LostPlace : public ::testing::Test, protected Bench {
 protected:
  LostPlace() {
    EXPECT_EQ(put(ledger::Put{.spec = share(wanted), .suggested = {{grant_on(kEdgeC)}}}), nullptr);
    EXPECT_EQ(edge(), kEdgeC);
  }

  void revoke() {
    judge(link_part(link_to(kCamera)), Condition::failed);
    ASSERT_EQ(ledger.find("c")->state, State::revoked);
    judge(link_part(link_to(kCamera)), Condition::healthy);
  }
  [[nodiscard]] NodeIndex edge() const { return edge_of(ledger.find("c")->grants.at(0)); }

  Spec wanted = chain_spec("c");
};

TEST_F(LostPlace, IsTakenAgain) {
  const std::vector<GrantPtr> place = ledger::place_of(*ledger.find("c"));
  ASSERT_NO_FATAL_FAILURE(revoke());
  wanted.priority = 9;
  ASSERT_EQ(put(wanted), nullptr);
  EXPECT_TRUE(ledger::is_same_place(ledger::place_of(*ledger.find("c")), place));
  EXPECT_THAT(faults(), ::testing::IsEmpty());
}

TEST_F(LostPlace, IsThatOfTheLastRepair) {
  judge(link_part(link_to(kEdgeA)), Condition::failed);
  judge(link_part(link_to(kEdgeC)), Condition::failed);
  ASSERT_EQ(edge(), kEdgeB);
  judge(link_part(link_to(kEdgeB)), Condition::failed);
  ASSERT_EQ(ledger.find("c")->state, State::revoked);
  for (const NodeIndex node : {kEdgeA, kEdgeB, kEdgeC}) judge(link_part(link_to(node)), Condition::healthy);
  ASSERT_EQ(put(wanted), nullptr);
  EXPECT_EQ(edge(), kEdgeB);
}

TEST_F(LostPlace, IsNotIfAnotherChainHasIt) {
  ASSERT_NO_FATAL_FAILURE(revoke());
  Spec other = chain_spec("other");
  other.stages[0].on = {kEdgeC};
  ASSERT_EQ(put(other), nullptr);
  ASSERT_EQ(put(wanted), nullptr);
  EXPECT_NE(edge(), kEdgeC);
}

TEST_F(LostPlace, NorIfItHasFailed) {
  ASSERT_NO_FATAL_FAILURE(revoke());
  judge(link_part(link_to(kEdgeC)), Condition::failed);
  ASSERT_EQ(put(wanted), nullptr);
  EXPECT_NE(edge(), kEdgeC);
}

TEST_F(LostPlace, NorIfItMissesTheNewDeadline) {
  ASSERT_NO_FATAL_FAILURE(revoke());
  wanted.deadline_us = 8'000;
  EXPECT_NE(put(wanted), nullptr);
}

// Release 0.5.0 gave a real camera the pace that a simulated one gets, so more of them fitted on their host's cable.
TEST(LostPlaceOfAHostedCamera, IsTakenAgainThoughANewGrantWouldNeedMoreRoom) {
  constexpr NodeIndex kCameras = 12;
  Layout layout = small_layout();
  layout.timing = {100'000, 1'000, 100'000};
  layout.nodes[kSwitch].passive = true;
  layout.nodes[kSwitch].buffer_bytes = 10'000'000;
  layout.nodes[kEdgeA].lanes = kCameras;
  layout.nodes[kPlc].hosts = {kEdgeA};
  const auto first_camera = static_cast<NodeIndex>(layout.nodes.size());
  for (NodeIndex node = first_camera; node < first_camera + kCameras; ++node) {
    layout.nodes.push_back({"cam" + std::to_string(node)});
    layout.nodes[node].hosts = {kEdgeA};
    layout.links.push_back({"to-" + layout.nodes[node].id, node, kSwitch});
  }
  for (Link& link : layout.links) link = {link.id, link.a, link.b, 10, 1, 1'250};
  Bench bench(layout);
  std::vector<Spec> specs;
  for (NodeIndex node = first_camera; node < first_camera + kCameras; ++node) {
    Spec spec = chain_spec(layout.nodes[node].id, 3'000);
    std::tie(spec.source, spec.bytes, spec.period_us, spec.deadline_us) = std::tuple(node, 3'000, 100'000, 80'000);
    spec.stages[0].program = "m";
    spec.stages[0].on = {kEdgeA};
    const std::vector<GrantPtr> old = bench.grants_for(spec);
    spec.attached = true;
    if (old.empty() || bench.put(ledger::Put{.spec = share(spec), .suggested = {old}})) break;
    specs.push_back(spec);
  }
  Bench fresh(layout);
  ASSERT_TRUE(std::ranges::any_of(specs, [&](const Spec& spec) { return fresh.put(spec) != nullptr; }));

  bench.judge(link_part(link_to(kEdgeA)), Condition::failed);
  bench.judge(link_part(link_to(kEdgeA)), Condition::healthy);
  for (const Spec& spec : specs) {
    ASSERT_EQ(bench.ledger.find(spec.id)->state, State::revoked);
    EXPECT_EQ(bench.put(spec), nullptr) << spec.id;
  }
  EXPECT_THAT(bench.faults(), ::testing::IsEmpty());
}

}  // namespace
}  // namespace hollowmere::admission
