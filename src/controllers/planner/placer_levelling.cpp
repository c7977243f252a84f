// How the placer gives a chain's slack to the leveller, and chooses a phase that suits it.

#include <algorithm>
#include <utility>

#include "planner/placer.h"

namespace hollowmere::planner {
namespace {

// journal/mixed-periods.md has the sweeps.
// Levelling leaves this much of the deadline, or half of the slack, for a sink's program to take its result.
constexpr Micros kUnspentSlack = 2 * kMillisecond;
// So many of a job's places at the ends of gaps are compared. If none leaves fair headroom, so many other phases are.
constexpr std::size_t kPlacesToCompare = 8;
constexpr Leveller::Headroom kFairHeadroom = 7;
constexpr Slots kPhasesToCompare = 16;
constexpr std::int64_t kEffortToLevel = 1'000'000;  // for each step

}  // namespace

bool Placer::place_at_once(Slots slack, bool anywhere) {
  set_paces(0);
  return try_aligned(slack) || place_within(slack, anywhere);
}

// The jobs get their places first, and the messages then fill the time between those. Whether the route fits is settled
// before any of that, so levelling costs a chain neither its place nor the effort to find one.
bool Placer::place_levelled(Slots slack, bool anywhere) {
  if (!place_at_once(slack, anywhere)) return false;
  const std::int64_t effort_left = effort_.left();
  give_back();
  // A protected chain keeps more, since a fallback that starts late loses fewer frames.
  const Slots unspent =
      spec_->protection != Protection::none ? slack / 2 : std::min(slack / 2, kUnspentSlack / plant_.timing().slot_us);
  const auto places_with = [&](Slots to_spend) {
    effort_.allow(kEffortToLevel);
    const Slots left = slack - set_paces(to_spend);
    return spec_->release_us ? place_within(left, false) : try_roomiest_phase(left);
  };
  if (!places_with(slack - unspent) && !places_with((slack - unspent) / 2)) {
    // This repeats the first placement, and so costs no more than that did.
    effort_.allow(INT64_MAX);
    if (!place_at_once(slack, anywhere)) return false;
  }
  effort_.allow(kEffortToLevel);
  level_messages(unspent);
  effort_.allow(effort_left);
  return true;
}

// Where the links with one chance each, from `first` on, come to an end.
std::size_t Placer::end_of_links(std::size_t first) const {
  while (first < route_->size() && can_be_spread(first)) ++first;
  return first;
}

Slots Placer::slots_to_level(std::size_t first, std::size_t end) const {
  Slots slots = 0;
  for (std::size_t leg = first; leg < end; ++leg) slots += leveller_.slots_wanted((*route_)[leg]);
  return slots;
}

Placer::Crossings Placer::crossings(std::size_t first, std::size_t end) {
  Crossings links;
  for (std::size_t leg = first; leg < end; ++leg)
    links.push_back({&(*route_)[leg], ladder_->rungs[leg].lead, row(leg), &runs_[leg]});
  return links;
}

// Chooses the phase in which the first message leaves its links the most headroom. The job borders on others if it can,
// and cuts a gap in two only if those places leave little.
bool Placer::try_roomiest_phase(Slots slack) {
  const std::size_t end = end_of_links(0);
  Crossings links = crossings(0, end);
  const auto time_for = [&](std::size_t legs) {
    Slots time = 0;
    for (std::size_t leg = 0; leg < legs; ++leg)
      time += ladder_->rungs[leg].lead + std::max(paces_[leg], (*route_)[leg].service);
    return time;
  };
  const Slots window = time_for(end);
  const Slots to_anchor = time_for(anchor_);
  absl::InlinedVector<Slots, 16> releases;  // each is better than the one before
  Leveller::Headroom best = Leveller::kNoWay;
  const auto weigh = [&](Slots start) {
    const Slots release = origin_ + start - ladder_->rungs[anchor_].lead - to_anchor;
    const Leveller::Headroom headroom = leveller_.common_headroom(links, release, release + window, best);
    if (std::exchange(best, headroom) < headroom) releases.push_back(release);
  };
  const Places places = neat_places(anchor_);
  for (const Place& place : std::span(places).first(std::min(places.size(), kPlacesToCompare)))
    weigh(place.start == kAnywhere ? scatter_ : place.start);
  const Leg& anchor = (*route_)[anchor_];
  if (!anchor.seating.start && best < kFairHeadroom) {
    const Slots stride = ceil_div(period_, kPhasesToCompare);
    for (Slots start = scatter_; start < scatter_ + period_ && !effort_.spent(); start += stride) {
      if (anchor.is_link() || lanes(anchor_).available(anchor, ladder_->rungs[anchor_], start) == anchor.work)
        weigh(start);
    }
  }
  return std::any_of(releases.rbegin(), releases.rend(), [&](Slots release) {
    return judge(release, serve_legs(0, route_->size(), release, spec_->stages.size() > 1 ? slack * 3 / 4 : 0));
  });
}

// Jobs, and hops with several chances, stay where they are.
void Placer::level_messages(Slots unspent) {
  const std::size_t legs = route_->size();
  const auto done = [&](std::size_t leg) { return ready_[leg] + waits_[leg] + (*route_)[leg].service; };
  if (!spec_->release_us) release_ -= std::clamp<Slots>(-last_late_ - unspent, 0, slots_to_level(0, end_of_links(0)));
  for (std::size_t first = 0, end = 0; first < legs; first = end + 1) {
    end = end_of_links(first);
    if (slots_to_level(first, end) == 0) continue;
    const Slots next = end == legs                ? release_ + deadline_ - unspent
                       : (*route_)[end].is_link() ? ready_[end]
                                                  : runs_[end].front().first;
    Crossings links = crossings(first, end);
    const Slots start = first == 0 ? release_ : done(first - 1);
    leveller_.level(links, start, next - ladder_->rungs[end].lead);
  }
}

}  // namespace hollowmere::planner
