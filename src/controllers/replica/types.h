#pragma once

// What a replica exchanges with its state machine and with its store.

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/tags.h"

namespace hollowmere::replica {

using Member = std::uint32_t;  // counts from 0
using Term = std::uint64_t;
using Index = std::uint64_t;
using Bytes = std::shared_ptr<const std::string>;

// Large things that take milliseconds to free.
using Garbage = std::vector<std::shared_ptr<const void>>;

// Every history begins with a snapshot at this place.
inline constexpr Index kGenesisIndex = 1;
inline constexpr Term kGenesisTerm = 1;

struct Entry {
  Index index = 0;
  Term term = 0;
  Bytes data;  // empty for an entry that the log made for its own needs
  PACKED_FIELDS;
};

// The state machine as of one entry.
struct Snapshot {
  Index index = 0;
  Term term = 0;
  Bytes data;
  PACKED_FIELDS;
};

// Gives a state's bytes a piece at a time, so that they are never in memory all at once.
using Sink = std::function<void(std::string_view piece)>;
using Source = std::shared_ptr<const std::function<void(const Sink&)>>;

inline Source source_of(Bytes state) {
  return std::make_shared<Source::element_type>([state = std::move(state)](const Sink& sink) { sink(*state); });
}

struct SnapshotWrite {
  Index index = 0;
  Term term = 0;
  Source state;
};

// What holds a member back though it runs.
enum class Ailment : std::uint8_t {
  none,
  starved,    // its host keeps taking the processor away
  slow_disk,  // a sync has taken a second
};

std::string_view name_of(Ailment ailment);

struct Role {
  Term term = 0;
  // A leader names itself only once it has handed out an entry of its own term, and a follower names it only while
  // each hears the other.
  std::optional<Member> leader;
  bool quarantined = true;  // while true, this member answers no client and no agent
  Ailment ailment = Ailment::none;
  bool stands_aside = false;  // it ails, and a majority does not
  bool operator==(const Role&) const = default;
};

// What the state machine is told, in order. An entry is committed, and follows the last entry or snapshot without a
// gap. A snapshot replaces the whole state. Each new term begins with an empty entry.
using Notice = std::variant<Entry, Snapshot, Role>;

// Which history a member belongs to. Members of different lineages never share an entry.
struct Lineage {
  std::uint64_t cluster = 0;  // random, and kept by a restore; 0 in a member that has yet to join
  std::uint64_t epoch = 0;    // grows with each restore or override
  std::uint64_t origin = 0;   // drawn by `seed`, to tell apart two histories that were given the same epoch
  bool operator==(const Lineage&) const = default;

  PACKED_FIELDS;
};

// What a member must remember apart from its entries.
struct HardState {
  Term term = 0;
  std::optional<Member> vote;
  bool founder = false;  // seeded with an override, and nobody has led since: a majority is enough to start
  bool damaged = false;  // it lost records that it may have confirmed, and has not caught up since
  bool operator==(const HardState&) const = default;

  PACKED_FIELDS;
};

// A data directory as it was loaded. Empty for a member that has yet to join.
struct Stored {
  Lineage lineage;
  HardState hard_state;
  Snapshot snapshot;           // index 0 and null data if there is none
  std::vector<Entry> entries;  // those after the snapshot; the last ones may never have been committed
  // Other clusters whose members are to join this lineage, since it was restored over one of their directories.
  std::vector<std::uint64_t> replaces;
  // If not 0, the directory is one of that many members, and this member has another number. Only its lineage is given.
  std::uint32_t other_members = 0;
  PACKED_FIELDS;
};

// One step of the log, to be made durable with a single sync.
struct LogWrite {
  std::optional<Lineage> join;  // first set aside whatever the directory holds, and begin this lineage
  HardState hard_state;
  std::vector<Entry> entries;  // consecutive; they replace all from the first one's index on
  Term previous_term = 0;      // of the entry before them
  Index covered = 0;           // a durable snapshot holds everything up to here
};

}  // namespace hollowmere::replica
