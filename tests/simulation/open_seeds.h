#pragma once

// The seeds of CI's sets that show an open bug, and are expected to fail.

#include <string_view>

namespace hollowmere::simulation {

struct OpenSeed {
  std::string_view bug;
  std::string_view run;      // the options, as a campaign prints them
  std::string_view symptom;  // a part of the violation; any other still fails
};

// Null if the run is expected to pass.
const OpenSeed* find_open_seed(std::string_view run);

}  // namespace hollowmere::simulation
