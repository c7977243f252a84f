#include "ends/outlets.h"

#include <algorithm>
#include <numeric>

#include "dataplane/drops.h"
#include "frames/drop_notes.h"
#include "frames/slot_times.h"
#include "model/state_copy.h"
#include "model/timers.h"
#include "simulator/physics.h"

namespace hollowmere::carrier {
namespace {

using attachment::Cause;

// After a longer stall the sink is not told of each cycle that it has missed.
constexpr Micros kMostCatchUp = 2 * kSecond;

// The chance that a result comes after the sink was told of its absence, if the last link keeps to its profile.
constexpr double kNegligible = 1e-9;

// Those whose output has gone into the message.
StageSet stages_within(const Spec& spec, hollowmere::Message message, StageSet spared) {
  if (is_from_source(message) || (spared >> stage_of(message) & 1) != 0) return 0;
  StageSet stages = StageSet{1} << stage_of(message);
  for (const hollowmere::Message input : inputs_of(spec, stage_of(message)))
    stages |= stages_within(spec, input, spared);
  return stages;
}

std::optional<std::string> node_of(const Flow& flow, std::size_t stage) {
  const auto place = std::ranges::find(flow.places, made_by(stage), &Flow::Place::message);
  return place == flow.places.end() ? std::nullopt : std::optional(id_at(flow, place - flow.places.begin()));
}

// Of a stage that has run for a sibling grant. Empty if that is not known, and the siblings have it on several nodes.
std::string lenders_node_of(const Flow& flow, GrantId lender, std::size_t stage) {
  std::string node = node_of(flow, stage).value_or("");
  for (const Flow* other : flow.siblings->flows) {
    const auto its_node = other->holding.generation == flow.holding.generation ? node_of(*other, stage) : std::nullopt;
    if (its_node && other->holding.id == lender) return *its_node;
    if (its_node && its_node != node) node.clear();
  }
  return node;
}

// The stages that a result has passed, up to the one at fault.
std::vector<attachment::Origin> origins_of(const Flow& flow, const Message& message) {
  std::vector<attachment::Origin> origins;
  const std::size_t passed = message.cause() == Cause::none ? SIZE_MAX : message.culprit().value_or(0);
  const Spec& spec = *flow.holding.spec;
  const StageSet behind = stages_within(spec, flow.places[message.label.frame.hop].message, message.lineage.spared);
  for (std::size_t stage = 0; stage < std::min(passed, spec.stages.size()); ++stage) {
    const std::optional<std::string> node = node_of(flow, stage);
    if (!node || (behind >> stage & 1) == 0 || is_copy(spec.stages[stage])) continue;
    const bool is_borrowed = (message.lineage.borrowed >> stage & 1) != 0;
    origins.push_back({spec.stages[stage].program,
                       is_borrowed ? lenders_node_of(flow, message.lineage.lender, stage) : *node,
                       static_cast<std::uint8_t>(stage + 1)});
  }
  return origins;
}

// Whether the grant was stopped before that release, and not at an instant that its sources were told in advance.
bool is_cut_off(const protocol::HoldingView& holding, Micros release_us) {
  return holding.phase == Phase::draining && release_us >= holding.stop_us &&
         (holding.until_us == 0 || holding.stop_us < holding.until_us);
}

// How long after its release a word is held for the sink at that place. The time that it asks for gives way to its
// deadline, by which its program must have taken the word, or a hosted sink's stretch must have carried it.
Micros hold_of(const Flow& flow, std::size_t place, Micros slot_us) {
  const Micros asked_us = sinks_of(*flow.holding.spec)[flow.places[place].sink].deliver_at_us;
  if (asked_us == 0) return 0;
  Micros needed_us = micros(timers::kTickSlack);
  if (const dataplane::Port* entry = flow.places[place].entry; entry != nullptr && is_stretch(flow.legs[place - 1])) {
    const Flow::Leg& stretch = flow.legs[place - 1];
    needed_us = std::max(needed_us, stretch.runs.front().count * slot_us + entry->link.delay_us + stretch.queue_us);
  }
  return std::min(asked_us, flow.places[place].deadline_us - needed_us);
}

attachment::Instance instance_of(const std::string& chain, const Forecast::Frame& frame, const Moment& now) {
  return {chain, plant_time(frame.name_us), on_host(frame.name_us, now), Duration(frame.period_us)};
}

// A part's deadline counts from its trigger. If it has waited longer than the proof allows, that is not its path's
// fault.
void drop_if_part_is_late(const Spec& spec, Message& message, Micros deadline_us, const Moment& now) {
  const Label& label = message.label;
  const Micros waited_us = -label.exposure_us.value_or(0);
  const Micros due_us = label.taken_us - waited_us + deadline_us;
  if (now.plant <= due_us || waited_us >= instance_wait_us(spec, spec.deadline_us)) return;
  message.note_lapse(label.frame.hop, Fate::jitter, due_us, now.plant);
  message.drop(Fate::jitter);
}

bool has_more(StageSet one, StageSet other) { return one != other && (one & other) == other; }

// None for bad news that says nothing of the path, and is not known to be of a real frame.
std::optional<Observation> arrival_of(const Flow& flow, const Label& label) {
  const bool is_real = label.content != Content::no_frame;
  if (!is_real && label.frame.fate < Fate::absent) return std::nullopt;
  return Observation{.chain = flow.grant().chain,
                     .generation = flow.holding.generation,
                     .node = flow.path[label.frame.hop],
                     .check = {Check::arrival, static_cast<std::uint8_t>(flow.places[label.frame.hop].sink)},
                     .kind = !is_real                            ? Observation::no_frame
                             : label.frame.fate == Fate::on_time ? Observation::good
                                                                 : Observation::bad,
                     .fate = label.frame.fate,
                     .culprit = label.culprit,
                     .grant = label.frame.grant};
}

}  // namespace

// A deadline may lie many periods after the last slot. To wait for it would leave the sink without a word for so long.
Forecast::Way Outlets::way_of(const Flow& flow, std::size_t place) const {
  const Micros deadline_us = flow.places[place].deadline_us;
  Forecast::Way way{flow.release_us, deadline_us, deadline_us};
  way.hold_us = hold_of(flow, place, fabric_.timing().slot_us);
  const dataplane::Port* entry = flow.places[place].entry;
  if (entry == nullptr || flow.grant().hops[place - 1].runs.empty()) return way;
  const Run& last = flow.grant().hops[place - 1].runs.back();
  const Micros sent_us = (Micros{last.first} + last.count) * fabric_.timing().slot_us - flow.release_us;
  const Micros crossing_us = Micros{entry->link.delay_us} + flow.legs[place - 1].queue_us +
                             fabric_.timing().clock_error_us +
                             simulator::draw_jitter(fabric_.jitter(entry->link.jitter), kNegligible);
  const Micros wait_us = flow.rate ? flow.rate.wait_us(deadline_us) : 0;
  way.patience_us =
      std::min(deadline_us, sent_us + wait_us + crossing_us + std::max<Micros>(flow.period_us / 2, most_late_us(flow)));
  way.patience_us = std::max(way.patience_us, way.hold_us);
  return way;
}

Outlets::Outlet& Outlets::outlet_of(const Key& key) {
  auto& [kept_key, outlet] = *outlets_.try_emplace(key).first;
  outlet.key = &kept_key;
  return outlet;
}

Micros Outlets::began_us(const Moment& now) {
  if (!began_local_) began_local_ = now.local;
  return now.plant - (now.local - *began_local_);
}

// No process tells of a cycle before its release. So an earlier one has told of none that starts from then on.
Micros Outlets::untold_from_us(const Outlet& outlet, const Moment& now) {
  return std::min(began_us(now) - outlet.forecast.least_phase_us(), outlet.known_from_us);
}

std::vector<std::pair<NodeIndex, Forecast::Way>> Outlets::ways_of(const Flow& flow) const {
  std::vector<std::pair<NodeIndex, Forecast::Way>> ways;
  const Sinks sinks = sinks_of(*flow.holding.spec);
  for (std::ptrdiff_t index = 0; index < std::ssize(sinks); ++index) {
    const Sink& sink = sinks[index];
    if (fabric_.node(sink.node) == nullptr) continue;
    const auto place = std::ranges::find(flow.places, static_cast<std::int8_t>(index), &Flow::Place::sink);
    if (place != flow.places.end() && place->node == nullptr) continue;  // this grant has it on another host
    ways.emplace_back(sink.node, place != flow.places.end()
                                     ? way_of(flow, place - flow.places.begin())
                                     : Forecast::Way{flow.release_us, sink.deadline_us, sink.deadline_us, false});
    ways.back().second.is_hosted = !fabric_.node(sink.node)->spec.hosts.empty();
  }
  return ways;
}

void Outlets::expect_parts(Outlet& outlet, Revision generation, const Moment& now) {
  const auto& [chain, sink] = *outlet.key;
  const dataplane::SimulatedNode* node = fabric_.node(sink);
  if (node == nullptr) return;
  outlet.triggered.insert(generation);
  if (!outlet.parts)
    outlet.parts.emplace(host_.shelf_for_parts({attachment::Role::sink, node->spec.id, chain}), began_us(now), now);
}

void Outlets::install(const Flow& flow, Micros changed_us, const Moment& now) {
  for (const auto& [sink, way] : ways_of(flow)) {
    Outlet& outlet = outlet_of({flow.holding.spec->id, sink});
    outlet.forecast.install(flow.holding, way, now.plant);
    std::tie(outlet.chain, outlet.priority) = std::pair(flow.grant().chain, flow.holding.spec->priority);
    if (flow.holding.spec->trigger) expect_parts(outlet, flow.holding.generation, now);
    Micros known_us = changed_us;
    // The states may be those of another of the chain's specs, which a result on this grant ends.
    if (!outlet.keeper && (is_state_return(*flow.holding.spec, sent_by(sink)) ||
                           keeps_since_us(flow.holding.state_witnesses, sink) != kNever)) {
      const attachment::Program program{attachment::Role::sink, fabric_.node(sink)->spec.id, flow.holding.spec->id};
      outlet.keeper.emplace(sink, host_.shelf_for(program), service_, questions_);
      // The sink has had no states while this agent has served it, and it still does. So it is their first keeper,
      // however late it hears of them.
      if (outlet.last_tag != 0 &&
          now.plant < outlet.last_result.deadline_us + Cycles(flow).length_us() + micros(timers::kMaxLag))
        known_us = std::min(changed_us, keeps_since_us(flow.holding.state_witnesses, sink));
    }
    if (outlet.keeper) outlet.keeper->note_grant(flow.holding, known_us, now);
    wake(outlet, now.plant);
  }
}

void Outlets::remove(const Flow& flow, const Moment& now) {
  for (const Sink& sink : sinks_of(*flow.holding.spec)) {
    const auto found = outlets_.find({flow.holding.spec->id, sink.node});
    if (found == outlets_.end()) continue;
    found->second.forecast.remove(flow.holding, now.plant);
    found->second.givers.erase(flow.holding.id);
    found->second.brought.forget(flow.holding.id);
  }
  follow_stints(flow.holding.spec->id, now);
}

void Outlets::follow_stints(const std::string& chain, const Moment& now) {
  for (auto found = outlets_.lower_bound({chain, 0}); found != outlets_.end() && found->first.first == chain; ++found) {
    found->second.forecast.expect_until(stints_.last_handover_us(chain, {found->first.second}), now.plant);
    // The next host begins when it has this agent's answer, so that must say what a stall has left untold.
    stints_.is_unsure_of(chain, {found->first.second}) ? advance(found->second, now) : wake(found->second, now.plant);
  }
}

void Outlets::close(const std::string& chain) {
  for (auto found = outlets_.lower_bound({chain, 0}); found != outlets_.end() && found->first.first == chain; ++found)
    found->second.forecast.close();
}

void Outlets::begin(const protocol::BeginDuty& begin, const Moment& now) {
  Outlet& outlet = outlet_of({begin.chain, begin.duty.sink});
  outlet.forecast.begin(begin);
  if (begin.is_triggered) expect_parts(outlet, begin.duty.generation, now);
  outlet.may_be_replaced = false;
  outlet.passes_on = 0;
  wake(outlet, now.plant);
}

void Outlets::end(const protocol::EndDuty& end, const Moment& now) {
  for (auto found = outlets_.lower_bound({end.chain, 0}); found != outlets_.end() && found->first.first == end.chain;
       ++found) {
    found->second.forecast.end(end, now.plant);
    found->second.passes_on = end.passes_on ? end.generation : 0;
    wake(found->second, now.plant);
  }
}

bool Outlets::is_news(const Outlet& outlet, const Word& word, const Moment& now) {
  const Forecast::Frame& frame = word.frame;
  // The process before this one may have called it lost, or have had another copy.
  if (frame.start_us < untold_from_us(outlet, now) &&
      (!word.message.is_alive() || outlet.forecast.chances_of(frame).has_other_grant))
    return false;
  // A former camera that has heard late does not bring the old spec back.
  return frame.follows(outlet.last) && !outlet.forecast.is_superseded(frame, outlet.serving);
}

// The other grant may have stopped, so half of the time that it has had to spare is left to tell this word, and a
// quarter of this one's at least.
Micros Outlets::held_until(const Outlet& outlet, const Word& word, const Moment& now) {
  const Forecast::Frame& frame = word.frame;
  const bool is_skip = word.message.is_nothing();
  Micros until_us = -kNever;
  if (is_skip && outlet.givers.contains(frame.grant)) return until_us;
  for (const auto& [grant, giver] : outlet.givers) {
    const Micros age_us = giver.came_us - giver.frame.name_us;
    if (giver.frame.generation != frame.generation || giver.came_us < now.plant - 2 * Micros{frame.period_us} ||
        giver.came_us > giver.frame.deadline_us ||
        (!is_skip && (grant == frame.grant || !has_more(giver.used, word.used))))
      continue;
    if (!frame.follows(giver.frame)) return -kNever;
    until_us = std::max(until_us, std::midpoint(frame.name_us + age_us, frame.deadline_us));
  }
  if (until_us == -kNever) return until_us;
  const Micros latest_us = frame.deadline_us - 1 - (frame.deadline_us - now.plant) / 4;
  return std::min({until_us, latest_us, outlet.forecast.chances_of(frame).until_us});
}

void Outlets::arrive(const Flow& flow, Message message, const Moment& now) {
  const Label& label = message.label;
  const std::size_t place = label.frame.hop;
  const Revision generation = flow.holding.generation;
  const Micros deadline_us = flow.places[place].deadline_us;
  const Cycles cycles(flow);
  const Forecast::Frame frame{{cycles, label.taken_us},
                              generation,
                              label.frame.grant,
                              static_cast<std::int32_t>(cycles.length_us()),
                              label.taken_us + deadline_us};
  if (message.is_alive() && now.plant > label.frame.release_us + deadline_us) message.drop(Fate::jitter);
  if (message.is_alive() && flow.holding.spec->trigger)
    drop_if_part_is_late(*flow.holding.spec, message, deadline_us, now);
  const auto found = outlets_.find(std::pair<std::string_view, NodeIndex>(flow.holding.spec->id, flow.path[place]));
  if (found != outlets_.end()) {
    prefetch<Access::write>(&found->second);
    found->second.forecast.prefetch_terms();
  }
  if (found != outlets_.end() && !claim(found->second, flow, frame, message.is_alive())) return;
  // A source that has not heard of a retire goes on sending, but must not go on driving its sink.
  if (message.is_alive() && (found == outlets_.end() ||
                             (is_cut_off(flow.holding, frame.name_us) && found->second.forecast.has_ended(generation))))
    message.drop(Fate::no_grant);
  // A copy whose turns began with other states must not take the place of one that can be told.
  StageStates states = take_states(flow, message);
  Keeper* keeper = found != outlets_.end() && found->second.keeper ? &*found->second.keeper : nullptr;
  if (keeper != nullptr) keeper->note_arrival(frame.deadline_us + Cycles(flow).length_us());
  if (keeper != nullptr && !keeper->continues(flow.holding, states) && !keeper->repeats(states))
    message.drop(Fate::lost);
  if (!message.is_alive()) DropNotes(report_, fabric_.timing()).note_arrived(flow, message, now.plant, now);
  // The sink has heard by now that it is lost, and no declared jitter explains that.
  if (found != outlets_.end() && label.frame.fate == Fate::jitter && !frame.follows(found->second.last))
    message.drop(Fate::host_lag);
  // The sink may still get a result that lacks an input, but a move must not end on it.
  Label judged = label;
  if (found != outlets_.end()) {
    found->second.brought.note(flow, message, now.local);
    if (found->second.brought.is_worse(flow, label, now.local)) judged.frame.fate = Fate::lost;
  }
  // A grant must not count as running while its sink's host has to hold the results back.
  const bool is_held_back = stints_.is_contested(flow.holding.spec->id, {flow.path[place]}, frame.name_us);
  if (const auto arrival = arrival_of(flow, judged); arrival && !is_held_back) report_.observations.push_back(*arrival);
  // A grant of an earlier phase than its picture must not make good the period before that.
  const Outcome outcome{.generation = generation,
                        .sink = static_cast<std::uint8_t>(flow.places[place].sink),
                        .release_us = frame.end_us <= label.frame.release_us
                                          ? label.taken_us
                                          : std::max(label.taken_us, label.frame.release_us),
                        .fate = label.frame.fate,
                        .chain = flow.grant().chain,
                        .node = flow.path[place],
                        .deadline_us = deadline_us,
                        .cycle_us = frame.end_us - frame.start_us};
  if (!message.is_alive()) report_.outcomes.push_back(outcome);
  if (found == outlets_.end()) return;

  Outlet& outlet = found->second;
  // Until a spec's source has sent something, there is nothing to tell.
  if (outcome.fate == Fate::absent && message.culprit() == 0 && !outlet.forecast.has_begun(generation)) return;
  outlet.forecast.hear(frame);
  if (flow.holding.spec->trigger && outlet.parts)
    outlet.parts->hear(instance_of(flow.holding.spec->id, frame, now), message, now);
  outlet.may_be_replaced &= now.plant > frame.deadline_us;
  const bool is_alive = message.is_alive();
  // Its grant has a later phase than the picture, for whose own release the chain has no way.
  const bool is_stale = is_alive && now.plant > frame.deadline_us;
  if (is_stale) message.drop(Fate::jitter);
  Word word{frame, message, origins_of(flow, message)};
  word.outcome = outcome;
  if (!is_alive) word.hop = hop_text(flow, message);
  if (const Micros hold_us = hold_of(flow, place, fabric_.timing().slot_us); hold_us > 0)
    word.deliver_us = frame.name_us + (flow.holding.spec->trigger ? label.exposure_us.value_or(0) : 0) + hold_us;
  if (message.lapse) word.lapsed_on = dataplane::drop_at(flow, message.lapse->place, label.frame, {}).hop;
  if (is_stale) word.receipt->fate = Fate::no_grant;
  if (keeper != nullptr) std::tie(word.holding, word.states) = std::pair(flow.holding, std::move(states));
  if (message.is_alive() && !are_unrivalled(word.states)) {
    const Forecast::Chances chances = outlet.forecast.chances_of(frame);
    if (chances.has_other_grant)
      word.rival_until_us = std::min(chances.until_us, std::midpoint(now.plant, frame.deadline_us));
  }
  word.used = stages_passed(flow, message);
  if (message.cause() == Cause::none) (word.subject = arrival_of(flow, label))->check.kind = Check::sink;
  if (message.is_alive() && label.content != Content::no_frame) word.held_until_us = held_until(outlet, word, now);
  if (!flow.removed() && (message.cause() == Cause::none || outlet.givers.contains(frame.grant))) {
    Giver& giver = outlet.givers[frame.grant];
    giver = {frame, now.plant, message.is_nothing() ? giver.used : word.used};
  }
  const ReceiptPtr receipt = take(outlet, std::move(word), now);
  if (is_alive) receipt->copies.push_back(outcome);
  count(*receipt);
  advance(outlet, now);
}

// Returns the receipt of the word that stands for it.
Outlets::ReceiptPtr Outlets::take(Outlet& outlet, Word&& word, const Moment& now) {
  if (!is_news(outlet, word, now)) {
    const auto later = outlet.receipts.lower_bound(word.frame.end_us);
    if (later != outlet.receipts.begin()) return std::prev(later)->second;
    word.receipt->fate = word.receipt->fate.value_or(Fate::on_time);
    return word.receipt;
  }
  const auto known = std::ranges::find_if(outlet.waiting, [&](const auto& entry) {
    return entry.first == word.frame.name_us || entry.second.frame.has_cycle_of(word.frame);
  });
  if (known != outlet.waiting.end()) {
    Word& other = known->second;
    if (other.used != 0) {
      other.held_until_us = std::min(other.held_until_us, held_until(outlet, other, now));
    } else if (outlet.givers.contains(word.frame.grant) && word.message.is_alive()) {
      other.held_until_us = -kNever;
    }
    const bool is_less = other.message.is_nothing() || (other.used != 0 && has_more(word.used, other.used));
    const bool are_rivals = word.message.is_alive() && other.message.is_alive();
    if (are_rivals && have_greater_names(other.states, word.states)) return other.receipt;
    if ((are_rivals && have_greater_names(word.states, other.states)) ||
        (is_less && word.message.cause() == Cause::none && word.frame.generation == other.frame.generation)) {
      word.receipt = other.receipt;
    } else if (word.message.label.frame.fate <= other.message.label.frame.fate) {
      return other.receipt;
    }
    outlet.waiting.erase(known);
  }
  const Micros name_us = word.frame.name_us;
  return outlet.waiting.emplace(name_us, std::move(word)).first->second.receipt;
}

std::optional<attachment::Buffer> Outlets::states_to_return(const Flow& flow, const protocol::Frame& frame) {
  const auto found = outlets_.find({flow.holding.spec->id, flow.path[frame.hop]});
  if (found == outlets_.end() || !found->second.keeper || found->second.keeper->has_inquest()) return std::nullopt;
  return found->second.keeper->to_return(flow.holding, frame.release_us);
}

void Outlets::hear(const protocol::Testimony& testimony, const Moment& now) {
  questions_.hear(testimony, now.local);
  for (auto& [key, outlet] : outlets_) {
    if (outlet.keeper && outlet.keeper->has_inquest() && chain_key(key.first) == testimony.chain)
      wake(outlet, now.plant);
  }
}

void Outlets::set_service(const Service& service, const Moment& now) {
  // A spare's process may have waited while the one before it still served, until that one's lease ran out.
  if (service.is_served && !std::exchange(was_served_, true) && began_local_)
    began_local_ = std::max(*began_local_, now.local - micros(timers::kFailAfter - timers::kLongStall));
  service_ = service;
  questions_.set_served(service.is_served, now.local);
  for (auto& [key, outlet] : outlets_) {
    if (outlet.keeper) outlet.keeper->note_service(now);
  }
}

void Outlets::on_taken(const attachment::Taken& taken) {
  if (const auto last = last_words_.extract(taken.tag)) {
    const auto outlet = outlets_.find(last.mapped());
    if (outlet != outlets_.end() && taken.cause == Cause::absent) outlet->second.cycles.lose_count();
    if (outlet != outlets_.end() && taken.cause == Cause::none && outlet->second.parts) {
      outlet->second.parts->note_taken();
      hand_on_parts(outlet->second);
    }
  }
  const auto found = awaited_.extract(taken.tag);
  if (!found) return;
  Receipt& receipt = *found.mapped();
  receipt.fate = taken.cause == Cause::none     ? Fate::on_time
                 : taken.cause == Cause::absent ? Fate::absent
                                                : Fate::overran;
  if (receipt.subject) {
    Observation& seen = report_.observations.emplace_back(*receipt.subject);
    seen.fate = *receipt.fate;
    seen.kind = taken.has_died               ? Observation::bad
                : seen.fate == Fate::on_time ? Observation::good
                                             : Observation::excused;
  }
  if (receipt.saved && receipt.fate == Fate::on_time) report_.saved.push_back(*receipt.saved);
  if (receipt.reset && receipt.fate == Fate::on_time) {
    const auto outlet = outlets_.find(receipt.reset->first);
    if (outlet != outlets_.end() && outlet->second.keeper) outlet->second.keeper->note_told(receipt.reset->second);
  }
  count(receipt);
}

void Outlets::count(Receipt& receipt) {
  if (!receipt.fate) return;
  for (Outcome& copy : std::exchange(receipt.copies, {})) {
    copy.fate = *receipt.fate;
    report_.outcomes.push_back(copy);
    if (copy.parts == 0 && (copy.fate == Fate::absent || copy.fate == Fate::overran))
      report_.drops.push_back(dropped_by_sink(copy, receipt.told_us));
  }
}

Outlets::Next Outlets::next_word(const Outlet& outlet, Micros from_us) {
  const Forecast& forecast = outlet.forecast;
  const std::optional<Forecast::Frame> scheduled = forecast.next(outlet.last, from_us);
  const Word* first = outlet.waiting.empty() ? nullptr : &outlet.waiting.begin()->second;
  const bool comes_between = first != nullptr && scheduled && forecast.may_both_be_sent(*scheduled, first->frame);
  const std::optional<Forecast::Frame> unchanged =
      comes_between ? std::nullopt : forecast.unchanged(outlet.last, from_us);
  const bool has_gone_on =
      forecast.is_past_its_term(outlet.last) || (first != nullptr && first->frame.generation == outlet.last.generation);
  const std::optional<Forecast::Frame>& due = unchanged && has_gone_on ? unchanged : scheduled;
  // A source has its next frame only when the cycle of the last is over, whatever their specs.
  const auto fits = [&](const std::optional<Forecast::Frame>& frame) {
    return frame && (first == nullptr || frame->end_us <= first->frame.name_us);
  };
  if (first != nullptr && (!fits(due) || (unchanged && first->frame.has_cycle_of(*unchanged)))) {
    const Forecast::Chances chances = forecast.chances_of(first->frame);
    if (first->message.is_alive()) return {std::max(first->held_until_us, first->rival_until_us)};
    // Another grant may do better than bad news.
    if (chances.has_other_grant) return {chances.until_us + 1};
    // It needs no slots, so it overtakes results, and this agent may not have heard when they were to begin.
    const bool may_be_ahead = outlet.last.end_us < first->frame.start_us;
    return {may_be_ahead ? chances.until_us + 1 - (first->frame.end_us - first->frame.start_us) : -kNever};
  }
  if (!due) return {kNever};
  Micros until_us = forecast.chances_of(*due).until_us;
  if (fits(unchanged)) until_us = std::max(until_us, forecast.chances_of(*unchanged).until_us);
  if (fits(scheduled) && scheduled->name_us < due->end_us)
    until_us = std::max(until_us, forecast.chances_of(*scheduled).until_us);
  if (first == nullptr) until_us = std::max(until_us, forecast.unannounced_until(*due));
  return {until_us + 1, due};
}

std::optional<Stints::Window> Outlets::window_of(const Outlet& outlet, Micros name_us) const {
  return stints_.window_of(outlet.key->first, {outlet.key->second}, name_us);
}

// None if there is no such word, or if it is another host's.
std::optional<Stints::Window> Outlets::window_of(const Outlet& outlet, const Next& next) const {
  if (!next.missing && outlet.waiting.empty()) return std::nullopt;
  return window_of(outlet, next.missing ? next.missing->name_us : outlet.waiting.begin()->first);
}

// A drain sends each frame by one grant, and a repair by both. Which of the two it is, only a controller's news tells.
bool Outlets::may_be_only_copy(const Outlet& outlet, const Flow& flow) const {
  const protocol::HoldingView& holding = flow.holding;
  if (holding.phase == Phase::draining)
    return outlet.passes_on == holding.generation && holding.until_us == holding.stop_us;
  return service_.is_served && stints_.is_ahead_of_controller(outlet.key->first, {outlet.key->second});
}

// A source may change hosts sooner or later than this agent expects, and the sink goes with the frames. Returns whether
// this frame is this agent's to tell of.
bool Outlets::claim(const Outlet& outlet, const Flow& flow, const Forecast::Frame& frame, bool is_alive) {
  if (window_of(outlet, frame.name_us)) return true;
  const auto& [chain, sink] = *outlet.key;
  if (flow.holding.is_held) {
    if (!brings_its_stints(flow.holding)) return false;
    // Only the first frame of a row has to wait for the former host's last.
    const Micros before_us = Cycles(flow).after(frame.name_us, -1);
    const Micros from_us =
        outlet.givers.contains(frame.grant) && window_of(outlet, before_us) ? before_us : frame.name_us;
    stints_.infer(chain, {sink}, from_us, frame.name_us + 1, frame.deadline_us - frame.name_us);
    return true;
  }
  if (is_alive && may_be_only_copy(outlet, flow)) stints_.keep_sink(chain, sink, frame, frame.deadline_us);
  return window_of(outlet, frame.name_us).has_value();
}

// Another host's frame is not waited for, unless this one may yet keep the sink for it.
Outlets::Next Outlets::next_in_stint(const Outlet& outlet, Micros from_us) const {
  Next next = next_word(outlet, from_us);
  if (!next.missing && outlet.waiting.empty()) return next;
  if (!next.missing) next.at_us = std::max(next.at_us, outlet.waiting.begin()->second.deliver_us);
  const Micros name_us = next.missing ? next.missing->name_us : outlet.waiting.begin()->first;
  const std::optional<Stints::Window> window = window_of(outlet, name_us);
  if (!window && !stints_.has_passed_on(outlet.key->first, {outlet.key->second}, name_us))
    next.at_us = std::min(next.at_us, name_us);
  if (!window) return next;
  // The host before may yet get a stint's first frame, a cycle after its last one, and would then keep the sink for it.
  if (next.missing && next.missing->start_us <= window->first_us && window->from_us != -kNever)
    next.at_us = std::max(next.at_us, std::min(window->from_us + next.missing->period_us, next.missing->deadline_us));
  next.at_us = std::max(window->from_us, std::min(next.at_us, window->until_us));
  return next;
}

// The next host must overtake neither this agent, which may be late with a stint's last words, nor its program, which
// may be behind by up to a deadline. So it is asked to wait for both. Returns when to look again.
Micros Outlets::tell_of_backlog(const Outlet& outlet, const std::optional<Stints::Window>& owed, const Moment& now) {
  const bool is_untaken = awaited_.contains(outlet.last_tag) && now.plant <= outlet.last_result.deadline_us;
  const auto window = is_untaken ? window_of(outlet, outlet.last_result.name_us) : std::nullopt;
  const bool holds_up = window && window->until_us < outlet.last_result.deadline_us;
  Micros until_us = holds_up ? outlet.last_result.deadline_us : 0;
  Micros look_us = holds_up ? now.plant + Stints::kRetryAfter : kNever;
  // It also waits for a word that was told so late that its lease outlasts the stint, as a cause may be.
  if (const Micros leased_us = leases_.outlasts_stint_until(*outlet.key, now); leased_us > until_us)
    std::tie(until_us, look_us) = std::pair(leased_us, now.plant + Stints::kRetryAfter);
  if (owed && owed->until_us != kNever) {
    // Not before its own turn, or two hosts would wait for each other. And not long ahead, since it may fall deaf.
    const Micros ask_us = std::max(owed->from_us, owed->until_us - micros(timers::kTimeToHear));
    if (now.plant >= ask_us) until_us = std::max(until_us, owed->until_us + micros(timers::kLeastPatience));
    if (now.plant < ask_us) look_us = std::min(look_us, ask_us);
  }
  stints_.note_backlog(outlet.key->first, {outlet.key->second}, until_us);
  return look_us;
}

// An agent that is unsure tells nothing. It only leaves out the words whose time is over in any case.
Outlets::Next Outlets::tell_all_due(Outlet& outlet, Micros from_us, bool is_unsure, const Moment& now) {
  const auto is_over = [&](const Next& next) {
    const auto window = window_of(outlet, next);
    return window && window->until_us < now.plant - micros(timers::kTickSlack);
  };
  for (;;) {
    const Next next = next_in_stint(outlet, from_us);
    if (next.at_us > now.plant || (is_unsure && !is_over(next))) return next;
    if (!next.missing) {
      tell(outlet, std::move(outlet.waiting.extract(outlet.waiting.begin()).mapped()), is_unsure, now);
      continue;
    }
    const Fate fate = outlet.forecast.chances_of(*next.missing).has_other_grant ? Fate::lost : Fate::no_grant;
    outlet.forecast.miss(*next.missing);
    tell(outlet, {*next.missing, {{.frame = {.fate = fate}}}}, is_unsure, now);
  }
}

// Tells all that is decided, sets the timer, and erases an outlet that has long had nothing to tell.
void Outlets::advance(Outlet& outlet, const Moment& now) {
  const bool is_unsure = stints_.is_unsure_of(outlet.key->first, {outlet.key->second});
  const Micros deadline_us = outlet.forecast.longest_deadline_us();
  const Micros memory_us = outlet.forecast.longest_cycle_us() + deadline_us + kMostCatchUp;
  const Next next = tell_all_due(outlet, std::max(now.plant - memory_us, untold_from_us(outlet, now)), is_unsure, now);
  const std::optional<Stints::Window> owed = window_of(outlet, next);
  hand_on_parts(outlet);
  const bool is_handed_on = hand_on_cycles(outlet, owed);
  if (is_unsure) {
    // That can last for hours, while results keep coming.
    while (!outlet.waiting.empty() && outlet.waiting.begin()->second.frame.deadline_us < now.plant - kMostCatchUp)
      outlet.waiting.erase(outlet.waiting.begin());
    return wake(outlet, now.plant + Stints::kRetryAfter);
  }
  const Micros ask_us = outlet.keeper ? outlet.keeper->inquire(now, report_.testimonies) : kNever;
  auto& receipts = outlet.receipts;
  while (receipts.size() > 1 && std::next(receipts.begin())->first < now.plant - 2 * deadline_us)
    receipts.erase(receipts.begin());
  const Micros over_us = outlet.forecast.forget(now.plant - memory_us);
  const Micros look_us =
      std::min(tell_of_backlog(outlet, owed, now), is_handed_on ? kNever : now.plant + Stints::kRetryAfter);
  leases_.renew(*outlet.key, now);
  wake(outlet, std::min({next.at_us, look_us, tell_of_path(outlet, now), outlet.forecast.empty() ? kNever : ask_us,
                         over_us == kNever ? kNever : over_us + memory_us + 1}));
  if (outlet.timer_us == kNever && outlet.forecast.empty()) outlets_.erase(Key(*outlet.key));
}

void Outlets::wake(Outlet& outlet, Micros at_us) {
  if (at_us == outlet.timer_us) return;
  timers_.erase({std::exchange(outlet.timer_us, at_us), &outlet});
  if (at_us != kNever) timers_.insert({at_us, &outlet});
}

// Makes the live word's states the kept ones, or else drops it. After its deadline the next turn has the older ones.
void Outlets::pass_keeper(Outlet& outlet, Word& word, const Moment& now) {
  Keeper& keeper = *outlet.keeper;
  const bool is_late = !word.states.empty() && now.plant > word.frame.deadline_us;
  if (!is_late && keeper.continues(*word.holding, word.states)) {
    keeper.keep(*word.holding, word.states, word.message.label.content, word.frame.name_us);
    if (const std::optional<Recollection> notice = keeper.notice_of(word.states, word.frame.deadline_us))
      tell_witnesses_({word.holding->grant->chain, outlet.key->second}, *notice);
    return;
  }
  word.receipt->fate = is_late ? Fate::host_lag : Fate::lost;
  word.message.drop(*word.receipt->fate);
  word.origins.clear();
}

void Outlets::tell(Outlet& outlet, Word word, bool is_unsure, const Moment& now) {
  const auto& [chain, sink] = *outlet.key;
  const Forecast::Frame& frame = word.frame;
  const dataplane::SimulatedNode* node = fabric_.node(sink);
  const bool is_owed = node != nullptr && is_news(outlet, word, now);
  const bool is_told =
      is_owed && !node->silent && !is_unsure && !outlet.may_be_replaced && stints_.serve(chain, {sink}, frame);
  if (is_owed && !outlet.triggered.contains(frame.generation) &&
      (is_told || stints_.is_own_alone(chain, {sink}, frame))) {
    if (!outlet.cycles.goes_on_with(frame))
      outlet.cycles.resume_at(frame, stints_.handed_on(chain, sink).cycles, now.local);
    if (!is_told) outlet.cycles.leave_out(frame);
  }
  if (is_told && word.holding && word.message.is_alive()) pass_keeper(outlet, word, now);
  if (frame.follows(outlet.last)) outlet.last = frame;
  outlet.receipts[frame.name_us] = word.receipt;
  if (!is_told || !word.message.is_alive()) word.receipt->fate = word.receipt->fate.value_or(Fate::host_lag);
  if (const auto window = outlet.parts ? window_of(outlet, frame.name_us) : std::nullopt) {
    outlet.parts->look_at(frame, window->first_us, stints_.has_several_hosts(sink));
    // After the window it is only the next host that has gone ahead, and that one needs this count.
    if (!is_told && now.plant <= window->until_us && !stints_.is_own_alone(chain, {sink}, frame))
      outlet.parts->note_rival();
  }
  if (!is_told) return count(*word.receipt);
  ++tags_;
  if (word.message.is_alive()) {
    awaited_[tags_] = word.receipt;
    word.receipt->subject = word.subject;
    word.receipt->told_us = now.plant;
    outlet.serving = frame.generation;
    if (!word.message.is_idle()) std::tie(outlet.last_tag, outlet.last_result) = std::tie(tags_, frame);
  }
  const bool has_payload = word.message.cause() == Cause::none;
  const std::optional<HostTime> taken = has_payload ? exposure_of(word.message.label, now) : std::nullopt;
  if (taken) report_.ages.push_back({chain, sink, frame.deadline_us - frame.name_us, now.local - micros(*taken)});
  if (has_payload && word.lapsed_on) word.receipt->saved = {chain, sink, *word.lapsed_on};
  std::optional<PlantTime> state_since;
  if (const auto reset_us = has_payload && !word.states.empty() ? outlet.keeper->untold_reset_us() : std::nullopt) {
    state_since = plant_time(*reset_us);
    word.receipt->reset.emplace(*outlet.key, *reset_us);
  }
  const attachment::Program program{attachment::Role::sink, node->spec.id, chain};
  note_drought(outlet, program, word);
  attachment::Result result{.instance = instance_of(chain, frame, now),
                            .deadline = on_host(frame.deadline_us, now),
                            .cause = word.message.cause(),
                            .stage = word.message.culprit(),
                            .payload = std::move(word.message.payload),
                            .origins = std::move(word.origins),
                            .tag = tags_,
                            .hop = std::move(word.hop),
                            .taken = taken,
                            .state_since = state_since,
                            .lease = leases_.grant(*outlet.key, program, frame.name_us, now)};
  if (outlet.triggered.contains(frame.generation)) return tell_of_parts(outlet, program, std::move(result), word, now);
  if (outlet.parts) outlet.parts->lose_count();
  outlet.cycles.tell(frame, result);
  if (stints_.has_several_hosts(sink)) note_last_word(outlet, result.tag);
  host_.deliver(program, std::move(result));
}

// Only the sink's agent knows that frame after frame is late or lost. A program's failures are told by its own, and a
// chain with no grant does not say that it runs.
void Outlets::note_drought(Outlet& outlet, const attachment::Program& sink, const Word& word) {
  const protocol::Frame& told = word.message.label.frame;
  const bool is_over = told.fate == Fate::on_time || (told.fate == Fate::no_grant && told.grant == 0);
  if (is_over ? !outlet.may_be_dry : told.fate >= Fate::absent) return;
  outlet.may_be_dry = !is_over;
  report_.turns.push_back(
      {sink, outlet.chain, word.frame.name_us, word.frame.period_us, is_over ? TurnEnd::good : TurnEnd::bad});
}

void Outlets::tell_of_parts(Outlet& outlet, const attachment::Program& sink, attachment::Result result,
                            const Word& word, const Moment& now) {
  const NodeIndex node = outlet.key->second;
  const std::uint64_t own_tag = result.tag;
  auto [words, parts] =
      outlet.parts->tell(std::move(result), word.message, stints_.handed_on(sink.name, node).parts, now);
  if (!words.empty()) {
    std::uint64_t& tag = words.back().result.tag;
    if (tag == 0) tag = ++tags_;
    note_last_word(outlet, tag);
  }
  bool is_awaited = false;
  for (auto& [one, is_beyond_rate] : words) {
    if (is_beyond_rate) report_.ages.push_back({sink.name, node, word.outcome.deadline_us, std::nullopt, true});
    if (!is_beyond_rate && one.cause == Cause::late)
      report_.ages.push_back({sink.name, node, word.outcome.deadline_us, now.local - micros(one.taken.value())});
    is_awaited |= one.tag == own_tag && word.message.is_alive();
    host_.deliver(sink, std::move(one));
  }
  Outcome outcome = word.outcome;
  outcome.parts = 1;
  if (is_awaited) word.receipt->copies.push_back(outcome);
  if (!is_awaited) word.receipt->subject.reset();
  if (!is_awaited && word.message.is_alive()) on_taken({own_tag});
  outcome.parts = parts - (is_awaited ? 1 : 0);
  outcome.fate = Fate::lost;
  if (outcome.parts > 0) report_.outcomes.push_back(outcome);
}

void Outlets::note_last_word(Outlet& outlet, std::uint64_t tag) {
  last_words_.erase(std::exchange(outlet.last_word_tag, tag));
  last_words_[tag] = *outlet.key;
}

void Outlets::hand_on_parts(const Outlet& outlet) {
  const std::optional<protocol::PartsTold> told =
      outlet.triggered.contains(outlet.last.generation) ? outlet.parts->settled() : std::nullopt;
  if (told && !window_of(outlet, told->until_us))
    stints_.hand_on(outlet.key->first, outlet.key->second, {.parts = told});
}

// Once the stint has no word left. Returns false while that waits for the sink's program to take the last word.
bool Outlets::hand_on_cycles(const Outlet& outlet, const std::optional<Stints::Window>& owed) {
  const std::optional<protocol::CyclesTold> told = outlet.cycles.settled();
  if (!told || (owed && owed->first_us < told->until_us) || outlet.triggered.contains(outlet.last.generation))
    return true;
  if (last_words_.contains(outlet.last_word_tag)) return false;
  // A program that is behind may have lost any of its words with their lease.
  const auto last = outlet.receipts.find(outlet.last_result.name_us);
  if (last == outlet.receipts.end() || last->second->fate == Fate::on_time)
    stints_.hand_on(outlet.key->first, outlet.key->second, {.cycles = told});
  return true;
}

Micros Outlets::tell_of_path(Outlet& outlet, const Moment& now) {
  if (!outlet.parts) return kNever;
  const std::optional<Stints::Window> stint = window_of(outlet, now.plant);
  // The host before may still hold results.
  if (stint && now.plant < stint->from_us) return outlet.forecast.empty() ? kNever : stint->from_us;
  std::optional<attachment::Result> word = outlet.parts->word_of_path(stint ? stint->first_us : kNever, now);
  const auto& [chain, sink] = *outlet.key;
  const dataplane::SimulatedNode* node = word ? fabric_.node(sink) : nullptr;
  if (node != nullptr && !node->silent && !outlet.may_be_replaced)
    host_.deliver({attachment::Role::sink, node->spec.id, chain}, std::move(*word));
  return outlet.forecast.empty() ? kNever : outlet.parts->next_look();
}

void Outlets::note_time(const Moment& now) {
  // Under overload many timers may stay overdue.
  if (std::abs(now.plant - noted_us_) < kMillisecond) return;
  noted_us_ = now.plant;
  for (const auto& [at_us, outlet] : timers_) {
    if (at_us >= now.plant - micros(timers::kDownAfter)) break;
    outlet->may_be_replaced |= stints_.has_several_hosts(outlet->key->second);
  }
}

void Outlets::poll(const Moment& now, absl::FunctionRef<bool(ChainKey, std::int32_t)> must_wait) {
  if (!began_local_) began_local_ = now.local;
  std::optional<Timer> passed;  // the last that waits
  for (auto timer = timers_.begin(); timer != timers_.end() && timer->at_us <= now.plant;) {
    if (must_wait(timer->outlet->chain, timer->outlet->priority)) {
      passed = *timer++;
      continue;
    }
    advance(*timer->outlet, now);
    timer = passed ? timers_.upper_bound(*passed) : timers_.begin();
  }
  leases_.poll(now);
  questions_.poll(now.local, report_.testimonies);
}

void Outlets::restart(const Moment& now, bool goes_back) {
  began_local_ = now.local;
  for (auto& [key, outlet] : outlets_) {
    outlet.forecast.restart(now.plant);
    const bool goes_on = goes_back && outlet.last.period_us != 0 && outlet.last.name_us <= now.plant;
    outlet.known_from_us = goes_on ? outlet.last.start_us : kNever;
    if (!goes_on) outlet.last = {};
    outlet.cycles = {};
    outlet.waiting.clear();
    outlet.givers.clear();
    outlet.receipts.clear();
    if (outlet.parts) outlet.parts->restart(now);
    if (outlet.keeper) outlet.keeper->on_clock_step();
    wake(outlet, now.plant);
  }
}

}  // namespace hollowmere::carrier
