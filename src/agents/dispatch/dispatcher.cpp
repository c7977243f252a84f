#include "dispatch/dispatcher.h"

#include <algorithm>
#include <utility>

namespace hollowmere::carrier {
namespace {

using dataplane::Passage;
using dataplane::Port;
using protocol::Frame;

// Tasks that are due may bring batch mates, so the lanes wait for them. But a thread that is behind has such tasks all
// the time, and the frames that it has begun would be lost to those that it has not.
constexpr Micros kLongestLaneWait = 200;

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
      leeway_(parts.leeway),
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
  if (!calls_.has_answered()) return;
  for (auto& [message, by_source] : calls_.take_answered()) {
    Frame& frame = message.label.frame;
    if (!by_source) ++frame.hop;
    const Flow* flow = table_.flow_at_place(frame);
    if (flow == nullptr) continue;
    if (frame.fate == Fate::overran || frame.fate == Fate::host_lag)
      shedder_.note_overrun(now_.local, flow->holding.spec->priority);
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

void Dispatcher::cross(const Flow& flow, Message&& message, Micros at_us) {
  const Frame& frame = message.label.frame;
  if (message.is_alive()) {
    const Link& link = flow.places[frame.hop].entry->link;
    const Micros planned_us = frame.release_us + frame.age_us + link.delay_us + flow.legs[frame.hop - 1].queue_us;
    // A link is judged as if the frame had left at its booked time. So an early frame hides no bad link, and a late one
    // condemns no sound one.
    const Micros as_booked_us = at_us + sent_early_by(flow, frame, table_.slot_us());
    report_.delays.push_back({flow.grant().hops[frame.hop - 1].resource, std::max<Micros>(0, at_us - planned_us),
                              simulator::draw_jitter(table_.fabric.jitter(link.jitter), kMaxMiss),
                              as_booked_us > last_chance(flow, frame, frame.hop, table_.slot_us())});
    if (now_.plant > deadline_of(flow, message.label)) message.drop(Fate::jitter);
  }
  if (!message.is_alive()) drop_notes_.note_arrived(flow, message, at_us, now_);
  agenda_.add(at_us, Arrive{std::move(message), at_us});
}

void Dispatcher::run(Arrive&& task) {
  const Label label = task.message.label;
  Flow* flow = table_.flow_at_place(label.frame);
  if (flow == nullptr) return;
  if (is_state_return(*flow, label.frame.hop)) witnessing_.show_witness(*flow, task.message);
  // A triggered source's turn is given up only at its last chance, and an empty message takes none of its slots' time.
  if (task.message.is_idle()) task.at_us = std::min(task.at_us, label.frame.release_us);
  calls_.expect_input(*flow, task.message, now_);
  // If this host is late with a message that came in time, the lateness counts on the next hop.
  forwarder_.arrive(*flow, std::move(task.message), task.at_us, now_);
  // A state that waits for a frame does not show that one was sent.
  if (is_state_return(*flow, label.frame.hop)) return;
  for (const std::uint32_t hop : flow->places[label.frame.hop].next) {
    const Frame frame = dataplane::on_hop(label.frame, hop);
    if (flow->legs[hop].inputs <= 1) continue;
    lanes_.look_again();
    if (!forwarder_.joins().waits(frame)) continue;
    const Micros end_us = dataplane::turn_of(*flow, frame, table_.slot_us()).until_us;
    agenda_.add(std::max(end_us, leeway_.of_use_until(*flow, frame, label.frame.hop)),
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

Depart Dispatcher::task_for(const Flow& flow, Message&& message, const Flow::Held& held) {
  const Frame& frame = held.frame;
  Depart task{.message = std::move(message), .held = held};
  task.pieces = pieces_of(flow, held, task.message.payload.size(), table_.slot_us());
  task.until_us = last_chance(flow, frame, frame.hop + 1, table_.slot_us());
  task.of_use_us = Leeway::may_go_late(flow, frame) ? leeway_.of_use_until(flow, frame, frame.hop + 1) : task.until_us;
  if (task.message.is_idle()) task.until_us = task.of_use_us = deadline_of(flow, task.message.label);
  if (const Flow::Leg& leg = flow.legs[frame.hop]; leg.is_paced && leg.port->twin == nullptr) {
    task.until_us = last_packet_by(flow, frame, task.until_us, table_);
    task.of_use_us = std::max(task.of_use_us, task.until_us);
  }
  return task;
}

void Dispatcher::hold(Flow& flow, Message message, const Flow::Held& held) {
  exits_.claim(flow, held.frame);
  schedule(flow, task_for(flow, std::move(message), held));
}

bool Dispatcher::takes_late(const Flow& flow, Message& message, std::uint32_t place, Micros at_us) {
  const Frame& frame = message.label.frame;
  if (!Leeway::may_go_late(flow, frame) || now_.plant > leeway_.of_use_until(flow, frame, place) ||
      !dataplane::place_in_budget(flow, frame, 0, table_.slot_us()))
    return false;
  message.note_lapse(place, Fate::jitter, dataplane::last_chance_on(flow, frame, frame.hop, table_.slot_us()), at_us);
  return true;
}

void Dispatcher::hold_late(Flow& flow, Message message) {
  const Frame frame = message.label.frame;
  exits_.claim(flow, frame);
  give_back(flow, frame);
  std::optional<Depart> task =
      task_for(flow, std::move(message), dataplane::place_in_budget(flow, frame, 0, table_.slot_us()).value());
  if (!flow.legs[frame.hop].is_link) {
    task = lanes_.add_late(flow, std::move(*task));
  } else if (!links_.place_late(flow, *task)) {
    task->start = Depart::given_up;
  }
  if (!task) return;
  const Micros at_us = task->start == Depart::given_up ? now_.plant : task->start_us();
  agenda_.add(at_us, std::move(*task));
}

void Dispatcher::schedule(const Flow& flow, Depart&& task) {
  const Frame frame = task.held.frame;
  const bool is_link = flow.legs[frame.hop].is_link;
  task.start = Depart::booked;
  // On a link, a message may have begun and still end sooner. A job may have to wait past its booked start.
  if (is_link ? task.pieces.back().at_us > std::max(now_.plant, frame.release_us) && leeway_.may_go_early(flow, frame)
              : Leeway::may_go_late(flow, frame)) {
    if (now_.plant < frame.release_us) {
      task.start = Depart::undecided;
      return agenda_.add(frame.release_us, std::move(task));
    }
    is_link ? links_.advance(flow, task) : lanes_.advance(flow, task);
  }
  const Micros at_us = task.start_us();
  agenda_.add(at_us, std::move(task));
}

bool Dispatcher::serve_lanes() {
  if (agenda_.has_due() && agenda_.busy_for_us() < kLongestLaneWait) return false;
  bool has_started = false;
  for (std::vector<Depart> batch; !(batch = lanes_.take_batch(forwarder_.joins())).empty(); has_started = true) {
    for (Depart& task : batch) {
      if (Flow* flow = table_.flow_at_hop(task.held.frame)) depart(*flow, std::move(task));
    }
    calls_.start_batches(now_);
  }
  return has_started;
}

void Dispatcher::run(Depart&& task) {
  const Frame frame = task.held.frame;
  Flow* flow = table_.flow_at_hop(frame);
  if (task.start == Depart::ticket) {
    std::optional<Depart> own = links_.redeem(frame);
    if (!own) own = lanes_.redeem(flow, task);
    if (!own) return;
    task = std::move(*own);
  }
  if (flow == nullptr) return;
  task.start == Depart::undecided ? schedule(*flow, std::move(task)) : depart(*flow, std::move(task));
}

void Dispatcher::depart(Flow& flow, Depart&& task) {
  const Flow::Leg& leg = flow.legs[task.held.frame.hop];
  // Grants that share a join get one turn, with the inputs of the first. So each stands back once for each that it
  // lacks.
  if (leg.shared != nullptr && task.start == Depart::booked &&
      task.stood_back++ < inputs_lacking(flow, task.held.frame, forwarder_.joins()))
    return agenda_.add(now_.plant, std::move(task));
  if (task.start == Depart::given_up) {
    shedder_.note_overrun(now_.local, flow.holding.spec->priority);
    if (task.message.lapse->fate == Fate::host_lag)
      shedder_.note_loss(Shedder::timers, now_.local, flow.holding.spec->priority);
    forwarder_.joins().take(task.held.frame);
    task.message.drop(Fate::host_lag);
    return pass_news(flow, std::move(task.message));
  }
  const bool host_is_late = task.start != Depart::withheld && now_.plant > task.of_use_us;
  if (task.start <= Depart::early && now_.plant > task.until_us) note_own_lateness(flow, task.message, task.until_us);
  if (host_is_late) shedder_.note_loss(Shedder::timers, now_.local, flow.holding.spec->priority);
  if (drop_if_unwanted(flow, task.message)) return pass_news(flow, std::move(task.message));
  const Passage passage = take_slots(flow, task, host_is_late);
  if (passage == Passage::repeated) return;
  if (passage == Passage::dropped) return pass_news(flow, std::move(task.message));
  if (leg.is_link) return start_on_link(flow, std::move(task), passage == Passage::own);
  start_in_stage(flow, std::move(task));
}

Passage Dispatcher::take_slots(Flow& flow, Depart& task, bool host_is_late) {
  Frame& frame = task.message.label.frame;
  if (task.start != Depart::booked) return forwarder_.take_free_room(flow, task.held, host_is_late, frame);
  if (!leeway_.is_room_still_taken(flow, frame, task.start_us()))
    return forwarder_.take_slots(flow, task.held, host_is_late, frame);
  // A grant counts as running once a word has passed it, so none may pass before all its slots are its own.
  frame.fate = Fate::no_grant;
  return Passage::dropped;
}

// This thread has come too late to keep the message's booking on the hop that it names.
void Dispatcher::note_own_lateness(const Flow& flow, Message& message, Micros due_us) {
  shedder_.note_lapse(Shedder::timers, now_.local, flow.holding.spec->priority);
  message.note_lapse(message.label.frame.hop + 1, Fate::host_lag, due_us, now_.plant);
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

void Dispatcher::start_in_stage(const Flow& flow, Depart&& task) {
  const Frame& frame = task.held.frame;
  const Flow::Leg& leg = flow.legs[frame.hop];
  // A leap slot within a batch must not part a frame from those that it was booked with.
  const Micros start_us = task.pieces.front().at_us + task.early_us;
  const Micros due_us = leg.seat != nullptr ? start_us + leg.work * table_.slot_us() : task.held.due_us;
  Calls::Window window{start_us, due_us, task.until_us,
                       last_chance_for_all(flow, frame, frame.hop + 1, table_.slot_us())};
  window.of_use_us = task.of_use_us;
  if (task.batch.frames > 0) window = window.moved_to(now_.plant, task.batch.until_us, task.batch.frames);
  window.is_withheld = task.start == Depart::withheld;
  give_back(flow, frame);
  calls_.call_stage(flow, std::move(task.message), forwarder_.joins().take(frame), window, now_);
}

void Dispatcher::start_on_link(Flow& flow, Depart&& task, bool has_own_slots) {
  const Port& port = *flow.legs[task.held.frame.hop].port;
  if (port.twin != nullptr) {
    note_sent(flow, task.held.frame);
    if (injector_.is_lost_on(port)) return;
    ++report_.counters.messages_sent;
    Message beyond{label_beyond(flow, task, table_.slot_us()), std::move(task.message.payload), task.message.lineage};
    beyond.manifest = std::move(task.message.manifest);
    beyond.lapse = task.message.lapse;
    return cross(flow, std::move(beyond), now_.plant + injector_.delay_on(port, task.held.due_us));
  }
  SendMore more = exits_.prepare(flow, std::move(task), has_own_slots);
  if (injector_.is_lost_on(port)) return;
  if (const Micros at_us = more.send.pieces.front().at_us; at_us > now_.plant)
    return agenda_.add(at_us, std::move(more));
  send(flow, std::move(more));
}

void Dispatcher::run(SendMore&& task) {
  if (Flow* flow = table_.flow_at_hop(task.held.frame)) send(*flow, std::move(task));
}

void Dispatcher::send(Flow& flow, SendMore&& task) {
  const Frame frame = task.held.frame;
  bool has_time = now_.plant <= task.of_use_us;
  if (now_.plant > task.lapses_us) {
    note_own_lateness(flow, task.news, std::exchange(task.lapses_us, kNever));
    task.send.lapse = task.news.lapse;
    has_time = has_time && (task.send.pacing || links_.place_rest(flow, task));
    if (const Micros at_us = task.send.pieces.front().at_us; has_time && at_us > now_.plant)
      return agenda_.add(at_us, std::move(task));
  }
  const auto [kind, next_us] = has_time ? exits_.advance(flow, task) : Sender::Progress{Sender::Progress::gave_up};
  if (kind == Sender::Progress::waits) return agenda_.add(next_us, std::move(task));
  note_sent(flow, frame);
  if (kind == Sender::Progress::sent) return;
  if (!task.news.lapse || task.news.lapse->fate == Fate::host_lag)
    shedder_.note_loss(Shedder::timers, now_.local, flow.holding.spec->priority);
  task.news.drop(Fate::host_lag);
  pass_news(flow, std::move(task.news));
}

void Dispatcher::give_back(const Flow& flow, const Frame& frame) {
  room_.give_back(flow, frame);
  if (!flow.legs[frame.hop].is_link) lanes_.look_again();
}

void Dispatcher::note_sent(const Flow& flow, const Frame& frame) {
  if (std::optional<Depart> next = links_.note_sent(flow, frame)) schedule(flow, std::move(*next));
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
  // A fallback may still get a kept copy of the frame.
  if (!flow.is_fallback) give_back(flow, frame);
  if (std::optional<Depart> next = links_.note_news(flow, frame)) schedule(flow, std::move(*next));
  if (leg.is_link && injector_.is_lost_on(*leg.port)) return;
  if (leg.is_link && leg.port->twin == nullptr) return exits_.transmit_news(*leg.port, message);
  agenda_.add(now_.plant, Arrive{std::move(message), now_.plant});
}

void Dispatcher::forget(GrantId grant) {
  agenda_.cancel_departures(grant);
  links_.forget(grant);
  lanes_.forget(grant);
}

void Dispatcher::sweep() {
  // Most frames go early, and the thread should not wake for their tickets.
  agenda_.drop_while([this](const Task& task) {
    const auto* ticket = std::get_if<Depart>(&task);
    if (ticket == nullptr || ticket->start != Depart::ticket) return false;
    const Frame& frame = ticket->held.frame;
    const Flow* flow = table_.flow_at_hop(frame);
    return flow != nullptr && !flow->legs[frame.hop].is_link && !lanes_.has(flow->path[frame.hop + 1], *ticket);
  });
  forwarder_.sweep(now_);
  leeway_.sweep();
  room_.sweep();
  links_.sweep();
}

void Dispatcher::restart() {
  leeway_.clear();
  room_.clear();
  links_.clear();
  lanes_.clear();
}

}  // namespace hollowmere::carrier
