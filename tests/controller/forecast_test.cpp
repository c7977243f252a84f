#include "controller/forecast.h"

#include <gtest/gtest.h>

#include "admission/plant_change.h"
#include "ledger/ledger.h"
#include "support/small_plant.h"

namespace hollowmere::controller {
namespace {

using namespace hollowmere::testing;

class Forecasts : public ::testing::Test {
 protected:
  Forecasts() {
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

TEST_F(Forecasts, TheHigherPriorityGetsTheLastPlace) {
  for (const bool drain : {false, true}) {
    const Forecast forecast = what_if(ledger.tables(), {node_part(kEdgeA), node_part(kEdgeB)}, drain);
    ASSERT_EQ(forecast.replaced.size(), 1U);
    ASSERT_EQ(forecast.lost.size(), 1U);
    EXPECT_EQ(forecast.replaced[0]->id(), "high");
    EXPECT_EQ(forecast.lost[0].chain->id(), "low");
  }
  EXPECT_EQ(ledger.tables().closed_parts, 0U);
}

TEST_F(Forecasts, APlantChangeNamesTheChainsThatItWouldBreak) {
  layout.links[link_to(kEdgeA)].slot_bytes = 1'041;
  EXPECT_EQ(broken_by(layout), std::vector<std::string>{"low"});
  layout = small_layout();
  layout.links[link_to(kEdgeB)].delay_us = 1;
  EXPECT_EQ(broken_by(layout), std::vector<std::string>{"high"});
  layout = small_layout();
  layout.links.erase(layout.links.begin() + link_to(kPlc));
  EXPECT_EQ(broken_by(layout), (std::vector<std::string>{"high", "low"}));
}

TEST_F(Forecasts, APlantChangeKeepsTheIndicesOfWhatStays) {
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
