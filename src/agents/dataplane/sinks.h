#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>
#include <deque>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "dataplane/cycle_log.h"
#include "protocol/management.h"

namespace hollowmere::dataplane {

// Counts the cycles of every chain that ends in this process. All times are plant time.
//
// The ledger's duties say which cycles were due, and each has a log. A cycle counts as what reached the sink in it.
// That may be a frame of another version, from a source that has heard late of a switch.
// An interlude has no log, and only its frames count (dataplane/interludes.cpp).
class Sinks {
 public:
  using Key = std::pair<Revision, std::size_t>;  // a generation, and the index of one of its sinks
  using ChainAtSink = std::pair<ChainKey, NodeIndex>;

  // A change of the plant has brought the node here from another process, which has counted its cycles until now.
  void adopt(NodeIndex node, Micros now);
  void set_key(NodeIndex node, std::uint32_t sink_key) { sink_keys_[node] = sink_key; }
  // A grant of the generation ends here, or no longer does. Its frames may come before their duty.
  void expect(const protocol::HoldingView& holding, std::size_t sink, Micros now);
  void unexpect(Key key);
  // Call it whenever such a grant's terms may have changed.
  void note_terms(const protocol::HoldingView& holding);
  void note_interlude(const protocol::HoldingView& holding, const Interlude& interlude);
  void arrive(Key key, Micros release_us, protocol::Fate fate, Micros now);
  void count_parts(Key key, std::uint32_t parts, protocol::Fate fate, Micros now);
  // As in CycleLog.
  void note_stall(Micros from_us, Micros now);
  void prefetch(Key key) const { accounts_.prefetch(key); }

  void begin(const protocol::BeginDuty& message, Micros now);
  // Before a table's duties.
  void set_epoch(std::uint64_t epoch, Micros now);
  void end(const protocol::EndDuty& message);
  // A hosted sink passes to its next host later than the duties say. The former one counts the cycles until then.
  void put_off(ChainAtSink place, Micros until_us, bool is_next_host, Micros now);
  // Ends every duty but these, which are in force.
  void keep_only(const std::vector<protocol::BeginDuty>& duties, Micros at_us, Micros now);
  // The periods that a step of the clock skips never took place. Those that it repeats count once, since a clock that
  // is set back has usually just jumped over them.
  void step(Micros from_us, Micros to_us);

  // Counts those that no frame can still reach. It is cheap enough for every tick.
  void count_interludes(Micros now);
  // Call it now and then, to let go of what has ended.
  void sweep(Micros now);
  // By row_id. Misses that no good cycle follows count only up to `known_us`.
  [[nodiscard]] std::vector<Delivery> tallies(Micros now, Micros known_us) const;
  // The chain's latest cycles that those count as missed, oldest first.
  [[nodiscard]] std::vector<protocol::MissedCycles> misses(ChainKey chain, Micros now, Micros known_us) const;

 private:
  // Frames with one fate, and no period without one between them.
  struct Arrivals {
    Micros first_release_us;
    Micros last_release_us;
    protocol::Fate fate;
  };

  // One generation at one sink.
  struct Account {
    std::uint32_t grants = 0;
    Micros watched_from_us = 0;
    Cycles cycles;
    absl::InlinedVector<CycleLog, 1> logs;      // oldest first; an abort gives a generation a second duty
    absl::InlinedVector<Arrivals, 1> arrivals;  // the latest frames, since a duty may yet be dated back to them
    std::optional<ChainAtSink> place;
    std::optional<std::size_t> index;  // among a graph's sinks, each of which has a row for each index
    std::vector<Key> peers;            // the other generations of its chain at this sink
    std::string row;
    std::uint64_t parts_on_time = 0;  // these two since a log was last closed
    std::uint64_t parts_missed = 0;
    ChainKey chain = kNoChain;  // once it has had a duty
    std::uint32_t sink_key = 0;
    Micros until_us = kNever;             // its source may have passed to another spec then, which the ledger will tell
    Micros counted_until_us = -kNever;    // by logs that are closed, its own or a peer's, or by an interlude
    Micros interlude_until_us = -kNever;  // of the last that it has been told of
    Micros unbroken_until_us = -kNever;   // of the last in which each of its cycles is due
    Micros unbroken_phase_us = 0;
    Micros kept_until_us = -kNever;  // the last instants to which this host has put a handover off, and another one has
    Micros left_until_us = -kNever;
    // Its frames are sent in place of the other versions', and not beside them as in a simulated move that overlaps.
    bool takes_turns = false;
    bool has_passed_on = false;  // its last duty to end has gone to another host
    bool is_in_doubt = false;    // a new epoch or table has not spoken of its last duty
    bool came_running = false;   // one of its grants had started when this sink heard of it

    // Null unless it has a duty that has not ended.
    CycleLog* open_log() { return logs.empty() || logs.back().ended() ? nullptr : &logs.back(); }
    // In these three, the frames are those of `sender`, which is this account or a peer.
    [[nodiscard]] Micros release_in(const CycleLog& log, const Account& sender, Micros release_us) const;
    // False if no log covers it.
    bool record(const Account& sender, Micros release_us, protocol::Fate fate, Micros now);
    void record_arrivals(const Account& sender, CycleLog& log, Micros now) const;
    // From a little before that time on.
    void for_each_arrival(Micros from_us, absl::FunctionRef<void(Micros, protocol::Fate)> visit) const;
    void keep_arrival(Micros release_us, protocol::Fate fate, std::size_t most_runs);
  };

  struct Past {
    Delivery delivery;
    Revision generation = 0;        // the latest in it
    Micros last_from_us = -kNever;  // when the last duty in it began
    Micros closed_us = -kNever;     // and when that was added
    std::uint64_t stamp = 0;        // its key in past_order_
  };

  struct OpenInterlude {
    std::string chain;
    Duty terms;  // of one account, from the interlude's start
    Micros until_us = 0;
  };

  Account& account_of(Key key, Micros now);
  [[nodiscard]] std::uint32_t key_of(NodeIndex sink) const;
  [[nodiscard]] std::string row_of(const std::string& chain, const Duty& duty) const;
  [[nodiscard]] Micros countable_until(const Account& account, const CycleLog& log) const;
  void open(Account& account, const Duty& duty, Micros now);
  void name(Account& account, const std::string& chain, const Duty& duty);
  // By release: the best copy of each frame that nothing else counts.
  [[nodiscard]] absl::btree_map<Micros, protocol::Fate> frames_in(const OpenInterlude& interlude, Key key) const;
  Past& add_to_past(const Account& account, const CycleLog& log, Micros now);
  void close_oldest(Account& account, Micros now);
  void close(Account& account, Micros now);
  void erase(Key key);
  static void list(const Account& account, const CycleLog& log, std::span<const CycleLog::Missed> runs,
                   absl::FunctionRef<void(const protocol::MissedCycles&)> take);
  void remember(const Account& account, const CycleLog& log, std::span<const CycleLog::Missed> runs);

  absl::flat_hash_map<Key, Account> accounts_;
  absl::flat_hash_map<ChainAtSink, absl::InlinedVector<Key, 1>> by_place_;
  absl::flat_hash_map<std::string, Past> past_;
  absl::flat_hash_map<std::string, std::pair<NodeIndex, std::uint32_t>> sinks_of_lines_;  // by row, with their keys
  absl::flat_hash_map<NodeIndex, std::uint32_t> sink_keys_;
  absl::btree_map<std::uint64_t, std::string> past_order_;
  std::deque<protocol::MissedCycles> past_misses_;          // that no log has any more
  absl::btree_multimap<Micros, OpenInterlude> interludes_;  // by the time at which they can be counted
  std::uint64_t stamp_ = 0;
  std::uint64_t epoch_ = 0;
  Micros restored_us_ = -kNever;  // the cycles before then were counted by the duties of an earlier epoch
  // Up to these times the controllers have said that the duties were in force: lately, and before the last restore.
  mutable Micros vouched_us_ = -kNever;
  Micros vouched_before_restore_us_ = -kNever;
  absl::flat_hash_map<NodeIndex, Micros> adopted_us_;
  Micros watching_since_ = kNever;  // the first table, or the last step of the clock
};

}  // namespace hollowmere::dataplane
