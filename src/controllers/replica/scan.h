#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

#include "replica/layout.h"
#include "replica/store.h"

namespace hollowmere::replica {

struct Segment {
  std::uint64_t number = 0;
  std::uint64_t bytes = 0;  // up to the end of its last whole record
  Index highest = 0;        // of all entries ever written to it
};

// Everything that can be read in a data directory. What it loads is always a state that the member was once in.
struct Scan {
  Loaded loaded;
  bool lost_records = false;  // damage that a snapshot makes up for does not count
  std::uint32_t members = 0;
  std::uint32_t format = 0;       // the latest that the snapshot, the log or the mark has; 0 if none can be read
  std::vector<Segment> segments;  // oldest first
  std::string last_segment;       // its bytes
  Mark mark;
};

// The store's own files in a directory.
[[nodiscard]] std::vector<std::filesystem::path> store_files(const std::filesystem::path& directory);
[[nodiscard]] Scan scan(const std::filesystem::path& directory);
// Only the snapshot. Its data is null if the file is missing or damaged.
[[nodiscard]] Snapshot scan_snapshot(const std::filesystem::path& directory);
[[nodiscard]] std::optional<Notes> scan_notes(const std::filesystem::path& directory);

}  // namespace hollowmere::replica
