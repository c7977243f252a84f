#include "replica/progress.h"

#include <algorithm>
#include <utility>

namespace hollowmere::replica {
namespace {

// At least what an entry takes in a message, so that many empty ones fill it too.
std::size_t weight(const Entry& entry) { return entry.data->size() + 32; }

}  // namespace

void Progress::on(const AppendAck& ack) {
  for (; !in_flight_.empty() && in_flight_.front().last <= ack.index; in_flight_.pop_front()) {
    in_flight_bytes_ -= in_flight_.front().bytes;
  }
  if (sending_ && sending_->transfer.index <= ack.index) sending_.reset();
  if (!sending_) next_ = std::max(next_, ack.index + 1);
}

void Progress::on(const AppendReject& reject, const Log& log) {
  if (reject.round < rewound_in_) return;
  rewound_in_ = ++round_;
  next_ = log.last_not_after(reject.index, reject.term) + 1;
  told_commit_ = 0;
  in_flight_.clear();
  in_flight_bytes_ = 0;
  sending_.reset();
}

void Progress::on(const ChunkAck& ack) {
  if (!sending_ || ack.round != round_ || ack.bytes > sending_->transfer.size) return;
  if (ack.gap) {
    ++round_;
    sending_->sent = sending_->received = ack.bytes;
  } else {
    sending_->received = std::max(sending_->received, ack.bytes);
    sending_->sent = std::max(sending_->sent, ack.bytes);
  }
}

void Progress::pump(const Log& log, const Snapshot& snapshot, Index commit, bool heartbeat, std::vector<Body>& out) {
  if (awaits_snapshot(log)) {
    if (!snapshot.data || snapshot.index < log.base()) return;
    start_transfer({.snapshot = true, .index = snapshot.index, .term = snapshot.term}, snapshot.data);
    next_ = snapshot.index + 1;
    rewound_in_ = round_;
  }
  send_chunks(out);
  send_entries(log, commit, out);
  if (heartbeat && sending_) out.emplace_back(Chunk{round_, sending_->transfer, sending_->sent});
  if (sends_snapshot()) return;
  // Every member answers clients from its own state, so news of a commit cannot wait for the next heartbeat.
  if (heartbeat || told_commit_ < std::min(commit, next_ - 1)) {
    Append append = next_append(log, commit);
    append.heartbeat = heartbeat;
    out.emplace_back(std::move(append));
  }
}

Append Progress::next_append(const Log& log, Index commit) {
  told_commit_ = std::min(commit, next_ - 1);
  return {round_, next_ - 1, log.term_at(next_ - 1), commit, barrier_};
}

void Progress::send_entries(const Log& log, Index commit, std::vector<Body>& out) {
  while (!sending_ && next_ <= log.last() && in_flight_bytes_ < options_->window_bytes) {
    if (const Entry& entry = log.at(next_); weight(entry) > options_->chunk_bytes) {
      start_transfer({.index = entry.index, .term = entry.term, .previous_term = log.term_at(next_ - 1)}, entry.data);
      send_chunks(out);
      continue;
    }
    Append append = next_append(log, commit);
    std::size_t bytes = 0;
    for (Index index = next_; index <= log.last() && bytes + weight(log.at(index)) <= options_->chunk_bytes; ++index) {
      bytes += weight(append.entries.emplace_back(log.at(index)));
    }
    sent_up_to(append.entries.back().index, bytes);
    told_commit_ = std::min(commit, next_ - 1);
    out.emplace_back(std::move(append));
  }
}

void Progress::start_transfer(const Transfer& transfer, Bytes data) {
  ++round_;
  sending_ = Sending{transfer, std::move(data)};
  sending_->transfer.size = sending_->data->size();
}

// A snapshot's transfer lasts until the follower has saved it. An entry's ends with its last chunk, and later entries
// follow at once.
void Progress::send_chunks(std::vector<Body>& out) {
  if (!sending_) return;
  Sending& transfer = *sending_;
  while (transfer.sent < transfer.transfer.size && transfer.sent - transfer.received < options_->window_bytes) {
    const std::string_view bytes = std::string_view(*transfer.data).substr(transfer.sent, options_->chunk_bytes);
    out.emplace_back(Chunk{round_, transfer.transfer, transfer.sent, bytes});
    transfer.sent += bytes.size();
  }
  if (transfer.transfer.snapshot || transfer.sent < transfer.transfer.size) return;
  sent_up_to(transfer.transfer.index, transfer.transfer.size);
  sending_.reset();
}

void Progress::sent_up_to(Index last, std::size_t bytes) {
  next_ = last + 1;
  in_flight_.push_back({last, bytes});
  in_flight_bytes_ += bytes;
}

ChunkAck Reassembly::add(const Chunk& chunk) {
  // A snapshot that was taken is on its way to the disk. An entry that comes again did not fit the first time.
  if (chunk.transfer != transfer_ || (taken_ && !transfer_.snapshot)) {
    *this = {};
    transfer_ = chunk.transfer;
    bytes_.reserve(std::min<std::uint64_t>(transfer_.size, 4ULL << 30));  // so far on the sender's word alone
  }
  if (taken_) return {chunk.round, transfer_.size};
  if (chunk.offset == bytes_.size()) bytes_.append(chunk.bytes);
  return {chunk.round, bytes_.size(), chunk.offset > bytes_.size()};
}

Bytes Reassembly::take() {
  if (taken_ || bytes_.size() != transfer_.size) return nullptr;
  taken_ = true;
  return std::make_shared<const std::string>(std::move(bytes_));
}

}  // namespace hollowmere::replica
