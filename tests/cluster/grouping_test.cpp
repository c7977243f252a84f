#include "cluster/grouping.h"

#include <gtest/gtest.h>
#include <map>
#include <set>

#include "workload/generate.h"

namespace hollowmere::cluster {
namespace {

TEST(Grouping, HostsEachNodeOnceAndKeepsNeighboursTogether) {
  for (const char* topology : {"tree", "ring", "line"}) {
    const PlantPtr plant = workload::generate({.topology = topology, .chains = 0, .seconds = 0}).plant;
    std::map<NodeIndex, std::size_t> agent_of;
    const auto groups = share_out(plant.get(), hosts_of(*plant), 4);
    for (std::size_t agent = 0; agent < groups.size(); ++agent) {
      for (const std::string& id : groups[agent]) EXPECT_TRUE(agent_of.emplace(*plant->find_node(id), agent).second);
    }
    const auto is_host = [](const Node& node) { return node.kind != NodeKind::device; };
    EXPECT_EQ(agent_of.size(), std::ranges::count_if(plant->nodes(), is_host));
    const auto crosses = [&](const Link& link) {
      return agent_of.at(plant->home(link.a)) != agent_of.at(plant->home(link.b));
    };
    // Shared out at random, more than two links in five would cross.
    EXPECT_LT(std::ranges::count_if(plant->links(), crosses) * 6, plant->links().size()) << topology;
  }
}

TEST(Grouping, LargeSwitchesHaveAgentsOfTheirOwnWhereThereAreEnough) {
  const PlantPtr plant = workload::generate({.chains = 0, .seconds = 0}).plant;
  for (const std::size_t count : {64, 128, 523, 524}) {
    const auto groups = share_out(plant.get(), hosts_of(*plant), count);
    ASSERT_EQ(groups.size(), count);
    for (const std::vector<std::string>& group : groups) {
      const auto is_large = [&](const std::string& id) { return plant->ports(*plant->find_node(id)).size() > 50; };
      EXPECT_TRUE(group.size() == 1 || std::ranges::none_of(group, is_large)) << group.front();
    }
  }
}

TEST(Grouping, AnAgentOfALargePlantHasFewNeighbours) {
  const PlantPtr plant = workload::generate({.edge_nodes = 4'000, .chains = 0, .seconds = 0}).plant;
  const auto groups = share_out(plant.get(), hosts_of(*plant), 400);
  std::map<NodeIndex, std::size_t> agent_of;
  for (std::size_t agent = 0; agent < groups.size(); ++agent) {
    for (const std::string& id : groups[agent]) agent_of[*plant->find_node(id)] = agent;
  }
  std::set<std::pair<std::size_t, std::size_t>> pairs;
  for (const Link& link : plant->links()) {
    const std::size_t a = agent_of.at(plant->home(link.a));
    const std::size_t b = agent_of.at(plant->home(link.b));
    if (a != b) pairs.emplace(std::minmax(a, b));
  }
  EXPECT_LT(pairs.size(), 7 * groups.size() / 4);
}

TEST(Grouping, OnPassiveSwitchesEachAgentHasItsShareOfTheEdgeNodes) {
  Layout layout = workload::generate({.edge_nodes = 40, .chains = 0, .seconds = 0}).plant->layout();
  for (Node& node : layout.nodes) {
    node.passive = node.kind == NodeKind::network_switch;
    node.buffer_bytes = node.passive ? 1'000'000 : 0;
  }
  const Plant plant(std::move(layout));
  const auto is_edge = [&](const std::string& id) {
    return plant.nodes()[*plant.find_node(id)].kind == NodeKind::edge;
  };
  const std::vector<std::string> hosts = hosts_of(plant);
  EXPECT_EQ(hosts.size(), std::ranges::count(plant.nodes(), false, &Node::passive));
  EXPECT_EQ(std::set(hosts.begin(), hosts.end()).size(), hosts.size());
  for (const std::vector<std::string>& group : share_out(&plant, hosts, 8))
    EXPECT_NEAR(std::ranges::count_if(group, is_edge), 5, 1);
}

}  // namespace
}  // namespace hollowmere::cluster
