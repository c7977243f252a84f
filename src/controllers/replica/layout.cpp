#include "replica/layout.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <array>
#include <bit>
#include <charconv>
#include <cstring>

namespace hollowmere::replica {
namespace {

constexpr std::string_view kSegmentPrefix = "log-";

struct FrameHeader {
  std::uint64_t payload_bytes = 0;
  std::uint64_t payload_hash = 0;
  std::uint64_t hash = 0;
};
static_assert(sizeof(FrameHeader) == kFrameHeaderBytes && std::endian::native == std::endian::little);

std::uint64_t hash_of(const FrameHeader& header, Place place) {
  const std::array words = {header.payload_bytes, header.payload_hash, place.file, place.offset};
  return XXH3_64bits(words.data(), sizeof words);
}

std::string sealed(FrameHeader header, Place place) {
  header.hash = hash_of(header, place);
  return {reinterpret_cast<const char*>(&header), sizeof header};
}

}  // namespace

std::string segment_name(std::uint64_t number) { return fmt::format("{}{:010}", kSegmentPrefix, number); }

std::optional<std::uint64_t> segment_number(std::string_view name) {
  if (!name.starts_with(kSegmentPrefix)) return std::nullopt;
  std::uint64_t number = 0;
  std::from_chars(name.data() + kSegmentPrefix.size(), name.data() + name.size(), number);
  return segment_name(number) == name ? std::optional(number) : std::nullopt;
}

std::string frame_header(Place place, std::string_view payload) {
  return sealed({payload.size(), XXH3_64bits(payload.data(), payload.size())}, place);
}

std::string frame_header(Place place, const Source& payload, const Sink& write) {
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> hash(XXH3_createState(), XXH3_freeState);
  XXH3_64bits_reset(hash.get());
  std::uint64_t bytes = 0;
  (*payload)([&](std::string_view piece) {
    XXH3_64bits_update(hash.get(), piece.data(), piece.size());
    bytes += piece.size();
    write(piece);
  });
  return sealed({bytes, XXH3_64bits_digest(hash.get())}, place);
}

std::optional<std::string_view> read_frame(std::string_view bytes, Place place) {
  FrameHeader header;
  if (place.offset + sizeof header > bytes.size()) return std::nullopt;
  std::memcpy(&header, bytes.data() + place.offset, sizeof header);
  const std::string_view payload = bytes.substr(place.offset + sizeof header, header.payload_bytes);
  if (payload.size() != header.payload_bytes || header.hash != hash_of(header, place) ||
      header.payload_hash != XXH3_64bits(payload.data(), payload.size())) {
    return std::nullopt;
  }
  return payload;
}

}  // namespace hollowmere::replica
