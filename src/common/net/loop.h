#pragma once

#include <functional>
#include <memory>

#include "base/time.h"

namespace boost::asio {
class io_context;
}

namespace hollowmere::net {

// Runs the handlers of sockets on the one thread that turns it. It must outlive everything that was made on it.
class Loop {
 public:
  Loop();
  ~Loop();

  // Waits until something is ready or the monotonic clock reaches `until` (rounded up to a millisecond), and then
  // runs what is ready. Under a flood it returns after about a millisecond, so that the caller's own work goes on.
  void turn(Micros until = kNever);

  // These three are safe from any thread.
  void post(std::function<void()> task);
  void stop();
  [[nodiscard]] bool stopped() const;

  // Stops the loop at SIGTERM or SIGINT.
  void stop_on_signals();

  // For a shell's own sockets and timers.
  [[nodiscard]] boost::asio::io_context& context();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Raises the limit on open files as far as this user may. Call it before any thread is started.
void raise_open_file_limit();

}  // namespace hollowmere::net
