#pragma once

// Takes in large frames on threads of their own, which are called `wire`. journal/wire-threads.md has the figures.
//
// A neighbour that sends such frames gets an *inlet*: a socket on the agent's port, to which the kernel sorts its
// datagrams. Any thread that is free serves an inlet that has some, one thread at a time, so the load spreads by itself
// and each neighbour's parcels stay in order. The threads only open parcels. All sealing stays with the carrier's
// thread, so no nonce can be used twice.

#include <absl/container/flat_hash_map.h>
#include <atomic>
#include <memory>
#include <thread>
#include <vector>

#include "agent_host/flood_guard.h"
#include "base/descriptor.h"
#include "base/inheriting_mutex.h"
#include "net/sealer.h"
#include "wire/gatherer.h"

namespace hollowmere::agent_host {

// All calls are for the carrier's thread.
class Inlets {
 public:
  // What the threads have read.
  struct Haul {
    std::vector<carrier::Gathered> parcels;
    FloodGuard::Tally tally;
    std::uint32_t overflows = 0;
    std::size_t new_bytes = 0;
    Micros since = kNever;  // its first read

    void clear();
  };

  // Threads start as they are needed. With none, no neighbour gets an inlet.
  Inlets(net::Sealer& sealer, FloodGuard& guard, std::size_t most_threads, carrier::Gatherer::BufferFor buffer_for);
  ~Inlets();

  // `label` is that of the landing's neighbour.
  void expect(FloodGuard::Label label, const carrier::Landing& landing);
  void forget(GrantId grant);
  void remove_neighbour(FloodGuard::Label label);

  // Readable when the haul has something that cannot wait. -1 while there is no inlet.
  [[nodiscard]] int descriptor() const { return bell_.get(); }
  // Replaces `haul` by what has been read since the last call. `has_rung` says that the descriptor was readable.
  void take(bool has_rung, Haul& haul);

 private:
  struct Inlet;
  class Reader;

  Inlet* choose_inlet();
  Inlet* open_inlet();
  void watch(int operation, Inlet& inlet) const;
  void run();
  // Moves one turn's parcels to the haul. Returns false if the carrier is so far behind that no more should be read.
  bool hand_over(Haul& turn);

  net::Sealer& sealer_;
  FloodGuard& guard_;
  std::size_t most_threads_;
  carrier::Gatherer::BufferFor buffer_for_;
  std::vector<std::unique_ptr<Inlet>> inlets_;
  absl::flat_hash_map<FloodGuard::Label, Inlet*> by_label_;
  Descriptor epoll_;
  Descriptor bell_;
  Descriptor stop_;
  InheritingMutex mutex_;  // for the next two
  Haul haul_;
  bool has_rung_ = false;
  std::atomic<bool> is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace hollowmere::agent_host
