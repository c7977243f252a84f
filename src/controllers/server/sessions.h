#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "controller/outbox.h"
#include "net/connection.h"
#include "net/handshakes.h"
#include "server/cuts.h"
#include "server/loop_thread.h"

namespace hollowmere::server {

// The agents' connections, spread over a few threads. Traffic crosses between threads in batches.
class Sessions {
 public:
  struct Arrival {
    controller::SessionId session = 0;
    std::optional<std::string> frame;  // nothing once it has closed, which is the last that is heard of it
    ledger::ShortKey key = 0;          // of its certificate
  };
  // Called on `consumer`.
  using OnArrival = std::function<void(const Arrival&)>;

  Sessions(std::size_t threads, std::size_t handshake_threads, const Cuts& cuts, net::Loop& consumer,
           const OnArrival& on_arrival);
  ~Sessions();

  void start(const OnFatal& on_fatal);
  void stop();

  // These are safe from any thread.
  [[nodiscard]] net::Route route();
  void send(feed::Orders orders);
  void cuts_changed();

 private:
  class Shard;

  void post(feed::Orders orders);
  void make(const feed::Welcome& welcome);

  std::vector<std::unique_ptr<Shard>> shards_;
  net::Handshakes handshakes_;
  LoopThread tables_;
  std::atomic<controller::SessionId> sessions_begun_ = 0;
};

}  // namespace hollowmere::server
