#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "replica/core.h"

namespace hollowmere::replica {

void Core::put(Entry entry) {
  writes_.add(entry, log_.term_at(entry.index - 1));
  log_.put(std::move(entry));
}

void Core::put_own(Bytes data) { put({log_.last() + 1, consensus_->term(), std::move(data)}); }

void Core::submit(Term term, Bytes data) {
  if (!leads() || term != consensus_->term()) return;
  consensus_->submit();
  put_own(std::move(data));
}

// A quarantined member may have promised a later leader never to help this one, and forgotten. So it helps nobody.
bool Core::counts(const Peer& peer, const Header& header) {
  return !header.recovery.quarantined || header.from_boot == peer.cold_started;
}

// The leader's part in ending a quarantine: an entry made after the follower's boot. Its commit, without the follower's
// help, proves that this leader was still current then, and every entry that the follower ever confirmed lies before
// it.
void Core::attend(const Header& header) {
  Peer& peer = peers_[header.from];
  if (header.leader == options_.self && counts(peer, header) && !header.is_stuck) peer.followed_at = clock_;
  if (!header.recovery.quarantined || peer.progress->barrier() != 0) return;
  submit(consensus_->term(), std::make_shared<const std::string>());
  peer.progress->set_barrier(log_.last());
}

void Core::on(const Header& header, const AppendAck& ack) {
  if (leader_ == header.from && !header.recovery.quarantined) leader_stored_ = std::max(leader_stored_, ack.index);
  if (!leads() || ack.index > log_.last()) return;
  Peer& peer = peers_[header.from];
  peer.progress->on(ack);
  if (counts(peer, header)) consensus_->confirmed(header.from, ack.index);
}

void Core::on(const Header& header, const Append& append) {
  if (leader_ != header.from) return;
  const Consensus::Fit fit = consensus_->append(header.from, append);
  if (fit.result == Consensus::Fit::contradicts_commit) {
    // A member that forgot its term can be following a deposed leader. Any other has the only right log.
    if (!quarantined_) {
      complain(
          fmt::format("controller {} leads without entries that were committed; keep this controller's data "
                      "directory, stop every controller, and recover from it",
                      header.from));
    }
    return;
  }
  if (fit.result == Consensus::Fit::misfit) {
    const Index index = std::max(log_.last_not_after(append.previous_index, append.previous_term), snapshot_index_);
    deferred_.push_back({header.from, header.from_boot, AppendReject{append.round, index, log_.term_at(index)}});
    return;
  }
  for (const Entry& entry : append.entries) {
    if (fit.first_new != 0 && entry.index >= fit.first_new) put(entry);
  }
  if (append.barrier != 0) barrier_ = append.barrier;
  confirm_again_ |= append.heartbeat;
}

void Core::on(const Header& header, const Chunk& chunk) {
  if (leader_ != header.from) return;
  const Transfer& transfer = chunk.transfer;
  if (transfer.index <= snapshot_index_ || log_.term_at(transfer.index) == transfer.term) {
    return on(
        header,
        Append{
            .round = chunk.round, .previous_index = transfer.index, .previous_term = transfer.term, .heartbeat = true});
  }
  deferred_.push_back({header.from, header.from_boot, reassembly_.add(chunk)});
  Bytes whole = reassembly_.take();
  if (!whole) return;
  if (transfer.snapshot) {
    writes_.add({transfer.index, transfer.term, whole}, source_of(whole), output_.garbage);
  } else {
    on(header, Append{.round = chunk.round,
                      .previous_index = transfer.index - 1,
                      .previous_term = transfer.previous_term,
                      .entries = {{transfer.index, transfer.term, std::move(whole)}}});
  }
}

// Of three members, a follower and its leader are a majority. So the follower need not wait for the leader to count
// them. It counts as the leader would: only an entry of this term, and only if its own confirmation would count.
void Core::commit_with_leader() {
  if (options_.members != 3 || !leader_ || leads() || quarantined_ || !vote_is_durable()) return;
  const Index both = std::min(leader_stored_, consensus_->matched());
  const Term term = consensus_->term();
  if (both <= consensus_->commit() || log_.term_at(both) != term) return;
  const Append news{.previous_index = both, .previous_term = term, .commit = both};
  CHECK(consensus_->append(*leader_, news).result == Consensus::Fit::fits);
}

void Core::hand_out() {
  while (handed_out_ < consensus_->commit()) output_.notices.emplace_back(log_.at(++handed_out_));
  if (!quarantined_ || barrier_ == 0 || std::min(handed_out_, consensus_->stored()) < barrier_) return;
  quarantined_ = damaged_ = false;
  confirm_again_ = true;  // it counts from now on
  output_.remarks.push_back(fmt::format("caught up at entry {}", handed_out_));
}

void Core::compact(Index index, Source state) {
  if (!consensus_ || index <= snapshot_index_ || index > handed_out_)
    return output_.garbage.push_back(std::move(state));
  writes_.add({index, log_.term_at(index)}, std::move(state), output_.garbage);
}

// A snapshot takes effect only once it is durable. Until then the member goes on with its log, and votes by it.
void Core::snapshot_written(Micros now) {
  advance(now);
  const Snapshot snapshot = writes_.finish_snapshot();
  if (!consensus_) return;
  hand_out();
  if (snapshot.index <= handed_out_) {
    adopt(snapshot);
  } else if (log_.term_at(snapshot.index) != snapshot.term) {
    install(snapshot);
  }
}

void Core::adopt(const Snapshot& snapshot) {
  snapshot_index_ = snapshot.index;
  consensus_->compacted(snapshot.index, snapshot.term);
  // A follower that is still catching up gets a longer trail. Otherwise it could need one snapshot after another.
  Index needed = snapshot.index;
  for (const Peer& peer : peers_) {
    if (peer.progress && alive(peer)) needed = std::min(needed, peer.progress->next() - 1);
  }
  const std::size_t lag = snapshot.index - needed;
  log_.trim(snapshot.index, std::max(options_.trail_entries, lag),
            options_.trail_bytes + (lag > 0 ? options_.catch_up_bytes : 0), output_.garbage);
}

// Nothing of the log is worth keeping: it ends before the snapshot, or has branched off from what was committed.
void Core::install(const Snapshot& snapshot) {
  CHECK(!leads() && snapshot.data);
  log_ = Log(snapshot.index, snapshot.term);
  writes_.forget_waiting_entries();
  consensus_ = Consensus(options_.self, options_.members, hard_state(), log_);
  tally_.reset();
  handed_out_ = snapshot_index_ = snapshot.index;
  ++snapshots_installed_;
  if (leader_) deferred_.push_back({*leader_, peers_[*leader_].boot, AppendAck{snapshot.index}});
  output_.notices.emplace_back(snapshot);
  output_.remarks.push_back(
      fmt::format("installed a snapshot of {} bytes at entry {}", snapshot.data->size(), snapshot.index));
}

// A snapshot is as large as the state itself, so it is in memory only while a follower needs it.
void Core::supply_snapshot() {
  bool sending = false;
  for (const Peer& peer : peers_) {
    if (!peer.progress) continue;
    sending |= peer.progress->sends_snapshot();
    if (alive(peer) && peer.progress->awaits_snapshot(log_) && unreadable_ != snapshot_index_)
      writes_.start_reading(output_);
  }
  if (!sending && read_back_.data) output_.garbage.push_back(std::exchange(read_back_, {}).data);
}

void Core::snapshot_read(Snapshot snapshot, Micros now) {
  advance(now);
  writes_.finish_reading();
  if (snapshot.data) return output_.garbage.push_back(std::exchange(read_back_, std::move(snapshot)).data);
  unreadable_ = snapshot_index_;
  if (!leads()) return;
  // Another member may have a whole one. If this one is elected again, the follower waits for its next snapshot.
  step_down("a follower needs its snapshot, which is missing or fails its checksum");
  election_at_ += 2 * options_.election_timeout;
}

}  // namespace hollowmere::replica
