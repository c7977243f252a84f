#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "job_pool/job.h"
#include "ledger/ledger.h"

namespace hollowmere::healing {

// Moves that no request waits for, made a wave at a time. It keeps no room for the later waves, so whoever else wants
// that room gets it.
class Itinerary {
 public:
  struct Leg {
    std::string id;
    Revision spec_revision = 0;
    job_pool::Grants from;
    job_pool::Grants to;
    Purpose purpose = Purpose::none;
    std::size_t errand = 0;  // the legs of one errand are worth making only together
    std::uint32_t wave = 0;  // it needs the room that the earlier waves leave
  };

  Itinerary() = default;
  Itinerary(std::vector<Leg> legs, std::uint64_t plant_version);

  [[nodiscard]] bool empty() const { return legs_.empty(); }
  // For when the last one is over. Drops the errands of which a chain is not where it should be by now. Nothing if no
  // move is left.
  std::optional<ledger::Decide> next_wave(const ledger::Ledger& ledger);

 private:
  std::vector<Leg> legs_;  // by wave
  std::vector<Leg> begun_;
  std::uint64_t plant_version_ = 0;
};

}  // namespace hollowmere::healing
