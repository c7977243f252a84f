#include "wire/parcel.h"

#include <utility>

#include "base/codec.h"

namespace hollowmere::carrier {

Parcel read_parcel(std::string_view bytes) {
  Decoder decoder(bytes);
  Parcel parcel{decoder.get<ParcelHead>(), decoder.get<std::string_view>()};
  const ParcelHead& head = parcel.head;
  const protocol::Frame& frame = head.label.frame;
  // A manifest stands before the payload, and in news in its place. So other chains' parcels need no byte for it.
  if (frame.fate != Fate::on_time || !decoder.done()) {
    parcel.manifest = std::exchange(parcel.payload, frame.fate == Fate::on_time ? decoder.get<std::string_view>() : "");
    if (parcel.manifest.size() > kMostManifestBytes) throw DecodeError("a manifest is too long");
  }
  // A lapse stands between the two.
  if (frame.fate == Fate::on_time && !decoder.done())
    parcel.lapse = decode<Lapse>(std::exchange(parcel.payload, decoder.get<std::string_view>()));
  if (frame.fate != Fate::on_time && !decoder.done()) parcel.dropped_on = decoder.get<protocol::HopEnds>();
  if (!is_instant(frame.release_us) || !is_instant(frame.age_us) || !is_instant(head.label.taken_us) ||
      frame.fate > Fate::on_time || head.injected_us < 0 || head.injected_us > kMostInjected || !decoder.done())
    throw DecodeError("a parcel makes no sense");
  return parcel;
}

}  // namespace hollowmere::carrier
