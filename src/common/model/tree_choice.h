#pragma once

// Chooses the trees (model/trees.h) of the trunks for which a plant states none. Switches have been configured with the
// result, so it must stay the same in every release, and must not depend on the order of a plant's lists.
// docs/internals/ways.md has the rule, and the outside checker follows it with code of its own.

#include <optional>

#include "model/plant.h"

namespace hollowmere {

bool is_trunk(const Layout& layout, const Link& link);

// Gives every trunk its trees, and alters no path of a stated tree. If the plant sets no `max_trees` and the
// trees run out all the same, the result is a part that they leave unused, or without a way around it.
std::optional<PartIndex> choose_trees(Layout& layout);

}  // namespace hollowmere
