#pragma once

// Controllers and agents, as the cluster's status shows them.

#include <cstddef>
#include <optional>
#include <string>
#include <vector>

#include "base/tags.h"
#include "model/chain.h"
#include "replica/types.h"

namespace hollowmere::health {

// A controller's word on the tokens that a restore has suspended (controller/restored_access.h).
struct Vouching {
  std::uint64_t epoch = 0;
  std::vector<std::uint64_t> tokens;  // the keys of those that were in force in its former ledger, ascending
  TAGS(epoch = 1, tokens = 2);
};

struct MemberStatus {
  bool heard = false;
  bool quarantined = true;
  replica::Index applied = 0;
  Revision revision = 0;
  std::size_t agents = 0;  // that subscribe to it
  bool lags = false;
  replica::Ailment ailment = replica::Ailment::none;
  std::vector<std::string> second_agents;  // that it has rejected of late, each as a node and an address
  std::optional<Micros> wall_lead_us;      // as in WallClocks
  std::string failed_check;                // the last that it has contained, if that was of late
  std::optional<Vouching> vouching;
  std::string refused_credentials;  // why it goes on with earlier tokens or certificates than its files have
  TAGS(heard = 1, quarantined = 2, applied = 3, revision = 4, agents = 5, lags = 6, ailment = 7, second_agents = 8,
       wall_lead_us = 30, failed_check = 40, vouching = 41, refused_credentials = 42);
};

struct AgentStatus {
  NodeIndex first_node = 0;  // of its switches and edge nodes
  std::size_t nodes = 0;
  std::optional<replica::Member> controller;  // that it subscribes to
};

}  // namespace hollowmere::health
