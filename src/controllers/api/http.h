#pragma once

// An HTTP/1.1 server that knows nothing of the API. Boost.Beast and TLS stay behind this header.

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <variant>
#include <vector>

#include "api/executor.h"
#include "api/server.h"
#include "job_pool/progress.h"

namespace hollowmere::api::http {

struct Request {
  std::string method;  // HEAD comes as GET
  std::string target;
  std::string authorization;
  std::optional<std::string> idempotency_key;
  std::optional<std::string> if_match;
  std::optional<std::string> if_none_match;
  bool has_date_condition = false;
  std::optional<std::uint64_t> content_length;  // unknown for a body that comes in chunks
  // Set while the answer is awaited, if that takes long and the client has closed its end. It may still be reading.
  std::shared_ptr<const std::atomic<bool>> client_left;
};

struct Response {
  unsigned status = 200;
  std::string body;
  std::string_view content_type = "application/json";
  std::vector<std::pair<std::string_view, std::string>> headers;
};

using Piece = std::shared_ptr<const std::string>;

// The handler will take the request, if its body is within the limit.
struct Welcome {
  std::size_t body_limit = 0;
  std::function<void(std::string body)> run;
  // Set for a call that may take long. It then has no time limit, and a client that sent "Prefer: processing" is told
  // every second how far it has got. It is abandoned when that client turns out to have gone.
  job_pool::ProgressPtr progress;
  bool changes = false;  // it goes on for a client that has merely closed its end, which may be about to retry
};

using Verdict = std::variant<Welcome, Response>;

// The memory of the packets that some answers have had waiting for this host's link, for longer than a free link
// takes. It leaves out what is on its way, and what a client has no room for. No answer counts for more than 4 KiB.
using Backlog = std::shared_ptr<std::atomic<std::size_t>>;

class Connection;

// The way to answer one request, from any thread. It does nothing once the client or the server has gone.
class Exchange {
 public:
  Exchange(ExecutorPtr loop, std::weak_ptr<Connection> connection)
      : loop_(std::move(loop)), connection_(std::move(connection)) {}

  void respond(Response response) const;
  // For a head on which the handler gave no verdict.
  void resume(Verdict verdict) const;
  // Answers a request whose body is still awaited, and ends the connection. Only on the connection's thread.
  void respond_early(Response response) const;

  // An answer in pieces: begin, then send any number of times, then end; each step only after the last one's `sent`,
  // which runs on the connection's thread. If the client goes or stalls, `sent` is destroyed without being called.
  void begin(Response start, Executor::Task sent) const;
  void send(std::vector<Piece> pieces, Executor::Task sent) const;
  void end() const;
  // From now on, what is sent counts in it.
  void count_in(Backlog backlog) const;
  // In place of end(): closes the connection, so that the client sees that the answer is not whole.
  void break_off() const;

  [[nodiscard]] const ExecutorPtr& loop() const { return loop_; }

 private:
  template <class Continuation>
  void on_connection(Continuation step) const;

  ExecutorPtr loop_;
  std::weak_ptr<Connection> connection_;
};

// Called on the connections' threads.
class Handler {
 public:
  virtual ~Handler() = default;

  // Comes before the body is read, so that a refused client need not send it.
  // Without a verdict, the request waits for Exchange::resume.
  virtual std::optional<Verdict> on_head(Request request, Exchange exchange) = 0;
  // The answer to what is not HTTP (400) or is too large (413).
  virtual Response on_fault(unsigned status, std::string message) = 0;
  // For how long a connection is not read after it has been answered with 429.
  [[nodiscard]] virtual Micros pause_after_busy() const = 0;
};

class Listener {
 public:
  // Throws InputError. The handler outlives the loops.
  Listener(const Settings& settings, std::vector<ExecutorPtr> loops, Handler& handler);
  ~Listener();
  Listener(const Listener&) = delete;
  Listener& operator=(const Listener&) = delete;

  [[nodiscard]] std::uint16_t port() const { return port_; }

 private:
  Executor thread_{"api-accept", 1};
  std::uint16_t port_ = 0;
};

}  // namespace hollowmere::api::http
