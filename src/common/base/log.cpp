#include "base/log.h"

#include <absl/time/time.h>
#include <pthread.h>
#include <unistd.h>

#include <array>
#include <boost/json/serialize.hpp>
#include <cerrno>
#include <condition_variable>
#include <cstdlib>
#include <deque>
#include <mutex>
#include <thread>
#include <utility>

#include "base/wall_clock.h"

namespace hollowmere {
namespace {

constexpr std::size_t kMostWaitingBytes = 4 << 20;
constexpr std::chrono::seconds kLongestFlush(1);

std::string line_of(Level level, std::string_view event, const boost::json::object& fields) {
  static constexpr std::array kNames{"info", "warning", "error"};
  boost::json::object line{{"time", absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ", wall_now(), absl::UTCTimeZone())},
                           {"level", kNames.at(static_cast<std::size_t>(level))},
                           {"event", event}};
  line.insert(fields.begin(), fields.end());
  return boost::json::serialize(line) + '\n';
}

// Not through stdio, whose lock would hold up every other user of the stream, and the process's exit.
void write_out(std::string_view text) {
  while (!text.empty()) {
    const ssize_t written = write(STDERR_FILENO, text.data(), text.size());
    if (written < 0 && errno != EINTR) return;
    if (written > 0) text.remove_prefix(written);
  }
}

// Whoever reads the log may stop, and a disk may hang. Only this thread waits for them.
class Writer {
 public:
  // It is never destroyed, since its thread may be stuck when the process exits.
  static Writer& instance() {
    static Writer& writer = *new Writer;
    return writer;
  }

  void add(std::string line) {
    const std::lock_guard lock(mutex_);
    if (bytes_ >= kMostWaitingBytes) {
      ++dropped_;
      return;
    }
    bytes_ += line.size();
    lines_.push_back(std::move(line));
    changed_.notify_all();
  }

 private:
  Writer() {
    std::thread([this] { run(); }).detach();
    std::atexit([] { instance().flush(); });
  }

  void flush() {
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, kLongestFlush, [this] { return bytes_ == 0; });
  }

  [[noreturn]] void run() {
    pthread_setname_np(pthread_self(), "log");
    for (std::unique_lock lock(mutex_);;) {
      changed_.wait(lock, [this] { return !lines_.empty(); });
      const std::deque<std::string> lines = std::exchange(lines_, {});
      const std::size_t bytes = bytes_;
      const std::size_t dropped = std::exchange(dropped_, 0);
      lock.unlock();
      for (const std::string& line : lines) write_out(line);
      if (dropped > 0) write_out(line_of(Level::warning, "log_lines_dropped", {{"lines", dropped}}));
      lock.lock();
      bytes_ -= bytes;
      changed_.notify_all();
    }
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::string> lines_;
  std::size_t bytes_ = 0;  // of those, and of the ones that are being written
  std::size_t dropped_ = 0;
};

}  // namespace

void log(Level level, std::string_view event, const boost::json::object& fields) {
  Writer::instance().add(line_of(level, event, fields));
}

}  // namespace hollowmere
