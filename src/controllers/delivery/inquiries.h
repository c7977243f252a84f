#pragma once

#include <absl/container/flat_hash_set.h>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <span>
#include <string>

#include "delivery/testimony.h"

namespace hollowmere::delivery {

// Waits for the agents' answers to questions about misses. `now` is the host's clock.
class Inquiries {
 public:
  // At a time. Each costs a message to every agent, and may hold megabytes.
  static constexpr std::size_t kMost = 16;
  // For an agent that is connected, and says nothing.
  static constexpr Micros kPatience = kSecond;

  using Done = std::function<void(std::shared_ptr<const Testimony>)>;

  // The agents with these addresses have just been asked.
  void open(std::uint64_t query, std::span<const std::string> asked, Micros now, Done done);
  void on_answer(const std::string& address, protocol::Misses misses);
  // Ends those that have all their answers, or have waited for long enough.
  void poll(Micros now);
  [[nodiscard]] std::size_t size() const { return open_.size(); }

 private:
  struct Inquiry {
    absl::flat_hash_set<std::string> awaited;
    Micros until = 0;
    Done done;
    Testimony testimony;
  };

  std::map<std::uint64_t, Inquiry> open_;  // by query
};

}  // namespace hollowmere::delivery
