#include "converter/frozen/ledger/ways_around.h"

#include <algorithm>
#include <iterator>

#include "converter/frozen/analysis/service.h"
#include "converter/frozen/analysis/survival.h"
#include "converter/frozen/model/graph.h"
#include "converter/frozen/model/protection.h"

namespace frozen::ledger {

bool Ways::exist(const Spec& spec, PartIndex part) {
  if (!is_line(spec)) return analysis::has_way_around(plant_, spec, part);
  Key key{part, {}, {}};
  for (const NodeIndex end : {spec.source, spec.sink}) {
    const auto ports = plant_.ports(end);
    const bool has_one_link = ports.size() == 1;
    if (part == node_part(end) || (has_one_link && part == link_part(ports[0].link))) return false;
    std::get<1>(key).push_back(has_one_link ? ports[0].to : end);
  }
  for (const Stage& stage : spec.stages) std::get<2>(key).emplace_back(stage.needs, stage.on);
  const auto [known, is_new] = known_.try_emplace(std::move(key));
  if (is_new) known->second = analysis::has_way_around(plant_, spec, part);
  return known->second;
}

bool Ways::is_too_close(const Chain& chain, const Holding& standby) {
  const auto twin = std::ranges::find(chain.grants, standby.twin, &Holding::id);
  if (!standby.spec->standby || twin == chain.grants.end() || twin->phase == Phase::draining) return false;
  return are_too_close(*standby.spec, *standby.grant, *twin->grant);
}

bool Ways::are_too_close(const Spec& spec, const Grant& standby, const Grant& twin) {
  return !analysis::has_own_edge_nodes(standby, twin) ||
         any_part(plant_, standby, [&](PartIndex part) { return uses(plant_, twin, part) && exist(spec, part); });
}

std::vector<SetPlant::WaysAround> Ways::changes_for(const Chain& chain) {
  std::vector<SetPlant::WaysAround> changes;
  for (const Holding& holding : chain.grants) {
    const Spec& spec = *holding.spec;
    if (!asks_for_protection(spec) || holding.grant->is_fallback() || holding.phase == Phase::draining) continue;
    std::vector<PartIndex> parts;
    std::ranges::copy_if(holding.grant->unavoidable, std::back_inserter(parts), [&](PartIndex part) {
      return is_named_by(spec.protection, plant_, part) && exist(spec, part);
    });
    const bool too_close = holding.flaw != Flaw::unfit && is_too_close(chain, holding);
    if (parts != holding.avoidable || too_close != (holding.flaw == Flaw::too_close))
      changes.push_back({chain.id(), std::move(parts), holding.id, too_close});
  }
  return changes;
}

void mark_ways(Chain& chain, const SetPlant::WaysAround& ways) {
  const auto holding = std::ranges::find(chain.grants, ways.grant, &Holding::id);
  if (holding == chain.grants.end()) return;
  holding->avoidable = ways.parts;
  if (holding->flaw != Flaw::unfit) holding->flaw = ways.is_too_close ? Flaw::too_close : Flaw::none;
}

}  // namespace frozen::ledger
