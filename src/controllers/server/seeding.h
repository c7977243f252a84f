#pragma once

// The only ways in which a history begins. Each works on the directory of one stopped controller.

#include <filesystem>
#include <string>
#include <vector>

#include "replica/types.h"
#include "server/backup.h"

namespace hollowmere::server {

struct Seeded {
  replica::Lineage lineage;
  Revision revision = 0;
  std::size_t chains = 0;
  bool lacks_revocations = false;  // restored where the cluster's own ledger could not be read whole
};

// These throw InputError if the directory holds a cluster's data, unless told to `replace` it.
Seeded found_cluster(const std::filesystem::path& directory, PlantPtr plant, bool replace);
Seeded restore_cluster(const std::filesystem::path& directory, Backup backup, bool replace);

// What a stopped controller knows. Of several, the one with the highest epoch, then term, then index knows most.
struct Salvage {
  Backup state;
  replica::Term last_term = 0;
  replica::Index last_index = 0;
  std::vector<std::string> damage;
  std::vector<std::uint64_t> replaces;  // see replica::Stored
};

// A restore is the way out of an entry that cannot be applied. It needs only the tokens and revoked keys, as far as the
// log can be replayed.
enum class Wanted : std::uint8_t { everything, access };

// Changes nothing. Throws InputError if the directory holds no ledger.
Salvage salvage(const std::filesystem::path& directory, Wanted wanted = Wanted::everything);
// The override: begins a new epoch from what was salvaged, which a majority can start without the rest.
Seeded recover_cluster(const std::filesystem::path& directory, Salvage salvaged);

// The number of a new epoch, which is also the floor of its revisions. Throws InputError if the clock is wrong.
std::uint64_t next_epoch(const ledger::Tables& known, std::int64_t wall_clock_us);

}  // namespace hollowmere::server
