#pragma once

// The memory that the swarm's processes share with each other, and with swarm.py, which has the same layout.

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstring>
#include <span>
#include <string>
#include <string_view>

#include "base/check.h"
#include "base/time.h"
#include "net/contact.h"

namespace hollowmere::swarm {

using Cell = std::atomic<std::int64_t>;

enum Order : std::int64_t { kOff, kRun, kPaused };

struct alignas(64) AgentRow {
  Cell order;        // from swarm.py
  Cell connections;  // a bit for each controller
  Cell tables;
  Cell dials;
  Cell stopped_at;  // 0 while it runs
};

struct alignas(64) ProcessRow {
  Cell pid;
  Cell orders;  // swarm.py raises it when it has changed an agent's order
  Cell polls;
  Cell late_polls;  // by more than 10 ms
  Cell worst_lateness_us;
};

// Zeroed and shared with the processes that are forked later, or else a file's content.
template <class T>
std::span<T> map_shared(std::size_t count, int file = -1) {
  void* memory =
      mmap(nullptr, count * sizeof(T), PROT_READ | PROT_WRITE, MAP_SHARED | (file < 0 ? MAP_ANONYMOUS : 0), file, 0);
  CHECK(memory != MAP_FAILED);
  return {static_cast<T*>(memory), count};
}

// An agent's port gives its number. Nothing listens there.
inline constexpr std::uint32_t kFirstPort = 10'000;

inline std::string contact_of(std::uint32_t agent) {
  return net::Contact{{"127.0.0.1", static_cast<std::uint16_t>(kFirstPort + agent)}, 1, {}}.text();
}

inline std::uint32_t agent_at(std::string_view contact) {
  std::uint32_t port = 0;
  for (const char digit : contact.substr(std::string_view("127.0.0.1:").size(), 5)) port = 10 * port + digit - '0';
  return port - kFirstPort;
}

// In a string of datagrams, each follows one of these.
struct Envelope {
  std::uint32_t to = 0;
  std::uint32_t from = 0;
  std::size_t size = 0;
  Micros sent = 0;
};

inline void append_datagram(std::string& datagrams, const Envelope& envelope, std::string_view bytes) {
  datagrams.append(reinterpret_cast<const char*>(&envelope), sizeof envelope).append(bytes);
}

template <class Take>
void for_each_datagram(std::string_view datagrams, Take take) {
  while (!datagrams.empty()) {
    Envelope envelope;
    std::memcpy(&envelope, datagrams.data(), sizeof envelope);
    take(envelope, datagrams.substr(sizeof envelope, envelope.size));
    datagrams.remove_prefix(sizeof envelope + envelope.size);
  }
}

// Carries datagrams from one process to another. A full one drops them, as a socket would.
class Ring {
 public:
  void push(std::string_view datagrams) {
    const std::uint64_t at = head_.load(std::memory_order_relaxed);
    if (datagrams.empty() || at + datagrams.size() - tail_.load(std::memory_order_acquire) > kBytes) return;
    const std::size_t before_wrap = datagrams.copy(&bytes_[at % kBytes], kBytes - at % kBytes);
    datagrams.copy(bytes_.data(), kBytes, before_wrap);
    head_.store(at + datagrams.size(), std::memory_order_release);
  }

  void pop_all(std::string& datagrams) {
    const std::uint64_t at = tail_.load(std::memory_order_relaxed);
    const std::uint64_t size = head_.load(std::memory_order_acquire) - at;
    const std::size_t before_wrap = std::min(size, kBytes - at % kBytes);
    datagrams.assign(&bytes_[at % kBytes], before_wrap).append(bytes_.data(), size - before_wrap);
    if (size > 0) tail_.store(at + size, std::memory_order_release);
  }

 private:
  static constexpr std::size_t kBytes = 8 << 20;

  alignas(64) std::atomic<std::uint64_t> head_;
  alignas(64) std::atomic<std::uint64_t> tail_;
  alignas(64) std::array<char, kBytes> bytes_;
};

struct Shared {
  std::span<AgentRow> agents;
  std::span<ProcessRow> processes;
  std::span<Ring> rings;                // one for each ordered pair of processes
  std::span<std::atomic<bool>> is_fed;  // by node: its light agent has a current table
  Cell& stops_and_starts;               // of all agents
};

}  // namespace hollowmere::swarm
