#pragma once

// The cluster's health, as /v1/cluster, /metrics and the live page all tell it.

#include <array>
#include <string_view>
#include <utility>

#include "api/call.h"
#include "api/census.h"
#include "api/json.h"

namespace hollowmere::api {

// The states that are counted; the retired are not.
inline constexpr std::array kListedStates{State::admitted, State::running, State::displaced, State::revoked};

// Empty while this controller has no ledger.
Census census_of(const controller::Reply& reply, const Context& context);

// This controller can answer reads and decide.
bool is_serving(const controller::Cluster& cluster);

struct NamedCounter {
  std::string_view name;
  std::uint64_t controller::Counters::*value;
  std::string_view meaning;
};
std::span<const NamedCounter> named_counters();

// All that a ReadCluster's reply tells, but the lists that grow with the plant.
void add_cluster_summary(Object& out, const controller::Reply& reply, const Context& context);

}  // namespace hollowmere::api
