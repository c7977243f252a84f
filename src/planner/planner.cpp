#include "planner/planner.h"

#include <fmt/core.h>
#include <algorithm>
#include <map>

#include "analysis/proof.h"
#include "planner/diagnosis.h"
#include "planner/standby.h"

namespace hollowmere::planner {

class Planner::Search {
 public:
  Search(const PlantPtr& plant, Strategy strategy) : finder_(plant, strategy) {}

  [[nodiscard]] Finder& finder() { return finder_; }

  // The wishes are dropped one by one, the phase first.
  Plan plan(const Spec& spec, const Wishes& wishes) {
    finder_.set_hints({wishes.near.get(), std::max(wishes.shares, 1U), wishes.share});
    if (auto grants = plan_around(wishes.avoid, spec, wishes)) return std::move(*grants);
    Plan plan = plan_anywhere(spec, wishes);
    if (auto* grants = std::get_if<Grants>(&plan); grants != nullptr && !wishes.avoid.empty())
      avoid_what_can_be(*grants, spec, wishes);
    return plan;
  }

 private:
  using Grants = std::vector<GrantPtr>;
  using Parts = std::vector<PartIndex>;

  std::optional<Grants> try_as(const Spec& spec, const Wishes& wishes, const Lens& lens) {
    allow_effort(spec, wishes);
    Plan plan = plan_as(spec, wishes, lens, Detail::none);
    return plan.index() == 0 ? std::optional(std::get<Grants>(std::move(plan))) : std::nullopt;
  }

  std::optional<Grants> try_in_phase(const Spec& spec, const Wishes& wishes, const Lens& lens) {
    if (!wishes.release_us || spec.release_us || wishes.twin || !fits_period(*wishes.release_us, spec))
      return std::nullopt;
    Spec in_phase = spec;
    in_phase.release_us = wishes.release_us;
    return try_as(in_phase, wishes, lens);
  }

  std::optional<Grants> plan_around(const Parts& parts, const Spec& spec, const Wishes& wishes) {
    if (parts.empty()) return std::nullopt;
    const Marking doubted(finder_.marks(), parts, kDoubted);
    const Lens lens{.barred = static_cast<std::uint8_t>(Lens{}.barred | kDoubted)};
    auto grants = try_in_phase(spec, wishes, lens);
    return grants ? std::move(grants) : try_as(spec, wishes, lens);
  }

  // One doubted part that the chain needs, such as its camera's switch, is no reason to use the others. Links come
  // first, since a doubt about a link is the surer one.
  void avoid_what_can_be(Grants& grants, const Spec& spec, const Wishes& wishes) {
    const auto is_used = [&](PartIndex part) {
      return std::ranges::any_of(grants, [&](const GrantPtr& grant) { return uses(finder_.plant(), *grant, part); });
    };
    // Of each kind, first all that are not in use, and then each of the others.
    std::map<std::pair<bool, std::optional<PartIndex>>, Parts> groups;
    for (const PartIndex part : wishes.avoid)
      groups[{!is_link_part(part), is_used(part) ? std::optional(part) : std::nullopt}].push_back(part);
    Parts avoided;
    for (const auto& [rank, group] : groups) {
      Parts more = avoided;
      more.insert(more.end(), group.begin(), group.end());
      if (more.size() == wishes.avoid.size()) return;  // that has failed already
      if (std::ranges::any_of(group, is_used)) {
        auto better = plan_around(more, spec, wishes);
        if (!better) continue;
        grants = std::move(*better);
      }
      avoided = std::move(more);
    }
  }

  Plan plan_anywhere(const Spec& spec, const Wishes& wishes) {
    if (auto grants = try_in_phase(spec, wishes, {})) return std::move(*grants);
    allow_effort(spec, wishes);
    Plan plan = plan_as(spec, wishes, {}, wishes.explain ? Detail::full : Detail::reason);
    if (Refusal* refusal = std::get_if<Refusal>(&plan); refusal != nullptr && refusal->best_deadline_us) {
      refusal->best_deadline_us = confirm_offer(spec, wishes, *refusal->best_deadline_us);
      if (refusal->best_deadline_us)
        refusal->message += fmt::format("; the best deadline on offer is {} us", *refusal->best_deadline_us);
    }
    return plan;
  }

  [[nodiscard]] bool fits_period(std::int32_t release_us, const Spec& spec) const {
    return release_us >= 0 && release_us < spec.period_us && release_us % finder_.plant().timing().slot_us == 0;
  }

  void allow_effort(const Spec& spec, const Wishes& wishes) {
    finder_.allow_effort(spec, wishes.twin || spec.standby ? 2 : 1);
  }

  // A deadline near the guess with which the same request would be admitted now. It is found by planning.
  std::optional<std::int32_t> confirm_offer(Spec spec, const Wishes& wishes, Micros offer_us) {
    const Micros slot_us = finder_.plant().timing().slot_us;
    const Micros refused_us = spec.deadline_us;
    Plan plan;
    const auto admits = [&](Micros deadline_us) {
      spec.deadline_us = static_cast<std::int32_t>(deadline_us);
      plan = plan_as(spec, wishes, {}, Detail::none);
      return plan.index() == 0;
    };
    allow_effort(spec, wishes);
    const std::int64_t allowed = finder_.effort().left();
    for (Micros step_us = slot_us; !admits(offer_us); step_us *= 4) {
      offer_us += step_us;
      if (offer_us > kLongestOfferUs || finder_.effort().spent()) return std::nullopt;
    }
    // The grants may prove a little more than they were asked to. That is worth finding out if they came easily.
    if (finder_.effort().left() < allowed * 3 / 4) return offer_us;
    Micros too_tight_us = std::max(refused_us, offer_us - 2 * slot_us);
    Micros proven_us = offer_us;
    while (proven_us - too_tight_us > 1) {
      spec.deadline_us = static_cast<std::int32_t>((proven_us + too_tight_us) / 2);
      const auto proves = [&](const GrantPtr& grant) {
        return analysis::miss_bound(finder_.plant(), spec, *grant) <= spec.max_miss;
      };
      (std::ranges::all_of(std::get<0>(plan), proves) ? proven_us : too_tight_us) = spec.deadline_us;
    }
    return proven_us < offer_us && admits(proven_us) ? proven_us : offer_us;
  }

  Plan plan_as(const Spec& spec, const Wishes& wishes, Lens lens, Detail detail) {
    if (wishes.twin) return plan_standby(finder_, spec, *wishes.twin, lens, detail);
    if (spec.standby) return plan_pair(finder_, spec, lens, detail);
    const Finding finding = finder_.find(spec, lens);
    if (finding.grant) return std::vector{finding.grant};
    return diagnose(finder_, spec, finding, detail);
  }

  Finder finder_;
};

Planner::Planner(const PlantPtr& plant, Strategy strategy) : search_(std::make_unique<Search>(plant, strategy)) {}
Planner::~Planner() = default;
Planner::Planner(Planner&&) noexcept = default;
Planner& Planner::operator=(Planner&&) noexcept = default;

bool Planner::book(const GrantPtr& grant) { return search_->finder().bookings().book(grant); }

void Planner::release(const Grant& grant) { search_->finder().bookings().release(grant); }

void Planner::prefetch(std::span<const Grant* const> grants) const { search_->finder().bookings().prefetch(grants); }

void Planner::set_open(PartIndex part, bool open) { search_->finder().marks().set(part, kClosed, !open); }

Plan Planner::plan(const Spec& spec, const Wishes& wishes) { return search_->plan(spec, wishes); }

}  // namespace hollowmere::planner
