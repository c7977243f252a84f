#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "converter/frozen/base/tags.h"
#include "converter/frozen/model/grant.h"
#include "converter/frozen/model/refusal.h"
#include "converter/frozen/model/spec.h"
#include "converter/frozen/model/stamp.h"

namespace frozen {

using Revision = std::uint64_t;
using GrantId = std::uint64_t;  // ascends, and is never used twice

enum class State : std::uint8_t { admitted, running, displaced, revoked, retired };

enum class Phase : std::uint8_t {
  installing,  // the source starts by itself once every hop is ready, and then says so
  active,      // the source is releasing
  draining,    // the source releases nothing from `stop_us` on
};

// How far the grants of a new spec have come in taking their source over from the old ones (ledger/handover.h).
enum class Tenure : std::uint8_t {
  own,       // there is nothing to take over, or no longer
  in_line,   // in whatever phase, it releases nothing until the ledger has named the instant
  on_trial,  // it releases from `from_us` on, and the source says when results flow
};

// Why a grant has to be replaced though its path works.
enum class Flaw : std::uint8_t {
  none,
  too_close,  // it is a standby that shares a part with its twin, and need not
  unfit,      // an earlier release took it, though it proves nothing or does not fit (ledger/mending.cpp)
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

// The failure that took a chain's path.
struct Displacement {
  PartIndex cause = 0;
  Micros since_us = 0;                // when that part fell silent
  std::optional<ProgramKey> program;  // if it was only this program on that node
  Micros delay_us = 0;                // by which the ledger learned of it later than a working one would have
  // The parts of the lost path that carried the chain though they took no new grants. Its repair may stay on them.
  std::vector<PartIndex> kept;

  // Its two seconds run only while controllers work.
  [[nodiscard]] Micros began_us() const { return since_us + delay_us; }
  bool operator==(const Displacement& other) const {
    return cause == other.cause && since_us == other.since_us && program == other.program && kept == other.kept;
  }

  FROZEN_TAGS(cause = 1, since_us = 2, program = 3, delay_us = 4, kept = 5);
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
  // For a change of spec, in whatever phase: it releases nothing before the first, and nothing from the second on.
  Micros from_us = 0;
  Micros until_us = 0;  // 0 for no end
  Tenure tenure = Tenure::own;
  bool overbooks = false;           // it is to be replaced, see ledger/overlaps.h
  Purpose purpose = Purpose::none;  // of the move that made it
  Flaw flaw = Flaw::none;
  bool yields_turn = false;  // see ledger/turns.h
  // It serves the sinks that a failure has spared, beside a repair that can be taken back until then.
  Micros stays_until_us = 0;
  // On trial: the sources and sinks of the spec that it can go back to, if that holds no grant.
  std::vector<NodeIndex> former_ends;
  FROZEN_TAGS(id = 1, generation = 2, spec = 3, grant = 4, phase = 5, start_us = 6, stop_us = 7, twin = 8, repairs = 9,
              superseded = 10, avoidable = 11, from_us = 18, until_us = 19, tenure = 50, overbooks = 60, purpose = 61,
              flaw = 70, yields_turn = 79, stays_until_us = 120, former_ends = 121);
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
  bool operator==(const Duty&) const = default;

  FROZEN_TAGS(generation = 1, sink = 2, period_us = 3, deadline_us = 4, from_us = 5, rate = 6, sinks = 7, index = 8);
};

// One for each sink.
absl::InlinedVector<Duty, 1> duties_of(const Duty& duty);
// The spec has the duty's sinks.
void set_deadlines(Duty& duty, const Spec& spec);

// A time of day that a client has named, and the plant time that it was turned into. Only the latter decides.
struct Instant {
  Micros plant_us = 0;
  Micros wall_us = 0;  // since 1970
  FROZEN_TAGS(plant_us = 1, wall_us = 2);
};

// A put or a retire that takes effect at an instant (ledger/timed.h).
struct Timed {
  Instant at;
  std::optional<SpecPtr> spec;  // nothing retires the chain
  Revision generation = 0;      // of the upcoming grants, which are those for that spec
  std::optional<AuthorPtr> author;
  std::optional<SpecPtr> revoked;  // of a chain that is waiting: the spec that it lost, and is left with by a cancel
  bool is_aligned = false;         // to the present spec's cycles, as from kRelease030
  Revision changeover = 0;         // the same for all the changes of one request, as from kRelease040
  FROZEN_TAGS(at = 1, spec = 2, generation = 3, author = 4, revoked = 5, is_aligned = 6, changeover = 110);
};

// A put that was admitted and gave no good result, so that its chain has gone back to the spec before it.
struct FailedChange {
  Revision spec_revision = 0;  // of that put
  RefusalPtr why;
  FROZEN_TAGS(spec_revision = 1, why = 2);
};

// A chain's status at one revision. Immutable once published, so any thread may read it.
struct Chain {
  SpecPtr spec;
  State state = State::admitted;
  Revision revision = 0;
  Revision generation = 0;                                // the revision of the last put that needed new grants
  Micros changed_us = 0;                                  // the plant time of this revision
  std::vector<Holding> grants;                            // the best in front; then fallbacks, and those that drain
  std::optional<Duty> duty;                               // from when it first runs until it is over
  std::optional<std::shared_ptr<const Refusal>> trouble;  // why it is displaced or revoked
  bool standby_missing = false;                           // it asks for a standby and has no working one
  Revision spec_revision = 0;                             // the revision at which this spec was admitted
  std::optional<Displacement> displacement;               // while it is displaced, or has lost a sink by it
  std::optional<LinkIndex> degraded;  // a link on its path that is worse than it can bear, until it has left
  bool unheard = false;               // no node of its path is heard, so nobody knows whether it runs
  // Of a protected chain, by the grants and fallbacks that work and are ready.
  std::vector<PartIndex> exposed;   // whose loss would stop it now
  Micros gap_us = 0;                // the longest that the loss of any other part can cause
  bool protection_missing = false;  // it has less than it asks for
  // Meanwhile, the grants and fallbacks with which it last had all of it. No search is sure to find them again.
  std::vector<GrantPtr> former_grants;
  std::vector<GrantPtr> home;  // see ledger/home.h
  // Of an attached chain. Without either program no result flows, so it is admitted and not running.
  bool source_missing = false;
  bool sink_missing = false;

  Stamp changed;             // of this revision
  Stamp applied;             // of the last put or retire that changed it
  bool on_fallback = false;  // at this revision; only the history needs it

  std::optional<std::shared_ptr<const Timed>> timed;
  std::optional<PartIndex> hindrance;  // a part that its timed change has yet to find a way around
  Micros hindered_us = 0;              // since when it has had some such part
  Micros due_us = 0;                   // if its spec took over at one instant: from when its cycles are due
  // While its spec is taking over from another: the instant, or 0 until the new grants are ready.
  std::optional<Micros> handover_us;
  bool awaits_source = false;  // meanwhile: the new source has yet to say that it has heard, so the old ones go on
  std::optional<std::shared_ptr<const FailedChange>> failed_change;  // until the next put
  std::vector<NodeIndex> without;  // of a graph that runs on: the sources and sinks that it lacks now
  // Until its spec has taken over: the one of its duty, which is repaired like any other and can have the chain back.
  std::optional<SpecPtr> earlier;
  // Instead, once that spec has lacked both a program and its path. It holds no room, and can have the chain back too.
  std::optional<SpecPtr> dormant;
  bool is_successor = false;  // its client is going to retire other chains once it runs, and it has not run since

  [[nodiscard]] const Timed& next() const { return **timed; }
  [[nodiscard]] bool is_upcoming(const Holding& holding) const {
    return timed && next().spec && holding.generation == next().generation;
  }
  [[nodiscard]] bool is_earlier(Revision of_grants) const { return earlier && of_grants == duty->generation; }
  // Its only spec is that of its timed change. It stays `admitted` until then.
  [[nodiscard]] bool is_waiting() const { return timed && next().spec && next().generation == generation; }
  [[nodiscard]] const std::string& id() const { return spec->id; }
  [[nodiscard]] bool over() const { return state == State::revoked || state == State::retired; }

  FROZEN_TAGS(spec = 1, state = 2, revision = 3, generation = 4, changed_us = 5, grants = 6, duty = 7, trouble = 8,
              standby_missing = 9, spec_revision = 10, displacement = 11, degraded = 12, unheard = 13, exposed = 14,
              gap_us = 15, protection_missing = 16, timed = 18, hindrance = 19, due_us = 20, source_missing = 25,
              sink_missing = 26, changed = 30, applied = 31, former_grants = 40, home = 41, handover_us = 50,
              failed_change = 51, awaits_source = 52, without = 60, on_fallback = 70, earlier = 81, is_successor = 110,
              dormant = 120, hindered_us = 121);
};

using ChainPtr = std::shared_ptr<const Chain>;

std::vector<GrantPtr> grants_of(const Chain& chain);

}  // namespace frozen
