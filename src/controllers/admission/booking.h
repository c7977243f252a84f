#pragma once

// Tries things out on a planner.

#include <span>

#include "job_pool/job.h"
#include "planner/planner.h"

namespace hollowmere::admission {

using job_pool::Grants;

// Books all of them, or none if they do not fit.
bool book_all(planner::Planner& planner, std::span<const GrantPtr> grants);
void release_all(planner::Planner& planner, std::span<const GrantPtr> grants);

// For as long as it lives, the grants are not booked. Those that the planner does not have are left alone.
class Unbooked {
 public:
  Unbooked(planner::Planner& planner, std::span<const GrantPtr> grants);
  ~Unbooked();
  Unbooked(const Unbooked&) = delete;
  Unbooked& operator=(const Unbooked&) = delete;

  // Those that the planner had.
  [[nodiscard]] Grants grants() const { return grants_; }

 private:
  planner::Planner& planner_;
  Grants grants_;
};

// Empty if the planner refuses, which it need not explain. Books nothing.
Grants try_plan(planner::Planner& planner, const Spec& spec, planner::PlanOptions options = {});

}  // namespace hollowmere::admission
