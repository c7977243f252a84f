#include "admission/make_room.h"

#include <absl/container/flat_hash_set.h>
#include <algorithm>
#include <climits>

#include "admission/advice.h"
#include "admission/booking.h"
#include "admission/ejections.h"
#include "base/containment.h"
#include "model/protection.h"
#include "planner/grant_search.h"

namespace hollowmere::admission {
namespace {

using Chains = std::vector<const Chain*>;

constexpr int kWaysForAMove = 6;
constexpr std::int64_t kEffortOfAPlan = 500'000;
constexpr std::size_t kMostCandidates = 256;

// How hard it is likely to be to find the chain another place. A job needs its slots in a row.
auto bulk_of(const Spec& spec) {
  std::int32_t longest_us = 0;
  for (const Stage& stage : spec.stages) longest_us = std::max(longest_us, stage.wcet_us);
  return std::tuple(longest_us, static_cast<double>(spec.bytes) / spec.period_us);
}

Grants grants_of(const Chains& chains) {
  Grants grants;
  for (const Chain* chain : chains) {
    for (const Holding& holding : chain->grants) grants.push_back(holding.grant);
  }
  return grants;
}

// The planner holds all that exists at any time: the old and the new grants of the moves, and the request's. So a move
// fits beside everything. A put is planned with the grants unbooked that will be gone when it is decided.
// An edit keeps its grants, even if it was allowed to interrupt.
Grants grants_given_up(const Request& request) {
  if (request.reuses_apart()) return {};
  absl::flat_hash_set<ChainKey> edited;
  for (const ledger::Step& step : request.decide.steps) {
    const auto* put = std::get_if<ledger::Put>(&step);
    if (put != nullptr && !put->keeps.empty()) edited.insert(chain_key(put->spec->id));
  }
  Grants grants = request.reusable;
  std::erase_if(grants, [&](const GrantPtr& grant) { return edited.contains(grant->chain); });
  return grants;
}

class Search {
 public:
  Search(planner::Planner& planner, const Holders& holders, const Request& request, job_pool::Progress& progress)
      : planner_(planner), holders_(holders), progress_(progress), gone_(grants_given_up(request)) {
    for (const ledger::Step& step : request.decide.steps) settled_.insert(ledger::id_of(step));
    book(admission::grants_of(request.decide));
  }
  ~Search() {
    clean_up([this] { release_all(planner_, booked_); });
  }
  Search(const Search&) = delete;
  Search& operator=(const Search&) = delete;

  // Empty if it finds no way.
  Grants place(const Spec& spec, std::optional<ResourceIndex> at_fault, std::int64_t plans) {
    plans_left_ = plans;
    if (Grants grants = gone_.empty() ? Grants() : plan_without(spec, {}); !grants.empty()) return book(grants);
    if (at_fault && holders_.tables().plant->is_paced(*at_fault)) {
      if (Grants grants = renew_allowances(spec, plans / 2); !grants.empty()) return grants;
    }
    std::vector<ResourceIndex> resources = holders_.near(spec);
    if (Grants grants = take_a_seat(spec, resources, plans * 2 / 3); !grants.empty()) return grants;
    if (!spec.stages.empty()) {
      const Ejections ejections(holders_, spec, resources, [&](const Chain& chain) { return may_leave(chain); });
      const std::int64_t kept = plans / 2;
      plans_left_ -= kept;
      if (Grants grants = place_by_ejection(ejections, spec, nullptr, 0); !grants.empty()) return grants;
      plans_left_ += kept;
    }
    if (at_fault) resources.insert(resources.begin(), *at_fault);
    // Usually one resource is short. Smaller chains fit where this one does not, so they are tried first.
    for (const ResourceIndex resource : resources) {
      if (plans_left_ <= plans / 4) break;
      Chains smaller;
      add_movable(resource, smaller);
      std::erase_if(smaller, [&](const Chain* chain) { return bulk_of(*chain->spec) >= bulk_of(spec); });
      plans_left_ -= smaller.empty() ? 1 : 0;
      if (Grants grants = place_among(spec, smaller); !grants.empty()) return grants;
    }
    Chains candidates;
    std::size_t wanted = 1;
    for (std::size_t next = 0; next < resources.size() && candidates.size() < kMostCandidates; wanted *= 2) {
      const std::size_t before = candidates.size();
      for (; next < std::min(wanted, resources.size()); ++next) add_movable(resources[next], candidates);
      if (candidates.size() == before) continue;
      if (Grants grants = place_among(spec, candidates); !grants.empty()) return grants;
    }
    return {};
  }

  // What only the next put may reuse.
  void set_own_room(Grants grants) {
    for (const GrantPtr& grant : own_room_) std::erase(gone_, grant);
    own_room_ = std::move(grants);
    gone_.insert(gone_.end(), own_room_.begin(), own_room_.end());
  }

  std::vector<ledger::Move> take_moves() { return std::move(moves_); }

 private:
  [[nodiscard]] bool may_leave(const Chain& chain) const {
    return !settled_.contains(chain.id()) && is_movable(holders_.tables(), chain);
  }

  void add_movable(ResourceIndex resource, Chains& chains) const {
    for (const Chain* chain : holders_.of(resource)) {
      if (chains.size() < kMostCandidates && std::ranges::count(chains, chain) == 0 && may_leave(*chain))
        chains.push_back(chain);
    }
  }

  // A chain whose allowance is used up need not go elsewhere. Planned anew, it gets headroom above today's levels. So
  // this moves the chains in the way one after another, until the spec fits.
  Grants renew_allowances(const Spec& spec, std::int64_t kept) {
    const std::size_t booked = booked_.size();
    const std::size_t moved = moves_.size();
    const std::size_t gone = gone_.size();
    while (plans_left_ > kept && !progress_.abandoned) {
      if (Grants grants = plan_without(spec, {}); !grants.empty()) return book(grants);
      const Chain* tight = holders_.find(planner_.search().ports().in_the_way_of(spec));
      if (tight == nullptr || !may_leave(*tight)) break;
      const Grants place = plan_move(*tight, *tight->spec);
      if (place.empty()) break;
      moves_.push_back({tight->id(), tight->revision, book(place)});
      settled_.insert(tight->id());
      std::ranges::copy(hollowmere::grants_of(*tight), std::back_inserter(gone_));
    }
    for (const ledger::Move& move : std::span(moves_).subspan(moved)) settled_.erase(move.id);
    unbook_from(booked);
    moves_.resize(moved);
    gone_.resize(gone);
    return {};
  }

  // A chain with a later deadline or a free phase may find a seat where this one cannot, and leave it its own.
  Grants take_a_seat(const Spec& spec, std::span<const ResourceIndex> resources, std::int64_t kept) {
    const auto stage = std::ranges::find_if(spec.stages, &Stage::can_be_batched);
    if (stage == spec.stages.end()) return {};
    const ProgramKey program = key_of_name(stage->program);
    const auto freedom = [](const Chain* chain) {
      return std::pair(!chain->spec->release_us, chain->spec->deadline_us);
    };
    for (const ResourceIndex resource : resources) {
      if (plans_left_ <= kept) break;
      Chains seated;
      if (!is_link_resource(resource)) add_movable(resource, seated);
      std::erase_if(seated, [&](const Chain* chain) {
        return std::ranges::count(chain->grants.front().grant->seats, program, &Seat::program) == 0;
      });
      if (seated.empty()) continue;
      if (Grants grants = place_among(spec, {std::ranges::max(seated, {}, freedom)}); !grants.empty()) return grants;
    }
    return {};
  }

  // Books a place for the request's spec, or for a chain that has been ejected, with the moves that it takes.
  Grants place_by_ejection(const Ejections& ejections, const Spec& spec, const Chain* ejected, std::uint32_t depth) {
    const auto longest = std::ranges::max_element(spec.stages, {}, &Stage::wcet_us) - spec.stages.begin();
    int tries = ejected != nullptr ? kWaysForAMove : INT_MAX;
    for (const Ejections::Way& way : ejections.ways_for(spec.stages[longest])) {
      if (plans_left_ <= 0 || progress_.abandoned || tries == 0) break;
      if (way.chain == nullptr ? ejected == nullptr : depth == kMostWaves || !may_leave(*way.chain)) continue;
      --tries;
      if (way.chain == nullptr) {
        if (Grants grants = plan_move(*ejected, spec); !grants.empty()) return book(grants);
        continue;
      }
      Spec there = spec;
      // Bound to one node, a chain would get no standby and need no fallback.
      if (!asks_for_protection(spec)) there.stages[longest].on = {way.node};
      const Grants old = hollowmere::grants_of(*way.chain);
      Grants grants = [&] {
        const Unbooked left(planner_, old);
        return ejected != nullptr ? plan_move(*ejected, there) : plan_without(there, {});
      }();
      if (grants.empty()) continue;
      const std::size_t booked = booked_.size();
      const std::size_t moved = moves_.size();
      book(grants);
      if (fit_again(old)) return grants;
      settled_.insert(way.chain->id());
      if (Grants place = place_by_ejection(ejections, *way.chain->spec, way.chain, depth + 1); !place.empty()) {
        const auto wave = static_cast<std::uint32_t>(moves_.size() - moved);
        moves_.push_back({way.chain->id(), way.chain->revision, std::move(place), wave});
        gone_.insert(gone_.end(), old.begin(), old.end());
        return grants;
      }
      settled_.erase(way.chain->id());
      unbook_from(booked);
    }
    return {};
  }

  // Plans the spec as if the loose chains were gone, and then moves those that it collides with. One that has nowhere
  // to go stays, and the spec is planned again.
  Grants place_among(const Spec& spec, Chains loose) {
    while (!loose.empty() && plans_left_ > 0 && !progress_.abandoned) {
      Grants grants = plan_without(spec, loose);
      if (grants.empty()) break;
      Chains blockers = collisions(grants, loose);
      spare_some(spec, grants, blockers);
      const Chain* stuck = move_all(blockers, grants);
      if (stuck == nullptr) return grants;
      std::erase(loose, stuck);
    }
    return {};
  }

  Grants plan_without(const Spec& spec, const Chains& chains) {
    const Unbooked gone(planner_, gone_);
    const Unbooked loose(planner_, grants_of(chains));
    return plan(spec);
  }

  // Across passive switches a plan that fails can take as long as dozens that do not, and counts so.
  Grants plan(const Spec& spec) {
    const std::int64_t used = planner_.search().effort().used();
    Grants grants = try_plan(planner_, spec);
    const bool is_weighed = holders_.tables().plant->has_segments();
    plans_left_ -= 1 + (is_weighed ? (planner_.search().effort().used() - used) / kEffortOfAPlan : 0);
    return grants;
  }

  // The chains that must leave for the grants to fit, bulkiest first. Where there is a choice, the bulky ones stay.
  Chains collisions(const Grants& grants, Chains chains) {
    std::ranges::stable_sort(chains, std::greater(), [](const Chain* chain) { return bulk_of(*chain->spec); });
    const Unbooked gone(planner_, gone_);
    const Unbooked loose(planner_, grants_of(chains));
    Grants booked = grants;
    for (const GrantPtr& grant : grants) planner_.book_unchecked(grant);
    std::erase_if(chains, [&](const Chain* chain) {
      const Grants own = hollowmere::grants_of(*chain);
      const bool stays = book_all(planner_, own);
      if (stays) booked.insert(booked.end(), own.begin(), own.end());
      return stays;
    });
    release_all(planner_, booked);
    return chains;
  }

  // The planner took the room of all loose chains for free, and may have run into some of them without need.
  void spare_some(const Spec& spec, Grants& grants, Chains& blockers) {
    for (std::size_t index = 0; index < blockers.size() && blockers.size() > 1 && plans_left_ > 0;) {
      Chains others = blockers;
      others.erase(others.begin() + static_cast<std::ptrdiff_t>(index));
      Grants again = plan_without(spec, others);
      if (again.empty()) {
        ++index;
      } else {
        grants = std::move(again);
        blockers = collisions(grants, std::move(others));
      }
    }
  }

  // Beside its old grant a chain's programs cost nothing, so the planner may leave it in the memory that is wanted.
  Grants plan_move(const Chain& chain, const Spec& spec) {
    const Grants old = hollowmere::grants_of(chain);
    const auto find = [&] {
      Grants grants = plan(spec);
      // Staying where it is would be no move.
      if (std::ranges::equal(grants, old, [](const GrantPtr& a, const GrantPtr& b) { return *a == *b; }))
        grants.clear();
      const Unbooked left(planner_, old);
      if (!book_all(planner_, grants)) return std::optional<Grants>();
      release_all(planner_, grants);
      return std::optional(grants);
    };
    if (std::optional<Grants> grants = find()) return std::move(*grants);
    // They were open, or the chain would not be movable.
    const auto open_hosts = [&](bool open) {
      for (const GrantPtr& grant : old) {
        for (const ProgramUse& use : grant->programs) planner_.set_open(node_part(use.node), open);
      }
    };
    open_hosts(false);
    Grants grants = find().value_or(Grants());
    open_hosts(true);
    return grants;
  }

  // Books the grants and the blockers' moves. If one has nowhere to go, it books nothing and gives that one.
  const Chain* move_all(const Chains& blockers, const Grants& grants) {
    const std::size_t booked = booked_.size();
    const std::size_t moved = moves_.size();
    book(grants);
    for (const Chain* chain : blockers) {
      Grants place = plan_move(*chain, *chain->spec);
      if (place.empty()) {
        unbook_from(booked);
        moves_.resize(moved);
        return chain;
      }
      moves_.push_back({chain->id(), chain->revision, book(place)});
    }
    for (const Chain* chain : blockers) settled_.insert(chain->id());
    std::ranges::copy(grants_of(blockers), std::back_inserter(gone_));
    return nullptr;
  }

  // Whether booked grants still fit beside all that has been booked since.
  bool fit_again(const Grants& grants) {
    release_all(planner_, grants);
    bool fits = true;
    for (const GrantPtr& grant : grants) fits &= planner_.book(grant);
    return fits;
  }

  void unbook_from(std::size_t first) {
    release_all(planner_, std::span(booked_).subspan(first));
    booked_.resize(first);
  }

  const Grants& book(const Grants& grants) {
    for (const GrantPtr& grant : grants) planner_.book_unchecked(booked_.emplace_back(grant));
    return grants;
  }

  planner::Planner& planner_;
  const Holders& holders_;
  job_pool::Progress& progress_;
  Grants gone_;
  Grants own_room_;
  Grants booked_;
  std::vector<ledger::Move> moves_;
  absl::flat_hash_set<std::string_view> settled_;  // the request's own chains, and those that are moved already
  std::int64_t plans_left_ = 0;                    // for the present put
};

}  // namespace

bool resume(Request& request) {
  if (!std::exchange(request.resumes, false) || !request.nomination || request.nomination->later.empty()) return false;
  const std::vector<ledger::Put>& nominees = request.nomination->puts;
  std::vector<ledger::Step> steps = request.decide.steps;
  auto nominee = nominees.begin();
  for (std::size_t index = 0; index < steps.size(); ++index) {
    auto* put = std::get_if<ledger::Put>(&steps[index]);
    if (put == nullptr || request.unchanged[index]) continue;
    if (nominee == nominees.end() || *nominee->spec != *put->spec) return false;
    put->refusal.reset();
    put->keeps = nominee->keeps;
    put->grants = nominee++->grants;
  }
  request.decide.steps = std::move(steps);
  request.decide.moves = request.nomination->later;
  for (ledger::Move& move : request.decide.moves) --move.wave;
  return true;
}

bool lacks_room(const Refusal& refusal) {
  return refusal.reason == Reason::no_room || refusal.reason == Reason::search_gave_up;
}

bool lacks_room(const Request& request) {
  bool some = false;
  bool all = true;
  for (const ledger::Step& step : request.decide.steps) {
    const auto* put = std::get_if<ledger::Put>(&step);
    if (put == nullptr || !put->refusal) continue;
    some |= lacks_room(**put->refusal);
    all &= lacks_room(**put->refusal);
  }
  return some && (all || request.dry_run);
}

bool make_room(planner::Planner& planner, const Holders& holders, Request& request, job_pool::Progress& progress,
               std::int64_t plans) {
  std::vector<ledger::Put*> refused;
  for (ledger::Step& step : request.decide.steps) {
    auto* put = std::get_if<ledger::Put>(&step);
    if (put != nullptr && put->refusal && lacks_room(**put->refusal)) refused.push_back(put);
  }
  std::ranges::stable_sort(refused, std::greater(), [](const ledger::Put* put) { return put->spec->priority; });

  const Unbooked own_nominations(planner, request.nominated);
  Search search(planner, holders, request, progress);
  std::vector<Grants> places;
  auto own_room = reusable_by_chain(request);
  for (const ledger::Put* put : refused) {
    search.set_own_room(std::move(own_room[put->spec->id]));
    places.push_back(search.place(*put->spec, resource_at_fault(**put->refusal), plans));
    if (places.back().empty() && !request.dry_run) return false;
  }
  for (std::size_t index = 0; index < refused.size(); ++index) {
    if (!places[index].empty()) refused[index]->refusal.reset();
    refused[index]->grants = std::move(places[index]);
  }
  request.decide.moves = search.take_moves();
  return ledger::first_refused(request.decide) == nullptr;
}

Grants plan_among_chains(planner::Planner& planner, const ledger::Tables& tables, Request& request,
                         job_pool::Progress& progress) {
  Grants booked = plan_request(planner, request, progress);
  if (!lacks_room(request) || progress.abandoned) return booked;
  if (!resume(request)) {
    const Holders holders(tables);
    if (!request.make_room || !make_room(planner, holders, request, progress)) {
      advise(planner, holders, request, progress);
      return booked;
    }
  }
  if (!request.dry_run) booked = grants_of(request.decide);
  for (const GrantPtr& grant : booked) planner.book(grant);
  return booked;
}

}  // namespace hollowmere::admission
