#pragma once

// A member's data directory. Every function here blocks on the disk and throws StoreError.

#include <filesystem>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "replica/types.h"

namespace hollowmere::replica {

// The disk is full, a sync failed, or the directory is in use or of a newer format. The message names the file and
// the cause. Nothing is known of a write that threw, so the process must stop.
struct StoreError : std::runtime_error {
  explicit StoreError(const std::string& message, int error = 0) : std::runtime_error(message), error_number(error) {}

  int error_number;  // errno, if a system call failed
};

struct Loaded {
  Stored stored;
  std::vector<std::string> damage;  // what was found damaged and left out, as sentences for the operator
  bool override_lapsed = false;     // it was seeded with one, but is a copy or damaged, or its machine has restarted
};

// What a member would like to know at its next start, and can do without.
struct Notes {
  std::uint32_t format = 0;  // of the release that wrote them
  std::string bytes;
};

class Store {
 public:
  // Makes the directory if there is none, locks it and loads it. A member of a larger cluster sets damaged files
  // aside, since its peers repair it. A lone member has no peers, so there damage is an error and changes nothing.
  // The files of an earlier release are first copied to `before-upgrade-N`. That release then refuses the directory.
  Store(const std::filesystem::path& directory, std::uint32_t members);
  ~Store();
  Store(const Store&) = delete;
  Store& operator=(const Store&) = delete;

  // What the constructor found. Call it once.
  [[nodiscard]] Loaded take_loaded();

  // Each returns once its data is durable. One thread may write while another saves.
  void write(const LogWrite& write);
  void save(const SnapshotWrite& snapshot);
  // For the thread that saves. Its data is null if the file is missing or damaged.
  [[nodiscard]] Snapshot read_snapshot() const;
  // Also for the thread that saves.
  void save_notes(std::string notes);
  // Nothing if they are missing or damaged.
  [[nodiscard]] std::optional<Notes> read_notes() const;

 private:
  class Files;
  std::unique_ptr<Files> files_;
};

struct Seed {
  Lineage lineage;                      // a cluster and an epoch above 0; an origin of 0 is drawn at random
  Bytes state;                          // the state machine's first snapshot
  bool replace = false;                 // set aside what the directory holds, instead of refusing it
  bool founder = false;                 // the override: the first start needs only a majority, instead of every member
  std::vector<std::uint64_t> replaces;  // see Stored
  bool keeps_notes = false;             // as a member does that joins another epoch of its cluster
};

// Begins a history in the directory of one stopped member. The others start empty, or with an older epoch. If it is
// interrupted, the directory has either all that it had or the whole new history. The files get the directory's owner.
void seed(const std::filesystem::path& directory, const Seed& seed);

// Reads the directory of a stopped member, and changes nothing of what it holds.
[[nodiscard]] Loaded read_directory(const std::filesystem::path& directory);

}  // namespace hollowmere::replica
