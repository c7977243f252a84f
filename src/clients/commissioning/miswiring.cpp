#include "commissioning/miswiring.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>
#include <algorithm>
#include <boost/logic/tribool.hpp>
#include <set>

namespace hollowmere::commissioning {
namespace {

// Two plugs that sit in each other's ports. A plug, and the port where it belongs, are both named by the direction of
// the link that leaves there.
struct Swap {
  ResourceIndex one;
  ResourceIndex other;

  // The plug that is in a port, and also the port that a plug is in.
  [[nodiscard]] ResourceIndex operator()(ResourceIndex end) const {
    if (end == one) return other;
    return end == other ? one : end;
  }
};

class Diagnosis {
 public:
  Diagnosis(const Plant& plant, std::span<const Path> silent, std::span<const Path> working)
      : plant_(plant), silent_(silent), working_(working) {
    std::set<ResourceIndex> cards;
    for (const std::span<const Path> paths : {silent, working}) {
      for (const Path& path : paths) cards.insert({path.way.last, opposite(path.way.first)});
    }
    for_each_destination(plant, [&](const Destination& destination) {
      for (const ResourceIndex last : destination.lasts) {
        if (!cards.contains(last)) continue;
        entries_[{plant.from(last), destination.tree, last}] = last;
        for (const ResourceIndex trunk : destination.trunks)
          entries_[{plant.from(trunk), destination.tree, last}] = trunk;
      }
    });
  }

  // Whatever the mistake is, it touches the first silent way.
  std::vector<Finding> explanations() && {
    std::set<std::pair<ResourceIndex, ResourceIndex>> swaps;
    for (const ResourceIndex link : silent_.front().links) {
      if (plant_.is_passive(plant_.to(link))) try_dead_part(node_part(plant_.to(link)));
      try_dead_part(part_of(link));
      for (NodeIndex node = 0; node < plant_.nodes().size(); ++node) {
        for (const ResourceIndex end : {link, opposite(link)}) {
          if (node != plant_.from(end) && !(plant_.is_passive(node) && plant_.is_passive(plant_.from(end)))) continue;
          for (const Plant::Port& port : plant_.ports(node)) swaps.insert(std::minmax(end, port.out));
        }
      }
    }
    // Swapping the far ends of two cables gives the same network as swapping their near ends, and is much rarer.
    for (const bool is_at_one_node : {true, false}) {
      for (const auto& [one, other] : swaps) {
        if ((plant_.from(one) == plant_.from(other)) == is_at_one_node) try_swap({one, other});
      }
      if (!found_.empty()) break;
    }
    return std::move(found_);
  }

 private:
  // Follows a frame through switches that are set up rightly and cabled wrongly. With VLANs, a port takes in only the
  // frames of its own trees. There is no telling what a switch does with a frame for which it has no entry.
  [[nodiscard]] boost::tribool arrives(const Way& way, const Swap& swap, bool has_vlans) const {
    std::set<ResourceIndex> passed;
    for (ResourceIndex link = swap(way.first); passed.insert(link).second;) {
      const ResourceIndex entrance = swap(opposite(link));
      const NodeIndex node = plant_.from(entrance);
      if (!plant_.is_passive(node)) return entrance == opposite(way.last);
      if (has_vlans && !plant_.trees().of(index_of_resource(entrance))[way.tree]) return false;
      const auto entry = entries_.find({node, way.tree, way.last});
      if (entry == entries_.end()) return boost::indeterminate;
      if (entry->second == entrance) return false;
      link = swap(entry->second);
    }
    return false;
  }

  template <class Passes>
  [[nodiscard]] bool fits(Passes passes) const {
    return std::ranges::none_of(silent_, [&](const Path& path) { return bool(passes(path)); }) &&
           std::ranges::none_of(working_, [&](const Path& path) { return bool(!passes(path)); });
  }

  void try_dead_part(PartIndex part) {
    const auto avoids_it = [&](const Path& path) {
      return std::ranges::none_of(
          path.links, [&](ResourceIndex link) { return part_of(link) == part || node_part(plant_.to(link)) == part; });
    };
    if (!fits(avoids_it)) return;
    const std::string& id = plant_.part_id(part);
    found_.push_back(
        {"cabling", {id}, fmt::format("nothing passes {} {}", is_link_part(part) ? "link" : "switch", id)});
  }

  void try_swap(const Swap& swap) {
    const auto fits_with = [&](bool has_vlans) {
      return fits([&](const Path& path) {
        const bool is_ping = plant_.is_hosted(plant_.to(path.way.last));
        return arrives(path.way, swap, has_vlans) && (!is_ping || arrives(reversed(path.way), swap, has_vlans));
      });
    };
    if (!fits_with(false) && !fits_with(true)) return;
    const std::string& here = plant_.nodes()[plant_.from(swap.one)].id;
    const std::string& there = plant_.nodes()[plant_.from(swap.other)].id;
    const std::string& one = plant_.part_id(part_of(swap.one));
    const std::string& other = plant_.part_id(part_of(swap.other));
    if (here == there) {
      found_.push_back(
          {"cabling", {here, one, other}, fmt::format("cables {} and {} are swapped at {}", one, other, here)});
    } else {
      found_.push_back({"cabling",
                        {here, one, there, other},
                        fmt::format("cable {} at {} is swapped with {} at {}", one, here, other, there)});
    }
  }

  const Plant& plant_;
  std::span<const Path> silent_;
  std::span<const Path> working_;
  // The port for each switch, tree and receiver's link.
  absl::flat_hash_map<std::tuple<std::uint32_t, TreeIndex, std::uint32_t>, ResourceIndex> entries_;
  std::vector<Finding> found_;
};

}  // namespace

std::vector<Finding> mistakes_that_explain(const Plant& plant, std::span<const Path> silent,
                                           std::span<const Path> working) {
  return Diagnosis(plant, silent, working).explanations();
}

}  // namespace hollowmere::commissioning
