#pragma once

// The format of a data directory; docs/internals/storage.md describes it. Every file is a row of frames, and the first
// frame begins with the format version.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/tags.h"
#include "replica/types.h"

namespace hollowmere::replica {

// Earlier formats have the same layout. What differs is inside the entries, the snapshot's state and the notes.
inline constexpr std::uint32_t kStoreVersion = 6;
inline constexpr std::string_view kSnapshotName = "snapshot";
inline constexpr std::string_view kMarkName = "mark";
inline constexpr std::string_view kFoundingName = "founding";
inline constexpr std::string_view kNotesName = "notes";  // one frame: the version, and a string

[[nodiscard]] std::string segment_name(std::uint64_t number);
[[nodiscard]] std::optional<std::uint64_t> segment_number(std::string_view name);

template <class Head>
struct Versioned {
  std::uint32_t version = kStoreVersion;
  Head head;
  PACKED_FIELDS;
};

// Followed by one frame with the state.
struct SnapshotHead {
  Lineage lineage;
  Index index = 0;
  Term term = 0;
  PACKED_FIELDS;
};

// Followed by one or more records.
struct SegmentHead {
  Lineage lineage;
  std::uint32_t members = 0;         // 0 until a controller has run on it
  std::uint64_t previous_bytes = 0;  // where the segment before it ended, or 0 if earlier segments do not count
  PACKED_FIELDS;
};

struct Record {
  HardState hard_state;
  Index covered = 0;
  Term previous_term = 0;
  std::vector<Entry> entries;
  PACKED_FIELDS;
};

// How far the log is known to have been synced. It is written after the sync and never synced itself, so it may lag
// but is never ahead. That tells a write that a crash tore, which nobody was told of, from one that decayed later.
struct Mark {
  std::uint64_t segment = 0;
  std::uint64_t bytes = 0;
  PACKED_FIELDS;
};

// Where a frame belongs. Its checksum covers this, so a block that lands in the wrong place is noticed.
struct Place {
  std::uint64_t file = 0;  // a segment's number, or 0
  std::uint64_t offset = 0;
};

inline constexpr std::size_t kFrameHeaderBytes = 24;
inline constexpr std::size_t kFrameAlignment = 8;

[[nodiscard]] constexpr std::uint64_t frame_bytes(std::uint64_t payload_bytes) {
  return kFrameHeaderBytes + (payload_bytes + kFrameAlignment - 1) / kFrameAlignment * kFrameAlignment;
}
[[nodiscard]] std::string frame_header(Place place, std::string_view payload);
// The same for a payload that is written a piece at a time.
[[nodiscard]] std::string frame_header(Place place, const Source& payload, const Sink& write);
// The payload of the frame at that place in a file's bytes, if it is whole.
[[nodiscard]] std::optional<std::string_view> read_frame(std::string_view bytes, Place place);

}  // namespace hollowmere::replica
