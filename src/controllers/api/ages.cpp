#include "api/ages.h"

#include <absl/container/flat_hash_map.h>
#include <algorithm>
#include <vector>

#include "analysis/pool.h"
#include "model/graph.h"

namespace hollowmere::api {
namespace {

using protocol::Ages;
using AgesByChain = absl::flat_hash_map<std::string, std::vector<const Ages*>>;

// So that a young chain is not named for a stray old picture, such as its first.
constexpr std::int64_t kLeastTooOld = 3;

bool is_too_old(const Ages& ages) {
  return ages.too_old >= kLeastTooOld && 1'000 * ages.too_old > ages.recent.samples();
}

// A pool's proof allows a few frames beyond the rate, and chance may bring more for a while.
bool contradicts(const Ages& ages, const Spec& spec) {
  const double by_chance =
      kLeastTooOld + 2 * analysis::whole_max_miss(spec) * static_cast<double>(ages.recent.samples());
  return static_cast<double>(ages.beyond_rate) > (spec.pool ? by_chance : 0);
}

AgesByChain ages_in(const controller::Cluster& cluster) {
  AgesByChain all;
  for (const protocol::TimingsPtr& timings : cluster.timings) {
    for (const Ages& ages : timings->ages) all[ages.chain].push_back(&ages);
  }
  return all;
}

// One for each sink that has any under its present deadline. A hosted sink may have had them from several agents.
std::vector<Ages> ages_of(const AgesByChain& all, const Spec& spec) {
  std::vector<Ages> sums;
  const auto reported = all.find(spec.id);
  if (reported == all.end() || !spec.attached) return sums;
  for (const Sink& sink : sinks_of(spec)) {
    Ages sum{.sink = sink.node, .deadline_us = sink.deadline_us};
    for (const Ages* one : reported->second) {
      if (one->sink != sink.node || one->deadline_us != sink.deadline_us) continue;
      sum.recent.add(one->recent);
      sum.too_old += one->too_old;
      sum.beyond_rate += spec.trigger ? one->beyond_rate : 0;
    }
    if (!sum.recent.bins.empty() || sum.beyond_rate > 0) sums.push_back(std::move(sum));
  }
  return sums;
}

}  // namespace

void add_ages(Object& out, const controller::Cluster& cluster, const Spec& spec, const Plant& plant) {
  const std::vector<Ages> all = ages_of(ages_in(cluster), spec);
  if (all.empty()) return;
  out.objects("ages", all, [&](Object& entry, const Ages& ages) {
    entry.add("sink", plant.nodes()[ages.sink].id)
        .add("deadline_us", ages.deadline_us)
        .add("samples", ages.recent.samples())
        .add("median_us", ages.recent.passed_by(0.5))
        .add("p99_us", ages.recent.passed_by(1e-2))
        .add("longest_us", ages.recent.longest_us)
        .add("too_old", ages.too_old)
        .add("is_too_old", is_too_old(ages));
    if (spec.trigger) entry.add("beyond_rate", ages.beyond_rate);
  });
}

void note_ages(Census& census, const controller::Cluster& cluster) {
  const AgesByChain all = ages_in(cluster);
  if (all.empty()) return;
  for (const ChainPtr& chain : census.of_note) {
    if (chain->over()) continue;
    const std::vector<Ages> own = ages_of(all, *chain->spec);
    if (std::ranges::any_of(own, is_too_old)) census.too_old.push_back(chain->id());
    if (std::ranges::any_of(own, [&](const Ages& ages) { return contradicts(ages, *chain->spec); }))
      census.beyond_rate.push_back(chain->id());
  }
  std::ranges::sort(census.too_old);
  std::ranges::sort(census.beyond_rate);
}

}  // namespace hollowmere::api
