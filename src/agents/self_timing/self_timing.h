#pragma once

// An agent times itself when it starts, by passing frames through its own code. It counts processor time and keeps the
// best of several rounds, so other work on the machine changes little. All its traffic stays on loopback.

#include <filesystem>

#include "model/machine.h"

namespace hollowmere::self_timing {

// Takes a few hundredths of a second. `folder` is for a socket, if there is no temporary folder.
// `has_neighbours_outside` says that frames may pass a network card. What cannot be timed is logged, and is taken from
// the default machine.
Machine time_this_machine(const std::filesystem::path& folder, bool has_neighbours_outside);

}  // namespace hollowmere::self_timing
