#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "base/clocks.h"
#include "ledger/ledger.h"
#include "repair/escape_budget.h"
#include "repair/round.h"
#include "repair/sizes.h"

namespace hollowmere::repair {

// The repair policy: which chains are planned next, and with what means. The leader, what-if and schedule all use it.
//
// A chain is tried once at each step of its verdict. One that finds no place is then parked until room has opened, or
// until a part is back if no room can help. It searches nothing itself, and has one round at a time.
class Queue {
 public:
  // Revocations that are too many to explain at once get their numbers afterwards, up to so many in all.
  // Where no time passes, no doubt is ever settled, and so none is waited for.
  explicit Queue(std::size_t explanations = SIZE_MAX, bool time_passes = true, Sizes sizes = {})
      : explanations_left_(explanations), time_passes_(time_passes), sizes_(sizes) {}

  // Forgets the rounds under way, and takes in every chain.
  void reset(const ledger::Ledger& ledger);
  void on_change(const ledger::Tables& tables, const Chain& chain);
  // The room that it frees was not there for the chains that were revoked before.
  void on_freed(const ledger::Tables& tables, const GrantPtr& grant);
  // Their health or mode has changed, which can change a chain's need though its status stays the same.
  // True if a pass under way should begin again, since its places may be lost or others may come before its chains.
  bool on_parts(const ledger::Ledger& ledger, const std::vector<PartIndex>& parts);
  // The ledger's time stands still while nothing is logged. This tells the queue at which time of the host it was so.
  void note_time(const ledger::Tables& tables, HostTime now) {
    if (std::exchange(noted_us_, tables.time_us) != tables.time_us) noted_at_ = now;
  }

  // Meanwhile the retries of chains that have a home (ledger/failures/home.h) take that or nothing.
  void set_homecoming(bool is_on);

  // Meanwhile a failure has been reported that the ledger does not know of, so only outages get room.
  void set_alarmed(bool is_on) { is_alarmed_ = is_on; }

  // When next_round() has one, if the ledger stays as it is.
  [[nodiscard]] std::optional<HostTime> next_due(const ledger::Tables& tables) const;
  // Whether a chain that is out of service is waiting for a round of less urgent ones to end.
  [[nodiscard]] bool should_yield() const;

  // The net (overdue.cpp) works beside the rounds. This gives the time at which it next takes a chain. Call it after
  // each change of the ledger.
  HostTime keep_time(const ledger::Ledger& ledger, HostTime now, bool leading);
  // Revokes the chains whose time is up.
  [[nodiscard]] ledger::Repair take_overdue(const ledger::Ledger& ledger, HostTime now);
  // From Round::take_refused() of the round under way.
  void on_refused(std::span<const std::string> ids);

  // Null if nothing is due.
  [[nodiscard]] std::shared_ptr<Round> next_round(const ledger::Ledger& ledger, HostTime now);
  // The round's commands have been applied, or never will be. `waits` is from their outcomes.
  void on_round(const ledger::Ledger& ledger, const Round& round, bool waits, HostTime now);
  // After on_round(), if a check has failed while the round was planned. Its chains are tried again one by one. One
  // that fails alone rests, or is revoked if this was its last chance.
  void on_failed_check(const Round& round, HostTime now);

 private:
  // Lower goes first. A round has chains of one class.
  enum class Class : std::uint8_t {
    last_chance,
    first_try,
    second_try,  // its path is down now, so it may use its own room and that of the chains that have left
    carried,
    candidate,  // the path of a version that has no frames
    escape,
    waiting_retry,
    protection,
    retreat,
    free_room,
    retry,
    explanation,
  };
  // Then by priority, and then those with the fewest places, which are the tightest.
  using Urgency = std::tuple<Class, int, std::int32_t, std::string>;

  struct Entry {
    enum class Stage : std::uint8_t { due, planning, parked, awaits_verdict };

    Urgency urgency;
    // A chain is due again when any of these changes.
    std::tuple<Revision, bool, ledger::Need::Kind, Condition, std::size_t> need;
    std::optional<PartIndex> distant_cause;  // whose verdict it waits for, though it has given up its grant there
    bool is_out = false;                     // it has frames and no path
    Micros needs_since_us = 0;               // in plant time, which followers note too
    Stage stage = Stage::due;
    bool refused = false;                 // at an earlier try
    bool lacks_free_room = false;         // by a pass
    bool has_had_its_turn = false;        // in vain, with all that it has a right to
    std::optional<HostTime> waits_until;  // for a place that is in doubt; set at its first last chance
    std::optional<HostTime> out_since;    // if it is out, and on its last chance
    HostTime final_since = kLongAgo;      // when the queue learnt of that
    HostTime spared_until = kLongAgo;     // however long it has been out
    job_pool::Grants draft;               // planned ahead, for a later verdict
    int failed_checks = 0;                // in its rounds, since one of them was planned to its end

    [[nodiscard]] bool awaits_a_pass() const { return is_out && !lacks_free_room; }
  };

  // Chains that found no place, and a count of the openings that they have seen.
  struct Parked {
    absl::flat_hash_set<std::string> ids;
    std::uint64_t seen = 0;
    std::uint64_t woken_at = 0;  // Tables::openings
    HostTime rest_until = kLongAgo;
  };
  using Counts = std::array<std::uint64_t, 2>;  // beside parked_

  // The search for several stages is not complete, and any change may steer it to a place that it has missed.
  static Counts counts_of(const ledger::Tables& tables) { return {tables.reliefs, tables.openings + tables.revision}; }
  static Urgency urgency_of(Class rank, const Chain& chain, ledger::Turn turn);
  struct Started;

  void take_from_lines(const std::string& id);
  void remove(const std::string& id);
  void park(const Plant& plant, const Task& task, const Started& round);
  void rest(const std::string& id, HostTime until);
  void rest_if_circling(const Task& task, HostTime now);
  void rest_escapes_beyond_budget(const ledger::Ledger& ledger, HostTime now);
  [[nodiscard]] bool has_due() const;
  [[nodiscard]] bool are_chains_out(std::span<const Task> tasks) const;
  [[nodiscard]] bool are_many(const ledger::Ledger& ledger, Class last, std::size_t others) const;
  // For a verdict, or for room before that.
  [[nodiscard]] std::size_t count_waiting() const;
  [[nodiscard]] bool any_awaits_a_pass() const;
  // The first chain that is out and has not had its turn, if one is due.
  [[nodiscard]] const Urgency* first_without_a_turn() const;
  [[nodiscard]] HostTime end_of(const Entry& entry) const;
  [[nodiscard]] Round::Options options_for(const ledger::Ledger& ledger, const Urgency& next) const;
  void prepare_pass(const ledger::Ledger& ledger, std::span<const Task> tasks, Round::Options& options);
  void wake_doubtful();
  void wake_cut_off();
  void wake_parked(const ledger::Tables& tables, HostTime now);
  [[nodiscard]] std::vector<HitChain> hit_chains(const ledger::Ledger& ledger, std::span<const Task> tasks);
  [[nodiscard]] std::vector<UntriedChain> await_untried(const ledger::Ledger& ledger, std::span<const Task> tasks,
                                                        HostTime now);
  [[nodiscard]] std::vector<Task> take_tasks(const ledger::Ledger& ledger, Class rank, bool skips_rechecks,
                                             HostTime now, Round::Options& options);

  absl::flat_hash_map<std::string, Entry> entries_;
  absl::btree_set<Urgency> due_;
  std::array<Parked, 2> parked_;              // those that wait for a verdict, and the others
  absl::flat_hash_set<std::string> cut_off_;  // parked until a part or a program is back, or the plant changes
  Micros noted_us_ = kNever;                  // these two by `note_time`
  HostTime noted_at_;
  std::uint64_t plant_version_ = 0;            // in which they are cut off
  absl::flat_hash_set<PartIndex> closed_;      // the parts that take no grants
  absl::flat_hash_set<std::string> doubtful_;  // parked until any part's health changes, or until this time
  HostTime doubts_end_ = host_time(kNever);
  HostTime untried_until_ = kLongAgo;         // when the round under way would no longer keep room for untried chains
  absl::flat_hash_set<std::string> flagged_;  // every chain with a flagged repair, and some that had one
  // The repairs that have not ended the need of a chain that works, since a part last changed.
  absl::flat_hash_map<std::string, std::vector<job_pool::Grants>> given_;

  // The revoked chains that have yet to say what was short, and what has opened since the first of them.
  absl::flat_hash_set<std::string> unexplained_;
  Round::Opened opened_;

  struct Started {
    Class rank;
    HostTime at;
    Counts counts;
    Revision revision = 0;
    bool parts_changed = false;
    bool was_homecoming = false;
    bool is_small = false;       // few chains were out when it began
    bool only_rechecks = false;  // all its chains have had their turns
    bool has_part_come_back = false;
  };
  std::optional<Started> round_;
  std::vector<std::string> newly_final_;  // those that are out on their last chance, and have no `out_since`
  std::optional<HostTime> leading_since_;
  HostTime time_kept_at_ = kLongAgo;
  HostTime woke_at_ = kLongAgo;               // from its last stall
  HostTime gives_up_at_ = host_time(kNever);  // no later than the end of any entry
  Duration host_ahead_{};                     // of the ledger's time, at the least of late
  HostTime host_ahead_at_ = kLongAgo;
  bool is_homecoming_ = false;
  bool is_alarmed_ = false;
  bool retries_start_over_ = false;  // a part has changed, so those that have had their turn come first again
  std::size_t explanations_left_;
  bool time_passes_;
  Sizes sizes_;
  EscapeBudget escapes_{sizes_.escapes_at_once};
};

}  // namespace hollowmere::repair
