#pragma once

// The ports' timetables as the files that TSNKit (github.com/ChuanyuXue/tsnkit) reads. Its model is narrower than ours:
// a stream is one frame a period, every link carries 1 Gbit/s, a hop takes 2 us, and time goes in ticks of 100 ns. So a
// grant becomes a stream for each frame on each stretch of its path that fits that model.

#include <map>
#include <span>
#include <string>

#include "model/chain.h"

namespace hollowmere::timetable {

struct TsnkitFiles {
  std::map<std::string, std::string> texts;  // by name
  std::size_t streams = 0;
  std::size_t too_full = 0;  // as in Timetable
};

// Takes one grant of a chain at most: TSNKit would send a frame twice where two of them share a slot. Throws TooLarge.
TsnkitFiles tsnkit_files(const Plant& plant, std::span<const Holding* const> holdings);

}  // namespace hollowmere::timetable
