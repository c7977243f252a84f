#pragma once

// The part of a spec that says how its sources, stages and sinks are connected.

#include "format/fields.h"
#include "model/spec.h"

namespace hollowmere::format {

// Fills in what each stage and each sink takes. The rest of the spec has been read from the same fields without a
// mistake. Throws for an unknown name, a cycle, whatever leads to no sink, and too many paths.
void connect_graph(const Fields& fields, const Plant& plant, Spec& spec);

}  // namespace hollowmere::format
