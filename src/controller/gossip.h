#pragma once

// What controllers say to each other outside the log. Any of it may be lost, repeated or late.

#include <variant>
#include <vector>

#include "base/tags.h"
#include "controller/log_entry.h"
#include "controller/request.h"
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

struct AskDelivery {
  std::uint64_t query = 0;
  bool newcomer = false;  // the asker also needs the records of processes that ended before it started
  TAGS(query = 1, newcomer = 2);
};

// Sent to all, so that a count that one controller has shown is known to the others when the agent dies.
struct AgentTallies {
  std::uint64_t boot = 0;
  protocol::Tallies tallies;
  std::vector<NodeIndex> nodes;  // those that it named
  TAGS(boot = 1, tallies = 2, nodes = 3);
};

// What is known of one agent process's sinks. All instants are plant time.
struct SinkRecord {
  // Cycles of one duty that were due after the process had stopped, and before another took over.
  struct Unseen {
    Revision generation = 0;
    std::string chain;
    std::uint64_t cycles = 0;
    TAGS(generation = 1, chain = 2, cycles = 3);
  };

  std::uint64_t boot = 0;
  std::vector<NodeIndex> nodes;
  Micros from_us = 0;
  Micros counted_us = 0;  // the time of `chains`
  std::shared_ptr<const std::vector<Delivery>> chains;
  Micros witnessed_us = 0;     // a link of it worked until then
  bool failed = false;         // by a verdict that came after `chains`
  bool closed = false;         // others have all its nodes, and `unseen` is final
  std::vector<Unseen> unseen;  // by generation
  TAGS(boot = 1, nodes = 2, from_us = 3, counted_us = 4, chains = 5, witnessed_us = 6, failed = 7, closed = 8,
       unseen = 9);
};

// What each controller keeps on its disk.
struct SavedNotes {
  std::uint64_t epoch = 0;
  std::vector<SinkRecord> records;
  TAGS(epoch = 1, records = 2);
};

// From the leader, to a controller whose Census does not reach it.
struct Unheard {
  replica::Term term = 0;
  TAGS(term = 1);
};

using Gossip = std::variant<Proposal, Census, AskDelivery, AgentTallies, SinkRecord, Unheard>;

struct Envelope {
  std::uint64_t epoch = 0;  // of the sender's ledger
  Gossip gossip;
  TAGS(epoch = 1, gossip = 2);
};

}  // namespace hollowmere::controller
