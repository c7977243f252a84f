#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <array>
#include <string_view>
#include <utility>
#include <vector>

#include "converter/frozen/ledger/amend.h"
#include "converter/frozen/ledger/chain_store.h"
#include "converter/frozen/ledger/contention.h"
#include "converter/frozen/ledger/lifecycle.h"
#include "converter/frozen/ledger/moves.h"
#include "converter/frozen/ledger/tables.h"
#include "converter/frozen/model/occupancy.h"

namespace frozen::ledger {

// How many idempotency keys, retired statuses and results of changeovers are remembered.
inline constexpr std::size_t kRemembered = 250'000;

struct Change {
  ChainPtr before;  // null for a new id
  ChainPtr after;
};

// The grants that a working chain has for its spec, best first. An edit that they still prove keeps them (Put::keeps).
std::vector<GrantId> present_grants(const Chain& chain);

// The replicated state machine: the same commands and times in the same order give the same state everywhere.
// It trusts a planner's proof, and rechecks on integers all that can have changed since: capacity, health, revisions.
class Ledger {
 public:
  // Throws DecodeError if the tables are overbooked, other than by grants that are yet to be mended.
  explicit Ledger(Tables tables, std::size_t remembered = kRemembered);

  // Moves plant time forward, which frees the grants that have drained. An earlier time changes nothing.
  // The wall time stamps whatever happens until the next call.
  void advance(Micros now, Micros wall_us = 0);
  Outcome apply(const Command& command);
  // Takes away at once the grants that release 0.4.0 would have replaced by and by, since they prove nothing or do not
  // fit. Their chains stay, and are placed again like any that have lost a path. The ledger must be at version 3.
  void finish_mending();
  // Every revision since the last call, in order.
  [[nodiscard]] std::vector<Change> take_changes() { return std::exchange(changes_, {}); }
  [[nodiscard]] std::vector<Chore> take_chores() { return tables_.take_chores(); }

  [[nodiscard]] const Tables& tables() const { return tables_; }
  [[nodiscard]] const Plant& plant() const { return *tables_.plant; }
  [[nodiscard]] const Occupancy& occupancy() const { return occupancy_; }
  // Null if the id is unknown or forgotten.
  [[nodiscard]] ChainPtr find(std::string_view id) const { return store_.find(tables_, id); }
  // The chains with a grant on any of these parts, or a duty at one, oldest revision first.
  [[nodiscard]] std::vector<ChainPtr> chains_on(const std::vector<PartIndex>& parts) const;
  // Why a step can never take effect as things stand: its condition is stale, or it retires an unknown id.
  [[nodiscard]] RefusalPtr mismatch(const Step& step) const;
  // Why that step of a timed request cannot be set for its instant, if it cannot.
  [[nodiscard]] RefusalPtr untimely(const Decide& decide, std::size_t index) const;
  // For each step: whether it is a put of the spec that its chain already has.
  [[nodiscard]] std::vector<bool> unchanged(const Decide& decide) const;
  // The grants whose room the request may take if it has to: those that a changeover retires, those of a move that may
  // interrupt its chain, and those that a move supersedes before they start.
  [[nodiscard]] std::vector<GrantPtr> reusable(const Decide& decide) const;
  // The nominations that name one of the request's ids.
  [[nodiscard]] std::vector<NominationPtr> nominations_of(const Decide& decide) const { return nominated_.of(decide); }
  // When advance() next has a grant to free, or kNever.
  [[nodiscard]] Micros next_drained() const { return expiries_.empty() ? kNever : expiries_.begin()->first.first; }
  // The same, or when it has a nomination to end or a timed change to make.
  [[nodiscard]] Micros next_expiry() const { return std::min({nominated_.first_end(), next_drained(), next_switch_}); }

 private:
  using Resources = absl::flat_hash_set<ResourceIndex>;
  using Key = std::pair<std::uint64_t, std::uint64_t>;

  // The changes that are set for one time.
  struct Switch {
    Micros plant_us = 0;
    absl::btree_set<std::string> ids;
  };

  Outcome run(const Decide& decide);
  [[nodiscard]] RefusalPtr refusal_of(const Cancel& request) const;
  Outcome run(const Cancel& request);
  Outcome run(const Started& started);
  Outcome run(const FailTrial& failure);
  Outcome run(const Retime& retime);
  Outcome run(const Forget& forget);
  Outcome run(const SetHealth& set);
  Outcome run(const SetMode& set);
  Outcome run(const Repair& repair);
  Outcome run(const SetPlant& set);
  Outcome run(const RaiseFeatures& raise);
  void adopt_rules_of_030();
  void mend_grants();
  void withdraw(const std::string& id, const absl::flat_hash_set<GrantId>& grants, std::string_view why);
  void give_up_unfit(const ChainPtr& before);
  void mark_ways_of_all_grants(const SetPlant& set);
  void follow_plant(const SetPlant& set, const Plant& previous);
  static Outcome run(const Refuse& refuse) { return {.refusal = refuse.refusal}; }
  template <class Other>
  Outcome run(const Other& other) {
    return amend(tables_, chronicle(), other);
  }

  [[nodiscard]] std::optional<Outcome> objection(const Decide& decide, const std::vector<bool>& same) const;
  bool book_all(const std::vector<GrantPtr>& grants);
  bool book_instead(const std::vector<GrantPtr>& grants, const std::vector<GrantPtr>& yielding);
  std::optional<Resources> make_room(const Decide& decide, const std::vector<GrantPtr>& grants);
  void add_grants(Chain& chain, const std::vector<GrantPtr>& grants, GrantId twin = 0);
  ChainPtr edit(const Put& put);
  ChainPtr admit(const Put& put, bool interrupts);
  void pass_trial(Chain& chain, const Holding& holding, Micros switched_us) const;
  bool take_back(const ChainPtr& before, RefusalPtr why);
  [[nodiscard]] bool competes(std::span<const GrantPtr> grants) const;
  [[nodiscard]] bool yields(const std::vector<GrantPtr>& booked);
  [[nodiscard]] Instant instant_of(const Decide& decide) const;
  [[nodiscard]] static bool has_spec_then(const Chain& chain, const Spec& spec);
  Outcome set_time(const Decide& decide, const std::vector<bool>& same);
  ChainPtr put_at(const ChainPtr& before, Timed timed, const std::vector<GrantPtr>& grants);
  ChainPtr retire_at(const ChainPtr& before, Timed timed);
  ChainPtr cancel(const ChainPtr& before);
  void add_upcoming(Chain& chain, const std::vector<GrantPtr>& grants);
  void publish_revoked(const ChainPtr& before, Chain revoked);
  [[nodiscard]] bool place_upcoming(const ChainPtr& before, const Need& need, const Repair::Item& item);
  ChainPtr readmit(const ChainPtr& before, const std::vector<GrantPtr>& booked);
  void switch_due();
  void switch_over(const ChainPtr& before);
  void index_switch(const Chain* before, const Chain& after);
  Outcome move_each(const Decide& decide);
  Outcome nominate(const Decide& decide, const std::vector<bool>& same);
  [[nodiscard]] bool book_move(const Move& move, const Decide& decide);
  ChainPtr begin_move(const Move& move, Purpose purpose);
  [[nodiscard]] bool spares_nominations(const Decide& decide, const std::vector<GrantPtr>& grants,
                                        const std::vector<GrantPtr>& yielding);
  void end_nominations(absl::FunctionRef<bool(const Nomination&)> ends);
  void end_nominations_of(const Decide& decide);
  void resettle(const std::vector<PartIndex>& parts);
  void weigh_stakes(std::span<const PartIndex> parts, bool any);
  void free_lost_grants(std::span<ChainPtr> chains);
  void revoke(const ChainPtr& before, const Repair::Item& item, bool is_current);
  [[nodiscard]] bool place(const ChainPtr& before, const Need& need, const Repair::Item& item);
  enum class Booking : std::uint8_t { made, lost, waits };
  [[nodiscard]] Booking book_reservation(const Chain& chain, const Need& need, const Repair::Item& item,
                                         const std::vector<GrantPtr>& lost);
  void keep_spared_sinks(Chain& chain, const Need& need, const Repair::Item& item);
  [[nodiscard]] bool preempt(const Right& right, const Repair::Item& item, std::vector<GrantPtr> yielding);
  void promote(const ChainPtr& before, const Need& need);
  [[nodiscard]] bool book_from_reserve(const Standing& claim, const GrantPtr& grant);
  void count_opening(const Grant* freed = nullptr);
  ChainPtr publish(const ChainPtr& before, Chain after);
  Chronicle chronicle() { return {tables_, stamp_, remembered_}; }
  void replace_expiry(const Chain* before, const Chain& after);
  void remember(const Claim& claim, const Outcome& outcome);
  auto& shard(const Claim& claim) { return decided_[claim.key_low % decided_.size()]; }
  [[nodiscard]] const auto& shard(const Claim& claim) const { return decided_[claim.key_low % decided_.size()]; }

  Tables tables_;
  std::size_t remembered_;
  ChainStore store_;
  Occupancy occupancy_;
  Contention contention_;
  NominationIndex nominated_;
  // Positions in tables_.decisions. Split up, so that no rehash holds up a decision for long.
  std::array<absl::flat_hash_map<Key, std::size_t>, 64> decided_;
  // Present statuses, by when their next grant has drained and then by revision.
  absl::btree_map<std::pair<Micros, Revision>, const Chain*> expiries_;
  absl::btree_map<Micros, Switch> switches_;  // by wall time
  Micros next_switch_ = kNever;
  std::vector<Change> changes_;
  std::vector<ChainPtr> resettled_;
  Stamp stamp_;            // of the command that is being applied
  AuthorPtr last_author_;  // which the chains of one changeover share
};

}  // namespace frozen::ledger
