#pragma once

// What an agent and its controller say to each other, over one ordered connection. A frame holds any number of
// messages, encoded one after another. All instants are plant time unless their name says otherwise.

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/tags.h"
#include "model/chain.h"
#include "model/delivery.h"

namespace hollowmere::protocol {

inline constexpr std::uint32_t kVersion = 3;
// An agent sends a Pulse this often, and at once when its evidence changes. Each is answered with a Clock.
inline constexpr Micros kPulseEvery = 100 * kMillisecond;
// A link has failed once a Pulse shows it silent for this long.
inline constexpr Micros kFailAfter = 900 * kMillisecond;
// By now it has lost frames, even if it turns out that a host has only stalled.
inline constexpr Micros kLossAfter = 270 * kMillisecond;
// A verdict can turn on these ages of a silence, so both the agent and its controller pass them on at once.
inline constexpr std::array kSilenceMarks{kLossAfter, kFailAfter};
// A link that flaps takes no new grant for this long.
inline constexpr Micros kHoldFor = 5 * kSecond;

// The first message. The answer is TryElsewhere, Rejected, or a Clock, a Slice and a Table that is at least as new as
// anything committed before the Hello. So an agent never goes back, whichever controller it turns to.
struct Hello {
  std::uint32_t version = kVersion;
  std::vector<std::string> nodes;  // switches and edge nodes; devices follow their Plant::home
  std::string address;             // where its neighbours send frames
  std::uint64_t boot = 0;          // random for each start of the process
  bool insist = false;             // it has tried every controller, so a leader should not send it to a follower
  std::optional<Micros> plant_us;  // its clock, if it has one: controllers that all restarted go on from it
  TAGS(version = 1, nodes = 2, address = 3, boot = 4, insist = 5, plant_us = 6);
};

// One end of a link hears nothing from the other, or hears a clock that is off by more than clock_error_us.
struct Silence {
  LinkIndex link = 0;
  NodeIndex witness = 0;
  Micros since_us = 0;  // when it was last heard, but at most 400 ms before the witness noticed
  bool operator==(const Silence&) const = default;

  TAGS(link = 1, witness = 2, since_us = 3);
};

// All of the agent's present evidence. A link that it does not list is vouched for. An agent that has had a Table
// before may send it after the first Clock, and with the Hello if it has a Silence. None is answered before the Table.
struct Pulse {
  Micros local_us = 0;  // its monotonic clock, which also orders its pulses
  std::vector<Silence> silences;
  std::vector<NodeIndex> mute;      // its nodes that a simulated fault has stopped: they neither accuse nor vouch
  Micros plant_us = 0;              // as in the Hello, which a stalled controller may have read late
  std::vector<LinkIndex> flapping;  // they have just lost frames for the third time in 30 s
  std::vector<LinkIndex> awaited;   // ascending; one end is new, and has yet to be heard or accused
  std::vector<LinkIndex> content;   // the agent at the other end has no controller, and says that it misses nobody
  TAGS(local_us = 1, silences = 2, mute = 3, plant_us = 4, flapping = 5, awaited = 6, content = 7);
};

// Sent by the source's agent until the grant is active or removed: again after each Table, and every half second, or
// every tenth for a rescue.
struct Started {
  std::string chain;
  GrantId grant = 0;
  Micros first_release_us = 0;
  TAGS(chain = 1, grant = 2, first_release_us = 3);
};

// What this process's sinks have counted since it started, for chains that have ended too.
struct Tallies {
  std::uint64_t query = 0;
  std::vector<Delivery> chains;
  Micros from_us = 0;  // its first Table
  Micros at_us = 0;
  double traffic = 1;  // the share of chains that it counts
  TAGS(query = 1, chains = 2, from_us = 3, at_us = 4, traffic = 5);
};

using ToController = std::variant<Hello, Pulse, Started, Tallies>;

struct TryElsewhere {};

// The Hello is wrong, for example because it names a node that the plant lacks.
struct Rejected {
  std::string message;
  TAGS(message = 1);
};

struct Clock {
  std::optional<Micros> echo_local_us;  // from the Pulse that it answers
  Micros plant_us = 0;
  TAGS(echo_local_us = 1, plant_us = 2);
};

// The agent's share of the plant. Sent again when that, or a neighbour's address, changes.
struct Slice {
  struct Hosted {
    NodeIndex index = 0;
    Node node;
    TAGS(index = 1, node = 2);
  };
  // One end of a link at a hosted node. A link between two hosted nodes is listed from both ends.
  struct Port {
    NodeIndex node = 0;
    LinkIndex index = 0;
    Link link;
    std::string far_address;  // empty while the far node's agent has never been heard
    TAGS(node = 1, index = 2, link = 3, far_address = 4);
  };

  Timing timing;
  std::vector<Jitter> profiles;
  std::vector<Hosted> nodes;
  std::vector<Port> ports;
  TAGS(timing = 1, profiles = 2, nodes = 3, ports = 4);
};

// A grant that passes a hosted node. Hop i leads from path[i] to path[i + 1] and is served by path[i].
struct Install {
  Holding holding;
  std::vector<NodeIndex> path;
  Micros at_us = 0;       // the budget may have been another's until then, so nothing is released earlier
  bool rescue = false;    // its chain is displaced, so the source releases without waiting for the probe's answer
  bool in_flood = false;  // one of so many that its probe wakes nobody, and moves on at each agent's tick
  TAGS(holding = 1, path = 2, at_us = 3, rescue = 4, in_flood = 5);
};

// Sent to the agents of the source and the sink.
struct Update {
  GrantId grant = 0;
  Phase phase = Phase::active;
  Micros start_us = 0;
  Micros stop_us = 0;
  TAGS(grant = 1, phase = 2, start_us = 3, stop_us = 4);
};

// Slots before `at_us` were still the grant's, which matters to a frame on a host that lags. Later ones are not.
struct Remove {
  GrantId grant = 0;
  Micros at_us = 0;
  TAGS(grant = 1, at_us = 2);
};

// A repeat changes nothing.
struct BeginDuty {
  std::string chain;
  Duty duty;
  TAGS(chain = 1, duty = 2);
};

// Periods that do not end by `until_us` were not due.
struct EndDuty {
  std::string chain;
  Revision generation = 0;
  Micros until_us = 0;
  TAGS(chain = 1, generation = 2, until_us = 3);
};

// Everything that the agent should hold. Whatever else it holds ended at some unknown time before `at_us`.
struct Table {
  std::uint64_t epoch = 0;
  Revision revision = 0;
  Micros at_us = 0;
  std::vector<Install> grants;
  std::vector<BeginDuty> duties;
  std::vector<EndDuty> ended;  // the recent ones whose time is known
  TAGS(epoch = 1, revision = 2, at_us = 3, grants = 4, duties = 5, ended = 6);
};

struct AskTallies {
  std::uint64_t query = 0;
  Micros known_us = 0;  // it has been told of every duty that ended before then, so a later miss may not have been due
  TAGS(query = 1, known_us = 2);
};

using ToAgent =
    std::variant<TryElsewhere, Rejected, Clock, Slice, Table, Install, Update, Remove, BeginDuty, EndDuty, AskTallies>;

}  // namespace hollowmere::protocol
