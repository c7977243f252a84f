#pragma once

// Finds running chains that can be moved, with no lost cycle, so that a request fits.

#include "admission/holders.h"
#include "admission/plan_request.h"

namespace hollowmere::admission {

// How many plans the search may make for one put.
inline constexpr std::int64_t kPlansToMakeRoom = 400;

// The moves for one put take at most so many turns, one after the other.
inline constexpr std::uint32_t kMostWaves = 6;

// Whether the refusal could be due to other chains.
bool lacks_room(const Refusal& refusal);
// Whether a planned request has a refusal, and would be worth making room for.
bool lacks_room(const Request& request);

// For a planned request that still lacks room: takes up its nomination at the next wave. False if there is none.
bool resume(Request& request);

// Goes on where plan_request has left a request that lacks room. The puts that it makes room for get grants in place of
// their refusals, and the Decide gets the moves. Unless it is a dry run, that is all of them or none, as the result
// says. The planner must mirror the holders' tables, and is left as it was.
bool make_room(planner::Planner& planner, const Holders& holders, Request& request, job_pool::Progress& progress,
               std::int64_t plans = kPlansToMakeRoom);

// As plan_request, but a request that lacks room then gets it if it asks for that, or else advice.
std::vector<GrantPtr> plan_among_chains(planner::Planner& planner, const ledger::Tables& tables, Request& request,
                                        job_pool::Progress& progress);

}  // namespace hollowmere::admission
