#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/slew.h"
#include "controller/outbox.h"
#include "feed/intake.h"
#include "net/connection.h"
#include "net/handshakes.h"
#include "server/cuts.h"
#include "server/loop_thread.h"

namespace hollowmere::server {

// The agents' connections, spread over a few threads. Those answer the heartbeats. Traffic crosses between
// threads in batches, and each thread has at most one on its way to the consumer.
class Sessions {
 public:
  using Arrival = feed::Arrival;
  // Called on `consumer`.
  using OnArrival = std::function<void(std::span<const Arrival>)>;

  Sessions(std::size_t threads, std::size_t handshake_threads, const Cuts& cuts, net::Loop& consumer,
           const OnArrival& on_arrival);
  ~Sessions();

  // Before `start`. Without that, or if the port is taken, all heartbeats come on the connections.
  void take_postcards_at(const net::Address& address);
  void start(const OnFatal& on_fatal);
  void stop();

  // These are safe from any thread.
  [[nodiscard]] net::Route route();
  // `slew` is the meter that a standing answer among them has gone by.
  void send(feed::Orders orders, const SlewMeter& slew = {});
  void cuts_changed();

 private:
  class Shard;

  void post(feed::Orders orders, const std::optional<SlewMeter>& slew = std::nullopt);
  void make(const feed::Welcome& welcome);

  std::vector<std::unique_ptr<Shard>> shards_;
  net::Handshakes handshakes_;
  LoopThread tables_;
  std::atomic<controller::SessionId> sessions_begun_ = 0;
};

}  // namespace hollowmere::server
