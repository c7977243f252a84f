#include "replica/feed.h"

#include <algorithm>
#include <utility>

namespace hollowmere::replica {
namespace {

// At least what an entry takes in a message, so that many empty ones fill it too.
std::size_t weight(const Entry& entry) { return entry.data->size() + 32; }

}  // namespace

void Feed::on(const Confirm& confirm) {
  for (; !flights_.empty() && flights_.front().last <= confirm.index; flights_.pop_front()) {
    flying_bytes_ -= flights_.front().bytes;
  }
  if (transfer_ && transfer_->parcel.index <= confirm.index) transfer_.reset();
  if (!transfer_) next_ = std::max(next_, confirm.index + 1);
}

void Feed::on(const Reject& reject, const Log& log) {
  if (reject.round < rewound_in_) return;
  rewound_in_ = ++round_;
  next_ = log.last_not_after(reject.index, reject.term) + 1;
  told_commit_ = 0;
  flights_.clear();
  flying_bytes_ = 0;
  transfer_.reset();
}

void Feed::on(const Receipt& receipt) {
  if (!transfer_ || receipt.round != round_ || receipt.bytes > transfer_->parcel.size) return;
  if (receipt.gap) {
    ++round_;
    transfer_->sent = transfer_->received = receipt.bytes;
  } else {
    transfer_->received = std::max(transfer_->received, receipt.bytes);
    transfer_->sent = std::max(transfer_->sent, receipt.bytes);
  }
}

void Feed::pump(const Log& log, const Snapshot& snapshot, Index commit, bool heartbeat, std::vector<Body>& out) {
  if (awaits_snapshot(log)) {
    if (!snapshot.data || snapshot.index < log.base()) return;
    start_transfer({.snapshot = true, .index = snapshot.index, .term = snapshot.term}, snapshot.data);
    next_ = snapshot.index + 1;
    rewound_in_ = round_;
  }
  send_pieces(out);
  send_entries(log, commit, out);
  if (heartbeat && transfer_) out.emplace_back(Piece{round_, transfer_->parcel, transfer_->sent});
  if (sends_snapshot()) return;
  // Every member answers clients from its own state, so news of a commit cannot wait for the next heartbeat.
  if (heartbeat || told_commit_ < std::min(commit, next_ - 1)) {
    Append append = next_append(log, commit);
    append.heartbeat = heartbeat;
    out.emplace_back(std::move(append));
  }
}

Append Feed::next_append(const Log& log, Index commit) {
  told_commit_ = std::min(commit, next_ - 1);
  return {round_, next_ - 1, log.term_at(next_ - 1), commit, welcome_};
}

void Feed::send_entries(const Log& log, Index commit, std::vector<Body>& out) {
  while (!transfer_ && next_ <= log.last() && flying_bytes_ < options_->window_bytes) {
    if (const Entry& entry = log.at(next_); weight(entry) > options_->piece_bytes) {
      start_transfer({.index = entry.index, .term = entry.term, .previous_term = log.term_at(next_ - 1)}, entry.data);
      send_pieces(out);
      continue;
    }
    Append append = next_append(log, commit);
    std::size_t bytes = 0;
    for (Index index = next_; index <= log.last() && bytes + weight(log.at(index)) <= options_->piece_bytes; ++index) {
      bytes += weight(append.entries.emplace_back(log.at(index)));
    }
    sent_up_to(append.entries.back().index, bytes);
    told_commit_ = std::min(commit, next_ - 1);
    out.emplace_back(std::move(append));
  }
}

void Feed::start_transfer(const Parcel& parcel, Bytes data) {
  ++round_;
  transfer_ = Transfer{parcel, std::move(data)};
  transfer_->parcel.size = transfer_->data->size();
}

// A snapshot's transfer lasts until the follower has saved it. An entry's ends with its last piece, and later entries
// follow at once.
void Feed::send_pieces(std::vector<Body>& out) {
  if (!transfer_) return;
  Transfer& transfer = *transfer_;
  while (transfer.sent < transfer.parcel.size && transfer.sent - transfer.received < options_->window_bytes) {
    const std::string_view bytes = std::string_view(*transfer.data).substr(transfer.sent, options_->piece_bytes);
    out.emplace_back(Piece{round_, transfer.parcel, transfer.sent, bytes});
    transfer.sent += bytes.size();
  }
  if (transfer.parcel.snapshot || transfer.sent < transfer.parcel.size) return;
  sent_up_to(transfer.parcel.index, transfer.parcel.size);
  transfer_.reset();
}

void Feed::sent_up_to(Index last, std::size_t bytes) {
  next_ = last + 1;
  flights_.push_back({last, bytes});
  flying_bytes_ += bytes;
}

Receipt Assembly::add(const Piece& piece) {
  // A snapshot that was taken is on its way to the disk. An entry that comes again did not fit the first time.
  if (piece.parcel != parcel_ || (taken_ && !parcel_.snapshot)) {
    *this = {};
    parcel_ = piece.parcel;
    bytes_.reserve(parcel_.size);
  }
  if (taken_) return {piece.round, parcel_.size};
  if (piece.offset == bytes_.size()) bytes_.append(piece.bytes);
  return {piece.round, bytes_.size(), piece.offset > bytes_.size()};
}

Bytes Assembly::take() {
  if (taken_ || bytes_.size() != parcel_.size) return nullptr;
  taken_ = true;
  return std::make_shared<const std::string>(std::move(bytes_));
}

}  // namespace hollowmere::replica
