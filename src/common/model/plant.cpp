#include "model/plant.h"

#include <absl/strings/ascii.h>
#include <algorithm>
#include <cmath>

#include "base/sorted.h"
#include "model/spec.h"
#include "model/tree_choice.h"
#include "model/trees.h"

namespace hollowmere {
namespace {

template <class Map>
std::optional<std::uint32_t> look_up(const Map& map, std::string_view id) {
  const auto found = map.find(id);
  return found == map.end() ? std::nullopt : std::optional(found->second);
}

std::string plainly(std::string_view label) {
  std::string plain = absl::AsciiStrToLower(std::string(label));
  std::erase_if(plain, [](char letter) { return letter == ' ' || absl::ascii_ispunct(letter); });
  return plain;
}

}  // namespace

// Even, like the number of a node. Two names with one hash count as one zone, which asks more of a protection, not
// less.
PartIndex zone_part(std::string_view name) {
  constexpr std::uint64_t kNumbers = kNoZone / 2 - 1;
  return name.empty() ? kNoZone : PartIndex(kNoZone + 2 * (1 + key_of_name(name) % kNumbers));
}

double Jitter::exceeds(double us) const {
  if (us < 0) return 1;
  // The floor keeps an unbounded delay from ever passing for a hard bound.
  if (exponential_p99_us > 0) return std::max(std::pow(0.01, us / exponential_p99_us), 1e-300);
  if (table.empty()) return 0;
  const auto after = std::ranges::upper_bound(table, us, {}, &Point::us);
  return after == table.begin() ? 1 : std::prev(after)->tail;
}

Plant::Plant(Layout layout)
    : layout_(std::move(layout)), ports_(nodes().size()), capacity_(3 * std::max(nodes().size(), links().size())) {
  node_by_id_.reserve(nodes().size());
  link_by_id_.reserve(links().size());
  absl::flat_hash_map<std::string_view, std::uint32_t> zones;
  for (NodeIndex index = 0; index < nodes().size(); ++index) {
    const Node& node = nodes()[index];
    zones_.push_back(zones.try_emplace(node.zone, zones.size()).first->second);
    const PartIndex zone = zone_by_node_.emplace_back(zone_part(node.zone));
    if (node.removed) continue;
    if (zone != kNoZone) {
      if (!nodes_by_zone_.contains(zone)) zone_parts_.push_back(zone);
      nodes_by_zone_[zone].push_back(index);
    }
    node_by_id_.emplace(node.id, index);
    if (node.passive || !node.hosts.empty()) {
      roles_.resize(nodes().size());
      roles_[index] = node.passive ? Role::passive : Role::hosted;
    }
    capacity_[node_resource(index)] = node.lanes;
    if (node.kind == NodeKind::edge) edge_labels_.insert(edge_labels_.end(), node.labels.begin(), node.labels.end());
  }
  sort_and_drop_repeats(edge_labels_);
  for (const std::string_view label : edge_labels_) spellings_[plainly(label)].push_back(label);
  for (LinkIndex index = 0; index < links().size(); ++index) {
    const Link& link = links()[index];
    ends_.push_back({link.a, link.b});
    if (link.removed) continue;
    link_by_id_.emplace(link.id, index);
    const ResourceIndex forth = link_resource(index, false);
    const ResourceIndex back = link_resource(index, true);
    capacity_[forth] = capacity_[back] = link.slot_bytes;
    ports_[link.a].push_back({link.b, index, forth, back});
    ports_[link.b].push_back({link.a, index, back, forth});
  }
  if (has_segments()) trees_ = std::make_shared<const Trees>(*this, choose_trees(layout_));
}

const std::shared_ptr<const Plant>& Plant::with_removed_parts() const {
  std::call_once(has_restored_, [this] {
    if (node_by_id_.size() == nodes().size() && link_by_id_.size() == links().size()) return;
    Layout layout = layout_;
    for (Node& node : layout.nodes) node.removed = node.removed && find_node(node.id);
    for (Link& link : layout.links) {
      if (link.removed) link.trees.emplace();  // its former trees may have been joined up in another place
      link.removed = link.removed && find_link(link.id);
    }
    restored_ = std::make_shared<const Plant>(std::move(layout));
  });
  return restored_;
}

const Jitter& Plant::jitter(JitterIndex index) const {
  static const Jitter kNone;
  return index == kNoJitter ? kNone : layout_.profiles[index];
}

std::span<const std::string_view> Plant::spellings_of(std::string_view label) const {
  const auto found = spellings_.find(plainly(label));
  return found == spellings_.end() ? std::span<const std::string_view>() : found->second;
}

std::span<const NodeIndex> Plant::nodes_in(PartIndex zone) const {
  const auto found = nodes_by_zone_.find(zone);
  return found == nodes_by_zone_.end() ? std::span<const NodeIndex>() : found->second;
}

bool Plant::has_part(PartIndex part) const {
  if (is_zone_part(part)) return nodes_by_zone_.contains(part);
  const std::uint32_t index = index_of_part(part);
  return is_link_part(part) ? index < links().size() && !links()[index].removed
                            : index < nodes().size() && !nodes()[index].removed;
}

const std::string& Plant::part_id(PartIndex part) const {
  static const std::string kFormerZone = "(former)";
  if (is_zone_part(part)) return has_part(part) ? nodes()[nodes_in(part).front()].zone : kFormerZone;
  return is_link_part(part) ? links()[index_of_part(part)].id : nodes()[index_of_part(part)].id;
}

NodeIndex Plant::home(NodeIndex node) const {
  if (nodes()[node].kind != NodeKind::device) return node;
  if (has_segments() && std::ranges::any_of(ports(node), [&](const Port& port) { return is_paced(port.out); }))
    return node;
  for (const NodeKind kind : {NodeKind::network_switch, NodeKind::edge}) {
    for (const Port& port : ports(node)) {
      if (nodes()[port.to].kind == kind) return port.to;
    }
  }
  return node;
}

std::optional<NodeIndex> Plant::find_node(std::string_view id) const { return look_up(node_by_id_, id); }

std::optional<LinkIndex> Plant::find_link(std::string_view id) const { return look_up(link_by_id_, id); }

}  // namespace hollowmere
