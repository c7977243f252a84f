#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <utility>
#include <vector>

#include "dataplane/flows.h"
#include "dataplane/reserve_arbiter.h"

namespace hollowmere::dataplane {

// Releases frames at the sources, and moves each through its own budget, hop by hop, in virtual time.
//
// Its time goes on cache misses, so it asks for the memory of the next few frames while it serves one. That saves two
// fifths of a large agent's processor time (journal/frames.md), and changes no result.
class Forwarder {
 public:
  Forwarder(std::uint64_t seed, Fabric& fabric, Flows& flows, Sinks& sinks, Counters& counters)
      : fabric_(fabric), flows_(flows), sinks_(sinks), counters_(counters), draws_(seed) {}

  // Frames are gathered, so that their memory can be fetched together. Call `take_in` before anything else happens.
  void receive(const Channel& from, const protocol::Frame& frame, const Moment& now);
  void take_in(const Moment& now);
  // One that a slow link has held back.
  void receive_delayed(const protocol::Frame& frame, const Moment& now);
  // Releases and passes on all whose time has come.
  void tick(const Moment& now);

  void switch_over(Flow& fallback, const protocol::Defect& defect, bool avoids_far_node, const Moment& now);

  // A node or link that falls silent loses what it holds.
  void drop_silenced();
  // After a step of the clock.
  void restart(const Moment& now);

 private:
  struct Incoming {
    const Channel* from;
    protocol::Frame frame;
    Flow* flow = nullptr;
  };

  void prefetch_after(std::size_t index) const;
  void release(Flow& flow, const Moment& now);
  void keep(const Flow& twin, protocol::Frame frame, const Moment& now);
  bool send_on(Flow& fallback, protocol::Frame frame, const Moment& now);
  void line_up_due(Flow& flow, const Moment& now);
  void line_up(Flow& flow, const Flow::Held& held);
  void serve_line(std::size_t left, const Moment& now);
  std::optional<Flow::Held> arrive(const Flow& flow, protocol::Frame frame, const Moment& now);
  std::optional<protocol::Frame> depart(Flow& flow, const Flow::Held& held, const Moment& now);
  protocol::Fate serve(const Flow& flow, const Flow::Held& held, const Moment& now);
  bool lags(Micros due_us, const Moment& now);
  void add_jitter(protocol::Frame& frame, JitterIndex profile);

  Fabric& fabric_;
  Flows& flows_;
  Sinks& sinks_;
  Counters& counters_;
  std::uint64_t draws_;
  ReserveArbiter arbiter_{flows_, fabric_.timing()};
  std::vector<Incoming> incoming_;
  // Within a tick, frames that are due wait here for a few others while the memory of their slots is fetched.
  std::deque<std::pair<Flow*, Flow::Held>> line_;
};

}  // namespace hollowmere::dataplane
