// How the carrier takes parcels from its neighbours, and hands them to its host.

#include <algorithm>
#include <utility>

#include "base/codec.h"
#include "carrier/carrier.h"
#include "model/keep_alives.h"
#include "protocol/grants.h"
#include "wire/packets.h"

namespace hollowmere::carrier {
namespace {

using dataplane::Port;
using protocol::Frame;

// A neighbour's clock may be so far ahead.
constexpr Micros kMostEarly = 100 * kMillisecond;

}  // namespace

void Carrier::on_overflow(Micros now) {
  set_time(now);
  overflow_us_ = now_.plant;
  shedder_.note_loss(Shedder::parcels, now);
  for (auto& [port, traffic] : traffic_) traffic.losses.excuse_gap();
}

void Carrier::on_parcel(std::string_view from, std::string_view bytes, Micros now, Micros waited_us) {
  set_time(now);
  shedder_.note_lateness(Shedder::parcels, std::max<Micros>(waited_us, 0), now);
  try {
    receive(from, bytes, now_.plant - waited_us);
  } catch (const DecodeError&) {
    ++report_.counters.parcels_refused;
  }
}

void Carrier::receive(std::string_view from, std::string_view bytes, Micros came_us) {
  Decoder decoder(bytes);
  const auto head = decoder.get<ParcelHead>();
  const auto payload = decoder.get<std::string_view>();
  const Frame& frame = head.label.frame;
  std::optional<protocol::HopEnds> dropped_on;
  if (frame.fate != Fate::on_time && !decoder.done()) dropped_on = decoder.get<protocol::HopEnds>();
  if (!is_instant(frame.release_us) || !is_instant(frame.age_us) || !is_instant(head.label.taken_us) ||
      frame.fate > Fate::on_time || head.injected_us < 0 || head.injected_us > kMostInjected || !decoder.done())
    throw DecodeError("a parcel makes no sense");
  const Port* port = fabric_.port_named(head.link);
  const bool is_test = frame.grant == 0;
  if (port != nullptr && port->channel->address() == from && (head.number != 0 || is_test)) {
    Traffic& traffic = note_use({port->out, false});
    if (head.number != 0 && traffic.losses.arrive(head.number)) report_.lossy_ports.push_back(port->out);
  }
  if (head.is_notice) return payload.empty() ? take_refusal(from, frame) : take_notice(from, frame, payload);
  Flow* flow = flow_at_place(frame);
  if (flow == nullptr) return;
  flow->parcel_local = now_.local;
  const Port* entry = flow->places[frame.hop].entry;
  if (entry == nullptr || entry->channel == nullptr || entry->channel->address() != from)
    throw DecodeError("a parcel is from the wrong neighbour");
  // These limits bound the memory that a neighbour can take.
  const Micros deadline_us = deadline_of(*flow, head.label);
  if (frame.release_us > now_.plant + kMostEarly || deadline_us < now_.plant - dataplane::kMaxCatchUp ||
      protocol::first_release(flow->grant(), frame.release_us) != frame.release_us)
    throw DecodeError("a parcel is of no current instance");

  Inbox::Messages messages;
  if ((refuses(*flow, head) && !payload.empty()) || (overflow_us_ >= frame.release_us && inbox_.has_gap_before(head))) {
    if (inbox_.give_up(*flow, head)) messages.emplace_back(Message{head.label, {}, head.lineage}).drop(Fate::host_lag);
  } else if (frame.fate == Fate::on_time && now_.plant <= deadline_us) {
    messages = inbox_.add(*flow, head, payload);
    // The rest of a paced message follows in many small parcels, for each of which a sleeping core would have to wake.
    if (messages.empty() && entry->way) host_.stay_awake(now_.local);
  } else if (head.same_as != 0 || head.offset + payload.size() == head.size) {
    messages.emplace_back(Message{head.label, {}, head.lineage}).dropped_on = dropped_on;
  }
  for (Message& message : messages) {
    const Flow* own = flow_at_place(message.label.frame);
    if (own != nullptr && own->places[message.label.frame.hop].entry != nullptr &&
        (entry->is_one_way || !is_lost_on(*entry)))
      cross(*own, std::move(message), came_us + head.injected_us + entry->delay_us);
  }
}

// Reading and opening a frame is most of its cost, so the sender is asked to keep the next ones. Its news of those is
// answered likewise, for as long as the chain is shed.
bool Carrier::refuses(const Flow& flow, const ParcelHead& head) {
  const Frame& frame = head.label.frame;
  if (head.offset != 0 || !shedder_.sheds(flow, frame.hop, now_.local)) return false;
  ++report_.counters.messages_shed;
  transmit(*flow.places[frame.hop].entry, {.label = {{frame.grant, frame.hop - 1}}, .is_notice = true}, {});
  return true;
}

void Carrier::take_refusal(std::string_view from, const Frame& frame) {
  const Flow* flow = flow_at_hop(frame);
  const Port* port = flow != nullptr ? flow->legs[frame.hop].port : nullptr;
  if (port != nullptr && port->channel != nullptr && port->channel->address() == from)
    refused_[{frame.grant, frame.hop}] = now_.local + 3 * Micros{flow->period_us} / 2 + micros(timers::kTick);
}

// Whether this agent, or the one at the far end of the message's hop, has no time for it.
bool Carrier::is_unwanted(const Flow& flow, const Message& message) {
  const Frame& frame = message.label.frame;
  const Flow::Leg& leg = flow.legs[frame.hop];
  if (!leg.is_link || leg.port->twin != nullptr || message.is_nothing()) return false;
  if (!shedder_.sheds(flow, frame.hop + 1, now_.local)) return refused_.contains({frame.grant, frame.hop});
  ++report_.counters.messages_shed;
  return true;
}

// It is of no grant. A link may lose only large packets, so it is as long as the first packet of the last parcel.
void Carrier::take(const SendTest& order) {
  static constexpr std::array<std::byte, kLargestMtu> kFilling{};
  const Port* port = fabric_.port(order.link);
  if (port == nullptr || port->channel == nullptr) return;
  const std::size_t mtu = route_of(*port, Class::keep_alives).mtu;
  transmit(*port, {}, std::span(kFilling).first(std::min(note_use({port->out, true}).last_bytes, mtu)));
}

net::DatagramRoute Carrier::route_of(const Port& port, Class kind) const {
  if (!port.way) return {};
  const dataplane::Route& way = port.channel->route();
  const std::int32_t dscp = kind == Class::reserved      ? fabric_.packets().dscp
                            : kind == Class::keep_alives ? keep_alive_dscp(fabric_.packets())
                                                         : 0;
  return {way.own_ip, way.far_ip, static_cast<std::uint16_t>(fabric_.packets().mtu), static_cast<std::uint8_t>(dscp),
          kind == Class::reserved};
}

// The payload follows the head as a string would, after its length.
std::size_t Carrier::write_head(const Port& port, ParcelHead head, bool is_counted, std::size_t bytes,
                                std::size_t room) {
  head.link = port.name;
  Traffic* traffic = is_counted ? &note_use({port.out, true}) : nullptr;
  if (traffic != nullptr) head.number = ++traffic->parcels_sent;
  head_.clear();
  Encoder encoder(head_);
  encoder.put(head);
  // It fills the room to the byte, since only full packets can be followed by others in one write.
  const std::size_t length_bytes = room - head_.size() - 2 < 1 << 14 ? 2 : 3;
  bytes = std::min({bytes, kMostParcelPayload, room - head_.size() - length_bytes});
  encoder.put(bytes);
  CHECK(head_.size() <= kMostParcelHead);
  if (traffic != nullptr) traffic->last_bytes = bytes;
  return bytes;
}

// On a way these may be overtaken by reserved frames, which would look like a loss.
void Carrier::transmit(const Port& port, const ParcelHead& head, std::span<const std::byte> bytes) {
  if (port.channel == nullptr) return;
  write_head(port, head, !port.way, bytes.size());
  host_.send(port.channel->address(), route_of(port, Class::keep_alives), head_, bytes);
}

// The hop follows the head, so that a frame which is on time carries no byte for it.
void Carrier::transmit_news(const Port& port, const Message& message) {
  if (port.channel == nullptr) return;
  write_head(port, {.label = message.label, .lineage = message.lineage}, !port.way, 0);
  if (message.dropped_on) Encoder(head_).put(*message.dropped_on);
  host_.send(port.channel->address(), route_of(port, Class::keep_alives), head_, {});
}

Carrier::Traffic& Carrier::note_use(const PortUse& use) {
  Traffic& traffic = traffic_[use.port];
  Micros& told_local = traffic.told_local[use.has_sent ? 1 : 0];
  if (now_.local - told_local >= dataplane::kTellOfParcelsEvery) {
    told_local = now_.local;
    report_.port_uses.push_back(use);
  }
  return traffic;
}

}  // namespace hollowmere::carrier
