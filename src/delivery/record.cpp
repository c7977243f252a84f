#include "delivery/record.h"

#include <algorithm>
#include <string>

namespace hollowmere::delivery {
namespace {

// An agent forgets chains that ended long ago. Beyond this, so does its record.
constexpr std::size_t kMostRows = 200'000;

Delivery greater_of(const Delivery& one, const Delivery& other) {
  Delivery row{.id = one.id,
               .on_time = std::max(one.on_time, other.on_time),
               .jitter = std::max(one.jitter, other.jitter),
               .no_grant = std::max(one.no_grant, other.no_grant),
               .host_lag = std::max(one.host_lag, other.host_lag)};
  row.lost = std::max({one.cycles(), other.cycles(), row.cycles()}) - row.cycles();
  row.longest_gap_cycles =
      std::min(std::max(one.longest_gap_cycles, other.longest_gap_cycles), row.cycles() - row.on_time);
  return row;
}

std::vector<Delivery> greater_of(const std::vector<Delivery>& ones, const std::vector<Delivery>& others) {
  std::vector<Delivery> rows;
  rows.reserve(std::max(ones.size(), others.size()));
  auto other = others.begin();
  for (const Delivery& one : ones) {
    while (other != others.end() && other->id < one.id) rows.push_back(*other++);
    rows.push_back(other != others.end() && other->id == one.id ? greater_of(one, *other++) : one);
  }
  rows.insert(rows.end(), other, others.end());
  return rows;
}

}  // namespace

SinkRecord merge(const SinkRecord& one, const SinkRecord& other) {
  SinkRecord merged = one.counted_us > other.counted_us ? one : other;
  merged.silent_us = std::max(one.silent_us, other.silent_us);
  merged.presumed_us = std::max(one.presumed_us, other.presumed_us);
  std::vector<Delivery> rows = greater_of(*one.chains, *other.chains);
  if (rows.size() <= kMostRows) merged.chains = std::make_shared<const std::vector<Delivery>>(std::move(rows));
  return merged;
}

std::uint64_t checksum(const SinkRecord& record) {
  auto sum = static_cast<std::uint64_t>(record.counted_us + record.silent_us + record.presumed_us);
  for (const Delivery& row : *record.chains) sum += 1 + 2 * row.cycles() - row.lost + (row.longest_gap_cycles << 32);
  return sum;
}

std::vector<Delivery> add_up(const Tallies& tallies) {
  std::vector<const Delivery*> rows;
  for (const auto& chains : tallies) {
    for (const Delivery& row : *chains) rows.push_back(&row);
  }
  std::ranges::sort(rows, {}, [](const Delivery* row) -> const std::string& { return row->id; });
  std::vector<Delivery> sums;
  for (const Delivery* row : rows) {
    if (sums.empty() || sums.back().id != row->id) sums.push_back({row->id});
    sums.back().add(*row);
  }
  return sums;
}

}  // namespace hollowmere::delivery
