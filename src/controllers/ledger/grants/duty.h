#pragma once

// A chain's sinks expect one frame in each cycle of the version that has the frames. That duty passes when the frames
// do, whatever becomes of the change.

#include "model/chain.h"

namespace hollowmere::ledger {

// The version is due from its first release at or after that time.
void begin_duty(const Plant& plant, ChainRecord& chain, const Version& version, Micros at_us);
// If a simulated version's best grant has taken a hosted sink to another host, the duty ends between two cycles and a
// new one begins there. So each cycle is counted by one host.
void follow_hosts(const Plant& plant, ChainRecord& chain, const Version& version, Micros now_us);
// The same for an attached version, whose cycles are counted by the host that tells of them. It may be null.
void follow_stints(const Chain* before, ChainRecord& chain, const Version* version);
// Cycles that do not end by then were not due. Does nothing to a chain that has no duty.
void end_duty(ChainRecord& chain, Micros until_us);

// An operator may commit a move to other sinks or hosts before the sources have said where they switch. The duty then
// stays with the former version's sinks, which may still be getting the frames.
bool has_former_duty(const ChainRecord& chain, const Version& committed);
// Ends that. The sources have switched at that time, or else as they were told.
void pass_former_duty(const Plant& plant, ChainRecord& chain, const Version& committed, Micros switched_us = 0);

// The first release that a stop at that time keeps from the version, so that the cycle of its last frame is due whole.
Micros first_withheld(const Version& version, Micros at_us);
// The same for a version that overlaps its successor, whose first release is at that time.
Micros end_of_overlap(const Version& version, Micros at_us);

}  // namespace hollowmere::ledger
