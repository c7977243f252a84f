#include "protocol/tallies.h"

#include <algorithm>

namespace hollowmere::protocol {
namespace {

// An agent forgets chains that ended long ago. Beyond this, so does the merge.
constexpr std::size_t kMostRows = 200'000;

Delivery greater_of(const Delivery& one, const Delivery& other) {
  Delivery row{.id = one.id, .on_time = std::max(one.on_time, other.on_time)};
  for (const MissCause& cause : kMissCauses) row.*cause.count = std::max(one.*cause.count, other.*cause.count);
  row.lost = 0;
  row.lost = std::max({one.cycles(), other.cycles(), row.cycles()}) - row.cycles();
  row.longest_gap_cycles =
      std::min(std::max(one.longest_gap_cycles, other.longest_gap_cycles), row.cycles() - row.on_time);
  return row;
}

}  // namespace

std::vector<Delivery> merge_tallies(const std::vector<Delivery>& earlier, const std::vector<Delivery>& later) {
  std::vector<Delivery> rows;
  rows.reserve(std::max(earlier.size(), later.size()));
  auto other = later.begin();
  for (const Delivery& one : earlier) {
    while (other != later.end() && other->id < one.id) rows.push_back(*other++);
    rows.push_back(other != later.end() && other->id == one.id ? greater_of(one, *other++) : one);
  }
  rows.insert(rows.end(), other, later.end());
  if (rows.size() > kMostRows) return later;
  return rows;
}

}  // namespace hollowmere::protocol
