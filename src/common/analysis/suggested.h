#pragma once

#include <absl/container/flat_hash_set.h>
#include <functional>
#include <span>
#include <vector>

#include "model/chain.h"

namespace hollowmere::analysis {

// Whether the chain need not survive the loss of that part, though there is a way around it.
using IsExcused = std::function<bool(PartIndex)>;

// The grants and fallbacks that a client sent with a spec, ready to be booked, if they are all that the spec asks for.
// Otherwise none. Nothing that the client says of them is trusted.
std::vector<GrantPtr> accept_suggested(const Plant& plant, const Spec& spec, const std::vector<GrantPtr>& grants,
                                       const IsExcused& is_excused = nullptr);

// A timed change has grants of its own even where the chain's would do. Copies of those share every slot, so they need
// no room. Empty unless its upcoming or its present grants, without the closed ones, prove the spec.
std::vector<GrantPtr> copy_own_grants(const Plant& plant, const Spec& spec, const Chain& chain,
                                      const absl::flat_hash_set<GrantId>& closed);

// Copies for this spec, of grants that were made at another time or for another id. Empty unless they are all it asks
// for, apart from the ends that a graph does without already.
std::vector<GrantPtr> copy_grants(const Plant& plant, const Spec& spec, const std::vector<GrantPtr>& grants,
                                  std::span<const NodeIndex> may_lack = {}, const IsExcused& is_excused = nullptr);

}  // namespace hollowmere::analysis
