// A change of the plant that gives a device another first switch.

#include <gmock/gmock.h>

#include "admission/plant_change.h"
#include "fixture.h"

namespace hollowmere::repair {
namespace {

constexpr NodeIndex kFirstSwitch = 6;

// The camera's first cable, which no grant uses, leads to another switch.
Layout two_cables() {
  Layout layout = small_layout();
  layout.nodes.push_back({"first", NodeKind::network_switch});
  layout.links.push_back(layout.links[link_to(kCamera)]);
  layout.links[link_to(kCamera)] = {"first-to-cam", kCamera, kFirstSwitch, 1'000, 1, 125'000};
  return layout;
}

class DeviceHome : public ::testing::Test {
 protected:
  DeviceHome() {
    tables.addresses.edit(kSwitch) = "one:1";
    tables.addresses.edit(kFirstSwitch) = "other:1";
    next.links.erase(next.links.begin() + link_to(kCamera));
  }

  void add_chain(bool attached) {
    Spec spec = chain_spec("c");
    const planner::Plan plan = job_pool::planner_for(tables).plan(spec);
    spec.attached = attached;
    Chain chain;
    chain.spec = share(spec);
    Holding& holding = chain.grants.emplace_back();
    holding.grant = std::get<job_pool::Grants>(plan).front();
    holding.spec = chain.spec;
    tables.chains.push_back(std::make_shared<const Chain>(std::move(chain)));
  }

  bool is_taken() { return std::holds_alternative<SetPlant>(admission::change_plant(tables, next)); }

  Tables tables = genesis(std::make_shared<const Plant>(two_cables()), 1, true);
  Layout next = two_cables();
};

TEST_F(DeviceHome, ItIsNotTakenFromTheAgentThatHasItsProgram) {
  add_chain(true);
  ASSERT_FALSE(is_taken());
  EXPECT_THAT(std::get<RefusalPtr>(admission::change_plant(tables, next))->message,
              ::testing::HasSubstr("cam would leave the agent of first"));
  EXPECT_FALSE(admission::moves_for_plant(tables, next));
}

TEST_F(DeviceHome, ItMayChangeSwitchesWithinOneAgent) {
  add_chain(true);
  tables.addresses.edit(kFirstSwitch) = "one:1";
  EXPECT_TRUE(is_taken());
}

TEST_F(DeviceHome, ASimulatedOneMayChangeAgents) {
  add_chain(false);
  EXPECT_TRUE(is_taken());
}

}  // namespace
}  // namespace hollowmere::repair
