#pragma once

// Ordered frames over TCP, between two ends that have proven themselves to each other. The end that listens is always
// a controller. Use a connection only on the thread of its loop; its handlers run there too.

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "net/address.h"
#include "net/credentials.h"
#include "net/loop.h"

namespace hollowmere::net {

// What a connection is for. All share a controller's one port. Only a controller may open any but the first.
enum class Channel : std::uint8_t { agent, replica, bulk, control, gossip };

// When agents stand in line for their handshakes, the lower ranks go first.
using Rank = std::uint8_t;

class Handshakes;
class Letterbox;

struct Limits {
  std::size_t frame_bytes = 64 << 20;    // a longer one is sent in parts; a longer part closes the connection
  std::size_t whole_bytes = SIZE_MAX;    // so does a frame whose parts add up to more than this
  std::size_t queue_bytes = 96 << 20;    // and more than this waiting to be sent, beside one frame in parts
  Micros connect_us = kSecond;           // for the name and TCP
  Micros handshake_us = 10 * kSecond;    // for the proofs
  Micros unconfirmed_us = 10 * kSecond;  // how long the far host may take in nothing of what was sent
};

struct Handlers {
  std::function<void()> on_open;                         // optional
  std::function<void(std::string_view frame)> on_frame;  // the bytes last only for the call
  std::function<void(const std::string& why)> on_close;  // once, also if it never opened; never from inside send()
  std::function<void()> on_progress;                     // optional: more of a frame has come, and it is not whole yet
  // Optional, for a route with a letterbox: takes a frame that has come by postcard. It returns the answer, unless it
  // sends that on the stream. If the answer is lost, the question comes again.
  std::function<std::string(std::string_view frame)> on_postcard;
};

// It stays open until it fails or is closed, whether or not anyone holds it.
class Connection {
 public:
  virtual ~Connection() = default;

  // Never waits. Frames sent before it opens are queued, and those sent after it closed are dropped.
  virtual void send(std::string_view frame) = 0;
  // The same for a dialer's short frame that is answered at once. It may go by postcard (net/postcard.h). It keeps its
  // place among the frames, but may come twice in a row. Call the second every few milliseconds.
  virtual void ask(std::string_view frame) = 0;
  virtual void ask_again_if_overdue(Micros now) = 0;
  // No handler is called after either of these. `finish` first sends what is queued.
  virtual void close() = 0;
  virtual void finish() = 0;

  // Whether it is open, and the far host has acknowledged all that was sent. Its process may have read none of it.
  [[nodiscard]] virtual bool is_confirmed() = 0;
  // Once it is open.
  [[nodiscard]] virtual const Identity& identity() const = 0;
};

using ConnectionPtr = std::shared_ptr<Connection>;

// Returns at once. The caller has checked the address with Credentials::require_safe. `handshakes` is as in Route.
ConnectionPtr connect(Loop& loop, const Address& address, Channel channel, const Credentials& credentials,
                      const Limits& limits, Handlers handlers, Rank rank = 0, Handshakes* handshakes = nullptr);

// Where an accepted connection will live.
struct Route {
  Loop* loop = nullptr;
  Limits limits;
  // Called on that loop, once the far end has proven itself.
  std::function<Handlers(const ConnectionPtr&)> adopt;
  Handshakes* handshakes = nullptr;  // computes its TLS handshake, which the loop does otherwise
  Letterbox* letterbox = nullptr;    // of that loop
};

// Destroy it on its loop's thread, or once the loop has stopped. Connections that it accepted stay open.
class Listener {
 public:
  // Port 0 picks a free one. Throws std::runtime_error if the address cannot be bound. `route` runs on `loop`.
  Listener(Loop& loop, const Address& address, const Credentials& credentials, std::function<Route(Channel)> route);
  ~Listener();

  [[nodiscard]] std::uint16_t port() const;
  // What it is bound to.
  [[nodiscard]] Address address() const;

 private:
  class Acceptor;
  std::shared_ptr<Acceptor> acceptor_;
};

}  // namespace hollowmere::net
