#include "ledger/features.h"

#include <fmt/core.h>
#include <algorithm>

#include "base/codec.h"
#include "ledger/tables.h"
#include "model/graph.h"

namespace hollowmere::ledger {

void require_support(std::uint32_t feature_version) {
  if (feature_version <= kSupportedFeatureVersion) return;
  throw DecodeError(
      fmt::format("the cluster uses feature version {}, and this release of Hollowmere supports up to {}; "
                  "install a newer one",
                  feature_version, kSupportedFeatureVersion));
}

RefusalPtr premature(const Tables& tables, const Decide& decide) {
  if (tables.has_rules_of(kRelease030)) return nullptr;
  const auto has_list = [](const Stage& stage) {
    return !stage.batch_us.empty() ||
           std::ranges::any_of(stage.wcet_us_on, [](const auto& on) { return !on.batch_us.empty(); });
  };
  for (const Step& step : decide.steps) {
    const Put* put = std::get_if<Put>(&step);
    if (put == nullptr || !(has_graph_form(*put->spec) || std::ranges::any_of(put->spec->stages, has_list))) continue;
    return make_refusal(Reason::not_upgraded,
                        fmt::format("{} needs {}, which work once every controller and agent runs release 0.3.0",
                                    put->spec->id, has_graph_form(*put->spec) ? "graphs" : "batches"));
  }
  return nullptr;
}

}  // namespace hollowmere::ledger
