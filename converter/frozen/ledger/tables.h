#pragma once

#include <absl/functional/function_ref.h>
#include <algorithm>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "converter/frozen/base/queue.h"
#include "converter/frozen/base/tags.h"
#include "converter/frozen/ledger/archive.h"
#include "converter/frozen/ledger/below_promise.h"
#include "converter/frozen/ledger/command.h"
#include "converter/frozen/ledger/features.h"
#include "converter/frozen/ledger/history.h"
#include "converter/frozen/ledger/way_back.h"

namespace frozen::ledger {

// One key can stand for thousands of statuses, and every snapshot repeats them. So they are forgotten sooner than the
// key, which then only keeps the changeover from being made twice.
struct KeptChangeover {
  std::size_t position = 0;  // of its key
  std::size_t first = 0;     // the position of its first status in `changeover_statuses`
  std::size_t count = 0;
  std::shared_ptr<const Outcome> outcome;  // without the statuses
};

// For a sink that was out of touch or dead, and whose cycles must still be counted. It decides nothing.
struct EndedDuty {
  std::string chain;
  Duty duty;
  Micros until_us = 0;
  Micros logged_us = 0;
  FROZEN_TAGS(chain = 1, duty = 2, until_us = 3, logged_us = 4);
};

// All of the ledger's state. Whatever else a Ledger holds is an index over this.
struct Tables {
  std::uint64_t epoch = 0;
  Revision revision = 0;
  Micros time_us = 0;  // the latest plant time in the log
  GrantId next_grant = 1;
  std::uint64_t plant_version = 1;
  std::uint64_t openings = 0;  // counts the changes after which a refused chain might fit
  PlantPtr plant;
  Queue<ChainPtr> chains;                  // all but the retired ones that hold nothing; in no order, with null gaps
  Archive<std::string, ChainPtr> retired;  // oldest first, with their ids; the id is empty once it is in use again
  Archive<Claim, Outcome> decisions;       // oldest first
  Queue<Health> health;                    // by part
  Queue<std::string> addresses;            // by node, for the nodes that agents named

  std::size_t closed_parts = 0;       // how many take no grants; usually none, which saves looking at each
  Queue<KeptChangeover> changeovers;  // oldest first; `decisions` has only their revisions
  Archive<std::monostate, ChainPtr> changeover_statuses;
  // The nodes whose address is from before this epoch, ascending. Their agents may have been restarted since.
  std::vector<NodeIndex> inherited;
  Queue<EndedDuty> ended;                  // oldest first
  std::uint32_t feature_version = 1;       // see features.h
  std::uint64_t reliefs = 0;               // counts the openings that might help a displaced chain that is waiting
  std::vector<NominationPtr> nominations;  // oldest first
  AccessPtr access = std::make_shared<const Access>();
  History history;
  AttachedProgramsPtr programs = std::make_shared<const AttachedPrograms>();
  std::optional<BelowPromisePtr> below_promise;
  Micros wall_us = 0;  // the leader's wall clock at `time_us`; 0 in a snapshot from before 0.4.0
  WaysBack ways_back;
  // The last requests whose own moves have taken the ledger past the revision that they name; oldest first.
  std::optional<std::shared_ptr<const std::vector<Claim>>> past_their_condition;
  Queue<ShortKey> agent_keys;  // by node, as far as any has one: whose certificate has vouched for its address

  [[nodiscard]] ShortKey agent_key(NodeIndex node) const { return node < agent_keys.size() ? agent_keys[node] : 0; }

  [[nodiscard]] bool has_rules_of(std::uint32_t release) const { return feature_version >= release; }

  [[nodiscard]] bool is_past_its_condition(const std::optional<Claim>& claim) const {
    return past_their_condition && std::ranges::count(**past_their_condition, claim) > 0;
  }
  void note_past_its_condition(const Claim& claim);

  void add_decision(const Claim& claim, Outcome outcome);
  [[nodiscard]] Outcome outcome_at(std::size_t position) const;
  // Each forgets the oldest.
  void forget_decision();
  void forget_changeover();

  [[nodiscard]] bool is_inherited(NodeIndex node) const { return std::ranges::binary_search(inherited, node); }

  void set_health(PartIndex part, const Health& value);
  // Of a node or a link, or of one stage's program on a node.
  [[nodiscard]] Health health_of(PartIndex part, std::optional<ProgramKey> program) const;
  [[nodiscard]] Health health_of(const Displacement& failure) const {
    return health_of(failure.cause, failure.program);
  }
  [[nodiscard]] bool takes_grant(const Grant& grant) const;
  // The chains without the gaps, sorted by id.
  [[nodiscard]] std::vector<ChainPtr> sorted_chains() const;
  [[nodiscard]] std::vector<Chore> take_chores();
};

// Reads a snapshot or a backup of formats 4 and 2. Throws DecodeError.
Tables decode_tables(std::string_view bytes);
// Only its tokens and revoked keys.
AccessPtr decode_access(std::string_view bytes);

}  // namespace frozen::ledger
