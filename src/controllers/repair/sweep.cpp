#include "repair/sweep.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <algorithm>
#include <functional>
#include <optional>
#include <tuple>

#include "model/remnant.h"
#include "model/zones.h"
#include "repair/rehearsal.h"
#include "repair/what_if.h"

namespace hollowmere::repair {
namespace {

// Loading a thread's ledger and planner takes as long as some dozen rehearsals.
constexpr std::size_t kCasesForAThread = 32;
constexpr std::size_t kMostThreads = 16;
constexpr std::size_t kMostBytes = std::size_t{512} << 20;
// In the indexes of a ledger and a planner. The second includes a share of the planner's distances.
constexpr std::size_t kBytesForAChain = 400;
constexpr std::size_t kBytesForAResource = 250;

// Only switches forward, so such a part carries the chains that begin or end at the device, and no others.
std::optional<NodeIndex> device_behind(const Plant& plant, PartIndex part) {
  const auto is_device = [&](NodeIndex node) { return plant.nodes()[node].kind == NodeKind::device; };
  const std::uint32_t index = index_of_part(part);
  if (!is_link_part(part)) return is_device(index) ? std::optional(index) : std::nullopt;
  for (const NodeIndex end : {plant.links()[index].a, plant.links()[index].b}) {
    if (is_device(end) && plant.ports(end).size() == 1) return end;
  }
  return std::nullopt;
}

SingleFailure without_reasons(Forecast forecast) {
  SingleFailure failure{.covered = std::move(forecast.covered),
                        .replaced = std::move(forecast.replaced),
                        .gap_us = forecast.longest_gap_us()};
  for (const Forecast::Loss& loss : forecast.lost)
    (loss.unavoidable ? failure.unavoidable : failure.lost).push_back(loss.chain);
  for (const Forecast::Reduced& graph : forecast.reduced) {
    failure.reduced.push_back(graph.chain);
    if (!graph.unavoidable) failure.cramped.push_back(graph.chain);
  }
  return failure;
}

// The present spec, and that of a timed put.
absl::InlinedVector<const Spec*, 2> specs_of(const Chain& chain) {
  if (chain.timed && chain.next().spec) return {chain.spec.get(), chain.next().spec->get()};
  return {chain.spec.get()};
}

SingleFailure failure_of_end(PartIndex part, NodeIndex device, const std::vector<ChainPtr>& chains) {
  SingleFailure failure{.part = part, .at_an_end = true};
  for (const ChainPtr& chain : chains) {
    const std::vector lost{device};
    const auto has_no_result = [&](const Spec* spec) { return remnant_of(*spec, lost).sinks.empty(); };
    (std::ranges::any_of(specs_of(*chain), has_no_result) ? failure.unavoidable : failure.reduced).push_back(chain);
  }
  return failure;
}

}  // namespace

std::size_t bytes_of_rehearsal(const ledger::Tables& tables) {
  const Plant& plant = *tables.plant;
  const std::size_t slot_bytes = 2 * sizeof(std::int32_t) * plant.timing().slots();
  return plant.resource_bound() * (slot_bytes + kBytesForAResource) + tables.chains.size() * kBytesForAChain;
}

std::size_t most_sweep_threads(const ledger::Tables& tables, std::size_t cores) {
  return std::clamp<std::size_t>(std::min(cores / 2, kMostBytes / (bytes_of_rehearsal(tables) + 1)), 1, kMostThreads);
}

Sweep::Sweep(const ledger::Tables& tables, job_pool::Progress& progress) : tables_(tables), progress_(progress) {
  const Plant& plant = *tables.plant;
  std::vector<std::size_t> riders(plant.part_bound());
  std::vector<std::vector<ChainPtr>> by_end(plant.nodes().size());
  tables.chains.for_each([&](const ChainPtr& chain) {
    if (!chain || chain->over()) return;
    for (const Spec* spec : specs_of(*chain)) {
      for (const NodeIndex end : ends_of(*spec)) {
        if (by_end[end].empty() || by_end[end].back() != chain) by_end[end].push_back(chain);
      }
    }
    for (const Holding& holding : chain->grants)
      any_part(plant, *holding.grant, [&](PartIndex part) { return ++riders[part], false; });
  });

  absl::flat_hash_map<std::vector<PartIndex>, std::size_t> by_silence;
  for (PartIndex part = 0; part < plant.part_bound(); ++part) {
    if (!plant.has_part(part)) continue;
    if (const auto device = device_behind(plant, part)) {
      // Only a rehearsal shows what is left to lose for a chain that an earlier failure has hit.
      const auto is_hit = [](const ChainPtr& one) { return !one->without.empty() || one->state == State::displaced; };
      if (std::ranges::any_of(by_end[*device], is_hit)) {
        cases_.push_back({{part}});
      } else if (!by_end[*device].empty()) {
        ends_.push_back(failure_of_end(part, *device, by_end[*device]));
      }
      continue;
    }
    std::vector<PartIndex> silent = silenced_by(plant, {part});
    if (std::ranges::all_of(silent, [&](PartIndex each) { return riders[each] == 0; })) continue;
    const auto [known, is_new] = by_silence.try_emplace(std::move(silent), cases_.size());
    (is_new ? cases_.emplace_back() : cases_[known->second]).parts.push_back(part);
  }
  // The longest go first, so that the threads end together.
  std::ranges::stable_sort(cases_, std::greater(), [&](const Case& one) { return riders[one.parts.front()]; });
  std::vector<Case> zones;
  for (const PartIndex zone : plant.zone_parts()) {
    if (std::ranges::any_of(plant.nodes_in(zone), [&](NodeIndex node) { return riders[node_part(node)] > 0; }))
      zones.push_back({{zone}});
  }
  cases_.insert(cases_.begin(), zones.begin(), zones.end());
  progress.done = 0;
  progress.total = cases_.size();
}

std::size_t Sweep::width() const { return std::max<std::size_t>(cases_.size() / kCasesForAThread, 1); }

void Sweep::work() {
  if (next_ >= cases_.size()) return;
  job_pool::Progress of_one_failure;
  Rehearsal rehearsal(scratch_copy(tables_, true), of_one_failure, 0);
  for (std::size_t index = next_++; index < cases_.size() && !progress_.abandoned; index = next_++) {
    const std::vector<PartIndex> lost = with_zones_as_nodes(*tables_.plant, std::span(cases_[index].parts).first(1));
    cases_[index].result = without_reasons(forecast_failure(rehearsal, lost));
    ++progress_.done;
  }
}

std::vector<SingleFailure> Sweep::finish() && {
  std::vector<SingleFailure> failures = std::move(ends_);
  for (const auto& [parts, result] : cases_) {
    if (result.replaced.empty() && result.reduced.empty() && result.lost.empty() && result.unavoidable.empty())
      continue;
    for (const PartIndex part : parts) {
      failures.emplace_back(result).part = part;
      failures.back().at_an_end = !is_zone_part(part) && device_behind(*tables_.plant, part);
    }
  }
  std::ranges::sort(failures, std::greater(), [](const SingleFailure& one) {
    return std::tuple(one.lost.size(), one.cramped.size(), !one.at_an_end, one.unavoidable.size(), one.gap_us,
                      one.replaced.size(), -std::int64_t{one.part});
  });
  return failures;
}

}  // namespace hollowmere::repair
