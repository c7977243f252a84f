#include "controller/gossip.h"

#include "base/codec.h"

namespace hollowmere::controller {

std::optional<Envelope> read_envelope(std::string_view bytes) try {
  auto envelope = decode<Envelope>(bytes);
  if (auto* proposal = std::get_if<Proposal>(&envelope.gossip))
    proposal->decoded.value = decode<Batch>(proposal->batch);
  return envelope;
} catch (const DecodeError&) {
  return std::nullopt;
}

}  // namespace hollowmere::controller
