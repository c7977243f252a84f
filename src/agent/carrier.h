#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <utility>
#include <vector>

#include "agent/routes.h"

namespace hollowmere::agent {

// Releases frames at the sources, and moves each through its own budget, hop by hop, in virtual time.
class Carrier {
 public:
  Carrier(const Settings& settings, Site& site, Routes& routes, Sinks& sinks, Counters& counters)
      : site_(site), routes_(routes), sinks_(sinks), counters_(counters), draws_(settings.boot) {}

  // Frames are gathered, so that their memory can be fetched together. Call `take_in` before anything else happens.
  void receive(const Neighbour& from, const protocol::Frame& frame, const Moment& now);
  void take_in(const Moment& now);
  // Releases and passes on all whose time has come.
  void tick(const Moment& now);

  // A node or link that falls silent loses what it holds.
  void drop_silenced();
  // After a step of the clock.
  void restart(const Moment& now);

 private:
  struct Incoming {
    const Neighbour* from;
    protocol::Frame frame;
    Route* route = nullptr;
  };

  void prefetch_after(std::size_t index) const;
  void release(Route& route, const Moment& now);
  void line_up(Route& route, const Route::Held& held);
  void serve_line(std::size_t left, const Moment& now);
  std::optional<Route::Held> arrive(const Route& route, protocol::Frame frame, const Moment& now);
  std::optional<protocol::Frame> depart(const Route& route, const Route::Held& held, const Moment& now);
  protocol::Fate serve(const Route& route, const Route::Held& held, const Moment& now);
  bool lags(Micros due_us, const Moment& now);
  void add_jitter(protocol::Frame& frame, JitterIndex profile);

  Site& site_;
  Routes& routes_;
  Sinks& sinks_;
  Counters& counters_;
  std::uint64_t draws_;
  std::vector<Incoming> incoming_;
  // Within a tick, frames that are due wait here for a few others while the memory of their slots is fetched.
  std::deque<std::pair<Route*, Route::Held>> line_;
};

}  // namespace hollowmere::agent
