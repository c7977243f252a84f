#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "delivery/store.h"
#include "ledger/ledger.h"

namespace hollowmere::delivery {

// Whether the device can have lived in an agent with those nodes, which ascend. One with two cables may at either end.
bool can_live_in(const Plant& plant, NodeIndex device, std::span<const NodeIndex> nodes);

// An agent speaks only for its nodes, which ascend. This drops each row of its tally that it has not told before,
// unless that chain ends at a device on one of those nodes, or has done so since the agent's last tally.
void keep_own_rows(const ledger::Ledger& ledger, const Store& store, std::uint64_t boot,
                   std::span<const NodeIndex> nodes, std::vector<Delivery>& rows);

}  // namespace hollowmere::delivery
