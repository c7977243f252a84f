#pragma once

#include <filesystem>

#include <cstdint>
#include <optional>

#include "repair/sizes.h"
#include "simulation/mix.h"

namespace hollowmere::simulation {

// In all but the first, a Drill or a scene takes the place of the storm.
enum class Kind : std::uint8_t {
  mix,
  drill,
  rolling,
  contest,
  bad_link,
  regions,
  clocks,
  shifts,
  readmissions,
  haste,
  attrition,
  waiting_moves,
  dark_zone
};

// Features that every mix has, and that none has.
struct Choice {
  Features with = 0;
  Features without = 0;
  std::optional<std::uint64_t> passive_seed;  // the plant gets passive switches and hosted devices, drawn from this
  std::optional<std::uint64_t> state_seed;    // as in Mix
  std::optional<std::uint64_t> trigger_seed;
  repair::Sizes repair_sizes;
  std::optional<std::uint64_t> zone_seed;  // the plant gets zones, drawn from this, and chains ask to survive them
};

// One life of a whole cluster: a start, a storm of requests and faults, healing, and progress. Throws Violation.
Meetings run_cluster(World& world, std::uint32_t members, Kind kind, const Choice& choice,
                     const std::filesystem::path& keep_log_as = {});

}  // namespace hollowmere::simulation
