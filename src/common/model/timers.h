#pragma once

// Every timer of failure handling, the agents' too, and how they depend on each other.

#include "base/clocks.h"

namespace hollowmere::timers {

using namespace std::chrono_literals;

// --- A link's silence, as the agent at one end measures it.

// A host that is later than this with a frame drops it. A shorter stall loses nothing.
inline constexpr Duration kMaxLag = 250ms;
// An agent reports a silence after a few ticks. On a busy host it waits longer, but never more than this.
inline constexpr Duration kLeastPatience = 44ms;
inline constexpr Duration kMostPatience = 400ms;
// Each false alarm makes the leader wait a step longer before it acts on a silence. A step fades in this time.
inline constexpr Duration kAlarmStep = 10ms;
inline constexpr Duration kAlarmStepFades = 10min;
inline constexpr Duration kMostAlarmDelay = 4 * kAlarmStep;
// When the controllers have been away, agents shake hands and take new tables for so long. Only `down` counts then.
inline constexpr Duration kUnsettledFor = 10s;
// A link that has been silent for so long is down, and then failed.
inline constexpr Duration kDownAfter = 270ms;
inline constexpr Duration kFailAfter = 900ms;
// The memory of a host's stalls, by which that patience grows, fades to about a third in this time.
inline constexpr Duration kStallsFade = 5s;
// A new neighbour has this long to start.
inline constexpr Duration kNewcomerGrace = 1s;
// A link flaps if it has three outages within this time.
inline constexpr Duration kFlapWindow = 30s;
// A link that has flapped, or was degraded, takes no new grant until it has been well for this long.
inline constexpr Duration kHoldFor = 5s;
// An agent that has stalled for so long may have been given up. It serves again when it has the current table, or
// when it has waited for that in vain.
inline constexpr Duration kLongStall = 750ms;
inline constexpr Duration kTableWait = 400ms;
// An agent that is about to load a table warns its neighbours of a stall this long.
inline constexpr Duration kTableStall = 50ms;

static_assert(kLeastPatience + kMostAlarmDelay < kDownAfter, "only a first suspicion is ever delayed");
static_assert(kDownAfter > kMaxLag, "a link that is down has surely lost frames");
static_assert(kLongStall < kFailAfter, "an agent whose grants may have been freed asks for its table");
static_assert(kFailAfter > 2 * kMostPatience, "every link of a dead node is reported before the first has failed");

// --- Switching to a fallback, which no controller takes part in.

// Agents send their frames and keep-alives at each tick. A chain's stated gap holds at this one, or a shorter one.
inline constexpr Duration kTick = 10ms;
// A host that keeps up is no later than this with a tick.
inline constexpr Duration kTickSlack = 1ms;
// A node turns to its fallbacks when a keep-alive is this late. A mistake only sends some frames twice.
inline constexpr Duration kSwitchMargin = 4ms;
// What a node takes to pass the notice of that upstream.
inline constexpr Duration kNoticePerHop = 1ms;

static_assert(kSwitchMargin > kTickSlack, "a host that keeps up causes no switch");

// --- Users' programs.

// A process that is this far behind counts as dead until it answers.
inline constexpr Duration kHungAfter = 1s;
// A chain's frames fail one after another once the first and the last of them were released so far apart.
inline constexpr Duration kFailingAfter = 200ms;
// By this time a fallback's node has told whether the same frames fail there too, so the chain may try another node.
inline constexpr Duration kDoubtAfter = 2 * kFailingAfter;
// An agent tells of that for so long after the last. Only a frame can show that a program is well again, so it may
// then be given chains once more.
inline constexpr Duration kFailuresCountFor = 30s;

// --- Heartbeats: from each agent to its controller, which relays them to the others, and between controllers.

inline constexpr Duration kHeartbeatEvery = 100ms;
// A peer that has said nothing for so many heartbeats is overdue. An agent then leaves its controller, a follower
// offers agents no service, and an agent's word no longer shows that the way to it is open.
inline constexpr int kMissedHeartbeats = 3;
inline constexpr Duration kOverdueAfter = kMissedHeartbeats * kHeartbeatEvery;
// An agent's word stands for this long, and then its nodes are unreachable. Those that nobody can witness fail at the
// same age as a link.
inline constexpr Duration kLease = kFailAfter;
// The other controllers get one from the agent itself so often that its lease never rests on the relay.
inline constexpr Duration kDirectEvery = kLease - 2 * kHeartbeatEvery;

static_assert(kLease > kMostPatience + kHeartbeatEvery, "one end's report stands until the other end has noticed too");

// --- An agent's connections. Each of the last two is stretched by up to as much again, so that agents form no crowd.

// A connection that has answered before, and now has not for so long, is opened afresh.
inline constexpr Duration kConnectionTimeout = 2s;
// The pause before it is, while the agent has a controller. Without one, it tries at each heartbeat.
inline constexpr Duration kRedialAfter = 500ms;
// An agent leaves a controller that works for a better one only after this long.
inline constexpr Duration kRebalanceAfter = 1500ms;

static_assert(kRebalanceAfter > kFailAfter, "a new leader keeps its agents until the repairs that were due are done");

// --- Instants that the ledger names.

// For a commit and the news of it, also in a flood. Sources in different agents then switch at the same instance.
inline constexpr Duration kTimeToHear = 100ms;
// A host that has stalled for so long may not have read in time that a device passes to another.
inline constexpr Duration kUnsureAfter = kTimeToHear - 2 * kTick;
// No host tells a sink of an instance so long afterwards, so it no longer matters whose that was.
inline constexpr Duration kStintsKeptFor = 10s;

// --- The two seconds.

inline constexpr Duration kPromise = 2s;
// From a fault until a witness has said that the silence is final: at most one tick more.
inline constexpr Duration kVerdict = kFailAfter + 20ms;
// The worst that one fault of a controller adds. A follower that is cut off from the leader withdraws its offer, its
// agents learn that from their next heartbeat, and they wait for two more before they turn to the leader. A silent
// controller, or an election, takes less.
inline constexpr Duration kFailover = kOverdueAfter + 3 * kHeartbeatEvery;
// What is left for planning, three commits, the new table and the probe.
inline constexpr Duration kRepair = 400ms;

static_assert(kVerdict + kFailover + kRepair <= kPromise);

// --- Repairs. Their times count from the start of the silence.

// A chain waits so long for a place that is in doubt, or about to be freed.
inline constexpr Duration kRecheckUntil = 1500ms;
// Room that opens later cannot have a chain running in time. Until then, a revocation is planned again if room has
// opened since it was planned.
inline constexpr Duration kLastRepair = kPromise - kRepair;
// One failure's reports come within about an agent's tick of each other. The leader waits so long for the next.
inline constexpr Duration kGatherFor = 10ms;

static_assert(kFailAfter < kRecheckUntil && kRecheckUntil < kLastRepair);

}  // namespace hollowmere::timers
