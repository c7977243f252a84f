#pragma once

// What an agent's link monitor tells the controllers.

#include <cstdint>
#include <optional>
#include <vector>

#include "base/clocks.h"
#include "model/attached.h"
#include "model/plant.h"
#include "model/ways.h"

namespace hollowmere::protocol {

// The worse state is the greater.
enum class LinkState : std::uint8_t {
  up,
  starting,  // this end has yet to hear the other, or to miss it, so it does not vouch
  held,      // it works again, but failed too often of late
  degraded,  // frames pass, but it loses or delays more than its chains can bear
  silent,    // no keep-alive passes in time, in one direction or in both
};

// The `loss_ppm` of a silent way on which nothing arrives. A way is also silent while its keep-alives come and are
// refused, for a wrong clock.
inline constexpr std::uint32_t kAllLostPpm = 1'000'000;

// One end's view of a cable, or of a way that a grant or a probe uses. Nothing is reported of a stretch.
struct LinkReport {
  LinkIndex link = 0;  // for a way, the witness's own cable
  NodeIndex witness = 0;
  LinkState state = LinkState::silent;
  Micros since_us = 0;  // plant time; for a silence, when the link was last heard
  // The latest measurements, for people. No verdict depends on them, apart from kAllLostPpm.
  std::uint32_t loss_ppm = 0;
  Micros delay_us = 0;     // half the round trip
  Micros offset_us = 0;    // how far the other end's clock is ahead, give or take `delay_us`
  std::optional<Way> way;  // from the witness on
  bool operator==(const LinkReport&) const = default;
  TAGS(link = 1, witness = 2, state = 3, since_us = 4, loss_ppm = 5, delay_us = 6, offset_us = 7, way = 8);
};

// The word of an agent that no controller answers, on a cable or a way of its own that has fallen silent of late.
struct RelayedReport {
  NodeIndex witness = 0;
  LinkIndex link = 0;
  std::optional<Way> way;
  Micros at_us = 0;
  Micros silent_for_us = 0;  // 0 if it works again
  std::uint64_t proof = 0;   // protocol/relay_proof.h
  TAGS(witness = 1, link = 2, way = 3, at_us = 4, silent_for_us = 5, proof = 6);
};

// Random for each start of an agent. No other agent learns it.
struct RelayKey {
  std::uint64_t high = 0;
  std::uint64_t low = 0;
  bool operator==(const RelayKey&) const = default;
  TAGS(high = 1, low = 2);
};

// All that one agent knows now. Each node listed is alive, and vouches for those of its links that have no report.
struct LinkReports {
  std::vector<NodeIndex> nodes;           // ascending, with the devices that are not hosted
  std::vector<LinkReport> reports;        // of the links that are not up
  std::vector<AttachedProgram> programs;  // on those nodes; with no process if one has just gone
  bool is_behind = false;                 // its host is short of processor time (agent/lost_time.h)
  std::optional<RelayKey> relay_key;      // that proves what it has others relay from now on
  Micros surprise_us = 0;                 // a recent stall of its host, which was not behind then (agent/lost_time.h)
  TAGS(nodes = 1, reports = 2, programs = 3, is_behind = 5, relay_key = 50, surprise_us = 60);
};

// How long until one of the silences, or of the programs that have gone, is old enough for its next verdict.
Duration until_next_verdict(const LinkReports& links, PlantTime now);

}  // namespace hollowmere::protocol
