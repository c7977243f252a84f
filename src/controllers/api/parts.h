#pragma once

// Nodes and links, as requests name them and answers show them.

#include <absl/container/flat_hash_map.h>
#include <string_view>
#include <vector>

#include "api/json.h"
#include "ledger/tables.h"

namespace hollowmere::api {

// These throw an InputError for `field` if the plant has no such thing.
PartIndex named_node(const Plant& plant, std::string_view id, std::string_view field);
PartIndex named_link(const Plant& plant, std::string_view id, std::string_view field);
std::vector<PartIndex> named_zone(const Plant& plant, std::string_view zone, std::string_view field);

// A link between two zones is in both.
template <class Visit>
void for_each_zone_of(const Plant& plant, PartIndex part, Visit visit) {
  const std::uint32_t index = index_of_part(part);
  if (!is_link_part(part)) return visit(plant.nodes()[index].zone);
  const std::string& one = plant.nodes()[plant.links()[index].a].zone;
  const std::string& other = plant.nodes()[plant.links()[index].b].zone;
  visit(one);
  if (other != one) visit(other);
}

// How people search: anywhere in the name, with no regard to the case of A to Z.
bool has_in_name(std::string_view name, std::string_view wanted);

class PartSet {
 public:
  PartSet(const Plant& plant, const std::vector<PartIndex>& parts);

  [[nodiscard]] bool has(PartIndex part) const { return marked_[part]; }
  // Whether any grant of the chain uses one of the parts.
  [[nodiscard]] bool carries(const Plant& plant, const Chain& chain) const;

 private:
  std::vector<bool> marked_;
};

// The parts that are not healthy, or not open.
std::vector<PartIndex> parts_of_note(const ledger::Tables& tables);
std::vector<PartIndex> draining_parts(const ledger::Tables& tables);

// Adds "node" or "link", and the part's health.
void add_part(Object& out, const ledger::Tables& tables, PartIndex part);

// Adds "node", or "link", "from" and "to".
void add_resource(Object& out, const Plant& plant, ResourceIndex resource);

// The chains with a grant on each of the parts, sorted by id.
absl::flat_hash_map<PartIndex, std::vector<ChainPtr>> chains_by_part(const ledger::Tables& tables,
                                                                     const std::vector<PartIndex>& parts);

// Visits the ledger's chains, in no order.
template <class Visit>
void for_each_chain(const ledger::Tables& tables, Visit visit) {
  tables.chains.for_each([&](const ChainPtr& chain) {
    if (chain) visit(*chain);
  });
}

}  // namespace hollowmere::api
