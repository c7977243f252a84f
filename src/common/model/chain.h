#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "base/tags.h"
#include "model/checklist.h"
#include "model/grant.h"
#include "model/refusal.h"
#include "model/spec.h"
#include "model/stamp.h"
#include "model/state_records.h"

namespace hollowmere {

using Revision = std::uint64_t;
using GrantId = std::uint64_t;  // ascends, and is never used twice

enum class State : std::uint8_t { admitted, running, displaced, revoked, retired };

enum class Phase : std::uint8_t {
  installing,  // the source starts by itself once every hop is ready, and then says so
  active,      // the source is releasing
  draining,    // the source releases nothing from `stop_us` on
};

// Why a grant has to be replaced though its path works.
enum class Flaw : std::uint8_t {
  none,
  too_close,  // it is a standby that shares a part with its twin, and need not
  unproven,   // it was made for an edit that has been aborted since, and does not prove the old spec
};

// Why a chain was moved though its path worked.
enum class Purpose : std::uint8_t {
  none,
  make_room,  // for a request
  rebalance,
  merge,  // out of a thinned-out batch
  heal,   // it gets back what a failure cost it
  yield,  // so that another chain does
};

std::string_view name_of(State state);
std::string_view name_of(Phase phase);
std::string_view name_of(Purpose purpose);
std::optional<State> state_named(std::string_view name);

// The failure that took a chain's path.
struct Displacement {
  PartIndex cause = 0;
  Micros since_us = 0;                // when that part fell silent
  std::optional<ProgramKey> program;  // if it was only this program on that node
  Micros delay_us = 0;                // by which the ledger learned of it later than a working one would have
  // The degraded links that an attached chain's repair passes. Until its last try, it is not given up for those.
  std::vector<PartIndex> kept;
  std::vector<PartIndex> path;  // all parts of the lost path, since a false alarm can hide a real failure of another

  // Its two seconds run only while controllers work.
  [[nodiscard]] Micros began_us() const { return since_us + delay_us; }
  bool operator==(const Displacement& other) const {
    return cause == other.cause && since_us == other.since_us && program == other.program && kept == other.kept;
  }

  TAGS(cause = 1, since_us = 2, program = 3, delay_us = 4, kept = 5, path = 6);
};

// A grant that holds capacity in the ledger.
struct Holding {
  GrantId id = 0;
  Revision generation = 0;  // of its chain when it was made
  SpecPtr spec;
  GrantPtr grant;
  Phase phase = Phase::installing;
  Micros start_us = 0;                  // its first release, once it is active
  Micros stop_us = 0;                   // when draining
  GrantId twin = 0;                     // the grant whose standby, second copy or fallback it is, if any
  std::optional<Displacement> repairs;  // if it was made for a displaced chain
  bool superseded = false;              // its chain is moving to grants that can be protected
  std::vector<PartIndex> avoidable;     // those of Grant::unavoidable that a change of the plant has given a way around
  // Its sources' order, in whatever phase: it releases nothing before the first, and nothing from the second on.
  Micros from_us = 0;
  Micros until_us = 0;        // 0 for no end
  bool is_held = false;       // it releases nothing, since the ledger has yet to name `from_us`
  bool is_candidate = false;  // its version belongs to a change that is not committed
  // Its sources have reported it. It is still `installing` while it has to pass its checklist before it may take
  // another grant's place.
  bool is_reported = false;
  // Of one with an end: its sources have surely heard of that end by then. Never until they have confirmed it.
  Micros stopped_us = 0;
  Checklist checklist;
  Purpose purpose = Purpose::none;  // of the migration that made it
  Flaw flaw = Flaw::none;
  bool yields_turn = false;  // see ledger/grants/turns.h
  // It serves the sinks that a failure has spared, beside a repair that can be taken back until then.
  Micros stays_until_us = 0;
  bool is_flagged = false;   // a repair that the final solve of its failure may take back (ledger/failures/hit.h)
  bool awaits_room = false;  // its segments need room that a sender may still be using (ledger/grants/freed_room.h)
  TAGS(id = 1, generation = 2, spec = 3, grant = 4, phase = 5, start_us = 6, stop_us = 7, twin = 8, repairs = 9,
       superseded = 10, avoidable = 11, is_held = 12, is_candidate = 13, is_reported = 14, stopped_us = 15,
       checklist = 16, from_us = 18, until_us = 19, purpose = 61, flaw = 70, yields_turn = 79, stays_until_us = 120,
       is_flagged = 121, awaits_room = 130);
};

// A sink on a hosted device is counted by the agent of its host. A repair or a drain may take it to another.
struct SinkHost {
  NodeIndex sink = 0;
  NodeIndex host = 0;
  bool operator==(const SinkHost&) const = default;

  TAGS(sink = 1, host = 2);
};

// A source or a sink of an attached chain, on a hosted device.
struct HostedEnd {
  NodeIndex device = 0;
  bool is_source = false;
  auto operator<=>(const HostedEnd&) const = default;

  TAGS(device = 1, is_source = 2);
};

// One host alone serves the end, from that instance until the next stint's (ledger/grants/stints.h).
struct Stint {
  HostedEnd end;
  NodeIndex host = 0;
  Micros from_us = 0;
  Micros after_us = 0;  // the host before has served its last instance by then, and this one begins later; or 0
  // For a source: if the host before has not heard of this stint, it gives each turn at most so long before the turn's
  // cycle starts. With 0 that may be a whole cycle.
  std::int32_t former_lead_us = 0;
  bool operator==(const Stint&) const = default;

  TAGS(end = 1, host = 2, from_us = 3, after_us = 4, former_lead_us = 5);
};

// What a sink expects: one frame released in each cycle from `from_us` on, on whichever grant of the generation.
struct Duty {
  Revision generation = 0;
  NodeIndex sink = 0;
  std::int32_t period_us = 0;
  std::int32_t deadline_us = 0;
  Micros from_us = 0;
  Rate rate;
  std::vector<Sink> sinks;            // of a graph, in the ledger; `sink` and `deadline_us` are then the first's
  std::optional<std::uint8_t> index;  // of a graph, in the duty of one of its sinks
  std::vector<SinkHost> hosts;        // of those of its sinks that are hosted
  bool operator==(const Duty&) const = default;

  TAGS(generation = 1, sink = 2, period_us = 3, deadline_us = 4, from_us = 5, rate = 6, sinks = 7, index = 8,
       hosts = 9);
};

// With no hosts.
Duty duty_of(const Spec& spec, Revision generation, Micros from_us);
// One for each sink.
absl::InlinedVector<Duty, 1> duties_of(const Duty& duty);
// The spec has the duty's sinks.
void set_deadlines(Duty& duty, const Spec& spec);

// How many of its cycles have ended by then, which is also the number of the cycle that contains that instant.
inline std::int64_t cycles_ended_by(const Duty& duty, Micros time) {
  return time <= duty.from_us ? 0 : Cycles(duty).between(duty.from_us, time);
}

// The time between two duties, after a change was aborted too late for its sources to be sure to hear of that. Nobody
// knows on which version they send meanwhile, or whether at all. So no cycle is due, and each frame that comes counts.
struct Interlude {
  Micros from_us = 0;
  Micros until_us = 0;
  Revision generation = 0;  // to which the chain goes back
  // Its sources have since confirmed that they go on with that version throughout, so each of its cycles is due.
  bool is_unbroken = false;
  bool operator==(const Interlude&) const = default;

  TAGS(from_us = 1, until_us = 2, generation = 3, is_unbroken = 4);
};

// A time of day that a client has named, and the plant time that it was turned into. Only the latter decides.
struct Instant {
  Micros plant_us = 0;
  Micros wall_us = 0;  // since 1970
  TAGS(plant_us = 1, wall_us = 2);
};

// One spec of a chain, with its grants and their health. A chain has one version, and one more for each open change
// that gives it a new spec. All of them are repaired, drained and protected by the same code.
struct Version {
  SpecPtr spec;
  State state = State::admitted;
  Revision generation = 0;      // the revision of the put that made it, which names it
  Revision spec_revision = 0;   // the revision at which it got this spec; an edit keeps the generation
  std::vector<Holding> grants;  // the best in front; then fallbacks, and those that drain

  // Its place in the chain's life. The first four are passed on to its grants.
  Micros from_us = 0;
  Micros until_us = 0;
  bool is_held = false;
  bool is_candidate = false;
  bool has_frames = true;     // the sources send on this version now, or would if it had a path
  bool has_run = false;       // it has been `running` since it got the frames
  bool has_no_place = false;  // its last try has failed, and it waits for free room instead of being revoked

  std::optional<RefusalPtr> trouble;         // why it is displaced or revoked
  std::optional<Displacement> displacement;  // while it is displaced, or has lost a sink by it
  std::optional<LinkIndex> degraded;         // a link on its path that is worse than it can bear, until it has left
  bool unheard = false;                      // no node of its path is heard, so nobody knows whether it runs
  // The nodes of its path whose agents are out of touch and may lack the grant: it has yet to start, or they have not
  // been heard since a backup was restored.
  std::vector<NodeIndex> awaited_agents;
  std::vector<NodeIndex> without;  // of a graph that runs on: the sources and sinks that it lacks now
  bool standby_missing = false;    // it asks for a standby and has no working one
  // Of a protected chain, by the grants and fallbacks that work and are ready.
  std::vector<PartIndex> exposed;   // the parts and zones whose loss would stop it now
  Micros gap_us = 0;                // the longest that the loss of any other part can cause
  bool protection_missing = false;  // it has less than it asks for
  // While protection is missing: the grants and fallbacks that last gave it all. No search is sure to find them again.
  // While it is displaced or revoked: the place that it has lost (ledger/failures/home.h).
  std::vector<GrantPtr> former_grants;
  std::vector<GrantPtr> home;  // see ledger/failures/home.h
  // Of an attached chain. Without either program no result flows, so it is admitted and not running.
  bool source_missing = false;
  bool sink_missing = false;
  bool is_failing = false;  // it would be running, but its sinks hear only failures, so it is admitted
  // Its sources and sinks that had yet to answer when it last had a grant. A repair's checklist goes on from there.
  Checklist unanswered_ends;

  [[nodiscard]] const std::string& id() const { return spec->id; }
  // Its grants carry frames, whether or not its programs make results of them.
  [[nodiscard]] bool is_releasing() const { return state == State::running || is_failing; }
  [[nodiscard]] bool over() const { return state == State::revoked || state == State::retired; }

  TAGS(spec = 1, state = 2, generation = 4, grants = 6, trouble = 8, standby_missing = 9, spec_revision = 10,
       displacement = 11, degraded = 12, unheard = 13, exposed = 14, gap_us = 15, protection_missing = 16,
       source_missing = 25, sink_missing = 26, former_grants = 40, home = 41, without = 60, from_us = 90, until_us = 91,
       is_held = 92, is_candidate = 93, has_frames = 94, has_run = 95, has_no_place = 96, awaited_agents = 97,
       is_failing = 150, unanswered_ends = 184);
};

// A change is named by the first revision that it made.
using ChangeId = Revision;

// ledger/changes/change.h has the transitions.
enum class ChangeState : std::uint8_t { preparing, armed, trial, committed, aborting, aborted };

std::string_view name_of(ChangeState state);

// What an open change does to one of its chains.
struct Candidate {
  enum Kind : std::uint8_t {
    put,           // `version` takes the frames at the instant, and becomes the committed one at the commit
    retire,        // the committed version stops at the instant, and is retired at the commit
    edit,          // the committed version has the new spec already, since its grants prove that too
    interruption,  // the new version is the committed one already, since it needed the old one's room
  };

  ChangeId change = 0;
  Kind kind = put;
  ChangeState state = ChangeState::preparing;  // of the change
  std::optional<Instant> at;                   // of a timed change
  bool is_alone = false;                       // the change names no other chain
  std::optional<Version> version;              // of a put
  std::optional<SpecPtr> previous;             // of an edit: the spec that an abort brings back
  // No program sees its frames and they share no slot with the old ones, so it releases as soon as it is ready.
  bool overlaps = false;
  Micros from_us = 0;               // this chain's instant, once the change is armed
  Micros switched_us = 0;           // the later one at which a source has switched, if it heard late
  bool awaits_new_sources = false;  // the old sources are told to stop only when the others have confirmed
  bool has_switched = false;        // the frames have passed from the committed version
  bool is_ready = false;            // as far as this chain goes, the change can be armed
  bool is_proven = false;           // or committed
  // Of a timed change: the interrupting change whose trial of the committed version it has cut short, or 0. That change
  // stays open, and has the chain again if this one is aborted.
  ChangeId overtaken = 0;

  TAGS(change = 1, kind = 2, state = 3, at = 4, is_alone = 5, version = 6, previous = 7, overlaps = 8, from_us = 9,
       switched_us = 10, awaits_new_sources = 11, has_switched = 12, is_ready = 13, is_proven = 14, overtaken = 15);
};

// All that a chain is and is about to be.
struct Versions {
  // Only a commit replaces it. It is `retired` for a chain that an open change adds. It also holds the draining grants
  // of the versions that have ended.
  Version committed;
  std::optional<Candidate> immediate;
  std::optional<Candidate> timed;  // at its instant it takes the place of the immediate one

  TAGS(committed = 1, immediate = 2, timed = 3);
};

// What a status says of its chain's timed change, as `next`.
struct Timed {
  Instant at;
  std::optional<SpecPtr> spec;  // nothing retires the chain
  Revision generation = 0;      // of the upcoming grants, which are those for that spec
  ChangeId change = 0;
  bool is_armed = false;
  TAGS(at = 1, spec = 2, generation = 3, is_armed = 7, change = 110);
};

// A put or a retire whose change has failed, so that its chain has gone back to the spec before it.
struct FailedChange {
  Revision spec_revision = 0;  // of that put
  RefusalPtr why;
  TAGS(spec_revision = 1, why = 2);
};

// The place of a chain whose room has been taken by the changeover that retires it (ledger/changes/old_room.h).
struct OldRoom {
  ChangeId change = 0;
  std::vector<GrantPtr> grants;  // that it gets back after an abort; they are not booked
  std::vector<GrantPtr> rest;    // booked in their place. They only hold room, and no chain could run on them.
  TAGS(change = 1, grants = 2, rest = 3);
};

// What belongs to a chain and not to one of its versions.
struct ChainRecord {
  Revision revision = 0;
  Micros changed_us = 0;     // the plant time of this revision
  Stamp changed;             // of this revision
  Stamp applied;             // of the last put or retire that changed it
  bool on_fallback = false;  // at this revision; only the history needs it
  std::optional<Duty> duty;  // of the version that has the frames, from when the chain first runs until it is over
  Micros duty_ended_us = 0;  // when the duty before that one stopped being due
  ChangeId last_change = 0;  // that has named it
  std::optional<std::shared_ptr<const FailedChange>> failed_change;  // until the next put
  bool is_successor = false;  // its client is going to retire other chains once it runs, and it has not run since

  Revision order = 0;  // the revision at which its sources last got another order (ledger/grants/orders.h)
  std::vector<NodeIndex> unconfirmed;  // the sources that have yet to confirm it; ascending
  std::vector<ChangeId> aborting;      // the changes that are `aborted` once they have

  std::optional<std::shared_ptr<const OldRoom>> old_room;  // until its committed version has a place again, or is over

  // The plant time at which it first had a stage with state since it was last retired, or 0. Its states are kept under
  // this number, so a new chain with the same id does not inherit them.
  Micros stateful_since_us = 0;
  // Since then, the newest grant that has brought a result and has passed all keepers of states. A keeper that has
  // never had that grant was replaced meanwhile, so the sink has heard later states than its own.
  GrantId served_grant = 0;
  std::vector<StateWitness> state_witnesses;  // since then, for the sinks that still keep states
  std::vector<StateClaim> state_claims;       // since then, the last for each sink
  // Of the specs that it has now, and then of the last few that it has had since then (ledger/grants/state_naming.h).
  std::vector<StateNames> state_names;
  // The committed spec worked when it last had the frames, so a spec on trial must leave states that fit it.
  bool spares_old_states = false;
  // Since then, the sinks for which it has run a stage on their own host, as release 0.5.0 allowed, and never with a
  // copy (model/state_copy.h). It may go back to such a spec.
  std::vector<NodeIndex> sinks_without_copy;

  std::vector<Stint> stints;           // by end, and then by time
  std::optional<Interlude> interlude;  // its last

  TAGS(revision = 3, changed_us = 5, duty = 7, changed = 30, applied = 31, failed_change = 51, on_fallback = 70,
       duty_ended_us = 100, last_change = 101, order = 102, unconfirmed = 103, aborting = 104, old_room = 106,
       is_successor = 110, stateful_since_us = 160, served_grant = 161, state_witnesses = 162, state_claims = 163,
       state_names = 164, spares_old_states = 165, sinks_without_copy = 166, stints = 170, interlude = 190);
};

// What a status has only while its chain is in an open change.
struct OpenChanges {
  std::optional<std::shared_ptr<const Versions>> versions;
  std::optional<std::shared_ptr<const Timed>> timed;
  std::optional<PartIndex> hindrance;  // a part that its timed change has yet to find a way around

  TAGS(timed = 18, hindrance = 19, versions = 105);
};

// A chain's status at one revision. Immutable once published, so any thread may read it.
//
// Outside a change it is the chain's one version. Inside one, ledger/draft.h sums the versions up for clients: the
// spec is the newest that is not set for later, the grants are those of all versions, and the state tells of the
// version that has the frames.
struct Chain : Version, ChainRecord, OpenChanges {
  [[nodiscard]] const Version& committed() const { return versions ? (*versions)->committed : *this; }
  // Null unless it is in an immediate change, or in a timed one whose instant has passed.
  [[nodiscard]] const Candidate* immediate() const {
    return versions && (*versions)->immediate ? &*(*versions)->immediate : nullptr;
  }
  // The committed version, and then those of its changes.
  [[nodiscard]] absl::InlinedVector<const Version*, 3> all_versions() const;
  // The version that has the frames, or else the committed one.
  [[nodiscard]] const Version& leading() const;
  // The open change that its status names, or 0.
  [[nodiscard]] ChangeId change_id() const;

  [[nodiscard]] const Timed& next() const { return **timed; }
  [[nodiscard]] bool is_upcoming(const Holding& holding) const {
    return timed && next().spec && holding.generation == next().generation;
  }
  // Its only spec is that of its timed change. It stays `admitted` until then.
  [[nodiscard]] bool is_waiting() const { return timed && next().spec && next().generation == generation; }

  TAGS_OF_BASES(Version, ChainRecord, OpenChanges);
};

// What the status of a chain that `is_failing` says.
inline constexpr std::string_view kFailingReason = "failing";
inline constexpr std::string_view kFailingMessage =
    "its source or a stage fails frame after frame, so no sink gets a result";

using ChainPtr = std::shared_ptr<const Chain>;

std::vector<GrantPtr> grants_of(const Version& version);
// The entries that have had no good answer on the grants which the version keeps, and for which a trial waits.
Checks untested_of(const Version& version);
// The same with those for which it does not (Checklist::excused).
Checks unanswered_of(const Version& version);
// Those by name, each once: the programs, or if all of those have answered, the sinks that have heard nothing.
std::vector<std::string> untested_names(const Version& version, const Plant& plant);
// Its sources that have yet to confirm their order, and its versions' awaited agents. Ascending.
std::vector<NodeIndex> unconfirmed_of(const Chain& chain);
bool is_attached_duty(const Chain& chain);
// Its last one, if that grant can have frames in it.
std::optional<Interlude> interlude_of(const Chain& chain, const Holding& holding);
// Its timed change is armed, and every upcoming grant is installed and loaded, on a path that it can stay on.
bool is_ready_to_switch(const Chain& chain);

}  // namespace hollowmere
