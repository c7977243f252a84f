#include "dispatch/exits.h"

#include <algorithm>
#include <utility>

#include "dispatch/leeway.h"
#include "model/keep_alives.h"
#include "model/passive.h"

namespace hollowmere::carrier {

using dataplane::Port;
using protocol::Frame;

Label label_beyond(const Flow& flow, const Depart& task, Micros slot_us) {
  const Frame& frame = task.held.frame;
  // A sender that paces may use all of its run.
  const Micros sent_by_us = flow.legs[frame.hop].is_paced
                                ? dataplane::turn_of(flow, frame, slot_us).until_us - task.early_us
                                : task.held.due_us;
  Label label = task.message.label;
  label.frame.age_us = sent_by_us - frame.release_us;
  ++label.frame.hop;
  return label;
}

SegmentPace pace_of(const Flow::Leg& segment, const Table& table) {
  return {segment.runs.front().amount, table.slot_us(), send_window_us(segment.node->spec),
          std::min<std::int64_t>(segment.work, table.fabric.packets().mtu + kFrameOverhead)};
}

// The proof gives a message up when its run ends. But queues are seldom as long as the proof allows for, so it may go
// on for as long as that can be of use, and still leaves the pacer rested for the next message.
Micros last_packet_by(const Flow& flow, const Frame& frame, Micros useful_until_us, const Table& table) {
  const SegmentPace pace = pace_of(flow.legs[frame.hop], table);
  const dataplane::Turn run = dataplane::turn_of(flow, frame, table.slot_us());
  const Micros rest_us = pace.micros_for(pace.full_packet);
  const Micros next_run_us = run.from_us + flow.period_us - table.slot_us();  // a rate's cycles differ by a slot
  return std::max(run.until_us, std::min(useful_until_us, next_run_us - rest_us));
}

bool Exits::may_mark(const Flow& flow, const Port& way) const {
  const auto limited = std::ranges::find(marking_.ways, way.out, &MayMark::Way::out);
  const Micros now = table_.now.local;
  return !flow.removed() && !flow.holding.awaits_room && now < marking_.until &&
         (limited == marking_.ways.end() || now < limited->until);
}

// On a way only reserved parcels count losses. They may overtake the others, which would look like a loss.
Exit Exits::exit_of(const Port& port, Class kind, QueueClass queue) const {
  Exit exit{port.channel->address(), port.out, port.name, {}, !port.way || kind == Class::reserved, queue};
  if (!port.way) return exit;
  const dataplane::Route& way = port.channel->route();
  const PacketFormat& packets = table_.fabric.packets();
  const std::int32_t dscp = kind == Class::reserved      ? packets.dscp_of(queue)
                            : kind == Class::keep_alives ? keep_alive_dscp(packets)
                                                         : 0;
  exit.route = {way.own_ip, way.far_ip, static_cast<std::uint16_t>(packets.mtu), static_cast<std::uint8_t>(dscp),
                kind == Class::reserved};
  return exit;
}

std::optional<Frame> Exits::share_crossing(const Flow& flow, const Depart& task, bool has_own_slots) {
  const Frame& frame = task.held.frame;
  const Label& label = task.message.label;
  const std::size_t size = task.message.payload.size();
  // A skip has no bytes to save, unless it holds states.
  if (flow.legs[frame.hop].shared == nullptr || (task.message.is_nothing() && size == 0)) return std::nullopt;
  const hollowmere::Message message = flow.places[frame.hop + 1].message;
  const auto has_same_bytes = [&](const Crossing& earlier) {
    const Flow* other = earlier.frame.release_us == frame.release_us ? table_.flow_at_hop(earlier.frame) : nullptr;
    return other != nullptr && other->siblings == flow.siblings && earlier.size == size &&
           earlier.taken_us == label.taken_us && earlier.content == label.content &&
           other->legs[earlier.frame.hop].port == flow.legs[frame.hop].port &&
           other->places[earlier.frame.hop + 1].message == message &&
           (is_from_source(message) || other->holding.generation == flow.holding.generation);
  };
  const auto earlier = has_own_slots ? crossings_.end() : std::ranges::find_if(crossings_, has_same_bytes);
  if (earlier != crossings_.end()) return earlier->frame;
  crossings_.push_back({deadline_of(flow, label), frame, size, label.taken_us, label.content});
  return std::nullopt;
}

SendMore Exits::prepare(const Flow& flow, Depart task, bool has_own_slots) {
  const std::uint32_t hop = task.held.frame.hop;
  const Flow::Leg& leg = flow.legs[hop];
  Send send{.head = {.label = label_beyond(flow, task, table_.slot_us()), .lineage = task.message.lineage},
            .pieces = std::move(task.pieces),
            .until_us = task.of_use_us};
  send.manifest = task.message.manifest;
  send.head.size = task.message.payload.size();
  if (leg.is_paced) {
    send.pacing = {pacer_of(flow, hop), pace_of(leg, table_)};
    const Micros until_us = std::min(task.of_use_us, table_.now.plant + Leeway::kLongestStay);
    send.until_us =
        last_packet_by(flow, task.held.frame, task.start == Depart::late ? until_us : task.of_use_us, table_);
  }
  if (const std::optional<Frame> earlier = share_crossing(flow, task, has_own_slots)) {
    send.head.same_as = earlier->grant;
    send.head.same_hop = earlier->hop + 1;
    // By the end of the slots the sibling has sent all of its pieces.
    if (!leg.is_paced) send.pieces = {{task.held.due_us, 0}};
  }
  send.lapse = task.message.lapse;
  send.payload = std::exchange(task.message.payload, {});
  return {std::move(task.message), task.held, std::move(send), task.start == Depart::late ? kNever : task.until_us,
          task.of_use_us};
}

Sender::Progress Exits::advance(const Flow& flow, SendMore& task) {
  const Frame& frame = task.held.frame;
  const Port& port = *flow.legs[frame.hop].port;
  Send& send = task.send;
  if (port.channel == nullptr || (send.pacing && claims_.is_taken_from(flow, frame))) return {};
  // A segment's message has one piece.
  if (send.pieces.size() == 1) {
    if (!std::exchange(task.is_counted, true)) ++counters_.messages_sent;
    send.head.injected_us = injector_.delay_on(port, task.held.due_us);
  }
  // The way is not to blame for the time that this host has lost.
  Micros& age_us = send.head.label.frame.age_us;
  if (send.pacing) age_us = std::max(age_us, table_.now.plant - frame.release_us);
  const Class kind = !send.pacing || send.head.same_as != 0      ? Class::keep_alives
                     : !task.is_unbooked && may_mark(flow, port) ? Class::reserved
                                                                 : Class::ordinary;
  const Exit exit = exit_of(port, kind, flow.grant().hops[frame.hop].queue_class);
  Sender::Progress progress{Sender::Progress::gave_up};
  if (table_.now.plant <= send.until_us) progress = sender_.advance(send, exit, table_.now);
  if (progress.kind != Sender::Progress::gave_up || !send.pacing || std::exchange(task.is_unbooked, true))
    return progress;
  // The next message has a claim on the pacer. The free room of a passive switch is what its ordinary traffic gets.
  send.pacing->pacer = spare_beside(send.pacing->pacer);
  send.pacing->pace.rate *= 2;  // to make up for lost time
  send.until_us = task.of_use_us;
  return advance(flow, task);
}

void Exits::transmit(const Port& port, const ParcelHead& head, std::span<const std::byte> bytes) {
  if (port.channel != nullptr) sender_.transmit(exit_of(port, Class::keep_alives), head, bytes, table_.now);
}

void Exits::transmit_news(const Port& port, const Message& message) {
  if (port.channel != nullptr) sender_.transmit_news(exit_of(port, Class::keep_alives), message, table_.now);
}

void Exits::transmit_test(ResourceIndex link) {
  if (const Port* port = table_.fabric.port(link); port != nullptr && port->channel != nullptr)
    sender_.transmit_test(exit_of(*port, Class::keep_alives), table_.now);
}

void Exits::sweep() {
  sender_.sweep(table_.now);
  claims_.sweep(table_.now);
  while (!crossings_.empty() && crossings_.front().until_us < table_.now.plant) crossings_.pop_front();
}

}  // namespace hollowmere::carrier
