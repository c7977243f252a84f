#include "simulation/open_seeds.h"

#include <algorithm>
#include <vector>

namespace hollowmere::simulation {

const OpenSeed* find_open_seed(std::string_view run) {
  static const std::vector<OpenSeed> all{{"N1831", "--seed 7 --controllers 5 --mix --states --with attached",
                                          "steady1 lost more cycles than its gap_us allows"}};
  const auto found = std::ranges::find(all, run, &OpenSeed::run);
  return found != all.end() ? &*found : nullptr;
}

}  // namespace hollowmere::simulation
