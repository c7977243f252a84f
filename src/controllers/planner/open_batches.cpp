#include "planner/open_batches.h"

#include <algorithm>

namespace hollowmere::planner {
namespace {

bool is_open(const Batch& batch) { return batch.frames % batch.seats() != 0; }

}  // namespace

void OpenBatches::update(ProgramKey program, NodeIndex node, std::uint32_t district, const Batches* batches) {
  const bool is_listed = std::ranges::binary_search(nodes(program, district), node);
  if (is_listed == (batches != nullptr && std::ranges::any_of(batches->of(program), is_open))) return;
  auto& listed = nodes_[{program, district}];
  const auto* place = std::ranges::lower_bound(listed, node);
  is_listed ? listed.erase(place) : listed.insert(place, node);
  if (listed.empty()) nodes_.erase({program, district});
  add(program, {.open_nodes = is_listed ? -1 : 1});
}

void OpenBatches::count_jobs(const Grant& grant, std::int32_t sign) {
  for (const ProgramUse& use : grant.programs) add(use.program, {.jobs = sign});
  seats_ += sign * std::ssize(grant.seats);
}

void OpenBatches::add(ProgramKey program, Demand more) {
  const auto entry = demands_.try_emplace(program).first;
  Demand& demand = entry->second;
  demand = {demand.jobs + more.jobs, demand.open_nodes + more.open_nodes};
  if (demand.jobs == 0 && demand.open_nodes == 0) demands_.erase(entry);
}

OpenBatches::Demand OpenBatches::demand_of(ProgramKey program) const {
  const auto found = demands_.find(program);
  return found == demands_.end() ? Demand{} : found->second;
}

std::span<const NodeIndex> OpenBatches::nodes(ProgramKey program, std::uint32_t district) const {
  const auto found = nodes_.find({program, district});
  return found == nodes_.end() ? std::span<const NodeIndex>() : found->second;
}

void add_room_to_fill(const Batches& batches, std::span<std::int32_t> row) {
  for (const Batch& batch : batches.all()) {
    if (!is_open(batch)) continue;
    const std::int32_t taken = batch.lengths[batch.frames % batch.seats() - 1];
    for (std::size_t start = batch.first; start < row.size(); start += batch.period) {
      std::size_t slot = (start + taken) % row.size();
      for (std::int32_t left = batch.lengths.back() - taken; left > 0; --left) {
        ++row[slot];
        if (++slot == row.size()) slot = 0;
      }
    }
  }
}

}  // namespace hollowmere::planner
