#pragma once

#include "simulation/breakdowns.h"

namespace hollowmere::simulation {

// Whether it is a source of that graph, of which nothing goes to that sink.
bool passes_by(const Spec& spec, NodeIndex source, const Sink& sink);

// Holds what the attached programs have sent and heard against the history. A source has one turn in each period. A
// sink hears of each frame once and in order, and no result is of an older spec than the one before it.
void require_frames_accounted_for(World& world, const Record& record, const Programs& programs,
                                  const Breakdowns& breakdowns);

}  // namespace hollowmere::simulation
