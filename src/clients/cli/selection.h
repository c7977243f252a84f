#pragma once

// The option -l, and what a change needs so that it meets only the chain that it was meant for.

#include <optional>

#include "cli/remote.h"
#include "client/changes.h"
#include "format/selector.h"

namespace hollowmere::cli {

inline const Option kSelector{"-l,--selector", "Only chains with these labels, such as line=4,kind!=test"};

std::optional<format::Selector> selector_of(const Arguments& arguments);
bool picks(const format::Selector& selector, const boost::json::value& status);
// The statuses of the chains that -l picks. Throws InputError if it picks one by a slip.
boost::json::array fetch_selected(client::Client& client, const Arguments& arguments, Revision* as_of = nullptr);

// Keeps the changes whose spec or whose present chain -l picks, if it is given. With `prune`, the picked chains that no
// change names are retired. Throws if a spec would take over a chain that -l does not pick.
void select_changes(const Arguments& arguments, client::Client& client, const Plant& plant, bool prune,
                    client::Changes& changes);

// Makes the change stale as soon as its chain has another spec than in this status, which is null for no chain.
void pin(client::Change& change, const boost::json::value& status, const Plant& plant);

// The chain's timed change, for Change::if_next.
std::optional<client::Next> expected_next(const boost::json::value& status, const Plant& plant);

}  // namespace hollowmere::cli
