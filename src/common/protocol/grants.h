#pragma once

// What both sides of an agent work out from its table.

#include "protocol/management.h"

namespace hollowmere::protocol {

// The same link in the other direction.
constexpr ResourceIndex reversed(ResourceIndex link) { return link % 3 == 1 ? link + 1 : link - 1; }

inline ResourceIndex way_out(const Slice::Port& port) { return link_resource(port.index, port.node != port.link.a); }

// The first release that is not before `time`.
inline Micros first_release(const Grant& grant, Micros time) {
  return Cycles(grant).first_release(grant.release_us, time);
}

// A real source has one turn in a cycle. When its chain migrates to another phase, the cycles that start from this
// instant on are the new grant's. Source and sink both work it out, so that they call even a lost frame by one name.
// The old grant drains for longer, in case a source hears late. Several sources must not differ, so they take it all.
inline Micros end_of_turns(const HoldingView& holding) {
  constexpr Micros kForLateNews = 400 * kMillisecond;
  if (holding.phase != Phase::draining) return kNever;
  return holding.stop_us -
         (holding.spec->other_sources.empty() ? Cycles(*holding.grant).length_us() + kForLateNews : 0);
}

// Of two holdings with one id. The spec may differ, after an edit that kept the grant. Anything else differs only after
// a backup has been restored.
inline bool is_same_grant(const HoldingView& one, const HoldingView& other) {
  return one.generation == other.generation && one.grant->hops == other.grant->hops &&
         one.grant->period_us == other.grant->period_us && one.grant->rate == other.grant->rate &&
         one.grant->release_us == other.grant->release_us;
}

}  // namespace hollowmere::protocol
