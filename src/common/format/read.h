#pragma once

// Turns what users write into the model. Everything here throws InputError, naming the field and the cause.
// document.h has parse_json and load_document, which give the values that these functions take.

#include <boost/json/value.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "format/document.h"
#include "format/fields.h"
#include "model/chain.h"
#include "model/machine.h"
#include "model/scenario.h"

namespace hollowmere::format {

Layout read_layout(const boost::json::value& value);
// `id` is the one from a request's path: the spec may leave its own out, but may not differ from it.
Spec read_spec(const boost::json::value& value, const Plant& plant, std::string_view id = {});
// A status as write_status gives it. Only its id, state and spec are required.
Chain read_status(const boost::json::value& value, const Plant& plant);

// The same for a part of a larger document, so that an error gives the whole path.
Layout read_layout(const Field& field);
// A spec that was `admitted` earlier may allow nodes that have been removed since, or are now of another kind.
Spec read_spec(const Field& object, const Plant& plant, std::string_view id = {}, bool admitted = false);
Chain read_status(const Field& field, const Plant& plant);
// Of a status's grants that are neither old nor draining: the first, its standby or second copy, and the fallbacks.
// They are not proven.
std::vector<GrantPtr> read_grants(const Fields& status, const Plant& plant, const SpecPtr& spec);
Event read_event(const Field& field, const Plant& plant);
NodeIndex read_node(const Field& field, const Plant& plant);
LinkIndex read_link(const Field& field, const Plant& plant);
std::vector<std::string> read_labels(const Field& field);

// One event a line, or one list of them. Errors name the line, but not the file, whose name only tells its format.
std::vector<Event> parse_scenario(std::string_view text, const Plant& plant, std::string_view path = {});
// Given `unreadable`, a status that does not fit the plant is noted there and left out, instead of ending the read.
// A chain that is over and holds nothing is always left out if it does not fit: its nodes may have been removed since.
// `machines` gets those of a cluster's agents.
std::vector<ChainPtr> parse_ledger(std::string_view text, const Plant& plant,
                                   std::vector<std::string>* unreadable = nullptr, Machines* machines = nullptr);

// These name the file, and the line where there is one.
// `remarks` gets a line for each sheet that has columns of the user's own.
PlantPtr load_plant(const std::string& path, std::vector<std::string>* remarks = nullptr);
std::vector<Event> load_scenario(const std::string& path, const Plant& plant);
std::vector<ChainPtr> load_ledger(const std::string& path, const Plant& plant,
                                  std::vector<std::string>* unreadable = nullptr, Machines* machines = nullptr);

// floor(mbps * slot_us / 8 * reservable), taking both factors as the decimals that they are written as.
// Both are at least 0; mbps is at most 1e9 and reservable at most 1.
std::int64_t slot_bytes(double mbps, double reservable, std::int32_t slot_us);

}  // namespace hollowmere::format
