#include "model/plant_change.h"

#include <algorithm>

#include "model/tree_choice.h"
#include "model/trees.h"

namespace hollowmere {
namespace {

// Puts a part in its old place if it has one, and says where it went.
template <class Part>
std::uint32_t place(std::vector<Part>& parts, std::optional<std::uint32_t> index, Part part) {
  if (!index) {
    index = parts.size();
    parts.emplace_back();
  }
  parts[*index] = std::move(part);
  return *index;
}

// Trees that are added after the present ones alter no way, and no way's name.
bool keeps_its_trees(const Plant& present, const Plant& next, LinkIndex link) {
  const TreeSet changed = present.trees().of(link) ^ next.trees().of(link);
  return changed.none() || lowest_of(changed) >= present.trees().count();
}

bool is_trunk_of_both(const Plant& present, const Plant& next, LinkIndex link) {
  return link < present.links().size() && is_trunk(present.layout(), present.links()[link]) &&
         is_trunk(next.layout(), next.links()[link]);
}

template <class Part>
bool is_altered(const Plant& present, Part before, const Plant& next, const Part& after) {
  before.description = after.description;
  return differs(present.layout(), std::move(before), next.layout(), after);
}

template <class Part>
std::vector<Part> all_removed(std::vector<Part> parts) {
  for (Part& part : parts) {
    part.removed = true;
    part.jitter = kNoJitter;
    if constexpr (std::is_same_v<Part, Node>) part.stall.reset();
  }
  return parts;
}

// Layout::former_cycles_us, once the plant has the cycle `next_us`.
std::vector<std::int32_t> former_cycles(const Layout& present, std::int32_t next_us) {
  constexpr std::size_t kMostKept = 3;  // a request that is refused may be read again with each
  std::vector<std::int32_t> cycles = present.former_cycles_us;
  cycles.insert(cycles.begin(), present.timing.cycle_us);
  std::erase(cycles, next_us);
  cycles.resize(std::min(cycles.size(), kMostKept));
  return cycles;
}

// A device lives at the far end of its first link, by index. So the links that would come before the one that is first
// in `wanted` go to the end. `places` has the index in `next` of each link of `wanted`.
void keep_homes(const Layout& wanted, std::span<const LinkIndex> places, Layout& next) {
  struct Cable {
    LinkIndex place;
    NodeIndex to;
  };
  std::vector<std::vector<Cable>> by_device(wanted.nodes.size());
  for (LinkIndex index = 0; index < wanted.links.size(); ++index) {
    const Link& link = wanted.links[index];
    for (const auto& [end, to] : {std::pair(link.a, link.b), std::pair(link.b, link.a)}) {
      const Node& node = wanted.nodes[end];
      if (node.kind == NodeKind::device && node.hosts.empty()) by_device[end].push_back({places[index], to});
    }
  }
  const auto kind_of = [&](const Cable& cable) { return wanted.nodes[cable.to].kind; };
  for (const std::vector<Cable>& cables : by_device) {
    if (std::ranges::any_of(cables, [&](const Cable& cable) { return wanted.nodes[cable.to].passive; })) continue;
    auto first = std::ranges::find(cables, NodeKind::network_switch, kind_of);
    if (first == cables.end()) first = std::ranges::find(cables, NodeKind::edge, kind_of);
    if (first == cables.end()) continue;
    for (const Cable& cable : cables) {
      if (cable.place > first->place || cable.to == first->to || kind_of(cable) != kind_of(*first)) continue;
      next.links.push_back(next.links[cable.place]);
      next.links[cable.place] = all_removed<Link>({next.links.back()}).front();
    }
  }
}

}  // namespace

Layout renumber(const Plant& present, const Layout& wanted) {
  Layout next{
      wanted.name,       wanted.timing, wanted.profiles, all_removed(present.nodes()), all_removed(present.links()),
      wanted.description};
  next.packets = wanted.packets;
  next.max_trees = wanted.max_trees;
  next.former_cycles_us = former_cycles(present.layout(), wanted.timing.cycle_us);
  // A node that was removed gets its place back, since specs that allow it still name that place.
  absl::flat_hash_map<std::pair<std::string_view, NodeKind>, NodeIndex> known;
  for (NodeIndex index = 0; index < present.nodes().size(); ++index) {
    known[{present.nodes()[index].id, present.nodes()[index].kind}] = index;
  }
  std::vector<NodeIndex> moved;
  for (const Node& node : wanted.nodes) {
    const auto found = known.find({node.id, node.kind});
    moved.push_back(place(next.nodes, found == known.end() ? std::nullopt : std::optional(found->second), node));
  }
  for (const NodeIndex node : moved) {
    for (NodeIndex& host : next.nodes[node].hosts) host = moved[host];
  }
  std::vector<LinkIndex> places;
  for (Link link : wanted.links) {
    link.a = moved[link.a];
    link.b = moved[link.b];
    std::optional<LinkIndex> index = present.find_link(link.id);
    if (index && present.links()[*index].a == link.b) {
      std::swap(link.a, link.b);
      std::swap(link.a_port, link.b_port);
    }
    if (index && (present.links()[*index].a != link.a || present.links()[*index].b != link.b)) index.reset();
    places.emplace_back(place(next.links, index, std::move(link)));
  }
  keep_homes(wanted, places, next);
  return next;
}

std::optional<LinkIndex> trunk_with_other_trees(const Plant& present, const Layout& wanted, const Plant& next) {
  for (const Link& link : wanted.links) {
    const std::optional<LinkIndex> index =
        link.trees || !is_trunk(wanted, link) ? std::nullopt : next.find_link(link.id);
    if (index && is_trunk_of_both(present, next, *index) && !keeps_its_trees(present, next, *index)) return index;
  }
  return std::nullopt;
}

std::vector<PartIndex> altered_parts(const Plant& present, const Plant& next) {
  const bool retimed = present.timing() != next.timing() || present.layout().packets != next.layout().packets;
  std::vector<PartIndex> altered;
  for (NodeIndex index = 0; index < present.nodes().size(); ++index) {
    if (is_altered(present, present.nodes()[index], next, next.nodes()[index])) altered.push_back(node_part(index));
  }
  for (LinkIndex index = 0; index < present.links().size(); ++index) {
    Link link = present.links()[index];
    if (is_trunk_of_both(present, next, index) && keeps_its_trees(present, next, index))
      link.trees = next.links()[index].trees;
    if (retimed || is_altered(present, std::move(link), next, next.links()[index])) altered.push_back(link_part(index));
  }
  return altered;
}

std::vector<PartIndex> devices_changing_homes(const Plant& present, const Plant& next) {
  std::vector<PartIndex> devices;
  for (NodeIndex node = 0; node < present.nodes().size(); ++node) {
    if (present.home(node) != next.home(node)) devices.push_back(node_part(node));
  }
  return devices;
}

Rebooking::Rebooking(const Plant& present, const Plant& next) {
  const Layout& before = present.layout();
  const Layout& after = next.layout();
  if (before.timing != after.timing || before.packets != after.packets ||
      present.has_segments() != next.has_segments()) {
    concerns_any_ = true;
    return;
  }
  const auto is_as_it_was = [&](NodeIndex node) {
    return node < after.nodes.size() && !differs(before, before.nodes[node], after, after.nodes[node]);
  };
  const auto keep = [&](ResourceIndex resource, bool is_kept) {
    is_kept_[resource] = is_kept;
    concerns_any_ |= !is_kept;
  };
  is_kept_.resize(present.resource_bound());
  for (NodeIndex node = 0; node < before.nodes.size(); ++node) {
    const NodeIndex home = present.home(node);
    keep(node_resource(node), is_as_it_was(node) && next.home(node) == home && (home == node || is_as_it_was(home)));
  }
  for (LinkIndex index = 0; index < before.links.size(); ++index) {
    const Link& link = before.links[index];
    const bool is_kept = index < after.links.size() && !differs(before, link, after, after.links[index]) &&
                         is_kept_[node_resource(link.a)] && is_kept_[node_resource(link.b)];
    for (const bool backwards : {false, true}) keep(link_resource(index, backwards), is_kept);
  }
}

bool Rebooking::concerns(const Grant& grant) const {
  return std::ranges::any_of(
      grant.hops, [&](const Hop& hop) { return hop.resource >= is_kept_.size() || !is_kept_[hop.resource]; });
}

}  // namespace hollowmere
