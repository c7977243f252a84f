#pragma once

// Statuses and refusals, in words for people.

#include <boost/json/value.hpp>
#include <string>
#include <string_view>
#include <vector>

namespace hollowmere::cli {

// It drains, or was made for an earlier spec. One for a timed change is not old.
bool is_old_grant(const boost::json::value& grant);
// Such as "edge-1, edge-7": where a status's present grants compute, or those for its timed change.
std::string edge_nodes_of(const boost::json::value& status, bool upcoming = false);
// The nodes of a spec's "source" or "sink", or of a graph's several.
boost::json::array ends_of(const boost::json::value& spec, const std::string& end);
// Why a status needs attention, or nothing.
std::string note_on(const boost::json::value& status);
// Of an item of GET /v1/changes: its time, what it waits for, and why it has failed.
std::string note_on_change(const boost::json::value& change);
// The commands that end its trial.
std::string ways_to_end(const boost::json::value& change);

// Such as "node edge-1" or "link l7".
std::string part_name(const boost::json::value& object);

// What an error or a revoked status says beyond its message: what was short, by how much, and the best offer.
std::vector<std::string> refusal_details(const boost::json::value& refusal);
// Its message and those details, under the chain's id.
void print_refusal(std::string_view id, const boost::json::value& refusal);
// The other chains that were moved, or would be. Nothing if there are none.
void print_moved(const boost::json::array& ids, bool dry_run);

}  // namespace hollowmere::cli
