#pragma once

#include <cstdint>
#include <span>

#include "base/time.h"
#include "net/contact.h"

namespace hollowmere::agent_host {

// Keeps a flood on the payload port from taking the carrier's time. Neighbours begin each datagram with the receiver's
// mark, which only those who know its contact have. When many come without it, the kernel is told to drop those.
class FloodGuard {
 public:
  using Mark = std::uint32_t;  // as it lies in memory
  [[nodiscard]] static Mark mark_of(const net::PublicKey& receiver);

  FloodGuard(int socket, Mark own) : socket_(socket), own_(own) {}

  [[nodiscard]] bool is_marked(std::span<const char> datagram) const;
  void note_unmarked(Micros now);

  void poll(Micros now);
  [[nodiscard]] Micros next_poll() const { return filtered_until_; }

 private:
  int socket_;
  Mark own_;
  int unmarked_ = 0;
  Micros counted_until_ = -kNever;
  Micros filtered_until_ = kNever;  // kNever while there is no filter
};

}  // namespace hollowmere::agent_host
