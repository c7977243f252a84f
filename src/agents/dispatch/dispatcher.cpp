#include "dispatch/dispatcher.h"

#include <algorithm>
#include <utility>

namespace hollowmere::carrier {
namespace {

using dataplane::Passage;
using dataplane::Port;
using protocol::Frame;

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

// Of the hop that the frame names.
std::size_t inputs_lacking(const Flow& flow, const Frame& frame, const dataplane::Joins<Message>& joins) {
  const Flow::Leg& leg = flow.legs[frame.hop];
  if (leg.is_link) return 0;
  const auto is_usable = [](const Message& input) { return input.cause() == attachment::Cause::none; };
  const std::size_t usable = leg.inputs > 1 ? joins.count(frame, is_usable) : 1;
  return inputs_of(*flow.holding.spec, stage_of(flow.places[frame.hop + 1].message)).size() - usable;
}

}  // namespace

Dispatcher::Dispatcher(const Parts& parts)
    : table_(parts.table),
      now_(parts.table.now),
      agenda_(parts.agenda),
      report_(parts.report),
      drop_notes_(parts.drop_notes),
      injector_(parts.injector),
      shedder_(parts.shedder),
      overload_(parts.overload),
      exits_(parts.exits),
      witnessing_(parts.witnessing),
      calls_(parts.calls),
      outlets_(parts.outlets),
      forwarder_(dataplane::Pace::real, table_.fabric.timing(), table_.flows, *this,
                 report_.counters.messages_switched) {}

void Dispatcher::take_answers() {
  for (auto& [message, by_source] : calls_.take_answered()) {
    Frame& frame = message.label.frame;
    if (!by_source) ++frame.hop;
    const Flow* flow = table_.flow_at_place(frame);
    if (flow == nullptr) continue;
    if (by_source && frame.release_us >= flow->stop_us) message.drop(Fate::no_grant);
    if (!message.is_alive())
      drop_notes_.note_unanswered(*flow, message, by_source ? place_of_program(*flow, frame.hop) : frame.hop);
    const Micros injected_us = injector_.jitter_of(flow->places[frame.hop].node->spec.jitter);
    // A source's frame may take its place before the release, since no slot begins earlier. That saves a timer.
    const bool goes_at_once = injected_us == 0 && message.is_alive();
    const Micros at_us = goes_at_once ? now_.plant : std::max(now_.plant, frame.release_us) + injected_us;
    // A hosted camera's frame has its stretch behind it, and so cannot be too late for that.
    const bool is_past_stretch = by_source && place_of_program(*flow, frame.hop) != frame.hop;
    const Micros whole_us = is_past_stretch ? std::min(at_us, frame.release_us) : at_us;
    agenda_.add(at_us, Arrive{std::move(message), whole_us});
  }
}

void Dispatcher::cross(const Flow& flow, Message message, Micros at_us) {
  const Frame& frame = message.label.frame;
  if (message.is_alive()) {
    const Link& link = flow.places[frame.hop].entry->link;
    const Micros planned_us = frame.release_us + frame.age_us + link.delay_us + flow.legs[frame.hop - 1].queue_us;
    // A link is judged as if the frame had left at its booked time, so that an early start cannot hide a bad one.
    const Micros as_booked_us = at_us + sent_early_by(flow, frame, table_.slot_us());
    report_.delays.push_back({flow.grant().hops[frame.hop - 1].resource, std::max<Micros>(0, at_us - planned_us),
                              simulator::draw_jitter(table_.fabric.jitter(link.jitter), kMaxMiss),
                              as_booked_us > last_chance(flow, frame, frame.hop, table_.slot_us())});
    if (now_.plant > deadline_of(flow, message.label)) message.drop(Fate::jitter);
  }
  if (!message.is_alive()) drop_notes_.note_arrived(flow, message, at_us, now_);
  agenda_.add(at_us, Arrive{std::move(message), at_us});
}

void Dispatcher::run(Arrive task) {
  const Label label = task.message.label;
  Flow* flow = table_.flow_at_place(label.frame);
  if (flow == nullptr) return;
  if (is_state_return(*flow, label.frame.hop)) witnessing_.show_witness(*flow, task.message);
  // If this host is late with a message that came in time, the lateness counts on the next hop.
  forwarder_.arrive(*flow, std::move(task.message), task.at_us, now_);
  // A state that waits for a frame does not show that one was sent.
  if (is_state_return(*flow, label.frame.hop)) return;
  for (const std::uint32_t hop : flow->places[label.frame.hop].next) {
    const Frame frame = dataplane::on_hop(label.frame, hop);
    if (flow->legs[hop].inputs > 1) early_.look_again();
    if (flow->legs[hop].inputs > 1 && forwarder_.joins().waits(frame))
      agenda_.add(dataplane::turn_of(*flow, frame, table_.slot_us()).until_us,
                  GiveUp{{frame, label.taken_us, 0, Content::no_frame}});
  }
}

void Dispatcher::run(GiveUp task) {
  Flow* flow = table_.flow_at_hop(task.label.frame);
  if (flow == nullptr || !forwarder_.joins().give_up(task.label.frame)) return;
  task.label.frame.fate = Fate::lost;
  pass_news(*flow, {task.label});
}

void Dispatcher::deliver(Flow& flow, Message message, const Moment& now) {
  outlets_.arrive(flow, std::move(message), now);
}

void Dispatcher::hold(Flow& flow, Message message, const Flow::Held& held) {
  Depart task{.message = std::move(message), .held = held};
  task.pieces = pieces_of(flow, held, task.message.payload.size(), table_.slot_us());
  task.until_us = last_chance(flow, held.frame, held.frame.hop + 1, table_.slot_us());
  if (const Flow::Leg& leg = flow.legs[held.frame.hop]; leg.is_paced && leg.port->twin == nullptr)
    task.until_us = exits_.last_packet_by(flow, held.frame, task.until_us);
  exits_.claim(flow, held.frame);
  schedule(flow, std::move(task));
}

void Dispatcher::schedule(const Flow& flow, Depart task) {
  task.start = Depart::booked;
  if (early_.may_advance(flow, task)) {
    if (const Micros release_us = task.held.frame.release_us; now_.plant < release_us) {
      task.start = Depart::undecided;
      return agenda_.add(release_us, std::move(task));
    }
    early_.advance(flow, task);
  }
  const Micros at_us = task.pieces.front().at_us;
  agenda_.add(at_us, std::move(task));
}

bool Dispatcher::start_early() {
  if (agenda_.has_due()) return false;
  bool has_started = false;
  for (std::vector<Depart> batch; !(batch = early_.take_batch(forwarder_.joins())).empty(); has_started = true) {
    for (Depart& task : batch) run(std::move(task));
    calls_.start_batches(now_);
  }
  return has_started;
}

void Dispatcher::run(Depart task) {
  std::optional<Depart> own = task.start == Depart::ticket ? early_.redeem(task.held.frame) : std::move(task);
  Flow* flow = own ? table_.flow_at_hop(own->held.frame) : nullptr;
  if (flow == nullptr) return;
  own->start == Depart::undecided ? schedule(*flow, std::move(*own)) : depart(*flow, std::move(*own));
}

void Dispatcher::depart(Flow& flow, Depart task) {
  const Flow::Leg& leg = flow.legs[task.held.frame.hop];
  // Grants that share a join get one turn, with the inputs of the first. So each stands back once for each that it
  // lacks.
  if (leg.shared != nullptr && task.stood_back++ < inputs_lacking(flow, task.held.frame, forwarder_.joins()))
    return agenda_.add(now_.plant, std::move(task));
  const bool host_is_late = is_late(task.until_us);
  if (drop_if_unwanted(flow, task.message)) return pass_news(flow, std::move(task.message));
  const Passage passage = take_slots(flow, task, host_is_late);
  if (passage == Passage::repeated) return;
  if (passage == Passage::dropped) return pass_news(flow, std::move(task.message));
  if (leg.is_link) return start_on_link(flow, std::move(task), passage == Passage::own);
  start_in_stage(flow, std::move(task));
}

Passage Dispatcher::take_slots(Flow& flow, Depart& task, bool host_is_late) {
  Frame& frame = task.message.label.frame;
  if (task.start == Depart::early) return forwarder_.take_free_room(flow, task.held, host_is_late, frame);
  if (!early_.is_room_still_taken(flow, task)) return forwarder_.take_slots(flow, task.held, host_is_late, frame);
  // A grant counts as running once a word has passed it, so none may pass before all its slots are its own.
  frame.fate = Fate::no_grant;
  return Passage::dropped;
}

// Whether this thread has come too late for a message, which the shedder then hears.
bool Dispatcher::is_late(Micros until_us) {
  if (now_.plant > until_us) shedder_.note_loss(Shedder::timers, now_.local);
  return now_.plant > until_us;
}

// Its source has had the turn, so the sink must be told.
bool Dispatcher::drop_if_unwanted(const Flow& flow, Message& message) {
  const Frame& frame = message.label.frame;
  const Flow::Leg& leg = flow.legs[frame.hop];
  if (leg.inputs == 0 ? frame.release_us >= flow.stop_us
                      : leg.shared != nullptr && is_of_former_camera(flow, frame.release_us)) {
    message.drop(Fate::no_grant);
    return true;
  }
  if (!overload_.is_unwanted(flow, message)) return false;
  message.drop(Fate::host_lag);
  drop_notes_.note_shed(flow, message, overload_.is_refused(frame));
  return true;
}

void Dispatcher::start_in_stage(const Flow& flow, Depart task) {
  const Frame& frame = task.held.frame;
  const Flow::Leg& leg = flow.legs[frame.hop];
  // A leap slot within a batch must not part a frame from those that it was booked with.
  const Micros start_us = task.pieces.front().at_us + task.early_us;
  const Micros due_us = leg.seat != nullptr ? start_us + leg.work * table_.slot_us() : task.held.due_us;
  Calls::Window window{start_us, due_us, task.until_us,
                       last_chance_for_all(flow, frame, frame.hop + 1, table_.slot_us())};
  if (task.batch.frames > 0) window = window.brought_forward(now_.plant, task.batch.until_us, task.batch.frames);
  window.would_only_harm = task.start == Depart::booked && early_.would_only_harm(flow, task);
  early_.give_back(flow, frame);
  calls_.call_stage(flow, std::move(task.message), forwarder_.joins().take(frame), window, now_);
}

void Dispatcher::start_on_link(Flow& flow, Depart task, bool has_own_slots) {
  const Port& port = *flow.legs[task.held.frame.hop].port;
  if (port.twin != nullptr) {
    note_sent(flow, task.held.frame);
    if (injector_.is_lost_on(port)) return;
    ++report_.counters.messages_sent;
    Message beyond{label_beyond(flow, task, table_.slot_us()), std::move(task.message.payload), task.message.lineage};
    return cross(flow, std::move(beyond), now_.plant + injector_.delay_on(port, task.held.due_us));
  }
  SendMore more = exits_.prepare(flow, std::move(task), has_own_slots);
  if (injector_.is_lost_on(port)) return;
  if (const Micros at_us = more.send.pieces.front().at_us; at_us > now_.plant)
    return agenda_.add(at_us, std::move(more));
  send(flow, std::move(more));
}

void Dispatcher::run(SendMore task) {
  Flow* flow = table_.flow_at_hop(task.held.frame);
  if (flow == nullptr) return;
  if (!is_late(task.send.until_us)) return send(*flow, std::move(task));
  note_sent(*flow, task.held.frame);
  give_up(*flow, std::move(task));
}

void Dispatcher::send(Flow& flow, SendMore task) {
  const auto [kind, next_us] = exits_.advance(flow, task);
  if (kind == Sender::Progress::waits) return agenda_.add(next_us, std::move(task));
  note_sent(flow, task.held.frame);
  if (kind == Sender::Progress::sent) return;
  shedder_.note_loss(Shedder::timers, now_.local);
  give_up(flow, std::move(task));
}

void Dispatcher::note_sent(const Flow& flow, const Frame& frame) {
  if (std::optional<Depart> next = early_.note_sent(flow, frame)) schedule(flow, std::move(*next));
}

void Dispatcher::give_up(Flow& flow, SendMore task) {
  task.news.drop(Fate::host_lag);
  pass_news(flow, std::move(task.news));
}

void Dispatcher::note_late(const Flow& flow, Message& message, std::uint32_t place, Micros at_us) {
  drop_notes_.note_late(flow, message, place, at_us);
}

// News needs no slot.
void Dispatcher::pass_news(Flow& flow, Message message) {
  message.payload = {};
  drop_notes_.note_unserved(flow, message, now_);
  const Frame frame = message.label.frame;
  const Flow::Leg& leg = flow.legs[message.label.frame.hop++];
  if (leg.node == nullptr) return;
  if (std::optional<Depart> next = early_.note_news(flow, frame)) schedule(flow, std::move(*next));
  if (leg.is_link && injector_.is_lost_on(*leg.port)) return;
  if (leg.is_link && leg.port->twin == nullptr) return exits_.transmit_news(*leg.port, message);
  agenda_.add(now_.plant, Arrive{std::move(message), now_.plant});
}

}  // namespace hollowmere::carrier
