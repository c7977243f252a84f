#include "workload/generate.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>

#include "format/read.h"
#include "format/write.h"

namespace hollowmere::workload {
namespace {

std::string scenario_text(const Workload& workload) {
  std::string text;
  for (const Event& event : workload.scenario) {
    format::write_event(text, event, *workload.plant);
    text += '\n';
  }
  return text;
}

int edge_nodes(const Plant& plant) { return std::ranges::count(plant.nodes(), NodeKind::edge, &Node::kind); }

// The nodes that a message from node 0 can reach, when only switches forward.
std::size_t reachable(const Plant& plant) {
  std::set<NodeIndex> seen{0};
  for (std::vector<NodeIndex> open{0}; !open.empty();) {
    const NodeIndex node = open.back();
    open.pop_back();
    for (const Plant::Port& port : plant.ports(node)) {
      if (seen.insert(port.to).second && plant.nodes()[port.to].kind == NodeKind::network_switch)
        open.push_back(port.to);
    }
  }
  return seen.size();
}

TEST(Generate, TheDefaultIsTheSteelworksWithUnevenTraffic) {
  const Workload steelworks = generate({});
  EXPECT_EQ(edge_nodes(*steelworks.plant), 400);
  EXPECT_EQ(steelworks.plant->links().size(), 1'800);
  EXPECT_EQ(std::ranges::count(steelworks.scenario, 0, &Event::at_ms), 3'000);
  EXPECT_NEAR(steelworks.scenario.size(), 3'500, 100);
  std::map<std::string, int> by_zone;
  for (const Event& event : steelworks.scenario) {
    if (event.chain) ++by_zone[steelworks.plant->nodes()[event.chain->source].zone];
  }
  EXPECT_GT(by_zone["a0"], 4 * by_zone["a9"]);
}

TEST(Generate, TheSameSeedGivesTheSameWorkload) {
  EXPECT_EQ(scenario_text(generate({.seed = 7})), scenario_text(generate({.seed = 7})));
  EXPECT_NE(scenario_text(generate({.seed = 7})), scenario_text(generate({.seed = 8})));
}

TEST(Generate, EverySizeAndShapeIsConnectedAndReadsBack) {
  for (const char* topology : {"tree", "ring", "line", "campus", "halls", "conveyors"}) {
    for (const int size : {1, 2, 3, 9, 41, 170, 401, 1'300}) {
      SCOPED_TRACE(std::string(topology) + " of " + std::to_string(size));
      const Workload made = generate({.topology = topology, .edge_nodes = size, .chains = 5, .storm = true});
      EXPECT_EQ(edge_nodes(*made.plant), size);
      EXPECT_EQ(reachable(*made.plant), made.plant->nodes().size());
      std::string text;
      format::write_layout(text, made.plant->layout());
      EXPECT_EQ(format::read_layout(format::parse_json(text)), made.plant->layout());
      EXPECT_EQ(format::parse_scenario(scenario_text(made), *made.plant).size(), made.scenario.size());
    }
  }
}

TEST(Generate, HallsFeedTwoRoomsWithOverATerabitBesideLoopsThatAreDueWithinTheirPeriod) {
  const Workload halls = generate({.topology = "halls", .edge_nodes = 112, .chains = 1'456, .seconds = 0});
  double bits_a_second = 0;
  int loops = 0, standbys = 0;
  for (const Event& event : halls.scenario) {
    const Spec& spec = *event.chain;
    bits_a_second += 8e6 * spec.bytes / spec.period_us;
    loops += spec.deadline_us <= 8'000 && spec.deadline_us == spec.period_us ? 1 : 0;
    standbys += spec.deadline_us <= 8'000 && spec.standby ? 1 : 0;
  }
  EXPECT_GT(bits_a_second, 1e12);
  EXPECT_GT(loops, 200);
  EXPECT_GT(2 * standbys, loops);
}

TEST(Generate, AHostedPlantHasAgentsOnlyOnItsServersAndTheSameChains) {
  for (const char* topology : {"tree", "ring", "line", "campus", "halls", "conveyors"}) {
    SCOPED_TRACE(topology);
    Recipe recipe{.topology = topology, .edge_nodes = 12, .chains = 100, .attached = true};
    const Workload with_agents = generate(recipe);
    recipe.hosted = true;
    const Workload made = generate(recipe);
    for (const Node& node : made.plant->nodes()) {
      EXPECT_EQ(node.passive, node.kind == NodeKind::network_switch);
      EXPECT_EQ(node.hosts.size(), node.kind == NodeKind::device ? 3 : 0);
    }
    EXPECT_EQ(scenario_text(made), scenario_text(with_agents));
    std::string text;
    format::write_layout(text, made.plant->layout());
    EXPECT_EQ(format::read_layout(format::parse_json(text)), made.plant->layout());
    for (const Event& event : format::parse_scenario(scenario_text(made), *made.plant))
      EXPECT_TRUE(!event.chain || event.chain->attached);
  }
}

TEST(Generate, OnlyLiveChainsAreRetiredAndEveryOutageEnds) {
  std::set<std::string> live;
  std::vector<NodeIndex> down;
  std::vector<std::size_t> outages;
  for (const Event& event : generate({.chains = 3, .storm = true}).scenario) {
    if (event.op == Event::Op::put) live.insert(event.id);
    EXPECT_TRUE(event.op != Event::Op::retire || live.erase(event.id) == 1);
    EXPECT_TRUE(event.op != Event::Op::restore || event.nodes == down);
    if (event.op == Event::Op::fail) down = event.nodes;
    if (event.op == Event::Op::restore) outages.push_back(down.size());
  }
  EXPECT_EQ(outages, (std::vector<std::size_t>{1, 8, 1, 40}));
}

TEST(Generate, RefusesARecipeThatMakesNoSense) {
  for (const Recipe& recipe : std::initializer_list<Recipe>{{.topology = "star"},
                                                            {.topology = "campus", .programs = 2},
                                                            {.topology = "campus", .edge_nodes = 5'001},
                                                            {.edge_nodes = 0},
                                                            {.chains = -1},
                                                            {.seconds = 1e9},
                                                            {.seconds = 0, .storm = true}}) {
    EXPECT_THROW(generate(recipe), InputError);
  }
}

}  // namespace
}  // namespace hollowmere::workload
