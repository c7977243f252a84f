#pragma once

// A hosted device has a program on each of its hosts, and those know nothing of each other. If two grants of a real
// chain ran side by side through different hosts, the camera would be triggered twice and the PLC told twice. So such a
// migration is made at one instant, like a change: the new grants are held until they are ready, and begin where the
// old ones end. A repair does not wait, since its old grant delivers nothing.

#include "ledger/tables.h"

namespace hollowmere::ledger {

// Whether both are of one attached version, and give one of its devices different hosts.
bool changes_a_host(const Plant& plant, const Holding& one, const Holding& other);

// Whether the grant must release nothing, since another one serves a device of its version from another host.
bool awaits_its_hosts(const Tables& tables, const Version& version, const Holding& holding);

// Lets the old grant drain, so that it ends where `next` begins. If that runs already, it ends at once.
Holding handed_over(const Tables& tables, Holding old, const Holding& next);

// The grant through other hosts that ends where this one begins. Null if there is none, or none any more.
const Holding* predecessor_of(const Plant& plant, const Version& version, const Holding& holding);
// The instant before which it must not begin for that reason, or 0.
Micros handover_to(const Tables& tables, const Version& version, const Holding& holding);
// The instant at which another host takes over from a grant that was draining already, or never.
Micros handover_from(const Plant& plant, const Version& version, const Holding& draining);

}  // namespace hollowmere::ledger
