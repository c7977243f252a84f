#pragma once

// The fields of a plant that say how its passive switches and its hosts' network cards are set up.

#include "format/fields.h"
#include "format/mistakes.h"
#include "model/plant.h"

namespace hollowmere::format {

// `mtu`, `dscp`, `pcp`, `small_dscp`, `small_pcp` and `max_trees`.
void read_network(const Fields& plant, Layout& layout, Mistakes& mistakes);
// The `class` of a hosted device or of a segment.
QueueClass read_class(const Field& field);
// A link's `a_port`, `b_port`, `address` and `mac`.
void read_ports(const Fields& fields, Link& link, Mistakes& mistakes);
// One entry of `trees`.
TreeList read_trees(const Field& list, const Layout& layout, const Link& link);
// Throws an InputError if a tree has a loop, or if the trees have run out.
void check_trees(const Plant& plant);

}  // namespace hollowmere::format
