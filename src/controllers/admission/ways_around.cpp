#include "admission/ways_around.h"

#include <absl/container/btree_map.h>
#include <algorithm>
#include <tuple>

#include "analysis/survival.h"
#include "model/protection.h"
#include "model/remnant.h"

namespace hollowmere::admission {
namespace {

// Each question walks the plant, so chains that must get the same answer share it.
class Ways {
 public:
  explicit Ways(const Plant& plant) : plant_(plant) {}

  // As the planner has it, a graph has a way around if each of its paths has.
  bool exist(const Spec& spec, PartIndex part) {
    if (!is_line(spec))
      return std::ranges::all_of(lines_of(spec), [&](const Line& line) { return exist_for_path(line.spec, part); });
    return exist_for_path(spec, part);
  }

 private:
  bool exist_for_path(const Spec& spec, PartIndex part) {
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

  using Key = std::tuple<PartIndex, std::vector<NodeIndex>,
                         std::vector<std::pair<std::vector<std::string>, std::vector<NodeIndex>>>>;

  const Plant& plant_;
  absl::btree_map<Key, bool> known_;
};

}  // namespace

std::vector<ledger::SetPlant::WaysAround> changed_ways_around(const ledger::Tables& tables, const Plant& next) {
  std::vector<ledger::SetPlant::WaysAround> changed;
  Ways ways(next);
  tables.chains.for_each([&](const ChainPtr& chain) {
    if (!chain || chain->over() || chain->grants.empty() || chain->spec->protection == Protection::none) return;
    const Holding& best = chain->grants.front();
    std::vector<PartIndex> parts;
    std::ranges::copy_if(best.grant->unavoidable, std::back_inserter(parts), [&](PartIndex part) {
      return is_named_by(chain->spec->protection, next, part) && ways.exist(*chain->spec, part);
    });
    if (parts != best.avoidable) changed.push_back({chain->id(), std::move(parts)});
  });
  return changed;
}

}  // namespace hollowmere::admission
