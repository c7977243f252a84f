#pragma once

#include <optional>
#include <string_view>

#include "frames/message.h"

namespace hollowmere::carrier {

// A parcel that has come from a neighbour.
struct Parcel {
  ParcelHead head;
  std::string_view payload;
  std::optional<protocol::HopEnds> dropped_on;
  std::string manifest;  // only a message's first parcel has it
  std::optional<Lapse> lapse;
  attachment::Buffer message;  // of its whole message, if the payload has been put in its place there
};

// The payload stays where it is. Throws DecodeError if the bytes make no sense.
Parcel read_parcel(std::string_view bytes);

}  // namespace hollowmere::carrier
