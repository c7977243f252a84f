#include "server/bulk_gossip.h"

namespace hollowmere::server {
namespace {

// Any gossip may be lost, so a controller that is behind drops it and does not fall further behind.
constexpr std::size_t kMostUnreadBytes = 32 << 20;

}  // namespace

BulkGossip::BulkGossip(const Membership& membership, const Cuts& cuts, net::Loop& consumer, OnEnvelope on_envelope)
    : consumer_(consumer),
      on_envelope_(std::move(on_envelope)),
      peers_(thread_.loop(), net::Channel::gossip, membership, cuts, std::bind_front(&BulkGossip::pass_on, this)) {}

void BulkGossip::start(const OnFatal& on_fatal) {
  thread_.start("gossip", on_fatal, [this] { return peers_.redial(monotonic_now()); });
}

void BulkGossip::send(std::vector<controller::Outbox::ToPeer> messages) {
  if (messages.empty()) return;
  thread_.post([this, messages = std::move(messages)] {
    for (const controller::Outbox::ToPeer& message : messages) peers_.send(message.to, message.bytes);
  });
}

void BulkGossip::pass_on(replica::Member from, std::string_view bytes) {
  if (unread_bytes_ > kMostUnreadBytes) return;
  std::optional<controller::Envelope> envelope = controller::read_envelope(bytes);
  if (!envelope) return;
  unread_bytes_ += bytes.size();
  consumer_.post([this, from, size = bytes.size(), envelope = std::move(*envelope)]() mutable {
    unread_bytes_ -= size;
    on_envelope_(from, std::move(envelope));
  });
}

}  // namespace hollowmere::server
