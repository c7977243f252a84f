#include "admission/precedence.h"

#include <absl/container/flat_hash_set.h>
#include <algorithm>
#include <functional>
#include <iterator>

namespace hollowmere::admission {
namespace {

constexpr int kHighestPriority = 9;

using Indexes = std::vector<std::uint32_t>;

class Precedence {
 public:
  Precedence(planner::Planner& planner, std::span<const Applicant> applicants, std::span<const std::uint32_t> order,
             Placement& placement, const job_pool::Progress& progress)
      : planner_(planner), applicants_(applicants), order_(order), placement_(placement), progress_(progress) {}

  // Plans those of the priority that are left over as if lower ones were not there. The slowest of those are left out
  // first, since they are mostly the largest: one of them makes more room than many quick ones would.
  void plan_over_lower(int priority) {
    for (const int quarters : {1, 2, 4}) {
      const Indexes left_over =
          select([&](std::uint32_t index) { return !is_placed(index) && priority_of(index) == priority; });
      Indexes lower = select([&](std::uint32_t index) { return is_placed(index) && priority_of(index) < priority; });
      if (left_over.empty() || lower.empty()) return;
      lower.erase(lower.begin(), lower.end() - ceil_div(quarters * std::ssize(lower), 4));
      release(lower);
      plan(left_over);
      put_back(lower);
    }
  }

  // Chains of one priority can be in each other's way too. So those of this priority or above that only the witness has
  // placed take its grants. That may put out others of them, but never one that has its grants from the witness, so
  // doing it again and again comes to an end.
  void copy_from(const Placement& witness, int priority) {
    const Indexes copied = select([&](std::uint32_t index) {
      return !is_placed(index) && priority_of(index) >= priority && !witness[index].empty();
    });
    absl::flat_hash_set<ResourceIndex> needed;
    for (const std::uint32_t index : copied) {
      for (const GrantPtr& grant : witness[index]) {
        for (const Hop& hop : grant->hops) needed.insert(hop.resource);
      }
    }
    const Indexes neighbours = select([&](std::uint32_t index) {
      return std::ranges::any_of(placement_[index], [&](const GrantPtr& grant) {
        return std::ranges::any_of(grant->hops, [&](const Hop& hop) { return needed.contains(hop.resource); });
      });
    });
    release(neighbours);
    Indexes others;
    for (const std::uint32_t index : copied) book(index, witness[index]);
    for (const std::uint32_t index : neighbours)
      placement_[index] == witness[index] ? book(index, witness[index]) : others.push_back(index);
    put_back(others);
  }

 private:
  [[nodiscard]] int priority_of(std::uint32_t index) const { return applicants_[index].spec->priority; }
  [[nodiscard]] bool is_placed(std::uint32_t index) const { return !placement_[index].empty(); }

  template <class Test>
  [[nodiscard]] Indexes select(Test test) const {
    Indexes indexes;
    std::ranges::copy_if(order_, std::back_inserter(indexes), test);
    return indexes;
  }

  void book(std::uint32_t index, Grants grants) {
    placement_[index] = std::move(grants);
    for (const GrantPtr& grant : placement_[index]) planner_.book(grant);
  }

  void release(const Indexes& indexes) {
    for (const std::uint32_t index : indexes) release_all(planner_, placement_[index]);
  }

  void plan(const Indexes& indexes) {
    for (const std::uint32_t index : indexes) {
      if (!is_placed(index) && !progress_.abandoned) book(index, try_plan(planner_, *applicants_[index].spec));
    }
  }

  // Books released chains again, from the highest priority down. Those whose room has been taken are planned afresh.
  void put_back(Indexes released) {
    std::ranges::stable_sort(released, std::greater(), [&](std::uint32_t index) { return priority_of(index); });
    for (const std::uint32_t index : released) {
      if (!book_all(planner_, placement_[index])) placement_[index].clear();
    }
    plan(released);
  }

  planner::Planner& planner_;
  std::span<const Applicant> applicants_;
  std::span<const std::uint32_t> order_;
  Placement& placement_;
  const job_pool::Progress& progress_;
};

}  // namespace

Score score_of(std::span<const Applicant> applicants, const Placement& placement) {
  Score score{};
  for (std::size_t index = 0; index < placement.size(); ++index)
    score.at(kHighestPriority - applicants[index].spec->priority) += placement[index].empty() ? 0 : 1;
  return score;
}

void give_precedence(planner::Planner& planner, std::span<const Applicant> applicants,
                     std::span<const std::uint32_t> order, const Placement& witness, Placement& placement,
                     const job_pool::Progress& progress) {
  Precedence precedence(planner, applicants, order, placement, progress);
  const Score witnessed = score_of(applicants, witness);
  Score due{};  // that score, down to the present priority
  for (int priority = kHighestPriority; priority >= 0; --priority) {
    precedence.plan_over_lower(priority);
    due.at(kHighestPriority - priority) = witnessed.at(kHighestPriority - priority);
    while (score_of(applicants, placement) < due) precedence.copy_from(witness, priority);
  }
}

}  // namespace hollowmere::admission
