#include "model/plant_edit.h"

#include <xxhash.h>
#include <algorithm>
#include <iterator>
#include <mutex>

#include "base/codec.h"
#include "base/sorted.h"
#include "model/plant_change.h"
#include "model/probes.h"
#include "model/tree_choice.h"

namespace hollowmere {
namespace {

template <class Part>
using Rows = std::vector<PlantEdit::Row<Part>>;

template <class Part>
Rows<Part> rows_between(const std::vector<Part>& before, const std::vector<Part>& after) {
  Rows<Part> rows;
  for (std::uint32_t index = 0; index < after.size(); ++index) {
    if (index >= before.size() || before[index] != after[index]) rows.push_back({index, after[index]});
  }
  return rows;
}

template <class Part>
std::vector<Part> with_rows(const std::vector<Part>& before, const Rows<Part>& rows) {
  std::vector<Part> parts;
  parts.reserve(before.size() + rows.size());
  parts.assign(before.begin(), before.end());
  for (const auto& [index, part] : rows) {
    if (index > parts.size()) throw DecodeError("an edit of the plant leaves a gap");
    (index == parts.size() ? parts.emplace_back() : parts[index]) = part;
  }
  return parts;
}

// Both ascend.
std::vector<Way> only_in(std::span<const Way> these, std::span<const Way> others) {
  std::vector<Way> ways;
  std::ranges::set_difference(these, others, std::back_inserter(ways));
  return ways;
}

std::vector<Way> watched_ways(const Plant& plant) {
  std::vector<Way> ways;
  std::ranges::merge(probes_of(plant).all(), probes_of(plant).stretches(), std::back_inserter(ways));
  return ways;
}

PlantPtr edited(const Plant& present, const PlantEdit& edit) {
  Layout layout = edit.rest;
  layout.nodes = with_rows(present.nodes(), edit.nodes);
  layout.links = with_rows(present.links(), edit.links);
  std::vector<Way> probes;
  std::ranges::merge(only_in(probes_of(present).all(), edit.lost_probes), edit.new_probes, std::back_inserter(probes));
  return stored_plant(std::move(layout), std::move(probes));
}

bool only_adds(const Plant& present, const PlantChange& change) {
  const auto may_get_links = [&](NodeIndex node) {
    return node >= present.nodes().size() || present.nodes()[node].kind == NodeKind::network_switch;
  };
  const auto settings_of = [](const Layout& layout) {
    return std::tie(layout.timing, layout.packets, layout.profiles);
  };
  return change.altered.empty() && present.has_segments() == change.next->has_segments() &&
         settings_of(present.layout()) == settings_of(change.next->layout()) &&
         std::ranges::all_of(change.edit->links, [&](const PlantEdit::Row<Link>& row) {
           return row.index < present.links().size() || (may_get_links(row.part.a) && may_get_links(row.part.b));
         });
}

// Whether there may be a new way between two nodes that were there.
bool opens_ways(const Plant& present, const Plant& next) {
  if (!next.has_segments()) return false;
  std::size_t trunks_of_old_switches = 0;
  for (const Link& link : std::span(next.links()).subspan(present.links().size())) {
    for (const NodeIndex end : {link.a, link.b})
      trunks_of_old_switches += is_trunk(next.layout(), link) && end < present.nodes().size() ? 1 : 0;
  }
  return trunks_of_old_switches > 1 || present.trees().count() != next.trees().count();
}

std::vector<NodeIndex> nodes_concerned(const Plant& present, const PlantChange& change) {
  const Plant& next = *change.next;
  std::vector<NodeIndex> nodes;
  for (const auto& [index, node] : change.edit->nodes) {
    nodes.emplace_back(index);
    std::ranges::copy(node.hosts, std::back_inserter(nodes));
  }
  for (const auto& [index, link] : change.edit->links) nodes.insert(nodes.end(), {link.a, link.b});
  for (const std::vector<Way>* ways : {&change.new_ways, &change.lost_ways}) {
    for (const Way& way : *ways) nodes.insert(nodes.end(), {next.from(way.first), next.to(way.last)});
  }
  // The hosts of one device are told of the ways between them.
  if (opens_ways(present, next)) {
    for (const Node& node : next.nodes()) std::ranges::copy(node.hosts, std::back_inserter(nodes));
  }
  sort_and_drop_repeats(nodes);
  return nodes;
}

PlantChangePtr work_out(const PlantEditPtr& edit, const Plant& present) {
  PlantChange change{edit, edited(present, *edit)};
  change.altered = altered_parts(present, *change.next);
  change.rehomed = devices_changing_homes(present, *change.next);
  change.only_adds = only_adds(present, change);
  const std::vector<Way> before = watched_ways(present);
  const std::vector<Way> after = watched_ways(*change.next);
  change.new_ways = only_in(after, before);
  change.lost_ways = only_in(before, after);
  if (change.only_adds) change.concerned = nodes_concerned(present, change);
  return std::make_shared<const PlantChange>(std::move(change));
}

}  // namespace

PlantEditPtr edit_between(const Plant& present, const Plant& next) {
  const std::string base = encode(present.layout());
  Layout rest = next.layout();
  PlantEdit edit{.base = XXH3_64bits(base.data(), base.size()),
                 .nodes = rows_between(present.nodes(), std::exchange(rest.nodes, {})),
                 .links = rows_between(present.links(), std::exchange(rest.links, {}))};
  edit.rest = std::move(rest);
  if (!need_the_same_probes(present, next)) {
    edit.new_probes = only_in(probes_of(next).all(), probes_of(present).all());
    edit.lost_probes = only_in(probes_of(present).all(), probes_of(next).all());
  }
  return std::make_shared<const PlantEdit>(std::move(edit));
}

PlantChangePtr change_by(const PlantEditPtr& edit, const Plant& present) {
  static std::mutex mutex;
  static std::vector<std::weak_ptr<const PlantChange>> held;
  if (!edit) throw DecodeError("a change of the plant has no edit");
  std::unique_lock lock(mutex);
  std::erase_if(held, [](const auto& one) { return one.expired(); });
  const auto candidates = held;
  lock.unlock();
  for (const auto& candidate : candidates) {
    if (PlantChangePtr known = candidate.lock(); known && (known->edit == edit || *known->edit == *edit)) return known;
  }
  PlantChangePtr change = work_out(edit, present);
  lock.lock();
  held.push_back(change);
  return change;
}

}  // namespace hollowmere
