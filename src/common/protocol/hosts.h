#pragma once

// What the hosts of one device say to each other, so that only one of them serves it (ends/host_pact.h).

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/tags.h"
#include "model/chain.h"

namespace hollowmere::protocol {

// Stands for a host that an agent's plant lacks.
inline constexpr NodeIndex kUnknownHost = UINT32_MAX;

// One way from a node of this agent to another host of one of its devices.
struct HostRoute {
  NodeIndex own = 0;
  NodeIndex far = 0;
  std::uint32_t own_ip = 0;  // both are 0 for the address that the far agent has advertised
  std::uint32_t far_ip = 0;
  TAGS(own = 1, far = 2, own_ip = 3, far_ip = 4);
};

// Of two lists of an end's stints, the one with the greater version holds. The ledger's time comes first, since
// revisions may fall when a backup is restored.
struct StintsVersion {
  Micros ledger_us = 0;
  Revision revision = 0;
  std::uint32_t inferences = 0;   // that hosts have added to the ledger's list
  std::uint64_t inferred_by = 0;  // the `boot` of the last to do so
  auto operator<=>(const StintsVersion&) const = default;
  TAGS(ledger_us = 1, revision = 2, inferences = 3, inferred_by = 4);
};

// How far a triggered chain's sink has been told of its parts (ends/part_words.h).
struct PartsTold {
  Micros series = 0;  // these three are as in the last manifest (frames/manifest.h)
  std::uint64_t count = 0;
  Micros ends_us = 0;
  Micros until_us = 0;  // the first instance that has yet to be looked at
  // In place of the first three: the sink has been told of no part from this instance on.
  std::optional<Micros> none_from_us;
  bool operator==(const PartsTold&) const = default;
  TAGS(series = 1, count = 2, ends_us = 3, until_us = 4, none_from_us = 5);
};

// The same for a chain with a period (ends/untold_cycles.h).
struct CyclesTold {
  Micros until_us = 0;       // the end of the last cycle that has been looked at
  std::uint32_t untold = 0;  // so many of the last have had no word
  bool operator==(const CyclesTold&) const = default;
  TAGS(until_us = 1, untold = 2);
};

// What a host knows of one source or sink.
struct EndNews {
  std::string chain;
  HostedEnd end;
  StintsVersion version;
  std::vector<Stint> stints;
  Micros served_us = 0;  // the last instance that the sender has served, or 0
  Micros served_cycle_from_us = 0;
  Micros served_cycle_until_us = 0;
  Micros backlog_until_us = 0;     // the sender's sink has yet to take results, which are good until then; or 0
  std::optional<PartsTold> parts;  // these two at the end of the sender's last stint
  std::optional<CyclesTold> cycles;
  TAGS(chain = 1, end = 2, version = 3, stints = 4, served_us = 5, served_cycle_from_us = 6, served_cycle_until_us = 7,
       backlog_until_us = 8, parts = 9, cycles = 10);
};

struct HostWord {
  NodeIndex from = 0;
  NodeIndex to = 0;
  std::uint64_t boot = 0;  // random for each process
  Micros began_us = 0;     // plant time; an earlier process may have served any of its stints until then
  Micros sent_local = 0;   // ascends, so it also numbers the words
  // Of the latest word that the sender has read from the receiver.
  std::uint64_t echo_boot = 0;
  Micros echo_local = 0;
  std::vector<EndNews> news;  // that the receiver has yet to echo
  bool is_complete = false;   // there is no more such news than fits in this word
  bool wants_answer = false;
  // As `echo_local`, but only of a word which showed that the receiver hears the sender. It may serve on the strength
  // of this.
  std::optional<Micros> promise_local;
  TAGS(from = 1, to = 2, boot = 3, began_us = 4, sent_local = 5, echo_boot = 6, echo_local = 7, news = 8,
       is_complete = 9, wants_answer = 10, promise_local = 11);
};

// A host that has no controller asks one, by way of a neighbour, whether it knows all hosts of some of its devices
// (agent/host_checks.h). The answer is the question with only those devices that another node may serve too.
struct HostCheck {
  NodeIndex asker = 0;
  NodeIndex neighbour = 0;
  std::uint64_t epoch = 0;  // these two are of the asker's last table
  Revision revision = 0;
  std::vector<NodeIndex> hosts;
  std::vector<NodeIndex> devices;
  bool is_answer = false;
  TAGS(asker = 1, neighbour = 2, epoch = 3, revision = 4, hosts = 5, devices = 6, is_answer = 7);
};

}  // namespace hollowmere::protocol
