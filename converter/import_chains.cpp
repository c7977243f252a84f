#include "converter/import_chains.h"

#include <algorithm>
#include <map>

#include "converter/by_tags.h"
#include "converter/frozen/ledger/handover.h"
#include "ledger/changes/candidate.h"
#include "ledger/changes/checks.h"
#include "ledger/grants/duty.h"
#include "ledger/store/change_store.h"

namespace hollowmere::converter {
namespace {

using frozen::ledger::WayBack;
using ledger::Change;
using ledger::Draft;

// The spec that ran before the chain's present one, while that has yet to take over. Otherwise null.
frozen::SpecPtr earlier_spec(const frozen::Chain& old) {
  if (!old.duty || old.duty->generation == old.generation) return nullptr;
  if (old.earlier || old.dormant) return old.earlier ? *old.earlier : *old.dormant;
  const auto running = std::ranges::find_if(old.grants, [&](const frozen::Holding& holding) {
    return holding.generation == old.duty->generation && holding.phase != frozen::Phase::draining;
  });
  return running != old.grants.end() ? running->spec : nullptr;
}

// Moves the grants of the version's generation to it.
void take_grants(Version& from, Version& version) {
  const auto is_own = [&](const Holding& holding) { return holding.generation == version.generation; };
  std::ranges::copy_if(from.grants, std::back_inserter(version.grants), is_own);
  std::erase_if(from.grants, is_own);
}

// A version that an earlier release kept no room for gets some as soon as there is free room.
void note_lack_of_room(Version& version) {
  version.has_no_place =
      std::ranges::count(version.grants, Phase::draining, &Holding::phase) == std::ssize(version.grants);
}

class ChainImporter {
 public:
  ChainImporter(const frozen::ledger::Ledger& old, ledger::Tables& tables) : old_(old), tables_(tables) {}

  void run() {
    const std::vector<frozen::ChainPtr> live = old_.tables().sorted_chains();
    for (const frozen::ChainPtr& chain : live) {
      if (chain->timed) import_timed_change(*chain);
    }
    for (const auto& way : old_.tables().ways_back) import_changeover(*way);
    for (const frozen::ChainPtr& chain : live) {
      if (!draft_of(*chain).immediate && earlier_spec(*chain))
        import_put(*chain, open_change(chain->generation), nullptr);
    }
    for (auto& [id, chain] : drafts_) complete(*old_.find(id), chain);
    for (auto& [id, change] : changes_) resume(change);
    store();
  }

 private:
  // At first the committed version has the chain's present spec, and all of its grants.
  Draft& draft_of(const frozen::Chain& old) {
    const auto known = drafts_.find(old.id());
    if (known != drafts_.end()) return known->second;
    Draft& chain = drafts_.emplace(old.id(), import_status(old)).first->second;
    chain.committed.has_run = old.duty && old.duty->generation == old.generation;
    for (Holding& holding : chain.committed.grants) {
      holding.is_reported = holding.phase != Phase::installing;
      if (chain.committed.has_run && holding.generation == old.generation)
        chain.committed.from_us = std::max(chain.committed.from_us, holding.from_us);
    }
    return chain;
  }

  // The change keeps the number by which clients knew it, if it had one of its own.
  Change& open_change(ChangeId wanted) {
    const ChangeId id = wanted != 0 && !changes_.contains(wanted) ? wanted : ++tables_.revision;
    return changes_[id] = {.id = id};
  }

  static Candidate join(Change& change, Draft& chain, Candidate::Kind kind, const Spec& spec) {
    change.chains.push_back(spec.id);
    change.has_programs |= spec.attached;
    change.made = chain.applied;
    change.changed_wall_us = chain.applied.wall_us;
    chain.last_change = change.id;
    return {.change = change.id, .kind = kind, .at = change.at};
  }

  // Releases before 0.4.0 did not number their timed changeovers, so each of their chains gets a change of its own.
  void import_timed_change(const frozen::Chain& old) {
    const frozen::Timed& next = old.next();
    Draft& chain = draft_of(old);
    Change& change = changes_.contains(next.changeover) ? changes_[next.changeover] : open_change(next.changeover);
    change.at = by_tags<Instant>(next.at);
    const SpecPtr spec = next.spec ? by_tags<SpecPtr>(*next.spec) : chain.committed.spec;
    chain.timed = join(change, chain, next.spec ? Candidate::put : Candidate::retire, *spec);
    copy_by_tags(next.author, change.made.author);
    if (!next.spec) return;
    Version& version = chain.timed->version.emplace(Version{.spec = spec,
                                                            .generation = next.generation,
                                                            .spec_revision = next.generation,
                                                            .is_held = true,
                                                            .is_candidate = true,
                                                            .has_frames = false});
    take_grants(chain.committed, version);
    note_lack_of_room(version);
    if (version.has_no_place) {
      version.trouble = make_refusal(Reason::path_failed, "the path that was reserved for it is lost");
      version.displacement =
          Displacement{old.hindrance ? by_tags<PartIndex>(*old.hindrance) : node_part(spec->source), old.hindered_us};
    }
    if (!old.is_waiting()) return;
    // The chain had taken the timed spec already, since it had none that ran.
    chain.committed.generation = chain.committed.spec_revision = next.generation - 1;
    chain.committed.state = next.revoked ? State::revoked : State::retired;
    next.revoked ? copy_by_tags(*next.revoked, chain.committed.spec) : chain.committed.trouble.reset();
  }

  // Makes the chain's present spec a candidate. If that has taken over already, `replaced` is the spec that an abort
  // brings back, or null if the change has added the chain.
  void import_put(const frozen::Chain& old, Change& change, const frozen::SpecPtr& replaced) {
    Draft& chain = draft_of(old);
    Candidate& candidate = chain.immediate.emplace(join(change, chain, Candidate::put, *chain.committed.spec));
    Version& version = candidate.version.emplace(std::move(chain.committed));
    version.is_candidate = true;
    Version& committed =
        chain.committed = {.spec = version.spec, .state = State::retired, .grants = std::exchange(version.grants, {})};
    take_grants(committed, version);
    const frozen::SpecPtr earlier = earlier_spec(old);
    if (earlier || replaced) {
      committed.generation = committed.spec_revision = earlier ? old.duty->generation : version.generation - 1;
      revive(committed, earlier ? earlier : replaced);
    }
    if (!earlier) return note_switched(chain);
    version.has_frames = false;
    version.is_held = !frozen::ledger::is_on_trial(old) || old.awaits_source || *old.handover_us > tables_.time_us;
    if (version.is_held) {
      // The old status told of the spec that had the frames.
      std::swap(committed.trouble, version.trouble);
      std::swap(committed.displacement, version.displacement);
    } else {
      candidate.from_us = version.from_us = *old.handover_us;
      ledger::pass_frames(tables_, chain);
    }
  }

  static void revive(Version& committed, const frozen::SpecPtr& spec) {
    copy_by_tags(spec, committed.spec);
    committed.state = State::running;
    committed.has_run = true;
    note_lack_of_room(committed);
  }

  void note_switched(Draft& chain) const {
    chain.immediate->from_us = chain.immediate->switched_us = tables_.time_us;
    chain.immediate->has_switched = true;
    chain.committed.has_frames = false;
  }

  // An atomic changeover with a trial that is open, or has just failed. Its chains switched one by one, and each stays
  // as far as it has come.
  void import_changeover(const WayBack& way) {
    if (way.is_made) return;
    const std::vector<const WayBack::Member*> members = frozen::ledger::left_to_undo(old_, way);
    if (members.empty()) return;
    Change& change = open_change(way.revision);
    if (way.why) {
      change.reason = std::make_shared<const Refusal>(
          Refusal{.reason = Reason::no_result, .message = (*way.why)->message, .chains = {way.culprit}});
    }
    for (const WayBack::Member* member : members) {
      const frozen::ChainPtr old = old_.find(member->id);
      if (!old) continue;  // it was retired, and has been forgotten since
      const frozen::SpecPtr replaced = member->earlier ? member->earlier->spec : member->spec.value_or(nullptr);
      if (member->was_retired) {
        Draft& chain = draft_of(*old);
        revive(chain.committed, replaced);
        chain.immediate = join(change, chain, Candidate::retire, *chain.committed.spec);
        note_switched(chain);
      } else if (was_edited(*old, *member)) {
        if (earlier_spec(*old)) continue;  // the put that it was waiting with goes on as a change of its own
        Draft& chain = draft_of(*old);
        chain.immediate = join(change, chain, Candidate::edit, *chain.committed.spec);
        chain.immediate->previous = by_tags<SpecPtr>(replaced);
      } else if (way.why || !old->over()) {
        import_put(*old, change, replaced);
      }
    }
  }

  // An edit leaves a chain its generation. That of a timed put is older than its spec too, but such a put has made the
  // chain due anew, and has replaced its grants.
  static bool was_edited(const frozen::Chain& old, const WayBack::Member& member) {
    if (!member.spec || member.tried != 0 || old.generation == old.spec_revision) return false;
    return old.due_us == 0 || std::ranges::any_of(old.grants, [&](const frozen::Holding& holding) {
             return holding.generation == old.generation && !member.grants.empty() &&
                    *holding.grant == *member.grants.front();
           });
  }

  // Drops what no version needs, and lists the programs that have yet to answer.
  void complete(const frozen::Chain& old, Draft& chain) const {
    std::erase_if(chain.committed.grants, [&](const Holding& holding) {
      return holding.generation != chain.committed.generation && holding.phase != Phase::draining;
    });
    for (Version* version : chain.all_versions()) {
      for (Holding& holding : std::exchange(version->grants, {})) {
        if (holding.phase == Phase::installing || (holding.phase == Phase::active && !version->has_run))
          holding.checklist = ledger::checklist_for(tables_, chain.committed, *version, *holding.grant);
        version->grants.push_back(std::move(holding));
      }
    }
    // After an interruption or a timed change, the new spec is due though it has yet to run.
    const Version* leading = chain.with_frames();
    if (leading != nullptr && (chain.duty ? chain.duty->generation != leading->generation : old.due_us != 0)) {
      const Micros due_us = chain.duty ? tables_.time_us : old.due_us;
      ledger::end_duty(chain, due_us);
      ledger::begin_duty(*tables_.plant, chain, *leading, due_us);
    }
    // A chain that simply runs keeps the status that it had.
    if (chain.immediate || chain.timed || !chain.committed.has_run) ledger::settle(tables_, nullptr, chain);
  }

  // The ledger looks at a change only when something happens to it. So one that waits for nothing is armed, and goes on
  // at its instant, which may be now. The sources of a timed one had been told, so that is always armed.
  void resume(Change& change) {
    bool is_ready = true;
    Micros instant_us = change.at ? change.at->plant_us : tables_.time_us;
    for (const std::string& id : change.chains) {
      Draft& chain = drafts_.at(id);
      Candidate& candidate = **ledger::place_in(chain, change.id);
      candidate.is_alone = change.chains.size() == 1;
      if (change.at) continue;
      is_ready &= candidate.is_ready;
      instant_us = std::max(instant_us, ledger::earliest_switch(tables_, chain));
    }
    if (!change.reason && !is_ready) return;
    change.state = change.reason ? ChangeState::aborting : ChangeState::armed;
    change.instant_us = instant_us;
    for (const std::string& id : change.chains) {
      ledger::follow(tables_, drafts_.at(id), change);
      ledger::settle(tables_, nullptr, drafts_.at(id));
    }
    // All agents have been stopped, so none can be following an older order.
    if (change.reason) change.state = ChangeState::aborted;
  }

  void store() {
    ledger::ChangeStore changes(tables_);
    for (auto& [id, change] : changes_) changes.store(tables_, std::move(change));
    store_retired_chains();
    for (auto& [id, draft] : drafts_) {
      const frozen::ChainPtr old = old_.find(id);
      Chain chain = ledger::status_of(tables_, std::move(draft));
      if (chain.last_change != 0 || chain.state != by_tags<State>(old->state)) chain.revision = ++tables_.revision;
      if (old->duty && chain.duty != by_tags<Duty>(*old->duty))
        tables_.ended.push_back({id, by_tags<Duty>(*old->duty), chain.duty_ended_us, tables_.time_us});
      const bool is_gone = chain.state == State::retired && chain.grants.empty() && !chain.versions;
      const auto status = std::make_shared<const Chain>(std::move(chain));
      is_gone ? tables_.retired.push_back(id, status) : tables_.chains.push_back(status);
    }
  }

  // An id that is in use again has left a gap, which counts towards the number of retired chains that are remembered.
  void store_retired_chains() {
    const auto& retired = old_.tables().retired;
    const auto gap = std::make_shared<const Chain>(Chain{{.spec = std::make_shared<const Spec>()}});
    for (std::size_t at = retired.begin_position(); at < retired.end_position(); ++at) {
      if (const std::string& id = retired.label(at); id.empty() || drafts_.contains(id)) {
        tables_.retired.push_back({}, gap);
      } else {
        tables_.retired.push_back(id, std::make_shared<const Chain>(import_status(*retired.item(at))));
      }
      for (const ledger::Chore& chore : tables_.take_chores()) chore();
    }
  }

  const frozen::ledger::Ledger& old_;
  ledger::Tables& tables_;
  std::map<std::string, Draft> drafts_;
  std::map<ChangeId, Change> changes_;
};

}  // namespace

Chain import_status(const frozen::Chain& old) {
  // Release 0.5.0 has given the number of this list to a flag, and has stored it. Nothing needs the list any more.
  frozen::Chain without_ends = old;
  for (frozen::Holding& holding : without_ends.grants) holding.former_ends.clear();
  auto chain = by_tags<Chain>(without_ends);
  for (Holding& holding : chain.grants) {
    // The answer to a key may still show a grant that was to be mended, with a mark that now means something else.
    if (holding.flaw != Flaw::too_close) holding.flaw = Flaw::none;
  }
  return chain;
}

void import_chains(const frozen::ledger::Ledger& old, ledger::Tables& tables) { ChainImporter(old, tables).run(); }

}  // namespace hollowmere::converter
