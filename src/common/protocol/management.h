#pragma once

// What agents and controllers say to each other. An agent keeps one ordered connection to each controller, tells its
// news on all of them, and subscribes to its table on one. A frame holds any number of messages, encoded one
// after another. All instants are plant time unless their name says otherwise.

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/tags.h"
#include "model/chain.h"
#include "model/delivery.h"
#include "model/feature_version.h"
#include "model/machine.h"
#include "protocol/clock.h"
#include "protocol/hosts.h"
#include "protocol/link_report.h"
#include "protocol/misses.h"
#include "protocol/testimony.h"
#include "protocol/timings.h"
#include "protocol/way.h"

namespace hollowmere::protocol {

inline constexpr std::uint32_t kVersion = 5;

// The first message on each connection.
struct Hello {
  std::uint32_t version = kVersion;
  std::vector<std::string> nodes;     // those that have an agent; other devices follow their home or their hosts
  std::string address;                // where its neighbours send frames
  std::uint64_t boot = 0;             // random for each start of the process
  std::uint32_t feature_version = 0;  // the highest that it supports
  std::optional<TimeMark> time_mark;  // that an earlier process has left
  std::optional<Machine> machine;     // as it has timed itself
  TAGS(version = 1, nodes = 2, address = 3, boot = 4, feature_version = 9, time_mark = 40, machine = 50);
};

// Sent at a fixed pace, and at once when a link's state changes or its silence reaches the age of a verdict. One that
// would only repeat the last on its connection is sent as a Beat.
struct Heartbeat {
  Micros local_us = 0;                      // the agent's monotonic clock
  std::optional<Micros> plant_us;           // once it has been told the time
  LinkReports links;                        // empty until it has had a Table
  std::optional<std::uint32_t> controller;  // the one that it subscribes to
  bool wants_ack = false;
  std::uint64_t cluster = 0;  // whose time and table it has, if it has been told
  std::uint64_t era = 0;      // of that time (Clock::era)
  // Controllers fill this in. Two that have the same are of one process, and differ only in what a Beat has.
  std::uint64_t digest = 0;
  TAGS(local_us = 1, plant_us = 2, links = 3, controller = 4, wants_ack = 5, cluster = 30, era = 41, digest = 42);
};

// The last Heartbeat on this connection still holds, with these fields in place of its own.
struct Beat {
  Micros local_us = 0;
  std::optional<Micros> plant_us;
  bool wants_ack = false;
  TAGS(local_us = 1, plant_us = 2, wants_ack = 3);

  void apply_to(Heartbeat& heartbeat) const {
    heartbeat.local_us = local_us;
    heartbeat.plant_us = plant_us;
    heartbeat.wants_ack = wants_ack;
  }
};

// The word of agents that no controller answers. Only an agent whose own last heartbeat has been answered sends this.
struct Relayed {
  std::vector<RelayedReport> reports;
  TAGS(reports = 1);
};

// Ends each frame that changes an agent's table, which is then the ledger's at that revision.
struct Bookmark {
  Revision revision = 0;
  std::uint64_t digest = 0;  // of its slice and the ledger's epoch; only controllers read it
  TAGS(revision = 1, digest = 2);
};

// The answer is Rejected, or a Welcome, a Slice and a Table that is at least as new as anything committed before this
// message, and from then on every change. So an agent never goes back, whichever controller it turns to.
struct Subscribe {
  std::uint64_t number = 0;  // counts up
  bool had_table = false;    // since the process started
  // Its last one. If the digest is still right, it gets no Slice, and only the grants of chains that have changed
  // since.
  std::optional<Bookmark> bookmark;
  TAGS(number = 1, had_table = 2, bookmark = 3);
};

struct Unsubscribe {};

// The grant's path is probed and its programs are loaded. If it is attached and may release now, each of its sinks has
// also had one word over it in time. A source's agent repeats this until its table shows that it has been heard.
struct Started {
  std::string chain;
  GrantId grant = 0;
  Micros first_release_us = 0;
  TAGS(chain = 1, grant = 2, first_release_us = 3);
};

// The answer to an AskConfirm: the chain's sources in this agent keep to that order.
struct Confirmed {
  std::string chain;
  Revision order = 0;
  Micros switched_us = 0;  // where they begin the generation that was asked about, if that is later than ordered
  // The end of the chain's interlude, if they have left its pause out and gone on with the old version. Otherwise 0.
  Micros unbroken_until_us = 0;
  TAGS(chain = 1, order = 2, switched_us = 3, unbroken_until_us = 4);
};

// The answer to an AskVacate: no marked frame of a grant that was freed by that revision is on its way from here.
struct Vacated {
  Revision revision = 0;
  TAGS(revision = 1);
};

// A fact about one entry of a grant's checklist. The agent of the entry's node repeats it until its table shows it.
struct Checked {
  std::string chain;
  GrantId grant = 0;
  Check check;
  Finding finding = Finding::passed;
  std::string cause;  // of a failure, for the client
  TAGS(chain = 1, grant = 2, check = 3, finding = 4, cause = 5);
};

// What this process's sinks have counted since it started, for chains that have ended too.
struct Tallies {
  std::uint64_t query = 0;
  std::vector<Delivery> chains;
  Micros from_us = 0;  // its first Table
  Micros at_us = 0;
  double traffic = 1;    // the share of chains that it counts
  Micros waited_us = 0;  // from its start until its first Table
  TAGS(query = 1, chains = 2, from_us = 3, at_us = 4, traffic = 5, waited_us = 20);
};

using ToController = std::variant<Hello, Heartbeat, Subscribe, Unsubscribe, Started, Tallies, Timings, Confirmed,
                                  Checked, Vacated, Misses, Testimony, HostCheck, Beat, Relayed>;

// The Hello is wrong, for example because it names a node that the plant lacks.
struct Rejected {
  std::string message;
  bool starts_afresh = false;  // it is only what the agent remembers that is wrong, so it comes back as a new process
  TAGS(message = 1, starts_afresh = 30);
};

// Whether a controller should be subscribed to. The better offer is the greater.
enum class Offer : std::uint8_t {
  none,      // its ledger is not current
  leader,    // it is, but the leader has other work, and its agents would be lost with it just when repairs are due
  follower,  // it is
};

struct Ack {
  Offer offer = Offer::none;
  std::optional<Clock> clock;  // with any offer
  TAGS(offer = 1, clock = 2);
};

// What came before it on this connection, other than an Ack, belongs to an earlier subscription.
struct Welcome {
  std::uint64_t number = 0;  // of the Subscribe
  Clock clock;
  std::uint64_t cluster = 0;     // release 0.3.0 does not say
  bool follows_restore = false;  // a backup has been restored, and one of the agent's nodes has had no table since
  TAGS(number = 1, clock = 2, cluster = 30, follows_restore = 70);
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
    std::string far_address;    // empty while the far node's agent has never been heard
    bool is_inherited = false;  // the address is from a restored ledger, so one that the agent knows already is newer
    bool is_revoked = false;    // the certificate that has vouched for the address
    // Controllers send only cables between agents. The agent adds its ways, with indexes of its own (agent/ways.h).
    std::optional<WayView> way;
    TAGS(node = 1, index = 2, link = 3, far_address = 4, is_inherited = 5, is_revoked = 6, way = 7);

    [[nodiscard]] LinkName name() const { return way ? way->name : LinkName{index}; }
  };

  Timing timing;
  std::vector<Jitter> profiles;
  std::vector<Hosted> nodes;  // a hosted device is in the slice of each of its hosts
  std::vector<Port> ports;
  PacketFormat packets;
  TAGS(timing = 1, profiles = 2, nodes = 3, ports = 4, packets = 5);
};

// What agents need of the ledger's Holding. Fields that have the same name there mean the same.
struct HoldingView {
  GrantId id = 0;
  Revision generation = 0;
  SpecPtr spec;
  GrantPtr grant;
  Phase phase = Phase::installing;
  Micros start_us = 0;
  Micros stop_us = 0;
  GrantId twin = 0;
  Micros from_us = 0;
  Micros until_us = 0;
  bool is_held = false;
  bool is_candidate = false;
  bool is_repair = false;  // it was made for a displaced chain
  bool yields_turn = false;
  bool is_reported = false;
  bool is_unconfirmed = false;  // one of its sources may not have heard its order; only told of attached grants
  Checklist checklist;
  bool awaits_room = false;
  std::vector<PartIndex> twins_zones;         // of a fallback: the zones that its twin passes, whose loss may start it
  std::vector<PartIndex> twins_passives;      // and the passive switches and trunks
  Micros stateful_since_us = 0;               // of its chain (ChainRecord)
  GrantId served_grant = 0;                   // likewise
  std::vector<StateWitness> state_witnesses;  // likewise
  std::vector<StateClaim> state_claims;       // likewise
  std::vector<std::uint64_t> state_identities;  // by stage; empty if they go by position (model/state_names.h)
  std::vector<std::int32_t> state_limits;  // by stage, the most that a turn may keep; empty if that is as in the spec
  // An abort has ordered a pause before `from_us`, and no other version can send in that, since it was of a retire.
  bool may_skip_pause = false;
  bool has_skipped_pause = false;  // Interlude::is_unbroken, for a grant of the version that has gone on
  TAGS(id = 1, generation = 2, spec = 3, grant = 4, phase = 5, start_us = 6, stop_us = 7, twin = 8, from_us = 9,
       until_us = 10, is_held = 11, is_candidate = 12, is_repair = 13, yields_turn = 14, is_reported = 15,
       is_unconfirmed = 16, checklist = 17, awaits_room = 30, twins_zones = 50, twins_passives = 51,
       stateful_since_us = 40, served_grant = 41, state_witnesses = 42, state_claims = 43, state_identities = 44,
       state_limits = 45, may_skip_pause = 84, has_skipped_pause = 85);

  // Its sources have yet to say Started.
  [[nodiscard]] bool awaits_report() const { return phase == Phase::installing && !is_reported; }
};

// A grant that passes a hosted node. `path` has the node of each of its places (protocol/places.h).
struct Install {
  HoldingView holding;
  std::vector<NodeIndex> path;
  Micros at_us = 0;       // the budget may have been another's until then, so nothing is released earlier
  bool rescue = false;    // its chain is displaced, so the source releases without waiting for the probe's answer
  bool in_flood = false;  // one of so many that its probe wakes nobody, and moves on at each agent's tick
  std::vector<std::string>
      ids;                    // of an attached chain: those of the path's nodes, and then of those that it is without
  bool protects = false;      // its chain is running, and has protection or a standby
  std::vector<WayView> ways;  // of its segments, in their order
  // The agent fills in these two when it folds each segment into one hop (agent/fold.h). They are empty without any.
  std::vector<NodeIndex> hosts;         // by place: its node, or the host if that is a hosted device
  std::vector<std::int32_t> queues_us;  // by hop: the longest stay in all of its queues together
  std::optional<Interlude> interlude;
  TAGS(holding = 1, path = 2, at_us = 3, rescue = 4, in_flood = 5, ids = 10, protects = 11, ways = 12, hosts = 13,
       queues_us = 14, interlude = 30);

  // The node whose agent serves that place.
  [[nodiscard]] NodeIndex host_of(std::size_t place) const { return hosts.empty() ? path[place] : hosts[place]; }
};

// How far a grant has come. Sent to the agents of its sources and sinks, and of the nodes that keep frames for a
// fallback. For an attached grant, all agents on its path get it.
struct Update {
  GrantId grant = 0;
  Phase phase = Phase::active;
  Micros start_us = 0;
  Micros stop_us = 0;
  bool is_reported = false;
  bool is_unconfirmed = false;
  Checklist checklist;
  Micros at_us = 0;  // the ledger's time
  bool operator==(const Update&) const = default;
  TAGS(grant = 1, phase = 2, start_us = 3, stop_us = 4, is_reported = 5, is_unconfirmed = 6, checklist = 7, at_us = 8);

  void apply_to(HoldingView& holding) const {
    holding.phase = phase;
    holding.start_us = start_us;
    holding.stop_us = stop_us;
    holding.is_reported = is_reported;
    holding.is_unconfirmed = is_unconfirmed;
    holding.checklist = checklist;
  }
};

// The messages before this one hold the chain's order of that revision. The agent answers with Confirmed.
struct AskConfirm {
  std::string chain;
  Revision order = 0;
  Revision generation = 0;  // of the chain's immediate candidate, if it has one
  TAGS(chain = 1, order = 2, generation = 3);
};

// The messages before this one have removed all grants that were freed by that revision (ledger/grants/freed_room.h).
// The agent answers with Vacated when their last frames have had so long to arrive.
struct AskVacate {
  Revision revision = 0;
  Micros travel_us = 0;
  TAGS(revision = 1, travel_us = 2);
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
  bool attached = false;
  bool is_triggered = false;
  TAGS(chain = 1, duty = 2, attached = 3, is_triggered = 6);
};

// Periods that do not end by `until_us` were not due. If an attached chain ends while it has no duty, its sinks get one
// whose `from_us` is 0.
struct EndDuty {
  std::string chain;
  Revision generation = 0;
  Micros until_us = 0;
  Micros from_us = kNever;  // a duty that began later is not meant: an abort gives a generation a second one
  bool passes_on = false;   // the version goes on, and the host of the next duty tells the sink of all later cycles
  bool is_last = false;     // the chain is revoked or retired
  TAGS(chain = 1, generation = 2, until_us = 3, from_us = 4, passes_on = 5, is_last = 30);
};

// All that the chain has, for each host of their devices. It comes before the other news of its revision.
struct SetStints {
  std::string chain;
  std::vector<Stint> stints;
  Micros at_us = 0;  // the time and the revision of a ledger that has them
  Revision revision = 0;
  bool awaits_repair = false;  // which may name other hosts (ends/host_pact.h)
  bool is_next = false;        // the agent has had every such message before this one
  TAGS(chain = 1, stints = 2, at_us = 3, revision = 4, awaits_repair = 5, is_next = 6);
};

// The first grants of the Table that follows. A large one comes in parts, so that the agent can pass frames between
// them.
struct TablePart {
  std::vector<Install> grants;
  TAGS(grants = 1);
};

// Everything that the agent should hold. Whatever else it holds ended at some unknown time before `at_us`.
struct Table {
  std::uint64_t epoch = 0;
  Revision revision = 0;
  Micros at_us = 0;
  std::vector<Install> grants;
  std::vector<BeginDuty> duties;
  std::vector<EndDuty> ended;   // the recent ones whose time is known
  std::vector<WayView> probes;  // the ways that it watches even while no grant uses them
  std::vector<GrantId> kept;    // further grants, which have not changed since its Bookmark
  std::vector<SetStints> stints;
  std::vector<HostRoute> host_routes;
  TAGS(epoch = 1, revision = 2, at_us = 3, grants = 4, duties = 5, ended = 6, probes = 7, kept = 8, stints = 9,
       host_routes = 60);
};

struct AskTallies {
  std::uint64_t query = 0;
  Micros known_us = 0;  // it has been told of every duty that ended before then, so a later miss may not have been due
  Micros plant_us = 0;  // when it was asked
  TAGS(query = 1, known_us = 2, plant_us = 3);
};

using ToAgent =
    std::variant<Rejected, Ack, Welcome, Slice, Table, Install, Update, Remove, BeginDuty, EndDuty, AskTallies,
                 AskConfirm, Contact, AskVacate, TablePart, Bookmark, AskMisses, SetStints, Testimony, HostCheck>;

}  // namespace hollowmere::protocol
