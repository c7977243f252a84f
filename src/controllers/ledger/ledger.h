#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <array>
#include <string_view>
#include <utility>
#include <vector>

#include "ledger/amend.h"
#include "ledger/changes/old_room_index.h"
#include "ledger/draft.h"
#include "ledger/failures/contention.h"
#include "ledger/failures/need.h"
#include "ledger/requests/moves.h"
#include "ledger/requests/request.h"
#include "ledger/store/chain_store.h"
#include "ledger/store/change_store.h"
#include "ledger/tables.h"
#include "model/occupancy.h"

namespace hollowmere::ledger {

// How many idempotency keys, retired statuses and results of changeovers are remembered.
inline constexpr std::size_t kRemembered = 250'000;

struct Effects;
struct FaultyChains;
struct RareEffects;

struct StatusChange {
  ChainPtr before;  // null for a new id
  ChainPtr after;
};

// The grants that a working chain has for its spec, best first. An edit that they still prove keeps them (Put::keeps).
std::vector<GrantId> present_grants(const Chain& chain);

// The ledger's state and its rules. Only the leader applies commands, to a copy (ledger/decider.h). The log holds their
// effects, which every controller replays.
// It trusts a planner's proof, and rechecks on integers all that can have changed since: capacity, health, revisions.
class Ledger {
 public:
  // Tables that are overbooked load as they are. The first advance() takes away the grants that do not fit.
  explicit Ledger(Tables tables, std::size_t remembered = kRemembered);

  // Moves plant time forward, which frees the grants that have drained. An earlier time changes nothing.
  // The wall time stamps whatever happens until the next call.
  void advance(Micros now, Micros wall_us = 0);
  // If more commands of the same log entry follow, it may leave them the upkeep of old rooms that all have in common.
  Outcome apply(const Command& command, bool more_follow = false);
  // Does what a command, or the passing of time, has done to a Decider's ledger. It asks no rule, and checks only the
  // revisions and the capacity. Throws DecodeError if those are wrong, and the ledger is then of no further use.
  Outcome replay(const Effects& effects);
  // For a rehearsal of a failure: goes back to `earlier`, given every change since and the parts whose health differs.
  // No id may be new, and nobody else may have seen the revisions that are taken back.
  void rewind(const Tables& earlier, std::span<const StatusChange> changes, std::span<const PartIndex> parts);
  // Load into the cache what a wave of commands will touch, or the statuses of a wave of ids.
  void prefetch(std::span<const Command> commands) const;
  void prefetch_effects(std::span<const Effects> wave) const;
  void prefetch(std::span<const std::string_view> ids) const { store_.prefetch(tables_, ids); }
  // Every revision since the last call, in order.
  [[nodiscard]] std::vector<StatusChange> take_changes() { return std::exchange(changes_, {}); }
  // The chains on the parts of the last SetHealth or SetMode that kept their status. Their need may have changed.
  [[nodiscard]] const std::vector<ChainPtr>& resettled() const { return resettled_; }
  [[nodiscard]] std::vector<Chore> take_chores() { return tables_.take_chores(); }

  [[nodiscard]] const Tables& tables() const { return tables_; }
  [[nodiscard]] const Plant& plant() const { return *tables_.plant; }
  // The one that has led to the present plant. Null if the ledger was loaded with that.
  [[nodiscard]] const PlantChangePtr& plant_change() const { return plant_change_; }
  [[nodiscard]] const Occupancy& occupancy() const { return occupancy_; }
  [[nodiscard]] View view() { return std::make_shared<const Tables>(frozen_tables()); }
  // The same, for a Decider to begin with.
  [[nodiscard]] Tables frozen_tables();
  // Null if the id is unknown or forgotten.
  [[nodiscard]] ChainPtr find(std::string_view id) const { return store_.find(tables_, id); }
  // The same, but also null for a retired chain that holds nothing. That is much quicker for those.
  [[nodiscard]] ChainPtr find_live(std::string_view id) const { return store_.find_live(tables_, id); }
  // The chains with a grant on any of these parts, or a duty at one, oldest revision first.
  [[nodiscard]] std::vector<ChainPtr> chains_on(const std::vector<PartIndex>& parts) const;
  // The chains whose sources have yet to confirm their order, oldest revision first.
  [[nodiscard]] std::vector<ChainPtr> unconfirmed_chains() const { return store_.unconfirmed(tables_); }
  // Null if the id is unknown, or the change ended long ago.
  [[nodiscard]] ChangePtr find_change(ChangeId id) const;
  [[nodiscard]] std::int64_t chains_left_in(ChangeId id) const { return change_store_.tally(id).members; }
  // The first timed change that asks for the chain's present spec, and has yet to hold room for that. Null if none
  // does.
  [[nodiscard]] ChangePtr change_that_keeps(const Chain& chain) const;
  // The refusal of a request that would change a part of an open change.
  [[nodiscard]] std::optional<Outcome> conflict_of(const Decide& decide) const;
  // An open change whose end is worth a short wait: the request conflicts with it, or would abort it after it is armed.
  [[nodiscard]] ChangePtr change_in_the_way(const Decide& decide) const;
  // Why a step can never take effect as things stand: its condition is stale, or it retires an unknown id.
  [[nodiscard]] RefusalPtr mismatch(const Step& step) const;
  // Why that step of a timed request cannot be set for its instant, if it cannot.
  [[nodiscard]] RefusalPtr untimely(const Decide& decide, std::size_t index) const;
  // For each step: whether it is a put of a spec that its chain has a version for.
  [[nodiscard]] std::vector<bool> unchanged(const Decide& decide) const;
  // The grants whose room the request may take if it has to (ledger/requests/request.h).
  [[nodiscard]] std::vector<GrantPtr> reusable(const Decide& decide) const;
  // The room that is kept for the chains which the request names, and which it may use (ledger/changes/old_room.h).
  [[nodiscard]] std::vector<GrantPtr> old_room_for(const Decide& decide) const;
  // Whether the request's grants would take room that a displaced chain is waiting for. Applying it checks this again.
  [[nodiscard]] bool must_wait(const Decide& decide) const;
  // The nominations that name one of the request's ids.
  [[nodiscard]] std::vector<NominationPtr> nominations_of(const Decide& decide) const { return nominated_.of(decide); }
  // Of all timed changes.
  [[nodiscard]] std::vector<Instant> instants() const;
  // When advance() next has a grant to free, or kNever.
  [[nodiscard]] Micros next_drained() const { return expiries_.empty() ? kNever : expiries_.begin()->first.first; }
  // The same, or when it has a nomination to end or a change to move on.
  [[nodiscard]] Micros next_expiry() const {
    return std::min(
        {nominated_.first_end(), next_drained(), change_store_.next_due(), contention_.displaced.next_lapse()});
  }

 private:
  friend class Decider;
  class Decision;
  using Grants = absl::flat_hash_set<GrantPtr>;
  using Key = std::pair<std::uint64_t, std::uint64_t>;

  Outcome outcome_of(const Command& command, bool tends_old_rooms);
  Outcome run(const Decide& decide);
  Outcome run(const Commit& request);
  Outcome run(const Cancel& request);
  Outcome run(const Started& started);
  Outcome run(const Confirm& confirm);
  Outcome run(const Checked& checked);
  Outcome run(const Vacated& vacated);
  Outcome run(const ClaimStates& claim);
  Outcome run(const Retime& retime);
  Outcome run(const Forget& forget);
  Outcome run(const SetHealth& set);
  Outcome run(const SetMode& set);
  Outcome run(const Repair& repair);
  Outcome run(const SetPlant& set);
  Outcome run(const RaiseFeatures& raise);
  void take_plant(PlantChangePtr change);
  void follow_plant(const SetPlant& set, const Plant& previous);
  void reissue_reworded(const Plant& previous, Revision up_to);
  void take_unsound_grants();
  void raise_features(std::uint32_t version);
  static Outcome run(const Refuse& refuse) { return {.refusal = refuse.refusal}; }
  template <class Other>
  Outcome run(const Other& other) {
    return amend(tables_, chronicle(), other);
  }

  [[nodiscard]] std::optional<Outcome> objection(const Decide& decide, const Wishes& wishes,
                                                 const std::vector<bool>& same) const;
  bool book_all(const std::vector<GrantPtr>& grants);
  bool book_instead(const std::vector<GrantPtr>& grants, const std::vector<GrantPtr>& yielding);
  [[nodiscard]] std::vector<GrantPtr> not_owed(std::vector<GrantPtr> grants, const Wishes& wishes) const;
  std::optional<Grants> make_room(const Decide& decide, const Wishes& wishes, const std::vector<GrantPtr>& grants);
  Outcome make(const Decide& decide, const Wishes& wishes, const Grants& in_the_way);
  void add_grants(const Draft& chain, Version& version, const std::vector<GrantPtr>& grants, GrantId twin = 0);
  void begin_version(Draft& chain, Version version, const std::vector<GrantPtr>& grants);
  [[nodiscard]] bool competes(std::span<const GrantPtr> grants) const;
  [[nodiscard]] bool yields(const std::vector<GrantPtr>& booked);
  [[nodiscard]] Instant instant_of(const Decide& decide) const;
  [[nodiscard]] std::vector<ChangePtr> changes_set_for(Micros wall_us) const;
  [[nodiscard]] bool is_undecided(ChangeId id) const;
  ChangePtr take_step(const Change& change, Event event);
  bool drive(ChangeId id, Event event);
  void overtake(const ChainPtr& chain, ChangeId timed);
  ChainPtr join(const Change& timed, const Version& former);
  void pass_on_kept_chains(const Change& timed, std::span<const ChainPtr> members);
  void await_former_chains(const Change& change);
  void publish_following(const ChainPtr& before, const Change& change);
  [[nodiscard]] Stamp stamp_of_switch(const Change& timed) const;
  void advance_changes();
  void advance_alone(const Chain* before, Draft& chain);
  ChainPtr readmit(const ChainPtr& before, const std::vector<GrantPtr>& booked);
  ChainPtr begin_waiting(const Put& put, const ChainPtr& before);
  Outcome move_each(const Decide& decide);
  Outcome nominate(const Decide& decide, const std::vector<bool>& same);
  [[nodiscard]] bool book_move(const Move& move, const Decide& decide);
  ChainPtr begin_move(const Move& move, Purpose purpose);
  [[nodiscard]] bool spares_nominations(const Decide& decide, const std::vector<GrantPtr>& grants,
                                        const std::vector<GrantPtr>& yielding);
  void end_nominations(absl::FunctionRef<bool(const Nomination&)> ends);
  void end_nominations_of(const Decide& decide);
  void rebook_old_room(const Chain* before, const Chain& after);
  ChainPtr set_old_room(const ChainPtr& before, std::optional<OldRoom> room);
  bool return_to_old_room(const ChainPtr& before, bool is_last_chance);
  void note_due_old_rooms(const Chain& before, const Chain& after);
  void tend_old_rooms();
  void tend_old_rooms(ChangeId id, std::vector<ChainPtr> chains);
  void end_waits_for_room();
  void resettle(const std::vector<PartIndex>& parts);
  void weigh_stakes(std::span<const PartIndex> parts, bool any);
  void free_lost_grants(std::span<ChainPtr> chains);
  void revoke(const ChainPtr& before, const Repair::Item& item, bool is_current);
  [[nodiscard]] bool place(const ChainPtr& before, const Need& need, const Repair::Item& item);
  [[nodiscard]] bool keep_spared_sinks(Draft& chain, Version& version, const Need& need, const Repair::Item& item);
  [[nodiscard]] bool preempt(const Spec& winner, const Repair::Item& item, std::vector<GrantPtr> yielding);
  void promote(const ChainPtr& before, const Need& need);
  [[nodiscard]] bool book_from_reserve(const Standing& claim, const GrantPtr& grant);
  void count_opening(const Grant* freed = nullptr);
  ChainPtr publish(const ChainPtr& before, Draft draft, Telling telling = Telling::as_it_looks);
  ChainPtr store_status(const ChainPtr& before, Chain after, Telling telling);
  ChainPtr refresh(const ChainPtr& before);
  ChainPtr expel(const ChainPtr& before);
  [[nodiscard]] bool is_resting(const std::string& id) const;
  [[nodiscard]] bool is_passed_over(const std::string& id) const;
  [[nodiscard]] bool is_time_resting() const;
  void take_timed_steps();
  void drop_drained_grants(Version& version) const;
  static Micros first_expiry(const Chain& chain);
  Chronicle chronicle() { return {tables_, stamp_, remembered_}; }
  void replace_expiry(const Chain* before, const Chain& after);
  [[nodiscard]] std::size_t prefetch_expiries() const;
  void replay_rare(const RareEffects& rare);
  void replay_statuses(const Effects& effects);
  void renew_needs(const std::vector<PartIndex>& parts, Revision settled_after);
  void remember(const Claim& claim, const Outcome& outcome);
  auto& shard(const Claim& claim) { return decided_[claim.key_low % decided_.size()]; }
  [[nodiscard]] const auto& shard(const Claim& claim) const { return decided_[claim.key_low % decided_.size()]; }

  Tables tables_;
  std::size_t remembered_;
  bool keeps_the_past_ =
      true;  // a Decider's ledger keeps no history, ended duties or answers, since no rule reads them
  ChainStore store_;
  ChangeStore change_store_;
  Occupancy occupancy_;
  PlantChangePtr plant_change_;
  bool may_be_unsound_ = false;  // some grant may overbook the plant or lack a proof (ledger/grants/unsound_grants.cpp)
  Contention contention_;
  NominationIndex nominated_;
  OldRoomIndex old_rooms_;
  ChangeId being_made_ = 0;  // while a request takes effect: its change. No other moves on meanwhile.
  std::shared_ptr<const FaultyChains> faulty_;  // null if there are none
  bool cannot_refuse_ = false;                  // what is being applied is a verdict, a repair or the passing of time
  // Positions in tables_.decisions. Split up, so that no rehash holds up a decision for long.
  std::array<absl::flat_hash_map<Key, std::size_t>, 64> decided_;
  // Present statuses, by when their next grant has drained and then by revision.
  absl::btree_map<std::pair<Micros, Revision>, const Chain*> expiries_;
  std::vector<std::pair<ChangeId, Event>> setbacks_;  // that publishing has found, for advance_changes()
  std::vector<StatusChange> changes_;
  std::vector<ChainPtr> resettled_;
  Stamp stamp_;            // of the command that is being applied
  AuthorPtr last_author_;  // which the chains of one changeover share
};

}  // namespace hollowmere::ledger
