#include "admission/together.h"

#include <absl/container/flat_hash_set.h>
#include <algorithm>
#include <array>
#include <numeric>
#include <random>
#include <tuple>
#include <utility>

namespace hollowmere::admission {
namespace {

// The search is bounded by a count of plans, so that its result depends on no clock. A refusal is slower than a grant.
constexpr std::int64_t kPlansForEach = 100;
constexpr std::int64_t kMostPlans = 6'000;
constexpr std::int64_t kPlansInARefusal = 4;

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

class Search {
 public:
  Search(planner::Planner& planner, std::span<Applicant> applicants, TogetherOptions options,
         job_pool::Progress& progress)
      : planner_(planner),
        applicants_(applicants),
        options_(options),
        progress_(progress),
        plans_left_(std::min(kMostPlans, kPlansForEach * std::ssize(applicants))),
        alone_(applicants.size(), Alone::untried) {}

  // Leaves the best booked.
  std::vector<Grants> run() {
    Order given(applicants_.size());
    std::iota(given.begin(), given.end(), 0);
    Order order = given;
    std::ranges::stable_sort(order, {}, [&](std::uint32_t index) { return ease_of(*applicants_[index].spec); });

    const bool any_suggested = std::ranges::any_of(applicants_, [](const auto& one) { return !one.grants.empty(); });
    if (any_suggested && attempt(by_priority(order), true)) return finish();
    if (attempt(by_priority(order))) return finish();
    const Order promoted = promote_unplaced(by_priority(order));
    // When too much is asked for, the hardest are the worst bargain.
    if (attempt(by_priority(given)) || attempt(given)) return finish();
    // If all can fit, priority decides nothing and only narrows the search. If not, it is the way to a better score.
    if (improve(by_priority(order) == order ? promoted : order, false, plans_left_ / 8)) return finish();
    improve(promoted, true, 0);
    return finish();
  }

 private:
  enum class Alone : std::uint8_t { untried, fits, refused };
  // How many are placed of each priority, the highest first.
  using Score = std::array<std::uint32_t, 10>;

  [[nodiscard]] std::uint8_t priority_of(std::uint32_t index) const { return applicants_[index].spec->priority; }

  Grants plan(std::uint32_t index) {
    const Applicant& applicant = applicants_[index];
    const GrantPtr near = applicant.grants.empty() ? nullptr : applicant.grants.front();
    Grants grants = try_plan(planner_, *applicant.spec, {.near = near});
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
    Score score{};
    bool complete = true;
    std::size_t done = 0;
    for (const std::uint32_t index : order) {
      if (progress_.abandoned) break;
      if (last_[index].empty() && alone_[index] != Alone::refused) {
        last_[index] = plan(index);
        for (const GrantPtr& grant : last_[index]) planner_.book(grant);
        complete &= !last_[index].empty();
      }
      score.at(9 - priority_of(index)) += last_[index].empty() ? 0 : 1;
      progress_.done = std::max<std::size_t>(progress_.done, ++done);
    }
    last_is_best_ = best_.empty() || score > best_score_;
    if (last_is_best_) std::tie(best_, best_score_) = std::tie(last_, score);
    return complete || options_.one_order || progress_.abandoned;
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

  void clear() {
    if (!std::exchange(booked_, false)) return;
    for (const Grants& grants : last_) release_all(planner_, grants);
  }

  std::vector<Grants> finish() {
    if (booked_ && last_is_best_) return std::move(best_);
    clear();
    for (const Grants& grants : best_) {
      for (const GrantPtr& grant : grants) planner_.book(grant);
    }
    return std::move(best_);
  }

  planner::Planner& planner_;
  std::span<Applicant> applicants_;
  TogetherOptions options_;
  job_pool::Progress& progress_;
  std::int64_t plans_left_;
  std::vector<Alone> alone_;
  absl::flat_hash_set<Order> tried_;
  std::minstd_rand random_;  // NOLINT(cert-msc32-c,cert-msc51-cpp): the same request gets the same plan

  std::vector<Grants> last_;  // by applicant
  bool booked_ = false;
  bool last_is_best_ = false;
  std::vector<Grants> best_;
  Score best_score_{};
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
  std::vector<Grants> best = Search(planner, applicants, options, progress).run();
  for (std::size_t index = 0; index < applicants.size(); ++index) applicants[index].grants = std::move(best[index]);
}

}  // namespace hollowmere::admission
