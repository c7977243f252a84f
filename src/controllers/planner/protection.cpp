#include "planner/protection.h"

#include <fmt/core.h>
#include <algorithm>
#include <array>
#include <functional>
#include <iterator>
#include <ranges>
#include <tuple>
#include <utility>

#include "analysis/bounds.h"
#include "base/containment.h"
#include "base/sorted.h"
#include "model/protection.h"
#include "model/pulses.h"
#include "model/remnant.h"
#include "model/state.h"
#include "model/walk.h"
#include "model/zones.h"
#include "planner/detour.h"
#include "planner/own_slots.h"
#include "planner/standby.h"

namespace hollowmere::planner {
namespace {

using Parts = std::vector<PartIndex>;
using Grants = std::vector<GrantPtr>;

constexpr int kMostFirstGrants = 4;
constexpr int kOtherPhases = 7;
// One spare among so many like nodes on a switch costs less than the links to a spare elsewhere would.
constexpr std::size_t kLargeBay = 24;
// A fallback that starts about this late loses no cycle. A first grant gives up at most this share of the deadline for
// that, and nothing if it would not come halfway.
constexpr Micros kWantedLateness = 40 * kMillisecond;
constexpr double kMostSpared = 0.4;
constexpr std::int32_t kLeastSurvivalSteps = 4;
constexpr std::int32_t kSurvivalSteps = 16;
constexpr int kMostLaterStarts = 8;
constexpr std::int64_t kThinStreamsInACard = 100;
// For one first grant's trial bookings that fail. Past it, a way is tried only at its latest and its earliest start.
constexpr std::int64_t kMostWastedSteps = 1 << 23;

bool contains(const Parts& parts, PartIndex part) { return std::ranges::binary_search(parts, part); }

bool is_edge(const Plant& plant, PartIndex part) { return is_named_by(Protection::edge, plant, part); }

Exposure exposure_with(const Plant& plant, const Spec& spec, const Grants& grants) {
  absl::InlinedVector<const Grant*, 8> all;
  std::ranges::transform(grants, std::back_inserter(all), &GrantPtr::get);
  return exposure_of(plant, spec, all);
}

std::int32_t periods_to_spare(const Spec& spec) {
  if (has_state(spec)) return 0;  // a stage with state runs within the last period before the deadline
  const std::int32_t deadline_us = std::ranges::min(sinks_of(spec), {}, &Sink::deadline_us).deadline_us;
  const auto periods =
      static_cast<std::int32_t>(std::min<Micros>(deadline_us * kMostSpared, kWantedLateness) / spec.period_us);
  return Micros{periods} * spec.period_us < kWantedLateness / 2 ? 0 : periods;
}

// Adds protection to one chain's grants, a piece at a time. The pieces stay booked for as long as this lives.
class Protector {
 public:
  // The first `booked` of the grants are booked already. It makes the gap as short as it can, whatever the spec asks.
  Protector(GrantSearch& search, Spec spec, Grants grants, std::size_t booked)
      : search_(search), plant_(search.plant()), spec_(std::move(spec)), grants_(std::move(grants)), booked_(booked) {
    if (spec_.survival_us) spec_.survival_us = INT32_MAX;
    for (const GrantPtr& grant : std::span(grants_).subspan(booked_)) {
      if (search_.bookings().book(grant)) continue;
      for (const Hop& hop : grant->hops) {
        if (search_.bookings().is_overbooked(hop.resource)) contested_ = part_of(hop.resource);
      }
    }
  }
  ~Protector() {
    clean_up([this] {
      for (; grants_.size() > booked_; grants_.pop_back()) search_.bookings().release(*grants_.back());
    });
  }
  Protector(const Protector&) = delete;
  Protector& operator=(const Protector&) = delete;

  // Gives the part for whose loss there is no room, if any.
  std::optional<PartIndex> run() {
    const bool is_alone = std::ranges::count_if(grants_, std::not_fn(&Grant::is_fallback)) == 1;
    // A second copy shares its twin's edge nodes, and must not pass for a standby.
    if (is_alone && !spec_.standby && spec_.protection == Protection::full && is_line(spec_)) add_second_copy();
    for (Parts parts = missing(); !parts.empty(); parts = missing()) {
      // A fallback for a zone avoids its nodes, one for an edge node often avoids more, and one for a switch its links.
      const PartIndex part = std::ranges::min(parts, {}, [&](PartIndex one) {
        return std::tuple(!is_zone_part(one), !is_edge(plant_, one), !has_a_job_in(one), is_link_part(one));
      });
      if (!add_fallback(part, parts)) return contested_.value_or(part);
      // Another like it would be no more help.
      if (contains(missing(), part)) return part;
    }
    return std::nullopt;
  }

  [[nodiscard]] Grants added() const {
    Grants added(grants_.begin() + static_cast<std::ptrdiff_t>(booked_), grants_.end());
    std::ranges::stable_partition(added, std::not_fn(&Grant::is_fallback));
    return added;
  }

 private:
  [[nodiscard]] Parts missing() const { return exposure_with(plant_, spec_, grants_).missing; }
  [[nodiscard]] const Grant& twin() const { return *grants_.front(); }
  [[nodiscard]] Detours detours() const { return {search_, spec_, grants_}; }

  bool take(const GrantPtr& grant) {
    if (!grant || search_.effort().is_abandoned()) return false;
    if (!search_.bookings().book(grant)) {
      search_.bookings().release(*grant);
      wasted_steps_ += analysis::steps_to_book(plant_, *grant);
      return false;
    }
    grants_.push_back(grant);
    return true;
  }

  // The links and switches in need that the route does without.
  [[nodiscard]] Parts avoided_by(const Route* route, Parts parts) const {
    std::erase_if(parts, [&](PartIndex part) {
      const auto uses_it = [&](const Leg& leg) {
        return part_of(leg.resource) == part || node_part(plant_.to(leg.resource)) == part;
      };
      return route == nullptr || std::ranges::any_of(*route, uses_it);
    });
    return parts;
  }

  // On links, one spare serves as many as one other, so a copy that always flows costs no more than a fallback would.
  void add_second_copy() {
    const Parts parts = missing();
    if (std::ranges::all_of(parts, [&](PartIndex part) { return is_edge(plant_, part); })) return;
    const Spec pinned = pinned_to(spec_, twin());
    search_.allow_effort(spec_);
    const Route* route = detours().route_beside(pinned);
    const Parts avoided = avoided_by(route, parts);
    if (avoided.empty()) return;
    if (auto copy = detours().mirrored(*route); copy && take(detours().proven(std::move(*copy)))) return;
    const Marking banned(search_.marks(), avoided, kBanned);
    if (auto copy = detours().searched(pinned, {}, 0, false)) take(detours().proven(std::move(*copy)));
  }

  // A neighbour cannot tell a dead node from a dead link to it, so such a link starts the node's fallback as well. The
  // fallback must therefore be in that link's reserve, even if another one covers the link already.
  [[nodiscard]] Parts with_links_into(const Parts& parts) const {
    Parts all = parts;
    for (const Hop& hop : twin().hops) {
      if (is_link_resource(hop.resource) && contains(parts, node_part(plant_.to(hop.resource))))
        all.push_back(part_of(hop.resource));
    }
    sort_and_drop_repeats(all);
    return all;
  }

  [[nodiscard]] bool has_a_job_in(PartIndex part) const {
    return is_zone_part(part) && std::ranges::any_of(jobs_of(twin()), [&](const WalkedHop& job) {
             return is_lost_with(plant_, job.resource, part);
           });
  }

  // What a fallback around these zones covers. Agents start it for the nodes and links, as they start any other.
  [[nodiscard]] Parts with_parts_in(Parts zones) const {
    std::ranges::sort(zones);
    Parts parts = parts_on(plant_, twin());
    std::erase_if(parts, [&](PartIndex part) {
      return is_link_part(part) || !contains(zones, plant_.zone_part_of(index_of_part(part)));
    });
    parts.insert(parts.end(), zones.begin(), zones.end());
    return with_links_into(parts);
  }

  // The first try also avoids the zones that the twin only passes through. That saves fallbacks, and across passive
  // switches it saves a guess: a sender cannot tell in which zone its segment has failed.
  bool add_fallback_for_zone(PartIndex zone, const Parts& missing) {
    Parts zones{zone};
    std::ranges::copy_if(zones_among(missing), std::back_inserter(zones),
                         [&](PartIndex other) { return other != zone && !has_a_job_in(other); });
    return add_fallback_for(zone, with_parts_in(zones)) ||
           (zones.size() > 1 && add_fallback_for(zone, with_parts_in({zone})));
  }

  bool add_fallback(PartIndex part, const Parts& missing) {
    if (is_zone_part(part)) return add_fallback_for_zone(part, missing);
    Parts covers;
    if (!is_edge(plant_, part) && is_line(spec_)) {
      search_.allow_effort(spec_);
      covers = with_links_into(avoided_by(detours().route_beside(pinned_to(spec_, twin())), missing));
      if (contains(covers, part) && add_fallback_for(part, covers)) return true;
    }
    Parts narrow{part};
    for (const Hop& hop : twin().hops) {
      if (!is_link_resource(hop.resource)) continue;
      const PartIndex link = part_of(hop.resource);
      if (node_part(plant_.from(hop.resource)) == part && contains(missing, link)) narrow.push_back(link);
    }
    std::ranges::sort(narrow);
    narrow = with_links_into(narrow);
    return (narrow != covers && add_fallback_for(part, narrow)) || add_joint_fallback(part, narrow, missing);
  }

  // Two fallbacks that cover one link both draw on its reserve, as those for an edge node and for its only switch do.
  // Where there is no room for both, one has to do the work of all that it meets in this way.
  bool add_joint_fallback(PartIndex part, const Parts& covers, const Parts& was_missing) {
    const Grants before = grants_;
    Parts joint = covers;
    for (std::size_t index = grants_.size(); index-- > booked_;) {
      const GrantPtr other = grants_[index];
      if (std::ranges::find_first_of(other->covers, covers) == other->covers.end()) continue;
      joint.insert(joint.end(), other->covers.begin(), other->covers.end());
      search_.bookings().release(*other);
      grants_.erase(grants_.begin() + static_cast<std::ptrdiff_t>(index));
    }
    if (grants_.size() == before.size()) return false;
    sort_and_drop_repeats(joint);
    if (add_fallback_for(part, joint) && std::ranges::includes(was_missing, missing())) return true;
    for (; grants_.size() > booked_; grants_.pop_back()) search_.bookings().release(*grants_.back());
    grants_ = before;
    for (const GrantPtr& grant : std::span(grants_).subspan(booked_)) search_.bookings().book(grant);
    return false;
  }

  // The reserve that is there comes first, and then more of it. The same slots on a like node are quickest to find, and
  // fill a spare without a hole.
  bool add_fallback_for(PartIndex part, const Parts& covers) {
    const Marking banned(search_.marks(), with_zones_as_nodes(plant_, covers), kBanned);
    if (!is_edge(plant_, part)) return add_searched(part, covers, false) || add_searched(part, covers, true);
    if (add_mirrored(part, covers, false)) return true;
    // A way through the reserve that is there has waits in it, which leave no time to start late.
    if (spec_.survival_us || detours().neighbours_of(index_of_part(part)) >= kLargeBay)
      return add_mirrored(part, covers, true) || add_searched(part, covers, false) || add_searched(part, covers, true);
    return add_searched(part, covers, false) || add_mirrored(part, covers, true) || add_searched(part, covers, true);
  }

  [[nodiscard]] Micros gap_of(const Grant& fallback) const {
    Micros gap = 0;
    for (const PartIndex part : fallback.covers) gap = std::max(gap, gap_us(plant_, twin(), fallback, part));
    return gap;
  }

  // A later stage that stays on its node can do so in its own slots only if it comes on time.
  [[nodiscard]] bool reuses_a_job(const Grant& fallback) const {
    return std::any_of(fallback.hops.begin() + fallback.kept_at, fallback.hops.end(), [&](const Hop& hop) {
      return !is_link_resource(hop.resource) && std::ranges::count(twin().hops, hop) > 0;
    });
  }

  // A gap is rounded up to whole cycles, so starting later by only a part of a period can save one.
  bool take_with_shorter_gap(const Grant& fallback) {
    const Micros gap = gap_of(fallback);
    if (gap == 0) return false;
    const Cycles cycles(spec_);
    const Micros shorter_us = cycles.start_of(cycles.containing(gap) - 1);
    Micros needed_us = 0;
    for (const PartIndex part : fallback.covers) {
      const SwitchOver times = switch_over(plant_, twin(), fallback, part);
      const Micros lost_us = times.on_the_way_us + times.detection_us - times.kept_us;
      if (lost_us > 0) needed_us = std::max(needed_us, lost_us + spec_.rate.wait_us(lost_us) - shorter_us);
    }
    Grant later = fallback;
    auto shift = static_cast<std::int32_t>(ceil_div(needed_us, plant_.timing().slot_us));
    for (int tried = 0; tried < kMostLaterStarts; ++tried, shift = 1) {
      for (Hop& hop : std::span(later.hops).subspan(later.kept_at)) {
        for (Run& run : hop.runs) run.first += shift;
      }
      const GrantPtr proven = detours().proven(later);
      if (!proven) return false;
      if (take(proven)) return true;
    }
    return false;
  }

  // Takes the way as late as loses no cycle, or else as late as the deadline and the room allow, down to `least`.
  bool take_latest(const Grant& way, PartIndex part, const Parts& covers, std::int32_t least) {
    const auto periods = [&](Micros us) { return static_cast<std::int32_t>(us / spec_.period_us); };
    const Run& last = way.hops.back().runs.front();
    const Micros allowed_us =
        time_allowed_us(spec_, std::ranges::max(sinks_of(spec_), {}, &Sink::deadline_us).deadline_us);
    const std::int32_t most = periods(allowed_us + way.release_us - Micros{last.first} * plant_.timing().slot_us);
    const Grant prompt = detours().as_fallback(way, covers, 0);
    if (!stands_in(plant_, twin(), prompt, part)) return false;
    const std::int32_t wanted = spec_.survival_us || !reuses_a_job(prompt) ? periods(gap_of(prompt)) : least;
    for (std::int32_t late = std::min(wanted, most); late >= std::min(least, wanted); --late) {
      const GrantPtr fallback = detours().proven(detours().as_fallback(way, covers, late));
      if ((fallback && spec_.survival_us && take_with_shorter_gap(*fallback)) || take(fallback)) return true;
      if (fallback && wasted_steps_ > kMostWastedSteps) late = std::min(late, std::min(least, wanted) + 1);
    }
    return false;
  }

  bool add_mirrored(PartIndex part, const Parts& covers, bool adds_compute) {
    for (const NodeIndex spare : detours().spares_for(index_of_part(part), covers, adds_compute)) {
      const std::optional<Grant> way = detours().mirrored(index_of_part(part), spare);
      if (way && take_latest(*way, part, covers, 0)) return true;
    }
    return false;
  }

  // The latest start is tried first. A way that is found for one start may allow a later one.
  bool add_searched(PartIndex part, const Parts& covers, bool adds_compute) {
    const std::int32_t latest = periods_to_spare(spec_);
    for (const std::int32_t late : {latest, 0}) {
      search_.allow_effort(spec_);
      const std::optional<Grant> way = detours().searched(spec_, covers, late, adds_compute);
      if (way && take_latest(*way, part, covers, late)) return true;
      if (latest == 0) break;
    }
    return false;
  }

  GrantSearch& search_;
  const Plant& plant_;
  Spec spec_;
  Grants grants_;
  std::size_t booked_;
  // Where racing plans overbook a batch of the first grant. No fallback that keeps that seat fits, so it is to blame.
  std::optional<PartIndex> contested_;
  std::int64_t wasted_steps_ = 0;
};

std::string describe(const Plant& plant, PartIndex part) {
  return fmt::format("{} {}", kind_of_part(part), plant.part_id(part));
}

Refusal no_other_way(const Plant& plant, PartIndex part) {
  return {.reason = Reason::no_room,
          .message = fmt::format("it could not survive the loss of {}: every other way is full or too slow",
                                 describe(plant, part)),
          .part = part,
          .field = "protection"};
}

Refusal too_long_a_gap(const Plant& plant, const Exposure& best) {
  return {.reason = Reason::no_room,
          .message = fmt::format("the loss of {} would leave a longer gap than survival_us; the best survival time on "
                                 "offer is {} us, and a standby leaves none",
                                 describe(plant, best.missing.front()), best.gap_us),
          .part = best.missing.front(),
          .field = "survival_us",
          .best_survival_us = best.gap_us};
}

Plan add_protection(GrantSearch& search, const Spec& spec, std::span<const GrantPtr> kept) {
  Protector protector(search, spec, {kept.begin(), kept.end()}, kept.size());
  if (const std::optional<PartIndex> unsurvived = protector.run()) return no_other_way(search.plant(), *unsurvived);
  return protector.added();
}

Plan plan_first(GrantSearch& search, const Spec& spec, SearchFilter filter, Detail detail) {
  search.allow_effort(spec, spec.standby ? 2 : 1);
  if (spec.standby) return plan_pair(search, spec, filter, detail);
  const SearchResult result = find_beside_own(search, spec, filter);
  if (result.grant) return std::vector{result.grant};
  return diagnose(search, spec, result, detail);
}

// A first grant takes the phase that suits its own room, and the other rooms may be full just then. So phases all
// through the period are tried, if any way leads around the zone.
std::optional<Grants> plan_in_other_phases(GrantSearch& search, const Spec& spec, Spec sooner, PartIndex zone,
                                           SearchFilter filter) {
  if (spec.release_us || !is_line(spec)) return std::nullopt;
  {
    const Marking banned(search.marks(), with_zones_as_nodes(search.plant(), std::array{zone}), kBanned);
    search.allow_effort(spec);
    if (search.any_route(spec, {}) == nullptr) return std::nullopt;
  }
  const std::int32_t slot_us = search.plant().timing().slot_us;
  for (int phase = 1; phase <= kOtherPhases; ++phase) {
    sooner.release_us = spec.period_us / slot_us * phase / (kOtherPhases + 1) * slot_us;
    const Plan first = plan_first(search, sooner, filter, Detail::none);
    if (std::holds_alternative<Refusal>(first)) continue;
    Protector protector(search, spec, with_unavoidable(search, spec, std::get<Grants>(first)), 0);
    if (!protector.run()) return protector.added();
  }
  return std::nullopt;
}

// The first grant leaves `spared_us` of the deadline for its fallbacks to start late. It can stand in the way of
// its own protection, and then the next one keeps off the part that was not survived.
Plan plan_sparing(GrantSearch& search, const Spec& spec, Micros spared_us, const Parts& jobless, SearchFilter filter,
                  Detail detail) {
  const Spec sooner = sooner_by(spec, spared_us);
  std::optional<Refusal> refusal;
  Parts penalized;
  for (int round = 0; round < kMostFirstGrants; ++round) {
    Plan first = [&] {
      const Marking marking(search.marks(), with_zones_as_nodes(search.plant(), penalized), kPenalized);
      const Marking off_limits(search.marks(), jobless, kNoJobs);
      return plan_first(search, sooner, filter, round == 0 ? detail : Detail::none);
    }();
    if (std::holds_alternative<Refusal>(first) && !refusal) return first;
    if (std::holds_alternative<Refusal>(first)) break;
    Protector protector(search, spec, with_unavoidable(search, spec, std::get<Grants>(first)), 0);
    const std::optional<PartIndex> unsurvived = protector.run();
    if (!unsurvived) return protector.added();
    if (!refusal) refusal = no_other_way(search.plant(), *unsurvived);
    if (spec.standby || std::ranges::count(penalized, *unsurvived) > 0) break;
    penalized.push_back(*unsurvived);
  }
  if (is_zone_part(*refusal->part) && jobless.empty()) {
    filter.wants_offer = false;
    if (auto grants = plan_in_other_phases(search, spec, sooner, *refusal->part, filter)) return std::move(*grants);
  }
  return std::move(*refusal);
}

Grants with_tick(const Grants& grants, std::int32_t tick_us) {
  Grants copies;
  for (const GrantPtr& grant : grants) {
    Grant copy = *grant;
    copy.tick_us = tick_us;
    copies.push_back(std::make_shared<const Grant>(std::move(copy)));
  }
  return copies;
}

// Pulses take a little of the ports that segments pass.
Grants with_quickest_tick(GrantSearch& search, const Grants& grants) {
  for (const std::int32_t tick_us : kGrantTicks) {
    Grants quick = with_tick(grants, tick_us);
    if (!search.plant().has_segments()) return quick;
    bool fits = true;
    for (const GrantPtr& grant : quick) fits &= search.bookings().book(grant);
    for (const GrantPtr& grant : quick) search.bookings().release(*grant);
    if (fits) return quick;
  }
  return with_tick(grants, kGrantTicks.front());  // something else is overbooked
}

// Pulses cost processor time, so a chain gets only those that keep it within this gap.
Grants with_slowest_tick(const Plant& plant, const Spec& spec, const Grants& grants, Micros gap_us) {
  for (const std::int32_t tick_us : std::views::reverse(kGrantTicks)) {
    if (tick_us <= grants.front()->tick_us) break;
    if (Grants slower = with_tick(grants, tick_us); exposure_with(plant, spec, slower).gap_us <= gap_us) return slower;
  }
  return grants;
}

// Whole periods, or an even part of one if the deadline has only a few.
Micros survival_step_us(const Spec& spec) {
  const Micros period_us = longest_period_us(spec);
  const Micros periods = (spec.deadline_us - 1) / period_us;
  return ceil_div((1 + periods / kSurvivalSteps) * period_us,
                  std::max<Micros>(1, kLeastSurvivalSteps * period_us / spec.deadline_us));
}

// The steps towards a survival time do not depend on it, so a request for the one on offer takes the same steps.
// The first grant runs no stage on the `jobless` nodes.
Plan plan_in_steps(GrantSearch& search, const Spec& spec, const Parts& jobless, SearchFilter filter, Detail detail) {
  Micros spared_us = spec.standby ? 0 : Micros{periods_to_spare(spec)} * longest_period_us(spec);
  Plan plan = plan_sparing(search, spec, spared_us, jobless, filter, spared_us == 0 ? detail : Detail::none);
  if (std::holds_alternative<Refusal>(plan) && spared_us > 0)
    plan = plan_sparing(search, spec, spared_us = 0, jobless, filter, detail);
  // A frame that leaves its source late may have no time for a fallback's longer way.
  if (std::holds_alternative<Refusal>(plan) && has_state(spec)) {
    filter.sends_at_release = true;
    plan = plan_sparing(search, spec, 0, jobless, filter, detail);
  }
  Spec aiming = spec;
  aiming.survival_us = wanted_gap_us(spec);
  if (!aiming.survival_us) return plan;
  std::optional<std::pair<Exposure, Grants>> best;
  while (const Grants* grants = std::get_if<Grants>(&plan)) {
    Exposure exposure = exposure_with(search.plant(), aiming, *grants);
    if (exposure.missing.empty()) return with_slowest_tick(search.plant(), spec, *grants, *aiming.survival_us);
    if (!best || exposure.gap_us < best->first.gap_us) best.emplace(std::move(exposure), *grants);
    // A gap that is only wished for is worth only a few tries.
    spared_us += std::max(survival_step_us(spec), spec.survival_us ? 0 : spared_us);
    if (spared_us >= spec.deadline_us || has_state(spec)) break;
    plan = plan_sparing(search, aiming, spared_us, jobless, filter, Detail::none);
  }
  if (!best) return plan;
  if (spec.survival_us) return too_long_a_gap(search.plant(), best->first);
  return with_slowest_tick(search.plant(), spec, best->second, best->first.gap_us);
}

// A stage on a device's host gets no fallback, since no way leads around that host. Elsewhere it gets one, which also
// takes over when its program fails. But then every frame is sent on, so that is only for thin streams.
Parts hosts_to_leave(GrantSearch& search, const Spec& spec) {
  const Plant& plant = search.plant();
  Parts hosts;
  for (const Stretch& stretch : search.stretches()) {
    hosts.push_back(node_part(stretch.host));
    if (!stretch.from_device) continue;
    const Slots time = std::min(spec.period_us, spec.deadline_us) / plant.timing().slot_us;
    if (bytes_of(spec, sent_by(stretch.device)) * kThinStreamsInACard > time * plant.capacity(stretch.links.back()))
      return {};
  }
  sort_and_drop_repeats(hosts);
  return spec.standby ? Parts() : hosts;
}

}  // namespace

Grants with_unavoidable(GrantSearch& search, const Spec& spec, const Grants& grants) {
  // A mended graph may have kept other stretches than those that were chosen for it.
  if (search.plant().has_segments()) search.stretches() = stretches_of(search.plant(), *grants.front());
  search.allow_effort(spec, 1 + static_cast<int>(ends_of(spec).size()) / 2);
  const Parts unavoidable = unavoidable_parts(search, spec, *grants.front());
  Grants marked;
  for (const GrantPtr& grant : grants) {
    Grant copy = *grant;
    copy.unavoidable = unavoidable;
    marked.push_back(std::make_shared<const Grant>(std::move(copy)));
  }
  return wanted_gap_us(spec) ? with_quickest_tick(search, marked) : marked;
}

Plan plan_protection(GrantSearch& search, const Spec& spec, std::span<const GrantPtr> kept) {
  Plan plan = add_protection(search, spec, kept);
  if (const Refusal* refusal = std::get_if<Refusal>(&plan)) {
    if (!is_zone_part(*refusal->part)) return plan;
    // While one room of two is dark, there is no way around the other. The chain can still outlive its edge nodes.
    Spec lesser = spec;
    lesser.protection = Protection::edge;
    Plan partial = add_protection(search, lesser, kept);
    const auto* added = std::get_if<Grants>(&partial);
    return added != nullptr && !added->empty() ? partial : plan;
  }
  Grants added = std::get<Grants>(std::move(plan));
  const Exposure exposure = exposure_with(search.plant(), spec, {kept.begin(), kept.end()});
  if (!added.empty() || exposure.missing.empty()) return added;
  return too_long_a_gap(search.plant(), exposure);
}

Plan plan_protected(GrantSearch& search, const Spec& spec, SearchFilter filter, Detail detail) {
  if (const Parts hosts = hosts_to_leave(search, spec); !hosts.empty()) {
    search.allow_effort(spec);
    const Budget budget(search.effort(), search.effort().left());
    SearchFilter quick = filter;
    quick.wants_offer = false;
    quick.gives_up_early = true;
    if (Plan plan = plan_in_steps(search, spec, hosts, quick, Detail::none); std::holds_alternative<Grants>(plan))
      return plan;
  }
  return plan_in_steps(search, spec, {}, filter, detail);
}

}  // namespace hollowmere::planner
