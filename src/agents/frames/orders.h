#pragma once

// What passes between an agent's control side and the thread that carries its attached chains' frames.

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "attachment/attachments.h"
#include "dataplane/fault.h"
#include "protocol/management.h"
#include "protocol/neighbour.h"

namespace hollowmere::carrier {

struct SetClock {
  Micros offset_us = 0;  // plant time less the host's monotonic clock
  bool stepped = false;
  bool serving = false;          // false while the table may be too old to send by
  std::uint64_t cluster = 0;     // whose time it is
  Micros reached_us = 0;         // by an earlier process, as far as the disk tells (protocol::TimeMark)
  Micros serves_until = kNever;  // by the host's clock; the end of its lease on its devices (agent/device_lease.h)
  bool operator==(const SetClock&) const = default;
};

// These four are Dataplane's calls of the same names.
struct Start {
  GrantId grant = 0;
  Micros first_release_us = 0;
};

struct Stop {
  GrantId grant = 0;
  Micros stop_us = 0;
};

struct Pause {
  GrantId grant = 0;
  Micros pause_us = 0;
};

struct SwitchOver {
  GrantId fallback = 0;
  protocol::Defect defect;
};

struct ClaimReserve {
  protocol::ReserveClaim claim;
  std::uint32_t hop = 0;
};

// The far end has missed a parcel, and wants to know whether the link carries any.
struct SendTest {
  ResourceIndex link = 0;
};

// Until when segments may be sent with the reserved mark, by the host's clock (agent/marking.h).
struct MayMark {
  struct Way {
    ResourceIndex out = 0;  // the direction that leaves here
    Micros until = 0;
  };

  Micros until = -kNever;
  std::vector<Way> ways;  // those with a further limit
};

// A neighbour has told of the term that the grant has just been installed with (agent/hearsay.h).
struct InferStints {
  GrantId grant = 0;
};

// The agent's controller has answered a heartbeat of that time, by the host's clock.
struct Informed {
  Micros at = 0;
};

// What the agent has from its controllers.
struct Service {
  bool is_served = false;        // it has installed its table, and a controller passes on what it sends
  std::uint64_t epoch = 0;       // of the grants that follow; each restore of a backup begins another
  bool follows_restore = false;  // this process's first epoch is new to its nodes too
  bool operator==(const Service&) const = default;
};

// How the agent's cores stand, if it takes a large part of them itself (agent_host/core_watch.h).
enum class Crowding : std::uint8_t {
  none,
  tight,  // there is no time for more
  full,   // programs have to wait for a core
};

// Of the last fifth of a second.
struct CoreUse {
  Crowding crowding = Crowding::none;
  bool carrier_has_time = false;  // its thread has slept for a good part of it
  bool operator==(const CoreUse&) const = default;
};

using Order = std::variant<SetClock, protocol::Slice, dataplane::Fault, protocol::Install, Start, Stop, Pause,
                           SwitchOver, protocol::HostWord, ClaimReserve, protocol::Remove, protocol::BeginDuty,
                           protocol::EndDuty, SendTest, MayMark, protocol::AskVacate, protocol::SetStints, InferStints,
                           Informed, protocol::Testimony, Service, CoreUse>;

// One copy of an instance has reached its sink, or the news of its end has.
struct Outcome {
  Revision generation = 0;
  std::uint8_t sink = 0;  // its index in the spec
  Micros release_us = 0;
  protocol::Fate fate = protocol::Fate::lost;
  // For the record of a result that the sink's program misses.
  ChainKey chain = kNoChain;
  NodeIndex node = 0;
  Micros deadline_us = 0;
  Micros cycle_us = 0;
  std::uint32_t parts = 0;  // it is not of the instance, but of so many parts that were told with it
};

// A frame has been dropped here (frames/drop_notes.h).
struct Dropped {
  protocol::Drop drop;
  Micros cycle_us = 0;  // of its chain
};

// A source or a stage has answered after its frame had been dropped for lack of that.
struct LateAnswer {
  ChainKey chain = kNoChain;
  Micros release_us = 0;
  NodeIndex node = 0;
  std::uint8_t stage = 0;  // as in attachment::Turn
  Micros came_us = 0;
};

// What one frame has shown about one entry of a checklist.
struct Observation {
  enum Kind : std::uint8_t {
    good,      // the program has answered a real frame in time, or a real frame's result has arrived in time
    bad,       // it had the frame and gave no good answer, or the result has missed its sink
    excused,   // there was a real frame, but the program had no fair turn with it
    no_frame,  // word has arrived in time that the source has skipped the cycle, or has failed
  };

  ChainKey chain = kNoChain;
  Revision generation = 0;
  NodeIndex node = 0;
  Check check;
  Kind kind = good;
  protocol::Fate fate = protocol::Fate::on_time;
  std::uint8_t culprit = 0;  // of an arrival whose fate is a program's fault, numbered as in attachment::Turn
  GrantId grant = 0;         // of an arrival; a program's turn serves all grants of its generation that pass it
  // Of a program: true if it has died with the frame or still has it in hand, and false once it has given any answer.
  std::optional<bool> is_unanswered;
};

// What a link's profile is meant to bound: how long after its slots and its `delay_us` a message was whole at the far
// end. It includes the lateness of the sender's host.
struct LinkDelay {
  ResourceIndex link = 0;  // the direction that arrives here
  Micros jitter_us = 0;
  Micros allowed_us = 0;   // the link's profile makes a longer one as rare as a miss may be
  bool is_missed = false;  // the message came too late for the rest of its way
};

struct RunTime {
  std::string chain;
  std::uint8_t stage = 0;  // from 0
  std::string program;
  NodeIndex node = 0;
  Micros us = 0;
  // What the node's profile is meant to bound: how long after its slots the result was there.
  Micros jitter_us = 0;
  std::uint8_t frames = 1;  // in the batch that took so long
};

// A sink has been given a result whose source has said when its picture was taken, or word of a part.
struct ResultAge {
  std::string chain;
  NodeIndex sink = 0;
  Micros deadline_us = 0;
  std::optional<Micros> age_us;  // none for a part that has only a cause
  bool is_beyond_rate = false;
};

// A sink has been given a result whose frame had fallen behind its booking on that hop.
struct SavedResult {
  std::string chain;
  NodeIndex sink = 0;
  protocol::HopEnds hop;
};

// How a source or a stage did on a frame. A turn that the host began too late is not told of.
struct TurnEnd {
  enum Kind : std::uint8_t {
    good,
    bad,     // it gave up, overran or died with the frame, or has died on such frames and was not given this one
    spared,  // there was nothing to call it with
    absent,  // no process took the frame
  };

  attachment::Program program;
  ChainKey chain = kNoChain;
  Micros release_us = 0;
  Micros period_us = 0;
  Kind kind = good;
  std::uint8_t stage = 0;  // as in attachment::Turn
  bool is_on_trial = false;
};

// A stage's process has a frame in hand that it does not get over. This comes beside the turn's TurnEnd, or after it.
struct Casualty {
  enum Kind : std::uint8_t {
    stuck,     // it is far overdue, and may be about to count as hung
    answered,  // it was only slow
    dead,      // or hung
  };

  attachment::Program program;
  ChainKey chain = kNoChain;
  std::uint8_t stage = 0;  // as in attachment::Turn
  Kind kind = dead;
  bool is_alone = true;      // no other frame of its batch can have been the cause
  bool is_repeated = false;  // so the chain's frames are now withheld from the program
};

// Parcels have left by a port, or have come to it.
struct PortUse {
  ResourceIndex port = 0;  // the direction that leaves here
  bool has_sent = false;
};

// This agent is overloaded, and begins to drop all of a chain's frames. Or it carries them again.
struct Shedding {
  std::string chain;
  bool is_shed = false;
};

// This agent has stopped serving a device, since another host may have it by now (ends/host_pact.h). Or it goes on.
struct Silence {
  std::string device;
  bool is_silent = false;
};

// Since the process started.
struct Counters {
  std::uint64_t messages_sent = 0;      // over a link, to this process or another
  std::uint64_t messages_switched = 0;  // to a fallback
  std::uint64_t parcels_refused = 0;    // malformed, or of no grant that comes from that neighbour
  std::uint64_t messages_shed = 0;      // since this agent is overloaded
  Micros worst_wake_us = 0;             // after a timer's time
};

// What has happened since the last one.
struct Report {
  std::vector<Outcome> outcomes;
  std::vector<attachment::Presence> presence;
  std::vector<LinkDelay> delays;
  std::vector<RunTime> run_times;
  std::vector<TurnEnd> turns;
  std::vector<Casualty> casualties;
  std::vector<ResourceIndex> lossy_ports;  // each as the direction that leaves here
  std::vector<PortUse> port_uses;
  std::vector<Observation> observations;
  std::vector<Shedding> sheddings;
  std::vector<ResultAge> ages;
  std::vector<SavedResult> saved;
  std::vector<Dropped> drops;
  std::vector<LateAnswer> late_answers;
  std::vector<protocol::HostWord> host_words;
  std::vector<Silence> silences;
  std::vector<protocol::Testimony> testimonies;  // for other agents
  Revision vacated = 0;                          // answers the latest AskVacate, or is 0
  Counters counters;
};

}  // namespace hollowmere::carrier
