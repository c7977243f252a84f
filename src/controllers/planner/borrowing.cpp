#include "planner/borrowing.h"

#include <algorithm>
#include <numeric>

#include "model/pattern.h"

namespace hollowmere::planner {

bool Borrowing::has_own(ResourceIndex resource) const { return std::ranges::count(own_, resource, &Hop::resource) > 0; }

bool Borrowing::has_any(ResourceIndex resource) const { return reserve(resource) != nullptr || has_own(resource); }

void Borrowing::add_to(ResourceIndex resource, const Rate& rate, std::span<std::int32_t> free) const {
  const std::size_t period = free.size();
  for (const Hop& hop : own_) {
    if (hop.resource != resource || hop.seats > 0) continue;
    for (const Run& run : hop.runs) {
      for (std::int32_t slot = run.first; slot < run.first + run.count; ++slot) free[slot % period] += run.amount;
    }
  }
  const Reserve* shared = reserve(resource);
  if (shared == nullptr) return;
  // Over the hyperperiod, a slot of the period meets every slot of the row that is the same modulo this.
  const std::span<const std::int32_t> row = shared->row();
  const std::size_t common = std::gcd(row.size(), rate ? static_cast<std::size_t>(rate.slots) : period);
  left_.assign(common, INT32_MAX);
  for (const PartIndex part : covers_) {
    shared->read_draws(part, drawn_);
    for (std::size_t start = 0; start < row.size(); start += common) {
      for (std::size_t slot = 0; slot < common; ++slot)
        left_[slot] = std::min(left_[slot], row[start + slot] - drawn_[start + slot]);
    }
  }
  if (rate.has_leap_slots()) {
    drawn_.resize(period);
    fold_instances(rate, left_, drawn_);
    left_.swap(drawn_);
  }
  for (std::size_t start = 0; start < period; start += left_.size()) {
    for (std::size_t slot = 0; slot < left_.size(); ++slot) free[start + slot] += left_[slot];
  }
}

std::int64_t Borrowing::most(ResourceIndex resource, std::int32_t period) const {
  std::int64_t total = 0;
  for (const Hop& hop : own_) {
    if (hop.resource != resource) continue;
    for (const Run& run : hop.runs) total += std::int64_t{run.count} * run.amount;
  }
  const Reserve* shared = reserve(resource);
  return shared == nullptr ? total : total + ceil_div(shared->total() * period, std::ssize(shared->row()));
}

std::int32_t Borrowing::frames_in(const Batch& batch) const {
  std::int32_t drawn = 0;
  for (const PartIndex part : covers_) drawn = std::max(drawn, batch.frames_drawn(part));
  return batch.frames + drawn;
}

bool Borrowing::has_seat(NodeIndex node, std::int32_t seats, std::int32_t start, std::int32_t period) const {
  return std::ranges::any_of(own_, [&](const Hop& hop) {
    return hop.resource == node_resource(node) && hop.seats == seats && hop.runs.front().first % period == start;
  });
}

}  // namespace hollowmere::planner
