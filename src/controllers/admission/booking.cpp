#include "admission/booking.h"

#include "base/containment.h"

namespace hollowmere::admission {

bool book_all(planner::Planner& planner, std::span<const GrantPtr> grants) {
  bool fits = true;
  for (const GrantPtr& grant : grants) fits &= planner.book(grant);
  if (!fits) release_all(planner, grants);
  return fits;
}

void release_all(planner::Planner& planner, std::span<const GrantPtr> grants) {
  for (const GrantPtr& grant : grants) planner.release(*grant);
}

Unbooked::Unbooked(planner::Planner& planner, std::span<const GrantPtr> grants) : planner_(planner) {
  for (const GrantPtr& grant : grants) {
    if (planner_.is_booked(*grant)) planner_.release(*grants_.emplace_back(grant));
  }
}

Unbooked::~Unbooked() {
  clean_up([this] {
    for (const GrantPtr& grant : grants_) planner_.book_unchecked(grant);
  });
}

Grants try_plan(planner::Planner& planner, const Spec& spec, planner::PlanOptions options) {
  options.explain = false;
  planner::Plan plan = planner.plan(spec, options);
  Grants* grants = std::get_if<Grants>(&plan);
  return grants != nullptr ? std::move(*grants) : Grants();
}

}  // namespace hollowmere::admission
