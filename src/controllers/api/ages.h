#pragma once

// How old the pictures behind a chain's results are, for chains whose sources say when they took them.

#include "api/census.h"
#include "api/json.h"
#include "controller/request.h"

namespace hollowmere::api {

// The member "ages", unless none has been measured.
void add_ages(Object& out, const controller::Cluster& cluster, const Spec& spec, const Plant& plant);

// Lists the chains of which too many results are older than their deadline, and those whose sources have pushed frames
// beyond their rate.
void note_ages(Census& census, const controller::Cluster& cluster);

}  // namespace hollowmere::api
