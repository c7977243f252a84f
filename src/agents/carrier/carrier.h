#pragma once

// Carries the real frames of attached chains, without I/O. `now` is the host's monotonic clock. Each part has a folder:
//
//   dispatch/  when a source has its turn, and when a frame starts on a link or in a stage; start at dispatcher.h
//   turns/     the calls of sources and stages, their batches, and who is blamed for a miss
//   ends/      what sinks are told, and which host serves a device
//   state/     the keepers and witnesses of stages' states
//   wire/      how a message's bytes pass between two agents

#include <cstdint>
#include <memory>
#include <string_view>

#include "frames/host.h"
#include "frames/message.h"
#include "frames/orders.h"
#include "wire/gatherer.h"
#include "wire/network.h"

namespace hollowmere::carrier {

struct Settings {
  std::uint64_t seed = 0;
  // Adds each link's `delay_us`, and a draw from each profile, to the real delays. That shows how a chain would fare on
  // the plant that is described. It is off because the real jitter then counts twice (journal/real-frames.md).
  bool injects_jitter = false;
};

class Carrier {
 public:
  Carrier(const Settings& settings, Host& host, Network& network);
  ~Carrier();

  // The control side has checked it.
  void obey(const Order& order, Micros now);
  // `from` is a neighbour that has proven who it is, named as in the Slice. `waited_us` is how long before `now` it
  // came.
  void on_parcel(std::string_view from, std::string_view bytes, Micros now, Micros waited_us = 0);
  // The same for a parcel that another thread has read. Those of one inlet come in the order in which they were read.
  void on_gathered(const Gathered& gathered, Micros now);
  void on_programs(attachment::Events events, Micros now);
  // The host has dropped packets that were not read in time. Call it before the first parcel that came after them.
  void on_overflow(Micros now);

  // Does one thing whose time has come, so that the caller can read the clock again. False if there is none.
  bool step(Micros now);
  // Paced parcels that are due together leave together. Call this if other work comes before `step` has returned false.
  void flush();
  [[nodiscard]] Micros next_step() const;

  // The caller takes what it holds, and leaves the counters.
  [[nodiscard]] Report& report() { return report_; }

 private:
  class Parts;

  Report report_;
  std::unique_ptr<Parts> parts_;
};

}  // namespace hollowmere::carrier
