#pragma once

#include <cstdint>
#include <deque>
#include <utility>
#include <vector>

#include "dataplane/drops.h"
#include "dataplane/forwarder.h"

namespace hollowmere::dataplane {

// Drives the forwarder with frames that have no payload. Each carries its own time, and is served at the next tick.
//
// Its time goes on cache misses, so it asks for the memory of the next few frames while it serves one. That saves two
// fifths of a large agent's processor time (journal/frames.md), and changes no result.
class VirtualDriver final : private Forwarder<protocol::Frame>::Driver {
 public:
  VirtualDriver(std::uint64_t seed, Fabric& fabric, Flows& flows, Sinks& sinks, DropLog& drops, Counters& counters)
      : fabric_(fabric), flows_(flows), sinks_(sinks), drops_(drops), counters_(counters), draws_(seed) {}

  [[nodiscard]] Forwarder<protocol::Frame>& forwarder() { return forwarder_; }

  // Frames are gathered, so that their memory can be fetched together. Call `take_in` before anything else happens.
  void receive(const Channel& from, const protocol::Frame& frame, const Moment& now);
  void take_in(const Moment& now);
  // One that a slow link has held back.
  void receive_delayed(const protocol::Frame& frame, const Moment& now);
  // Each tick begins a round of the flows, which releases and passes on all whose time has come. A long one is done in
  // steps, so that no keep-alive waits for it. One that is overtaken by the next goes on from where it is.
  void begin_round(const Moment& now);
  void step(const Moment& now);
  [[nodiscard]] bool is_in_round() const { return unvisited_ > 0; }

  // A node or link that falls silent loses what it holds.
  void drop_silenced();

 private:
  struct Incoming {
    const Channel* from;
    protocol::Frame frame;
    Flow* flow = nullptr;
  };

  void prefetch_after(std::size_t index) const;
  void release(Flow& flow, const Moment& now);
  void arrive(Flow& flow, const protocol::Frame& frame, const Moment& now);
  void hold(Flow& flow, protocol::Frame frame, const Flow::Held& held) override;
  void pass_news(Flow& flow, protocol::Frame frame) override { hold(flow, frame, {.frame = frame}); }
  void deliver(Flow& flow, protocol::Frame frame, const Moment& now) override;
  void note_late(const Flow& flow, protocol::Frame& frame, std::uint32_t place, Micros at_us) override;
  void note_missed_deadline(const Flow& flow, const protocol::Frame& frame, const Moment& now);
  void note_unserved(const Flow& flow, const Flow::Held& held, const protocol::Frame& frame, const Moment& now);
  void line_up_due(Flow& flow, const Moment& now);
  void line_up(Flow& flow, const Flow::Held& held);
  void serve_line(std::size_t left, const Moment& now);
  void depart(Flow& flow, const Flow::Held& held, const Moment& now);
  void add_stall(const Flow& flow, protocol::Frame& frame);
  bool lags(Micros due_us, const Moment& now);
  void add_jitter(protocol::Frame& frame, JitterIndex profile);

  Fabric& fabric_;
  Flows& flows_;
  Sinks& sinks_;
  DropLog& drops_;
  Counters& counters_;
  std::uint64_t draws_;
  Forwarder<protocol::Frame> forwarder_{Pace::simulated, fabric_.timing(), flows_, *this, counters_.frames_switched};
  std::vector<Incoming> incoming_;
  std::size_t next_flow_ = 0;
  std::size_t unvisited_ = 0;  // flows, in this round
  std::size_t work_ = 0;       // in this step: flows visited, and frames passed on
  // Within a tick, frames that are due wait here for a few others while the memory of their slots is fetched.
  std::deque<std::pair<Flow*, Flow::Held>> line_;
  Micros serving_until_ = -kNever;  // while the line is served: a frame that is due by then joins it at once
};

}  // namespace hollowmere::dataplane
