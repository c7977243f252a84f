// What a plant's trees ask of its passive switches, and how much longer its ways are than the shortest paths.
// journal/ways.md has the figures.
//
//   way_tables PLANT

#include <fmt/core.h>
#include <algorithm>
#include <map>
#include <numeric>
#include <random>

#include "format/read.h"
#include "model/ways.h"

namespace hollowmere {
namespace {

using Counts = std::vector<std::int64_t>;

void print(std::string_view what, Counts counts) {
  if (counts.empty()) return;
  std::ranges::sort(counts);
  const double mean = std::accumulate(counts.begin(), counts.end(), 0.0) / static_cast<double>(counts.size());
  fmt::print("{}: mean {:.2f}, median {}, most {}\n", what, mean, counts[counts.size() / 2], counts.back());
}

void print_tables(const Plant& plant) {
  using ByPort = std::map<std::uint32_t, std::int64_t>;
  // By switch and tree: how many cards, and how many switches with cards, lie behind each port.
  std::map<std::uint32_t, std::map<TreeIndex, std::array<ByPort, 2>>> tables;
  ByPort addresses;
  for_each_destination(plant, [&](const Destination& to) {
    for (const ResourceIndex last : to.lasts) {
      ++addresses[last];
      ++tables[plant.from(last)][to.tree][0][last];
    }
    for (const ResourceIndex trunk : to.trunks) {
      auto& [cards, switches] = tables[plant.from(trunk)][to.tree];
      cards[trunk] += std::ssize(to.lasts);
      ++switches[trunk];
    }
  });
  const auto entries = [&](std::size_t kind, bool has_default) {
    Counts counts;
    for (const auto& [node, trees] : tables) {
      std::int64_t& count = counts.emplace_back();
      for (const auto& [tree, kinds] : trees) {
        std::int64_t most = 1;
        for (const auto& [port, behind] : kinds.at(kind)) {
          count += behind;
          most = std::max(most, behind);
        }
        if (has_default) count -= most - 1;
      }
    }
    return counts;
  };
  Counts of_cards;
  for (const auto& [card, count] : addresses) of_cards.push_back(count);
  fmt::print("trees: {}\n", plant.trees().count());
  print("addresses of a card", of_cards);
  print("static entries of a switch", entries(0, false));
  print("with a default port for each tree", entries(0, true));
  print("and with a subnet for each switch", entries(1, true));
}

// Zero if there is none.
std::int64_t shortest_path(const Plant& plant, NodeIndex from, NodeIndex to, std::optional<PartIndex> without) {
  Counts links(plant.nodes().size());
  std::vector<NodeIndex> queue{from};
  for (std::size_t next = 0; next < queue.size() && links[to] == 0; ++next) {
    for (const Plant::Port& port : plant.ports(queue[next])) {
      if (links[port.to] > 0 || without == link_part(port.link) || without == node_part(port.to)) continue;
      links[port.to] = links[queue[next]] + 1;
      if (plant.is_passive(port.to)) queue.push_back(port.to);
    }
  }
  return links[to];
}

// Between random devices and edge nodes, and then without a random part of the shortest way.
void print_lengths(const Plant& plant) {
  std::mt19937 dice(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the figures are to be the same each time.
  const auto any = [&](NodeKind kind) {
    for (;;) {
      if (const NodeIndex node = dice() % plant.nodes().size(); plant.nodes()[node].kind == kind) return node;
    }
  };
  Counts longer;
  Counts longer_around;
  int lacking = 0;
  for (int pair = 0; pair < 2'000; ++pair) {
    const NodeIndex device = any(NodeKind::device);
    const NodeIndex edge = any(NodeKind::edge);
    std::vector<std::vector<ResourceIndex>> ways;
    for (const Way& way : ways_between(plant, device, edge)) ways.push_back(links_of(plant, way));
    if (ways.empty()) continue;
    longer.push_back(std::ssize(ways.front()) - shortest_path(plant, device, edge, {}));
    const ResourceIndex link = ways.front()[dice() % ways.front().size()];
    const PartIndex part = dice() % 2 == 0 ? part_of(link) : node_part(plant.to(link));
    const auto is_hit = [&](ResourceIndex one) { return part == part_of(one) || part == node_part(plant.to(one)); };
    std::erase_if(ways, [&](const auto& links) { return std::ranges::any_of(links, is_hit); });
    const std::int64_t around = shortest_path(plant, device, edge, part);
    if (!ways.empty()) longer_around.push_back(std::ssize(ways.front()) - around);
    if (ways.empty() && around > 0) ++lacking;
  }
  print("links more than the shortest path", longer);
  print("the same around a failed part", longer_around);
  fmt::print("failed parts with a path around but no way: {} of {}\n", lacking, lacking + std::ssize(longer_around));
}

}  // namespace
}  // namespace hollowmere

int main(int count, char** words) {
  if (count != 2) return fmt::print(stderr, "usage: way_tables PLANT\n"), 2;
  const hollowmere::PlantPtr plant = hollowmere::format::load_plant(words[1]);
  if (!plant->has_segments()) return fmt::print(stderr, "the plant has no passive switches\n"), 2;
  hollowmere::print_tables(*plant);
  hollowmere::print_lengths(*plant);
}
