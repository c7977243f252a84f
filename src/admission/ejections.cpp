#include "admission/ejections.h"

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>
#include <algorithm>

#include "analysis/proof.h"

namespace hollowmere::admission {
namespace {

constexpr std::int64_t kMostSlots = 100'000;     // of all the nodes that are looked at
constexpr std::int64_t kMostSteps = 20'000'000;  // about one for each slot that is read
constexpr std::size_t kMostEjected = 1;
constexpr std::size_t kMostWays = 64;

// One long gap is worth more than two short ones.
double worth_of(std::int32_t gap) { return static_cast<double>(gap) * gap; }

struct Job {
  const Chain* chain = nullptr;
  std::int32_t first = 0;
  std::int32_t length = 0;
};

// The lanes that are free in each slot of one period, which is a circle.
class Lanes {
 public:
  Lanes(std::int32_t period, std::int32_t lanes) : free_(period, lanes) {}

  [[nodiscard]] std::int32_t period() const { return static_cast<std::int32_t>(free_.size()); }
  [[nodiscard]] std::int32_t at(std::int32_t slot) const { return free_[slot % period()]; }
  void add(std::int32_t first, std::int32_t length, std::int32_t lanes) {
    for (std::int32_t slot = first % period(); length > 0; --length, slot = slot + 1 == period() ? 0 : slot + 1)
      free_[slot] += lanes;
  }

  // Slots in a row with one lane free, then those with two, and so on.
  template <class Visit>
  void for_each_gap(Visit visit) const {
    const auto [least, most] = std::ranges::minmax_element(free_);
    for (std::int32_t level = 1; level <= *most; ++level) {
      if (level <= *least) {
        visit(period());
        continue;
      }
      std::int32_t length = 0;
      auto slot = least;
      do {
        if (++slot == free_.end()) slot = free_.begin();
        if (*slot >= level) {
          ++length;
        } else if (length > 0) {
          visit(std::exchange(length, 0));
        }
      } while (slot != least);
    }
  }

  [[nodiscard]] double worth() const {
    double worth = 0;
    for_each_gap([&](std::int32_t gap) { worth += worth_of(gap); });
    return worth;
  }

 private:
  std::vector<std::int32_t> free_;
};

struct Host {
  Lanes lanes;
  std::int32_t needed = 0;  // slots in a row; 0 if the stage may not run here
  std::vector<Job> jobs;    // that may leave
};

class Ranking {
 public:
  void add(Host host) {
    host.lanes.for_each_gap([&](std::int32_t gap) { gaps_.insert(gap); });
    hosts_.push_back(std::move(host));
  }

  std::vector<std::vector<const Chain*>> run() {
    for (Host& host : hosts_) {
      std::erase_if(host.jobs, [&](const Job& job) { return gaps_.empty() || job.length > *gaps_.rbegin(); });
      if (host.needed == 0 || host.needed > host.lanes.period()) continue;
      worth_before_ = host.lanes.worth();
      // The new job begins where a gap does, or where a job does that leaves.
      for (std::int32_t first = 0; first < host.lanes.period(); ++first) {
        if (host.lanes.at(first) > host.lanes.at(first + host.lanes.period() - 1) ||
            std::ranges::count(host.jobs, first, &Job::first) > 0)
          clear(host, first, first);
      }
    }
    std::ranges::stable_sort(ways_, std::greater(), &Way::gain);
    std::vector<std::vector<const Chain*>> ranked;
    for (const Way& way : ways_) {
      if (ranked.size() == kMostWays) break;
      if (std::ranges::count(ranked, way.chains) == 0) ranked.push_back(way.chains);
    }
    return ranked;
  }

 private:
  struct Way {
    double gain = 0;
    std::vector<const Chain*> chains;
  };

  // The window that begins at `first` is free up to `slot`. Tries each job that holds its next full slot.
  void clear(Host& host, std::int32_t first, std::int32_t slot) {
    steps_ += host.lanes.period();
    while (slot < first + host.needed && host.lanes.at(slot) > 0) ++slot;
    if (slot == first + host.needed) return note_way(host, first);
    if (ejected_.size() == kMostEjected || steps_ > kMostSteps) return;
    for (const Job& job : host.jobs) {
      const bool holds_slot = (slot + host.lanes.period() - job.first) % host.lanes.period() < job.length;
      if (!holds_slot || std::ranges::count(ejected_, &job) > 0) continue;
      const auto gap = gaps_.lower_bound(job.length);
      if (gap == gaps_.end()) continue;
      const std::int32_t taken = *gap;
      const double cost = worth_of(taken) - worth_of(taken - job.length);
      gaps_.erase(gap);
      host.lanes.add(job.first, job.length, 1);
      ejected_.push_back(&job);
      cost_ += cost;
      clear(host, first, slot);
      cost_ -= cost;
      ejected_.pop_back();
      host.lanes.add(job.first, job.length, -1);
      gaps_.insert(taken);
    }
  }

  void note_way(Host& host, std::int32_t first) {
    if (ejected_.empty()) return;
    host.lanes.add(first, host.needed, -1);
    Way& way = ways_.emplace_back(Way{host.lanes.worth() - worth_before_ - cost_});
    host.lanes.add(first, host.needed, 1);
    for (const Job* job : ejected_) {
      if (std::ranges::count(way.chains, job->chain) == 0) way.chains.push_back(job->chain);
    }
    std::ranges::sort(way.chains, {}, &Chain::id);
  }

  std::vector<Host> hosts_;
  absl::btree_multiset<std::int32_t> gaps_;  // of all hosts, but for those that the ejected jobs would take
  std::vector<Way> ways_;
  std::int64_t steps_ = 0;

  // Of the way that is being tried.
  absl::InlinedVector<const Job*, 4> ejected_;
  double worth_before_ = 0;
  double cost_ = 0;  // of the gaps that its jobs would take
};

// Nothing if a job there has a period that does not divide the spec's.
std::optional<Host> survey(const Holders& holders, const Spec& spec, const Stage& stage, NodeIndex node,
                           absl::FunctionRef<bool(const Chain&)> may_leave) {
  const Plant& plant = *holders.tables().plant;
  const std::int32_t slot_us = plant.timing().slot_us;
  Host host{Lanes(spec.period_us / slot_us, plant.capacity(node_resource(node)))};
  if (analysis::has_labels(plant.nodes()[node], stage) && analysis::allows(stage, node))
    host.needed = static_cast<std::int32_t>(ceil_div(wcet_on(stage, plant.nodes()[node]), slot_us));
  for (const Chain* chain : holders.of(node_resource(node))) {
    const bool leaves = chain->spec->period_us == spec.period_us && may_leave(*chain);
    for (const Holding& holding : chain->grants) {
      const Grant& grant = *holding.grant;
      if (spec.period_us % grant.period_us != 0) return std::nullopt;
      for (const Hop& hop : grant.hops) {
        if (hop.resource != node_resource(node) || grant.is_fallback()) continue;
        for (const Run& run : hop.runs) {
          for (std::int32_t shift = 0; shift < host.lanes.period(); shift += grant.period_us / slot_us)
            host.lanes.add(run.first + shift, run.count, -1);
          if (leaves) host.jobs.push_back({chain, run.first % host.lanes.period(), run.count});
        }
      }
    }
  }
  return host;
}

}  // namespace

std::vector<std::vector<const Chain*>> rank_ejections(const Holders& holders, const Spec& spec,
                                                      std::span<const ResourceIndex> resources,
                                                      absl::FunctionRef<bool(const Chain&)> may_leave) {
  if (spec.stages.empty()) return {};
  const Stage& stage = *std::ranges::max_element(spec.stages, {}, &Stage::wcet_us);
  Ranking ranking;
  std::int64_t slots = 0;
  for (const ResourceIndex resource : resources) {
    if (is_link_resource(resource) || slots > kMostSlots) continue;
    slots += spec.period_us / holders.tables().plant->timing().slot_us;
    if (auto host = survey(holders, spec, stage, index_of_resource(resource), may_leave)) ranking.add(std::move(*host));
  }
  return ranking.run();
}

}  // namespace hollowmere::admission
