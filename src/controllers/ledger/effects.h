#pragma once

// What a command, or the passing of time, has done to the ledger. The log holds these and not the commands. So an entry
// means the same to every release, and a rule can change without a new format.

#include <memory>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "ledger/ledger.h"

namespace hollowmere::ledger {

// The parts of the tables that are replaced as a whole, and seldom.
struct SmallTables {
  std::uint64_t plant_version = 0;
  std::uint32_t feature_version = 0;
  std::vector<NominationPtr> nominations;
  AccessPtr access;
  AttachedProgramsPtr programs;
  std::optional<BelowPromisePtr> below_promise;
  std::vector<NodeIndex> inherited;
  std::optional<std::shared_ptr<const std::vector<Claim>>> past_their_condition;
  std::vector<BadWay> bad_ways;
  std::vector<FreedRoomPtr> freed_room;
  std::vector<std::string> awaiting_room;
  TAGS(plant_version = 1, feature_version = 2, nominations = 3, access = 4, programs = 5, below_promise = 6,
       inherited = 7, past_their_condition = 8, bad_ways = 20, freed_room = 30, awaiting_room = 31);
};

// Those fields, of Tables or of SmallTables.
template <class Self>
auto small_fields_of(Self& self) {
  return std::tie(self.plant_version, self.feature_version, self.nominations, self.access, self.programs,
                  self.below_promise, self.inherited, self.past_their_condition, self.bad_ways, self.freed_room,
                  self.awaiting_room);
}

inline SmallTables small_tables_of(const Tables& tables) {
  SmallTables small;
  small_fields_of(small) = small_fields_of(tables);
  return small;
}

// A new value for one row of a table.
template <class T>
struct Row {
  std::uint32_t position = 0;
  T value{};
  TAGS(position = 1, value = 2);
};

// What a put, a retire or a source's report usually lacks.
struct RareEffects {
  struct Replacement {
    SmallTables before;
    SmallTables after;
  };

  std::optional<Instant> time;
  std::optional<PlantEditPtr> plant_edit;
  std::optional<std::shared_ptr<const Layout>> layout;  // in its place up to release 0.6.0
  std::vector<Row<Health>> health;
  std::vector<Row<std::string>> addresses;
  std::vector<Row<ShortKey>> agent_keys;
  Unstored<std::optional<Replacement>> small_tables;  // the log holds only the difference
  std::optional<Forget> forget;

  // The rest changes no table. It tells the parts of each controller what the command was about.
  std::vector<PartIndex> parts;       // whose health, mode or programs it has set
  std::vector<NodeIndex> registered;  // the nodes of an agent that has given its address
  std::optional<ShortKey> revoked;    // the key of a certificate
  // The first id of a changeover with many puts, and if it has lost a race, what it wanted (admission/right_of_way.h).
  std::string large_changeover;
  std::vector<ResourceIndex> wanted;

  [[nodiscard]] bool changes_plant() const { return plant_edit || layout; }
  TAGS(time = 1, layout = 2, health = 3, addresses = 4, agent_keys = 5, forget = 6, parts = 7, registered = 8,
       revoked = 9, large_changeover = 10, wanted = 11, plant_edit = 40);
};

// What goes with the statuses.
struct Bookkeeping {
  enum KeyUse : std::uint8_t { none, first, repeated };

  std::vector<StoredChange> changes;
  std::vector<HistoryEntry> history;
  std::vector<EndedDuty> ended;
  GrantId next_grant = 0;
  std::uint64_t openings = 0;
  std::uint64_t reliefs = 0;
  KeyUse key_use = none;  // the outcome is remembered for a first use of `claim`, and is looked up for a repeated one
  Claim claim;
  bool is_nominated = false;  // Outcome::nominated
  TAGS(changes = 1, history = 2, ended = 3, next_grant = 4, openings = 5, reliefs = 6, key_use = 7, claim = 8,
       is_nominated = 9);
};

struct Effects {
  std::vector<StatusChange> statuses;  // one for each revision
  Bookkeeping books;
  Outcome outcome;
  std::unique_ptr<RareEffects> rare;  // usually null

  RareEffects& edit_rare() { return *(rare ? rare : rare = std::make_unique<RareEffects>()); }
};

// Each status is written as its difference from the one before, and each new spec and grant once.
[[nodiscard]] std::string encode_effects(std::span<const Effects> all);
// The ledger must be as it was before the first of them. Throws DecodeError.
[[nodiscard]] std::vector<Effects> decode_effects(std::string_view bytes, const Ledger& ledger);

}  // namespace hollowmere::ledger
