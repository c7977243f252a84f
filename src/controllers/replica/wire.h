#pragma once

// What members say to each other. A message is the format version, a Header and a Body, in the form of base/codec.h.

#include <cstdint>
#include <optional>
#include <string_view>
#include <variant>
#include <vector>

#include "base/tags.h"
#include "replica/types.h"

namespace hollowmere::replica {

inline constexpr std::uint32_t kWireVersion = 4;

// Names one life of a member, from a start to the next. Never 0.
using Boot = std::uint64_t;

// How far a member's word can be taken.
struct RecoveryStatus {
  bool quarantined = true;
  bool damaged = false;
  TAGS(quarantined = 1, damaged = 2);
};

struct Header {
  Lineage lineage;
  std::uint32_t members = 0;
  Member from = 0;
  Boot from_boot = 0;
  Boot to_boot = 0;  // the only boot that may read the body; 0 if the sender has not heard the receiver of late
  Term term = 0;     // durable at the sender
  std::optional<Member> leader;
  RecoveryStatus recovery;
  bool ails = false;                    // or nearly
  std::vector<std::uint64_t> replaces;  // see Stored
  bool is_stuck = false;                // in a write, so it confirms nothing
  TAGS(lineage = 1, members = 2, from = 3, from_boot = 4, to_boot = 5, term = 6, leader = 7, recovery = 8, ails = 9,
       replaces = 10, is_stuck = 11);
};

// Just the header. Every member sends something to every other each heartbeat.
struct Heartbeat {};

struct VoteRequest {
  bool pre_vote = false;  // asks about the next term and binds nobody
  Term term = 0;
  Index last_index = 0;
  Term last_term = 0;
  TAGS(pre_vote = 1, term = 2, last_index = 3, last_term = 4);
};

// A vote in favour. One against is not sent.
struct Vote {
  bool pre_vote = false;
  Term term = 0;
  RecoveryStatus recovery;  // when it was cast
  TAGS(pre_vote = 1, term = 2, recovery = 3);
};

struct Append {
  std::uint32_t round = 0;  // lets the leader ignore complaints from before it last went back
  Index previous_index = 0;
  Term previous_term = 0;
  Index commit = 0;
  Index barrier = 0;       // if not 0, the entry whose commit ends the receiver's quarantine
  bool heartbeat = false;  // answer even if there is nothing new to say
  std::vector<Entry> entries;
  TAGS(round = 1, previous_index = 2, previous_term = 3, commit = 4, barrier = 5, heartbeat = 6, entries = 7);
};

// The sender's disk holds the leader's log up to here. The leader of three members says so too.
struct AppendAck {
  Index index = 0;
  TAGS(index = 1);
};

// An Append did not fit. Names the last entry of the sender that may match.
struct AppendReject {
  std::uint32_t round = 0;
  Index index = 0;
  Term term = 0;
  TAGS(round = 1, index = 2, term = 3);
};

// A snapshot, or an entry too large for one message.
struct Transfer {
  bool snapshot = false;
  Index index = 0;
  Term term = 0;
  Term previous_term = 0;  // of an entry
  std::uint64_t size = 0;
  bool operator==(const Transfer&) const = default;

  TAGS(snapshot = 1, index = 2, term = 3, previous_term = 4, size = 5);
};

struct Chunk {
  std::uint32_t round = 0;
  Transfer transfer;
  std::uint64_t offset = 0;
  std::string_view bytes;  // empty to ask how far the transfer has come
  TAGS(round = 1, transfer = 2, offset = 3, bytes = 4);
};

struct ChunkAck {
  std::uint32_t round = 0;
  std::uint64_t bytes = 0;  // of the transfer, from its start
  bool gap = false;         // a chunk before this one is missing
  TAGS(round = 1, bytes = 2, gap = 3);
};

using Body = std::variant<Heartbeat, VoteRequest, Vote, Append, AppendAck, AppendReject, Chunk, ChunkAck>;

}  // namespace hollowmere::replica
