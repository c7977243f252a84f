#include "planner/exact.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "analysis/proof.h"
#include "base/check.h"
#include "model/frames.h"

namespace hollowmere::exact {
namespace {

class PathFinder {
 public:
  PathFinder(const Plant& plant, const Spec& spec) : plant_(plant), spec_(spec) { send(spec.source, 0, {}); }

  std::vector<Path> paths;

 private:
  void send(NodeIndex from, std::size_t stage, std::set<NodeIndex> passed) {
    passed.insert(from);
    for (const Plant::Port& port : plant_.ports(from)) {
      path_.push_back(port.out);
      const NodeKind kind = plant_.nodes()[port.to].kind;
      if (kind == NodeKind::network_switch && !passed.contains(port.to)) send(port.to, stage, passed);
      if (kind == NodeKind::edge) compute(port.to, stage);
      if (port.to == spec_.sink && stage == spec_.stages.size()) paths.push_back(path_);
      path_.pop_back();
    }
  }

  void compute(NodeIndex node, std::size_t stage) {
    if (stage == spec_.stages.size() || !analysis::has_labels(plant_.nodes()[node], spec_.stages[stage]) ||
        !analysis::allows(plant_, spec_.stages[stage], node)) {
      return;
    }
    path_.push_back(node_resource(node));
    compute(node, stage + 1);
    send(node, stage + 1, {});
    path_.pop_back();
  }

  const Plant& plant_;
  const Spec& spec_;
  Path path_;
};

std::int32_t free_in(const Plant& plant, const Occupancy& booked, ResourceIndex resource, std::int32_t slot,
                     std::int32_t period) {
  const std::span<const std::int32_t> row = booked.row(resource);
  std::int32_t used = 0;
  for (std::int32_t at = slot % period; !row.empty() && at < plant.timing().slots(); at += period)
    used = std::max(used, row[at % row.size()]);
  return plant.capacity(resource) - used;
}

Grant take_everything(const Plant& plant, const Occupancy& booked, const Spec& spec, const Path& path,
                      std::int32_t phase) {
  const std::int32_t slot_us = plant.timing().slot_us;
  Grant grant{phase * slot_us, spec.period_us, {}};
  for (const ResourceIndex resource : path) {
    auto& runs = grant.hops.emplace_back(Hop{resource, {}}).runs;
    for (std::int32_t slot = phase; slot < phase + spec.deadline_us / slot_us; ++slot) {
      const std::int32_t free = free_in(plant, booked, resource, slot, spec.period_us / slot_us);
      const std::int32_t amount = is_link_resource(resource) ? free : std::min(free, 1);
      if (amount <= 0) continue;
      if (!runs.empty() && runs.back().first + runs.back().count == slot && runs.back().amount == amount) {
        ++runs.back().count;
      } else {
        runs.push_back({slot, 1, amount});
      }
    }
  }
  return grant;
}

std::vector<std::int32_t> phases_of(const Plant& plant, const Spec& spec) {
  if (spec.release_us) return {*spec.release_us / plant.timing().slot_us};
  std::vector<std::int32_t> phases(spec.period_us / plant.timing().slot_us);
  std::iota(phases.begin(), phases.end(), 0);
  return phases;
}

// Every way to place each chain, one after another, remembering the tables from which the rest could not be placed.
class Packer {
 public:
  Packer(const PlantPtr& plant, std::span<const Spec> chains) : plant_(*plant), booked_(plant) {
    for (const Spec& spec : chains) {
      grants_.emplace_back();
      for (const Path& path : all_paths(plant_, spec)) {
        for (const std::int32_t phase : phases_of(plant_, spec)) {
          Grant grant{phase * plant_.timing().slot_us, spec.period_us, {}};
          list_grants(spec, path, grant, 0, phase);
        }
      }
    }
    pack(0);
  }

  std::size_t most = 0;

 private:
  [[nodiscard]] bool ample(ResourceIndex resource) const {
    return is_link_resource(resource) && plant_.capacity(resource) > 10'000;
  }

  void list_grants(const Spec& spec, const Path& path, Grant& grant, std::size_t stage, std::int32_t ready) {
    const std::int32_t slot_us = plant_.timing().slot_us;
    if (grant.hops.size() == path.size()) {
      CHECK(!analysis::proof_fault(plant_, spec, grant));
      grants_.back().push_back(grant);
      return;
    }
    const ResourceIndex resource = path[grant.hops.size()];
    const bool link = is_link_resource(resource);
    const auto count = static_cast<std::int32_t>(link ? 1 : ceil_div(spec.stages[stage].wcet_us, slot_us));
    const auto amount =
        static_cast<std::int32_t>(link ? wire_bytes(stage == 0 ? spec.bytes : spec.stages[stage - 1].out_bytes) : 1);
    for (std::int32_t first = ready; (first + count) * slot_us <= grant.release_us + spec.deadline_us; ++first) {
      grant.hops.push_back({resource, {{first, count, amount}}});
      list_grants(spec, path, grant, link ? stage : stage + 1, first + count);
      grant.hops.pop_back();
      if (ample(resource)) break;
    }
  }

  [[nodiscard]] std::string table() const {
    std::string amounts;
    for (ResourceIndex resource = 0; resource < plant_.resource_bound(); ++resource) {
      if (ample(resource) || plant_.capacity(resource) == 0) continue;
      for (const std::int32_t amount : booked_.row(resource)) amounts.push_back(static_cast<char>(amount));
      amounts.push_back('|');
    }
    return amounts;
  }

  void pack(std::size_t placed) {
    most = std::max(most, placed);
    if (most == grants_.size() || !tried_.emplace(placed, table()).second) return;
    for (const Grant& grant : grants_[placed]) {
      if (most == grants_.size()) return;
      if (booked_.book(std::make_shared<const Grant>(grant))) pack(placed + 1);
      booked_.release(grant);
    }
  }

  const Plant& plant_;
  Occupancy booked_;
  std::vector<std::vector<Grant>> grants_;
  std::set<std::pair<std::size_t, std::string>> tried_;
};

}  // namespace

std::vector<Path> all_paths(const Plant& plant, const Spec& spec) { return PathFinder(plant, spec).paths; }

Fit fits(const Plant& plant, const Occupancy& booked, const Spec& spec) {
  CHECK(spec.deadline_us <= spec.period_us);
  Fit fit = Fit::no;
  for (const Path& path : all_paths(plant, spec)) {
    const bool twice = std::set(path.begin(), path.end()).size() < path.size();
    if (twice && fit == Fit::unknown) continue;
    const bool untouched =
        std::ranges::all_of(path, [&](ResourceIndex resource) { return booked.row(resource).empty(); });
    for (const std::int32_t phase : phases_of(plant, spec)) {
      if (!analysis::proof_fault(plant, spec, take_everything(plant, booked, spec, path, phase))) {
        if (!twice) return Fit::yes;
        fit = Fit::unknown;
        break;
      }
      if (untouched) break;
    }
  }
  return fit;
}

std::size_t longest_start_that_fits(const PlantPtr& plant, std::span<const Spec> chains) {
  return Packer(plant, chains).most;
}

}  // namespace hollowmere::exact
