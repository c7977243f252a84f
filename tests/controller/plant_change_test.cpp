#include "admission/plant_change.h"

#include <gtest/gtest.h>

#include "ledger/ledger.h"
#include "support/small_plant.h"

namespace hollowmere::controller {
namespace {

using namespace hollowmere::testing;

class PlantChanges : public ::testing::Test {
 protected:
  PlantChanges() {
    run("low", kEdgeA, 1);
    run("high", kEdgeB, 9);
  }

  void run(const std::string& id, NodeIndex edge, std::uint8_t priority) {
    Spec spec = chain_spec(id);
    spec.priority = priority;
    ledger.apply({ledger::Decide{{ledger::Put{.spec = share(spec), .grants = {grant_on(edge)}}}, false, {}, 1}});
    ledger.apply({ledger::Started{id, ledger.find(id)->grants[0].id, 0}});
  }

  std::vector<std::string> broken_by(const Layout& layout) {
    const auto change = admission::change_plant(ledger.tables(), layout);
    const RefusalPtr* refusal = std::get_if<RefusalPtr>(&change);
    return refusal != nullptr ? (*refusal)->chains : std::vector<std::string>();
  }

  ledger::Ledger ledger{ledger::genesis(small_plant(), 1, true)};
  Layout layout = small_layout();
};

TEST_F(PlantChanges, APlantChangeNamesTheChainsThatItWouldBreak) {
  layout.links[link_to(kEdgeA)].slot_bytes = 1'041;
  EXPECT_EQ(broken_by(layout), std::vector<std::string>{"low"});
  layout = small_layout();
  layout.links[link_to(kEdgeB)].delay_us = 1;
  EXPECT_EQ(broken_by(layout), std::vector<std::string>{"high"});
  layout = small_layout();
  layout.links.erase(layout.links.begin() + link_to(kPlc));
  EXPECT_EQ(broken_by(layout), (std::vector<std::string>{"high", "low"}));
}

TEST_F(PlantChanges, APlantChangeKeepsTheIndicesOfWhatStays) {
  layout.nodes[kEdgeC].id = "edge-d";
  std::swap(layout.links.front(), layout.links.back());
  ledger.apply({std::get<ledger::SetPlant>(admission::change_plant(ledger.tables(), layout))});
  EXPECT_EQ(ledger.plant().find_node("edge-c"), std::nullopt);
  EXPECT_EQ(ledger.plant().find_node("edge-d"), kEdgeC + 1);
  EXPECT_EQ(ledger.plant().find_link("to-cam"), link_to(kCamera));
  EXPECT_FALSE(ledger.tables().health[node_part(kEdgeC + 1)].takes_grants());
}

}  // namespace
}  // namespace hollowmere::controller
