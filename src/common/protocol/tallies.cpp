#include "protocol/tallies.h"

#include <algorithm>

namespace hollowmere::protocol {
namespace {

// An agent forgets chains that ended long ago. Beyond this, so does the merge.
constexpr std::size_t kMostRows = 200'000;

void take_more_parts(Delivery& row, const Delivery& one, const Delivery& other) {
  row.parts_on_time = std::max(one.parts_on_time, other.parts_on_time);
  row.parts_missed = std::max(one.parts_missed, other.parts_missed);
}

Delivery greater_of(const Delivery& one, const Delivery& other) {
  Delivery row{.id = one.id, .on_time = std::max(one.on_time, other.on_time)};
  for (const MissCause& cause : kMissCauses) row.*cause.count = std::max(one.*cause.count, other.*cause.count);
  row.longest_gap_cycles = std::max(one.longest_gap_cycles, other.longest_gap_cycles);
  row.unobserved = std::max(one.unobserved, other.unobserved);
  take_more_parts(row, one, other);
  row.sink = other.sink ? other.sink : one.sink;
  row.is_named_later = one.is_named_later || other.is_named_later;
  row.sink_key = other.sink_key != 0 ? other.sink_key : one.sink_key;
  return row;
}

Delivery followed_by(const Delivery& told, const Delivery& fresh) {
  Delivery row = told;
  take_more_parts(row, told, fresh);
  if (fresh.sink) row.sink = fresh.sink;
  if (fresh.sink_key != 0) row.sink_key = fresh.sink_key;
  std::uint64_t untold = fresh.cycles() - std::min(fresh.cycles(), told.cycles());
  const auto raise = [&](std::uint64_t Delivery::*count) {
    const std::uint64_t step = std::min(untold, fresh.*count - std::min(fresh.*count, told.*count));
    row.*count += step;
    untold -= step;
  };
  raise(&Delivery::on_time);
  for (const MissCause& cause : kMissCauses) raise(cause.count);
  row.longest_gap_cycles =
      std::max(told.longest_gap_cycles, std::min(fresh.longest_gap_cycles, row.cycles() - row.on_time));
  return row;
}

std::vector<Delivery> combine(const std::vector<Delivery>& earlier, const std::vector<Delivery>& later,
                              Delivery (*both)(const Delivery&, const Delivery&)) {
  std::vector<Delivery> rows;
  rows.reserve(std::max(earlier.size(), later.size()));
  auto other = later.begin();
  for (const Delivery& one : earlier) {
    while (other != later.end() && other->id < one.id) rows.push_back(*other++);
    rows.push_back(other != later.end() && other->id == one.id ? both(one, *other++) : one);
  }
  rows.insert(rows.end(), other, later.end());
  if (rows.size() > kMostRows) return later;
  return rows;
}

}  // namespace

std::vector<Delivery> merge_tallies(const std::vector<Delivery>& earlier, const std::vector<Delivery>& later) {
  return combine(earlier, later, greater_of);
}

std::vector<Delivery> follow_tallies(const std::vector<Delivery>& told, const std::vector<Delivery>& fresh) {
  return combine(told, fresh, followed_by);
}

}  // namespace hollowmere::protocol
