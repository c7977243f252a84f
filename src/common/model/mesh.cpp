#include "model/mesh.h"

#include <absl/container/flat_hash_map.h>
#include <algorithm>
#include <boost/crc.hpp>
#include <cmath>
#include <functional>
#include <numeric>
#include <queue>
#include <tuple>

#include "base/sorted.h"

namespace hollowmere {
namespace {

// Each tree adds to the tables of all switches. More than these must open much new room, as a further spine does.
constexpr std::size_t kUsualHubTrees = 8;
constexpr std::int64_t kStepsInQueue = 8;  // for each entry, which takes about as long as so many tries of a trunk

std::int64_t whole_mbps(const Link& trunk) { return std::max<std::int64_t>(std::llround(std::ceil(trunk.mbps)), 1); }

std::vector<std::uint32_t> numbers_below(std::size_t count) {
  std::vector<std::uint32_t> numbers(count);
  std::iota(numbers.begin(), numbers.end(), 0);
  return numbers;
}

}  // namespace

bool Pieces::join(std::uint32_t one, std::uint32_t other) {
  while (parents_[one] != kNone) one = parents_[one];
  while (parents_[other] != kNone) other = parents_[other];
  if (one == other) return false;
  if (sizes_[one] > sizes_[other]) std::swap(one, other);
  parents_[joined_.emplace_back(one)] = other;
  sizes_[other] += sizes_[one];
  return true;
}

void Pieces::undo_join() {
  sizes_[std::exchange(parents_[joined_.back()], kNone)] -= sizes_[joined_.back()];
  joined_.pop_back();
}

std::int64_t length_of(const Link& trunk) { return 1'000 + 2'500'000 / whole_mbps(trunk); }

std::pair<std::uint32_t, std::string_view> rank_of(std::string_view id) {
  boost::crc_32_type sum;
  sum.process_bytes(id.data(), id.size());
  return {sum.checksum(), id};
}

Mesh::Mesh(const Layout& layout, std::vector<LinkIndex> links, std::int64_t& steps_left)
    : links_(std::move(links)), steps_left_(steps_left) {
  const auto ranked = [&](NodeIndex node) { return std::pair(rank_of(layout.nodes[node].id), std::uint32_t{node}); };
  std::vector<decltype(ranked(0))> nodes;
  for (const LinkIndex link : links_)
    nodes.insert(nodes.end(), {ranked(layout.links[link].a), ranked(layout.links[link].b)});
  sort_and_drop_repeats(nodes);
  for (const auto& [rank, node] : nodes) switches_.push_back({.node = node});
  for (const LinkIndex index : links_) {
    const Link& link = layout.links[index];
    const auto plug_into = [&](NodeIndex node) {
      const std::uint32_t number = std::ranges::lower_bound(nodes, ranked(node)) - nodes.begin();
      switches_[number].trunks.push_back(trunks_.size());
      switches_[number].mbps += whole_mbps(link);
      return number;
    };
    const auto [low, high] = std::minmax({plug_into(link.a), plug_into(link.b)});
    trunks_.push_back({low, high, length_of(link)});
  }
}

void Mesh::add(Tree tree) {
  for (std::size_t trunk = 0; trunk < trunks_.size(); ++trunk) trunks_[trunk].uses += tree[trunk] ? 1 : 0;
  for (Switch& one : switches_)
    one.is_bypassed |= std::ranges::count_if(one.trunks, [&](std::uint32_t trunk) -> bool { return tree[trunk]; }) == 1;
  trees_.push_back(std::move(tree));
}

// Of two paths that are equally long, a hub's tree takes the one whose last trunk is in fewer trees. That spreads the
// trees over parallel trunks.
Mesh::Trunks Mesh::shortest_paths(std::uint32_t from, std::span<const std::uint32_t> targets,
                                  std::optional<PartIndex> without) {
  using Entry = std::tuple<std::int64_t, std::size_t, std::uint32_t, std::uint32_t>;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue;
  queue.emplace(0, 0, 0, from);
  absl::flat_hash_map<std::uint32_t, std::optional<std::uint32_t>> reached_by;  // until the trunk is in the result
  Trunks paths;
  for (std::uint32_t target : targets) {
    while (!reached_by.contains(target)) {
      const auto [distance, uses, last, at] = queue.top();
      queue.pop();
      if (!reached_by.try_emplace(at, at == from ? std::nullopt : std::optional(last)).second) continue;
      steps_left_ -= kStepsInQueue * std::ssize(switches_[at].trunks);
      for (const std::uint32_t next : switches_[at].trunks) {
        const std::uint32_t to = trunks_[next].other_than(at);
        if (without != link_part(links_[next]) && without != node_part(switches_[to].node) && !reached_by.contains(to))
          queue.emplace(distance + trunks_[next].length, without ? 0 : trunks_[next].uses, next, to);
      }
    }
    while (const std::optional<std::uint32_t> trunk = std::exchange(reached_by.at(target), std::nullopt))
      target = trunks_[paths.emplace_back(*trunk)].other_than(target);
  }
  return paths;
}

void Mesh::add_hub_trees(std::size_t most, bool is_new) {
  const std::vector<std::uint32_t> all = numbers_below(switches_.size());
  std::vector<std::uint32_t> hubs = all;
  std::ranges::stable_sort(hubs, std::greater(), [&](std::uint32_t one) { return switches_[one].mbps; });
  const std::int64_t most_mbps = switches_[hubs.front()].mbps;
  std::erase_if(hubs, [&](std::uint32_t one) { return 2 * switches_[one].mbps < most_mbps; });
  hubs.resize(std::min(hubs.size(), most));
  for (bool has_added = true; std::exchange(has_added, false); is_new = false) {
    for (const std::uint32_t hub : hubs) {
      if (trees_.size() >= most) return;
      Tree tree(trunks_.size());
      std::size_t unused = 0;
      for (const std::uint32_t trunk : shortest_paths(hub, all, std::nullopt)) {
        tree[trunk] = true;
        unused += trunks_[trunk].uses == 0 ? 1 : 0;
      }
      if (trees_.size() >= kUsualHubTrees && 4 * unused < switches_.size()) continue;
      if (unused == 0 && (!is_new || std::ranges::count(trees_, tree) > 0)) continue;
      add(std::move(tree));
      has_added = true;
    }
  }
}

PartIndex Mesh::part_of(const Need& need) const {
  return need.kind == Need::avoid_switch ? node_part(switches_[need.index].node) : link_part(links_[need.index]);
}

bool Mesh::is_met(const Need& need) const {
  if (need.kind == Need::avoid_switch) return switches_[need.index].is_bypassed;
  return trunks_[need.index].uses != (need.kind == Need::use_trunk ? 0 : trees_.size());
}

// A tree that joins a part's neighbours without it cannot lead through the part as well, since it has no loop.
Mesh::Trunks Mesh::trunks_for(const Need& need) {
  if (need.kind == Need::use_trunk) return {need.index};
  std::vector<std::uint32_t> neighbours;
  if (need.kind == Need::avoid_trunk) {
    neighbours = {trunks_[need.index].low, trunks_[need.index].high};
  } else {
    for (const std::uint32_t trunk : switches_[need.index].trunks)
      neighbours.push_back(trunks_[trunk].other_than(need.index));
  }
  const auto best_connected = [&](std::uint32_t one) { return std::pair(-switches_[one].mbps, one); };
  return shortest_paths(std::ranges::min(neighbours, {}, best_connected), neighbours, part_of(need));
}

// Takes the trunks of each need that closes no loop with those before it, and the rest from the model where it can.
Mesh::Tree Mesh::tree_for(std::span<const Need> needs, const Tree& model) {
  Tree tree(trunks_.size());
  Pieces pieces(switches_.size());
  Trunks taken;
  const auto take = [&](std::uint32_t trunk) -> bool {
    --steps_left_;
    if (!tree[trunk] && pieces.join(trunks_[trunk].low, trunks_[trunk].high)) tree[taken.emplace_back(trunk)] = true;
    return tree[trunk];
  };
  for (const Need& need : needs) {
    taken.clear();
    if (std::ranges::all_of(need.trunks, take)) continue;
    for (const std::uint32_t trunk : taken) {
      tree[trunk] = false;
      pieces.undo_join();
    }
  }
  Trunks rest = numbers_below(trunks_.size());
  std::ranges::sort(rest, {}, [&](std::uint32_t one) { return std::tuple(!model[one], trunks_[one].length, one); });
  std::ranges::for_each(rest, take);
  return tree;
}

std::optional<PartIndex> Mesh::add_detour_trees(std::size_t most) {
  if (trunks_.size() == 1) return std::nullopt;  // it lies on no loop
  std::vector<Need> needs;
  for (const Need::Kind kind : {Need::use_trunk, Need::avoid_trunk, Need::avoid_switch}) {
    for (const std::uint32_t index : numbers_below(kind == Need::avoid_switch ? switches_.size() : trunks_.size())) {
      Need need{.kind = kind, .index = index};
      // A tree without one of its trunks leads around a switch that has only two.
      if (is_met(need) || (kind == Need::avoid_switch && switches_[index].trunks.size() == 2)) continue;
      if (trees_.size() >= most || steps_left_ < 0) return part_of(need);
      need.trunks = trunks_for(need);
      needs.push_back(std::move(need));
    }
  }
  for (const std::size_t models = trees_.size(); !needs.empty();) {
    if (trees_.size() >= most || steps_left_ < 0) return part_of(needs.front());
    add(tree_for(needs, trees_[trees_.size() % models]));
    std::erase_if(needs, [&](const Need& need) { return is_met(need); });
  }
  return std::nullopt;
}

}  // namespace hollowmere
