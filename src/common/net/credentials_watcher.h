#pragma once

#include <functional>
#include <string>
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

// Why this process's files are no good, so that it goes on with what it read earlier. Empty if they are good.
std::string refused_credentials();

}  // namespace hollowmere::net
