#include "wire/gatherer.h"

#include "base/codec.h"

namespace hollowmere::carrier {

bool Gathered::is_urgent() const {
  return !parcel || reading.follows_overflow || parcel->message.size() == 0 ||
         parcel->head.offset + parcel->payload.size() == parcel->head.size;
}

void Gatherer::expect(Landing landing) {
  Open& open = open_[{landing.grant, landing.place}];
  open.landing = std::move(landing);
}

void Gatherer::forget(GrantId grant) {
  absl::erase_if(open_, [grant](const auto& entry) { return entry.first.first == grant; });
}

Gathered Gatherer::take(std::shared_ptr<const std::string> from, std::string_view bytes, const Reading& reading) {
  Gathered gathered{.from = std::move(from), .reading = reading};
  try {
    gathered.parcel = read_parcel(bytes);
  } catch (const DecodeError&) {
    return gathered;
  }
  Parcel& parcel = *gathered.parcel;
  const protocol::Frame& frame = parcel.head.label.frame;
  const auto open = open_.find({frame.grant, frame.hop});
  if (open != open_.end() && land(open->second, gathered)) return gathered;
  if (!parcel.payload.empty()) gathered.copy = attachment::Buffer::copy_of(parcel.payload);
  parcel.payload = gathered.copy.text();
  gathered.new_bytes += gathered.copy.size();
  return gathered;
}

// A parcel lands only beyond all that have come before it. So no byte changes once the carrier has heard of it, and the
// carrier can fill a gap with an overtaken parcel meanwhile.
bool Gatherer::land(Open& open, Gathered& gathered) {
  Parcel& parcel = *gathered.parcel;
  const ParcelHead& head = parcel.head;
  const Landing& landing = open.landing;
  const std::size_t end = head.offset + parcel.payload.size();
  if (*gathered.from != landing.from || head.is_notice || parcel.payload.empty() || head.size > landing.most_bytes ||
      end > head.size)
    return false;
  // An earlier release begins a message too after a step of the clock.
  const Micros release_us = head.label.frame.release_us;
  if (release_us > open.release_us || (release_us < open.release_us && head.offset == 0)) {
    open.release_us = release_us;
    open.message = landing.program ? buffer_for_(*landing.program, head.size) : attachment::Buffer(head.size);
    open.reached = 0;
    gathered.new_bytes = head.size;
  }
  if (release_us != open.release_us || head.size != open.message.size() || head.offset < open.reached) return false;
  open.message.fill(head.offset, std::as_bytes(std::span(parcel.payload)));
  open.reached = end;
  parcel.message = end == head.size ? std::exchange(open.message, {}) : open.message;
  parcel.payload = parcel.message.text().substr(head.offset, parcel.payload.size());
  return true;
}

}  // namespace hollowmere::carrier
