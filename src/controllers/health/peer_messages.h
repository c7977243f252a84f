#pragma once

// The heartbeats between controllers. Any of them may be lost, repeated or late.

#include <optional>
#include <variant>
#include <vector>

#include "health/evidence.h"
#include "health/plant_clock.h"
#include "health/status.h"
#include "protocol/management.h"
#include "protocol/relay_proof.h"

namespace hollowmere::health {

struct Ping {
  Micros local_us = 0;
  MemberStatus sender;
  std::vector<protocol::NodesRelayKey> relay_keys;  // of some agents that the sender no longer hears
  TAGS(local_us = 1, sender = 2, relay_keys = 60);
};

struct Pong {
  protocol::Clock clock;  // echoes the Ping
  TimeSource source = TimeSource::none;
  std::optional<replica::Index> leader_applied;  // only from a leader
  std::optional<Micros> resumed_ago_us;    // as PlantClock::resumed_at, since a follower may be the first to resume
  std::optional<Micros> by_wall_clock_us;  // plant time, from one that has restarted
  bool is_in_doubt = false;                // as PlantClock::is_in_doubt
  std::optional<Micros> reached_us;        // as PlantClock::reached, from one that has restarted
  TAGS(clock = 1, source = 2, leader_applied = 3, resumed_ago_us = 4, by_wall_clock_us = 5, is_in_doubt = 20,
       reached_us = 40);
};

// Which agents the sender has heard since its last such message. An agent tells its news to all controllers itself, so
// the receiver has nearly always had the word that an item repeats.
struct Heard {
  std::vector<Repeat> items;
  std::vector<protocol::RelayedReport> relayed;  // those that were new to the sender, and proven
  TAGS(items = 1, relayed = 2);
};

// The sender has not had the words that such items repeat.
struct AskWords {
  std::vector<NodeIndex> nodes;
  TAGS(nodes = 1);
};

// The answer: the latest heartbeats of those agents.
struct Words {
  struct Item {
    std::uint64_t boot = 0;
    protocol::Heartbeat heartbeat;
    TAGS(boot = 1, heartbeat = 2);
  };
  std::vector<Item> items;
  TAGS(items = 1);
};

using PeerMessage = std::variant<Ping, Pong, Words, Heard, AskWords>;

}  // namespace hollowmere::health
