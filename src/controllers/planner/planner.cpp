#include "planner/planner.h"
#include "model/protection.h"

#include <fmt/core.h>
#include <algorithm>

#include "analysis/proof.h"
#include "analysis/rate_advice.h"
#include "analysis/service.h"
#include "base/containment.h"
#include "model/passive.h"
#include "planner/camera_phase.h"
#include "planner/diagnosis.h"
#include "planner/graph_search.h"
#include "planner/impossibility.h"
#include "planner/missing_programs.h"
#include "planner/own_slots.h"
#include "planner/protection.h"
#include "planner/remedy.h"
#include "planner/standby.h"

namespace hollowmere::planner {
namespace {

using Grants = std::vector<GrantPtr>;

// The search prices a seat by the lanes that it adds. A call can grow by more, if simulated frames sit in its batch.
bool has_seat_without_process(Planner& planner, const Plan& plan) {
  const auto* grants = std::get_if<std::vector<GrantPtr>>(&plan);
  if (grants == nullptr || std::ranges::all_of(*grants, [](const GrantPtr& one) { return one->seats.empty(); }))
    return false;
  bool fits = true;
  for (const GrantPtr& grant : *grants) fits &= planner.book(grant);
  for (const GrantPtr& grant : *grants) planner.release(*grant);
  return !fits;
}

// One segment without headroom can close a whole hall to later chains. A small plant has few of those to lose, and its
// owner would sooner have the tight chain.
bool has_many_devices(const Plant& plant) {
  constexpr std::ptrdiff_t kFewDevices = 64;
  const auto is_device = [](const Node& node) { return node.kind == NodeKind::device && !node.removed; };
  return std::ranges::count_if(plant.nodes(), is_device) > kFewDevices;
}

// Other plans are only a part of what the spec asks for.
bool is_whole(const PlanOptions& options) {
  return !options.twin && !options.alone && options.protects.empty() && options.may_lack.empty();
}

std::optional<std::string> fault_of(const Plant& plant, const Spec& spec, const PlanOptions& options,
                                    std::span<const GrantPtr> grants) {
  if (is_whole(options)) return analysis::service_fault(plant, spec, grants);
  // A mended graph may keep a host that its standby's search does not know of.
  const bool is_pair = spec.standby && !options.twin && options.protects.empty() && grants.size() > 1;
  return is_pair ? analysis::pacer_fault(plant, *grants[1], *grants[0]) : std::nullopt;
}

// `found` is the search's own refusal, which may have a survival time on offer.
Refusal survival_out_of_reach(const Refusal& found) {
  Refusal refusal{.reason = Reason::impossible,
                  .message = "wherever it runs, the loss of its edge node would leave a longer gap than survival_us; ",
                  .field = "survival_us",
                  .best_survival_us = found.best_survival_us};
  if (found.best_survival_us) {
    refusal.part = found.part;
    refusal.message += fmt::format("the best survival time on offer is {} us, and ", *found.best_survival_us);
  }
  refusal.message += "a standby leaves none";
  return refusal;
}

Refusal lack_of_headroom(const Spec& spec, Refusal refusal) {
  refusal.field = "deadline_us";
  refusal.message = fmt::format(
      "a deadline of {} us leaves no time for the queues on its way to grow, so it would close their ports to other "
      "chains",
      spec.deadline_us);
  if (refusal.best_deadline_us)
    refusal.message += fmt::format("; the best deadline on offer is {} us", *refusal.best_deadline_us);
  return refusal;
}

// Of the refusals for two sets of hosts. A chain is impossible only if that is so with every set.
bool says_more(const Refusal& next, const Refusal& best) {
  return best.reason == Reason::impossible &&
         (next.reason != Reason::impossible ||
          next.best_deadline_us.value_or(INT32_MAX) <= best.best_deadline_us.value_or(INT32_MAX));
}

}  // namespace

class Planner::Impl {
 public:
  explicit Impl(const PlantPtr& plant, GrantSearch* earlier = nullptr)
      : plant_(plant), search_(plant, earlier), has_many_devices_(has_many_devices(*plant)) {}

  [[nodiscard]] GrantSearch& search() { return search_; }

  // The waits of a first branch or a first grant may leave no time for those that follow.
  Plan plan(const Spec& spec, const PlanOptions& options) {
    search_.waits() = {*plant_, spec};
    Plan plan = plan_with_waits(spec, options);
    if (std::holds_alternative<Grants>(plan) || !search_.waits().were_taken) return plan;
    search_.waits() = {};
    return plan_with_waits(spec, options);
  }

  Plan plan_with_waits(const Spec& spec, const PlanOptions& options) {
    search_.carry().forget_overloads();
    if (!plant_->has_segments()) return plan_with_hosts(spec, options);
    std::vector<GrantPtr> earlier{options.replaces, options.mends};
    std::ranges::copy(search_.bookings().booked_for(chain_key(spec.id)), std::back_inserter(earlier));
    std::vector<CameraPace> paces = paces_to_keep(*plant_, spec, earlier);
    // A chain that has a place, or has lost one, goes where it can, unless many others are waiting for the same ports.
    const bool is_newcomer =
        std::ranges::count(earlier, nullptr) == std::ssize(earlier) && !options.is_out && options.may_lack.empty();
    search_.segments().set_needs_headroom((is_newcomer || options.leaves_headroom) && has_many_devices_);
    search_.ports().set_spares_memory(is_newcomer && has_many_devices_);
    search_.ports().forget_causes(spec);
    if (!paces.empty() && !options.twin && options.protects.empty()) {
      PlanOptions quick = options;
      quick.explain = false;
      // A higher rate gains a message of one frame no time.
      const auto is_picture = [&](const Source& source) { return source.bytes > plant_->layout().packets.mtu; };
      const bool tries_again = options.explain || std::ranges::any_of(sources_of(spec), is_picture);
      if (Plan plan = plan_at_paces(spec, quick, paces); std::holds_alternative<Grants>(plan) || !tries_again)
        return plan;
    }
    for (CameraPace& pace : paces) pace.may_rise = true;
    Plan plan = plan_at_paces(spec, options, std::move(paces));
    if (auto* refusal = std::get_if<Refusal>(&plan); refusal != nullptr && options.explain) {
      blame_headroom(spec, *refusal);
      refusal->message += remedy_in_plant(*plant_, spec, *refusal);
    }
    search_.segments().set_needs_headroom(false);
    search_.ports().set_spares_memory(false);
    return plan;
  }

  // The searches know nothing of why a segment takes so long, so they give up or blame the deadline.
  void blame_headroom(const Spec& spec, Refusal& refusal) {
    if (!search_.segments().needs_headroom() || refusal.shortage ||
        (refusal.reason != Reason::search_gave_up && refusal.reason != Reason::impossible))
      return;
    search_.segments().set_needs_headroom(false);
    search_.ports().forget_causes(spec);
    if (std::holds_alternative<Grants>(plan_at_paces(spec, {.explain = false}, {})))
      refusal = lack_of_headroom(spec, std::move(refusal));
  }

  Plan plan_at_paces(const Spec& spec, const PlanOptions& options, std::vector<CameraPace> paces) {
    search_.waits().keeps_pace = !paces.empty() && !paces.front().may_rise;
    search_.segments().keep_paces(std::move(paces));
    const GrantPtr& twin = options.protects.empty() ? options.twin : options.protects.front();
    std::optional<Refusal> best;
    HostChoices choices = twin ? HostChoices{{stretches_of(*plant_, *twin)}} : choices_of_hosts(spec, options.was_on);
    const Budget budget(search_.effort(), budget_for(spec));
    if (std::optional<Grants> grants = try_on_hosts(spec, options, choices)) return std::move(*grants);
    if (!twin && !choices.sets.front().empty()) {
      if (std::optional<Grants> grants = try_each(spec, options, choices)) return std::move(*grants);
      if (!options.explain) return diagnose(search_, spec, {}, Detail::none);
      if (std::optional<Refusal> full = refuse_for_stretches(spec, options, choices)) return std::move(*full);
      if (std::optional<Refusal> tight = refuse_for_headroom(spec, options, choices)) return std::move(*tight);
    }
    for (Stretches& stretches : choices.sets) {
      use_hosts(spec, std::move(stretches));
      Plan plan = plan_with_hosts(spec, options);
      if (std::holds_alternative<Grants>(plan)) return plan;
      if (Refusal& refusal = std::get<Refusal>(plan); !best || says_more(refusal, *best)) best = std::move(refusal);
      // One reason is enough, unless it is one that only holds if it holds for all.
      if (best->reason != Reason::impossible) break;
    }
    if (best && best->reason == Reason::impossible && !choices.is_complete) {
      best->reason = Reason::search_gave_up;
      best->message = "its devices have too many combinations of hosts to try them all; with those that were tried, " +
                      best->message;
    }
    return std::move(best).value_or(Refusal{});
  }

  // It takes no search to tell.
  bool is_full(const Spec& spec, const Stretches& stretches) {
    return search_.ports().shortage_on(spec, stretches, search_.segments().paces()) ||
           overloaded_host(*plant_, search_.bookings(), spec, stretches);
  }

  // Without explaining. A graph that may go without some of its ends needs no room on their stretches.
  std::optional<Grants> try_each(const Spec& spec, PlanOptions options, const HostChoices& choices) {
    options.explain = false;
    if (choices.sets.size() > 1 && is_line(spec) && lacks_lanes_beside_others(search_, spec, 1)) return std::nullopt;
    for (const Stretches& stretches : choices.sets) {
      if (search_.effort().is_over_budget()) break;
      if (options.may_lack.empty() && is_full(spec, stretches)) continue;
      use_hosts(spec, stretches);
      Plan plan = plan_with_hosts(spec, options);
      if (auto* grants = std::get_if<Grants>(&plan)) return std::move(*grants);
      if (has_many_devices_) search_.ports().give_up_on(stretches);
    }
    return std::nullopt;
  }

  // The usual refusal on a full plant, which takes one search to confirm.
  std::optional<Refusal> refuse_for_stretches(const Spec& spec, const PlanOptions& options,
                                              const HostChoices& choices) {
    const auto is_short = [&](const Stretches& set) { return is_full(spec, set); };
    if (!has_many_devices_ || !is_whole(options) || !std::ranges::all_of(choices.sets, is_short)) return std::nullopt;
    use_hosts(spec, choices.sets.front());
    if (!plan_when_empty(spec)) return std::nullopt;
    if (const std::optional<Shortage> shortage =
            search_.ports().shortage_on(spec, choices.sets.front(), search_.segments().paces()))
      return refuse_at_port(search_, *shortage, false);
    const std::optional<AgentOverload> overload =
        overloaded_host(*plant_, search_.bookings(), spec, choices.sets.front());
    return overload ? std::optional(refuse_at_agent(search_, *overload, false)) : std::nullopt;
  }

  // The usual refusal of a tight loop: even the empty plant has a place for it only without headroom.
  std::optional<Refusal> refuse_for_headroom(const Spec& spec, const PlanOptions& options, const HostChoices& choices) {
    if (!search_.segments().needs_headroom() || !is_whole(options)) return std::nullopt;
    use_hosts(spec, choices.sets.front());
    if (plan_when_empty(spec)) return std::nullopt;
    search_.segments().set_needs_headroom(false);
    const std::optional<Grants> bare = plan_when_empty(spec);
    search_.segments().set_needs_headroom(true);
    if (!bare) return std::nullopt;
    Micros lacks_us = 0;
    for (const GrantPtr& grant : *bare) lacks_us = std::max(lacks_us, search_.ports().headroom_lacked_us(*grant));
    const Micros slot_us = plant_->timing().slot_us;
    const Micros guess_us = (ceil_div(spec.deadline_us + lacks_us, slot_us) + 1) * slot_us;
    return lack_of_headroom(
        spec, {.reason = Reason::search_gave_up, .best_deadline_us = confirm_offer(spec, options, guess_us)});
  }

  // Across passive switches, searches multiply: for each set of hosts, each branch, each first grant and each fallback.
  // On a large plant they share the work of one search for each of the chain's ends, or two if it needs many fallbacks.
  std::int64_t budget_for(const Spec& spec) {
    if (!plant_->has_segments() || !has_many_devices_) return Budget::kAmple;
    const Budget ample(search_.effort(), Budget::kAmple);
    search_.allow_effort(spec);
    const bool has_many_fallbacks = spec.protection != Protection::none && spec.protection != Protection::edge;
    const std::int64_t searches = std::max<std::int64_t>(std::ssize(ends_of(spec)), 2) * (has_many_fallbacks ? 2 : 1);
    return search_.effort().left() * searches;
  }

  // A picture that is sent on from its camera's host takes its rate twice, and each time in half the time.
  std::optional<Grants> try_on_hosts(const Spec& spec, const PlanOptions& options, const HostChoices& choices) {
    if (!is_line(spec) || spec.stages.empty() || asks_for_protection(spec) || !is_whole(options) || options.replaces ||
        !plant_->is_hosted(spec.source) || spec.bytes < full_frame(*plant_))
      return std::nullopt;
    PlanOptions quick = options;
    quick.explain = false;
    Spec pinned = spec;
    std::vector<NodeIndex> tried;
    for (const Stretches& stretches : choices.sets) {
      const NodeIndex host = host_of(stretches, spec.source, true);
      if (std::ranges::count(tried, host) > 0 || !analysis::may_run(*plant_, spec.stages.front(), host)) continue;
      if (is_full(spec, stretches)) continue;
      tried.push_back(host);
      pinned.stages.front().on = {host};
      use_hosts(pinned, stretches);
      Plan plan = plan_with_hosts(pinned, quick);
      if (auto* grants = std::get_if<Grants>(&plan)) return std::move(*grants);
    }
    return std::nullopt;
  }

  void use_hosts(const Spec& spec, Stretches stretches) {
    risk_share_ = asks_for_protection(spec) && std::ranges::any_of(stretches, &Stretch::from_device) ? 0.5 : 1;
    search_.set_risk_share(risk_share_);
    search_.stretches() = std::move(stretches);
  }

  [[nodiscard]] HostChoices choices_of_hosts(const Spec& spec, std::span<const PartIndex> was_on = {}) {
    return planner::choices_of_hosts(search_.topology(), search_.bookings(), search_.marks(), spec, was_on);
  }

  // The options are dropped one by one, the phase first.
  Plan plan_with_hosts(const Spec& spec, const PlanOptions& options) {
    search_.set_hints({options.near.get(), std::max(options.shares, 1U), options.share});
    if (!options.protects.empty()) return plan_protection(search_, spec, options.protects);
    if (!options.alone && !options.twin) return plan_whole(spec, options);
    Spec plain = spec;
    plain.standby = false;
    plain.protection = Protection::none;
    Plan plan = plan_whole(plain, options);
    auto* grants = std::get_if<Grants>(&plan);
    if (grants == nullptr) return plan;
    if (spec.protection != Protection::none) *grants = with_unavoidable(search_, spec, *grants);
    // It is better than no standby, until both can move.
    if (options.twin && spec.standby && too_close_at(spec, *grants->front(), *options.twin))
      grants->front() = marked_too_close(*grants->front());
    return plan;
  }

  std::optional<Grants> plan_when_empty(const Spec& spec) {
    std::vector<PartIndex> closed;
    for (PartIndex part = 0; part < plant_->part_bound(); ++part) {
      if ((search_.marks()[part] & kClosed) != 0) closed.push_back(part);
    }
    const Marking marking(empty().search_.marks(), std::move(closed), kClosed);
    empty().search_.marks().set_closed_ways(search_.marks().closed_ways());
    std::optional<Grants> grants = empty().try_as(spec, {});
    empty().search_.marks().set_closed_ways({});
    return grants;
  }

 private:
  Impl& empty() {
    if (!empty_) empty_ = std::make_unique<Impl>(plant_);
    empty_->search_.stretches() = search_.stretches();
    empty_->search_.segments().set_needs_headroom(search_.segments().needs_headroom());
    empty_->search_.set_risk_share(risk_share_);
    empty_->search_.effort().heed(search_.effort().heeded());
    return *empty_;
  }

  // A refusal for room says that the chain would fit on the empty plant, and `impossible` that it would not. For one
  // path the diagnosis has shown that. Several grants or branches can be in each other's way, which shows only by
  // planning them all.
  Refusal checked_on_empty_plant(const Spec& spec, Refusal refusal) {
    if (is_survival_out_of_reach(empty().search_, spec)) return survival_out_of_reach(refusal);
    if (refusal.reason == Reason::impossible && is_impossible(empty().search_, spec, std::nullopt)) return refusal;
    Plan healthy = empty().plan_fully(spec, {});
    if (Refusal* cause = std::get_if<Refusal>(&healthy)) {
      const std::optional<PartIndex> unsurvived = cause->field == "protection" ? cause->part : std::nullopt;
      // What is on offer is so beside the other chains.
      if (refusal.best_survival_us || cause->best_survival_us) *cause = refusal;
      cause->best_deadline_us = std::max(cause->best_deadline_us, refusal.best_deadline_us);
      if (cause->reason != Reason::no_room && cause->reason != Reason::impossible) return std::move(*cause);
      if (!is_impossible(empty().search_, spec, unsurvived)) {
        cause->reason = Reason::search_gave_up;
        cause->message = "the search found no way even on an empty plant, though there may be one: " + cause->message;
      } else if (std::exchange(cause->reason, Reason::impossible) == Reason::no_room) {
        cause->message = "even on an empty plant, " + cause->message;
      }
      return std::move(*cause);
    }
    if (refusal.reason == Reason::impossible) {
      refusal = {
          .reason = Reason::search_gave_up,
          .message = "it would fit on an empty plant, but no standby was found apart from the places that are free now",
          .best_deadline_us = refusal.best_deadline_us,
          .field = "standby"};
    }
    if (search_.marks().any_closed() && !plan_when_empty(spec)) {
      refusal.reason = Reason::path_unhealthy;
      refusal.message += "; it needs parts that are failed, doubted or cordoned";
    }
    return refusal;
  }

  // A search that looks for an offer can come upon another first grant, which may stand in the way of its protection.
  // Offers are confirmed without that, so the request for one must be admitted in the same way.
  Plan plan_fully(const Spec& spec, const PlanOptions& options) {
    const Budget budget(search_.effort(), budget_for(spec));
    allow_effort(spec, options);
    Plan plan = plan_as(spec, options, Detail::full);
    if (std::holds_alternative<Grants>(plan) || !asks_for_protection(spec)) return plan;
    std::optional<Grants> grants = try_as(spec, options);
    return grants ? Plan(std::move(*grants)) : plan;
  }

  std::optional<Grants> try_as(const Spec& spec, const PlanOptions& options, std::int64_t effort_divisor = 1) {
    allow_effort(spec, options, effort_divisor);
    Plan plan = plan_as(spec, options, Detail::none);
    return plan.index() == 0 ? std::optional(std::get<Grants>(std::move(plan))) : std::nullopt;
  }

  std::optional<Grants> try_in_phase(const Spec& spec, const PlanOptions& options) {
    if (!options.release_us || spec.release_us || options.twin || !fits_period(*options.release_us, spec))
      return std::nullopt;
    Spec in_phase = spec;
    in_phase.release_us = options.release_us;
    // The phase is only a wish, so it is not worth a long search.
    if (is_line(spec) || !options.leaves_headroom) return try_as(in_phase, options, 8);
    // Each branch of a graph has a whole search, for which there is no time while many chains are out.
    allow_effort(spec, options, 2);
    const Budget budget(search_.effort(), search_.effort().left());
    return try_as(in_phase, options);
  }

  // A cut cable costs no start-up if the stages can stay where they are.
  std::optional<Grants> try_on_own_nodes(const Spec& spec, const PlanOptions& options) {
    if (!options.replaces || options.twin || asks_for_protection(spec) || startup_of(spec) == 0) return std::nullopt;
    Spec pinned = spec;
    for (std::size_t index = 0; index < spec.stages.size(); ++index) {
      const auto& programs = options.replaces->programs;
      const auto use = std::ranges::find(programs, program_key(spec, index), &ProgramUse::program);
      Stage& stage = pinned.stages[index];
      if (use == programs.end() || stage.startup_us == 0 ||
          !analysis::allows(search_.topology().plant(), stage, use->node))
        continue;
      if ((search_.marks()[node_part(use->node)] & kClosed) == 0) stage.on = {use->node};
    }
    if (pinned == spec) return std::nullopt;
    auto grants = try_in_phase(pinned, options);
    return grants ? std::move(grants) : try_as(pinned, options);
  }

  Plan plan_whole(const Spec& spec, const PlanOptions& options) {
    // A graph that may go without some of its ends goes on when the stretch of one is full.
    search_.set_brief(options.is_brief && options.may_lack.empty() && !options.twin && !asks_for_protection(spec) &&
                      has_many_devices_ && plant_->has_segments());
    std::optional<Grants> grants = try_on_own_nodes(spec, options);
    Plan plan = grants ? std::move(*grants) : plan_anywhere(spec, options);
    search_.set_brief(false);
    return plan;
  }

  Plan plan_anywhere(const Spec& spec, const PlanOptions& options) {
    no_phase_helps_ = false;
    if (auto grants = try_in_phase(spec, options)) return std::move(*grants);
    // In another phase of its own, a chain would find other slots free.
    const auto in_phase = [&](const GrantPtr& own) { return own->release_us == options.release_us; };
    if (no_phase_helps_ && !options.explain &&
        std::ranges::all_of(search_.bookings().booked_for(chain_key(spec.id)), in_phase))
      return diagnose(search_, spec, {}, Detail::none);
    allow_effort(spec, options);
    Plan plan = options.explain ? plan_fully(spec, options) : plan_as(spec, options, Detail::none);
    const bool is_one_path = is_line(spec) && !asks_for_protection(spec);
    const bool is_checked = options.explain && !is_one_path && !options.twin && options.may_lack.empty();
    if (Refusal* refusal = std::get_if<Refusal>(&plan);
        refusal != nullptr && is_checked &&
        (refusal->reason == Reason::no_room || refusal->reason == Reason::impossible))
      *refusal = checked_on_empty_plant(spec, std::move(*refusal));
    if (Refusal* refusal = std::get_if<Refusal>(&plan); refusal != nullptr && refusal->best_deadline_us) {
      refusal->best_deadline_us = confirm_offer(spec, options, *refusal->best_deadline_us);
      if (refusal->best_deadline_us)
        refusal->message += fmt::format("; the best deadline on offer is {} us{}", *refusal->best_deadline_us,
                                        offer_has_seat_ ? ", with a seat in a batch" : "");
    }
    if (Refusal* refusal = std::get_if<Refusal>(&plan); refusal != nullptr && options.explain) {
      const bool is_late = refusal->best_deadline_us || refusal->field == "deadline_us";
      const std::string advice = is_late ? analysis::wait_of_rate(search_.plant().timing(), spec)
                                         : analysis::waste_of_rate(search_.plant().timing(), spec);
      if (!advice.empty()) refusal->message += "; " + advice;
    }
    return plan;
  }

  [[nodiscard]] bool fits_period(std::int32_t release_us, const Spec& spec) const {
    return release_us >= 0 && release_us < spec.period_us && release_us % search_.plant().timing().slot_us == 0;
  }

  void allow_effort(const Spec& spec, const PlanOptions& options, std::int64_t divisor = 1) {
    search_.allow_effort(spec, options.twin || spec.standby ? 2 : 1);
    search_.effort().allow(search_.effort().left() / divisor);
  }

  // A deadline near the guess with which the same request would be admitted now. It is found by planning.
  std::optional<std::int32_t> confirm_offer(Spec spec, const PlanOptions& options, Micros offer_us) {
    const Micros slot_us = search_.plant().timing().slot_us;
    const Micros refused_us = spec.deadline_us;
    Plan plan;
    const auto admits = [&](Micros deadline_us) {
      spec.deadline_us = static_cast<std::int32_t>(deadline_us);
      plan = plan_as(spec, options, Detail::none);
      if (plan.index() == 0) offer_has_seat_ = !std::get<Grants>(plan).front()->seats.empty();
      return plan.index() == 0;
    };
    const Budget budget(search_.effort(), budget_for(spec));
    allow_effort(spec, options);
    const std::int64_t allowed = search_.effort().left();
    for (Micros step_us = slot_us; !admits(offer_us); step_us *= 4) {
      offer_us += step_us;
      if (offer_us > kLongestOfferUs || search_.effort().spent()) return std::nullopt;
    }
    // The grants may prove a little more than they were asked to. That is worth finding out if they came easily.
    if (search_.effort().left() < allowed * 3 / 4) return offer_us;
    Micros too_tight_us = std::max(refused_us, offer_us - 2 * slot_us);
    Micros proven_us = offer_us;
    while (proven_us - too_tight_us > 1) {
      spec.deadline_us = static_cast<std::int32_t>((proven_us + too_tight_us) / 2);
      const auto proves = [&](const GrantPtr& grant) {
        return analysis::miss_bound(search_.plant(), spec, *grant) <= spec.max_miss;
      };
      (std::ranges::all_of(std::get<0>(plan), proves) ? proven_us : too_tight_us) = spec.deadline_us;
    }
    return proven_us < offer_us && admits(proven_us) ? proven_us : offer_us;
  }

  // Not every way around can be taken at once, as on a ring. So a shared part counts only if the empty plant has a pair
  // that shares none.
  std::optional<PartIndex> too_close_at(const Spec& spec, const Grant& standby, const Grant& twin) {
    const std::optional<PartIndex> part = shared_needlessly(search_, spec, standby, twin);
    if (!part || !twin.without.empty()) return std::nullopt;
    Impl& bare = empty();
    bare.allow_effort(spec, {});
    const Plan plan = bare.search_as(spec, {}, Detail::none);
    const auto* pair = std::get_if<Grants>(&plan);
    return pair != nullptr && !shared_needlessly(bare.search_, spec, *pair->at(1), *pair->front()) ? part
                                                                                                   : std::nullopt;
  }

  Plan plan_as(const Spec& spec, const PlanOptions& options, Detail detail) {
    Plan plan = search_as(spec, options, detail);
    auto* pair = spec.standby ? std::get_if<Grants>(&plan) : nullptr;
    const std::optional<PartIndex> part =
        pair != nullptr ? too_close_at(spec, *pair->at(1), *pair->front()) : std::nullopt;
    if (!part) return plan;
    if (!options.may_be_close) return refuse_to_share(search_, spec, *part, detail);
    pair->at(1) = marked_too_close(*pair->at(1));
    return plan;
  }

  Plan search_as(const Spec& spec, const PlanOptions& options, Detail detail) {
    const Mending mending{.grant = options.mends.get(), .may_lack = options.may_lack, .must_gain = options.must_gain};
    const SearchFilter filter{
        .wants_offer = detail == Detail::full, .prefers_loaded = options.replaces != nullptr, .mending = &mending};
    if (options.twin) return plan_standby(search_, spec, *options.twin, filter, detail);
    if (spec.protection != Protection::none) return plan_protected(search_, spec, filter, detail);
    if (spec.standby) return plan_pair(search_, spec, filter, detail);
    const SearchResult result = find_beside_own(search_, spec, filter);
    if (result.grant) return std::vector{result.grant};
    no_phase_helps_ = result.ruled_out || (!result.routed && !result.gave_up);
    return diagnose(search_, spec, result, detail);
  }

  PlantPtr plant_;
  GrantSearch search_;
  bool has_many_devices_;
  std::unique_ptr<Impl> empty_;  // books nothing; made when it is first asked
  double risk_share_ = 1;
  bool offer_has_seat_ = false;  // in the last plan that confirmed an offer
  bool no_phase_helps_ = false;  // the last search for one grant failed before it came to slots
};

Planner::Planner(const PlantPtr& plant) : impl_(std::make_unique<Impl>(plant)) {}
Planner::~Planner() = default;
Planner::Planner(Planner&&) noexcept = default;
Planner& Planner::operator=(Planner&&) noexcept = default;

Planner::Planner(const Image& image) : Planner(image.plant) {
  set_attached(image.programs);
  set_closed_ways(image.closed_ways);
  for (const PartIndex part : image.closed) set_open(part, false);
  for (const GrantPtr& grant : image.booked) book_unchecked(grant);
  settle();
}

Planner::Image Planner::image() const {
  GrantSearch& own = impl_->search();
  const Occupancy& occupancy = own.bookings().occupancy();
  Image image{own.topology().shared_plant(),
              occupancy.all_booked(),
              {},
              own.marks().closed_ways(),
              own.bookings().shared_attached()};
  for (PartIndex part = 0; part < own.plant().part_bound(); ++part) {
    if ((own.marks()[part] & kClosed) != 0) image.closed.push_back(part);
  }
  return image;
}

void Planner::set_plant(const PlantPtr& plant) { impl_ = std::make_unique<Impl>(plant, &impl_->search()); }

bool Planner::book(const GrantPtr& grant) {
  const bool fits = search().bookings().book(grant);
  safe_point();  // only now, since a caller that is unwound releases the grant
  return fits;
}

void Planner::book_unchecked(const GrantPtr& grant) {
  impl_->search().bookings().put_off();
  impl_->search().bookings().book(grant);
  safe_point();
}

void Planner::release(const Grant& grant) {
  impl_->search().bookings().put_off();
  impl_->search().bookings().release(grant);
}

void Planner::settle() { impl_->search().bookings().settle(); }

void Planner::prefetch(std::span<const Grant* const> grants) const { impl_->search().bookings().prefetch(grants); }

bool Planner::is_booked(const Grant& grant) const {
  const std::span<const GrantPtr> booked = impl_->search().bookings().booked_for(grant.chain);
  return std::ranges::any_of(booked, [&](const GrantPtr& one) { return *one == grant; });
}

void Planner::set_open(PartIndex part, bool open) { impl_->search().marks().set(part, kClosed, !open); }

void Planner::set_closed_ways(std::span<const Way> ways) { impl_->search().marks().set_closed_ways(ways); }

bool Planner::fits_when_empty(const Spec& spec) {
  impl_->search().bookings().settle();
  const HostChoices choices = impl_->choices_of_hosts(spec);
  return std::ranges::any_of(choices.sets, [&](const Stretches& stretches) {
    impl_->use_hosts(spec, stretches);
    return impl_->plan_when_empty(spec).has_value();
  });
}

GrantSearch& Planner::search() {
  impl_->search().bookings().settle();
  return impl_->search();
}

void Planner::set_attached(AttachedProgramsPtr programs) {
  impl_->search().bookings().set_attached(std::move(programs));
}

Plan Planner::plan(const Spec& spec, const PlanOptions& options) {
  safe_point(spec.id);
  impl_->search().bookings().settle();
  // What is added to a chain's grants shares their hops, so it books headers only if they do.
  const auto books = [](const GrantPtr& grant) { return !grant || grant->books_headers; };
  if (spec.attached && !spec.books_headers.value && books(options.twin) &&
      std::ranges::all_of(options.protects, books)) {
    Spec with_headers = spec;
    with_headers.books_headers.value = true;
    return plan(with_headers, options);
  }
  if (keeps_its_phase(spec) && !spec.release_us && (!options.is_new_spec || has_state(spec)) && !options.is_out) {
    Spec in_phase = spec;
    for (const GrantPtr& own : search().bookings().booked_for(chain_key(spec.id))) {
      if (own->period_us == spec.period_us && own->rate == spec.rate)
        in_phase.release_us = options.is_new_spec ? own->release_us : options.release_us.value_or(own->release_us);
    }
    if (in_phase.release_us) return plan(in_phase, options);
  }
  // In a later phase, the first part after the switch would wait for longer than the proof allows.
  if (spec.trigger && spec.attached && options.is_new_spec) {
    const auto& booked = search().bookings().booked_for(chain_key(spec.id));
    const auto own = std::ranges::find(booked, spec.period_us, &Grant::period_us);
    if (own != booked.end() && options.release_us != (*own)->release_us) {
      PlanOptions in_phase = options;
      in_phase.release_us = (*own)->release_us;
      return plan(spec, in_phase);
    }
  }
  Plan plan = impl_->plan(spec, options);
  if (spec.attached && has_seat_without_process(*this, plan)) {
    search().set_offers_seats(false);
    plan = impl_->plan(spec, options);
    search().set_offers_seats(true);
  }
  if (spec.attached && search().plant().has_segments()) {
    const auto& booked = search().bookings().booked_for(chain_key(spec.id));
    plan = in_time_for_cameras(search().plant(), spec, options, std::vector(booked.begin(), booked.end()),
                               std::move(plan), [&](const Spec& in_phase) { return this->plan(in_phase, options); });
  }
  const auto* grants = std::get_if<std::vector<GrantPtr>>(&plan);
  if (const auto fault = grants != nullptr ? fault_of(search().plant(), spec, options, *grants) : std::nullopt)
    plan = Refusal{.reason = Reason::search_gave_up, .message = "the best place that was found will not do: " + *fault};
  Refusal* refusal = std::get_if<Refusal>(&plan);
  // A fallback or a branch that finds no way does not say why.
  if (const auto& overload = search().carry().last_overload();
      refusal != nullptr && options.explain && overload && refusal->field != "carry_mbps" &&
      refusal->field != "machine" && (asks_for_protection(spec) || !is_line(spec)))
    refusal->message += "; on one way that was tried, " + search().carry().describe(*overload);
  if (refusal != nullptr && options.explain && refusal->reason != Reason::impossible)
    refusal->message += limits_of_programs(search().plant(), search().bookings().attached(), spec);
  return plan;
}

}  // namespace hollowmere::planner
