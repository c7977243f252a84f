#include "server/seeding.h"

#include <fmt/core.h>
#include <algorithm>
#include <span>

#include "base/error.h"
#include "base/log.h"
#include "base/wall_clock.h"
#include "controller/log_entry.h"
#include "converter/old_ledger.h"
#include "net/credentials.h"
#include "replica/store.h"
#include "server/revocations.h"

namespace hollowmere::server {
namespace {

namespace fs = std::filesystem;

// Revisions must stay exact in JavaScript, below 2^53. This leaves room for ten years of them.
constexpr std::int64_t kLastEpoch = (std::int64_t{1} << 53) - (std::int64_t{1} << 48);

Seeded seed(const fs::path& directory, const Backup& state, replica::Seed how) {
  how.lineage = {state.cluster, state.tables.epoch};
  how.state = std::make_shared<const std::string>(ledger::save_tables(state.tables));
  replica::seed(directory, how);
  return {how.lineage, state.tables.revision, state.tables.sorted_chains().size()};
}

Backup in_new_epoch(Backup state) {
  const std::uint64_t epoch = next_epoch(state.tables, wall_now_us());
  ledger::begin_epoch(state.tables, epoch, epoch);
  return state;
}

// What the directory holds, which is refused unless it is nothing or is to be replaced.
replica::Stored make_way(const fs::path& directory, bool replace) {
  if (!fs::exists(directory)) return {};
  replica::Stored held = replica::read_directory(directory).stored;
  if (replace || held.lineage.cluster == 0) return held;
  throw InputError(fmt::format("{} already holds a cluster's data; --replace sets it aside", directory.string()));
}

// A member that was joining another epoch may have received nothing of it yet.
InputError no_ledger(const fs::path& directory) {
  const std::string_view more =
      fs::exists(directory / "replaced-1") ? ", or move the files of its last replaced-N/ back" : "";
  return InputError(fmt::format("{} holds no ledger; try another controller's{}", directory.string(), more));
}

// A snapshot of an earlier release is converted together with that release's entries, which are taken from `entries`.
ledger::Tables load_tables(std::string_view snapshot, std::span<const replica::Entry>& entries, Wanted wanted) {
  if (!converter::is_old_snapshot(snapshot)) return ledger::decode_tables(snapshot);
  // Today's entries go on from the statuses, so those are needed if any such entry follows.
  const bool needs_no_chains =
      wanted == Wanted::access && std::ranges::all_of(entries, [](const replica::Entry& entry) {
        return entry.data->empty() || converter::is_old_entry(*entry.data);
      });
  converter::OldLedger old(snapshot, needs_no_chains ? converter::Wanted::access : converter::Wanted::everything);
  for (; !entries.empty(); entries = entries.subspan(1)) {
    const std::string& bytes = *entries.front().data;
    if (bytes.empty()) continue;
    if (!converter::is_old_entry(bytes)) break;
    old.apply(bytes);
  }
  return std::move(old).convert();
}

}  // namespace

// A backup cannot know what came after it, not even that it was restored before. The wall clock can: no history makes
// a revision each microsecond, so the time in microseconds is above every revision of every earlier epoch.
std::uint64_t next_epoch(const ledger::Tables& known, std::int64_t wall_clock_us) {
  const auto reached = static_cast<std::int64_t>(std::max({known.epoch, known.revision, known.next_grant}));
  if (wall_clock_us > reached && wall_clock_us < kLastEpoch) return wall_clock_us;
  throw InputError(fmt::format("a new epoch is numbered by this machine's clock, which is {}; set it and try again",
                               wall_clock_us > reached ? "far in the future" : "earlier than the last epoch"));
}

Seeded found_cluster(const fs::path& directory, PlantPtr plant, bool replace) {
  make_way(directory, replace);
  return seed(directory, {net::random_number() | 1, ledger::genesis(std::move(plant), 1)}, {.replace = replace});
}

Seeded restore_cluster(const fs::path& directory, Backup backup, bool replace) {
  const replica::Stored held = make_way(directory, replace);
  backup.tables.epoch = std::max(backup.tables.epoch, held.lineage.epoch);
  // Machines that were set up anew are another cluster than the backup's.
  replica::Seed how{
      .replace = replace, .replaces = held.replaces, .keeps_notes = held.lineage.cluster == backup.cluster};
  if (held.lineage.cluster != 0 && held.lineage.cluster != backup.cluster) how.replaces.push_back(held.lineage.cluster);
  bool knows_revocations = false;
  if (held.snapshot.data) {
    try {
      const Salvage replaced = salvage(directory, Wanted::access);
      keep_revocations(replaced.state.tables, backup.tables);
      knows_revocations = replaced.state.cluster == backup.cluster && replaced.damage.empty();
    } catch (const DecodeError& error) {  // a restore is also the way out of a ledger that cannot be loaded
      log(Level::warning, "replaced_ledger_unreadable", {{"cause", error.what()}});
    }
  }
  suspend_tokens(backup.tables);
  Seeded seeded = seed(directory, in_new_epoch(std::move(backup)), std::move(how));
  seeded.lacks_revocations = !knows_revocations;
  return seeded;
}

// The log's last entries may never have been committed. Their clients were told that the outcome is unknown, and the
// ledger rechecks each, so keeping them breaks no promise; dropping them might.
Salvage salvage(const fs::path& directory, Wanted wanted) {
  if (!fs::is_directory(directory)) throw InputError(directory.string() + " is not a directory");
  const replica::Loaded loaded = replica::read_directory(directory);
  const replica::Stored& stored = loaded.stored;
  if (!stored.snapshot.data) throw no_ledger(directory);
  Salvage salvaged{.last_term = stored.snapshot.term, .last_index = stored.snapshot.index, .damage = loaded.damage};
  salvaged.replaces = stored.replaces;
  if (stored.hard_state.damaged) salvaged.damage.emplace_back("it lost records earlier, and has not caught up since");
  if (!stored.entries.empty()) {
    salvaged.last_term = stored.entries.back().term;
    salvaged.last_index = stored.entries.back().index;
  }
  std::span<const replica::Entry> entries = stored.entries;
  ledger::Tables tables = load_tables(*stored.snapshot.data, entries, wanted);
  salvaged.state.cluster = stored.lineage.cluster;
  ledger::Ledger ledger(std::move(tables));
  try {
    for (const replica::Entry& entry : entries) {
      controller::apply_entry(ledger, *entry.data);
      for (const ledger::Chore& chore : ledger.take_chores()) chore();
    }
  } catch (const DecodeError& error) {
    if (wanted == Wanted::everything) throw;
    salvaged.damage.emplace_back(error.what());
  }
  salvaged.state.tables = ledger::decode_tables(ledger::save_tables(ledger.tables()));
  return salvaged;
}

Seeded recover_cluster(const fs::path& directory, Salvage salvaged) {
  return seed(directory, in_new_epoch(std::move(salvaged.state)),
              {.replace = true, .founder = true, .replaces = std::move(salvaged.replaces), .keeps_notes = true});
}

}  // namespace hollowmere::server
