#pragma once

// HTTP/1.1 over TCP or TLS. Only transport.cpp knows Asio and Beast.

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "base/time.h"
#include "net/address.h"

namespace hollowmere::client {

struct Endpoint {
  bool tls = false;
  net::Address address;

  // Without a scheme it is https, except on loopback for a client that has no authority. Throws InputError.
  static Endpoint parse(std::string_view url, bool has_authority = false);
  [[nodiscard]] std::string url() const { return (tls ? "https://" : "http://") + address.text(); }
};

struct Response {
  int status = 0;       // 0 if no whole reply came
  std::string body;     // with status 0, what went wrong
  bool sent = true;     // false if the request cannot have reached a controller
  bool change = false;  // the request was not a GET
};

// Carries one exchange at a time. It connects on first use, and again after the other side has closed it.
class Connection {
 public:
  using OnPart = std::function<void(std::string& body)>;
  // The headers "Progress" and "Moving" of a "102 Processing", such as "120/3000/0".
  using OnProgress = std::function<void(std::string_view progress)>;

  virtual ~Connection() = default;

  // If `on_part` is set, it sees the body of a 200 as it grows, and erases what it has used.
  virtual void exchange(std::shared_ptr<const std::string> request, OnPart on_part, std::function<void(Response)> done,
                        OnProgress on_progress) = 0;
  // The exchange under way ends in `done` instead, and reports no more progress.
  virtual void redirect(std::function<void(Response)> done) = 0;
  // Ends it for good. No handler is called afterwards.
  virtual void abandon() = 0;
  // False until TCP has connected. Nothing of the exchange has been sent then.
  [[nodiscard]] virtual bool connected() const = 0;
  // When a long request or the body of its 200 last got further; 0 if neither has.
  [[nodiscard]] virtual Micros flowed_at() const = 0;
};

using ConnectionPtr = std::shared_ptr<Connection>;

// One thread's sockets and timers.
class Loop {
 public:
  // An empty `ca_file` trusts the system's authorities.
  explicit Loop(const std::string& ca_file);
  ~Loop();
  Loop(const Loop&) = delete;
  Loop& operator=(const Loop&) = delete;

  ConnectionPtr connection(const Endpoint& endpoint);
  // `when` is on the monotonic clock.
  void at(Micros when, std::function<void()> action);
  // Asks `done` after each handler and at least every 20 ms. Passes on what a handler throws; throws Interrupted.
  void run_until(const std::function<bool()>& done);
  void run_for(Micros duration);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace hollowmere::client
