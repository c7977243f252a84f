#include "converter/frozen/ledger/tables.h"

#include <fmt/core.h>
#include <algorithm>
#include <ranges>

#include "converter/frozen/base/codec.h"
#include "converter/frozen/ledger/features.h"

namespace frozen::ledger {
namespace {

constexpr std::size_t kPieceBytes = 1 << 20;

constexpr std::size_t kMostPastTheirCondition = 1'024;

constexpr std::uint32_t kVersion = 3;

// The part of the tables that comes before the long lists. A new counter or a new small table goes here.
struct Head {
  std::uint64_t epoch = 0;
  Revision revision = 0;
  Micros time_us = 0;
  GrantId next_grant = 0;
  std::uint64_t plant_version = 0;
  std::uint64_t openings = 0;
  std::uint32_t feature_version = 0;
  std::uint64_t reliefs = 0;
  std::vector<NominationPtr> nominations;
  AccessPtr access;
  std::uint64_t history_count = 0;
  AttachedProgramsPtr programs;
  std::optional<BelowPromisePtr> below_promise;
  std::vector<NodeIndex> inherited;
  bool in_pages = false;  // the long lists follow in pages
  Micros wall_us = 0;
  WaysBack ways_back;
  std::optional<std::shared_ptr<const std::vector<Claim>>> past_their_condition;
  std::vector<ShortKey> agent_keys;
  FROZEN_TAGS(epoch = 1, revision = 2, time_us = 3, next_grant = 4, plant_version = 5, openings = 6,
              feature_version = 7, reliefs = 8, nominations = 9, access = 20, history_count = 21, programs = 25,
              below_promise = 60, wall_us = 64, inherited = 100, in_pages = 101, ways_back = 110,
              past_their_condition = 111, agent_keys = 102);
};

// Of a Head or of Tables.
template <class Self>
auto head_of(Self& self) {
  return std::tie(self.epoch, self.revision, self.time_us, self.next_grant, self.plant_version, self.openings,
                  self.feature_version, self.reliefs, self.nominations, self.access, self.programs, self.below_promise,
                  self.wall_us, self.inherited, self.ways_back, self.past_their_condition);
}

template <class Read>
void read_all(Decoder& in, Read read) {
  for (auto left = in.get<std::size_t>(); left > 0; --left) read();
}

// The encoding repeats a spec for each grant. One copy in memory is enough, but a grant that drains through an edit
// keeps the spec that it had.
ChainPtr read_chain(Decoder& in) {
  auto chain = std::make_shared<Chain>();
  in.read(*chain);
  for (Holding& holding : chain->grants) {
    if (holding.generation == chain->generation && holding.phase != Phase::draining) holding.spec = chain->spec;
  }
  return chain;
}

// Null if the decision is no changeover, or its results are forgotten.
const KeptChangeover* changeover_at(const Tables& tables, std::size_t position) {
  const auto& kept = tables.changeovers;
  const std::size_t at = *std::ranges::partition_point(std::views::iota(kept.begin_position(), kept.end_position()),
                                                       [&](std::size_t one) { return kept[one].position < position; });
  return at < kept.end_position() && kept[at].position == position ? &kept[at] : nullptr;
}

// Keeps a ledger that is being read small.
void do_chores(Tables& tables) {
  for (const Chore& chore : tables.take_chores()) chore();
}

// The long lists, item by item, as they were stored below feature version 3.
void read_items(Decoder& in, Tables& tables) {
  read_all(in, [&] { tables.chains.push_back(read_chain(in)); });
  const auto blank = std::make_shared<const Chain>(Chain{std::make_shared<const Spec>()});
  read_all(in, [&] {
    const ChainPtr chain = in.get<bool>() ? read_chain(in) : blank;
    tables.retired.push_back(chain->id(), chain);
    do_chores(tables);
  });
  read_all(in, [&] {
    const auto claim = in.get<Claim>();
    tables.add_decision(claim, in.get<Outcome>());
    do_chores(tables);
  });
  read_all(in, [&] { tables.ended.push_back(in.get<EndedDuty>()); });
  for (std::size_t topic = 0; tables.history.count > 0 && topic < History::kTopics; ++topic) {
    in.read(tables.history.forgotten_us[topic]);
    read_all(in, [&] {
      const auto label = in.get<History::Label>();
      tables.history.topics[topic].push_back(label, in.get<HistoryEntry>());
      do_chores(tables);
    });
  }
}

// The same, in pages.
void read_pages(Decoder& in, Tables& tables) {
  Archive<std::monostate, ChainPtr> chains;
  chains.load(in);
  for (std::string bytes; chains.size() > 0; chains.pop_front(), bytes.clear()) {
    chains.write_item(chains.begin_position(), bytes);
    Decoder item(bytes);
    tables.chains.push_back(read_chain(item));
  }
  tables.retired.load(in);
  tables.decisions.load(in);
  tables.changeover_statuses.load(in);
  std::size_t next = tables.changeover_statuses.begin_position();
  read_all(in, [&] {
    const KeptChangeover kept{tables.decisions.begin_position() + in.get<std::size_t>(), next, in.get<std::size_t>(),
                              in.get<std::shared_ptr<const Outcome>>()};
    if (kept.count > tables.changeover_statuses.end_position() - next) throw DecodeError("a changeover lacks results");
    tables.changeovers.push_back(kept);
    next += kept.count;
  });
  read_all(in, [&] { tables.ended.push_back(in.get<EndedDuty>()); });
  for (std::size_t topic = 0; topic < History::kTopics; ++topic) {
    in.read(tables.history.forgotten_us[topic]);
    tables.history.topics[topic].load(in);
  }
}

}  // namespace

void Tables::note_past_its_condition(const Claim& claim) {
  std::vector<Claim> claims = past_their_condition ? **past_their_condition : std::vector<Claim>();
  if (claims.size() == kMostPastTheirCondition) claims.erase(claims.begin());
  claims.push_back(claim);
  past_their_condition = std::make_shared<const std::vector<Claim>>(std::move(claims));
}

void Tables::add_decision(const Claim& claim, Outcome outcome) {
  if (outcome.statuses.size() < 2) return decisions.push_back(claim, std::move(outcome));
  const Revision made = outcome.revision;
  std::vector<ChainPtr> statuses = std::exchange(outcome.statuses, {});
  changeovers.push_back({decisions.end_position(), changeover_statuses.end_position(), statuses.size(),
                         std::make_shared<const Outcome>(std::move(outcome))});
  for (ChainPtr& status : statuses) changeover_statuses.push_back({}, std::move(status));
  const RefusalPtr forgotten =
      make_refusal(Reason::history_gone,
                   fmt::format("this changeover was made at revision {}; its results are no longer kept", made));
  decisions.push_back(claim, {.revision = made, .refusal = forgotten, .refused_step = Outcome::kNoStep});
}

Outcome Tables::outcome_at(std::size_t position) const {
  const KeptChangeover* kept = changeover_at(*this, position);
  if (kept == nullptr) return decisions.item(position);
  Outcome whole = *kept->outcome;
  for (std::size_t step = 0; step < kept->count; ++step)
    whole.statuses.push_back(changeover_statuses.item(kept->first + step));
  return whole;
}

void Tables::forget_decision() {
  if (changeovers.size() > 0 && changeovers[changeovers.begin_position()].position == decisions.begin_position()) {
    forget_changeover();
  }
  decisions.pop_front();
}

void Tables::forget_changeover() {
  for (std::size_t left = changeovers[changeovers.begin_position()].count; left > 0; --left)
    changeover_statuses.pop_front();
  changeovers.pop_front();
}

void Tables::set_health(PartIndex part, const Health& value) {
  closed_parts -= health[part].takes_grants() ? 0 : 1;
  closed_parts += value.takes_grants() ? 0 : 1;
  health.edit(part) = value;
}

Health Tables::health_of(PartIndex part, std::optional<ProgramKey> program) const {
  if (!program) return health[part];
  if (programs->assumed) return {};
  const AttachedProgram* known = programs->find(index_of_part(part), ProgramRole::stage, *program);
  return known != nullptr ? Health{.condition = known->condition, .since_us = known->since_us}
                          : Health{.condition = Condition::failed, .since_us = time_us};
}

bool Tables::takes_grant(const Grant& grant) const {
  if (!programs->can_run(grant)) return false;
  return closed_parts == 0 || !any_part(*plant, grant, [&](PartIndex part) { return !health[part].takes_grants(); });
}

std::vector<ChainPtr> Tables::sorted_chains() const {
  std::vector<std::pair<std::string_view, const ChainPtr*>> by_id;
  by_id.reserve(chains.size());
  chains.for_each([&](const ChainPtr& chain) {
    if (chain) by_id.emplace_back(chain->id(), &chain);
  });
  std::ranges::sort(by_id);
  std::vector<ChainPtr> sorted;
  sorted.reserve(by_id.size());
  for (const auto& [id, chain] : by_id) sorted.push_back(*chain);
  return sorted;
}

std::vector<Chore> Tables::take_chores() {
  std::vector<Chore> chores;
  retired.take_chores(chores);
  decisions.take_chores(chores);
  changeover_statuses.take_chores(chores);
  for (auto& entries : history.topics) entries.take_chores(chores);
  return chores;
}

AccessPtr decode_access(std::string_view bytes) {
  Decoder in(bytes);
  in.get<std::uint32_t>();
  return in.get<Head>().access;
}

Tables decode_tables(std::string_view bytes) {
  Decoder in(bytes);
  if (const auto version = in.get<std::uint32_t>(); version != kVersion) {
    throw DecodeError(fmt::format("the ledger has format {}, and this program reads up to {}", version, kVersion));
  }
  Tables tables;
  const auto head = in.get<Head>();
  require_support(head.feature_version);
  head_of(tables) = head_of(head);
  for (const ShortKey key : head.agent_keys) tables.agent_keys.push_back(key);
  auto layout = in.get<Layout>();
  for (const Link& link : layout.links) {
    if (std::max(link.a, link.b) >= layout.nodes.size()) throw DecodeError("a link leads to no node");
  }
  tables.plant = std::make_shared<const Plant>(std::move(layout));
  read_all(in, [&] {
    tables.health.push_back({});
    tables.set_health(tables.health.size() - 1, in.get<Health>());
  });
  read_all(in, [&] { tables.addresses.push_back(in.get<std::string>()); });
  tables.history.count = head.history_count;
  head.in_pages ? read_pages(in, tables) : read_items(in, tables);
  if (!in.done() || tables.health.size() != tables.plant->part_bound() ||
      tables.addresses.size() != tables.plant->nodes().size()) {
    throw DecodeError("the ledger's tables do not match its plant");
  }
  return tables;
}

}  // namespace frozen::ledger
