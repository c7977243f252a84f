#pragma once

#include <filesystem>

namespace hollowmere::self_timing {

struct FrameCosts {
  double turn_ns = 0;
  double message_ns = 0;  // at one of its ends
};

// Runs a few chains of small frames through real carriers, with programs that use the SDK: once in one agent, and once
// with their stage in a second. Time jumps to each next step, so the carriers never sleep for a timer. The folder is
// for the programs' sockets. Throws std::runtime_error if the results do not come.
FrameCosts time_frames(const std::filesystem::path& folder);

}  // namespace hollowmere::self_timing
