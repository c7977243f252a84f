#include "api/misses.h"

#include <algorithm>
#include <ranges>

namespace hollowmere::api {
namespace {

std::uint64_t missed_by(const Delivery& delivery) { return delivery.cycles() - delivery.on_time; }

}  // namespace

// A sink that was given up may report later that it did get its frames.
void RecentMisses::Trail::take_back(std::uint64_t missed) {
  for (Stretch& stretch : std::views::reverse(stretches)) {
    const std::uint64_t taken = std::min(missed, stretch.missed);
    stretch.missed -= taken;
    missed -= taken;
  }
}

void RecentMisses::add(std::span<const Delivery> before, std::span<const Delivery> after, Micros now) {
  const Delivery none;
  auto earlier = before.begin();
  for (const Delivery& is : after) {
    if (missed_by(is) == 0 && trails_.empty()) continue;
    while (earlier != before.end() && earlier->id < is.id) ++earlier;
    const Delivery& was = earlier != before.end() && earlier->id == is.id ? *earlier : none;
    if (missed_by(is) > missed_by(was)) {
      trails_[is.id].stretches.push_back(
          {last_read_us_, now, is.cycles() - std::min(is.cycles(), was.cycles()), missed_by(is) - missed_by(was)});
    }
    const auto trail = trails_.find(is.id);
    if (trail == trails_.end()) continue;
    trail->second.cycles = is.cycles();
    if (missed_by(is) < missed_by(was)) trail->second.take_back(missed_by(was) - missed_by(is));
  }
  for (auto& [id, trail] : trails_) {
    std::erase_if(trail.stretches, [&](const Stretch& stretch) { return now - stretch.read_us >= kWindow; });
  }
  absl::erase_if(trails_, [](const auto& entry) { return entry.second.stretches.empty(); });
  first_read_us_ = std::min(first_read_us_, now);
  last_read_us_ = now;
}

std::optional<RecentMisses::Missed> RecentMisses::missed_around(const std::string& id, Micros from_us,
                                                                Micros to_us) const {
  if (from_us < std::max(first_read_us_, last_read_us_ - kWindow) || to_us > last_read_us_) return std::nullopt;
  Missed missed;
  const auto trail = trails_.find(id);
  if (trail == trails_.end()) return missed;
  for (const Stretch& stretch : trail->second.stretches) {
    if (stretch.read_us > from_us && stretch.since_us < to_us)
      missed = {missed.cycles + stretch.missed, std::min(missed.from_us, stretch.since_us), stretch.read_us};
  }
  return missed;
}

bool RecentMisses::is_below_promise(const Chain& chain) const {
  if (trails_.empty() || chain.over()) return false;
  const auto trail = trails_.find(chain.id());
  if (trail == trails_.end()) return false;
  const auto in_window = static_cast<std::uint64_t>(kWindow / Cycles(*chain.spec).length_us());
  std::uint64_t missed = 0;
  for (const Stretch& stretch : trail->second.stretches) {
    // The misses of a longer one, such as all before this controller started, may be of any age.
    if (stretch.cycles <= in_window) missed += stretch.missed;
  }
  // A young or slow chain is taken to be on time in the rest of the cycles that a judgement needs.
  const std::uint64_t cycles = std::max({std::min(trail->second.cycles, in_window), kCyclesToJudgeAlone, missed});
  return !Delivery{.on_time = cycles - missed, .lost = missed}.keeps_promise();
}

}  // namespace hollowmere::api
