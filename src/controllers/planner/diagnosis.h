#pragma once

#include "planner/grant_search.h"
#include "planner/planner.h"

namespace hollowmere::planner {

// How much of a refusal its caller will read.
enum class Detail : std::uint8_t { none, full };

// No longer deadline can be asked for.
inline constexpr Micros kLongestOfferUs = 100 * kSecond;

// Works out why a search that saw the plant as it is found nothing, by searching it again as if it were empty, and as
// if it were healthy too. Its best_deadline_us is only a guess, for the caller to confirm.
Refusal diagnose(GrantSearch& search, const Spec& spec, const SearchResult& failure, Detail detail);

Refusal refuse_at_agent(GrantSearch& search, const AgentOverload& overload, bool empty);
// Nothing unless this request has noted why that port had no room.
std::optional<Refusal> refuse_at_port(GrantSearch& search, const Shortage& shortage, bool empty);

}  // namespace hollowmere::planner
