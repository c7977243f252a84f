#include "turns/calls.h"

#include <algorithm>

#include "base/prefetch.h"
#include "frames/manifest.h"
#include "frames/slot_times.h"
#include "model/state_copy.h"
#include "model/timers.h"

namespace hollowmere::carrier {
namespace {

using attachment::Cause;

constexpr Micros kAwaitOverrun = 2 * kSecond;
constexpr std::size_t kWorthCopyingAhead = 16'384;

Fate fate_of(Cause cause, bool host_was_late) {
  switch (cause) {
    case Cause::none:
    case Cause::nothing:
      return Fate::on_time;
    case Cause::absent:
      return Fate::absent;
    case Cause::overran:
      return host_was_late ? Fate::host_lag : Fate::overran;
    case Cause::late:
      return Fate::host_lag;
    case Cause::too_large:
      return Fate::too_large;
    default:
      return Fate::failed;
  }
}

// A spec whose change is aborted releases a few more frames.
bool is_tried(const protocol::HoldingView& holding) {
  return (holding.is_candidate && holding.checklist.untested != 0) ||
         (holding.phase == Phase::draining && holding.until_us != 0);
}

// A frame that hangs an untested stage may be deadly, so it gets no fallback before its call is over.
bool has_a_fallback(const Flow& flow, Check stage) {
  return !flow.is_fallback && flow.holding.spec->protection != Protection::none &&
         (flow.holding.checklist.unanswered() & bit_of(stage)) == 0;
}

// The id of the node that sends or makes the message. Those that the grant is without come after its places.
std::string maker_of(const Flow& flow, hollowmere::Message message) {
  const auto place = std::ranges::find(flow.places, message, &Flow::Place::message);
  if (!is_from_source(message)) return place == flow.places.end() ? "" : id_at(flow, place - flow.places.begin());
  const std::vector<NodeIndex>& nodes = place == flow.places.end() ? flow.grant().without : flow.path;
  const std::size_t index = std::ranges::find(nodes, source_of(message)) - nodes.begin();
  return id_at(flow, place == flow.places.end() ? flow.path.size() + index : index);
}

// What a stage is told of each of its inputs.
std::vector<attachment::Origin> origins_of(const Flow& flow, std::size_t stage, std::span<const Message> inputs) {
  const Spec& spec = *flow.holding.spec;
  std::vector<attachment::Origin> origins;
  for (const hollowmere::Message wanted : frame_inputs_of(spec, stage)) {
    attachment::Origin& origin = origins.emplace_back();
    origin.name = origin.node = maker_of(flow, wanted);
    if (!is_from_source(wanted)) {
      const Stage& maker = spec.stages[stage_of(wanted)];
      origin.name = maker.name.empty() ? maker.program : maker.name;
      origin.stage = static_cast<std::uint8_t>(stage_of(wanted) + 1);
    }
    const auto input = std::ranges::find_if(
        inputs, [&](const Message& one) { return flow.places[one.label.frame.hop].message == wanted; });
    const bool is_carried = std::ranges::count(flow.places, wanted, &Flow::Place::message) > 0;
    origin.cause = input != inputs.end() ? input->cause() : is_carried ? Cause::lost : Cause::no_grant;
    if (input != inputs.end()) origin.input = input->payload;
  }
  return origins;
}

// While a repair changes the phase, one camera may have had its turn in the old and another in the new. A join runs on
// the instance that most of its inputs are of, and does without the others. Returns how many those are.
std::size_t keep_one_instance(Message& message, std::span<Message> inputs) {
  const auto count_of = [&](Micros taken_us) {
    return std::ranges::count_if(inputs,
                                 [&](const Message& one) { return one.is_alive() && one.label.taken_us == taken_us; });
  };
  Micros& taken_us = message.label.taken_us;
  for (const Message& input : inputs) {
    if (count_of(input.label.taken_us) > count_of(taken_us)) taken_us = input.label.taken_us;
  }
  for (Message& input : inputs) {
    if (input.is_alive() && input.label.taken_us != taken_us) input.drop(Fate::no_grant);
  }
  return count_of(taken_us);
}

// Of what a join makes of these inputs.
Lineage lineage_of(const Flow& flow, std::size_t stage, std::span<const Message> inputs) {
  Lineage lineage{stages_behind(*flow.holding.spec, made_by(stage)) & ~(StageSet{1} << stage)};
  for (const Message& input : inputs) {
    lineage.spared &= ~stages_passed(flow, input);
    if (input.cause() != Cause::none || input.lineage.borrowed == 0) continue;
    lineage.lender = lineage.borrowed == 0 || lineage.lender == input.lineage.lender ? input.lineage.lender : 0;
    lineage.borrowed |= input.lineage.borrowed;
  }
  return lineage;
}

std::size_t index_of_source(const Spec& spec, hollowmere::Message message) {
  const auto sources = sources_of(spec);
  return std::ranges::find(sources, source_of(message), &Source::node) - sources.begin();
}

// Of a join that has these inputs, and of the joins behind them.
JoinInputs join_inputs_of(const Flow& flow, std::size_t stage, std::span<const Message> inputs) {
  const Spec& spec = *flow.holding.spec;
  JoinInputs all;
  for (const hollowmere::Message wanted : frame_inputs_of(spec, stage)) {
    if (std::ranges::count(flow.places, wanted, &Flow::Place::message) == 0) continue;
    const std::size_t index =
        is_from_source(wanted) ? index_of_source(spec, wanted) : spec.other_sources.size() + 1 + stage_of(wanted);
    const InputSet bit = InputSet{1} << index;
    const auto input = std::ranges::find_if(
        inputs, [&](const Message& one) { return flow.places[one.label.frame.hop].message == wanted; });
    if (input == inputs.end() || input->cause() == Cause::lost || input->cause() == Cause::late) {
      all.lost |= bit;
    } else if (input->is_alive()) {
      all.brought |= bit | input->label.inputs.brought;
      all.lost |= input->label.inputs.lost;
    }
  }
  return all;
}

// Names the checklist's entry for the program that sends or makes the message of that place.
Observation subject_at(const Flow& flow, std::size_t place) {
  const hollowmere::Message message = flow.places[place].message;
  Check check{Check::source};
  if (is_from_source(message)) {
    check.index = index_of_source(*flow.holding.spec, message);
  } else {
    check = {Check::stage, static_cast<std::uint8_t>(stage_of(message))};
  }
  return {flow.grant().chain, flow.holding.generation, flow.path[place], check};
}

// Of the oldest picture that has a part in the inputs.
std::optional<std::int32_t> oldest_exposure(std::span<const Message> inputs) {
  std::optional<std::int32_t> oldest;
  for (const Message& input : inputs) {
    const std::optional<std::int32_t> own = input.cause() == Cause::none ? input.label.exposure_us : std::nullopt;
    if (own && (!oldest || *own < *oldest)) oldest = own;
  }
  return oldest;
}

// As Label::exposure_us. A program may say anything, so the time is brought within what the label holds.
std::int32_t exposure_from(HostTime taken, HostTime release) {
  const Micros taken_us = std::clamp(micros(taken), micros(release) + INT32_MIN, micros(release) + INT32_MAX);
  return static_cast<std::int32_t>(taken_us - micros(release));
}

// False if a triggered frame has come without its part, so that nobody knows its recipe.
bool add_part_and_params(attachment::Turn& turn, const Spec& spec, const Message& message) {
  const std::string* params = &spec.params;
  if (spec.trigger) {
    const std::optional<Manifest> manifest = manifest_of(message);
    const Part* part = manifest ? manifest->frame_of(message.label.taken_us) : nullptr;
    if (part == nullptr || manifest->recipe > spec.recipes.size()) return false;
    turn.part_tag = part->tag;
    if (manifest->recipe > 0) params = &spec.recipes[manifest->recipe - 1].params;
  }
  if (!params->empty()) turn.params = attachment::Buffer::copy_of({params->c_str(), params->size() + 1});
  return true;
}

// The stage has too few inputs. That is no miss if all that could have come were skipped.
void explain_lack(Message& message, std::span<const Message> inputs, std::size_t carried) {
  const auto has_failed = [](const Message& input) {
    return !input.is_alive() && (input.cause() != Cause::absent || input.culprit() != 0);
  };
  if (const auto failed = std::ranges::find_if(inputs, has_failed); failed != inputs.end()) {
    message.label.culprit = failed->label.culprit;
    message.label.content = failed->label.content;
    message.dropped_on = failed->dropped_on;
    return message.drop(failed->label.frame.fate);
  }
  message.label.content = Content::no_frame;
  // With none at all, they have been let go.
  if (inputs.size() < carried) return message.drop(inputs.empty() ? Fate::host_lag : Fate::lost);
  for (const Message& input : inputs) {
    if (input.label.content == Content::stage_skip) message.label.content = Content::stage_skip;
  }
  message.payload = {};
}

}  // namespace

void Calls::call_source(const Flow& flow, Message message, Micros finish_us, Micros of_use_us, const Moment& now) {
  const Micros release_us = message.label.taken_us = message.label.frame.release_us;
  const attachment::Program source{attachment::Role::source, flow.places[message.label.frame.hop].node->spec.id,
                                   flow.holding.spec->id};
  call(flow, source, message, {}, {},
       {release_us - flow.period_us / 2, release_us, std::max(release_us, finish_us), kNever, of_use_us}, now);
}

void Calls::borrow_frame(const Flow& flow, const protocol::Frame& frame) {
  const Cycles cycles(flow);
  Call* const known = find({.chain = flow.grant().chain,
                            .cycle_us = cycles.start_of(cycles.containing(frame.release_us) - 1),
                            .period_us = flow.period_us,
                            .node = flow.path[frame.hop],
                            .stage = 0,
                            .generation_or_bytes = most_bytes(flow, frame.hop)});
  if (known == nullptr) return;
  Call& call = *known;
  if (call.spec->params != flow.holding.spec->params) return;
  call.fate ? answer(call, {frame}) : call.waiting.push_back({frame});
}

void Calls::call_stage(const Flow& flow, Message message, std::vector<Message> inputs, const Window& window,
                       const Moment& now) {
  const std::uint32_t hop = message.label.frame.hop;
  const attachment::Program program = stage_on(flow, hop);
  shortage_.note_use(
      program, message.label.frame.grant,
      {window.start_us + window.early_us, window.due_us + window.early_us, flow.period_us, Cycles(flow).length_us()},
      now.plant);
  if (flow.legs[hop].inputs <= 1) {
    const auto leads_here = [&](const Flow::Place& place) { return std::ranges::count(place.next, hop) > 0; };
    inputs.emplace_back(message).label.frame.hop = std::ranges::find_if(flow.places, leads_here) - flow.places.begin();
  }
  const std::size_t stage = stage_of(flow.places[hop + 1].message);
  // From here on only the frames count as inputs. The message may stand for the state's return, if that came last.
  TurnStates states(flow, stage, inputs, witness_);
  const std::size_t returns = flow.holding.spec->stages[stage].state_bytes > 0 ? 1 : 0;
  if (returns > 0 && !inputs.empty()) {
    const protocol::Frame frame = message.label.frame;
    const std::optional<Lapse> lapse = message.lapse;
    (message = inputs.front()).label.frame = frame;
    if (lapse) message.lapse = lapse;
  }
  if (frame_inputs_of(*flow.holding.spec, stage).size() > 1) message.label.inputs = join_inputs_of(flow, stage, inputs);
  if (inputs.size() > 1 && keep_one_instance(message, inputs) + returns < flow.legs[hop].needed)
    return answered_.emplace_back(Answered{std::move(message)}).message.drop(Fate::no_grant);
  std::vector<attachment::Origin> origins = origins_of(flow, stage, inputs);
  const std::size_t usable = std::ranges::count(origins, Cause::none, &attachment::Origin::cause);
  const bool copies = is_copy(flow.holding.spec->stages[stage]);
  if (usable + returns < inputs_needed(*flow.holding.spec, stage)) {
    explain_lack(message, inputs, flow.legs[hop].inputs - returns);
    if (message.is_alive()) message.payload = states.end({}, std::nullopt);
    if (copies && message.is_alive() && message.label.content == Content::stage_skip)
      report_.observations.push_back(subject_at(flow, hop + 1));
    report_.turns.push_back({program, flow.grant().chain, message.label.taken_us, Cycles(flow).length_us(),
                             TurnEnd::spared, static_cast<std::uint8_t>(stage + 1)});
    return answered_.push_back({std::move(message)});
  }
  if (!states.is_whole()) return answered_.emplace_back(Answered{std::move(message)}).message.drop(Fate::lost);
  message.label.exposure_us = oldest_exposure(inputs);
  if (origins.size() > 1) message.lineage = lineage_of(flow, stage, inputs);
  message.payload = std::ranges::find(origins, Cause::none, &attachment::Origin::cause)->input;
  if (!copies) return call(flow, program, message, std::move(origins), std::move(states), window, now);
  Observation& seen = report_.observations.emplace_back(subject_at(flow, hop + 1));
  if (std::cmp_less_equal(message.payload.size(), flow.holding.spec->stages[stage].out_bytes)) {
    message.payload = states.end(std::move(message.payload), std::nullopt);
  } else {
    std::tie(seen.kind, seen.fate) = std::pair(Observation::bad, Fate::too_large);
    message.drop(seen.fate);
  }
  answered_.push_back({std::move(message)});
}

void Calls::expect_input(const Flow& flow, const Message& message, const Moment& now) {
  if (message.payload.size() < kWorthCopyingAhead || is_state_return(flow, message.label.frame.hop)) return;
  for (const std::uint32_t hop : flow.places[message.label.frame.hop].next) {
    if (flow.legs[hop].is_link) continue;
    host_.copy_ahead(stage_on(flow, hop), message.payload, on_host(deadline_of(flow, message.label), now));
  }
}

void Calls::inherit(const Flow& flow, const Moment& now) {
  const Cycles cycles(flow);
  const Instance ahead(cycles, now.plant + cycles.length_us());
  for (const protocol::PlaceIndex place : flow.sources) {
    Instance& last = last_turns_[{flow.grant().chain, flow.path[place]}];
    if (ahead.name_us > last.name_us) last = ahead;
  }
}

Calls::Call* Calls::find(const Key& key) {
  const auto tags = by_place_.find(key.place());
  if (tags == by_place_.end()) return nullptr;
  for (const std::uint64_t tag : tags->second) {
    if (Call& call = calls_.at(tag); call.key.generation_or_bytes == key.generation_or_bytes) return &call;
  }
  return nullptr;
}

// Specs of one phase may share a stage's slots. Both have a frame for them if a camera has heard late of the change.
bool Calls::has_rival(const Key& key, Micros release_us, const Window& window) const {
  const auto tags = by_place_.find(key.place());
  return tags != by_place_.end() && std::ranges::any_of(tags->second, [&](std::uint64_t tag) {
           const Call& other = calls_.at(tag);
           return other.release_us == release_us && other.start_us < window.due_us && window.start_us < other.due_us;
         });
}

// A hang counts as a death only after a second, in which each further frame would take another process. So while a
// chain's frames are overdue in processes, they get no more of those than Quarantine lets them crash, if other chains
// may need them.
bool Calls::may_hang_too_many(Call& call, const Moment& now) {
  Crew& crew = crews_[call.program];
  const ChainKey last = std::exchange(crew.last_caller, call.key.chain);
  if (last != kNoChain && last != call.key.chain)
    crew.shared_until_us = std::max(crew.shared_until_us, latest_next_frame_us(now.plant, call.between_frames_us()));
  std::size_t taken = 0;  // of the processes that count as ready
  std::size_t overdue = 0;
  std::erase_if(crew.lone_calls, [&](std::uint64_t tag) {
    const auto found = calls_.find(tag);
    if (found == calls_.end() || found->second.grip == Grip::none) return true;
    const Call& earlier = found->second;
    // A process that still has it is reported as stuck by then.
    if (!earlier.is_stuck && now.plant > earlier.finish_us + micros(timers::kFailingAfter + 2 * timers::kTick))
      return true;
    if (earlier.frames() != call.frames()) return false;
    taken += earlier.grip != Grip::hangs ? 1 : 0;
    overdue += earlier.grip != Grip::in_hand ? 1 : 0;
    return false;
  });
  call.follows_an_overdue_one = overdue > 0;
  if (taken >= crew.processes || (now.plant > crew.shared_until_us && !call.is_on_a_spare)) return false;
  const bool takes_the_last = taken + 1 == crew.processes;
  return overdue >= (call.is_on_probation ? 1U : 2U) || (overdue > 0 && takes_the_last && call.is_on_a_spare);
}

void Calls::call(const Flow& flow, const attachment::Program& program, const Message& message,
                 std::vector<attachment::Origin> origins, TurnStates states, const Window& window, const Moment& now) {
  const Spec& spec = *flow.holding.spec;
  const protocol::Frame& frame = message.label.frame;
  const bool is_source = program.role == attachment::Role::source;
  const std::size_t place = is_source ? frame.hop : frame.hop + 1;  // of its output
  const std::size_t stage = is_source ? 0 : stage_of(flow.places[place].message) + 1;
  const Instance instance(Cycles(flow), message.label.taken_us);
  const Key key{.chain = flow.grant().chain,
                .cycle_us = instance.start_us,
                .period_us = flow.period_us,
                .node = flow.path[place],
                .stage = static_cast<std::uint8_t>(stage),
                .generation_or_bytes = stage == 0 ? most_bytes(flow, place) : flow.holding.generation};
  Call* const known = find(key);
  if (is_source && known == nullptr) {
    Instance& last = last_turns_[{key.chain, key.node}];
    if (!instance.follows(last)) return;
    last = instance;
  }
  if (!is_source && known == nullptr && has_rival(key, frame.release_us, window))
    return answered_.emplace_back(Answered{message}).message.drop(Fate::no_grant);
  if (known != nullptr) {
    Call& call = *known;
    // After a restore or an abort, the source may have had this turn with another recipe.
    if (is_source && call.spec->params != spec.params)
      return answered_.emplace_back(Answered{message, true}).message.drop(Fate::no_grant);
    return call.fate ? answer(call, message.label) : call.waiting.push_back(message.label);
  }
  const Micros for_copies_us = stage == 0                        ? instance.end_us
                               : flow.siblings->flows.size() > 1 ? deadline_of(flow, message.label)
                                                                 : -kNever;
  by_place_[key.place()].push_back(tags_ + 1);
  calls_[++tags_] = {.key = key,
                     .program = program,
                     .release_us = frame.release_us,
                     .taken_us = message.label.taken_us,
                     .start_us = window.start_us,
                     .due_us = window.due_us,
                     .output_until_us = for_copies_us,
                     .longest_run_us = window.for_all_us - window.start_us,
                     .called_us = now.plant,
                     .finish_us = window.finish_us,
                     .is_on_trial = is_tried(flow.holding),
                     .is_on_a_spare = flow.grant().is_fallback() || flow.holding.twin != 0,
                     .priority = spec.priority,
                     .grant = frame.grant,
                     .behind = stages_behind(spec, flow.places[place].message),
                     .lineage = message.lineage,
                     .subject = subject_at(flow, place),
                     .waiting = {message.label},
                     .exposure_us = message.label.exposure_us,
                     .states = std::move(states),
                     .spec = flow.holding.spec,
                     .manifest = message.manifest};
  calls_.at(tags_).earlier_lapse = message.lapse;
  if (!is_source) conduct_.note_frame(calls_.at(tags_).job(), now.plant);
  if (window.is_withheld) calls_.at(tags_).called_us = window.start_us;
  if (window.is_withheld || now.plant >= window.finish_us) return on_done({.tag = tags_, .cause = Cause::overran}, now);
  if (!is_source) {
    Call& call = calls_.at(tags_);
    if (quarantine_.withholds(program, call.frames(), call.between_frames_us(), now.plant) ||
        (window.frames == 0 &&
         shortage_.withholds(program, call.grant, {window.start_us, window.due_us, flow.period_us}, now.plant)))
      return on_done({.tag = tags_, .cause = Cause::failed}, now);
    call.is_on_probation = quarantine_.is_on_probation(program, call.frames());
    if (may_hang_too_many(call, now)) return on_done({.tag = tags_, .cause = Cause::overran}, now);
    call.finds_it_sick = track_record_.is_sick(program, now.plant) && !flow.holding.is_repair &&
                         !track_record_.are_proven(program, call.frames());
  }
  const Micros taken_us = message.label.taken_us;
  const Duration period(Cycles(flow).length_us());
  attachment::Turn turn{.tag = tags_,
                        .instance = {spec.id, plant_time(taken_us), on_host(taken_us, now), period},
                        .stage = key.stage,
                        .finish_by = on_host(window.finish_us, now),
                        .grace = Duration(std::max<Micros>(0, window.of_use_us - window.finish_us)),
                        .input = message.payload,
                        .output_bytes = static_cast<std::size_t>(program_bytes_of(spec, flow.places[place].message)),
                        .origins = std::move(origins),
                        .pace_kbps = is_source ? pace_kbps_of(flow, place, timing_.slot_us) : 0,
                        .taken = exposure_of(message.label, now)};
  if (!add_part_and_params(turn, spec, message)) return on_done({.tag = tags_, .cause = Cause::late}, now);
  if (stage == 0) return host_.call(program, std::move(turn));
  if (has_a_fallback(flow, calls_.at(tags_).subject.check) && window.of_use_us > window.finish_us) {
    in_grace_from_.emplace(window.finish_us, tags_);
    next_start_us_ = std::min(next_start_us_, window.finish_us);
  }
  calls_.at(tags_).states.begin(flow, place, turn);
  lanes_[key.node].set_count(flow.places[place].node->spec.lanes);
  Seating seating{program, window.start_us, window.due_us};
  if (const Seat* seat = flow.legs[frame.hop].seat) seating.lengths.assign(seat->lengths.begin(), seat->lengths.end());
  if (window.frames > 0) seating.lengths.assign(window.frames, 1);
  seating.lengths.size() > 1 ? seated_[seating].push_back(std::move(turn)) : queue(seating, {&turn, 1}, now);
}

// They fill one batch after another, as the ledger has booked them.
void Calls::start_batches(const Moment& now) {
  if (seated_.empty()) return;
  for (auto& [seating, turns] : std::exchange(seated_, {})) {
    bool has_probationer = false;
    std::erase_if(turns, [&](const attachment::Turn& turn) {
      const bool must_wait = calls_.at(turn.tag).is_on_probation && std::exchange(has_probationer, true);
      if (must_wait) on_done({.tag = turn.tag, .cause = Cause::absent}, now);
      return must_wait;
    });
    const std::size_t seats = seating.lengths.size();
    for (std::size_t first = 0; first < turns.size(); first += seats)
      queue(seating, std::span(turns).subspan(first, std::min(seats, turns.size() - first)), now);
  }
}

void Calls::queue(const Seating& seating, std::span<attachment::Turn> turns, const Moment& now) {
  if (waiting_.empty() && lanes_[calls_.at(turns.front().tag).key.node].free_at(now.plant) <= now.plant)
    return start(seating, turns, now);
  Waiting& batch = waiting_.emplace_back(Waiting{seating});
  for (attachment::Turn& turn : turns) {
    const Call& call = calls_.at(turn.tag);
    const Micros spare_us = std::min(call.finish_us - call.start_us, call.longest_run_us) - call.owed_us();
    batch.latest_start_us = std::min(batch.latest_start_us, call.start_us + spare_us / 2);
    batch.turns.push_back(std::move(turn));
  }
  start_waiting(now);
}

// A fallback's gap counts from the booked end of its twin's job, so it does not wait for the grace. Returns when to
// look again.
Micros Calls::report_overdue(const Moment& now) {
  for (; !in_grace_from_.empty(); in_grace_from_.erase(in_grace_from_.begin())) {
    const auto found = calls_.find(in_grace_from_.begin()->second);
    if (found == calls_.end() || found->second.fate) continue;
    Call& call = found->second;
    if (now.plant < call.finish_us) return call.finish_us;
    if (!is_host_to_blame(call, now)) report_turn(call, TurnEnd::bad);
  }
  return kNever;
}

void Calls::report_turn(Call& call, TurnEnd::Kind kind) {
  if (std::exchange(call.is_reported, true) && kind != TurnEnd::good) return;
  report_.turns.push_back(
      {call.program, call.key.chain, call.taken_us, call.between_frames_us(), kind, call.key.stage, call.is_on_trial});
}

void Calls::start_waiting(const Moment& now) {
  next_start_us_ = report_overdue(now);
  if (waiting_.empty()) return;
  std::erase_if(waiting_, [&](Waiting& batch) {
    Lanes& lanes = lanes_[calls_.at(batch.turns.front().tag).key.node];
    const Micros start_us = std::min(lanes.free_at(now.plant), batch.latest_start_us);
    if (start_us > now.plant) {
      next_start_us_ = std::min(next_start_us_, start_us);
      return false;
    }
    start(batch.seating, batch.turns, now);
    return true;
  });
}

void Calls::start(const Seating& seating, std::span<attachment::Turn> turns, const Moment& now) {
  const Micros own_us =
      (seating.due_us - seating.start_us) * seating.lengths[turns.size() - 1] / seating.lengths.back();
  const auto batch = std::make_shared<Batch>(Batch{.allowed_us = seating.due_us - now.plant,
                                                   .due_us = seating.start_us + own_us,
                                                   .first_tag = turns.front().tag,
                                                   .open = turns.size(),
                                                   .own_us = own_us});
  const NodeIndex node = calls_.at(batch->first_tag).key.node;
  lanes_[node].take(batch->first_tag, now.plant + own_us);
  std::erase_if(running_, [&](const Running& one) { return !one.batch->is_at_work(now.plant); });
  const auto is_of_program = [&](const Running& one) {
    return one.node == node && one.work.program == seating.program.name;
  };
  batch->had_no_lane =
      std::cmp_greater_equal(std::ranges::count(running_, node, &Running::node), lanes_[node].count()) &&
      std::cmp_less(std::ranges::count_if(running_, is_of_program), processes_of(seating.program));
  running_.push_back({node, {seating.program.name, now.plant + own_us}, batch});
  Crew& crew = crews_[seating.program];
  auto& busy = crew.busy;
  if (turns.size() == 1) crew.lone_calls.push_back(batch->first_tag);
  std::erase_if(busy, [&](const auto& other) { return other->open == 0 || other->due_us <= seating.start_us; });
  // The process that it was booked with has gone. It may wait for another, but not into other chains' slots.
  const bool must_wait = busy.size() >= crew.processes;
  for (const attachment::Turn& turn : turns) {
    batch->priority = std::max(batch->priority, calls_.at(turn.tag).priority);
    batch->grants.push_back(calls_.at(turn.tag).grant);
  }
  if (must_wait && !busy.empty()) {
    const Batch& lowest = **std::ranges::min_element(busy, {}, &Batch::priority);
    if (lowest.priority < batch->priority) batch->waits_for = lowest.grants;
  }
  busy.push_back(batch);
  for (attachment::Turn& turn : turns) {
    if (must_wait)
      std::tie(turn.finish_by, turn.grace) =
          std::pair(std::min(turn.finish_by, on_host(seating.due_us, now)), Duration());
    Call& call = calls_.at(turn.tag);
    call.batch = batch;
    call.grip = Grip::in_hand;
    call.called_us = now.plant;
    batch->has_probationer |= call.is_on_probation;
    batch->is_proven &= track_record_.are_proven(call.program, call.frames());
    batch->run_times.push_back({.chain = turn.instance.chain,
                                .stage = static_cast<std::uint8_t>(turn.stage - 1),
                                .program = call.program.name,
                                .node = call.key.node,
                                .frames = static_cast<std::uint8_t>(turns.size())});
    turn.booked = Duration(own_us);
    turn.frames_after = turns.size() - batch->run_times.size();
    host_.call(seating.program, std::move(turn));
  }
}

bool Calls::waits_for_a_lane(NodeIndex node) const {
  const auto is_here = [&](const std::vector<attachment::Turn>& turns) {
    return calls_.at(turns.front().tag).key.node == node;
  };
  return std::ranges::any_of(waiting_, is_here, &Waiting::turns) ||
         std::ranges::any_of(seated_, [&](const auto& one) { return is_here(one.second); });
}

std::vector<Work> Calls::at_work_on(NodeIndex node, const Moment& now) const {
  std::vector<Work> all;
  for (const Running& one : running_) {
    if (one.node != node || !one.batch->is_at_work(now.plant)) continue;
    all.emplace_back(one.work).is_overdue = one.batch->open == 0;
  }
  return all;
}

std::size_t Calls::processes_of(const attachment::Program& program) const {
  const auto crew = crews_.find(program);
  return crew == crews_.end() ? SIZE_MAX : crew->second.processes;
}

bool Calls::is_on_probation(const Flow& flow, std::size_t hop) const {
  const auto [chain, node, stage, generation] = job_on(flow, hop);
  return quarantine_.is_on_probation(stage_on(flow, hop), {chain, generation, stage});
}

// With no slack after a job every call is a little late, so that alone cannot excuse a program which is known to be
// slow.
bool Calls::is_host_to_blame(const Call& call, const Moment& now) const {
  if (call.called_us >= call.finish_us || now.plant - call.finish_us > micros(timers::kMaxLag)) return true;
  if (call.finish_us - call.called_us >= call.owed_us()) return false;
  const auto slow = slow_jobs_.find(call.job());
  return slow == slow_jobs_.end() || now.plant < slow->second.from_us;
}

// A program is judged only by the frames that it has had in hand. One slow call must not count again for each frame
// that has waited behind it.
void Calls::observe(const Call& call, const attachment::Done& done) {
  Observation seen = call.subject;
  seen.fate = *call.fate;
  const bool is_source = seen.check.kind == Check::source;
  if (is_source && call.is_nothing) return;
  const bool is_slow = seen.fate == Fate::on_time && micros(done.run_time.value_or(Duration())) > call.longest_run_us;
  if (is_slow) seen.fate = Fate::overran;
  const bool has_overrun = seen.fate == Fate::overran && !is_source && (done.is_at_work || done.run_time);
  const bool is_bad = seen.fate == Fate::failed || seen.fate == Fate::too_large ||
                      (done.has_died && !call.is_bystander()) || has_overrun;
  seen.kind = is_bad ? Observation::bad : seen.fate == Fate::on_time ? Observation::good : Observation::excused;
  const bool may_hang_it = done.is_at_work && !done.is_unread && !call.finds_it_sick;
  if (may_hang_it || (done.has_died && !call.is_bystander())) {
    seen.is_unanswered = true;
  } else if (done.run_time && !done.has_died) {
    seen.is_unanswered = false;
  }
  report_.observations.push_back(seen);
}

void Calls::on_done(attachment::Done done, const Moment& now) {
  const auto found = calls_.find(done.tag);
  if (found == calls_.end() || found->second.fate) return;
  Call& call = found->second;
  if (fate_of(done.cause, false) == Fate::on_time && !call.states.may_keep(done.kept)) done.cause = Cause::too_large;
  if (done.has_died && done.was_killed && excuse_kill(call, now)) done.has_died = false;
  call.fate = fate_of(done.cause, is_host_to_blame(call, now));
  call.answered_us = now.plant;
  // The answer may have waited for this host to read it.
  if (call.fate == Fate::on_time && call.called_us + micros(done.run_time.value_or(Duration())) > call.finish_us)
    call.lapse = fate_of(Cause::overran, is_host_to_blame(call, now));
  if (call.batch && call.batch->had_no_lane && (call.lapse || done.cause == Cause::overran))
    conduct_.note_harm(call.key.node);
  call.grip = done.is_at_work && !done.is_unread ? Grip::overdue : Grip::none;
  if (done.is_at_work) {
    if (call.batch) call.batch->overdue_until_us = now.plant + kAwaitOverrun;
    Slowness& slow = slow_jobs_.try_emplace(call.job(), Slowness{call.called_us + call.owed_us()}).first->second;
    slow.until_us = now.plant + kAwaitOverrun + call.between_frames_us();
    if (call.batch && call.batch->is_proven && call.fate == Fate::overran)
      track_record_.note_sickness(call.program, slow.until_us);
  }
  if (call.batch && done.run_time && !done.has_died)
    track_record_.note_answer(call.program, call.frames(), call.between_frames_us(), now.plant);
  if (call.batch && --call.batch->open == 0) lanes_[call.key.node].leave(call.batch->first_tag);
  call.is_nothing = done.cause == Cause::nothing;
  if (call.fate == Fate::on_time) call.output = call.states.end(std::move(done.output), done.kept);
  if (call.key.stage == 0 && done.taken) call.exposure_us = exposure_from(*done.taken, on_host(call.taken_us, now));
  observe(call, done);
  if (call.fate >= Fate::absent) {
    const bool is_good =
        call.fate == Fate::on_time && micros(done.run_time.value_or(Duration())) <= call.longest_run_us;
    const bool is_absent = call.fate == Fate::absent && (!done.has_died || call.is_bystander());
    report_turn(call, is_good ? TurnEnd::good : is_absent ? TurnEnd::absent : TurnEnd::bad);
  }
  note_use_of_process(call, done, now);
  if (done.has_died) note_casualty(call, Casualty::dead, done.was_killed, now);
  if (done.run_time && !done.has_died && call.is_on_probation) quarantine_.note_answer(call.program, call.frames());
  if (done.run_time) note_run_time(call, *done.run_time);
  for (const Label& asked : std::exchange(call.waiting, {})) answer(call, asked);
  const Micros overrun_us = done.cause == Cause::overran ? now.plant + kAwaitOverrun : -kNever;
  // A grant in a later phase may bring the frame again. One that has failed or was withheld must not get a turn by
  // that.
  const bool is_kept = call.fate == Fate::failed && call.key.stage > 0;
  const Micros failed_us = is_kept ? call.release_us + call.spec->deadline_us + call.between_frames_us() : -kNever;
  expiries_.emplace(std::max({call.output_until_us, overrun_us, failed_us}), done.tag);
}

void Calls::on_overrun(const attachment::Overrun& overrun, const Moment& now) {
  const auto found = calls_.find(overrun.tag);
  if (found == calls_.end()) return;
  Call& call = found->second;
  call.grip = Grip::none;
  if (call.batch) call.batch->overdue_until_us = -kNever;
  if (call.is_stuck) report_.casualties.push_back({call.program, call.key.chain, call.key.stage, Casualty::answered});
  if (call.is_on_probation) quarantine_.note_answer(call.program, call.frames());
  Observation& seen = report_.observations.emplace_back(call.subject);
  std::tie(seen.kind, seen.fate, seen.is_unanswered) = std::tuple(Observation::excused, Fate::overran, false);
  report_.late_answers.push_back({call.key.chain, call.taken_us, call.key.node, call.key.stage, now.plant});
  note_run_time(call, overrun.run_time);
}

void Calls::on_unanswered(const attachment::Unanswered& turn, const Moment& now) {
  const auto found = calls_.find(turn.tag);
  if (found == calls_.end() || found->second.key.stage == 0) return;
  Call& call = found->second;
  if (turn.is_final) call.grip = call.is_stuck ? Grip::hangs : Grip::none;
  if (turn.is_final && call.batch) call.batch->overdue_until_us = -kNever;
  // A large process takes longer to go than a turn lasts.
  if (turn.was_killed && excuse_kill(call, now)) return;
  call.is_stuck = true;
  if (!call.finds_it_sick) note_casualty(call, turn.is_final ? Casualty::dead : Casualty::stuck, turn.was_killed, now);
}

bool Calls::excuse_kill(const Call& call, const Moment& now) {
  return track_record_.excuse_kill(call.program, call.frames(), call.called_us, now.plant);
}

// A source's death harms no other chain.
void Calls::note_casualty(const Call& call, Casualty::Kind kind, bool was_killed, const Moment& now) {
  if (!call.batch || call.is_bystander()) return;
  const bool is_alone = call.is_on_probation || call.is_alone();
  // Processes that hang one after another were not stopped together.
  const Micros called_us = call.grip == Grip::hangs && call.follows_an_overdue_one ? now.plant : call.called_us;
  const bool is_repeated =
      kind == Casualty::dead && quarantine_.note_death(call.program, call.frames(), is_alone, called_us, now.plant);
  if (kind == Casualty::dead && is_alone && call.is_on_a_spare && !was_killed)
    quarantine_.note_death_beside_another(call.program, call.frames());
  report_.casualties.push_back({call.program, call.key.chain, call.key.stage, kind, is_alone, is_repeated});
}

void Calls::on_presence(const attachment::Presence& presence) {
  if (presence.program.role != attachment::Role::stage) return;
  quarantine_.note_presence(presence);
  track_record_.forget_sickness(presence.program);
  for (const auto& [node, lanes] : lanes_) conduct_.end_holds_on(node);
  shortage_.forget(presence.program);
  // Somebody is replacing its processes.
  if (const auto crew = crews_.find(presence.program);
      crew != crews_.end() && presence.processes > crew->second.processes)
    crew->second.lone_calls.clear();
  presence.processes == 0 ? void(crews_.erase(presence.program))
                          : void(crews_[presence.program].processes = presence.processes);
}

void Calls::answer(const Call& call, const Label& asked) {
  protocol::Frame frame = asked.frame;
  frame.fate = *call.fate;
  const bool is_source = call.key.stage == 0;
  const Content content = is_source && (call.is_nothing || call.fate != Fate::on_time) ? Content::no_frame
                          : call.is_nothing                                            ? Content::stage_skip
                                                                                       : Content::frame;
  const Label label{frame, call.taken_us, call.key.stage, content, asked.inputs, call.exposure_us};
  Answered& answered = answered_.emplace_back(
      Answered{{label, call.output, call.lineage.lent(call.grant, frame.grant, call.behind)}, is_source});
  answered.message.manifest = call.manifest;
  if (frame.grant == call.grant) answered.message.lapse = call.earlier_lapse;
  if (call.lapse)
    answered.message.note_lapse(is_source ? frame.hop : frame.hop + 1, *call.lapse, call.finish_us, call.answered_us);
}

void Calls::note_use_of_process(const Call& call, const attachment::Done& done, const Moment& now) {
  if (!call.batch) return;
  if (done.cause != Cause::overran) return shortage_.note_served(call.program, call.grant, now.plant);
  if (!call.batch->waits_for.empty())
    shortage_.note_starved(call.program, call.grant, call.batch->waits_for, now.plant);
}

void Calls::note_run_time(const Call& call, Duration run_time) {
  if (micros(run_time) <= call.owed_us()) slow_jobs_.erase(call.job());
  // A call may have waited for the device that another's overrun still had.
  if (call.batch && (!call.batch->had_no_lane || micros(run_time) <= call.batch->own_us))
    conduct_.note(call.job(), micros(run_time) - call.batch->own_us, call.is_alone(),
                  call.called_us + micros(run_time));
  if (!call.batch || ++call.batch->answered < call.batch->run_times.size()) return;
  for (RunTime& one : call.batch->run_times) {
    one.us = micros(run_time);
    one.jitter_us = std::max<Micros>(0, one.us - call.batch->allowed_us);
    report_.run_times.push_back(std::move(one));
  }
}

void Calls::sweep(Micros now_plant) {
  while (!expiries_.empty() && expiries_.begin()->first < now_plant) {
    const std::uint64_t tag = expiries_.begin()->second;
    const auto call = calls_.extract(tag);
    prefetch(&call.mapped());
    const auto tags = by_place_.find(call.mapped().key.place());
    tags->second.erase(std::ranges::find(tags->second, tag));
    if (tags->second.empty()) by_place_.erase(tags);
    expiries_.erase(expiries_.begin());
  }
  if (now_plant < swept_us_ + dataplane::kMaxCatchUp) return;
  swept_us_ = now_plant;
  quarantine_.sweep(now_plant);
  track_record_.sweep(now_plant);
  conduct_.sweep(now_plant);
  shortage_.sweep(now_plant);
  absl::erase_if(slow_jobs_, [&](const auto& slow) { return slow.second.until_us < now_plant; });
  absl::erase_if(last_turns_,
                 [&](const auto& last) { return last.second.end_us < now_plant - dataplane::kMaxCatchUp; });
}

void Calls::clear() {
  calls_.clear();
  by_place_.clear();
  last_turns_.clear();
  slow_jobs_.clear();
  swept_us_ = -kNever;
  expiries_.clear();
  in_grace_from_.clear();
  seated_.clear();
  lanes_.clear();
  waiting_.clear();
  next_start_us_ = kNever;
  quarantine_.clear();
  track_record_.clear();
  conduct_.clear();
  running_.clear();
  shortage_.clear();
  for (auto& [program, crew] : crews_) crew = {crew.processes};
  answered_.clear();
}

}  // namespace hollowmere::carrier
