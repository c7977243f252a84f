#pragma once

// What the readers accept. docs/files.md lists the same figures.

#include <cstddef>
#include <cstdint>

namespace hollowmere::format {

inline constexpr std::size_t kMaxFileBytes = std::size_t{256} << 20;  // read piece by piece: scenarios, ledgers, delays
inline constexpr std::size_t kMaxDocumentBytes = std::size_t{64} << 20;  // read as one tree
inline constexpr std::size_t kMaxYamlBytes = std::size_t{16} << 20;
inline constexpr std::size_t kMaxYamlReadAhead = std::size_t{512} << 10;
inline constexpr std::size_t kMaxDepth = 32;
inline constexpr std::size_t kMaxValues = 6'000'000;      // in one tree, keys included
inline constexpr std::size_t kMaxYamlValues = 2'000'000;  // the same, after aliases are expanded
inline constexpr std::size_t kMaxItems = 1'000'000;       // in one list or object
inline constexpr std::size_t kMaxTextBytes = 65'536;      // in one string
inline constexpr std::size_t kMaxEvents = 2'000'000;

inline constexpr std::size_t kMaxNameBytes = 253;
inline constexpr std::size_t kMaxDescriptionBytes = 1'024;
inline constexpr std::size_t kMaxNodes = 200'000;
inline constexpr std::size_t kMaxLinks = 250'000;
inline constexpr std::size_t kMaxLabels = 64;
inline constexpr std::size_t kMaxTablePoints = 10'000;
inline constexpr std::int32_t kMaxLanes = 4'096;
inline constexpr std::int32_t kMaxMemoryMb = 1'000'000'000;
inline constexpr std::int64_t kMaxBufferBytes = 1'000'000'000'000;
inline constexpr std::int32_t kMaxCarryMbps = 10'000'000;
inline constexpr std::int32_t kMaxSendWindowUs = 100'000;
inline constexpr std::size_t kMaxHosts = 8;

// Twenty such times, or two such amounts with their framing, still add up within 32 bits.
inline constexpr std::int32_t kMaxTimeUs = 100'000'000;
inline constexpr std::int32_t kMaxBytes = 1'000'000'000;
inline constexpr std::int32_t kMaxAttachedBytes = 32 << 20;
inline constexpr std::int32_t kMaxSlotBytes = (1 << 30) - 1;
inline constexpr std::int32_t kMaxStartupUs = 1'000'000'000;

}  // namespace hollowmere::format
