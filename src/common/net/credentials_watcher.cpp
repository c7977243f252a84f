#include "net/credentials_watcher.h"

#include <pthread.h>
#include <condition_variable>
#include <csignal>
#include <mutex>
#include <string>
#include <utility>

#include "base/log.h"

namespace hollowmere::net {
namespace {

std::mutex refusal_mutex;
std::string refusal;

void set_refusal(std::string cause) {
  const std::scoped_lock lock(refusal_mutex);
  refusal = std::move(cause);
}

}  // namespace

std::string refused_credentials() {
  const std::scoped_lock lock(refusal_mutex);
  return refusal;
}

CredentialsWatcher::CredentialsWatcher(std::function<bool()> reload)
    : thread_([reload = std::move(reload)](const std::stop_token& stop) {
        pthread_setname_np(pthread_self(), "credentials");
        std::mutex mutex;
        std::condition_variable_any stopped;
        std::unique_lock lock(mutex);
        std::string fault;
        int repeats = 0;
        while (!stopped.wait_for(lock, stop, std::chrono::seconds(1), [&] { return stop.stop_requested(); })) {
          try {
            if (reload()) log(Level::info, "credentials_reloaded");
            fault.clear();
            set_refusal({});
          } catch (const std::runtime_error& error) {
            // Files are copied one by one, so a fault that is seen once means nothing.
            repeats = std::exchange(fault, error.what()) == error.what() ? repeats + 1 : 0;
            if (repeats != 1) continue;
            log(Level::error, "credentials_not_reloaded", {{"cause", fault}});
            set_refusal(fault);
          }
        }
      }) {
  // Operators send it out of habit to have files read again, and it must not stop the process.
  std::signal(SIGHUP, SIG_IGN);
}

}  // namespace hollowmere::net
