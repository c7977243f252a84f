#include "api/misses.h"

#include <algorithm>
#include <ranges>

#include "model/graph.h"

namespace hollowmere::api {
namespace {

std::uint64_t missed_by(const Delivery& delivery) { return delivery.cycles() - delivery.on_time; }

// The chain's own counts go by its id.
std::string key_of(const std::string& id, NodeIndex sink) { return row_id(id, 0, sink); }
std::string key_of(const Spec& spec, NodeIndex sink) {
  return spec.other_sinks.empty() ? spec.id : key_of(spec.id, sink);
}

}  // namespace

// A sink that was given up may report later that it did get its frames.
void RecentMisses::Trail::take_back(std::uint64_t missed) {
  for (Stretch& stretch : std::views::reverse(stretches)) {
    const std::uint64_t taken = std::min(missed, stretch.missed);
    stretch.missed -= taken;
    missed -= taken;
  }
}

void RecentMisses::Trail::forget(Micros until_us) {
  const auto recent = std::ranges::find_if(stretches, [&](const Stretch& one) { return one.read_us > until_us; });
  auto first = recent;
  while (first != stretches.begin() && first != stretches.end() && first->missed >= first->cycles &&
         std::prev(first)->read_us == first->since_us)
    --first;
  if (first != stretches.begin()) known_from_us = std::prev(first)->read_us;
  // The first may have begun with good cycles, and the others need not be told apart.
  auto merged = recent;
  for (; merged - first > 2; --merged) {
    const Stretch& last = merged[-1];
    merged[-2] = {merged[-2].since_us, last.read_us, merged[-2].cycles + last.cycles, merged[-2].missed + last.missed};
  }
  const auto forgotten = first - stretches.begin();
  stretches.erase(merged, recent);
  stretches.erase(stretches.begin(), stretches.begin() + forgotten);
}

void RecentMisses::add(const std::string& row, const Delivery& was, const Delivery& is, Micros now) {
  if (missed_by(is) == 0 && trails_.empty()) return;
  if (missed_by(is) > missed_by(was)) {
    trails_.try_emplace(row, Trail{.known_from_us = now - kWindow})
        .first->second.stretches.push_back(
            {last_read_us_, now, is.cycles() - std::min(is.cycles(), was.cycles()), missed_by(is) - missed_by(was)});
  }
  const auto trail = trails_.find(row);
  if (trail == trails_.end()) return;
  trail->second.cycles = is.cycles();
  if (missed_by(is) < missed_by(was)) trail->second.take_back(missed_by(was) - missed_by(is));
}

void RecentMisses::add(std::span<const Delivery> before, std::span<const Delivery> after, Micros now) {
  const Delivery none;
  auto earlier = before.begin();
  for (const Delivery& is : after) {
    while (earlier != before.end() && earlier->id < is.id) ++earlier;
    const Delivery& was = earlier != before.end() && earlier->id == is.id ? *earlier : none;
    add(is.id, was, is, now);
    for (const Delivery& sink : is.sinks.value) {
      if (sink.sink) add(key_of(is.id, *sink.sink), counts_at(was, *sink.sink), sink, now);
    }
  }
  for (auto& [id, trail] : trails_) trail.forget(now - kWindow);
  absl::erase_if(trails_, [](const auto& entry) { return entry.second.stretches.empty(); });
  first_read_us_ = std::min(first_read_us_, now);
  last_read_us_ = now;
}

bool RecentMisses::has_long_gap(const Spec& spec, NodeIndex sink, Micros from_us, Micros to_us) const {
  const auto trail = spec.other_sinks.empty() ? trails_.end() : trails_.find(key_of(spec, sink));
  if (trail == trails_.end() || from_us < trail->second.known_from_us) return false;
  const Stretch& first = trail->second.stretches.front();
  return first.read_us <= last_read_us_ - kWindow && first.since_us < to_us && first.read_us > from_us;
}

std::optional<RecentMisses::Missed> RecentMisses::missed_around(const Spec& spec, NodeIndex sink, Micros from_us,
                                                                Micros to_us) const {
  if (from_us < first_read_us_ || to_us > last_read_us_) return std::nullopt;
  Missed missed;
  if (from_us < last_read_us_ - kWindow && !has_long_gap(spec, sink, from_us, to_us)) {
    const auto is_long = [&](const Sink& other) { return has_long_gap(spec, other.node, from_us, to_us); };
    return std::ranges::any_of(sinks_of(spec), is_long) ? std::optional(missed) : std::nullopt;
  }
  const auto trail = trails_.find(key_of(spec, sink));
  if (trail == trails_.end()) return missed;
  bool goes_on = false;
  for (const Stretch& stretch : trail->second.stretches) {
    if (stretch.read_us <= from_us || (stretch.since_us >= to_us && !(goes_on && stretch.since_us == missed.to_us)))
      continue;
    missed = {missed.cycles + stretch.missed, std::min(missed.from_us, stretch.since_us), stretch.read_us};
    // The first of them may have begun with good cycles.
    goes_on = !spec.other_sinks.empty() && (missed.from_us == stretch.since_us || stretch.missed >= stretch.cycles);
  }
  if (goes_on && missed.to_us == last_read_us_) return std::nullopt;
  return missed;
}

bool RecentMisses::Trail::is_below_promise(Micros cycle_us, Micros read_us, Micros later_us) const {
  const auto in_window = static_cast<std::uint64_t>(kWindow / cycle_us);
  std::uint64_t missed = 0;
  for (const Stretch& stretch : stretches) {
    // The misses before this controller's first reading may be as old as the chain, and those of a time in which it
    // could not read as old as that.
    const Micros at_us = stretch.since_us == -kNever ? stretch.read_us - static_cast<Micros>(stretch.cycles) * cycle_us
                                                     : std::min(stretch.read_us, stretch.since_us + kMostWatchPause);
    if (stretch.cycles <= in_window && read_us + later_us - at_us < kWindow) missed += stretch.missed;
  }
  // A young or slow chain is taken to be on time in the rest of the cycles that a judgement needs.
  const std::uint64_t judged =
      std::max({std::min(cycles + later_us / cycle_us, in_window), kCyclesToJudgeAlone, missed});
  return !Delivery{.on_time = judged - missed, .lost = missed}.keeps_promise();
}

std::optional<Micros> RecentMisses::below_promise_until(const Chain& chain) const {
  int longest_s = 0;
  if (chain.over()) return std::nullopt;
  for (const Sink& sink : sinks_of(*chain.spec)) {
    const auto trail = trails_.find(key_of(*chain.spec, sink.node));
    if (trail == trails_.end()) continue;
    const auto is_below = [&](int seconds) {
      return trail->second.is_below_promise(Cycles(*chain.spec).length_us(), last_read_us_, seconds * kSecond);
    };
    longest_s =
        std::max(longest_s, *std::ranges::partition_point(std::views::iota(0, int{kWindow / kSecond}), is_below));
  }
  return longest_s > 0 ? std::optional(last_read_us_ + longest_s * kSecond) : std::nullopt;
}

}  // namespace hollowmere::api
