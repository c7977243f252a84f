#include "simulation/open_seeds.h"

#include <algorithm>
#include <vector>

namespace hollowmere::simulation {

const OpenSeed* find_open_seed(std::string_view run) {
  static const std::vector<OpenSeed> all{
      {"K31", "--seed 72 --controllers 3 --clocks", "plant time has jumped"},
  };
  const auto found = std::ranges::find(all, run, &OpenSeed::run);
  return found != all.end() ? &*found : nullptr;
}

}  // namespace hollowmere::simulation
