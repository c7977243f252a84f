#include "ledger/features.h"

#include <fmt/core.h>

#include "base/codec.h"

namespace hollowmere::ledger {

void require_support(std::uint32_t feature_version) {
  if (feature_version <= kSupportedFeatureVersion) return;
  throw DecodeError(
      fmt::format("the cluster uses feature version {}, and this release of Hollowmere supports up to {}; "
                  "install a newer one",
                  feature_version, kSupportedFeatureVersion));
}

}  // namespace hollowmere::ledger
