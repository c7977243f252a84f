// How a request takes effect, once its new grants are booked.

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/core.h>
#include <algorithm>
#include <map>

#include "ledger/changes/candidate.h"
#include "ledger/changes/kept_chains.h"
#include "ledger/changes/old_room.h"
#include "ledger/grants/duty.h"
#include "ledger/grants/state_rules.h"
#include "ledger/ledger.h"

namespace hollowmere::ledger {

class Ledger::Decision {
 public:
  // The grants in `in_the_way` are still booked, and must go at once.
  Decision(Ledger& ledger, const Decide& decide, const Wishes& wishes, const Grants& in_the_way)
      : ledger_(ledger), tables_(ledger.tables_), decide_(decide), wishes_(wishes), in_the_way_(in_the_way) {}

  Outcome make() {
    describe_change();
    ledger_.being_made_ = change_.id;
    if (is_open_) open_change();
    if (!change_.chains.empty()) abort_superseded_changes();
    const bool has_old_room = !change_.chains.empty() && !decide_.at && !tables_.programs->assumed &&
                              !(in_the_way_.empty() && ledger_.old_rooms_.empty());
    if (has_old_room) free_rests();
    Outcome outcome{.statuses = std::vector<ChainPtr>(wishes_.size())};
    // Those that free come first, so that no revision is overbooked.
    for (std::size_t index = 0; index < wishes_.size(); ++index) {
      const Wish& wish = wishes_[index];
      outcome.statuses[index] = wish.chain;
      if (wish.put == nullptr && takes_part(wish)) outcome.statuses[index] = retire(wish);
      if (wish.put != nullptr && decide_.changeover && !wish.is_paired && is_in_the_way(wish)) make_way(wish);
    }
    for (std::size_t index = 0; index < wishes_.size(); ++index) {
      if (wishes_[index].put != nullptr && takes_part(wishes_[index])) outcome.statuses[index] = put(wishes_[index]);
    }
    if (has_old_room) keep_old_room();
    const bool only_keeps =
        change_.chains.empty() && !change_.as_they_are.empty() && std::ranges::none_of(wishes_, &Wish::candidate);
    if (const ChangeId id = only_keeps ? keep_as_they_are(outcome) : finish_change(); id != 0) outcome.changes = {id};
    for (std::size_t index = 0; index < wishes_.size(); ++index) {
      if (const ChangePtr timed = change_to_join(ledger_, decide_, wishes_[index]))
        outcome.statuses[index] = ledger_.join(*timed, wishes_[index].chain->committed());
    }
    ledger_.being_made_ = 0;
    return outcome;
  }

 private:
  static bool takes_part(const Wish& wish) { return !wish.is_met || wish.supersedes; }

  [[nodiscard]] bool is_in_the_way(const Wish& wish) const {
    return !in_the_way_.empty() && wish.chain && std::ranges::any_of(wish.chain->grants, [&](const Holding& holding) {
      return in_the_way_.contains(holding.grant);
    });
  }

  // Its committed version loses its room, and would be missed.
  [[nodiscard]] bool is_interrupted(const Wish& wish) const {
    if (!wish.chain || decide_.at) return false;
    const Version& old = wish.chain->committed();
    if (wish.is_paired && old.state == State::revoked) return true;  // no abort would make it wait for room again
    // A changeover may be aborted for another chain, and would then need even a version that has yet to run.
    if (decide_.changeover ? old.over() : !is_worth_keeping(old)) return false;
    const auto is_taken = [&](const Holding& one) {
      const bool is_missed = !has_not_begun(*wish.chain, one) || (wish.put != nullptr && !is_worth_keeping(old));
      return one.phase != Phase::draining && in_the_way_.contains(one.grant) && is_missed;
    };
    return wish.is_paired || ((wish.put != nullptr || old.spec->attached) && std::ranges::any_of(old.grants, is_taken));
  }

  // In a change that interrupts, only a version that has kept its room has anything to hand over. If the change retires
  // such a version, any chain that it adds may be the successor.
  [[nodiscard]] bool goes_beside(const Wish& wish) const {
    if (!change_.interrupts) return true;
    if (!wish.chain || wish.chain->committed().state == State::retired) return has_later_retire_;
    return is_worth_keeping(wish.chain->committed()) && !is_interrupted(wish);
  }

  // In a change that interrupts: it is a retire whose room is not needed, so its chain runs on until the switch.
  [[nodiscard]] bool retires_later(const Wish& wish) const {
    return wish.put == nullptr && takes_part(wish) && !wish.is_paired && !is_in_the_way(wish) &&
           is_worth_keeping(wish.chain->committed());
  }

  // An abort leads back to the specs before the superseded change. If that one has interrupted them, they are gone.
  [[nodiscard]] bool supersedes_an_interruption(const Wish& wish) const {
    const ChangePtr old = wish.supersedes ? ledger_.find_change(wish.candidate->change) : nullptr;
    return old && old->interrupts;
  }

  // Of a timed request: the chain has what it asks already, and needs no candidate for that.
  [[nodiscard]] bool is_as_asked(const Wish& wish) const {
    if (!wish.chain || wish.is_paired || (wish.candidate != nullptr && wish.is_met)) return false;
    if (wish.put != nullptr) return needs_no_plan(decide_, wish);
    return wish.chain->committed().state == State::retired && wish.chain->immediate() == nullptr;
  }

  // A timed change with no member is superseded by naming one of the chains that it has noted. A request that puts all
  // members of another back is meant as a cancel of that alone.
  [[nodiscard]] std::vector<ChangePtr> superseded_without_members() const {
    const auto becomes_a_member = [&](const Wish& wish) { return takes_part(wish) && !is_as_asked(wish); };
    if (std::ranges::any_of(wishes_, &Wish::candidate) && std::ranges::none_of(wishes_, becomes_a_member)) return {};
    std::vector<ChangePtr> changes = ledger_.changes_set_for(change_.at->wall_us);
    std::erase_if(changes, [&](const ChangePtr& old) {
      const auto is_noted = [&](const Step& step) { return std::ranges::binary_search(old->as_they_are, id_of(step)); };
      return ledger_.chains_left_in(old->id) > 0 || std::ranges::none_of(decide_.steps, is_noted);
    });
    return changes;
  }

  void find_superseded_changes() {
    absl::flat_hash_set<ChangeId> known;
    if (decide_.at) superseded_ = superseded_without_members();
    for (const Wish& wish : wishes_) {
      if (!wish.supersedes || !known.insert(wish.candidate->change).second) continue;
      if (ChangePtr old = ledger_.find_change(wish.candidate->change)) superseded_.push_back(std::move(old));
    }
  }

  // The chains that a superseded change has only noted show in no status, so no client can be asked to name them too.
  void note_chains_as_they_are() {
    std::map<std::string_view, std::uint64_t> notes;
    for (const ChangePtr& old : superseded_) {
      for (std::size_t index = 0; index < old->kept_specs.size(); ++index)
        notes.emplace(old->as_they_are[index], old->kept_specs[index]);
    }
    for (std::size_t index = 0; index < wishes_.size(); ++index) {
      const std::string& id = id_of(decide_.steps[index]);
      notes.erase(id);
      if (is_as_asked(wishes_[index])) notes.emplace(id, digest_of(wishes_[index].chain->committed()));
    }
    for (const auto& [id, digest] : notes) {
      change_.as_they_are.emplace_back(id);
      change_.kept_specs.push_back(digest);
    }
  }

  void describe_change() {
    const bool can_fail = can_fail_later(decide_, wishes_);
    change_ = {.id = tables_.revision + 1, .made = ledger_.stamp_, .changed_wall_us = ledger_.stamp_.wall_us};
    change_.knows_who_left = true;
    if (decide_.at) change_.at = ledger_.instant_of(decide_);
    for (std::size_t index = 0; index < wishes_.size(); ++index) {
      const Wish& wish = wishes_[index];
      if (!takes_part(wish) || !wish.is_last_word()) continue;
      change_.chains.push_back(id_of(decide_.steps[index]));
      change_.has_programs |= (wish.put != nullptr ? wish.put->spec : wish.chain->spec)->attached;
      change_.interrupts |= is_interrupted(wish) || (can_fail && supersedes_an_interruption(wish));
      has_later_retire_ |= retires_later(wish);
    }
    find_superseded_changes();
    if (decide_.at) note_chains_as_they_are();
    const auto is_move = [&](const Wish& wish) {
      return wish.put != nullptr && takes_part(wish) && (goes_beside(wish) || wish.is_carried_over());
    };
    is_open_ = !change_.chains.empty() &&
               (change_.interrupts ? change_.has_programs || std::ranges::any_of(wishes_, is_move) : can_fail);
  }

  void open_change() { ledger_.change_store_.store(tables_, change_); }

  // Their chains leave them as they take their part in this one.
  void abort_superseded_changes() {
    const std::string why = superseded_.empty() ? "" : fmt::format("change {} has taken its place", change_.id);
    for (const ChangePtr& old : superseded_)
      ledger_.take_step(*old, {.kind = Event::cancel, .why = make_refusal(Reason::superseded, why)});
  }

  // The chain's last change, if that has given it its present spec or has retired it. Otherwise 0.
  [[nodiscard]] ChangeId change_behind(const ChainPtr& chain) const {
    if (!chain || chain->failed_change || ledger_.change_store_.find_open(tables_, chain->last_change)) return 0;
    return chain->state == State::retired || chain->last_change <= chain->spec_revision ? chain->last_change : 0;
  }

  // A timed request that changes nothing must still hold at its time, whatever is put before then. So its chains are
  // noted in a change that has no member yet, unless one has them all already.
  ChangeId keep_as_they_are(Outcome& outcome) {
    for (const ChangePtr& known : ledger_.changes_set_for(change_.at->wall_us)) {
      const auto is_kept = [&](const Wish& wish) { return !wish.chain || keeps(*known, *wish.chain); };
      if (std::ranges::all_of(wishes_, is_kept)) return known->id;
    }
    // A change is named by a revision, so one status is issued again.
    open_change();
    abort_superseded_changes();
    const ChainPtr chain = std::ranges::find_if(wishes_, [](const Wish& wish) { return wish.chain != nullptr; })->chain;
    const ChainPtr reissued = ledger_.store_status(chain, *chain, Telling::nothing);
    for (ChainPtr& status : outcome.statuses) status = status->id() == chain->id() ? reissued : status;
    return change_.id;
  }

  // A request that changes nothing is answered with the change that has done what it asks.
  ChangeId finish_change() {
    if (tables_.revision < change_.id) {
      const auto* known = std::ranges::find_if(wishes_, &Wish::candidate);
      if (known != wishes_.end()) return known->candidate->change;
      return wishes_.empty() ? 0 : change_behind(wishes_.front().chain);
    }
    const ChangeId id = change_.id;
    change_.state = ChangeState::committed;
    is_open_ ? note_chains_done_at_once() : void(ledger_.change_store_.store(tables_, std::move(change_)));
    return id;
  }

  void note_chains_done_at_once() {
    const ChangePtr open = ledger_.change_store_.find_open(tables_, change_.id);
    if (!open || !open->knows_who_left || ledger_.chains_left_in(open->id) == std::ssize(open->chains)) return;
    Change change = *open;
    for (const std::string& name : change.chains) {
      if (const ChainPtr chain = ledger_.find(name); !chain || !is_in(*chain, change.id))
        change.done_at_once.push_back(name);
    }
    ledger_.change_store_.store(tables_, std::move(change));
  }

  [[nodiscard]] Candidate candidate(Candidate::Kind kind) const {
    return {.change = change_.id,
            .kind = kind,
            .at = change_.at,
            .is_alone = change_.chains.size() == 1,
            .overlaps = tables_.programs->assumed && !change_.at};
  }

  std::optional<Candidate>& place_in(Draft& chain) const { return decide_.at ? chain.timed : chain.immediate; }

  // The chain leaves the change that this one supersedes. True if it has thereby taken its part in this one.
  bool leave_superseded(const Wish& wish, Draft& chain) const {
    chain.last_change = change_.id;
    std::optional<Candidate>& old = place_in(chain);
    if (!wish.supersedes || !old) return false;
    if (!wish.is_carried_over() || !is_open_) {
      chain.aborting.push_back(old->change);
      withdraw(tables_, chain, old);
      return false;
    }
    const Candidate own = candidate(old->kind);
    std::tie(old->change, old->state, old->at, old->is_alone) = std::tie(own.change, own.state, own.at, own.is_alone);
    if (!decide_.at) return true;
    // No source may switch unless all of the new change is ready.
    old->from_us = 0;
    if (old->version) std::tie(old->version->is_held, old->version->from_us) = std::pair(true, 0);
    return true;
  }

  // It gives up the instances that were on their way there.
  void clear_the_way(const Chain& before, Draft& chain) const {
    if (in_the_way_.empty()) return;
    std::erase_if(chain.committed.grants, [&](const Holding& holding) {
      if (!in_the_way_.contains(holding.grant)) return false;
      if (before.duty && !chain.duty && holding.generation == before.duty->generation)
        chain.duty_ended_us = std::min(chain.duty_ended_us, tables_.time_us - latest_deadline_us(*holding.spec));
      return true;
    });
  }

  // A version that loses one of its grants gives up all, so that all of its place is kept as its old room.
  void give_up_twins(Version& version) const {
    const auto stays = [](const Holding& one) { return one.phase != Phase::draining; };
    const auto is_taken = [&](const Holding& one) { return stays(one) && in_the_way_.contains(one.grant); };
    if (!version.spec->attached && std::ranges::any_of(version.grants, is_taken))
      std::erase_if(version.grants, [&](const Holding& one) { return stays(one) && !is_taken(one); });
  }

  ChainPtr retire(const Wish& wish) {
    const ChainPtr before = ledger_.find(wish.chain->id());
    // It was retired long ago, and an earlier step has pushed it out of the remembered ones.
    if (!before || (wish.is_paired && decide_.at)) return wish.chain;
    Draft chain(*before);
    const bool is_carried_over = leave_superseded(wish, chain);
    // Nothing takes this retire back, so no timed change may fall due first and undo it.
    if (change_.interrupts && retires_later(wish) && chain.timed) withdraw(tables_, chain, chain.timed);
    if (is_carried_over && !is_in_the_way(wish)) return ledger_.publish(before, std::move(chain));
    const bool is_gone = chain.committed.state == State::retired && !chain.immediate && !chain.timed;
    const bool can_wait = is_open_ && (!change_.interrupts || retires_later(wish));
    if (!can_wait || wish.is_paired || is_gone) {
      stop(tables_, chain);
      if (!wish.keeps_timed) leave_timed_change(tables_, chain, before->spec);
    } else {
      if (!is_carried_over) place_in(chain) = candidate(Candidate::retire);
      if (is_in_the_way(wish)) {
        if (!chain.immediate->has_switched) {
          // After an abort, the frames of that spec are due until the way back.
          chain.immediate->from_us = std::max(tables_.time_us, chain.committed.from_us);
          pass_frames(tables_, chain);
        }
        // The room may be only the last frames of a version that is over already.
        if (!chain.committed.over()) {
          give_up_twins(chain.committed);
          chain.committed.has_no_place = true;
          chain.committed.trouble =
              make_refusal(Reason::path_failed, fmt::format("change {} has taken its room", change_.id));
        }
      }
    }
    clear_the_way(*before, chain);
    return ledger_.publish(before, std::move(chain));
  }

  // The new grants may lie in them.
  void free_rests() {
    for (const Wish& wish : wishes_) {
      if (!takes_old_room(decide_, wish)) continue;
      const OldRoom& room = **wish.chain->old_room;
      ledger_.set_old_room(ledger_.find(wish.chain->id()), OldRoom{room.change, room.grants});
    }
  }

  // The grants that its chain had before this change, or before one that it supersedes: the best one and its twins.
  [[nodiscard]] std::vector<GrantPtr> lost_place(const Wish& wish) const {
    if (takes_old_room(decide_, wish)) return (*wish.chain->old_room)->grants;
    return is_in_the_way(wish) ? place_in_use(wish.chain->committed()) : std::vector<GrantPtr>();
  }

  void keep_old_room() {
    for (std::size_t index = 0; index < wishes_.size(); ++index) {
      const Wish& wish = wishes_[index];
      const ChainPtr chain = ledger_.find(id_of(decide_.steps[index]));
      if (!chain || !wish.chain || wish.is_paired || chain->committed().state != State::displaced) continue;
      if (std::vector<GrantPtr> grants = lost_place(wish); !grants.empty() && is_in(*chain, change_.id))
        ledger_.set_old_room(chain, OldRoom{change_.id, std::move(grants)});
    }
  }

  // In a changeover, another chain's new grant may be what needs its room.
  void make_way(const Wish& wish) {
    const ChainPtr before = ledger_.find(wish.chain->id());
    Draft chain(*before);
    leave_superseded(wish, chain);
    if (is_interrupted(wish) || chain.committed.over()) stop(tables_, chain);
    clear_the_way(*before, chain);
    ledger_.publish(before, std::move(chain), Telling::nothing);
  }

  ChainPtr put(const Wish& wish) {
    const Put& put = *wish.put;
    const ChainPtr before = tables_.revision >= change_.id ? ledger_.find(put.spec->id) : wish.chain;
    Draft chain = before ? Draft(*before) : Draft(put.spec);
    const bool is_carried_over = leave_superseded(wish, chain);
    if (!decide_.at) chain.failed_change.reset();
    chain.is_successor |= put.is_successor;
    if (needs_no_plan(decide_, wish)) return ledger_.publish(before, std::move(chain));
    // The status may say `retired` only since make_way() has stopped the chain, so the wish decides.
    if (wish.begins_a_life() && !(wish.is_paired && decide_.at)) {
      forget_states(chain);
    } else if (wish.chain) {
      chain.state_witnesses = wish.chain->state_witnesses;
    }
    if (!put.keeps.empty()) {
      edit(put, is_carried_over, chain);
    } else if (is_open_ && goes_beside(wish)) {
      if (before) clear_the_way(*before, chain);
      put_beside(put, chain);
    } else {
      stop(tables_, chain);
      if (before) clear_the_way(*before, chain);
      // An add that is superseded has been aborted, so this is an add too.
      put_at_once(put, wish.chain && wish.chain->duty && wish.chain->committed().state != State::retired, chain);
    }
    return ledger_.publish(before, std::move(chain),
                           is_interrupted(wish) && !wish.is_paired ? Telling::as_changed : Telling::as_it_looks);
  }

  void edit(const Put& put, bool is_carried_over, Draft& chain) {
    Version& version = is_carried_over && chain.immediate->version ? *chain.immediate->version : chain.committed;
    if (is_open_ && !is_carried_over) chain.immediate.emplace(candidate(Candidate::edit)).previous = version.spec;
    ledger::edit(tables_, chain, version, put.spec);
    ledger_.add_grants(chain, version, put.grants, put.keeps.front());
  }

  [[nodiscard]] Version new_version(const Put& put) const {
    return {.spec = put.spec, .generation = tables_.revision + 1, .spec_revision = tables_.revision + 1};
  }

  void put_beside(const Put& put, Draft& chain) {
    Candidate& own = place_in(chain).emplace(candidate(Candidate::put));
    own.overlaps |= !own.at && own.is_alone && may_overlap(*chain.committed.spec, *put.spec);
    Version& version = own.version.emplace(new_version(put));
    version.is_held = !own.overlaps;
    version.is_candidate = true;
    version.has_frames = false;
    // A revocation ends with the next put, so it is no longer the chain's state.
    if (!own.at && chain.committed.over()) chain.committed.has_frames = false;
    ledger_.add_grants(chain, version, put.grants);
  }

  // A chain that was due stays so, and its gap is counted.
  void put_at_once(const Put& put, bool was_due, Draft& chain) {
    ledger_.begin_version(chain, new_version(put), put.grants);
    if (was_due) begin_duty(*tables_.plant, chain, chain.committed, tables_.time_us);
    if (!is_open_) return;
    chain.immediate = candidate(Candidate::interruption);
    chain.committed.is_candidate = true;
  }

  Ledger& ledger_;
  Tables& tables_;
  const Decide& decide_;
  const Wishes& wishes_;
  const Grants& in_the_way_;
  Change change_;
  std::vector<ChangePtr> superseded_;
  bool is_open_ = false;  // otherwise it is committed at once
  bool has_later_retire_ = false;
};

Outcome Ledger::make(const Decide& decide, const Wishes& wishes, const Grants& in_the_way) {
  return Decision(*this, decide, wishes, in_the_way).make();
}

}  // namespace hollowmere::ledger
