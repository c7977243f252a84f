#pragma once

// What controllers say to each other about delivery counts. Any of it may be lost, repeated or late.

#include <cstdint>
#include <optional>
#include <variant>
#include <vector>

#include "delivery/record.h"
#include "model/chain.h"

namespace hollowmere::delivery {

struct Digest {
  std::uint64_t boot = 0;
  std::uint64_t checksum = 0;
  auto operator<=>(const Digest&) const = default;
  TAGS(boot = 1, checksum = 2);
};

// When a question is repeated: the nodes whose agents have yet to answer, ascending.
using Awaited = std::optional<std::vector<NodeIndex>>;

// Asks for the records that differ from the sender's.
struct Pull {
  std::uint64_t query = 0;
  std::vector<Digest> digests;  // ascending
  bool ask_agents = false;      // a client is waiting
  Revision revision = 0;        // the sender's, which was still the latest at `time_us`
  Micros time_us = 0;
  Awaited awaited;
  TAGS(query = 1, digests = 2, ask_agents = 3, revision = 4, time_us = 5, awaited = 6);
};

struct Pulled {
  std::uint64_t query = 0;
  std::vector<SinkRecord> records;
  std::vector<Digest> digests;  // of all that the sender has, if a client is waiting
  TAGS(query = 1, records = 2, digests = 3);
};

// What a client is about to be shown, and the receiver may lack.
struct Push {
  std::uint64_t query = 0;
  std::vector<SinkRecord> records;
  bool to_disk = false;
  TAGS(query = 1, records = 2, to_disk = 3);
};

struct Pushed {
  std::uint64_t query = 0;
  TAGS(query = 1);
};

// An agent's answer, passed on to all.
struct Tally {
  std::uint64_t query = 0;
  SinkRecord record;
  double traffic = 1;
  TAGS(query = 1, record = 2, traffic = 3);
};

using Message = std::variant<Pull, Pulled, Push, Pushed, Tally>;

}  // namespace hollowmere::delivery
