#pragma once

#include <string_view>
#include <variant>

#include "base/codec.h"
#include "protocol/management.h"

namespace hollowmere::protocol {

// Whether a frame of this process's own holds just one message, of that kind. A lone Beat and its Ack may go by
// postcard (net/postcard.h), since hearing either twice does no harm.
template <class Kind, class Variant>
bool is_lone(std::string_view frame) {
  static const std::size_t kIndex = Variant(Kind{}).index();
  Decoder decoder(frame);
  if (decoder.done() || decoder.get<std::size_t>() != kIndex) return false;
  decoder.get<std::string_view>();
  return decoder.done();
}

inline bool is_lone_beat(std::string_view frame) { return is_lone<Beat, ToController>(frame); }
inline bool is_lone_ack(std::string_view frame) { return is_lone<Ack, ToAgent>(frame); }

}  // namespace hollowmere::protocol
