#pragma once

// The hosts' pact orders what two agents tell their programs of one sink. But a program can be behind, or stall, and
// would then act on its words after the next host's has acted on later ones. So each word has a lease: the time until
// which no other host can have begun. The agent renews that while the program has the word, and the program leaves a
// word out once its lease has ended. A lease that the agent has seen end is not renewed.

#include <string>
#include <utility>

#include "base/indexed_map.h"
#include "ends/stints.h"
#include "frames/host.h"

namespace hollowmere::carrier {

class SinkLeases {
 public:
  using Key = std::pair<std::string, NodeIndex>;  // the chain and its sink

  SinkLeases(Host& host, const Stints& stints) : host_(host), stints_(stints) {}

  // For a word that is about to be told.
  HostTime grant(const Key& key, const attachment::Program& sink, Micros name_us, const dataplane::Moment& now);
  // Call it when that sink's stints or backlog may have changed.
  void renew(const Key& key, const dataplane::Moment& now);
  // The plant time until which the program may act on a word, if that is after its stint's end. Otherwise 0.
  Micros outlasts_stint_until(const Key& key, const dataplane::Moment& now);
  // Call it whenever Stints::next_look has come, at least.
  void poll(const dataplane::Moment& now);

 private:
  // Words of one stint, which share their lease.
  struct Run {
    attachment::Program sink;
    Micros first_us = 0;  // these two are names
    Micros last_us = 0;
    Micros told_local = 0;  // the last
  };

  [[nodiscard]] Micros end_local(const Key& key, const Run& run) const;
  // Returns whether there is anything left to renew.
  bool renew(const Key& key, const Run& run, const dataplane::Moment& now);

  Host& host_;
  const Stints& stints_;
  IndexedMap<Key, Run> runs_;
  Micros next_poll_local_ = -kNever;
};

}  // namespace hollowmere::carrier
