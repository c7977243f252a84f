#pragma once

// A Unix socket that only its owner can use, for simulated faults. Each line sent is answered with one line.

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "net/loop.h"

namespace hollowmere::net {

class CommandSocket {
 public:
  // Runs on the loop. If it throws InputError, the answer is "error: " and the message.
  using Answer = std::function<std::string(std::string_view line)>;

  // A socket left by a dead process is replaced. Throws std::runtime_error if it cannot listen.
  CommandSocket(Loop& loop, const std::filesystem::path& path, Answer answer);
  ~CommandSocket();

 private:
  class Acceptor;
  std::shared_ptr<Acceptor> acceptor_;
};

// Sends one line and returns the answer. Throws std::runtime_error if that begins with "error: ", or is late.
std::string send_command(const std::filesystem::path& path, std::string_view line, Micros timeout = 2 * kSecond);

}  // namespace hollowmere::net
