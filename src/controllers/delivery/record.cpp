#include "delivery/record.h"

#include <algorithm>
#include <string>

#include "protocol/tallies.h"

namespace hollowmere::delivery {

SinkRecord merge(const SinkRecord& one, const SinkRecord& other) {
  const auto& [earlier, later] = std::minmax(one, other, [](auto& a, auto& b) { return a.counted_us < b.counted_us; });
  SinkRecord merged = later;
  merged.waited_us = std::max(one.waited_us, other.waited_us);
  merged.silent_us = std::max(one.silent_us, other.silent_us);
  merged.presumed_us = std::max(one.presumed_us, other.presumed_us);
  merged.chains =
      std::make_shared<const std::vector<Delivery>>(protocol::merge_tallies(*earlier.chains, *later.chains));
  return merged;
}

std::uint64_t checksum(const SinkRecord& record) {
  auto sum = static_cast<std::uint64_t>(record.counted_us + record.silent_us + record.presumed_us);
  for (const Delivery& row : *record.chains)
    sum += (row.is_named_later ? 2 : 1) + row.cycles() + row.unobserved + row.parts_on_time + row.parts_missed +
           (row.longest_gap_cycles << 32);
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
