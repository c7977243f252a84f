#include "net/loop.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <optional>

namespace hollowmere::net {

namespace asio = boost::asio;

struct Loop::State {
  asio::io_context context{1};
  asio::executor_work_guard<asio::io_context::executor_type> busy = asio::make_work_guard(context);
  std::optional<asio::signal_set> signals;
};

Loop::Loop() : state_(std::make_unique<State>()) {}
Loop::~Loop() = default;

void Loop::turn(Micros until) {
  const Micros wait = std::min(until - monotonic_now(), 3600 * kSecond);
  const bool timed_out = wait > 0 && context().run_one_for(std::chrono::microseconds(wait)) == 0;
  // A second look costs a system call, and finds nothing unless the thread was stalled.
  if (timed_out && monotonic_now() - 3 * kMillisecond < until) return;
  // Enough for a look at each of a few sockets, even if the thread loses its core meanwhile.
  constexpr int kLeastHandlers = 32;
  const Micros enough = monotonic_now() + kMillisecond;
  for (int handled = 1; context().poll_one() > 0; ++handled) {
    if (handled >= kLeastHandlers && monotonic_now() >= enough) return;
  }
}

void Loop::post(std::function<void()> task) { asio::post(context(), std::move(task)); }
void Loop::stop() { context().stop(); }
bool Loop::stopped() const { return state_->context.stopped(); }
asio::io_context& Loop::context() { return state_->context; }

void Loop::stop_on_signals() {
  state_->signals.emplace(context(), SIGTERM, SIGINT);
  state_->signals->async_wait([this](const boost::system::error_code&, int) { stop(); });
}

void raise_open_file_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  // Once there are threads, each doubling of the table of descriptors stops all that open one for about 20 ms.
  constexpr rlim_t kReadyFor = 16'384;
  close(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, static_cast<int>(std::min(limit.rlim_cur, kReadyFor) - 1)));
}

}  // namespace hollowmere::net
