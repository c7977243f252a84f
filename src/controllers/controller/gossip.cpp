#include "controller/gossip.h"

#include "base/codec.h"

namespace hollowmere::controller {

bool is_bulk(const Gossip& gossip) {
  if (const auto* message = std::get_if<health::PeerMessage>(&gossip))
    return !std::holds_alternative<health::Ping>(*message) && !std::holds_alternative<health::Pong>(*message);
  return std::holds_alternative<delivery::Message>(gossip) || std::holds_alternative<PlantNotice>(gossip);
}

std::optional<Envelope> read_envelope(std::string_view bytes) try {
  auto envelope = decode<Envelope>(bytes);
  if (auto* proposal = std::get_if<Proposal>(&envelope.gossip))
    proposal->decoded.value = decode<Batch>(proposal->batch);
  return envelope;
} catch (const DecodeError&) {
  return std::nullopt;
}

}  // namespace hollowmere::controller
