#include "converter/frozen/ledger/features.h"

#include <fmt/core.h>
#include <algorithm>

#include "converter/frozen/base/codec.h"
#include "converter/frozen/ledger/tables.h"
#include "converter/frozen/model/graph.h"

namespace frozen::ledger {

void require_support(std::uint32_t feature_version) {
  if (feature_version <= kSupportedFeatureVersion) return;
  throw DecodeError(
      fmt::format("the cluster uses feature version {}, and this release of Hollowmere supports up to {}; "
                  "install a newer one",
                  feature_version, kSupportedFeatureVersion));
}

}  // namespace frozen::ledger
