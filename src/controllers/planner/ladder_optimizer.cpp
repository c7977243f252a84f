#include "planner/ladder_optimizer.h"

#include <algorithm>
#include <array>

#include "analysis/hop_timing.h"

namespace hollowmere::planner {
namespace {

// What a further chance costs besides its resource's price. It keeps grants short.
constexpr float kChanceCost = 2e-4F;
// The gains of several upgrades overlap a little.
constexpr float kTrust = 0.9F;
constexpr std::size_t kMostKnownChances = 1'000'000;
constexpr std::array<std::uint16_t, 8> kCounts{2, 3, 4, 6, 8, 12, 16, 24};

template <class Item>
void append_bytes(std::string& key, std::span<const Item> items) {
  key.append(reinterpret_cast<const char*>(items.data()), items.size_bytes());
}

}  // namespace

LadderOptimizer::LadderOptimizer(const Topology& topology, Effort& effort) : topology_(topology), effort_(effort) {}

void LadderOptimizer::begin_request() {
  ++request_;
  if (known_size_ > kMostKnownChances) {
    known_.clear();
    known_size_ = 0;
  }
}

void LadderOptimizer::open(const Spec& spec, const Route& route, bool exact) {
  route_ = &route;
  risk_ = risk_share_ * allowed_risk(spec);
  may_enrich_ = analysis::treats_as_independent(topology_.plant(), spec);
  odd_us_ = odd_us(topology_.plant(), spec);
  ids_.assign(1, topology_.transit_after(node_resource(spec.source)));
  for (const Leg& leg : route) ids_.push_back(topology_.transit_after(leg.resource));
  for (TransitId& id : ids_) id = exact ? id : topology_.harshest_like(id);
  key_.clear();
  append_bytes<double>(key_, std::array{risk_, static_cast<double>(odd_us_)});
  append_bytes<TransitId>(key_, ids_);
  key_start_ = key_.size();
  reconsider();
}

void LadderOptimizer::reconsider() {
  upgrades_.clear();
  listed_ = false;
}

const Ladder& LadderOptimizer::cheapest_within(Slots span) {
  const Ladder& plain = after_upgrades(0);
  if (plain.span <= span || plain.span >= kForever || !may_enrich_) return plain;
  if (!listed_) start_upgrades();

  std::size_t guess = 1;
  while (upgrades_up_to(guess) == guess && upgrades_[guess - 1].gained < static_cast<float>(plain.span - span)) ++guess;
  return search_upgrades(upgrades_up_to(guess), span, plain);
}

// Lists so many upgrades if there are that many, and says how many there are.
std::size_t LadderOptimizer::upgrades_up_to(std::size_t count) {
  while (upgrades_.size() < count) {
    if (!add_upgrade()) return upgrades_.size();
  }
  return count;
}

// Gallops from the guess until the answer is bracketed, and then bisects.
const Ladder& LadderOptimizer::search_upgrades(std::size_t enough, Slots span, const Ladder& plain) {
  std::size_t too_few = 0;
  const Ladder* shortest = &plain;
  // On a long route one upgrade is a small step, and each try is dear.
  const std::size_t grain = 1 + route_->size() / 10;
  for (std::size_t stride = grain;; stride *= 2) {
    const Ladder& ladder = after_upgrades(enough);
    if (ladder.span < shortest->span) shortest = &ladder;
    if (ladder.span <= span) break;
    too_few = enough;
    enough = upgrades_up_to(enough + stride);
    if (enough == too_few) return richest().span < shortest->span ? richest() : *shortest;
  }
  for (std::size_t stride = grain; enough - too_few > grain; stride *= 2) {
    const std::size_t count = enough - std::min(stride, (enough - too_few) / 2);
    const Ladder& ladder = after_upgrades(count);
    (ladder.span <= span ? enough : too_few) = count;
    if (ladder.span <= span) shortest = &ladder;
  }
  return *shortest;
}

void LadderOptimizer::start_upgrades() {
  listed_ = true;
  spreads_.clear();
  for (std::size_t i = 0; i < ids_.size(); ++i) {
    const Transit& transit = topology_.transits()[ids_[i]];
    spreads_.push_back(i > 0 && ids_[i] == ids_[i - 1] ? spreads_.back() : static_cast<float>(transit.spread(risk_)));
  }
  if (offers_.size() < route_->size()) offers_.resize(route_->size());
  for (std::size_t hop = 0; hop < route_->size(); ++hop) {
    offers_[hop].taken = 0;
    list_options(hop, spreads_[hop]);
  }
}

// `spread` is how late a message can come to the hop. A lead is worth keeping only as far as later jitter can spend it.
void LadderOptimizer::list_options(std::size_t hop, float spread) {
  const Leg& leg = (*route_)[hop];
  const auto service = static_cast<float>(leg.service);
  Offer& offer = offers_[hop];
  offer.spread =
      std::min(spread, *std::max_element(spreads_.begin() + static_cast<std::ptrdiff_t>(hop) + 1, spreads_.end()));
  offer.options.assign(1, {{}, 0, 0});
  const auto add = [&](Richness richness, float extra, float gain) {
    if (1 + extra <= leg.most) offer.options.push_back({richness, extra, gain});
  };
  if (offer.spread >= 1) {
    for (const std::uint16_t count : kCounts) {
      if (spread > count * service) add({.chances = count}, count - 1.0F, 1 - 1.0F / count);
    }
    for (std::int32_t stretch = 1; service > 1 && stretch < std::min(2 * spread, 30'000.0F);
         stretch += (stretch + 1) / 2) {
      // Nearly all messages are early and leave by the first slot, so the first slots of a stretch gain one each.
      const float share = static_cast<float>(stretch) / spread;
      add({.stretch = static_cast<std::uint16_t>(stretch)}, static_cast<float>(stretch) / service,
          std::min(share, 0.5F + 0.24F * share));
    }
    add({.chances = Richness::kEverySlot}, 3 * spread / service, 1);
  }
  effort_.spend(100);
  find_next(hop);
}

void LadderOptimizer::find_next(std::size_t hop) {
  Offer& offer = offers_[hop];
  const Option& now = offer.options[offer.taken];
  const float cost = (*route_)[hop].cost + kChanceCost;
  offer.merit = 0;
  for (std::size_t i = 1; i < offer.options.size(); ++i) {
    const Option& option = offer.options[i];
    const float merit = (option.gain - now.gain) * offer.spread / (cost * std::max(option.extra - now.extra, 1e-3F));
    if (merit > offer.merit) std::tie(offer.merit, offer.next) = std::pair(merit, i);
  }
}

bool LadderOptimizer::add_upgrade() {
  const auto end = offers_.begin() + static_cast<std::ptrdiff_t>(route_->size());
  Offer& offer = *std::ranges::max_element(offers_.begin(), end, {}, &Offer::merit);
  if (offer.merit <= 0 || effort_.spent()) return false;
  const auto hop = static_cast<std::size_t>(&offer - offers_.data());
  const float gain = (offer.options[offer.next].gain - offer.options[offer.taken].gain) * offer.spread;
  const bool was_single = offer.taken == 0;
  offer.taken = offer.next;
  find_next(hop);
  upgrades_.push_back(
      {hop, offer.options[offer.taken].richness, (upgrades_.empty() ? 0 : upgrades_.back().gained) + kTrust * gain});
  effort_.spend(50 + std::ssize(*route_));
  // The lateness that this hop now lets through reaches the next, even over a transit without jitter.
  if (was_single && hop + 1 < route_->size() && offers_[hop + 1].spread < offer.spread / 2) {
    offers_[hop + 1].taken = 0;
    list_options(hop + 1, offer.spread);
  }
  return true;
}

const Ladder& LadderOptimizer::after_upgrades(std::size_t count) {
  richness_.assign(route_->size(), {});
  for (std::size_t i = 0; i < count; ++i) richness_[upgrades_[i].hop] = upgrades_[i].richness;
  return look_up();
}

// A chance in every slot, except where a hop has turned out to have no room for that.
const Ladder& LadderOptimizer::richest() {
  if (listed_) after_upgrades(upgrades_.size());
  richness_.resize(route_->size());
  for (std::size_t hop = 0; hop < route_->size(); ++hop) {
    if (!listed_ || !(*route_)[hop].crowded) richness_[hop] = {.chances = Richness::kEverySlot};
  }
  return look_up();
}

const Ladder& LadderOptimizer::look_up() {
  key_.resize(key_start_);
  append_bytes<Richness>(key_, richness_);
  effort_.spend(100 + std::ssize(key_));
  if (const auto found = known_.find(key_); found != known_.end()) {
    Known& known = found->second;
    if (std::exchange(known.request, request_) != request_) effort_.spend(known.effort);
    return effort_.spent() ? none_ : known.ladder;
  }
  const std::int64_t effort_before = effort_.left();
  Ladder ladder = build();
  // A ladder that was cut short says nothing about a later request.
  if (effort_.spent()) return none_;
  known_size_ += 32 + key_.size() / 8;
  for (const Ladder::Rung& rung : ladder.rungs) known_size_ += 8 + rung.offsets.size() / 2;
  return known_.emplace(key_, Known{std::move(ladder), effort_before - effort_.left(), request_}).first->second.ladder;
}

Ladder LadderOptimizer::build() const {
  std::vector<const Transit*> transits;
  transits.reserve(ids_.size());
  for (const TransitId id : ids_) transits.push_back(&topology_.transits()[id]);
  effort_.spend(20 * std::ssize(transits.back()->steps()));
  const Transit to_deadline = transits.back()->delayed(odd_us_);
  transits.back() = &to_deadline;
  if (std::ranges::all_of(richness_, &Richness::single)) return guarded_ladder(least_guards(transits, risk_, effort_));
  return build_ladder(transits, richness_, risk_, effort_);
}

}  // namespace hollowmere::planner
