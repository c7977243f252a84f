#pragma once

// The ledger, as agents are told of it.

#include <absl/container/inlined_vector.h>
#include <span>
#include <string>
#include <vector>

#include "ledger/ledger.h"
#include "protocol/management.h"

namespace hollowmere::feed {

// The nodes named, and the devices that live with them. A hosted device is not among them, since it has no one agent.
std::vector<NodeIndex> hosted_by(const Plant& plant, const std::vector<NodeIndex>& named);

protocol::Slice slice_for(const ledger::Tables& tables, std::span<const NodeIndex> hosted);
// Of those of the nodes that are at the end of any way.
std::vector<protocol::Contact> contacts_of(const ledger::Tables& tables, std::span<const NodeIndex> nodes);

// The nodes at which it starts, each once.
absl::InlinedVector<NodeIndex, 4> starts_of(const Plant& plant, const Grant& grant);
// The nodes whose agents start it.
absl::InlinedVector<NodeIndex, 4> starting_hosts_of(const Plant& plant, const Grant& grant);
// The node whose agent reports on that entry of the grant's checklist. None if there is no such entry.
std::optional<NodeIndex> reporter_of(const Plant& plant, const Holding& holding, Check check);
// The node of each place (protocol/places.h). Of a line, that is the node before each hop, and then the sink.
std::vector<NodeIndex> path_of(const Plant& plant, const Grant& grant);
// The nodes whose agents get the grant: its path, and the real sinks that it is without, which hear of each frame too.
// It may name passive switches and hosted devices, which have no agent.
std::vector<NodeIndex> audience_of(const Plant& plant, const Holding& holding);
// None once it is over and its grants have gone, so that agents can forget it.
const std::vector<Stint>& stints_for(const Chain& chain);
// It has stints, a part has stopped it, and it has no new place yet.
bool awaits_repair(const Chain& chain);
// The nodes whose agents get the stints: all hosts of their devices.
std::vector<NodeIndex> audience_of(const Plant& plant, std::span<const Stint> stints);

protocol::Update update_for(const Plant& plant, const Chain& chain, const Holding& holding);
protocol::Install install_for(const Plant& plant, const Chain& chain, const Holding& holding);
// Whether the grant must be installed again for what it says about states. A keeper follows whichever grant was
// installed last, so none may lag behind.
bool has_news_of_states(const Chain& before, const Holding& was, const Chain& after, const Holding& holding);
// For the agents of the chain's unconfirmed sources.
protocol::AskConfirm ask_confirm_for(const Chain& chain);

}  // namespace hollowmere::feed
