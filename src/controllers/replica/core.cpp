#include "replica/core.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/codec.h"
#include "base/overloaded.h"

namespace hollowmere::replica {
namespace {

constexpr Micros kComplaintPause = 10 * kSecond;
constexpr std::size_t kMaxDeferred = 256;  // more gather only behind a stuck disk, and any may be lost

bool is_bulk(const Body& body) {
  const auto* chunk = std::get_if<Chunk>(&body);
  return chunk != nullptr && chunk->transfer.snapshot;
}

bool well_formed(const Header& header, const Body& body) {
  if (const auto* chunk = std::get_if<Chunk>(&body)) {
    const Transfer& transfer = chunk->transfer;
    return chunk->offset <= transfer.size && chunk->bytes.size() <= transfer.size - chunk->offset &&
           transfer.term > 0 && transfer.term <= header.term &&
           transfer.index >= kGenesisIndex + (transfer.snapshot ? 0 : 1);
  }
  const auto* append = std::get_if<Append>(&body);
  if (append == nullptr) return true;
  Entry previous{append->previous_index, append->previous_term};
  for (const Entry& entry : append->entries) {
    if (entry.index != previous.index + 1 || entry.term < previous.term) return false;
    previous = {entry.index, entry.term};
  }
  return append->previous_index >= kGenesisIndex && append->previous_term > 0 && previous.term <= header.term;
}

}  // namespace

Core::Core(const Options& options, Stored stored, std::uint64_t seed, Micros now)
    : options_(options),
      lineage_(stored.lineage),
      replaces_(std::move(stored.replaces)),
      other_members_(stored.other_members),
      random_(seed),
      boot_(random_() | 1),
      now_(now),
      snapshot_index_(stored.snapshot.index),
      log_(snapshot_index_, stored.snapshot.term),
      writes_(stored.hard_state, snapshot_index_),
      handed_out_(snapshot_index_),
      damaged_(stored.hard_state.damaged),
      founder_(stored.hard_state.founder),
      peers_(options.members) {
  CHECK(options.members == 1 || options.members == 3 || options.members == 5);
  CHECK(options.self < options.members && options.chunk_bytes <= kMaxMessageBytes / 2);
  announce_role();
  if (snapshot_index_ > 0) output_.notices.emplace_back(stored.snapshot);
  for (Entry& entry : stored.entries) log_.put(std::move(entry));
  if (lineage_.cluster == 0 || other_members_ != 0 || (options.members == 1 && snapshot_index_ == 0)) return;

  // A snapshot is saved beside the log, so it can reach the disk before the term in which it came.
  if (stored.snapshot.term > stored.hard_state.term) stored.hard_state = {.term = stored.snapshot.term};
  consensus_.emplace(options.self, options.members, stored.hard_state, log_);
  wait_for_election();
  if (consensus_->leads()) take_office();
}

// A member that was stalled has heard nothing, through no fault of its peers. So a stall counts as two heartbeats.
void Core::advance(Micros now) {
  const Micros elapsed = std::max<Micros>(now - now_, 0);
  clock_ += std::min(elapsed, 2 * options_.heartbeat);
  now_ += elapsed;
  self_check_.pass(elapsed, std::max<Micros>(elapsed - options_.heartbeat, 0), writes_.busy_for(now_));
}

void Core::receive(std::string_view message, Micros now) {
  advance(now);
  Header header;
  Body body;
  try {
    Decoder decoder(message);
    if (const auto version = decoder.get<std::uint32_t>(); version != kWireVersion) {
      return complain(fmt::format("a peer speaks format {}, and this controller format {}", version, kWireVersion));
    }
    decoder.read(header);
    decoder.read(body);
    if (!decoder.done() || !well_formed(header, body)) throw DecodeError("its parts do not fit together");
  } catch (const DecodeError& error) {
    return complain(fmt::format("a peer's message is malformed: {}", error.what()));
  }
  if (!admit(header)) return;
  // A member's former machine may run again, with nobody dialling it. It must not take turns with the present one.
  const Peer& peer = peers_[header.from];
  if (header.from_boot == peer.former_boot && header.to_boot != boot_ &&
      clock_ - peer.heard_at < options_.election_timeout)
    return;
  hear(header);
  if (header.to_boot == boot_ && header.term == consensus_->term()) dispatch(header, body);
}

// Whether the sender shares this member's history. One with a later epoch makes this member leave its own.
bool Core::admit(const Header& header) {
  const Lineage& theirs = header.lineage;
  if (joining_ || theirs.cluster == 0) return false;
  if (header.members != options_.members || header.from >= options_.members || header.from == options_.self) {
    complain(fmt::format("a peer calls itself controller {} of {}, and this is controller {} of {}", header.from,
                         header.members, options_.self, options_.members));
  } else if (theirs == lineage_) {
    return other_members_ == 0;
  } else if (lineage_.cluster != 0 && theirs.cluster != lineage_.cluster &&
             std::ranges::count(header.replaces, lineage_.cluster) == 0) {
    if (std::ranges::count(replaces_, theirs.cluster) > 0 && theirs.epoch < lineage_.epoch) return false;  // it joins
    complain(
        fmt::format("controller {} belongs to another cluster; only one controller may be initialised", header.from));
  } else if (theirs.epoch == lineage_.epoch) {
    complain(fmt::format("controller {} has another history that is also epoch {}; restore one with a higher epoch",
                         header.from, theirs.epoch));
  } else if (theirs.epoch > lineage_.epoch) {
    output_.remarks.push_back(fmt::format(
        "joining epoch {} of controller {}{}", theirs.epoch, header.from,
        lineage_.cluster == 0 ? "" : fmt::format(", and setting aside the data of epoch {}", lineage_.epoch)));
    // A history's first election needs every member. So if there has been one, this member may have been part of it.
    joining_ = Joining{theirs, header.term > kGenesisTerm || header.recovery.damaged};
    consensus_.reset();
    leader_.reset();
    quarantined_ = true;
  }
  return false;
}

void Core::hear(const Header& header) {
  Peer& peer = peers_[header.from];
  if (peer.boot != header.from_boot) {
    peer.former_boot = std::exchange(peer.boot, header.from_boot);
    peer.heartbeat_at = clock_;
    if (leads()) peer.progress.emplace(options_, log_.last() + 1);  // what the last boot confirmed may be gone
  }
  peer.recovery = header.recovery;
  peer.ails = header.ails;
  peer.heard_at = clock_;

  // Only the founder can begin a term or lead the first. So its disk is old, and the override has been used.
  if (header.term > consensus_->term() || header.leader) founder_ = false;
  if (header.term > consensus_->term()) {
    consensus_->observe(header.from, header.term);
    enter_term();
  }
  if (header.term < consensus_->term()) return;
  if (leads()) {
    attend(header);
  } else if (header.leader == header.from) {
    follow(header.from);
    leader_hears_ = header.to_boot == boot_;
  } else if (leader_ == header.from) {
    lose_leader();  // it stepped down or restarted, so there is no need to wait out its silence
  }
}

void Core::dispatch(const Header& header, const Body& body) {
  std::optional<Progress>& progress = peers_[header.from].progress;
  std::visit(Overloaded{[](const Heartbeat&) {},
                        [&](const AppendReject& reject) {
                          if (leads()) progress->on(reject, log_);
                        },
                        [&](const ChunkAck& ack) {
                          if (leads()) progress->on(ack);
                        },
                        [&](const auto& other) { on(header, other); }},
             body);
}

void Core::complain(std::string remark) {
  if (clock_ - complained_at_ < kComplaintPause) return;
  complained_at_ = clock_;
  complaint_ = remark;
  output_.remarks.push_back(std::move(remark));
}

std::unique_ptr<Core> Core::log_written(Micros now) {
  advance(now);
  const bool was_durable = consensus_ && vote_is_durable();
  const Entry last = writes_.finish_log(now_);
  if (joining_ && joining_->writing) {
    return std::make_unique<Core>(options_, Stored{joining_->lineage, writes_.durable()}, random_(), now_);
  }
  if (!consensus_) return nullptr;
  if (last.index > 0 && log_.term_at(last.index) == last.term) consensus_->persisted(last.index);
  if (!was_durable && !leader_) wait_for_election();
  return nullptr;
}

Output Core::flush(Micros now) {
  advance(now);
  if (consensus_) {
    run_timers();
    commit_with_leader();
    hand_out();
    send_round();
    send_spare_heartbeats();
    supply_snapshot();
    writes_.start(hard_state(), now_, output_);
  } else if (joining_ && !joining_->writing) {
    joining_->writing = writes_.start_join(joining_->lineage, {.damaged = joining_->damaged}, now_, output_);
  }
  announce_role();
  return std::exchange(output_, {});
}

Outgoing Core::message_for(Member to, Boot boot, const Body& body) const {
  const Term term = writes_.durable().term;
  std::string bytes;
  bytes.reserve(128);
  Encoder encoder(bytes);
  encoder.put(kWireVersion);
  encoder.put(Header{lineage_, options_.members, options_.self, boot_, boot, term,
                     term == consensus_->term() ? leader_ : std::nullopt, recovery(), !self_check_.is_well(), replaces_,
                     disk_is_stuck()});
  encoder.put(body);
  return {to, std::make_shared<const std::string>(std::move(bytes)), is_bulk(body)};
}

void Core::send(Member to, Boot boot, const Body& body) { output_.messages.push_back(message_for(to, boot, body)); }

void Core::send_spare_heartbeats() {
  if (!leader_ || clock_ < spare_heartbeats_at_) return;
  // They need no timer of their own, since the others wake this member at least as often.
  spare_heartbeats_at_ = clock_ + options_.heartbeat / 2;
  for (Member member = 0; member < options_.members; ++member) {
    if (member != options_.self && (leads() || member == leader_) && alive(peers_[member]))
      output_.spare_heartbeats.push_back(message_for(member, peers_[member].boot, Heartbeat{}));
  }
}

void Core::send_round() {
  if (vote_is_durable()) {
    for (const Deferred& message : deferred_) send(message.to, message.boot, message.body);
    deferred_.clear();
    if (leader_ && !leads() && (confirm_again_ || consensus_->matched() > confirmed_)) {
      confirmed_ = consensus_->matched();
      confirm_again_ = false;
      send(*leader_, peers_[*leader_].boot, AppendAck{confirmed_});
      peers_[*leader_].heartbeat_at = clock_ + options_.heartbeat;
    }
  } else if (deferred_.size() > kMaxDeferred) {
    deferred_.resize(kMaxDeferred);
  }
  const bool tell_stored =
      leads() && options_.members == 3 && consensus_->stored() > std::max(consensus_->commit(), leader_stored_);
  if (tell_stored) leader_stored_ = consensus_->stored();
  for (Member member = 0; member < options_.members; ++member) {
    if (member == options_.self) continue;
    Peer& peer = peers_[member];
    const bool due = clock_ >= peer.heartbeat_at;
    if (due) peer.heartbeat_at = clock_ + options_.heartbeat;
    bodies_.clear();
    if (leads() && alive(peer)) peer.progress->pump(log_, read_back_, consensus_->commit(), due, bodies_);
    if (tell_stored && alive(peer)) bodies_.emplace_back(AppendAck{leader_stored_});
    if (due && std::ranges::all_of(bodies_, is_bulk)) bodies_.emplace_back(Heartbeat{});
    for (const Body& body : bodies_) send(member, alive(peer) ? peer.boot : 0, body);
  }
}

void Core::announce_role() {
  // A follower that cannot reach its leader is of no use to clients and agents, who should turn to another.
  const bool usable = leads() ? handed_out_ >= term_start_ : leader_hears_;
  const Role role{consensus_ ? consensus_->term() : 0, usable ? leader_ : std::nullopt, quarantined_,
                  self_check_.ailment(), stands_aside()};
  if (role == announced_) return;
  announced_ = role;
  output_.notices.emplace_back(role);
}

HardState Core::hard_state() const { return {consensus_->term(), consensus_->vote(), founder_, damaged_}; }

bool Core::vote_is_durable() const {
  return writes_.durable().term == consensus_->term() && writes_.durable().vote == consensus_->vote();
}

Micros Core::deadline() const {
  if (!output_.notices.empty()) return now_;
  Micros next = clock_ + options_.heartbeat;
  if (consensus_) {
    if (!leads()) next = std::min(next, election_at_);
    for (Member member = 0; member < options_.members; ++member) {
      if (member != options_.self) next = std::min(next, peers_[member].heartbeat_at);
    }
  }
  return now_ + std::max<Micros>(next - clock_, 0);
}

Status Core::status() const {
  return {lineage_, *announced_, log_.last(), handed_out_, snapshot_index_, waiting_for(), snapshots_installed_};
}

std::string Core::waiting_for() const {
  if (!quarantined_) return {};
  if (leader_) return fmt::format("catching up with controller {}", *leader_);
  const std::string note = clock_ - complained_at_ < 2 * kComplaintPause ? " (" + complaint_ + ")" : "";
  if (other_members_ != 0) {
    return fmt::format(
        "its data directory belongs to a cluster of {} controllers, not {}; to change the number, "
        "restore a backup on one of them{}",
        other_members_, options_.members, note);
  }
  if (!consensus_)
    return "its data directory is empty, and it waits for a controller that has the cluster's data" + note;
  std::vector<Member> silent;
  std::uint32_t damaged = damaged_ ? 1 : 0;
  for (Member member = 0; member < options_.members; ++member) {
    if (member == options_.self) continue;
    if (!alive(peers_[member])) silent.push_back(member);
    if (peers_[member].recovery.damaged) ++damaged;
  }
  if (damaged > options_.members / 2) {
    return "most controllers have lost data, so confirmed changes may be missing; an operator must recover or restore";
  }
  if (silent.empty()) return "an election is under way";
  return fmt::format("no leader is heard, and a cold start needs every controller; silent: {}{}",
                     fmt::join(silent, ", "), note);
}

}  // namespace hollowmere::replica
