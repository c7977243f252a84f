#pragma once

// An agent speaks only for its own nodes. These take all else out of its messages, before any other part reads them.
// A change of the plant can make an honest word another's, so none of it is held against the agent.

#include <span>

#include "protocol/management.h"

namespace hollowmere::feed {

// `hosted` has the agent's nodes and the devices that live in it, ascending.
void keep_own_word(protocol::Heartbeat& heartbeat, std::span<const NodeIndex> hosted);
void keep_own_word(protocol::Timings& timings, const Plant& plant, std::span<const NodeIndex> hosted);
void keep_own_word(protocol::Misses& misses, const Plant& plant, std::span<const NodeIndex> hosted);

}  // namespace hollowmere::feed
