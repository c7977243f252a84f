#pragma once

#include <cstddef>
#include <deque>
#include <optional>
#include <vector>

#include "replica/log.h"
#include "replica/replica.h"
#include "replica/wire.h"

namespace hollowmere::replica {

// The leader's stream of entries and snapshots to one boot of one follower, for one term. It sends ahead within a
// window of bytes. It needs no timer: after a loss the next heartbeat does not fit, and the follower says so.
class Progress {
 public:
  Progress(const Options& options, Index next) : options_(&options), next_(next) {}

  // The entry whose commit ends the follower's quarantine, or 0.
  [[nodiscard]] Index barrier() const { return barrier_; }
  void set_barrier(Index index) { barrier_ = index; }
  // The first entry that it has yet to send.
  [[nodiscard]] Index next() const { return next_; }

  [[nodiscard]] bool sends_snapshot() const { return sending_ && sending_->transfer.snapshot; }
  [[nodiscard]] bool awaits_snapshot(const Log& log) const { return next_ <= log.base() && !sends_snapshot(); }

  void on(const AppendAck& ack);
  void on(const AppendReject& reject, const Log& log);
  void on(const ChunkAck& ack);

  // Adds what should go out now. A chunk points into the log or the snapshot, so encode it before they change.
  // The snapshot may be empty.
  void pump(const Log& log, const Snapshot& snapshot, Index commit, bool heartbeat, std::vector<Body>& out);

 private:
  struct InFlight {
    Index last = 0;
    std::size_t bytes = 0;
  };
  struct Sending {
    Transfer transfer;
    Bytes data;
    std::size_t sent = 0;
    std::size_t received = 0;
  };

  [[nodiscard]] Append next_append(const Log& log, Index commit);
  void send_entries(const Log& log, Index commit, std::vector<Body>& out);
  void start_transfer(const Transfer& transfer, Bytes data);
  void send_chunks(std::vector<Body>& out);
  void sent_up_to(Index last, std::size_t bytes);

  const Options* options_;
  Index next_;
  Index told_commit_ = 0;
  Index barrier_ = 0;
  std::uint32_t round_ = 0;       // each rewind, transfer and gap begins one
  std::uint32_t rewound_in_ = 0;  // a AppendReject from before this round is about messages that have been replaced
  std::deque<InFlight> in_flight_;
  std::size_t in_flight_bytes_ = 0;
  std::optional<Sending> sending_;
};

// The follower's side of a transfer.
class Reassembly {
 public:
  // Takes the chunk if it is the next one, and starts afresh if it is of another transfer.
  ChunkAck add(const Chunk& chunk);
  // The whole transfer, once.
  [[nodiscard]] Bytes take();

 private:
  Transfer transfer_;
  std::string bytes_;
  bool taken_ = false;
};

}  // namespace hollowmere::replica
