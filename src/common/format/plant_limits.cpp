#include "format/plant_limits.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <fmt/core.h>
#include <algorithm>

#include "base/error.h"
#include "model/probes.h"
#include "model/tree_choice.h"

namespace hollowmere::format {
namespace {

// `count` may stop as soon as it has passed the number that it is given.
template <class Subject>
struct Limit {
  std::int64_t (*count)(const Subject&, std::int64_t most);
  std::int64_t most;
  const char* field;
  const char* what;

  void check(const Subject& offered, const Subject* stored) const {
    if (count(offered, most) <= most) return;
    const std::int64_t allowed = stored != nullptr ? std::max(most, count(*stored, INT64_MAX)) : most;
    if (allowed > most && count(offered, allowed) <= allowed) return;
    throw InputError(fmt::format("{}: the plant is past the limit of {} {}", field, allowed, what), field);
  }
};

std::int64_t passive_switches(const Layout& layout, std::int64_t /*most*/) {
  return std::ranges::count_if(layout.nodes, [](const Node& node) { return node.passive && !node.removed; });
}

std::int64_t trunks(const Layout& layout, std::int64_t /*most*/) {
  return std::ranges::count_if(layout.links, [&](const Link& link) { return is_trunk(layout, link); });
}

bool is_paced(const Layout& layout, const Link& link) {
  const auto lacks_agent = [&](NodeIndex end) { return layout.nodes[end].passive || !layout.nodes[end].hosts.empty(); };
  return lacks_agent(link.a) || lacks_agent(link.b);
}

std::int64_t paced_links_of_a_node(const Layout& layout, std::int64_t /*most*/) {
  std::vector<std::int64_t> links(layout.nodes.size());
  std::int64_t highest = 0;
  for (const Link& link : layout.links) {
    if (!link.removed && is_paced(layout, link)) highest = std::max({highest, ++links[link.a], ++links[link.b]});
  }
  return highest;
}

std::int64_t slots(const Layout& layout, std::int64_t /*most*/) {
  const auto has_lanes = [](const Node& node) { return node.kind == NodeKind::edge && !node.removed; };
  const auto has_slots = [&](const Link& link) { return !link.removed && !is_paced(layout, link); };
  return (std::ranges::count_if(layout.nodes, has_lanes) + 2 * std::ranges::count_if(layout.links, has_slots)) *
         layout.timing.slots();
}

// Over each tree of the device's cable, to each link of the host. Where there is no such way, looking counts as one.
std::int64_t links_of_stretches(const Plant& plant, const Plant::Port& cable, NodeIndex host, std::int64_t most) {
  std::int64_t links = 1;
  for (std::size_t tree = 0; tree < plant.trees().count(); ++tree) {
    if (!plant.trees().of(cable.link)[tree]) continue;
    for (const Plant::Port& card : plant.ports(host)) {
      links +=
          std::max<std::int64_t>(std::ssize(links_of(plant, {cable.out, card.in, static_cast<TreeIndex>(tree)})), 1);
      if (links > most) return links;
    }
  }
  return links;
}

std::int64_t links_of_all_stretches(const Plant& plant, std::int64_t most) {
  std::int64_t links = 0;
  for (NodeIndex device = 0; device < plant.nodes().size() && links <= most; ++device) {
    for (const NodeIndex host : plant.nodes()[device].hosts) {
      for (const Plant::Port& cable : plant.ports(device))
        links += links_of_stretches(plant, cable, host, most - links);
    }
  }
  return links;
}

constexpr std::array<Limit<Layout>, 4> kLimitsOfParts{{
    {passive_switches, 20'000, "nodes", "passive switches"},
    {trunks, 40'000, "links", "links between passive switches"},
    {paced_links_of_a_node, 2'048, "links",
     "links of one node that have a passive switch or a hosted device at an end"},
    {slots, 1'000'000'000, "hyperperiod_us", "slots on all edge nodes and in both directions of all links together"},
}};

constexpr Limit<Plant> kLimitOfStretches{links_of_all_stretches, 8'000'000, "nodes",
                                         "links on all ways between hosted devices and their hosts together"};
constexpr Limit<Plant> kLimitOfProbes{steps_to_choose_probes, 150'000'000, "links",
                                      "steps of the search for the ways that watch its passive switches"};

bool has_zone(const Layout& layout, const std::string& zone) {
  return std::ranges::any_of(layout.nodes, [&](const Node& node) { return !node.removed && node.zone == zone; });
}

// One room under two spellings would count as two, and a chain's fallback could lie in the room that it is to outlast.
void check_spelling_of_zones(const Layout& layout, const Layout* stored) {
  absl::flat_hash_map<std::string, const Node*> first_in_zone;
  absl::flat_hash_set<std::string_view> seen;
  for (const Node& node : layout.nodes) {
    if (node.removed || !seen.insert(node.zone).second) continue;
    const auto [entry, is_new] = first_in_zone.emplace(absl::AsciiStrToLower(node.zone), &node);
    const Node& first = *entry->second;
    if (is_new || (stored != nullptr && has_zone(*stored, first.zone) && has_zone(*stored, node.zone))) continue;
    throw InputError(fmt::format(R"(nodes: the zones "{}" of "{}" and "{}" of "{}" differ only in their case; )"
                                 "spell one zone alike, or give two zones different names",
                                 first.zone, first.id, node.zone, node.id),
                     "nodes");
  }
}

}  // namespace

void PlantLimits::check_parts(const Layout& layout) const {
  const Layout* stored = stored_ != nullptr ? &stored_->layout() : nullptr;
  for (const auto& limit : kLimitsOfParts) limit.check(layout, stored);
  check_spelling_of_zones(layout, stored);
}

void PlantLimits::check_ways(const Plant& plant) const {
  kLimitOfStretches.check(plant, stored_);
  if (stored_ == nullptr || !need_the_same_probes(*stored_, plant)) kLimitOfProbes.check(plant, stored_);
}

}  // namespace hollowmere::format
