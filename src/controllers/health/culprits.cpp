#include "health/culprits.h"

#include <absl/container/btree_map.h>
#include <algorithm>

namespace hollowmere::health {

std::vector<Culprit> find_culprits(std::span<const std::vector<PartIndex>> ways) {
  using Pattern = std::vector<std::size_t>;
  absl::btree_map<PartIndex, Pattern> patterns;
  for (std::size_t way = 0; way < ways.size(); ++way) {
    for (const PartIndex part : ways[way]) patterns[part].push_back(way);
  }

  absl::btree_map<Pattern, std::vector<PartIndex>> alike;
  for (const auto& entry : patterns) {
    const Pattern& own = entry.second;
    const auto explains_more = [&](PartIndex other) {
      const Pattern& its = patterns.at(other);
      return its.size() > own.size() &&
             std::ranges::all_of(own, [&](std::size_t way) { return std::ranges::binary_search(its, way); });
    };
    if (std::ranges::none_of(ways[own.front()], explains_more)) alike[own].push_back(entry.first);
  }

  std::vector<int> explanations(ways.size());
  for (const auto& [pattern, parts] : alike) {
    for (const std::size_t way : pattern) ++explanations[way];
  }
  std::vector<Culprit> culprits;
  std::vector<bool> is_explained(ways.size());
  for (auto& [pattern, parts] : alike) {
    const bool is_needed = std::ranges::any_of(pattern, [&](std::size_t way) { return explanations[way] == 1; });
    culprits.push_back({std::move(parts), pattern, is_needed});
    for (const std::size_t way : pattern) is_explained[way] = is_explained[way] || is_needed;
  }
  std::erase_if(culprits, [&](const Culprit& culprit) {
    return !culprit.is_needed && std::ranges::all_of(culprit.ways, [&](std::size_t way) { return is_explained[way]; });
  });
  return culprits;
}

}  // namespace hollowmere::health
