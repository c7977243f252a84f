#pragma once

// What controllers say to each other outside the log. Any of it may be lost, repeated or late.

#include <variant>
#include <vector>

#include "base/tags.h"
#include "controller/log_entry.h"
#include "controller/request.h"
#include "delivery/messages.h"
#include "protocol/management.h"

namespace hollowmere::controller {

// To the leader of `term`, and to no later one.
struct Proposal {
  replica::Term term = 0;
  std::string batch;  // encoded, so that the leader can append it as it is
  TAGS(term = 1, batch = 2);
};

// An agent's latest pulse.
struct Report {
  std::vector<NodeIndex> nodes;  // those that it named, ascending
  std::uint64_t boot = 0;
  Micros heard_us = 0;  // in plant time
  protocol::Pulse pulse;
  TAGS(nodes = 1, boot = 2, heard_us = 3, pulse = 4);
};

// Sent to all, so that a new leader has the evidence already.
struct Census {
  Cluster::Member sender;
  bool serving = false;
  std::optional<Micros> plant_us;
  std::vector<Report> reports;
  Micros served_for_us = 0;  // by this controller or others, with no break but a quick election
  TAGS(sender = 1, serving = 2, plant_us = 3, reports = 4, served_for_us = 5);
};

// From the leader, to a controller whose Census does not reach it.
struct Unheard {
  replica::Term term = 0;
  TAGS(term = 1);
};

using Gossip = std::variant<Proposal, Census, delivery::Message, Unheard>;

struct Envelope {
  std::uint64_t epoch = 0;  // of the sender's ledger
  Gossip gossip;
  TAGS(epoch = 1, gossip = 2);
};

}  // namespace hollowmere::controller
