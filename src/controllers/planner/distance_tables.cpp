#include "planner/distance_tables.h"

#include <absl/container/flat_hash_map.h>

namespace hollowmere::planner {
namespace {

// All tables of a site of 10,000 edge nodes take a quarter of this. A larger plant works out the rest each time.
constexpr std::size_t kMostEntries = 64'000'000;

}  // namespace

std::shared_ptr<DistanceTables> DistanceTables::of(const Plant& plant) {
  static std::mutex mutex;
  static absl::flat_hash_map<const Plant*, std::weak_ptr<DistanceTables>> by_plant;
  const std::scoped_lock lock(mutex);
  absl::erase_if(by_plant, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<DistanceTables> tables = by_plant[&plant].lock();
  if (!tables) by_plant[&plant] = tables = std::make_shared<DistanceTables>();
  return tables;
}

DistanceTables::Table DistanceTables::find(std::uint32_t number,
                                           absl::FunctionRef<std::vector<std::uint16_t>()> work_out) {
  std::unique_lock lock(mutex_);
  if (number >= tables_.size()) tables_.resize(number + 1);
  if (tables_[number]) return tables_[number];
  lock.unlock();
  Table table = std::make_shared<const std::vector<std::uint16_t>>(work_out());
  lock.lock();
  if (!tables_[number] && entries_ < kMostEntries) {
    tables_[number] = table;
    entries_ += table->size();
  }
  return table;
}

}  // namespace hollowmere::planner
