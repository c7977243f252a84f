#pragma once

// Everything that can change the ledger. These are stored in the log; docs/internals/storage.md has the rules.

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "converter/frozen/base/tags.h"
#include "converter/frozen/ledger/access.h"
#include "converter/frozen/ledger/below_promise.h"
#include "converter/frozen/model/attached.h"
#include "converter/frozen/model/chain.h"
#include "converter/frozen/model/health.h"

namespace frozen::ledger {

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
  // It was planned before the chain's timed change. After that it may be only an edit, which keeps the grants.
  bool saw_timed = false;
  std::optional<RefusalPtr> why_undone;  // in an undo: it becomes the chain's failed change
  bool is_successor = false;             // see Chain::is_successor

  FROZEN_TAGS(spec = 1, if_match = 2, interrupt = 3, grants = 4, refusal = 5, keeps = 6, if_spec = 7, saw_timed = 8,
              why_undone = 110, is_successor = 111);
};

struct Retire {
  std::string id;
  std::optional<Revision> if_match;
  std::optional<SpecPtr> if_spec;
  std::optional<RefusalPtr> why_undone;
  FROZEN_TAGS(id = 1, if_match = 2, if_spec = 3, why_undone = 110);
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
  FROZEN_TAGS(id = 1, revision = 2, grants = 3, wave = 4, purpose = 5);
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
  Revision undoes = 0;        // the changeover that it takes back (ledger/way_back.h)
  FROZEN_TAGS(steps = 1, changeover = 2, if_ledger = 3, plant_version = 4, basis = 5, moves = 6, seen_below = 7,
              at = 18, undoes = 110);
};

// Null if the planner has refused none of its puts.
const Put* first_refused(const Decide& decide);

// Room that chains are being moved out of, and that no other request may take meanwhile. Its grants are not booked.
// It ends with the next decision on one of its ids.
struct Nomination {
  std::vector<Put> puts;
  std::vector<std::string> moved;
  Micros until_us = 0;      // in case its controller has died
  std::vector<Move> later;  // the waves that have not begun; their grants are nominated too
  FROZEN_TAGS(puts = 1, moved = 2, until_us = 3, later = 4);
};

using NominationPtr = std::shared_ptr<const Nomination>;

// Takes back the changes that are set for that time.
struct Cancel {
  Micros wall_us = 0;
  std::optional<Revision> changeover;  // only those with this Timed::changeover
  FROZEN_TAGS(wall_us = 1, changeover = 110);

  [[nodiscard]] bool names(const Timed& timed) const {
    return timed.at.wall_us == wall_us && changeover.value_or(timed.changeover) == timed.changeover;
  }
};

// A source is releasing on a grant, or will as soon as the grant allows it.
struct Started {
  std::string id;
  GrantId grant = 0;
  Micros first_release_us = 0;
  std::optional<Micros> switched_us;  // of a grant on trial, whose results flow: where the old ones have stopped
  bool has_only_heard = false;        // of the trial, and will switch then
  FROZEN_TAGS(id = 1, grant = 2, first_release_us = 3, switched_us = 4, has_only_heard = 5);
};

// A sink has had no good result of a grant on trial.
struct FailTrial {
  std::string id;
  GrantId grant = 0;
  std::string cause;
  FROZEN_TAGS(id = 1, grant = 2, cause = 3);
};

// Plant time has stood still, so the changes that are set for that wall time come at an earlier plant time.
struct Retime {
  Instant at;
  FROZEN_TAGS(at = 1);
};

struct SetHealth {
  struct Verdict {
    PartIndex part = 0;
    Condition condition = Condition::healthy;
    Micros since_us = 0;
    FROZEN_TAGS(part = 1, condition = 2, since_us = 3);
  };
  std::vector<Verdict> verdicts;
  std::vector<AttachedProgram> programs;
  FROZEN_TAGS(verdicts = 1, programs = 2);
};

struct SetMode {
  std::vector<PartIndex> parts;
  Mode mode = Mode::open;
  FROZEN_TAGS(parts = 1, mode = 2);
};

// One round of repairs. Each item takes effect whole or not at all, and only if its chain still needs it.
struct Repair {
  // Another chain's provisional grant.
  struct Victim {
    std::string id;
    GrantId grant = 0;
    FROZEN_TAGS(id = 1, grant = 2);
  };
  struct Item {
    std::string id;
    Revision spec_revision = 0;
    std::vector<GrantPtr> grants;
    GrantId twin = 0;               // if they are a standby, a second copy or fallbacks for that grant
    std::vector<GrantId> replaces;  // the chain's own grants that it gives up for the new ones
    std::vector<Victim> preempts;   // they give way if the new ones do not fit beside them
    // Instead of grants. For a chain that is revoked already, it is a fuller account of the reason.
    std::optional<RefusalPtr> revocation;
    bool promotes = false;            // failing the grants, the fallback that carries the chain becomes its grant
    Revision generation = 0;          // Need::generation, as it was planned
    bool gives_up = false;            // it must leave its grants, and there is no place beside them
    std::optional<GrantPtr> remnant;  // what is left of a torn graph's grant
    FROZEN_TAGS(id = 1, spec_revision = 2, grants = 3, twin = 4, replaces = 5, preempts = 6, revocation = 7,
                promotes = 8, generation = 18, gives_up = 70, remnant = 120);
  };
  std::vector<Item> items;
  std::uint64_t plant_version = 0;
  std::uint64_t basis = 0;  // a revocation stands only if Tables::reliefs still has this value
  FROZEN_TAGS(items = 1, plant_version = 2, basis = 3);
};

struct SetPlant {
  // A grant's new Holding::avoidable and Flaw::too_close. Below feature version 3, the parts are for all of the
  // chain's.
  struct WaysAround {
    std::string id;
    std::vector<PartIndex> parts;
    GrantId grant = 0;
    bool is_too_close = false;
    FROZEN_TAGS(id = 1, parts = 2, grant = 3, is_too_close = 4);
  };
  std::shared_ptr<const Layout> layout;  // keeps the indices of the present one
  std::uint64_t plant_version = 0;       // of the present one
  GrantId proven_below = 0;              // earlier grants have been proven against the new layout
  std::vector<WaysAround> ways_around;
  Revision proven_at = 0;  // so have the specs of this revision, since an edit gives an old grant a new one
  Revision ways_at = 0;    // the ledger works out the ways of the chains that have changed since
  FROZEN_TAGS(layout = 1, plant_version = 2, proven_below = 3, ways_around = 4, proven_at = 5, ways_at = 6);
};

// Where an agent receives frames.
struct Register {
  std::vector<NodeIndex> nodes;
  std::string address;
  ShortKey key = 0;          // of its certificate, if it has one
  bool is_only_key = false;  // for the nodes that have this address already
  FROZEN_TAGS(nodes = 1, address = 2, key = 3, is_only_key = 4);
};

// A refusal that was worked out on a view of the ledger. It is logged so that it becomes its key's first decision.
struct Refuse {
  RefusalPtr refusal;
  Revision undoes = 0;    // the changeover that cannot be taken back, and so stands
  std::string sequel_of;  // or else the chain whose next sequel is given up
  FROZEN_TAGS(refusal = 1, undoes = 110, sequel_of = 111);
};

// Every controller has said that it supports this feature version.
struct RaiseFeatures {
  std::uint32_t version = 0;
  FROZEN_TAGS(version = 1);
};

struct CreateToken {
  Token token;
  FROZEN_TAGS(token = 1);
};

struct RevokeToken {
  std::string name;
  FROZEN_TAGS(name = 1);
};

struct RevokeKey {
  RevokedKey key;
  FROZEN_TAGS(key = 1);
};

// What the sinks saw, for people to read: the gaps of outages that are over, and who has missed too many cycles.
struct NoteGaps {
  struct Gap {
    std::string id;
    Revision began = 0;
    Micros gap_us = 0;
    std::vector<PartIndex> sink;  // of a graph: the one whose gap was the longest
    FROZEN_TAGS(id = 1, began = 2, gap_us = 3, sink = 4);
  };
  std::vector<Gap> gaps;
  std::vector<BelowPromise::Entry> below_promise;
  FROZEN_TAGS(gaps = 1, below_promise = 60);
};

// The past has come to take too much memory (ledger/forgetting.h). Each number says how many of the newest items stay.
struct Forget {
  std::uint64_t retired = 0;
  std::uint64_t results = 0;  // of keys. The keys themselves all stay.
  std::uint64_t changeover_statuses = 0;
  std::vector<std::uint64_t> history;  // by topic
  FROZEN_TAGS(retired = 1, results = 2, changeover_statuses = 3, history = 4);
};

// An Idempotency-Key and the request that it came with, both hashed.
struct Claim {
  std::uint64_t key_high = 0;
  std::uint64_t key_low = 0;
  std::uint64_t request = 0;
  bool operator==(const Claim&) const = default;
  FROZEN_TAGS(key_high = 1, key_low = 2, request = 3);
};

struct Command {
  std::variant<Decide, Started, SetHealth, SetMode, Repair, SetPlant, Register, Refuse, RaiseFeatures, CreateToken,
               RevokeToken, RevokeKey, NoteGaps, Cancel, FailTrial, Retime, Forget>
      action;
  std::optional<Claim> claim;
  std::optional<AuthorPtr> author;  // if a client asked for it
  std::uint64_t token = 0;          // Token::key of the author, if that is a named token
  Unstored<std::string> encoded;    // all of the above, if another thread has spared the proposer that work
  FROZEN_TAGS(action = 1, claim = 2, author = 3, token = 9);
};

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
  FROZEN_TAGS(again = 1, revision = 2, refusal = 3, refused_step = 4, statuses = 5, waits = 6);
};

}  // namespace frozen::ledger
