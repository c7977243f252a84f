#pragma once

#include <atomic>
#include <functional>
#include <vector>

#include "controller/outbox.h"
#include "server/loop_thread.h"
#include "server/peers.h"

namespace hollowmere::server {

// The connections and the thread for those messages between controllers that grow with the plant, such as who was heard
// and the sinks' counts. They are encrypted, read and decoded here, so proposals and pings never wait for that.
class BulkGossip {
 public:
  using OnEnvelope = std::function<void(replica::Member from, controller::Envelope)>;

  // `on_envelope` runs on `consumer`.
  BulkGossip(const Membership& membership, const Cuts& cuts, net::Loop& consumer, OnEnvelope on_envelope);
  ~BulkGossip() { stop(); }

  void start(const OnFatal& on_fatal);
  void stop() { thread_.stop(); }
  [[nodiscard]] net::Route route() { return peers_.route(); }
  // From any thread.
  void send(std::vector<controller::Outbox::ToPeer> messages);

 private:
  void pass_on(replica::Member from, std::string_view bytes);

  net::Loop& consumer_;
  OnEnvelope on_envelope_;
  std::atomic<std::size_t> unread_bytes_ = 0;
  LoopThread thread_;
  Peers peers_;
};

}  // namespace hollowmere::server
