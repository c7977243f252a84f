#pragma once

// A source has one turn in a cycle, however many of its chain's grants release in that. These say whose it is.

#include "frames/message.h"

namespace hollowmere::carrier {

// The flow has just been installed. `is_rescue` is as in protocol::Install.
void note_install(const dataplane::Flows& flows, Flow& flow, bool is_rescue);
// A spec with a longer period gets its first turn only after the last turn of the one before it.
Micros first_turn(const dataplane::Flows& flows, const Flow& flow);
// Whether the flow leaves the turn for that release to a grant of a later phase.
bool leaves_turn(const dataplane::Flows& flows, Flow& flow, Micros release_us);

}  // namespace hollowmere::carrier
