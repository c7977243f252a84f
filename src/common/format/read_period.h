#pragma once

#include "format/fields.h"
#include "model/spec.h"

namespace hollowmere::format {

// Reads when a chain's source sends: period_us and release_us, or rate_hz and trigger_us.
void read_period(const Fields& fields, const Timing& timing, Spec& spec);

// The longest valid period that is no longer than that, or else one slot.
std::int32_t period_up_to(const Timing& timing, Micros us);

}  // namespace hollowmere::format
