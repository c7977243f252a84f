#pragma once

#include <functional>
#include <thread>

namespace hollowmere::net {

// Calls `reload` every second until it is destroyed, on a thread of its own, so that a slow disk holds up no socket.
// `reload` says whether it took anything new, and throws InputError if the files are no good.
class CredentialsWatcher {
 public:
  explicit CredentialsWatcher(std::function<bool()> reload);

 private:
  std::jthread thread_;
};

}  // namespace hollowmere::net
