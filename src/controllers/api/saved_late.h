#pragma once

// Results that met their deadline although their frames had fallen behind their booking. They are no misses, but each
// shows a part that did not keep to what the plant or the spec declares.

#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "api/json.h"
#include "controller/request.h"

namespace hollowmere::api {

// The member "saved_late", with one entry for each hop on which they fell behind, unless there are none.
void add_saved_late(Object& out, const controller::Cluster& cluster, const Spec& spec, const Plant& plant);

// For each chain that has any, those with the most first.
std::vector<std::pair<std::string, std::int64_t>> saved_late_by_chain(const controller::Cluster& cluster);

}  // namespace hollowmere::api
