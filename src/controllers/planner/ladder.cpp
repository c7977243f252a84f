#include "planner/ladder.h"

#include <algorithm>
#include <cmath>
#include <optional>

#include "planner/lateness.h"

namespace hollowmere::planner {
namespace {

// Follows the chance of each lateness from hop to hop, and puts each hop's chances at quantiles of the arrival there.
class Climb {
 public:
  explicit Climb(Effort& effort) : effort_(effort) {}

  // Drops at most `risk` of the messages on this hop, and returns how many it did drop.
  std::optional<double> add_rung(const Transit& transit, Richness richness, double risk, Ladder::Rung& rung) {
    std::vector<std::int32_t>& offsets = departures_.offsets;
    const Slots reach = transit.guard(risk) - transit.least() + offsets.back();
    if (reach > kLongestTail) return std::nullopt;
    late_.resize(reach + 1);
    find_lateness(departures_, transit, late_, effort_);
    choose(richness, risk, offsets);
    departures_.chances.clear();
    double later = total_;
    for (const std::int32_t slot : offsets) {
      departures_.chances.push_back(later - late_[slot]);
      later = late_[slot];
    }
    total_ -= later;
    const std::int32_t first = offsets.front();
    for (std::int32_t& slot : offsets) slot -= first;
    rung = {transit.least() + first, {offsets.begin(), offsets.end()}};
    return later;
  }

 private:
  [[nodiscard]] std::int32_t quantile(double tail) const {
    const auto found = std::partition_point(late_.begin(), late_.end() - 1, [&](double late) { return late > tail; });
    return static_cast<std::int32_t>(found - late_.begin());
  }

  void choose(Richness richness, double risk, std::vector<std::int32_t>& offsets) const {
    const std::int32_t last = quantile(risk);
    offsets.clear();
    if (richness.chances == Richness::kEverySlot || richness.stretch > 0) {
      const std::int32_t first = std::min(last, quantile(total_ * (1 - 1e-12)));
      const std::int32_t from = richness.stretch > 0 ? std::max(first, last - richness.stretch) : first;
      for (std::int32_t slot = from; slot < last; ++slot) {
        if (slot == from || late_[slot] < late_[slot - 1]) offsets.push_back(slot);
      }
    } else if (richness.chances > 1) {
      // Each chance leaves the same share of the messages for those after it.
      const double step = std::pow(std::max(risk, 1e-12), 1.0 / richness.chances);
      double tail = step;
      for (std::uint16_t chance = 1; chance < richness.chances; ++chance, tail *= step) {
        const std::int32_t slot = quantile(tail);
        if (slot < last && (offsets.empty() || slot > offsets.back())) offsets.push_back(slot);
      }
    }
    offsets.push_back(last);
  }

  Effort& effort_;
  Departures departures_;
  double total_ = 1;
  std::vector<double> late_;
};

// A hop's claim on the risk, in proportion to the time that a smaller share would cost. Where there are many chances,
// a later last one delays hardly any message.
double claim(double spread, Richness richness) {
  if (richness.chances == Richness::kEverySlot) return 1e-6 * spread;
  if (richness.stretch > 0) return spread * std::clamp(1.5 - richness.stretch / (spread + 1), 0.05, 1.0);
  return spread / richness.chances;
}

// A message that would take a chance after the last one of the next hop is lost anyway.
void drop_useless_chances(Ladder& ladder, std::span<const Transit* const> transits) {
  for (std::size_t i = ladder.rungs.size() - 1; i-- > 0;) {
    const Ladder::Rung& next = ladder.rungs[i + 1];
    const Slots latest = next.lead + next.offsets.back() - transits[i + 1]->least();
    auto& offsets = ladder.rungs[i].offsets;
    while (offsets.back() > latest) offsets.pop_back();
  }
}

}  // namespace

Ladder guarded_ladder(std::span<const Slots> guards) {
  Ladder ladder{.span = guards.empty() ? kForever : 0};
  ladder.rungs.reserve(guards.size());
  for (const Slots guard : guards) {
    ladder.rungs.push_back({.lead = guard});
    ladder.span = std::min(kForever, ladder.span + guard);
  }
  return ladder;
}

Ladder build_ladder(std::span<const Transit* const> transits, std::span<const Richness> richness, double risk,
                    Effort& effort) {
  const auto richness_of = [&](std::size_t i) { return i < richness.size() ? richness[i] : Richness{}; };
  std::vector<double> claims(transits.size());

  double let_through = 0;
  for (std::size_t i = 0; i < transits.size(); ++i) {
    // Lateness that earlier hops let through counts like a transit's own.
    const double spread = std::max(let_through, static_cast<double>(transits[i]->spread(risk)));
    claims[i] = claim(spread + 1e-3, richness_of(i));
    let_through = richness_of(i).single() ? 0 : spread;
  }
  // Each hop gets its floor, and its part of what the hops before it have left.
  std::vector<double> floors(transits.size() + 1);
  double later_claims = 0;
  for (std::size_t i = transits.size(); i-- > 0;) {
    later_claims += claims[i];
    claims[i] /= later_claims;
    floors[i] = floors[i + 1] + transits[i]->floor();
  }
  if (floors.front() > risk) return {};

  Ladder ladder{std::vector<Ladder::Rung>(transits.size()), 0};
  Climb climb(effort);
  for (std::size_t i = 0; i < transits.size(); ++i) {
    const double share = transits[i]->floor() + std::max(0.0, risk - floors[i]) * claims[i];
    const std::optional<double> dropped = climb.add_rung(*transits[i], richness_of(i), share, ladder.rungs[i]);
    if (!dropped || effort.spent()) return {};
    risk -= *dropped;
    ladder.span += ladder.rungs[i].lead;
  }
  drop_useless_chances(ladder, transits);
  return ladder;
}

}  // namespace hollowmere::planner
