#pragma once

// Everything that can change the ledger. These are sent to the leader, which logs their effects (ledger/effects.h).

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/tags.h"
#include "ledger/access.h"
#include "ledger/failures/bad_way.h"
#include "ledger/failures/below_promise.h"
#include "model/attached.h"
#include "model/chain.h"
#include "model/health.h"
#include "model/plant_edit.h"

namespace hollowmere::ledger {

struct Put {
  SpecPtr spec;
  std::optional<Revision> if_match;  // the chain's revision; 0 if it must not exist
  bool interrupt = false;            // may reuse the chain's own budget
  // The planner's answer. Nothing is set if the chain already had this spec.
  std::vector<GrantPtr> grants;
  std::optional<RefusalPtr> refusal;
  // The chain's present grants, if they prove the new spec as well. Then `grants` holds at most a standby for the
  // first.
  std::vector<GrantId> keeps;
  // Grants that the client sent along, such as those of an export. Nobody has proven them.
  Unstored<std::vector<GrantPtr>> suggested;
  std::optional<SpecPtr> if_spec;  // the spec that the chain must have, whatever has become of its grants
  bool is_successor = false;       // see ChainRecord::is_successor
  Revision seen_generation = 0;    // of the chain's status when it was planned
  // If it finds no place and its chain is not in force, the chain is left `revoked`, and so waits to be readmitted.
  bool may_wait = false;
  bool saw_it_displaced = false;  // so the planner has not tried to keep the chain's grants

  TAGS(spec = 1, if_match = 2, interrupt = 3, grants = 4, refusal = 5, keeps = 6, if_spec = 7, seen_generation = 9,
       may_wait = 10, saw_it_displaced = 184, is_successor = 111);
};

struct Retire {
  std::string id;
  std::optional<Revision> if_match;
  std::optional<SpecPtr> if_spec;
  TAGS(id = 1, if_match = 2, if_spec = 3);
};

using Step = std::variant<Put, Retire>;

const std::string& id_of(const Step& step);

// Gives a running chain other grants for the same spec. The old ones run until the new ones do.
struct Move {
  std::string id;
  Revision revision = 0;  // of the status that it was planned for
  std::vector<GrantPtr> grants;
  std::uint32_t wave = 0;                // it needs the room that the earlier waves leave, and only wave 0 begins
  Purpose purpose = Purpose::rebalance;  // unless it makes room for the steps of its Decide
  bool is_upcoming = false;              // it is for the spec of the chain's timed change, and not for the present one
  TAGS(id = 1, revision = 2, grants = 3, wave = 4, purpose = 5, is_upcoming = 6);
};

// What a request needs of a chain that it may not name in a step, such as the successor of one that it prunes.
struct ChainCondition {
  enum Need : std::uint8_t {
    nothing,
    in_force,  // it is not over, and no open change is retiring it
    tried,     // it also runs, outside any open change, and none of its programs is untested
  };

  std::string id;
  Need need = nothing;
  std::optional<Revision> since;  // no change has named it or given it another spec after this revision
  TAGS(id = 1, need = 2, since = 3);
};

// A client's request: one step, or an atomic changeover. All of it takes effect, or none.
// An id is named at most once, or by a retire and then a put.
struct Decide {
  std::vector<Step> steps;
  bool changeover = false;             // its puts may reuse what its retires free
  std::optional<Revision> if_ledger;   // the ledger's revision
  std::uint64_t plant_version = 0;     // that the plans were made for
  std::optional<std::uint64_t> basis;  // a refusal stands only if Tables::openings still has this value
  GrantId seen_below = 0;  // with a basis: a move stands only if the planner saw the grants that it replaces
  // With steps, these make room for its puts: all are made or none, the puts are nominated, and nothing is decided yet.
  // Without steps, each is made if it still can be, and the outcome has the status of each one that was.
  std::vector<Move> moves;
  std::optional<Instant> at;  // the steps are reserved now, and take effect then
  std::vector<ChainCondition> if_chains;
  TAGS(steps = 1, changeover = 2, if_ledger = 3, plant_version = 4, basis = 5, moves = 6, seen_below = 7, at = 18,
       if_chains = 40);
};

// Null if the planner has refused none of its puts.
const Put* first_refused(const Decide& decide);
// Whether it brings new grants.
bool takes_room(const Decide& decide);

// Room that chains are being moved out of, and that no other request may take meanwhile. Its grants are not booked.
// It ends with the next decision on one of its ids.
struct Nomination {
  std::vector<Put> puts;
  std::vector<std::string> moved;
  Micros until_us = 0;      // in case its controller has died
  std::vector<Move> later;  // the waves that have not begun; their grants are nominated too
  TAGS(puts = 1, moved = 2, until_us = 3, later = 4);
};

using NominationPtr = std::shared_ptr<const Nomination>;

// Aborts one change, or all that are set for one time. With both, that change must be set for that time.
struct Cancel {
  std::optional<Micros> wall_us;
  std::optional<ChangeId> change;
  TAGS(wall_us = 1, change = 110);
};

// An operator ends a trial in its favour.
struct Commit {
  ChangeId change = 0;
  TAGS(change = 1);
};

// The grant's path is ready, and its sources are releasing on it, or will as soon as their order allows.
struct Started {
  std::string id;
  GrantId grant = 0;
  Micros first_release_us = 0;
  TAGS(id = 1, grant = 2, first_release_us = 3);
};

// Some sources of a chain keep to their order.
struct Confirm {
  std::string id;
  Revision order = 0;
  std::vector<NodeIndex> sources;
  Micros switched_us = 0;        // where they begin the immediate candidate, if that is later than the ledger has named
  Micros unbroken_until_us = 0;  // the end of the chain's interlude, if they have not paused in it
  TAGS(id = 1, order = 2, sources = 3, switched_us = 4, unbroken_until_us = 5);
};

// These senders mark no frame any more in the room that was freed by that revision (ledger/grants/freed_room.h).
struct Vacated {
  struct Sender {
    NodeIndex node = 0;
    Revision revision = 0;
    TAGS(node = 1, revision = 2);
  };

  std::vector<Sender> senders;  // ascending
  TAGS(senders = 1);
};

// An agent's finding on one entry of a grant's checklist.
struct Checked {
  std::string id;
  GrantId grant = 0;
  Check check;
  Finding finding = Finding::passed;
  std::string cause;  // of a failure, for the client
  TAGS(id = 1, grant = 2, check = 3, finding = 4, cause = 5);
};

// Plant time has stood still, so the changes that are set for that wall time come at an earlier plant time.
struct Retime {
  Instant at;
  TAGS(at = 1);
};

struct SetHealth {
  struct Verdict {
    PartIndex part = 0;
    Condition condition = Condition::healthy;
    Micros since_us = 0;
    TAGS(part = 1, condition = 2, since_us = 3);
  };
  std::vector<Verdict> verdicts;
  std::vector<AttachedProgram> programs;
  std::vector<Suspect> suspects;
  std::vector<BadWay> ways;  // a healthy one is bad no more
  TAGS(verdicts = 1, programs = 2, suspects = 3, ways = 4);
};

struct SetMode {
  std::vector<PartIndex> parts;
  Mode mode = Mode::open;
  TAGS(parts = 1, mode = 2);
};

// One round of repairs. Each item takes effect whole or not at all, and only if its chain still needs it.
struct Repair {
  // Flagged repairs of another chain (ledger/failures/hit.h).
  struct Loser {
    std::string id;
    std::vector<GrantId> repairs;
    TAGS(id = 1, repairs = 2);
  };
  struct Item {
    std::string id;
    Revision spec_revision = 0;
    std::vector<GrantPtr> grants;
    GrantId twin = 0;               // if they are a standby, a second copy or fallbacks for that grant
    std::vector<GrantId> replaces;  // the chain's own grants that it gives up for the new ones
    std::vector<Loser> preempts;    // they give way if the new ones do not fit beside them
    // Instead of grants. For a chain that is revoked already, it is a fuller account of the reason.
    std::optional<RefusalPtr> revocation;
    bool promotes = false;            // failing the grants, the fallback that carries the chain becomes its grant
    Revision generation = 0;          // Need::generation, as it was planned
    std::optional<GrantPtr> remnant;  // what is left of a torn graph's grant
    bool is_loser = false;            // it counts only if an earlier item has taken this chain's repair
    TAGS(id = 1, spec_revision = 2, grants = 3, twin = 4, replaces = 5, preempts = 6, revocation = 7, promotes = 8,
         generation = 18, remnant = 120, is_loser = 121);
  };
  std::vector<Item> items;
  std::uint64_t plant_version = 0;
  std::uint64_t basis = 0;  // a revocation stands only if Tables::reliefs still has this value
  TAGS(items = 1, plant_version = 2, basis = 3);
};

struct SetPlant {
  // A grant's new Holding::avoidable and Flaw::too_close.
  struct WaysAround {
    std::string id;
    std::vector<PartIndex> parts;
    GrantId grant = 0;
    bool is_too_close = false;
    TAGS(id = 1, parts = 2, grant = 3, is_too_close = 4);
  };
  PlantEditPtr edit;
  std::uint64_t plant_version = 0;  // of the present one
  GrantId proven_below = 0;         // earlier grants have been proven against the new layout
  std::vector<WaysAround> ways_around;
  Revision proven_at = 0;      // so have the specs of this revision, since an edit gives an old grant a new one
  Revision ways_at = 0;        // the ledger works out the ways of the chains that have changed since
  bool may_interrupt = false;  // simulated chains whose devices pass to another agent
  TAGS(edit = 7, plant_version = 2, proven_below = 3, ways_around = 4, proven_at = 5, ways_at = 6, may_interrupt = 20);
};

// Where an agent receives frames, and what they cost it.
struct Register {
  std::vector<NodeIndex> nodes;
  std::string address;
  ShortKey key = 0;          // of its certificate, if it has one
  bool is_only_key = false;  // for the nodes that have this address already
  std::optional<Machine> machine;
  TAGS(nodes = 1, address = 2, key = 3, is_only_key = 4, machine = 50);
};

// A refusal that was worked out on a view of the ledger. It is logged so that it becomes its key's first decision.
struct Refuse {
  RefusalPtr refusal;
  TAGS(refusal = 1);
};

// Every controller has said that it supports this feature version.
struct RaiseFeatures {
  std::uint32_t version = 0;
  TAGS(version = 1);
};

struct CreateToken {
  Token token;
  TAGS(token = 1);
};

struct RevokeToken {
  std::string name;
  TAGS(name = 1);
};

struct RevokeKey {
  RevokedKey key;
  TAGS(key = 1);
};

// What the sinks saw, for people to read: the gaps of outages that are over, and who has missed too many cycles.
struct NoteGaps {
  struct Gap {
    std::string id;
    Revision began = 0;
    Micros gap_us = 0;
    std::vector<PartIndex> sink;  // of a graph: the one whose gap was the longest
    TAGS(id = 1, began = 2, gap_us = 3, sink = 4);
  };
  std::vector<Gap> gaps;
  std::vector<BelowPromise::Entry> below_promise;
  TAGS(gaps = 1, below_promise = 60);
};

// The past has come to take too much memory (ledger/store/forgetting.h). Each number says how many of the newest items
// stay.
struct Forget {
  std::uint64_t retired = 0;
  std::uint64_t results = 0;  // of keys. The keys themselves all stay.
  std::uint64_t changeover_statuses = 0;
  std::vector<std::uint64_t> history;  // by topic
  std::uint64_t last_statuses = 0;
  TAGS(retired = 1, results = 2, changeover_statuses = 3, history = 4, last_statuses = 5);
};

// A sink's agent takes over the keeping of the chain's states. It changes nothing if another has come between.
struct ClaimStates {
  std::string id;
  StateClaim claim;
  std::int64_t replaced = 0;  // the number of the sink's last claim
  TAGS(id = 1, claim = 2, replaced = 3);
};

// An Idempotency-Key and the request that it came with, both hashed.
struct Claim {
  std::uint64_t key_high = 0;
  std::uint64_t key_low = 0;
  std::uint64_t request = 0;
  bool operator==(const Claim&) const = default;
  TAGS(key_high = 1, key_low = 2, request = 3);
};

Claim make_claim(std::string_view key, std::string_view request);

struct Command {
  std::variant<Decide, Started, SetHealth, SetMode, Repair, SetPlant, Register, Refuse, RaiseFeatures, CreateToken,
               RevokeToken, RevokeKey, NoteGaps, Cancel, Checked, Retime, Forget, Confirm, Commit, Vacated, ClaimStates>
      action;
  std::optional<Claim> claim;
  std::optional<AuthorPtr> author;  // if a client asked for it
  std::uint64_t token = 0;          // Token::key of the author, if that is a named token
  Unstored<std::string> encoded;    // all of the above, if another thread has spared the proposer that work
  Unstored<bool> gives_way;         // the leader is behind while chains may be out, so this is sent back undecided
  TAGS(action = 1, claim = 2, author = 3, token = 9);
};

// The parts of the plant whose health, mode or programs the command sets.
std::vector<PartIndex> parts_changed_by(const Command& command, const Plant& plant);

struct Outcome {
  static constexpr std::uint32_t kNoStep = UINT32_MAX;

  bool again = false;  // it lost a race: nothing is decided, and it may be planned again
  Revision revision = 0;
  std::optional<RefusalPtr> refusal;
  std::uint32_t refused_step = 0;
  std::vector<ChainPtr> statuses;  // one for each step of a Decide that took effect
  Unstored<bool> repeated;         // its key had been decided before
  bool waits = false;              // with `again`: it competes for room with a displaced chain, which comes first
  Unstored<bool> nominated;        // with `again`: its moves have begun
  // The change that a Decide has made, or has found made already. For a Cancel or a Commit, those that it names.
  std::vector<ChangeId> changes;
  TAGS(again = 1, revision = 2, refusal = 3, refused_step = 4, statuses = 5, waits = 6, changes = 7);
};

}  // namespace hollowmere::ledger
