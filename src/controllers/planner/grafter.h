#pragma once

#include <span>
#include <vector>

#include "planner/branches.h"
#include "planner/grant_search.h"

namespace hollowmere::planner {

// What a graph's branches may use, besides the room that is free.
struct Terms {
  SearchFilter filter;
  bool shares = false;                // the slots that the chain holds for the same messages in the draft's phase
  std::span<const PartIndex> covers;  // the reserve, for a fallback
  bool adds_compute = true;           // as in Borrowing
};

// How one try divides the deadline and the risk among the branches.
struct Division {
  double risk = 0;       // for each branch
  double waits = 1;      // of the estimates, before each join
  Slots spared = 0;      // by a branch that ends at a sink, for those that fork from it
  std::size_t salt = 0;  // another one leads to other free choices
};

// Adds branches to a draft. Each is planned as a line that may start and end anywhere, and stays booked for as long as
// this lives, so that the next one sees it.
class Grafter {
 public:
  // All must outlive this.
  Grafter(GrantSearch& search, const Spec& spec, const Terms& terms, const Division& division, GraphDraft& draft);
  ~Grafter();
  Grafter(const Grafter&) = delete;
  Grafter& operator=(const Grafter&) = delete;

  // With `is_last`, no time is spared. If it fails, the draft is as it was.
  [[nodiscard]] bool graft(const Branch& branch, bool is_last);
  // Of the last branch that failed.
  [[nodiscard]] const SearchResult& failure() const { return failure_; }
  [[nodiscard]] std::int64_t effort_used() const { return effort_used_; }

 private:
  // Where a branch can leave the draft: after a hop, or else at its source.
  using Fork = std::optional<HopIndex>;
  using Forks = absl::InlinedVector<Fork, 3>;

  [[nodiscard]] Forks forks_for(const Branch& branch, NodeIndex target) const;
  [[nodiscard]] Slots ready_after(HopIndex hop) const;
  [[nodiscard]] bool is_there_in_time(const Branch& branch);
  bool try_late(const Branch& branch, HopIndex join, bool is_last);
  // Without a fork, the branch leaves its source `delay` after the release.
  bool try_fork(const Branch& branch, Fork fork, Slots delay, bool is_last);
  void describe(const Branch& branch, Fork fork);
  [[nodiscard]] std::vector<Hop> own_budget(const Branch& branch) const;
  SearchResult find(const Branch& branch, std::span<const Slots> waits);
  void book(const GrantPtr& grant);
  void attach(const Branch& branch, Fork fork, const Grant& line, Slots shift);

  GrantSearch& search_;
  const Plant& plant_;
  const Spec& spec_;
  const Terms& terms_;
  const Division& division_;
  GraphDraft& draft_;
  Spec line_;  // the branch that is being planned
  std::vector<GrantPtr> booked_;
  SearchResult failure_;
  std::int64_t effort_used_ = 0;
};

}  // namespace hollowmere::planner
