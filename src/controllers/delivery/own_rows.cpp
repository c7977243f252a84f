#include "delivery/own_rows.h"

#include <absl/container/flat_hash_set.h>
#include <algorithm>
#include <optional>

#include "model/graph.h"

namespace hollowmere::delivery {

bool can_live_in(const Plant& plant, NodeIndex device, std::span<const NodeIndex> nodes) {
  const auto is_here = [&](NodeIndex node) { return std::ranges::binary_search(nodes, node); };
  return device < plant.nodes().size() &&
         (is_here(device) || std::ranges::any_of(plant.ports(device), is_here, &Plant::Port::to) ||
          std::ranges::any_of(plant.nodes()[device].hosts, is_here));
}

void keep_own_rows(const ledger::Ledger& ledger, const Store& store, std::uint64_t boot,
                   std::span<const NodeIndex> nodes, std::vector<Delivery>& rows) {
  const auto is_own = [&](NodeIndex sink) { return can_live_in(ledger.plant(), sink, nodes); };
  const auto ends_here = [&](const SpecPtr& spec) { return std::ranges::any_of(sinks_of(*spec), is_own, &Sink::node); };
  std::optional<absl::flat_hash_set<std::string_view>> ended;
  const auto has_ended_here = [&](std::string_view id) {
    if (!ended) {
      ended.emplace();
      ledger.tables().for_each_ended(store.informed_until(boot), [&](const ledger::EndedDuty& one) {
        if (std::ranges::any_of(duties_of(one.duty), is_own, &Duty::sink)) ended->insert(one.chain);
      });
    }
    return ended->contains(id);
  };
  const auto find_spec = [&](std::string_view id) {
    const ChainPtr chain = ledger.find(id);
    return chain ? chain->spec : nullptr;
  };
  std::erase_if(rows, [&](const Delivery& row) {
    if (store.has_row(boot, row)) return false;
    if (!row.sink || !is_own(*row.sink)) return true;
    const std::string_view id = chain_of(row, find_spec);
    const ChainPtr chain = ledger.find(id);
    if (chain && (std::ranges::any_of(chain->all_versions(), ends_here, &Version::spec) ||
                  std::ranges::any_of(chain->grants, ends_here, &Holding::spec)))
      return false;
    return !has_ended_here(id);
  });
}

}  // namespace hollowmere::delivery
