#include "ledger/tables.h"

#include <fmt/core.h>
#include <algorithm>
#include <ranges>

#include "base/codec.h"
#include "ledger/draft.h"
#include "ledger/features.h"
#include "ledger/grants/lost_grants.h"
#include "model/probes.h"

namespace hollowmere::ledger {
namespace {

constexpr std::size_t kPieceBytes = 1 << 20;

constexpr std::size_t kMostPastTheirCondition = 1'024;

// The converter reads the earlier ones.
constexpr std::uint32_t kVersion = 4;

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
  bool in_pages = false;  // the long lists follow as save_tables writes them
  Micros wall_us = 0;
  std::vector<ChangePtr> open_changes;  // by id
  std::vector<ChangePtr> plain_changes;
  std::vector<ChangePtr> notable_changes;
  std::optional<std::shared_ptr<const std::vector<Claim>>> past_their_condition;
  std::vector<ShortKey> agent_keys;
  std::vector<BadWay> bad_ways;
  std::vector<FreedRoomPtr> freed_room;
  std::vector<std::string> awaiting_room;
  std::optional<std::vector<Way>> probes;  // of a plant with segments; absent up to release 0.6.0
  TAGS(epoch = 1, revision = 2, time_us = 3, next_grant = 4, plant_version = 5, openings = 6, feature_version = 7,
       reliefs = 8, nominations = 9, access = 20, history_count = 21, programs = 25, below_promise = 60, wall_us = 64,
       inherited = 100, in_pages = 101, open_changes = 112, plain_changes = 113, notable_changes = 114,
       past_their_condition = 111, agent_keys = 102, bad_ways = 130, freed_room = 140, awaiting_room = 141,
       probes = 150);
};

// Of a Head or of Tables.
template <class Self>
auto head_of(Self& self) {
  return std::tie(self.epoch, self.revision, self.time_us, self.next_grant, self.plant_version, self.openings,
                  self.feature_version, self.reliefs, self.nominations, self.access, self.programs, self.below_promise,
                  self.wall_us, self.inherited, self.past_their_condition, self.bad_ways, self.freed_room,
                  self.awaiting_room);
}

template <class T>
void put_all(Encoder& out, const SharedVector<T>& items) {
  out.put(items.size());
  items.for_each([&](const T& item) { out.put(item); });
}

template <class Read>
void read_all(Decoder& in, Read read) {
  for (auto left = in.get<std::size_t>(); left > 0; --left) read();
}

// The encoding repeats a spec for each grant. One copy in memory is enough, but a grant that drains through an edit
// keeps the spec that it had.
void share_spec(Version& version) {
  for (Holding& holding : version.grants) {
    if (holding.generation == version.generation && holding.phase != Phase::draining) holding.spec = version.spec;
  }
}

// A status in a change lists the grants of its versions again. The ledger tells grants apart by their addresses, so
// both lists must share them, or a controller that has read a snapshot would decide otherwise than the rest.
ChainPtr read_chain(Decoder& in) {
  auto chain = std::make_shared<Chain>();
  in.read(*chain);
  share_spec(*chain);
  if (!chain->versions) return chain;
  Draft draft(*chain);
  for (Version* version : draft.all_versions()) {
    share_spec(*version);
    if (version->generation == chain->generation && *version->spec == *chain->spec) chain->spec = version->spec;
  }
  for (Holding& listed : chain->grants) {
    if (const Holding* own = draft.find_grant(listed.id).holding) listed = *own;
  }
  chain->versions = std::make_shared<const Versions>(std::move(static_cast<Versions&>(draft)));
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

void put_front(Encoder& out, const Tables& tables, bool in_pages, std::optional<Micros> wall_us = std::nullopt) {
  Head head{.history_count = tables.history.count, .in_pages = in_pages};
  head_of(head) = head_of(tables);
  tables.agent_keys.for_each([&](ShortKey key) { head.agent_keys.push_back(key); });
  tables.open_changes.for_each([&](const ChangePtr& change) {
    if (change) head.open_changes.push_back(change);
  });
  std::ranges::sort(head.open_changes, {}, &Change::id);
  tables.ended_changes[0].for_each([&](const ChangePtr& change) { head.plain_changes.push_back(change); });
  tables.ended_changes[1].for_each([&](const ChangePtr& change) { head.notable_changes.push_back(change); });
  head.wall_us = wall_us.value_or(tables.wall_us);
  if (in_pages && tables.plant->has_segments())
    head.probes.emplace(probes_of(*tables.plant).all().begin(), probes_of(*tables.plant).all().end());
  out.put(kVersion);
  out.put(head);
  out.put(tables.plant->layout());
  put_all(out, tables.health);
  put_all(out, tables.addresses);
}

// The long lists, as encode_tables writes them.
void read_items(Decoder& in, Tables& tables) {
  read_all(in, [&] { tables.chains.push_back(read_chain(in)); });
  const auto blank = std::make_shared<const Chain>(Chain{{std::make_shared<const Spec>()}, {}, {}});
  read_all(in, [&] {
    const ChainPtr chain = in.get<bool>() ? read_chain(in) : blank;
    tables.retired.push_back(chain->id(), chain);
    do_chores(tables);
  });
  read_all(in, [&] {
    const auto label = in.get<std::uint64_t>();
    tables.last_statuses.push_back(label, in.get<ChainPtr>());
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

// The same, as save_tables writes them.
void read_pages(Decoder& in, Tables& tables) {
  Archive<std::monostate, ChainPtr> chains;
  chains.load(in);
  for (std::string bytes; chains.size() > 0; chains.pop_front(), bytes.clear()) {
    chains.write_item(chains.begin_position(), bytes);
    Decoder item(bytes);
    tables.chains.push_back(read_chain(item));
  }
  tables.retired.load(in);
  tables.last_statuses.load(in);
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

void Tables::note_last_statuses(const ChainPtr& before, const ChainPtr& after, std::size_t most) {
  // A ledger with no wall clock is a rehearsal or an offline one, which nobody retries anything at.
  if (!before || after->changed.wall_us == 0) return;
  const auto failed_spec = [](const Chain& chain) {
    return chain.failed_change ? (*chain.failed_change)->spec_revision : 0;
  };
  if (before->spec_revision != after->spec_revision) last_statuses.push_back(key_of_name(before->id()), before);
  if (after->failed_change && (!before->failed_change || failed_spec(*before) != failed_spec(*after)))
    last_statuses.push_back(key_of_name(after->id()), after);
  while (last_statuses.size() > most) last_statuses.pop_front();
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

Health Tables::health_of(const Displacement& failure) const {
  Health worst = health_of(failure.cause, failure.program);
  for (const BadWay& bad : bad_ways) {
    if (link_part(bad.link) == failure.cause && bad.since_us == failure.since_us && bad.condition > worst.condition)
      worst = {bad.condition, worst.mode, bad.since_us};
  }
  return worst;
}

Health Tables::health_of_link_on(const Grant& grant, LinkIndex link) const {
  Health worst = health[link_part(link)];
  const auto is_on_it = [&](const Hop& hop) { return part_of(hop.resource) == link_part(link); };
  for (const Segment& segment : segments_of(grant.hops)) {
    if (std::ranges::none_of(segment.hops, is_on_it)) continue;
    // Its ends mostly tell, and finding its tree takes far longer.
    const Way ends = undirected({segment.hops.front().resource, segment.hops.back().resource});
    const auto next = std::ranges::lower_bound(bad_ways, ends, {}, &BadWay::way);
    if (next == bad_ways.end() || next->way.first != ends.first || next->way.last != ends.last) continue;
    const auto way = way_of(*plant, segment);
    const BadWay* bad = way ? find_bad_way(bad_ways, undirected(*way)) : nullptr;
    if (bad != nullptr && bad->link == link && bad->condition > worst.condition)
      worst = {bad->condition, worst.mode, bad->since_us};
  }
  return worst;
}

std::vector<Way> Tables::closed_ways() const {
  std::vector<Way> ways(bad_ways.size());
  std::ranges::transform(bad_ways, ways.begin(), &BadWay::way);
  return ways;
}

bool Tables::takes_grant(const Grant& grant) const {
  if (!programs->can_run(grant) || (plant->has_segments() && !keeps_to_ways(*plant, grant))) return false;
  return is_all_open() ||
         !any_part(*plant, grant, [&](PartIndex part) { return !health_on(grant, part).takes_grants(); });
}

// Newest first, since most are asked for just after they have ended.
ChangePtr Tables::find_ended_change(ChangeId id) const {
  for (std::size_t age = 1; age <= std::max(ended_changes[0].size(), ended_changes[1].size()); ++age) {
    for (const SharedVector<ChangePtr>& kind : ended_changes) {
      if (age <= kind.size() && kind[kind.end_position() - age]->id == id) return kind[kind.end_position() - age];
    }
  }
  return nullptr;
}

ChangePtr Tables::find_change(ChangeId id) const {
  for (std::size_t position = 0; position < open_changes.end_position(); ++position) {
    if (open_changes[position] && open_changes[position]->id == id) return open_changes[position];
  }
  return find_ended_change(id);
}

void Tables::for_each_change(absl::FunctionRef<void(const ChangePtr&)> visit) const {
  open_changes.for_each([&](const ChangePtr& change) {
    if (change) visit(change);
  });
  for (const SharedVector<ChangePtr>& kind : ended_changes) kind.for_each(visit);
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

std::vector<ChainPtr> Tables::retired_chains() const {
  std::vector<ChainPtr> found;
  for (std::size_t position = retired.begin_position(); position < retired.end_position(); ++position) {
    if (!retired.label(position).empty()) found.push_back(retired.item(position));
  }
  return found;
}

void Tables::for_each_ended(Micros since_us, absl::FunctionRef<void(const EndedDuty&)> visit) const {
  for (std::size_t end = ended.end_position(); end > ended.begin_position() && ended[end - 1].logged_us >= since_us;
       --end)
    visit(ended[end - 1]);
}

std::vector<Chore> Tables::take_chores() {
  std::vector<Chore> chores;
  retired.take_chores(chores);
  last_statuses.take_chores(chores);
  decisions.take_chores(chores);
  changeover_statuses.take_chores(chores);
  for (auto& entries : history.topics) entries.take_chores(chores);
  return chores;
}

Tables genesis(PlantPtr plant, std::uint64_t epoch, bool without_agents) {
  Tables tables{.epoch = epoch, .plant = std::move(plant)};
  tables.programs = std::make_shared<const AttachedPrograms>(AttachedPrograms{.assumed = without_agents});
  tables.health.grow(tables.plant->part_bound());
  tables.addresses.grow(tables.plant->nodes().size());
  for (NodeIndex node = 0; !without_agents && node < tables.plant->nodes().size(); ++node) {
    tables.set_health(node_part(node), {.condition = Condition::unreachable});
  }
  return tables;
}

void begin_epoch(Tables& tables, std::uint64_t epoch, Revision floor) {
  tables.epoch = epoch;
  tables.ended = {};
  tables.nominations.clear();
  tables.past_their_condition.reset();
  tables.revision = std::max(tables.revision, floor);
  tables.next_grant = std::max(tables.next_grant, floor);
  tables.plant_version = std::max(tables.plant_version, floor);
  tables.inherited.clear();
  for (NodeIndex node = 0; node < tables.addresses.size(); ++node) {
    if (!tables.addresses[node].empty()) tables.inherited.push_back(node);
  }
  // A client may hold a later revision of a chain from the old history. Its status must not seem to go backwards.
  const auto renumbered = [&](const ChainPtr& before) {
    auto chain = std::make_shared<Chain>(*before);
    chain->revision = ++tables.revision;
    // Any grant of the lost history may have served it. That puts the states in doubt which were saved with no epoch.
    if (chain->stateful_since_us != 0) chain->served_grant = tables.next_grant - 1;
    return chain;
  };
  const auto retired = std::exchange(tables.retired, {});
  for (std::size_t position = retired.begin_position(); position < retired.end_position(); ++position) {
    const std::string& id = retired.label(position);
    tables.retired.push_back(id, id.empty() ? retired.item(position) : renumbered(retired.item(position)));
    do_chores(tables);
  }
  for (std::size_t position = 0; position < tables.chains.end_position(); ++position) {
    ChainPtr chain = tables.chains[position];
    if (!chain) continue;
    // No verdict will come on a node that was unreachable in the backup too, so its chains say at once what is unknown.
    if (tables.closed_parts > 0) {
      Draft draft(*chain);
      settle(tables, chain.get(), draft);
      chain = std::make_shared<const Chain>(status_of(tables, std::move(draft)));
    }
    tables.chains.edit(position) = renumbered(awaiting_lost_grants(tables, chain));
  }
}

std::string encode_tables(const Tables& tables, Form form) {
  // Pages that stay unwritten cost nothing, while growing would hold two copies for a moment.
  constexpr std::size_t kRoomyStatus = 1024;
  std::string bytes;
  bytes.reserve((tables.chains.size() + tables.decisions.size()) * kRoomyStatus);
  encode_tables(
      tables, [&](std::string_view piece) { bytes += piece; }, form);
  return bytes;
}

void encode_tables(const Tables& tables, const std::function<void(std::string_view)>& take_piece, Form form) {
  std::string piece;
  Encoder out(piece);
  const auto put_each = [&](std::size_t begin, std::size_t end, const auto& put_one) {
    out.put(end - begin);
    for (std::size_t position = begin; position < end; ++position) {
      put_one(position);
      if (piece.size() < kPieceBytes) continue;
      take_piece(piece);
      piece.clear();
    }
  };
  put_front(out, tables, false);
  const std::vector<ChainPtr> chains = tables.sorted_chains();
  put_each(0, chains.size(), [&](std::size_t position) { out.put(chains[position]); });
  put_each(tables.retired.begin_position(), tables.retired.end_position(), [&](std::size_t position) {
    const bool stands = !tables.retired.label(position).empty();
    out.put(stands);
    if (stands) tables.retired.write_item(position, piece);
  });
  put_each(tables.last_statuses.begin_position(), tables.last_statuses.end_position(), [&](std::size_t position) {
    out.put(tables.last_statuses.label(position));
    tables.last_statuses.write_item(position, piece);
  });
  put_each(tables.decisions.begin_position(), tables.decisions.end_position(), [&](std::size_t position) {
    out.put(tables.decisions.label(position));
    changeover_at(tables, position) != nullptr ? out.put(tables.outcome_at(position))
                                               : tables.decisions.write_item(position, piece);
  });
  put_each(form == Form::snapshot ? tables.ended.begin_position() : tables.ended.end_position(),
           tables.ended.end_position(), [&](std::size_t position) { out.put(tables.ended[position]); });
  for (std::size_t topic = 0; tables.history.count > 0 && topic < History::kTopics; ++topic) {
    const auto& entries = tables.history.topics[topic];
    out.put(tables.history.forgotten_us[topic]);
    put_each(entries.begin_position(), entries.end_position(), [&](std::size_t position) {
      out.put(entries.label(position));
      entries.write_item(position, piece);
    });
  }
  take_piece(piece);
}

void save_tables(const Tables& tables, const std::function<void(std::string_view)>& take_piece, Form form,
                 std::optional<Micros> wall_us) {
  std::string piece;
  Encoder out(piece);
  const auto between = [&] {
    if (piece.size() < kPieceBytes) return;
    take_piece(piece);
    piece.clear();
  };
  put_front(out, tables, true, wall_us);
  Archive<std::monostate, ChainPtr> chains;
  for (ChainPtr& chain : tables.sorted_chains()) chains.push_back({}, std::move(chain));
  chains.save(out, between);
  tables.retired.save(out, between);
  tables.last_statuses.save(out, between);
  tables.decisions.save(out, between);
  tables.changeover_statuses.save(out, between);
  out.put(tables.changeovers.size());
  tables.changeovers.for_each([&](const KeptChangeover& kept) {
    out.put(kept.position - tables.decisions.begin_position());
    out.put(kept.count);
    out.put(kept.outcome);
    between();
  });
  form == Form::snapshot ? put_all(out, tables.ended) : out.put(std::size_t{0});
  for (std::size_t topic = 0; topic < History::kTopics; ++topic) {
    out.put(tables.history.forgotten_us[topic]);
    tables.history.topics[topic].save(out, between);
  }
  take_piece(piece);
}

std::string save_tables(const Tables& tables) {
  std::string bytes;
  save_tables(tables, [&](std::string_view piece) { bytes += piece; });
  return bytes;
}

Tables decode_tables(std::string_view bytes) {
  Decoder in(bytes);
  if (const auto version = in.get<std::uint32_t>(); version != kVersion) {
    throw DecodeError(fmt::format("the ledger has format {}, and this program reads format {}", version, kVersion));
  }
  Tables tables;
  const auto head = in.get<Head>();
  require_support(head.feature_version);
  head_of(tables) = head_of(head);
  for (const ShortKey key : head.agent_keys) tables.agent_keys.push_back(key);
  for (const ChangePtr& change : head.open_changes) tables.open_changes.push_back(change);
  for (const ChangePtr& change : head.plain_changes) tables.ended_changes[0].push_back(change);
  for (const ChangePtr& change : head.notable_changes) tables.ended_changes[1].push_back(change);
  tables.plant = stored_plant(in.get<Layout>(), head.probes);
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

}  // namespace hollowmere::ledger
