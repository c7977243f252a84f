#pragma once

// One boot of one member in one lineage. core.cpp has the rounds and the messages' envelopes, core_election.cpp the
// choice of a leader, and core_log.cpp the log and the end of quarantine. docs/internals/storage.md says why it is
// safe.

#include <optional>
#include <random>
#include <string>
#include <vector>

#include "replica/consensus.h"
#include "replica/log.h"
#include "replica/progress.h"
#include "replica/replica.h"
#include "replica/self_check.h"
#include "replica/vote_tally.h"
#include "replica/wire.h"
#include "replica/writes.h"

namespace hollowmere::replica {

class Core {
 public:
  Core(const Options& options, Stored stored, std::uint64_t seed, Micros now);
  Core(const Core&) = delete;
  Core& operator=(const Core&) = delete;

  void receive(std::string_view message, Micros now);
  // Returns the core that takes over, if the write began another lineage.
  [[nodiscard]] std::unique_ptr<Core> log_written(Micros now);
  void snapshot_written(Micros now);
  void snapshot_read(Snapshot snapshot, Micros now);
  void submit(Term term, Bytes data);
  void compact(Index index, Source state);
  void hurry(Micros now);
  void applier_ran(Micros now);
  [[nodiscard]] Output flush(Micros now);
  [[nodiscard]] Micros deadline() const;
  [[nodiscard]] Status status() const;

 private:
  struct Peer {
    Boot boot = 0;
    Boot former_boot = 0;
    RecoveryStatus recovery;
    bool ails = false;
    Micros heard_at = -kNever;
    Micros heartbeat_at = 0;
    // While this member leads:
    std::optional<Progress> progress;
    Boot cold_started = 0;  // the boot that voted in this term's cold start, and so has nothing more to recall
    Micros followed_at = 0;
  };
  struct Deferred {
    Member to = 0;
    Boot boot = 0;
    Body body;
  };
  struct Joining {
    Lineage lineage;
    bool damaged = false;
    bool writing = false;
  };

  // core.cpp
  void advance(Micros now);
  [[nodiscard]] bool admit(const Header& header);
  void hear(const Header& header);
  void dispatch(const Header& header, const Body& body);
  void complain(std::string remark);
  [[nodiscard]] Outgoing message_for(Member to, Boot boot, const Body& body) const;
  void send(Member to, Boot boot, const Body& body);
  void send_round();
  void send_spare_heartbeats();
  void announce_role();
  [[nodiscard]] HardState hard_state() const;
  [[nodiscard]] bool vote_is_durable() const;
  [[nodiscard]] RecoveryStatus recovery() const { return {quarantined_, damaged_}; }
  [[nodiscard]] bool leads() const { return leader_ == options_.self; }
  [[nodiscard]] bool alive(const Peer& peer) const { return clock_ - peer.heard_at < 2 * options_.election_timeout; }
  [[nodiscard]] std::string waiting_for() const;

  // core_election.cpp
  void enter_term();
  void follow(Member leader);
  void wait_for_leader();
  [[nodiscard]] Micros allowance_for(const Peer& peer) const;
  [[nodiscard]] Micros patience() const;
  void lose_leader();
  void step_down(std::string_view why);
  void run_timers();
  void wait_for_election();
  void request_votes(const VoteRequest& request);
  void on(const Header& header, const VoteRequest& request);
  void on(const Header& header, const Vote& vote);
  void take_office();
  [[nodiscard]] bool stands_aside() const;
  [[nodiscard]] Micros deference() const { return stands_aside() ? 2 * options_.election_timeout : 0; }
  [[nodiscard]] bool disk_is_stuck() const;
  [[nodiscard]] bool fit_to_campaign() const;
  [[nodiscard]] std::optional<std::string_view> unfit_to_lead() const;
  [[nodiscard]] Micros random_below(Micros limit) { return static_cast<Micros>(random_() % limit); }

  // core_log.cpp
  void put(Entry entry);
  void put_own(Bytes data);
  void attend(const Header& header);
  [[nodiscard]] static bool counts(const Peer& peer, const Header& header);
  void on(const Header& header, const AppendAck& ack);
  void on(const Header& header, const Append& append);
  void on(const Header& header, const Chunk& chunk);
  void commit_with_leader();
  void hand_out();
  void adopt(const Snapshot& snapshot);
  void install(const Snapshot& snapshot);
  void supply_snapshot();

  const Options options_;
  const Lineage lineage_;
  std::vector<std::uint64_t> replaces_;  // see Stored
  const std::uint32_t other_members_;
  std::mt19937_64 random_;
  const Boot boot_;
  Micros now_;
  Micros clock_ = 0;  // time during which this member was awake; all timers run on it
  SelfCheck self_check_;

  Index snapshot_index_;  // 0 if there is none
  Snapshot read_back_;    // from the disk, and kept only while it is being sent
  Index unreadable_ = 0;  // the snapshot that could not be read back
  Log log_;
  Writes writes_;
  std::optional<Consensus> consensus_;  // none without a lineage, or while joining another
  std::optional<Joining> joining_;
  Index handed_out_ = 0;

  bool quarantined_ = true;
  bool damaged_;
  bool founder_;
  Index barrier_ = 0;  // this term's entry that ends the quarantine

  std::vector<Peer> peers_;  // by member; this member's own place is unused
  std::optional<Member> leader_;
  Micros leader_heard_at_ = 0;
  Micros leader_silence_ = 0;  // the longest of late, fading
  Micros hurried_until_ = 0;
  Micros leads_until_ = 0;  // at least, though it ails
  Micros applier_stuck_at_ = kNever;
  bool leader_hears_ = false;
  Micros election_at_ = 0;
  Micros spare_heartbeats_at_ = 0;
  unsigned leaderless_terms_ = 0;
  std::optional<VoteTally> tally_;
  Index term_start_ = 0;  // the leader's first entry

  Reassembly reassembly_;
  Index confirmed_ = 0;  // what the leader was last told
  bool confirm_again_ = false;
  Index leader_stored_ = 0;  // in this term, as the leader last told its followers

  std::vector<Deferred> deferred_;  // held until the term and vote are durable
  std::vector<Body> bodies_;
  Output output_;
  std::optional<Role> announced_;
  std::string complaint_;
  Micros complained_at_ = -kNever;
  std::uint64_t snapshots_installed_ = 0;
};

}  // namespace hollowmere::replica
