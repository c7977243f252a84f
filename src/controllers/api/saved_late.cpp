#include "api/saved_late.h"

#include <algorithm>
#include <functional>
#include <map>

namespace hollowmere::api {
namespace {

template <class Key>
std::vector<std::pair<Key, std::int64_t>> most_first(const std::map<Key, std::int64_t>& sums) {
  std::vector<std::pair<Key, std::int64_t>> all(sums.begin(), sums.end());
  std::ranges::stable_sort(all, std::greater(), &std::pair<Key, std::int64_t>::second);
  return all;
}

}  // namespace

void add_saved_late(Object& out, const controller::Cluster& cluster, const Spec& spec, const Plant& plant) {
  std::map<std::pair<NodeIndex, NodeIndex>, std::int64_t> by_hop;
  for (const protocol::TimingsPtr& timings : cluster.timings) {
    for (const protocol::SavedLate& one : timings->saved_late) {
      if (one.chain == spec.id && std::max(one.from, one.to) < plant.nodes().size())
        by_hop[{one.from, one.to}] += one.results;
    }
  }
  if (by_hop.empty()) return;
  out.objects("saved_late", most_first(by_hop), [&](Object& entry, const auto& sum) {
    const auto& [from, to] = sum.first;
    from == to ? entry.add("node", plant.nodes()[to].id)
               : entry.add("from", plant.nodes()[from].id).add("to", plant.nodes()[to].id);
    entry.add("results", sum.second);
  });
}

std::vector<std::pair<std::string, std::int64_t>> saved_late_by_chain(const controller::Cluster& cluster) {
  std::map<std::string, std::int64_t> sums;
  for (const protocol::TimingsPtr& timings : cluster.timings) {
    for (const protocol::SavedLate& one : timings->saved_late) sums[one.chain] += one.results;
  }
  return most_first(sums);
}

}  // namespace hollowmere::api
