#pragma once

// How a chain's state followed from its grants and their health, in formats 1 to 3.

#include <optional>
#include <vector>

#include "converter/frozen/legacy/records.h"

namespace frozen::legacy {

struct Want {
  bool last_chance = false;
  Serial twin = 0;  // the grant for which a standby is wanted
};

// The source, and then each link and the node after it.
[[nodiscard]] std::vector<Place> parts_of(const Layout& layout, const Grant& grant);
[[nodiscard]] bool is_dead(const Head& head, const Holding& holding);
// Nothing if the chain needs no repair.
[[nodiscard]] std::optional<Want> want_of(const Head& head, const Chain& chain);
void settle(const Head& head, Chain& chain);
[[nodiscard]] Time end_of_duty(const Chain& before, const Chain& after);

[[nodiscard]] inline Time drained_at(const Holding& holding) { return holding.stop_us + holding.spec->deadline_us; }

}  // namespace frozen::legacy
