#pragma once

#include <absl/container/flat_hash_map.h>
#include <span>
#include <vector>

#include "ledger/tables.h"

namespace hollowmere::admission {

// The chains that hold each resource. Making one reads every chain, so it does not belong on the controller's thread.
class Holders {
 public:
  // The tables must outlive this.
  explicit Holders(const ledger::Tables& tables);

  [[nodiscard]] const ledger::Tables& tables() const { return tables_; }
  [[nodiscard]] std::span<const Chain* const> in_any_order(ResourceIndex resource) const {
    return by_resource_[resource];
  }
  // Those that take the most of it come first.
  [[nodiscard]] std::vector<const Chain*> of(ResourceIndex resource) const;
  // Null if no chain with that key holds anything.
  [[nodiscard]] const Chain* find(ChainKey key) const;
  // The resources that are held and that the spec could use, those nearest to its way first.
  [[nodiscard]] std::vector<ResourceIndex> near(const Spec& spec) const;

 private:
  const ledger::Tables& tables_;
  std::vector<std::vector<const Chain*>> by_resource_;
  std::vector<double> rates_;  // as rate_on, of all chains together
};

// The bytes, or the slots of one lane, that a chain's grants take of a resource in a microsecond.
double rate_on(const Chain& chain, ResourceIndex resource);

// The resource that the planner found short, if it names one.
std::optional<ResourceIndex> resource_at_fault(const Refusal& refusal);

}  // namespace hollowmere::admission
