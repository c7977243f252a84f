#include "frames/drop_notes.h"

#include <algorithm>
#include <utility>

#include "dataplane/budget.h"
#include "dataplane/drops.h"
#include "frames/slot_times.h"

namespace hollowmere::carrier {
namespace {

using protocol::Drop;
using protocol::Mishap;

bool needs_note(const Message& message) { return !message.is_alive() && !message.dropped_on; }

// For a frame that was dropped where the agent was to serve it.
Mishap mishap_of(Fate fate, bool is_source) {
  if (fate >= Fate::absent) return is_source ? Mishap::source : Mishap::stage;
  if (fate == Fate::no_grant) return Mishap::no_slots;
  return fate == Fate::lost ? Mishap::input_missing : Mishap::agent_late;
}

// A frame that is dropped for being late is put down to the hop on which it fell behind.
Drop drop_at_lapse(const Flow& flow, Message& message) {
  const auto [place, fate, due_us, came_us] = *message.lapse;
  const hollowmere::Message made = flow.places[place].message;
  message.drop(fate);
  message.label.culprit = is_from_source(made) ? 0 : stage_of(made) + 1;
  const protocol::Frame& frame = message.label.frame;
  const Mishap mishap = fate == Fate::jitter ? Mishap::came_late : mishap_of(fate, is_from_source(made));
  Drop drop = dataplane::drop_at(flow, place, frame, mishap);
  if (fate == Fate::host_lag && place > 0 && place <= flow.hops())
    drop = dataplane::drop_on(flow, dataplane::on_hop(frame, place - 1), mishap);
  drop.due_us = frame.release_us + due_us;
  if (came_us > due_us) drop.came_us = frame.release_us + came_us;
  return drop;
}

}  // namespace

void DropNotes::note(const Flow& flow, Message& message, Drop drop) {
  if (message.lapse && (drop.mishap == Mishap::came_late || drop.mishap == Mishap::agent_late))
    drop = drop_at_lapse(flow, message);
  message.dropped_on = drop.hop;
  // Its sink counts it in the cycle for which the source was called.
  drop.first_release_us = drop.last_release_us = message.label.taken_us;
  report_.drops.push_back({std::move(drop), Cycles(flow).length_us()});
}

void DropNotes::note_late(const Flow& flow, Message& message, std::size_t place, Micros at_us) {
  note(flow, message, dataplane::late_drop(flow, place, message.label.frame, at_us, timing_.slot_us));
}

void DropNotes::note_unserved(const Flow& flow, Message& message, const Moment& now) {
  if (!needs_note(message)) return;
  const protocol::Frame& frame = message.label.frame;
  Drop drop = dataplane::drop_on(flow, frame, mishap_of(frame.fate, false));
  if (drop.mishap == Mishap::agent_late) {
    drop.due_us = last_chance(flow, frame, frame.hop + 1, timing_.slot_us);
    // A paced message is given up as soon as it cannot be finished, which may be before that time.
    if (now.plant > *drop.due_us) drop.came_us = now.plant;
  }
  note(flow, message, std::move(drop));
}

void DropNotes::note_shed(const Flow& flow, Message& message, bool by_far_end) {
  const protocol::Frame& frame = message.label.frame;
  note(flow, message,
       by_far_end ? dataplane::drop_at(flow, frame.hop + 1, frame, Mishap::overloaded)
                  : dataplane::drop_on(flow, frame, Mishap::overloaded));
}

void DropNotes::note_shed_at_source(const Flow& flow, Message& message) {
  const protocol::Frame& frame = message.label.frame;
  note(flow, message, dataplane::drop_at(flow, frame.hop, frame, Mishap::overloaded));
}

void DropNotes::note_arrived(const Flow& flow, Message& message, Micros at_us, const Moment& now) {
  if (!needs_note(message)) return;
  const protocol::Frame& frame = message.label.frame;
  const Mishap mishap = frame.fate == Fate::host_lag ? Mishap::overloaded : Mishap::no_slots;
  Drop drop = dataplane::drop_at(flow, frame.hop, frame, mishap);
  if (frame.fate == Fate::jitter) {
    drop.due_us = last_chance(flow, frame, frame.hop, timing_.slot_us);
    const bool came_in_time = at_us <= *drop.due_us;
    drop.mishap = came_in_time ? Mishap::agent_late : Mishap::came_late;
    drop.came_us = came_in_time ? now.plant : at_us;
  }
  note(flow, message, std::move(drop));
}

void DropNotes::note_unanswered(const Flow& flow, Message& message, std::size_t wanted_at) {
  if (!needs_note(message)) return;
  const protocol::Frame& frame = message.label.frame;
  const Mishap mishap = mishap_of(frame.fate, is_from_source(flow.places[frame.hop].message));
  Drop drop = dataplane::drop_at(flow, frame.hop, frame, mishap);
  if (frame.fate == Fate::overran || frame.fate == Fate::host_lag)
    drop.due_us = std::max(frame.release_us, last_chance(flow, frame, wanted_at, timing_.slot_us));
  note(flow, message, std::move(drop));
}

void DropNotes::note_incomplete(const Flow& flow, protocol::Frame frame) {
  frame.fate = Fate::lost;
  Drop drop = dataplane::drop_at(flow, frame.hop, frame, Mishap::incomplete);
  drop.due_us = last_chance(flow, frame, frame.hop, timing_.slot_us);
  report_.drops.push_back({std::move(drop), Cycles(flow).length_us()});
}

Dropped dropped_by_sink(const Outcome& outcome, Micros told_us) {
  const bool is_late = outcome.fate == Fate::overran;
  const Micros due_us = outcome.release_us + outcome.deadline_us;
  const bool was_held = is_late && told_us > due_us;
  return {{.chain = outcome.chain,
           .first_release_us = outcome.release_us,
           .last_release_us = outcome.release_us,
           .fate = outcome.fate,
           .mishap = was_held ? Mishap::held_back : Mishap::sink,
           .hop = {outcome.node, outcome.node},
           .witness = outcome.node,
           .due_us = is_late ? std::optional(due_us) : std::nullopt,
           .came_us = was_held ? std::optional(told_us) : std::nullopt,
           .sinks = static_cast<std::uint8_t>(1 << outcome.sink)},
          outcome.cycle_us};
}

std::string hop_text(const Flow& flow, const Message& message) {
  if (!message.dropped_on) return {};
  const auto [from, to] = *message.dropped_on;
  const auto id_of = [&](NodeIndex node) {
    const auto place = std::ranges::find(flow.path, node);
    return place == flow.path.end() ? std::string() : id_at(flow, place - flow.path.begin());
  };
  if (id_of(from).empty() || id_of(to).empty()) return {};
  return from == to ? id_of(to) : id_of(from) + " -> " + id_of(to);
}

}  // namespace hollowmere::carrier
