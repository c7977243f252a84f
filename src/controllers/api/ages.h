#pragma once

// How old the pictures behind a chain's results are, for chains whose sources say when they took them.

#include <span>
#include <string>
#include <vector>

#include "api/json.h"
#include "controller/request.h"

namespace hollowmere::api {

// The member "ages", unless none has been measured.
void add_ages(Object& out, const controller::Cluster& cluster, const Spec& spec, const Plant& plant);

// The sorted ids of those chains of which too many results are older than their deadline.
std::vector<std::string> too_old_among(std::span<const ChainPtr> chains, const controller::Cluster& cluster);

}  // namespace hollowmere::api
