#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/tags.h"
#include "base/time.h"
#include "replica/types.h"

namespace hollowmere::controller {

// Repeated to the leader by a member that supports a higher feature version than the cluster uses.
struct FeatureOffer {
  std::uint32_t version = 0;
  TAGS(version = 1);
};

// Finds the feature version that every member supports. See ledger/features.h.
class FeatureOffers {
 public:
  explicit FeatureOffers(std::uint32_t members) : latest_(members) {}

  void add(replica::Member from, FeatureOffer offer, Micros now) { latest_[from] = {offer.version, now}; }

  // 0 unless all have made an offer of late.
  [[nodiscard]] std::uint32_t agreed(Micros now) const {
    std::uint32_t version = UINT32_MAX;
    for (const Heard& heard : latest_) version = std::min(version, now - heard.at < kValidFor ? heard.version : 0);
    return version;
  }

 private:
  // A member may go back to its older release, which offers nothing.
  static constexpr Micros kValidFor = 200 * kMillisecond;

  struct Heard {
    std::uint32_t version = 0;
    Micros at = 0;
  };

  std::vector<Heard> latest_;
};

}  // namespace hollowmere::controller
