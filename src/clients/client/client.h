#pragma once

// Talks to a group of controllers as if it were one.

#include <deque>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/transport.h"

namespace hollowmere::client {

struct Settings {
  std::vector<Endpoint> endpoints;  // at least one
  std::string token;
  std::string ca_file;
  Micros patience_us = 30 * kSecond;  // for one request with all its attempts, from its last progress
  bool wait_for_controllers = true;   // otherwise a request fails at once if every endpoint turns its connection down
  std::function<void(const Response&)> on_delay;  // told once, when a request has kept failing for two seconds
  std::function<void(std::size_t done, std::size_t total)> on_progress;  // told every second of a long request
  std::function<void()> on_changed;                                      // told of each change that is accepted
  std::string message;                                                   // goes with every change

  [[nodiscard]] Settings only(std::size_t endpoint) const;
};

struct Request {
  std::string method = "GET";
  std::string target;
  std::string body;
  std::optional<std::uint64_t> if_match;
  std::string key;       // a change without one gets a random one
  bool overdue = false;  // it goes before those that are waiting for a connection

  // False for reads, dry runs and what-ifs, which leave nothing in doubt when they get no answer.
  [[nodiscard]] bool changes() const;
};

// A request goes to the controller that has the fewest. One that meets a closed socket, a 429 or a 503 is sent again,
// with the same Idempotency-Key. Slow work is told from a silent controller by asking /healthz on the side, not by a
// short timeout. Not thread-safe: give each thread its own.
class Client {
 public:
  using Done = std::function<void(Response)>;
  using OnLine = std::function<void(std::string_view)>;

  explicit Client(Settings settings);
  // Several clients may share a loop. It must not run after one of them is gone.
  Client(Settings settings, std::shared_ptr<Loop> loop);
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;

  // `done` gets the first final reply, or the most telling failure once patience has run out.
  void send(const Request& request, Done done);
  Response call(const Request& request);
  // Opens connections ahead of a burst, so that its first requests do not wait for handshakes.
  void warm_up();
  // `done` is told why the stream ended, and the caller resumes it. One that is silent for seconds has ended, and it is
  // a 410 only if no controller that answers has anything else.
  void stream(const std::string& target, OnLine on_line, Done done);

  [[nodiscard]] Loop& loop() { return *loop_; }
  [[nodiscard]] const Settings& settings() const { return settings_; }
  [[nodiscard]] std::uint64_t retries() const { return retries_; }

 private:
  struct Call;
  using CallPtr = std::shared_ptr<Call>;

  struct Peer {
    Endpoint endpoint;
    std::vector<ConnectionPtr> idle;
    std::list<CallPtr> calls;
    Micros quiet_since = 0;    // its last sign of work, or when it was given a call while it had none
    Micros ready_at = 0;       // its last sign of work
    Micros shunned_until = 0;  // after a failure it gets calls only if no other can take them
    std::list<std::pair<ConnectionPtr, Micros>> unwanted;  // whose calls have gone elsewhere, and when
    ConnectionPtr probe;  // kept apart, or in a backlog each probe would wait for a handshake
    bool probing = false;
    std::optional<Micros> probed_at;  // the first probe since it was last ready
    Micros probe_due = 0;
    // How many calls it gets at once. A 429 lowers that to those it has, so that a flood waits here instead of filling
    // the controllers' network with retries. It grows slowly with each answer, and with time.
    double room = 0;

    [[nodiscard]] std::size_t busy() const { return calls.size() + unwanted.size(); }
    void take_back(ConnectionPtr connection, const Response& response);
  };

  [[nodiscard]] std::string head(const Request& request);
  [[nodiscard]] static bool needs_extra_handshake(const Peer& peer);
  [[nodiscard]] Peer* choose(Micros now);
  void begin(const CallPtr& call, bool first);
  void dispatch();
  [[nodiscard]] ConnectionPtr take_connection(Peer& peer);
  void attempt(Peer& peer, const CallPtr& call);
  void take_progress(Call& call, std::string_view progress) const;
  static void take_lines(Peer& peer, Call& call, std::string& body);
  void answered(Peer& peer, const CallPtr& call, Response response);
  void abandon(Peer& peer, const CallPtr& call, const std::string& why);
  void retry(const CallPtr& call, Response failure);
  void finish(const CallPtr& call, Response response);
  void tick();
  void probe(Peer& peer, Micros now);
  void leave_if_silent(Peer& peer, Micros now);

  Settings settings_;
  std::shared_ptr<Loop> loop_;
  std::vector<Peer> peers_;
  std::deque<CallPtr> queue_;  // waiting for a connection
  std::size_t next_peer_ = 0;
  std::size_t open_calls_ = 0;
  Micros next_handshake_ = 0;
  bool ticking_ = false;
  std::string key_prefix_;
  std::uint64_t keys_ = 0;
  std::uint64_t retries_ = 0;
};

}  // namespace hollowmere::client
