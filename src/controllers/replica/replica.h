#pragma once

// One member of the replicated log. It knows nothing of what the entries mean, and does no I/O: it takes messages,
// finished writes and the time, and returns what to store, send and apply.

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "replica/types.h"

namespace hollowmere::replica {

// No message between members is longer: large entries and snapshots travel in chunks.
inline constexpr std::size_t kMaxMessageBytes = 1 << 20;

struct Options {
  Member self = 0;
  std::uint32_t members = 1;  // 1, 3 or 5
  Micros heartbeat = 20 * kMillisecond;
  Micros election_timeout = 180 * kMillisecond;  // the least silence after which a leader is given up
  std::size_t chunk_bytes = 256 << 10;
  std::size_t window_bytes = 4 << 20;  // sent to one peer and not yet confirmed; a larger entry goes alone
  std::size_t trail_entries = 20'000;  // kept in memory behind a snapshot, for followers that lag
  std::size_t trail_bytes = 32 << 20;
  std::size_t catch_up_bytes = 256 << 20;  // more, while a follower needs them
};

// The transport may lose, repeat or reorder messages, though each costs time. It must not change one.
struct Outgoing {
  Member to = 0;
  Bytes bytes;
  bool bulk = false;  // part of a snapshot, which may take a connection of its own
};

struct Output {
  std::vector<Outgoing> messages;
  // Between the leader and its followers, for another connection than the log's. On a full network that one can stand
  // still for longer than a follower waits, while TCP sends its lost packets again.
  std::vector<Outgoing> spare_heartbeats;
  std::vector<Notice> notices;
  // At most one write of each kind is under way. The two kinds may overlap, so give each its own thread.
  std::optional<LogWrite> log_write;            // for Store::write, and then Replica::log_written
  std::optional<SnapshotWrite> snapshot_write;  // for Store::save, and then Replica::snapshot_written
  bool snapshot_read = false;        // a follower needs it: Store::read_snapshot, and then Replica::snapshot_read
  Garbage garbage;                   // for another thread to free
  std::vector<std::string> remarks;  // rare events, as sentences for the operator's log
};

struct Status {
  Lineage lineage;
  Role role;
  Index last_index = 0;
  Index commit_index = 0;
  Index snapshot_index = 0;
  std::string waiting_for;  // while quarantined: why, as a sentence
  std::uint64_t snapshots_installed = 0;
};

class Core;

// For one thread. Give it every input that is ready, in any order, and then call flush: the inputs of one round share
// a write and a message to each peer. Call flush also when the deadline comes.
class Replica {
 public:
  // The seed must differ at every boot: it also tells this boot's messages from those of earlier ones.
  Replica(const Options& options, Stored stored, std::uint64_t seed, Micros now);
  ~Replica();
  Replica(const Replica&) = delete;
  Replica& operator=(const Replica&) = delete;

  // A message names its sender. One that is malformed, or of another format or cluster, is dropped with a remark.
  void receive(std::string_view message, Micros now);
  void log_written(Micros now);
  void snapshot_written(Micros now);
  void snapshot_read(Snapshot snapshot, Micros now);

  // Dropped unless this member leads in exactly that term. The data is not empty.
  void submit(Term term, Bytes data);
  // The state machine as of an entry that it was handed. A stale one is dropped.
  void compact(Index index, Source state);

  // Something cannot wait for a leader that may be dead. For the next second, one that has been steady is given up
  // after three of its longest recent silences, if a majority is in the same hurry.
  void hurry(Micros now);

  // The thread that applies the log has finished a round. From the first call on, a member for which these stop gives
  // up the lead and does not stand, since its heartbeats would only keep a working one from taking over.
  void applier_ran(Micros now);

  // Timers fire only here, so read the sockets first.
  [[nodiscard]] Output flush(Micros now);
  [[nodiscard]] Micros deadline() const;

  [[nodiscard]] Status status() const;

 private:
  std::unique_ptr<Core> core_;
};

}  // namespace hollowmere::replica
