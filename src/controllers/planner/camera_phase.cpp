#include "planner/camera_phase.h"

#include <fmt/core.h>
#include <algorithm>
#include <iterator>

#include "model/picture_overlap.h"

namespace hollowmere::planner {
namespace {

constexpr std::int32_t kPhasesToTry = 4;

}  // namespace

Plan in_time_for_cameras(const Plant& plant, const Spec& spec, const PlanOptions& options,
                         std::span<const GrantPtr> own, Plan plan, absl::FunctionRef<Plan(const Spec&)> plan_in_phase) {
  if (!spec.attached || !plant.has_segments() || options.is_out || options.twin || !options.protects.empty() ||
      (spec.release_us && !options.is_new_spec) || std::holds_alternative<Refusal>(plan))
    return plan;
  // A timed change's grants are booked too, and the planner cannot tell which of them all have the camera now. Only a
  // migration names its phase. A new spec has to be in time for one of them.
  std::vector<GrantPtr> present;
  std::ranges::copy_if(own, std::back_inserter(present), [&](const GrantPtr& old) {
    return !old->is_fallback() &&
           (options.is_new_spec || old->release_us == options.release_us.value_or(old->release_us));
  });
  if (present.empty()) return plan;
  const auto least_overlap_us = [&](const Plan& found) {
    Micros least_us = kNever;
    for (const GrantPtr& old : present)
      least_us = std::min(least_us, picture_overlap_us(plant, *old, *std::get<0>(found).front()));
    return least_us;
  };
  const Micros too_soon_us = least_overlap_us(plan);
  if (too_soon_us == 0) return plan;
  const std::int32_t slot_us = plant.timing().slot_us;
  const std::int32_t latest_us = std::ranges::max(present, {}, &Grant::release_us)->release_us;
  const auto least_us =
      static_cast<std::int32_t>(std::min<Micros>(std::get<0>(plan).front()->release_us + too_soon_us, latest_us));
  if (spec.release_us) {
    return Refusal{.reason = Reason::no_room,
                   .message = fmt::format("its camera would still be sending the last picture of the present phase; "
                                          "move the phase in steps, at first to no less than {} us",
                                          least_us),
                   .field = "release_us"};
  }
  std::vector<std::int32_t> phases{latest_us, least_us};
  for (std::int32_t step = 1; step <= kPhasesToTry; ++step)
    phases.push_back(least_us + (spec.period_us - slot_us - least_us) / slot_us * step / kPhasesToTry * slot_us);
  Spec in_phase = spec;
  for (const std::int32_t phase_us : phases) {
    if (phase_us >= spec.period_us) continue;
    in_phase.release_us = phase_us;
    plan = plan_in_phase(in_phase);
    if (!std::holds_alternative<Refusal>(plan) && least_overlap_us(plan) == 0) return plan;
  }
  return Refusal{.reason = Reason::no_room,
                 .message =
                     "it has a place only at an earlier phase, at which its camera would still be sending the "
                     "last picture of the present one"};
}

}  // namespace hollowmere::planner
