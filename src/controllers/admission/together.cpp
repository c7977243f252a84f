#include "admission/together.h"

#include <absl/container/flat_hash_set.h>
#include <algorithm>
#include <array>
#include <numeric>
#include <random>
#include <tuple>
#include <utility>

#include "admission/holders.h"
#include "admission/precedence.h"
#include "admission/zone_drafts.h"
#include "model/graph.h"
#include "planner/grant_search.h"

namespace hollowmere::admission {
namespace {

// The search is bounded by a count of plans, so that its result depends on no clock. A refusal is slower than a grant.
constexpr std::int64_t kPlansForEach = 100;
constexpr std::int64_t kMostPlans = 6'000;
constexpr std::int64_t kMostPlansInAll = 40'000;  // with all sizes of batch
constexpr std::int64_t kPlansInARefusal = 4;
// The left-overs and their rivals get a search of their own if they are at most one in so many, of at least so many.
constexpr std::size_t kApplicantsForARival = 3;
constexpr std::size_t kLeastForRivals = 32;

using Order = std::vector<std::uint32_t>;

// Ascending from the hardest to place: bound to certain nodes, quick, in a fixed phase, tight, large.
auto ease_of(const Spec& spec) {
  bool anywhere = true;
  std::int64_t work_us = 0;
  for (const Stage& stage : spec.stages) {
    anywhere &= stage.needs.empty() && stage.on.empty();
    work_us += stage.wcet_us;
  }
  return std::tuple(anywhere, spec.period_us, !spec.release_us, std::min(spec.deadline_us, spec.period_us), -work_us,
                    -spec.bytes);
}

// Ascending by a chain's share of all the bytes and all the run time that are asked for.
Order smallest_first(std::span<const Applicant> applicants, Order order) {
  std::vector<double> bytes(applicants.size());
  std::vector<double> lanes(applicants.size());
  for (const std::uint32_t index : order) {
    const Spec& spec = *applicants[index].spec;
    const double frames = (spec.standby ? 2.0 : 1.0) / spec.period_us;
    for (const Source& source : sources_of(spec)) bytes[index] += frames * source.bytes;
    for (const Stage& stage : spec.stages) lanes[index] += frames * stage.wcet_us;
  }
  const double all_bytes = std::accumulate(bytes.begin(), bytes.end(), 1e-9);
  const double all_lanes = std::accumulate(lanes.begin(), lanes.end(), 1e-9);
  std::ranges::stable_sort(order, {},
                           [&](std::uint32_t index) { return bytes[index] / all_bytes + lanes[index] / all_lanes; });
  return order;
}

std::size_t longest_list_of_times(std::span<const Applicant> applicants) {
  std::size_t longest = 0;
  for (const Applicant& applicant : applicants) {
    for (const Stage& stage : applicant.spec->stages) {
      longest = std::max(longest, stage.batch_us.size());
      for (const LabelledTime& time : stage.wcet_us_on) longest = std::max(longest, time.batch_us.size());
    }
  }
  return longest;
}

// A grant for the result is one for the spec too.
Spec with_fewer_seats(Spec spec, std::size_t seats) {
  const auto shorten = [&](std::vector<std::int32_t>& times) { times.resize(std::min(times.size(), seats)); };
  for (Stage& stage : spec.stages) {
    shorten(stage.batch_us);
    for (LabelledTime& time : stage.wcet_us_on) shorten(time.batch_us);
  }
  return spec;
}

class Search {
 public:
  // Whose order is sought. A port has no slots, so little can be won there by a search beyond the fixed orders.
  enum class Scope : std::uint8_t { whole, rivals, rivals_at_ports };

  Search(planner::Planner& planner, std::span<Applicant> applicants, TogetherOptions options,
         job_pool::Progress& progress, Scope scope = Scope::whole)
      : planner_(planner),
        applicants_(applicants),
        options_(options),
        progress_(progress),
        scope_(scope),
        alone_(applicants.size(), Alone::untried) {}

  // Leaves the best booked.
  std::vector<Grants> run() {
    Order given(applicants_.size());
    std::iota(given.begin(), given.end(), 0);
    Order order = given;
    std::ranges::stable_sort(order, {}, [&](std::uint32_t index) { return ease_of(*applicants_[index].spec); });

    // A long batch is the cheapest for its own frames, but may leave no gap for a job of another period. So the search
    // is repeated as if the lists of times were shorter and shorter.
    const std::int64_t allowance = std::min(kMostPlans, kPlansForEach * std::ssize(applicants_));
    std::int64_t plans = 0;
    for (std::size_t seats = longest_list_of_times(applicants_); plans < kMostPlansInAll; most_seats_ = --seats) {
      plans_left_ = allowance;
      if (search(order, given) || seats <= 1 || !are_batches_in_the_way()) break;
      plans += allowance - plans_left_;
    }
    book_best();
    if (!options_.all_or_none && !options_.one_order) {
      std::erase_if(order, [&](std::uint32_t index) {
        return alone_[index] == Alone::refused && best_[index].empty() && best_by_priority_[index].empty();
      });
      give_precedence(planner_, applicants_, order, best_by_priority_, best_, progress_);
    }
    return std::move(best_);
  }

 private:
  enum class Alone : std::uint8_t { untried, fits, refused };

  // True if nothing else is worth trying.
  bool search(const Order& hardest_first, const Order& given) {
    tried_.clear();
    random_ = {};
    const Order first = by_priority(hardest_first);
    if (any_suggested_ && (attempt(first, true) || attempt_rivals_first(first))) return true;
    if (attempt(first)) return true;
    const Order promoted = promote_unplaced(first);
    if (!any_suggested_ && attempt_rivals_first(first)) return true;
    // If all can fit, priority decides nothing and only narrows the search.
    if (attempt(hardest_first) || attempt(by_priority(given)) || attempt(given)) return true;
    // When too much is asked for, the hardest are the worst bargain.
    if (!options_.all_or_none && attempt(smallest_first(applicants_, given))) return true;
    if (scope_ == Scope::rivals_at_ports && !options_.all_or_none) return true;
    const bool has_priorities = first != hardest_first;
    return improve(has_priorities ? hardest_first : promoted, false, plans_left_ / 8) || improve(promoted, true, 0);
  }

  [[nodiscard]] std::pair<std::uint32_t, Score> merit_of(const Placement& placement) const {
    const Score score = score_of(applicants_, placement);
    return {std::reduce(score.begin(), score.end()), score};
  }

  [[nodiscard]] std::uint8_t priority_of(std::uint32_t index) const { return applicants_[index].spec->priority; }

  Grants plan(std::uint32_t index) {
    const Applicant& applicant = applicants_[index];
    const GrantPtr near = applicant.grants.empty() ? nullptr : applicant.grants.front();
    Grants grants = most_seats_ < kMaxSeats
                        ? try_plan(planner_, with_fewer_seats(*applicant.spec, most_seats_), {.near = near})
                        : try_plan(planner_, *applicant.spec, {.near = near});
    plans_left_ -= grants.empty() ? kPlansInARefusal : 1;
    return grants;
  }

  [[nodiscard]] Order by_priority(Order order) const {
    std::ranges::stable_sort(order, std::greater(), [&](std::uint32_t index) { return priority_of(index); });
    return order;
  }

  // Each that found no place goes half way to the front. Going all the way would upset what has worked so far.
  [[nodiscard]] Order promote_unplaced(Order order) const {
    for (std::ptrdiff_t at = 0; at < std::ssize(order); ++at) {
      if (last_[order[at]].empty() && alone_[order[at]] != Alone::refused)
        std::rotate(order.begin() + at / 2, order.begin() + at, order.begin() + at + 1);
    }
    return order;
  }

  // These two are true if no other order is worth trying.
  bool improve(Order order, bool keeps_priority, std::int64_t plans_to_keep) {
    while (plans_left_ > plans_to_keep) {
      if (keeps_priority) order = by_priority(std::move(order));
      if (tried_.contains(order)) {
        std::swap(order[random_() % order.size()], order[random_() % order.size()]);
        plans_left_ -= std::ssize(order);
        continue;
      }
      if (attempt(order)) return true;
      order = promote_unplaced(std::move(order));
    }
    return false;
  }

  bool attempt(const Order& order, bool take_suggested = false) {
    if (!take_suggested && !tried_.insert(order).second) return false;
    clear();
    if (learn_who_fits_alone()) return true;
    last_.assign(applicants_.size(), {});
    booked_ = true;
    for (std::uint32_t index = 0; take_suggested && index < applicants_.size(); ++index) {
      if (book_all(planner_, applicants_[index].grants)) last_[index] = applicants_[index].grants;
    }
    return fill_up(order) || options_.one_order || progress_.abandoned;
  }

  // Most refusals in a large set have a local cause, such as one camera too many behind a cable. So those that are left
  // over get a search with only their rivals, and the others then go around them. As many as are left over even so
  // would be in any order of the whole. True if there are no more than that.
  bool attempt_rivals_first(Order order) {
    const auto are_few = [&](std::size_t count) { return count * kApplicantsForARival <= applicants_.size(); };
    if (scope_ != Scope::whole || most_seats_ < kMaxSeats || applicants_.size() < kLeastForRivals ||
        !are_few(std::ranges::count_if(last_, &Grants::empty)))
      return false;
    const absl::flat_hash_set<ResourceIndex> lacking = resources_lacking();
    const auto holds_one = [&](const GrantPtr& grant) {
      return std::ranges::any_of(grant->hops, [&](const Hop& hop) { return lacking.contains(hop.resource); });
    };
    Order members;
    std::vector<Applicant> rivals;
    for (std::uint32_t index = 0; index < last_.size(); ++index) {
      if (!last_[index].empty() && std::ranges::none_of(last_[index], holds_one)) continue;
      members.push_back(index);
      rivals.push_back({applicants_[index].spec, applicants_[index].grants});
    }
    if (!are_few(rivals.size())) return false;

    clear();
    const auto is_port = [&](ResourceIndex resource) { return planner_.search().plant().is_paced(resource); };
    const Scope scope = std::ranges::all_of(lacking, is_port) ? Scope::rivals_at_ports : Scope::rivals;
    Placement placed = Search(planner_, rivals, options_, progress_, scope).run();
    booked_ = true;
    for (std::size_t place = 0; place < members.size(); ++place) last_[members[place]] = std::move(placed[place]);
    std::erase_if(order, [&](std::uint32_t index) { return std::ranges::binary_search(members, index); });
    for (const std::uint32_t index : order) {
      if (!book_all(planner_, last_[index])) last_[index].clear();
    }
    if (!fill_up(order)) return false;
    for (const std::uint32_t index : members) {
      if (last_[index].empty()) alone_[index] = Alone::refused;
    }
    // A tie would otherwise have all of them booked once more, which only suggested grants are worth.
    if (!any_suggested_ && merit_of(last_) == merit_of(best_)) std::tie(best_, last_is_best_) = std::pair(last_, true);
    return true;
  }

  // As the refusals of those that are left over name them.
  absl::flat_hash_set<ResourceIndex> resources_lacking() {
    absl::flat_hash_set<ResourceIndex> lacking;
    for (std::uint32_t index = 0; index < last_.size(); ++index) {
      if (!last_[index].empty() || alone_[index] == Alone::refused) continue;
      const planner::Plan plan = planner_.plan(*applicants_[index].spec);
      const Refusal* refusal = std::get_if<Refusal>(&plan);
      if (const auto resource = refusal != nullptr ? resource_at_fault(*refusal) : std::nullopt)
        lacking.insert(*resource);
    }
    return lacking;
  }

  // Plans those of the order that have no place yet, and notes the result. True if they all get one.
  bool fill_up(const Order& order) {
    bool complete = true;
    std::size_t done = 0;
    for (const std::uint32_t index : order) {
      if (progress_.abandoned) break;
      if (last_[index].empty() && alone_[index] != Alone::refused) {
        last_[index] = plan(index);
        for (const GrantPtr& grant : last_[index]) planner_.book(grant);
        complete &= !last_[index].empty();
      }
      progress_.done = std::max<std::size_t>(progress_.done, ++done);
    }
    last_is_best_ = best_.empty() || merit_of(last_) > merit_of(best_);
    if (last_is_best_) best_ = last_;
    if (score_of(applicants_, last_) >= score_of(applicants_, best_by_priority_)) best_by_priority_ = last_;
    return complete;
  }

  // No order helps one that has no place even by itself. True if that ends the search.
  bool learn_who_fits_alone() {
    bool open = last_.empty();
    for (std::uint32_t index = 0; index < last_.size() && !progress_.abandoned; ++index) {
      if (!last_[index].empty()) continue;
      if (alone_[index] == Alone::untried) alone_[index] = plan(index).empty() ? Alone::refused : Alone::fits;
      if (alone_[index] == Alone::refused && options_.all_or_none) return true;
      open |= alone_[index] == Alone::fits;
    }
    return !open && last_is_best_;
  }

  // Whether one that is left over would fit without those that state times for batches.
  bool are_batches_in_the_way() {
    book_best();
    Grants batched;
    for (std::uint32_t index = 0; index < best_.size(); ++index) {
      if (std::ranges::any_of(applicants_[index].spec->stages, &Stage::can_be_batched))
        batched.insert(batched.end(), best_[index].begin(), best_[index].end());
    }
    const Unbooked without(planner_, batched);
    for (std::uint32_t index = 0; index < best_.size(); ++index) {
      if (best_[index].empty() && alone_[index] != Alone::refused && !plan(index).empty()) return true;
    }
    return false;
  }

  void book_best() {
    if (booked_ && last_is_best_) return;
    clear();
    last_ = best_;
    for (const Grants& grants : last_) {
      for (const GrantPtr& grant : grants) planner_.book(grant);
    }
    booked_ = last_is_best_ = true;
  }

  void clear() {
    if (!std::exchange(booked_, false)) return;
    for (const Grants& grants : last_) release_all(planner_, grants);
  }

  planner::Planner& planner_;
  std::span<Applicant> applicants_;
  TogetherOptions options_;
  job_pool::Progress& progress_;
  Scope scope_;
  bool any_suggested_ = std::ranges::any_of(applicants_, [](const Applicant& one) { return !one.grants.empty(); });
  std::int64_t plans_left_ = 0;
  std::vector<Alone> alone_;
  std::size_t most_seats_ = kMaxSeats;
  absl::flat_hash_set<Order> tried_;
  std::minstd_rand random_;  // NOLINT(cert-msc32-c,cert-msc51-cpp): the same request gets the same plan

  Placement last_;
  bool booked_ = false;
  bool last_is_best_ = false;
  Placement best_;  // has the most chains
  Placement best_by_priority_;
};

}  // namespace

RefusalPtr place_or_explain(planner::Planner& planner, Applicant& applicant) {
  if (!applicant.grants.empty()) return nullptr;
  planner::Plan plan = planner.plan(*applicant.spec);
  if (Refusal* refusal = std::get_if<Refusal>(&plan)) return std::make_shared<const Refusal>(std::move(*refusal));
  applicant.grants = std::get<Grants>(std::move(plan));
  for (const GrantPtr& grant : applicant.grants) planner.book(grant);
  return nullptr;
}

void plan_together(planner::Planner& planner, std::span<Applicant> applicants, TogetherOptions options,
                   job_pool::Progress& progress) {
  if (applicants.empty()) return;
  if (std::exchange(options.starts_threads, false) && plan_zone_by_zone(planner, applicants, options, progress)) return;
  std::vector<Grants> best = Search(planner, applicants, options, progress).run();
  for (std::size_t index = 0; index < applicants.size(); ++index) applicants[index].grants = std::move(best[index]);
}

}  // namespace hollowmere::admission
