#include "delivery/own_rows.h"

#include "ledger/fixture.h"

namespace hollowmere::delivery {
namespace {

using namespace hollowmere::ledger;

constexpr NodeIndex kFarSwitch = 6, kFarPlc = 7;

// Chain c ends at the PLC. Another switch has a PLC of its own.
class OwnRows : public ::testing::Test {
 protected:
  void apply(Step step) {
    ASSERT_FALSE(ledger.apply({Decide{.steps = {std::move(step)}, .plant_version = 1}}).refusal);
  }
  void SetUp() override {
    apply(Put{.spec = share(chain_spec("c")), .grants = {grant_on(kEdgeA)}});
    ledger.apply({Started{"c", ledger.find("c")->grants.at(0).id, 500}});
  }
  bool keeps(NodeIndex node, const Delivery& row) const {
    std::vector rows{row};
    keep_own_rows(ledger, store, 7, {&node, 1}, rows);
    return !rows.empty();
  }
  static PlantPtr plant() {
    Layout layout = small_layout();
    layout.nodes.insert(layout.nodes.end(), {{"far-sw", NodeKind::network_switch}, {"far-plc"}});
    layout.links.push_back({"trunk", kFarSwitch, kSwitch, 1'000, 1, 125'000});
    layout.links.push_back({"to-far-plc", kFarPlc, kFarSwitch, 1'000, 1, 125'000});
    return std::make_shared<const Plant>(layout);
  }

  Ledger ledger{genesis(plant(), 1, true), 1};
  Store store;
};

TEST_F(OwnRows, ASpecThatHasLostItsGrantsIsCountedWhileOneWithAnotherSinkWaits) {
  Spec spec = chain_spec("c");
  spec.sink = kFarPlc;
  Grant grant = *grant_on(kEdgeB);
  grant.hops.back().resource = link_resource(*ledger.plant().find_link("trunk"), true);
  grant.hops.push_back({link_resource(*ledger.plant().find_link("to-far-plc"), true), {{10, 1, 106}}});
  apply(Put{.spec = share(spec), .grants = {std::make_shared<const Grant>(grant)}});
  ledger.apply({SetHealth{{{node_part(kEdgeA), Condition::failed, 1}}}});
  const Revision old = ledger.find("c")->committed().generation;
  const Repair::Item no_place{
      .id = "c", .spec_revision = old, .revocation = make_refusal(Reason::path_failed, "no place"), .generation = old};
  ledger.apply({Repair{{no_place}, 1, ledger.tables().reliefs}});
  ASSERT_TRUE(ledger.find("c")->duty && ledger.find("c")->committed().grants.empty());
  EXPECT_TRUE(keeps(kSwitch, {.id = "c", .sink = kPlc}));
}

TEST_F(OwnRows, AnAgentCountsOnlyForChainsThatEndAtItsDevices) {
  EXPECT_TRUE(keeps(kSwitch, {.id = "c", .sink = kPlc}));
  EXPECT_TRUE(keeps(kSwitch, {.id = row_id("c", 1, kPlc), .sink = kPlc}));
  EXPECT_FALSE(keeps(kEdgeA, {.id = "c", .sink = kPlc}));
  EXPECT_FALSE(keeps(kFarSwitch, {.id = "c", .sink = kPlc}));
  EXPECT_FALSE(keeps(kFarSwitch, {.id = "c", .sink = kFarPlc}));
  EXPECT_FALSE(keeps(kFarSwitch, {.id = row_id("c", 0, kFarPlc), .sink = kFarPlc}));
  EXPECT_FALSE(keeps(kSwitch, {.id = "c", .sink = 99}));
  EXPECT_FALSE(keeps(kSwitch, {.id = "yet to come", .sink = kPlc}));
}

// As one does that is cabled only to another device.
TEST_F(OwnRows, ASinkMayHaveAnAgentOfItsOwn) {
  EXPECT_TRUE(keeps(kPlc, {.id = "c", .sink = kPlc}));
  EXPECT_FALSE(keeps(kFarPlc, {.id = "c", .sink = kPlc}));
}

TEST_F(OwnRows, AFormerSinkKeepsItsSay) {
  apply(Retire{"c"});
  ledger.advance(kSecond);
  Spec spec = chain_spec("c");
  spec.sink = kFarPlc;
  Grant grant = *grant_on(kEdgeA);
  grant.hops.back().resource = link_resource(5, true);
  grant.hops.push_back({link_resource(6, true), {{10, 1, 106}}});
  apply(Put{.spec = share(spec), .grants = {std::make_shared<const Grant>(grant)}});
  const Delivery row{.id = "c", .sink = kPlc};
  EXPECT_TRUE(keeps(kSwitch, row));
  SinkRecord record{.boot = 7, .counted_us = 60 * kSecond};
  store.merge(record);
  EXPECT_FALSE(keeps(kSwitch, row));
  record.chains = std::make_shared<const std::vector<Delivery>>(1, row);
  store.merge(record);
  EXPECT_TRUE(keeps(kSwitch, row));
}

}  // namespace
}  // namespace hollowmere::delivery
