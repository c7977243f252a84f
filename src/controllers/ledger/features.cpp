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
  // An older controller skips what it does not know of a spec, and so would also find a condition met that is not.
  std::vector<SpecPtr> specs;
  for (const Step& step : decide.steps) {
    if (const Put* put = std::get_if<Put>(&step)) specs.push_back(put->spec);
    if (const auto wanted = std::visit([](const auto& change) { return change.if_spec; }, step))
      specs.push_back(*wanted);
  }
  for (const SpecPtr& spec : specs) {
    if (!has_graph_form(*spec) && std::ranges::none_of(spec->stages, has_list)) continue;
    return make_refusal(Reason::not_upgraded,
                        fmt::format("{} needs {}, which work once every controller and agent runs release 0.3.0",
                                    spec->id, has_graph_form(*spec) ? "graphs" : "batches"));
  }
  return nullptr;
}

}  // namespace hollowmere::ledger
