#pragma once

// What controllers say to each other outside the log. Any of it may be lost, repeated or late.

#include <variant>
#include <vector>

#include "base/tags.h"
#include "controller/agreement.h"
#include "controller/feature_gate.h"
#include "controller/log_entry.h"
#include "controller/next_plants.h"
#include "delivery/messages.h"
#include "health/peer_messages.h"

namespace hollowmere::controller {

// To the leader of `term`, and to no later one.
struct Proposal {
  replica::Term term = 0;
  std::string batch;        // encoded, so that a planner's thread can do most of that work
  Unstored<Batch> decoded;  // set by read_envelope
  TAGS(term = 1, batch = 2);
};

struct ChosenProbes {};  // only release 0.6.0 has sent it

using Gossip = std::variant<Proposal, health::PeerMessage, delivery::Message, FeatureOffer, Fingerprint, ChosenProbes,
                            PlantNotice>;

struct Envelope {
  std::uint64_t epoch = 0;  // of the sender's ledger
  Gossip gossip;
  TAGS(epoch = 1, gossip = 2);
};

// Whether its size grows with the plant. Proposals and pings must not wait behind such a message.
bool is_bulk(const Gossip& gossip);

// Nothing if the bytes cannot be decoded. Any thread may do this.
std::optional<Envelope> read_envelope(std::string_view bytes);

}  // namespace hollowmere::controller
