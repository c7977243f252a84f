#pragma once

#include <absl/functional/function_ref.h>
#include <algorithm>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/shared_vector.h"
#include "base/tags.h"
#include "ledger/changes/change.h"
#include "ledger/command.h"
#include "ledger/failures/below_promise.h"
#include "ledger/features.h"
#include "ledger/grants/freed_room.h"
#include "ledger/store/archive.h"
#include "ledger/store/history.h"

namespace hollowmere::ledger {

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

  // If not, it only names the sinks of an aborted version, which may have counted frames in an interlude.
  [[nodiscard]] bool was_told() const { return until_us != 0; }
  TAGS(chain = 1, duty = 2, until_us = 3, logged_us = 4);
};

// All of the ledger's state. Whatever else a Ledger holds is an index over this.
// A field reaches the other controllers only through the log, so a new one also needs a place in ledger/effects.h.
struct Tables {
  std::uint64_t epoch = 0;
  Revision revision = 0;
  Micros time_us = 0;  // the latest plant time in the log
  GrantId next_grant = 1;
  std::uint64_t plant_version = 1;
  std::uint64_t openings = 0;  // counts the changes after which a refused chain might fit
  PlantPtr plant;
  SharedVector<ChainPtr> chains;           // all but the retired ones that are done; in no order, with null gaps
  Archive<std::string, ChainPtr> retired;  // oldest first, with their ids; the id is empty once it is in use again
  Archive<Claim, Outcome> decisions;       // oldest first
  SharedVector<Health> health;             // by part
  SharedVector<std::string> addresses;     // by node, for the nodes that agents named

  std::size_t closed_parts = 0;              // how many take no grants; usually none, which saves looking at each
  SharedVector<KeptChangeover> changeovers;  // oldest first; `decisions` has only their revisions
  Archive<std::monostate, ChainPtr> changeover_statuses;
  // The nodes whose address is from before this epoch, ascending. Their agents may have been restarted since.
  std::vector<NodeIndex> inherited;
  SharedVector<EndedDuty> ended;  // oldest first
  std::uint32_t feature_version = kSupportedFeatureVersion;
  std::uint64_t reliefs = 0;               // counts the openings that might help a displaced chain that is waiting
  std::vector<NominationPtr> nominations;  // oldest first
  AccessPtr access = std::make_shared<const Access>();
  History history;
  AttachedProgramsPtr programs = std::make_shared<const AttachedPrograms>();
  std::optional<BelowPromisePtr> below_promise;
  Micros wall_us = 0;                    // the leader's wall clock at `time_us`; 0 in a snapshot from before 0.4.0
  SharedVector<ChangePtr> open_changes;  // in no order, with null gaps
  // The recent ones, oldest first. The second has those that people look for, so that a flood does not push them out.
  std::array<SharedVector<ChangePtr>, 2> ended_changes;
  // The last requests whose own moves have taken the ledger past the revision that they name; oldest first.
  std::optional<std::shared_ptr<const std::vector<Claim>>> past_their_condition;
  SharedVector<ShortKey> agent_keys;  // by node, as far as any has one: whose certificate has vouched for its address
  std::vector<BadWay> bad_ways;       // ascending
  std::vector<FreedRoomPtr> freed_room;    // oldest first
  std::vector<std::string> awaiting_room;  // the chains with a grant that awaits some of that

  // The last status of each spec that has been replaced, and the first that tells of each abort, by the hash of the
  // chain's id. A retry that waits is answered from these when the revisions are gone, as after a restart.
  Archive<std::uint64_t, ChainPtr> last_statuses;

  // For each new revision. No more than `most` are kept.
  void note_last_statuses(const ChainPtr& before, const ChainPtr& after, std::size_t most);

  [[nodiscard]] ShortKey agent_key(NodeIndex node) const { return node < agent_keys.size() ? agent_keys[node] : 0; }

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
  [[nodiscard]] Health health_of(const Displacement& failure) const;
  // Of one of the grant's parts, which may stand for a bad way that the grant takes.
  [[nodiscard]] Health health_on(const Grant& grant, PartIndex part) const {
    return bad_ways.empty() || !is_link_part(part) ? health[part] : health_of_link_on(grant, index_of_part(part));
  }
  [[nodiscard]] Health health_of_link_on(const Grant& grant, LinkIndex link) const;
  [[nodiscard]] std::vector<Way> closed_ways() const;
  // Every part and every way takes grants.
  [[nodiscard]] bool is_all_open() const { return closed_parts == 0 && bad_ways.empty(); }
  [[nodiscard]] bool takes_grant(const Grant& grant) const;
  // Null if it is not among the recent ones, or for the second not among those and the open ones.
  [[nodiscard]] ChangePtr find_ended_change(ChangeId id) const;
  [[nodiscard]] ChangePtr find_change(ChangeId id) const;
  // The open and the recent ones, in no order.
  void for_each_change(absl::FunctionRef<void(const ChangePtr&)> visit) const;
  // The chains without the gaps, sorted by id.
  [[nodiscard]] std::vector<ChainPtr> sorted_chains() const;
  // Oldest first.
  [[nodiscard]] std::vector<ChainPtr> retired_chains() const;
  // Those that were logged from then on, newest first.
  void for_each_ended(Micros since_us, absl::FunctionRef<void(const EndedDuty&)> visit) const;
  [[nodiscard]] std::vector<Chore> take_chores();
};

// The ledger at one revision. Any thread may read it.
using View = std::shared_ptr<const Tables>;

// A new cluster's state. Nodes take no grants until their agents are heard, and have no programs until those attach,
// unless `without_agents`.
Tables genesis(PlantPtr plant, std::uint64_t epoch, bool without_agents = false);

// Starts a new history after a restore or an override. Revisions, grant ids and the plant's version jump to at least
// `floor`, which the caller sets above any that the old history can have reached, so that no one goes on from one of
// those.
void begin_epoch(Tables& tables, std::uint64_t epoch, Revision floor);

// A backup begins a new history, so it needs no ended duties.
enum class Form : std::uint8_t { backup, snapshot };

// Equal ledgers give equal bytes.
std::string encode_tables(const Tables& tables, Form form = Form::snapshot);
// The same bytes, a piece at a time.
void encode_tables(const Tables& tables, const std::function<void(std::string_view)>& take_piece,
                   Form form = Form::snapshot);
// For a disk or a peer. Its size, and the memory and time that reading it takes, are in proportion to the ledger's size
// in memory. It can give another `wall_us`.
void save_tables(const Tables& tables, const std::function<void(std::string_view)>& take_piece,
                 Form form = Form::snapshot, std::optional<Micros> wall_us = std::nullopt);
std::string save_tables(const Tables& tables);
// Reads both. Throws DecodeError.
Tables decode_tables(std::string_view bytes);

}  // namespace hollowmere::ledger
