#include "dispatch/arrivals.h"

#include <utility>

#include "base/codec.h"
#include "protocol/grants.h"

namespace hollowmere::carrier {
namespace {

using dataplane::Port;
using protocol::Frame;

// A neighbour's clock may be so far ahead.
constexpr Micros kMostEarly = 100 * kMillisecond;

}  // namespace

void Arrivals::on_overflow() {
  overflow_us_ = table_.now.plant;
  traffic_.excuse_gaps();
}

void Arrivals::expect(const Flow& flow) {
  for (std::uint32_t place = 0; place < flow.places.size() && !flow.removed(); ++place) {
    if (const Port* entry = flow.places[place].entry; entry != nullptr && entry->channel != nullptr)
      network_.add_landing(
          {flow.holding.id, place, entry->channel->address(), most_bytes(flow, place), reader_at(flow, place)});
  }
}

bool Arrivals::take(std::string_view from, const Parcel& parcel, Micros came_us) {
  const Moment& now = table_.now;
  const ParcelHead& head = parcel.head;
  const Frame& frame = head.label.frame;
  const Port* port = table_.fabric.port_named(head.link);
  const bool is_test = frame.grant == 0;
  if (leads_to(port, from) && (head.number != 0 || is_test)) traffic_.note_arrival(port->out, head.number, now.local);
  if (head.is_notice) {
    parcel.payload.empty() ? parts_.overload.take_refusal(from, frame)
                           : parts_.witnessing.take_notice(from, frame, parcel.payload);
    return false;
  }
  Flow* flow = table_.flow_at_place(frame);
  if (flow == nullptr) return false;
  flow->parcel_local = now.local;
  const Port* entry = flow->places[frame.hop].entry;
  if (!leads_to(entry, from)) throw DecodeError("a parcel is from the wrong neighbour");
  // These limits bound the memory that a neighbour can take.
  if (frame.release_us > now.plant + kMostEarly ||
      deadline_of(*flow, head.label) < now.plant - dataplane::kMaxCatchUp ||
      protocol::first_release(flow->grant(), frame.release_us) != frame.release_us)
    throw DecodeError("a parcel is of no current instance");
  if (parcel.lapse && (parcel.lapse->place >= flow->places.size() || parcel.lapse->fate >= Fate::on_time))
    throw DecodeError("a parcel's lapse makes no sense");

  for (Message& message : messages_ended_by(*flow, parcel)) {
    const Flow* own = table_.flow_at_place(message.label.frame);
    if (own == flow) message.lapse = parcel.lapse;
    if (own != nullptr && own->places[message.label.frame.hop].entry != nullptr &&
        (entry->is_one_way || !parts_.injector.is_lost_on(*entry)))
      dispatcher_.cross(*own, std::move(message), came_us + head.injected_us + entry->delay_us);
  }
  if (frame.fate != Fate::on_time || head.offset + parcel.payload.size() != head.size) return false;
  const Micros last_us = last_chance(*flow, frame, frame.hop, table_.slot_us());
  return came_us <= last_us && last_us < now.plant && parts_.leeway.of_use_until(*flow, frame, frame.hop) < now.plant;
}

Inbox::Messages Arrivals::messages_ended_by(const Flow& flow, const Parcel& parcel) {
  const ParcelHead& head = parcel.head;
  const Frame& frame = head.label.frame;
  Inbox::Messages messages;
  if ((parts_.overload.refuses(flow, head) && !parcel.payload.empty()) ||
      (overflow_us_ >= frame.release_us && inbox_.has_gap_before(head))) {
    if (inbox_.give_up(flow, head))
      messages.emplace_back(Message{.label = head.label, .lineage = head.lineage, .manifest = parcel.manifest})
          .drop(Fate::host_lag);
  } else if (frame.fate == Fate::on_time && table_.now.plant <= deadline_of(flow, head.label)) {
    messages = inbox_.add(flow, parcel);
    // The rest of a paced message follows in many small parcels, for each of which a sleeping core would have to wake.
    if (messages.empty() && flow.places[frame.hop].entry->way) network_.stay_awake(table_.now.local);
  } else if (head.same_as != 0 || head.offset + parcel.payload.size() == head.size) {
    messages.push_back(
        {.label = head.label, .lineage = head.lineage, .dropped_on = parcel.dropped_on, .manifest = parcel.manifest});
  }
  return messages;
}

void Arrivals::sweep() {
  for (const Frame& frame : inbox_.sweep(table_.now.plant)) {
    const Flow* flow = table_.flow_at_place(frame);
    if (flow == nullptr) continue;
    if (overflow_us_ < frame.release_us) {
      parts_.drop_notes.note_incomplete(*flow, frame);
      continue;
    }
    // This host may have dropped the rest, so the sink must not count it as lost on a link.
    Message news{{frame, frame.release_us}};
    news.drop(Fate::host_lag);
    dispatcher_.cross(*flow, std::move(news), table_.now.plant);
  }
}

}  // namespace hollowmere::carrier
