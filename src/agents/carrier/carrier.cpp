#include "carrier/carrier.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "protocol/grants.h"

namespace hollowmere::carrier {
namespace {

using dataplane::Passage;
using dataplane::Port;
using protocol::Frame;

// A spec with a longer period gets its first turn only after the last turn of the one before it.
Micros first_turn(const dataplane::Flows& flows, const Flow& flow) {
  Micros turn_us = -kNever;
  if (flow.has_released && (flow.next_release_us < flow.pause_us || flow.released_us >= flow.pause_us)) return turn_us;
  for (const Flow* other : flows.all()) {
    const Micros stop_us = other->stop_us <= flow.next_release_us ? other->stop_us : other->pause_us;
    if (other->grant().chain == flow.grant().chain && stop_us <= flow.next_release_us)
      turn_us = std::max(turn_us, stop_us - Cycles(*other).length_us());
  }
  return turn_us;
}

// A silent grant that it has replaced is held until the verdict on its path. But in a protected chain's move, the old
// grant is also held while the new one waits for its fallbacks or its standby.
bool has_taken_over(const Flow& flow) {
  const protocol::HoldingView& holding = flow.holding;
  const bool is_alone = holding.spec->protection == Protection::none && !holding.spec->standby;
  return holding.phase == Phase::active && (holding.is_repair || is_alone);
}

// Of a grant that drains, beside one that does not.
bool keeps_turn(const Flow& old, const Flow& next, Micros cycle_start_us) {
  return cycle_start_us < protocol::end_of_turns(old.holding) && old.holding.id < next.holding.id &&
         !old.holding.yields_turn && !next.holding.is_repair;
}

// A move to another phase has one picture in each cycle, which would be stale on the later grant. So the turn stays
// with the old grant while the new one may yet fail or be withdrawn, and passes when the old one drains or is told to
// yield.
bool has_turn_before(const Flow& one, const Flow& other, Micros cycle_start_us) {
  const bool other_drains = other.holding.phase == Phase::draining;
  if ((one.holding.phase == Phase::draining) != other_drains)
    return other_drains ? !keeps_turn(other, one, cycle_start_us) : keeps_turn(one, other, cycle_start_us);
  if (one.holding.yields_turn != other.holding.yields_turn) return other.holding.yields_turn;
  if (one.stop_us != other.stop_us) return one.stop_us > other.stop_us;
  return one.holding.id < other.holding.id ? !has_taken_over(other) : has_taken_over(one);
}

// A grant that starts late in the cycle finds that turn taken already.
bool releases(const Flow& flow, Micros release_us) {
  return (flow.next_release_us <= release_us || flow.released_us >= release_us) && release_us < flow.stop_us &&
         !flow.removed();
}

bool would_leave_turn(const dataplane::Flows& flows, const Flow& flow, Micros release_us) {
  const Cycles cycles(flow);
  const bool ends_soon = flow.stop_us < cycles.after(release_us, 3) + kSecond;
  // Several cameras cannot pass their turns at one instance, so they do only if the old grant has no frame to lose.
  const bool has_others = !flow.holding.spec->other_sources.empty();
  if ((flow.has_own_turns && !ends_soon) || (has_others && !flow.holding.yields_turn)) return false;
  return std::ranges::any_of(flows.all(), [&](const Flow* later) {
    if (later->holding.generation != flow.holding.generation || later->release_us <= flow.release_us) return false;
    if (has_others && !later->is_rescue) return false;
    return releases(*later, cycles.first_release(later->release_us, release_us)) &&
           has_turn_before(*later, flow, Instance(cycles, release_us).start_us);
  });
}

// Grants of one phase may share a stage's slots, which hold one frame. So if one of them takes the turn, all do.
bool leaves_turn(const dataplane::Flows& flows, Flow& flow, Micros release_us) {
  flow.has_own_turns = !would_leave_turn(flows, flow, release_us);
  return !flow.has_own_turns && std::ranges::none_of(flows.all(), [&](const Flow* other) {
    return other->holding.generation == flow.holding.generation && other->release_us == flow.release_us &&
           releases(*other, release_us) && !would_leave_turn(flows, *other, release_us);
  });
}

// A camera that hears late goes on past its instant. The slots that it shares are then the next camera's.
bool is_of_former_camera(const Flow& flow, Micros release_us) {
  const protocol::HoldingView& own = flow.holding;
  return own.until_us != 0 && own.until_us <= release_us &&
         std::ranges::any_of(flow.siblings->flows, [&](const Flow* other) {
           const protocol::HoldingView& next = other->holding;
           return next.from_us == own.until_us && !other->removed() &&
                  std::ranges::count(sources_of(*next.spec), own.spec->source, &Source::node) == 0;
         });
}

// Where the program of a source has its frame: at the source's own place, or at the end of its stretch.
std::size_t place_of_program(const Flow& flow, std::size_t source) {
  const auto& next = flow.places[source].next;
  return !next.empty() && is_stretch(flow.legs[next.front()]) ? next.front() + 1 : source;
}

// A retired chain's grant that is sent again after a new put names the new chain's states. Its last frames carry the
// old chain's, so it goes on with those. None for any other grant.
std::optional<protocol::HoldingView> in_its_own_life(const Flow* known, const protocol::HoldingView& holding) {
  if (known == nullptr || known->removed() || holding.phase != Phase::draining ||
      known->holding.stateful_since_us == holding.stateful_since_us)
    return std::nullopt;
  protocol::HoldingView own = holding;
  own.stateful_since_us = known->holding.stateful_since_us;
  own.state_witnesses = known->holding.state_witnesses;
  own.state_claims = known->holding.state_claims;
  own.state_identities = known->holding.state_identities;
  return own;
}

// Of the hop that the frame names.
std::size_t inputs_lacking(const Flow& flow, const Frame& frame, const dataplane::Joins<Message>& joins) {
  const Flow::Leg& leg = flow.legs[frame.hop];
  if (leg.is_link) return 0;
  const auto is_usable = [](const Message& input) { return input.cause() == attachment::Cause::none; };
  const std::size_t usable = leg.inputs > 1 ? joins.count(frame, is_usable) : 1;
  return inputs_of(*flow.holding.spec, stage_of(flow.places[frame.hop + 1].message)).size() - usable;
}

}  // namespace

Carrier::Carrier(const Settings& settings, Host& host)
    : settings_(settings), host_(host), draws_(settings.seed), fabric_(settings.seed) {}

void Carrier::obey(const Order& order, Micros now) {
  set_time(now);
  std::visit([this](const auto& held) { take(held); }, order);
  stints_.report(report_);
}

void Carrier::take(const SetClock& clock) {
  const bool goes_back = clock.offset_us < std::exchange(clock_, clock).offset_us;
  set_time(now_.local);
  stints_.set_clock(clock);
  if (clock.stepped || !has_served_) witness_.begin_anew(now_);
  has_served_ |= clock.serving;
  if (!clock.stepped) return;
  tasks_.clear();
  crossings_.clear();
  inbox_.clear();
  calls_.clear();
  fabric_.reset_meters();
  outlets_.restart(now_, goes_back);
  forwarder_.restart(now_);
  for (Flow* flow : flows_.all()) schedule_source(*flow);
}

void Carrier::take(const protocol::Slice& slice) {
  fabric_.configure(slice, now_);
  stints_.configure(slice);
  flows_.resolve(now_);
}

void Carrier::take(const dataplane::Fault& fault) try {
  fabric_.inject(fault);
  forwarder_.drop_silenced();
} catch (const InputError&) {
  // It was given before this thread started, and the plant has lost that part since.
}

void Carrier::take(const protocol::Install& install) {
  const GrantId grant = install.holding.id;
  // After a backup has been restored, the id may come again with another path.
  if (const Flow* old = flows_.find(grant); old != nullptr && old->removed()) {
    std::erase_if(tasks_, [grant](const auto& entry) {
      const auto* depart = std::get_if<Depart>(&entry.second);
      return depart != nullptr && depart->message.label.frame.grant == grant;
    });
  }
  const std::optional<protocol::HoldingView> ending = in_its_own_life(flows_.find(grant), install.holding);
  flows_.install(install, -kNever, now_);
  Flow& flow = *flows_.find(grant);
  if (ending) flow.holding = *ending;
  if (has_taken_over(flow) && !flow.sources.empty()) {
    for (Flow* other : flows_.all())
      other->has_own_turns &= other->holding.generation != flow.holding.generation || other->holding.id > grant;
  }
  flow.is_rescue |= install.rescue;
  flow.has_own_turns = (flow.has_own_turns || install.rescue) && !flow.holding.yields_turn;
  if (!has_served_) calls_.inherit(flow, now_);
  outlets_.install(flow, install.at_us, now_);
}

void Carrier::take(const Start& start) {
  if (Flow* flow = flows_.start(start.grant, start.first_release_us)) schedule_source(*flow);
}

// The ledger keeps a grant's room until its sources have confirmed its end. So a migration whose end is heard late
// need not drop a frame that has been taken.
void Carrier::take(Stop stop) {
  const Flow* flow = flows_.find(stop.grant);
  if (flow == nullptr) return;
  const auto takes_over = [&](const Flow* other) {
    return other->holding.generation == flow->holding.generation && other->holding.phase == Phase::active &&
           !other->removed();
  };
  if (stop.stop_us <= flow->released_us && stop.stop_us == flow->holding.stop_us &&
      std::ranges::any_of(flows_.all(), takes_over))
    stop.stop_us = std::min(flow->stop_us, flow->released_us + 1);
  flows_.stop(stop.grant, stop.stop_us);
}

void Carrier::take(const SwitchOver& order) {
  if (clock_.serving) forwarder_.switch_over(order.fallback, order.defect, now_);
}

void Carrier::take(const ClaimReserve& order) {
  if (const Flow* flow = flows_.find(order.claim.grant); flow != nullptr && order.hop < flow->hops())
    forwarder_.arbiter().learn(*flow, order.hop, order.claim, now_.plant);
}

void Carrier::take(const protocol::Testimony& testimony) {
  if (testimony.answer) return outlets_.hear(testimony, now_);
  // Without its table it may not have heard of a restore.
  if (has_served_ && outlets_.service().is_served) witness_.ask(testimony);
}

void Carrier::take(const Service& service) {
  if (service.epoch != outlets_.service().epoch && (outlets_.service().epoch != 0 || service.follows_restore))
    stints_.note_restore();
  if (service.epoch != outlets_.service().epoch) witness_.begin_anew(now_);
  witness_.set_feature_version(service.feature_version);
  stints_.set_service(service);
  outlets_.set_service(service, now_);
}

void Carrier::take(const protocol::Remove& remove) {
  const Flow* flow = flows_.find(remove.grant);
  if (flow == nullptr) return;
  forwarder_.remove(remove.grant, remove.at_us, now_);
  outlets_.remove(*flow, now_);
}

void Carrier::take(const protocol::SetStints& news) {
  stints_.set(news);
  if (news.stints.empty()) outlets_.close(news.chain);
  outlets_.follow_stints(news.chain, now_);
}

void Carrier::take(const protocol::HostWord& word) {
  for (const std::string& chain : stints_.hear(word)) outlets_.follow_stints(chain, now_);
}

void Carrier::take(const InferStints& order) {
  const Flow* flow = flows_.find(order.grant);
  if (flow == nullptr || flow->holding.is_held || !brings_its_stints(flow->holding)) return;
  const protocol::HoldingView& holding = flow->holding;
  const auto infer = [&](std::size_t place, bool is_source) {
    if (flow->places[place].node == nullptr) return;
    stints_.infer(holding.spec->id, {flow->path[place], is_source}, holding.from_us,
                  holding.until_us != 0 ? holding.until_us : kNever, is_source ? 0 : flow->places[place].deadline_us);
  };
  for (const protocol::PlaceIndex place : flow->sources) infer(place, true);
  for (std::size_t place = 0; place < flow->places.size(); ++place) {
    if (flow->places[place].is_sink()) infer(place, false);
  }
}

bool Carrier::step(Micros now) {
  set_time(now);
  stints_.report(report_);
  if (tasks_.empty() || tasks_.begin()->first > now_.plant) {
    calls_.start_waiting(now_);
    // Only now, since a result that was among the tasks beats the news that there is none.
    outlets_.poll(now_);
    witness_.answer(now_, report_.testimonies);
    sweep();
    return false;
  }
  auto task = tasks_.extract(tasks_.begin());
  report_.counters.worst_wake_us = std::max(report_.counters.worst_wake_us, now_.plant - task.key());
  shedder_.note_lateness(Shedder::timers, now_.plant - task.key(), now);
  if (const auto* depart = std::get_if<Depart>(&task.mapped()); depart == nullptr || depart->sent == 0) flush();
  std::visit([this](auto& held) { run(std::move(held)); }, task.mapped());
  if (tasks_.empty() || tasks_.begin()->first > now_.plant) {
    flush();
    calls_.start_batches(now_);
  }
  take_answers();
  return true;
}

Micros Carrier::next_step() const {
  const Micros at_us =
      std::min({tasks_.empty() ? kNever : tasks_.begin()->first, outlets_.next_poll(), calls_.next_start()});
  return std::min({at_us == kNever ? kNever : at_us - clock_.offset_us, stints_.next_look(),
                   outlets_.next_question_local(), witness_.next_answer_local()});
}

void Carrier::sweep() {
  forwarder_.sweep(now_);
  for (const Frame& frame : inbox_.sweep(now_.plant)) {
    const Flow* flow = flow_at_place(frame);
    if (flow == nullptr) continue;
    if (overflow_us_ < frame.release_us) {
      drop_notes_.note_incomplete(*flow, frame);
      continue;
    }
    // This host may have dropped the rest, so the sink must not count it as lost on a link.
    Message news{{frame, frame.release_us}};
    news.drop(Fate::host_lag);
    cross(*flow, std::move(news), now_.plant);
  }
  calls_.sweep(now_.plant);
  pacers_.sweep(now_);
  while (!crossings_.empty() && crossings_.front().until_us < now_.plant) crossings_.pop_front();
  if (!refused_.empty()) absl::erase_if(refused_, [this](const auto& entry) { return entry.second < now_.local; });
}

void Carrier::schedule(Micros at_us, Task task) { tasks_.emplace(std::max(at_us, now_.plant), std::move(task)); }

// A source gets its turn a period ahead. Its frame waits for the release, and may be as late as the first hop allows.
void Carrier::schedule_source(Flow& flow) {
  const Micros release_us = flow.upcoming_release(now_.plant);
  if (release_us == kNever) return;
  const Micros turn_us = Cycles(flow).after(release_us, -1);
  schedule(turn_us, CallSource{flow.holding.id, release_us});
  if (flow.has_released) return;
  for (const protocol::PlaceIndex place : flow.sources) {
    const std::string& chain = flow.holding.spec->id;
    if (flow.places[place].node == nullptr || is_state_return(flow, place) ||
        !stints_.window_of(chain, {flow.path[place], true}, release_us))
      continue;
    host_.announce_turns({attachment::Role::source, flow.places[place].node->spec.id, chain}, on_host(turn_us, now_));
  }
}

void Carrier::run(CallSource task) {
  Flow* flow = flows_.find(task.grant);
  if (flow == nullptr || flow->next_release_us != task.release_us) return;
  if (const Micros turn_us = first_turn(flows_, *flow); turn_us > now_.plant) return schedule(turn_us, task);
  const auto window_at = [&](protocol::PlaceIndex place) {
    return stints_.window_of(flow->holding.spec->id, {flow->path[place], true}, task.release_us);
  };
  for (const protocol::PlaceIndex place : flow->sources) {
    if (stints_.is_unsure_of(flow->holding.spec->id, {flow->path[place], true}))
      return schedule(now_.plant + Stints::kRetryAfter, task);
    if (const auto window = window_at(place); window && window->from_us > now_.plant)
      return schedule(window->from_us, task);
  }
  const bool is_due = flow->upcoming_release(now_.plant) == task.release_us;
  if (is_due) flow->take_release();
  schedule_source(*flow);
  for (const protocol::PlaceIndex place : flow->sources) {
    if (!is_due || !is_state_return(*flow, place)) continue;
    const Micros at_us = task.release_us + delay_of(*flow->holding.spec, flow->places[place].message);
    schedule(at_us, ReturnStates{{.grant = task.grant, .hop = place, .release_us = task.release_us}, at_us});
  }
  for (const protocol::PlaceIndex place : flow->sources) {
    const Frame frame{.grant = task.grant, .hop = place, .release_us = task.release_us};
    if (!is_due || flow_at_place(frame) == nullptr || is_state_return(*flow, place)) continue;
    if (!stints_.serve(flow->holding.spec->id, {flow->path[place], true}, {Cycles(*flow), task.release_us})) continue;
    if (leaves_turn(flows_, *flow, task.release_us)) return calls_.borrow_frame(*flow, frame);
    const Micros finish_us = last_chance(*flow, frame, place_of_program(*flow, place), slot_us());
    calls_.call_source(*flow, {{frame}}, std::max(task.release_us, finish_us), now_);
  }
}

void Carrier::run(ReturnStates task) {
  const Flow* flow = flow_at_place(task.frame);
  if (flow == nullptr) return;
  if (auto states = outlets_.states_to_return(*flow, task.frame))
    run(Arrive{{{task.frame, task.frame.release_us}, std::move(*states)}, task.at_us});
}

void Carrier::on_programs(attachment::Events events, Micros now) {
  set_time(now);
  for (attachment::Done& done : events.done) calls_.on_done(std::move(done), now_);
  for (const attachment::Overrun& overrun : events.overruns) calls_.on_overrun(overrun, now_);
  for (const attachment::Unanswered& turn : events.unanswered) calls_.on_unanswered(turn, now_);
  for (const attachment::Taken& taken : events.taken) outlets_.on_taken(taken);
  for (const attachment::Presence& presence : events.presence) calls_.on_presence(presence);
  std::ranges::move(events.presence, std::back_inserter(report_.presence));
  calls_.start_waiting(now_);
  take_answers();
}

void Carrier::take_answers() {
  for (auto& [message, by_source] : calls_.take_answered()) {
    Frame& frame = message.label.frame;
    if (!by_source) ++frame.hop;
    const Flow* flow = flow_at_place(frame);
    if (flow == nullptr) continue;
    if (by_source && frame.release_us >= flow->stop_us) message.drop(Fate::no_grant);
    if (!message.is_alive())
      drop_notes_.note_unanswered(*flow, message, by_source ? place_of_program(*flow, frame.hop) : frame.hop);
    const Micros injected_us = injected(flow->places[frame.hop].node->spec.jitter);
    // A source's frame may take its place before the release, since no slot begins earlier. That saves a timer.
    const bool goes_at_once = injected_us == 0 && message.is_alive();
    const Micros at_us = goes_at_once ? now_.plant : std::max(now_.plant, frame.release_us) + injected_us;
    // A hosted camera's frame has its stretch behind it, and so cannot be too late for that.
    const bool is_past_stretch = by_source && place_of_program(*flow, frame.hop) != frame.hop;
    const Micros whole_us = is_past_stretch ? std::min(at_us, frame.release_us) : at_us;
    schedule(at_us, Arrive{std::move(message), whole_us});
  }
}

Flow* Carrier::flow_at_place(const Frame& frame) {
  Flow* flow = clock_.serving ? flows_.find(frame.grant) : nullptr;
  return flow == nullptr || frame.hop >= flow->places.size() || is_stopped(flow->places[frame.hop].node) ? nullptr
                                                                                                         : flow;
}

Flow* Carrier::flow_at_hop(const Frame& frame) {
  Flow* flow = clock_.serving ? flows_.find(frame.grant) : nullptr;
  return flow == nullptr || frame.hop >= flow->hops() || is_stopped(flow->legs[frame.hop].node) ? nullptr : flow;
}

// The message is whole at the far end of a link. If it came after its deadline, it has no payload.
void Carrier::cross(const Flow& flow, Message message, Micros at_us) {
  const Frame& frame = message.label.frame;
  if (message.is_alive()) {
    const Link& link = flow.places[frame.hop].entry->link;
    const Micros planned_us = frame.release_us + frame.age_us + link.delay_us + flow.legs[frame.hop - 1].queue_us;
    report_.delays.push_back({flow.grant().hops[frame.hop - 1].resource, std::max<Micros>(0, at_us - planned_us),
                              simulator::draw_jitter(fabric_.jitter(link.jitter), kMaxMiss),
                              at_us > last_chance(flow, frame, frame.hop, slot_us())});
    if (now_.plant > deadline_of(flow, message.label)) message.drop(Fate::jitter);
  }
  if (!message.is_alive()) drop_notes_.note_arrived(flow, message, at_us, now_);
  schedule(at_us, Arrive{std::move(message), at_us});
}

void Carrier::run(Arrive task) {
  const Label label = task.message.label;
  Flow* flow = flow_at_place(label.frame);
  if (flow == nullptr) return;
  if (is_state_return(*flow, label.frame.hop)) show_witness(*flow, task.message);
  // If this host is late with a message that came in time, the lateness counts on the next hop.
  forwarder_.arrive(*flow, std::move(task.message), task.at_us, now_);
  // A state that waits for a frame does not show that one was sent.
  if (is_state_return(*flow, label.frame.hop)) return;
  for (const std::uint32_t hop : flow->places[label.frame.hop].next) {
    const Frame frame = dataplane::on_hop(label.frame, hop);
    if (flow->legs[hop].inputs > 1 && forwarder_.joins().waits(frame))
      schedule(dataplane::turn_of(*flow, frame, slot_us()).until_us,
               GiveUp{{frame, label.taken_us, 0, Content::no_frame}});
  }
}

void Carrier::run(GiveUp task) {
  Flow* flow = flow_at_hop(task.label.frame);
  if (flow == nullptr || !forwarder_.joins().give_up(task.label.frame)) return;
  task.label.frame.fate = Fate::lost;
  pass_news(*flow, {task.label});
}

void Carrier::deliver(Flow& flow, Message message, const Moment& now) {
  outlets_.arrive(flow, std::move(message), now);
}

void Carrier::hold(Flow& flow, Message message, const Flow::Held& held) {
  Depart task{.message = std::move(message), .held = held};
  task.pieces = pieces_of(flow, held, task.message.payload.size(), slot_us());
  task.until_us = last_chance(flow, held.frame, held.frame.hop + 1, slot_us());
  if (const Flow::Leg& leg = flow.legs[held.frame.hop]; leg.is_paced && leg.port->twin == nullptr)
    task.until_us = last_packet_by(flow, held.frame, task.until_us);
  pacers_.claim(flow, held.frame, now_);
  const Micros at_us = task.pieces.front().at_us;
  schedule(at_us, std::move(task));
}

void Carrier::run(Depart task) {
  Flow* flow = flow_at_hop(task.message.label.frame);
  if (flow == nullptr) return;
  Frame& frame = task.message.label.frame;
  const Flow::Leg& leg = flow->legs[frame.hop];
  // Grants that share a join get one turn, with the inputs of the first. So each stands back once for each that it
  // lacks.
  if (leg.shared != nullptr && task.stood_back++ < inputs_lacking(*flow, task.held.frame, forwarder_.joins()))
    return schedule(now_.plant, std::move(task));
  if (now_.plant > task.until_us) shedder_.note_loss(Shedder::timers, now_.local);
  if (task.sent == 0) {
    // Its source has had the turn, so the sink is told.
    if (leg.inputs == 0 ? frame.release_us >= flow->stop_us
                        : leg.shared != nullptr && is_of_former_camera(*flow, frame.release_us)) {
      task.message.drop(Fate::no_grant);
      return pass_news(*flow, std::move(task.message));
    }
    if (is_unwanted(*flow, task.message)) {
      task.message.drop(Fate::host_lag);
      drop_notes_.note_shed(*flow, task.message, refused_.contains({frame.grant, frame.hop}));
      return pass_news(*flow, std::move(task.message));
    }
    const Passage passage = forwarder_.take_slots(*flow, task.held, now_.plant > task.until_us, frame);
    if (passage == Passage::repeated) return;
    if (passage == Passage::dropped) return pass_news(*flow, std::move(task.message));
    if (leg.is_link && leg.port->twin == nullptr && leg.shared != nullptr)
      share_crossing(*flow, task, passage == Passage::own);
    if (leg.is_link && is_lost_on(*leg.port)) return;
    if (task.head.same_as != 0 && !leg.is_paced && task.held.due_us > now_.plant) {
      // By the end of the slots the sibling has sent all of its pieces.
      task.sent = task.pieces.size();
      const Micros at_us = task.held.due_us;
      return schedule(at_us, std::move(task));
    }
  }
  if (now_.plant > task.until_us) {
    task.message.drop(Fate::host_lag);
    return pass_news(*flow, std::move(task.message));
  }
  if (leg.is_paced && leg.port->twin == nullptr) return send_paced(*flow, std::move(task));
  if (leg.is_link) return send_piece(*flow, std::move(task));
  // A leap slot within a batch must not part a frame from those that it was booked with.
  const Micros start_us = task.pieces.front().at_us;
  const Micros due_us = leg.seat != nullptr ? start_us + leg.work * slot_us() : task.held.due_us;
  const Calls::Window window{start_us, due_us, task.until_us,
                             last_chance_for_all(*flow, task.held.frame, task.held.frame.hop + 1, slot_us())};
  calls_.call_stage(*flow, std::move(task.message), forwarder_.joins().take(task.held.frame), window, now_);
}

void Carrier::share_crossing(const Flow& flow, Depart& task, bool has_own_slots) {
  // A skip has no bytes to save, unless it holds states.
  if (task.message.is_nothing() && task.message.payload.size() == 0) return;
  const Frame& frame = task.held.frame;
  const hollowmere::Message message = flow.places[frame.hop + 1].message;
  const auto has_same_bytes = [&](const Crossing& earlier) {
    const Flow* other = earlier.frame.release_us == frame.release_us ? flow_at_hop(earlier.frame) : nullptr;
    return other != nullptr && other->siblings == flow.siblings && earlier.size == task.message.payload.size() &&
           earlier.taken_us == task.message.label.taken_us && earlier.content == task.message.label.content &&
           other->legs[earlier.frame.hop].port == flow.legs[frame.hop].port &&
           other->places[earlier.frame.hop + 1].message == message &&
           (is_from_source(message) || other->holding.generation == flow.holding.generation);
  };
  const auto earlier = has_own_slots ? crossings_.end() : std::ranges::find_if(crossings_, has_same_bytes);
  if (earlier == crossings_.end())
    return crossings_.push_back({deadline_of(flow, task.message.label), frame, task.message.payload.size(),
                                 task.message.label.taken_us, task.message.label.content});
  task.head.same_as = earlier->frame.grant;
  task.head.same_hop = earlier->frame.hop + 1;
}

void Carrier::fill_head(const Flow& flow, Depart& task) const {
  const Frame& frame = task.held.frame;
  ParcelHead& head = task.head;
  head.label = task.message.label;
  head.lineage = task.message.lineage;
  // A sender that paces may use all of its run.
  const Micros sent_by_us =
      flow.legs[frame.hop].is_paced ? dataplane::turn_of(flow, frame, slot_us()).until_us : task.held.due_us;
  head.label.frame.age_us = sent_by_us - frame.release_us;
  ++head.label.frame.hop;
  head.size = task.message.payload.size();
}

Micros Carrier::injected_on(const Port& port, const Depart& task) {
  Micros us = port.delay_us + injected(port.link.jitter);
  if (settings_.injects_jitter) us += std::max<Micros>(0, task.held.due_us - now_.plant) + port.link.delay_us;
  return std::min(us, kMostInjected);
}

void Carrier::send_piece(Flow& flow, Depart task) {
  const Port& port = *flow.legs[task.held.frame.hop].port;
  ParcelHead& head = task.head;
  fill_head(flow, task);
  const bool is_last = head.same_as != 0 || task.sent + 1 == task.pieces.size();
  if (is_last) {
    ++report_.counters.messages_sent;
    head.injected_us = injected_on(port, task);
  }
  if (port.twin != nullptr)
    return cross(flow, {head.label, std::move(task.message.payload), head.lineage}, now_.plant + head.injected_us);
  if (head.same_as != 0) return transmit(port, head, {});

  const std::size_t end = task.pieces[task.sent++].end;
  do {
    const std::size_t count = std::min(end - head.offset, kMostParcelPayload);
    transmit(port, head, task.message.payload.bytes().subspan(head.offset, count));
    head.offset += count;
  } while (head.offset < end);
  if (is_last) return;
  const Micros at_us = task.pieces[task.sent].at_us;
  schedule(at_us, std::move(task));
}

// News needs no slot.
void Carrier::pass_news(Flow& flow, Message message) {
  message.payload = {};
  drop_notes_.note_unserved(flow, message, now_);
  const Flow::Leg& leg = flow.legs[message.label.frame.hop++];
  if (leg.node == nullptr) return;
  if (leg.is_link && is_lost_on(*leg.port)) return;
  if (leg.is_link && leg.port->twin == nullptr) return transmit_news(*leg.port, message);
  schedule(now_.plant, Arrive{std::move(message), now_.plant});
}

bool Carrier::is_lost_on(const Port& port) {
  const bool is_lost = port.loss > 0 && simulator::uniform(simulator::mix(++draws_)) <= port.loss;
  // A link that is cut is silent, not lossy.
  if (is_lost && port.loss < 1 && traffic_[port.out].losses.lose()) report_.lossy_ports.push_back(port.out);
  return is_lost;
}

Micros Carrier::injected(JitterIndex profile) {
  if (!settings_.injects_jitter) return 0;
  const double draw = simulator::uniform(simulator::mix(++draws_));
  return std::min(simulator::draw_jitter(fabric_.jitter(profile), draw), kMostInjected);
}

}  // namespace hollowmere::carrier
