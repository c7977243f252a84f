#include "planner/transit.h"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace hollowmere::planner {
namespace {

constexpr std::size_t kMostSplits = 96;
constexpr std::size_t kMostSteps = 48;

// A choice of guards for the tabled transits so far.
struct Split {
  Slots total = 0;
  double risk = 0;
  Slots guard = 0;         // the last one's
  std::size_t before = 0;  // its split among those for one transit fewer
};

// Keeps both ends, and an even sample between them.
template <class Item>
void thin(std::vector<Item>& items, std::size_t most) {
  if (items.size() <= most) return;
  for (std::size_t i = 0; i < most; ++i) items[i] = items[i * (items.size() - 1) / (most - 1)];
  items.resize(most);
}

// A table's tail is not convex, so no greedy rule is exact. This keeps each split that no other beats in time and risk.
std::vector<Split> extend(const std::vector<Split>& splits, const Transit& transit, double risk) {
  std::vector<Transit::TailPoint> steps;
  std::ranges::copy_if(transit.steps(), std::back_inserter(steps), [&](auto step) { return step.tail <= risk; });
  thin(steps, kMostSteps);
  std::vector<Split> longer;
  for (std::size_t i = 0; i < splits.size(); ++i) {
    for (const Transit::TailPoint& step : steps) {
      const double sum = splits[i].risk + step.tail;
      if (sum <= risk) longer.push_back({splits[i].total + step.slots, sum, step.slots, i});
    }
  }
  std::ranges::sort(longer, {}, [](const Split& split) { return std::pair(split.total, split.risk); });
  std::vector<Split> kept;
  for (const Split& split : longer) {
    if (kept.empty() || split.risk < kept.back().risk) kept.push_back(split);
  }
  thin(kept, kMostSplits);
  return kept;
}

// Exponential tails are convex: at the best split, one slot more buys the same fall in risk everywhere. This starts
// just above that point and gives back the cheapest slots. Returns the sum.
Slots exponential_guards(std::span<const Transit* const> transits, double risk, std::vector<Slots>& guards) {
  double scale = 0;
  for (const Transit* transit : transits) scale += transit->exponential() ? 1 / (1 - transit->ratio()) : 0;
  std::vector<std::pair<std::size_t, double>> tails;
  for (std::size_t i = 0; i < transits.size(); ++i) {
    if (!transits[i]->exponential()) continue;
    guards[i] = transits[i]->guard(risk / scale / (1 - transits[i]->ratio()));
    if (guards[i] >= kForever) return kForever;
    tails.emplace_back(i, transits[i]->tail(guards[i]));
  }
  for (const auto& [i, tail] : tails) risk -= tail;
  const auto rise = [&](const std::pair<std::size_t, double>& entry) {
    const Transit& transit = *transits[entry.first];
    return guards[entry.first] > transit.least() && entry.second > 0 ? entry.second * (1 / transit.ratio() - 1) : 1;
  };
  for (std::size_t round = 0; round < 2 * tails.size(); ++round) {
    auto& cheapest = *std::ranges::min_element(tails, {}, rise);
    const double more = rise(cheapest);
    if (!(more <= risk)) break;
    risk -= more;
    cheapest.second += more;
    --guards[cheapest.first];
  }
  Slots total = 0;
  for (const auto& [i, tail] : tails) total += guards[i];
  return total;
}

}  // namespace

Transit::Transit(const Jitter& jitter, Micros delay_us, Micros slot_us)
    : jitter_(&jitter), delay_us_(delay_us), slot_us_(slot_us), least_(ceil_div(delay_us, slot_us)) {
  const auto exceeds = [&](Slots slots) { return jitter.exceeds(static_cast<double>(slots * slot_us - delay_us)); };
  first_tail_ = exceeds(least_);
  if (jitter.exponential_p99_us > 0) {
    rate_ = 2 * std::numbers::ln10 * static_cast<double>(slot_us) / jitter.exponential_p99_us;
    ratio_ = std::min(std::exp(-rate_), 1 - 1e-15);
    return;
  }
  steps_.push_back({least_, first_tail_});
  for (const Jitter::Point& point : jitter.table) {
    const double slots = std::ceil((point.us + static_cast<double>(delay_us)) / static_cast<double>(slot_us));
    if (slots >= kForever) break;
    const TailPoint step{static_cast<Slots>(slots), exceeds(static_cast<Slots>(slots))};
    if (step.tail < steps_.back().tail) steps_.push_back(step);
  }
}

double Transit::tail(Slots slots) const {
  if (slots < least_) return 1;
  if (exponential()) return first_tail_ * std::exp(-rate_ * static_cast<double>(slots - least_));
  return std::prev(std::ranges::upper_bound(steps_, slots, {}, &TailPoint::slots))->tail;
}

Slots Transit::guard(double risk) const {
  if (!(risk >= floor())) return kForever;
  if (!exponential()) {
    return std::ranges::partition_point(steps_, [&](const TailPoint& step) { return step.tail > risk; })->slots;
  }
  const double slots = std::ceil(std::log(first_tail_ / risk) / rate_);
  return slots >= kForever ? kForever : least_ + static_cast<Slots>(std::max(slots, 0.0));
}

std::vector<Slots> least_guards(std::span<const Transit* const> transits, double risk, Effort& effort) {
  std::vector<std::vector<Split>> rounds{{Split{}}};
  for (const Transit* transit : transits) {
    if (transit->exponential()) continue;
    effort.spend(static_cast<std::int64_t>(100 + transit->steps().size() +
                                           40 * rounds.back().size() * std::min(transit->steps().size(), kMostSteps)));
    if (effort.spent()) return {};
    rounds.push_back(extend(rounds.back(), *transit, risk));
  }
  std::vector<Slots> guards(transits.size());
  Slots least = kForever;
  std::size_t best = 0;
  for (std::size_t i = 0; i < rounds.back().size(); ++i) {
    const std::int64_t exponential = std::ssize(transits) + 1 - std::ssize(rounds);
    effort.spend(std::ssize(transits) + exponential * (60 + 2 * exponential));
    if (effort.spent()) return {};
    const Split& split = rounds.back()[i];
    const Slots total = split.total + exponential_guards(transits, risk - split.risk, guards);
    if (total < least) std::tie(least, best) = std::pair(total, i);
  }
  if (least >= kForever) return {};
  exponential_guards(transits, risk - rounds.back()[best].risk, guards);
  for (std::size_t i = transits.size(); i-- > 0;) {
    if (transits[i]->exponential()) continue;
    guards[i] = rounds.back()[best].guard;
    best = rounds.back()[best].before;
    rounds.pop_back();
  }
  return guards;
}

}  // namespace hollowmere::planner
