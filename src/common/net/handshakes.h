#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "net/connection.h"

namespace hollowmere::net {

// The line for TLS handshakes, and the threads that serve it. A handshake computes for milliseconds, so a crowd of
// newcomers would otherwise keep a connection's own thread from those that are there already.
//
// All of it is safe from any thread. Stop it before destroying a loop whose connections use it.
class Handshakes {
 public:
  // The least goes first, and equal ones in the order in which they came. So a handshake that has begun is finished
  // before another begins.
  struct Place {
    bool is_first_step = false;
    Rank rank = 0;
    auto operator<=>(const Place&) const = default;  // NOLINT(modernize-use-nullptr): the 0 is the compiler's own
  };

  // Threads start when they are first needed.
  explicit Handshakes(std::size_t most_threads) : most_threads_(most_threads) {}
  ~Handshakes() { stop(); }

  void add(Place place, std::function<void()> step);
  // Runs the step that is next in line on the caller's thread. False if there is none.
  bool run_next();
  [[nodiscard]] std::size_t waiting() const;
  // Waits for the steps that are running, and drops all others, also later ones.
  void stop();

 private:
  void serve();

  const std::size_t most_threads_;
  mutable std::mutex mutex_;
  std::condition_variable wake_;
  std::multimap<Place, std::function<void()>> line_;
  std::vector<std::thread> threads_;
  std::size_t idle_threads_ = 0;
  bool is_stopped_ = false;
};

}  // namespace hollowmere::net
