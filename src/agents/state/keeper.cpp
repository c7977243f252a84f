#include "state/keeper.h"

#include <algorithm>
#include <array>

#include "base/codec.h"
#include "model/state.h"
#include "model/state_names.h"
#include "model/timers.h"
#include "simulator/physics.h"

namespace hollowmere::carrier {
namespace {

// A notice may be lost, and after a spec without state no return makes up for that.
constexpr int kTimesToTellAnEnding = 8;

// The spec's stages with state, with their keys as identities.
StateNames places_in(const protocol::HoldingView& holding) {
  StateNames places = states_of(*holding.spec);
  const std::vector<std::size_t> stages = stages_with_state(*holding.spec);
  for (std::size_t index = 0; index < stages.size(); ++index)
    places.states[index].identity = state_key(holding, stages[index]);
  return places;
}

}  // namespace

Keeper::Keeper(NodeIndex sink, std::unique_ptr<Shelf> shelf, const Service& service, Questions& questions)
    : sink_(sink), shelf_(std::move(shelf)), service_(&service), questions_(&questions) {
  const std::string bytes = shelf_ ? shelf_->read() : "";
  try {
    Decoder decoder(bytes);
    const auto head = decoder.get<Head>();
    kept_ = decoder.get<StageStates>();
    head_ = head;
  } catch (const DecodeError&) {
    // The shelf is empty, so it is of no life of the chain.
  }
}

void Keeper::save() {
  if (shelf_ && !inquest_) shelf_->write(encode(head_) + encode(kept_));
}

// A restored ledger knows nothing of the keepers since its backup. But none can have replaced one that still gets the
// chain's frames.
void Keeper::note_service(const Moment& now) {
  serves_through_restore_ = !service_->is_served && service_->epoch != head_.epoch && !inquest_ &&
                            now.plant < next_due_us_ + micros(timers::kPromise);
}

bool Keeper::has_newest(const protocol::HoldingView& holding, bool has_had_break) const {
  if (head_.life != holding.stateful_since_us) return false;
  if (serves_through_restore_) return true;
  if (head_.epoch != 0 && head_.epoch != service_->epoch) return false;
  // The chain has run without this keeper, and either had no state here or a keeper that makes no claim. Without a
  // break, a grant that it has not had is one to another sink, in a change.
  if (has_had_break && holding.served_grant > head_.newest_grant) return false;
  return head_.claim == claim_of(holding.state_claims, sink_);
}

void Keeper::note_grant(const protocol::HoldingView& holding, Micros changed_us, const Moment& now) {
  const Known known{holding.stateful_since_us, service_->epoch, keeps_since_us(holding.state_witnesses, sink_)};
  const bool is_other_life = known_ && known_->epoch == known.epoch && known_->life != known.life;
  if (is_other_life && holding.phase == Phase::draining) return;
  const bool has_had_break = std::exchange(known_, known) != known;
  const std::int64_t claim = claim_of(holding.state_claims, sink_);
  // The ledger may also take one that this process has stopped asking for.
  if (claim == head_.next_claim || (claim != 0 && claim == claim_.asked_us)) {
    head_.claim = claim;
    head_.next_claim.reset();
    std::erase_if(head_.unrecorded,
                  [&](const StateEnding& one) { return std::ranges::count(claim_.endings, one) > 0; });
  }
  // No witness is left that could bring those back.
  if (known.keeps_since_us == kNever || head_.life != known.life) head_.unrecorded.clear();
  claim_.chain = holding.grant->chain;
  const bool goes_on = inquest_ ? !has_had_break && claim == head_.claim : has_newest(holding, has_had_break);
  const bool had_states_before = known.keeps_since_us < changed_us;
  head_.claim = claim;
  head_.epoch = known.epoch;
  if (has_had_break || !goes_on) had_states_before ? begin_claim(now) : head_.next_claim.reset();
  if (!goes_on) {
    head_.newest_grant = 0;
    if (had_states_before) {
      inquest_.emplace(holding, sink_, *questions_, now);
    } else {
      // Those of the life before are still needed for its last frames.
      take_over(is_other_life && !inquest_ ? kept_ : StageStates());
    }
  }
  const auto recorded = std::ranges::find(holding.state_claims, sink_, &StateClaim::sink);
  if (inquest_ && recorded != holding.state_claims.end()) inquest_->note_endings(recorded->endings);
  head_.newest_grant = std::max({head_.newest_grant, holding.id, holding.served_grant});
  save();
}

// One that is still on its way will do, and the ledger could take it in the place of a second.
void Keeper::begin_claim(const Moment& now) {
  if (head_.next_claim == claim_.asked_us && claim_.replaced_claim == head_.claim) return;
  head_.next_claim = std::max(now.plant, head_.claim + 1);
  claim_ = {.chain = claim_.chain,
            .sink = sink_,
            .asked_us = *head_.next_claim,
            .replaced_claim = head_.claim,
            .endings = head_.unrecorded};
  next_claim_local_ = now.local;
}

Micros Keeper::inquire(const Moment& now, std::vector<protocol::Testimony>& messages) {
  if (known_ && !head_.unrecorded.empty() && !head_.next_claim) {
    begin_claim(now);
    save();
  }
  if (head_.next_claim) {
    if (now.local >= next_claim_local_) {
      next_claim_local_ = now.local + protocol::kAskWitnessEvery;
      messages.push_back(claim_);
    }
    return now.plant + (next_claim_local_ - now.local);
  }
  if (!inquest_) return kNever;
  std::optional<StageStates> states = inquest_->verdict(now);
  if (!states) return now.plant + protocol::kAskWitnessEvery;
  take_over(std::move(*states));
  save();
  return kNever;
}

void Keeper::take_over(StageStates states) {
  head_.life = known_->life;
  head_.untold_reset_us = head_.first_untold_us = std::nullopt;
  head_.last_return.reset();
  head_.places.reset();
  head_.parked = {};
  kept_ = std::move(states);
  note_beginnings(kept_);
  inquest_.reset();
}

// A state that has ended before the sink was told of its beginning is no news any more.
void Keeper::note_beginnings(const StageStates& states) {
  Micros first_us = std::min(head_.first_untold_us.value_or(kNever), head_.untold_reset_us.value_or(kNever));
  for (const StageState& state : states) {
    if (state.parent == 0) first_us = std::min(first_us, state.since_us);
  }
  head_.untold_reset_us = head_.first_untold_us = std::nullopt;
  for (const StageState& state : kept_) {
    if (state.since_us < first_us) continue;
    head_.first_untold_us = first_us;
    head_.untold_reset_us = std::max(head_.untold_reset_us.value_or(first_us), state.since_us);
  }
}

void Keeper::note_told(Micros reset_us) {
  if (head_.untold_reset_us != reset_us) return;
  head_.untold_reset_us = head_.first_untold_us = std::nullopt;
  save();
}

const Stage* Keeper::stage_with(const protocol::HoldingView& holding, std::uint64_t key) const {
  const Spec& spec = *holding.spec;
  for (std::size_t stage = 0; stage < spec.stages.size(); ++stage) {
    if (spec.stages[stage].state_bytes > 0 && state_key(holding, stage) == key && keeper_of(spec, stage).node == sink_)
      return &spec.stages[stage];
  }
  return nullptr;
}

const StageState* Keeper::usable(const protocol::HoldingView& holding, std::uint64_t key) const {
  const StageState* state = find_state(kept_, key);
  const Stage* stage = state != nullptr ? stage_with(holding, key) : nullptr;
  return stage != nullptr && std::ssize(state->bytes) <= stage->state_bytes ? state : nullptr;
}

// A turn counts the frames that it has missed as the cycles of its own spec since its state's instance. So with another
// period, each state gets the instance that lies as many of the new cycles back.
void Keeper::recount_cycles(const Spec& spec, Micros release_us) {
  const std::optional<LastReturn> last = head_.last_return;
  const bool has_other_cycles = last && (last->period_us != spec.period_us || last->rate != spec.rate);
  if (has_other_cycles && release_us <= last->release_us) return;
  head_.last_return = {release_us, spec.period_us, spec.rate};
  if (!has_other_cycles) return;
  const Cycles old_cycles(*last);
  const Cycles cycles(spec);
  const std::int64_t last_cycle = old_cycles.containing(last->release_us);
  const std::int64_t unserved =
      cycles.containing(release_us) - cycles.containing(old_cycles.start_of(last_cycle + 1) - 1) - 1;
  for (StageState& state : kept_) {
    const std::int64_t missed = last_cycle - old_cycles.containing(state.instance_us) - std::exchange(state.skipped, 0);
    state.instance_us =
        cycles.after(release_us, -1 - std::max<std::int64_t>(missed, 0) - std::max<std::int64_t>(unserved, 0));
  }
}

// A shelf has places if release 0.6.0 saved it while the ledger named no states. Each key is then that of a position
// in one spec, and a spec of a change may list its stages in another order, so the states change keys here.
void Keeper::follow_stages(const protocol::HoldingView& holding) {
  if (!head_.places || holding.stateful_since_us != head_.life) return;
  StateNames places = places_in(holding);
  const bool is_new = places != head_.places;
  if (is_new) move_states_to(places);
  // An abort may take them back.
  head_.places = holding.is_candidate ? std::optional(std::move(places)) : std::nullopt;
  if (is_new) save();
}

// A state whose key another takes is parked, since only a result ends it.
void Keeper::move_states_to(const StateNames& places) {
  const std::array known{*head_.places, std::exchange(head_.parked, {})};
  const std::vector<const NamedState*> earlier = predecessors_of(places, known);
  for (StageState& state : kept_) {
    const auto has_its_key = [&](const NamedState* one) { return one != nullptr && one->identity == state.key; };
    if (const auto next = std::ranges::find_if(earlier, has_its_key); next != earlier.end()) {
      state.key = places.states[next - earlier.begin()].identity;
      continue;
    }
    const auto taker = std::ranges::find(places.states, state.key, &NamedState::identity);
    const bool is_in_the_way = taker != places.states.end() && earlier[taker - places.states.begin()] != nullptr;
    const std::uint64_t key =
        std::exchange(state.key, is_in_the_way ? simulator::mix(state.key) + state.name : state.key);
    for (const StateNames& names : known) {
      const auto own = std::ranges::find(names.states, key, &NamedState::identity);
      if (own != names.states.end() && (is_in_the_way || taker == places.states.end()))
        head_.parked.states.emplace_back(*own).identity = state.key;
    }
  }
}

attachment::Buffer Keeper::to_return(const protocol::HoldingView& holding, Micros release_us) {
  follow_stages(holding);
  recount_cycles(*holding.spec, release_us);
  StageStates states;
  for (const std::size_t stage : states_in(*holding.spec, sent_by(sink_))) {
    last_turn_due_us_ = std::max(last_turn_due_us_, release_us + keeper_of(*holding.spec, stage).deadline_us);
    if (const StageState* state = usable(holding, state_key(holding, stage))) states.push_back(*state);
  }
  for (StageState& state : states) state.parent = state.since_us == head_.untold_reset_us ? 0 : state.name;
  return with_states({}, states);
}

bool Keeper::continues(const protocol::HoldingView& holding, const StageStates& states) const {
  return !inquest_ && std::ranges::all_of(states, [&](const StageState& state) {
    const StageState* kept = usable(holding, state.key);
    return state.parent == (kept == nullptr ? 0 : kept->name);
  });
}

bool Keeper::repeats(const StageStates& states) const {
  return std::ranges::all_of(states, [&](const StageState& state) {
    const StageState* kept = find_state(kept_, state.key);
    return kept != nullptr && kept->instance_us == state.instance_us && kept->parent == state.parent;
  });
}

std::optional<Recollection> Keeper::notice_of(const StageStates& states, Micros deadline_us) {
  Recollection notice{.endings = endings_};
  if (endings_to_tell_ > 0 && --endings_to_tell_ == 0) endings_.clear();
  if (!are_unrivalled(states) || last_turn_due_us_ > deadline_us) {
    for (const StageState& state : states) {
      notice.chosen.push_back(
          {std::max(deadline_us, last_turn_due_us_), {.key = state.key, .name = state.name, .parent = state.parent}});
    }
  }
  const bool has_news = !notice.chosen.empty() || !notice.endings.empty();
  return has_news ? std::optional(notice) : std::nullopt;
}

void Keeper::note_ending(const StageState& state, Micros instance_us) {
  const StateEnding ending{state.key, instance_us};
  if (endings_.size() < kMostKeptStates) endings_.push_back(ending);
  endings_to_tell_ = kTimesToTellAnEnding;
  // No inquest can bring back a state of an earlier life, or one that has no witness.
  if (!known_ || known_->keeps_since_us == kNever || state.since_us < head_.life) return;
  if (head_.unrecorded.size() >= kMostKeptStates) head_.unrecorded.erase(head_.unrecorded.begin());
  head_.unrecorded.push_back(ending);
}

void Keeper::keep(const protocol::HoldingView& holding, const StageStates& states, Content content,
                  Micros instance_us) {
  if (kept_.empty() && states.empty()) return;
  StageStates next = states;
  // A stage that the frame did not reach has missed nothing, since a program before it has skipped.
  for (const StageState& state : kept_) {
    const bool has_ended = content == Content::frame && usable(holding, state.key) == nullptr;
    if (find_state(states, state.key) != nullptr) continue;
    if (has_ended) {
      note_ending(state, instance_us);
    } else {
      ++next.emplace_back(state).skipped;
    }
  }
  if (next.size() > kMostKeptStates) {
    // An abort needs those from before the trial, whose lines are the oldest.
    std::ranges::stable_sort(std::span(next).subspan(states.size()), {}, &StageState::since_us);
    next.resize(kMostKeptStates);
  }
  kept_ = std::move(next);
  note_beginnings(states);
  save();
}

}  // namespace hollowmere::carrier
