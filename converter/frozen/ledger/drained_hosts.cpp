#include "converter/frozen/ledger/drained_hosts.h"

#include <fmt/core.h>
#include <algorithm>

#include "converter/frozen/ledger/ledger.h"
#include "converter/frozen/model/graph.h"

namespace frozen::ledger {
namespace {

bool has_end(const Chain& chain, NodeIndex end) {
  const auto has = [&](const Spec& spec) { return std::ranges::count(ends_of(spec), end) > 0; };
  return (!chain.over() && has(*chain.spec)) || (chain.timed && chain.next().spec && has(**chain.next().spec));
}

RefusalPtr refusal_for(const Tables& tables, const Spec& spec, const Chain* present) {
  if (tables.closed_parts == 0 || !tables.has_rules_of(kRelease040)) return nullptr;
  const Plant& plant = *tables.plant;
  for (const NodeIndex end : ends_of(spec)) {
    if (!plant.has_part(node_part(end)) || plant.ports(end).size() < 2) continue;
    const PartIndex host = node_part(plant.home(end));
    if (tables.health[host].mode != Mode::draining || (present != nullptr && has_end(*present, end))) continue;
    Refusal refusal{.reason = Reason::path_unhealthy, .part = host};
    refusal.message =
        fmt::format("{} lives in the agent of {}, which is drained", plant.nodes()[end].id, plant.part_id(host));
    return std::make_shared<const Refusal>(std::move(refusal));
  }
  return nullptr;
}

}  // namespace

RefusalPtr drained_host_of(const Tables& tables, const Spec& spec) { return refusal_for(tables, spec, nullptr); }

RefusalPtr drained_host_of(const Ledger& ledger, const Decide& decide, const Step& step) {
  const Put* put = std::get_if<Put>(&step);
  if (put == nullptr || decide.undoes != 0 || ledger.tables().closed_parts == 0) return nullptr;
  return refusal_for(ledger.tables(), *put->spec, ledger.find(put->spec->id).get());
}

}  // namespace frozen::ledger
