#include "converter/frozen/ledger/encodings.h"

#include <absl/container/flat_hash_map.h>
#include <lz4.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <atomic>

#include "converter/frozen/base/check.h"

namespace frozen::ledger {
namespace {

constexpr std::size_t kBlockBytes = 32 << 10;  // part of the stored format
constexpr std::size_t kLargeItem = 4 << 10;
constexpr std::size_t kShortestPiece = 64;
constexpr std::size_t kLongestPiece = 2 << 10;
constexpr std::size_t kBlocksKeptOpen = 16;

std::atomic<std::uint64_t> last_serial = 0;

// Of the text.
struct Extent {
  std::uint64_t begin = 0;
  std::uint64_t size = 0;
  FROZEN_PACKED_FIELDS;
};

// A piece ends where a hash of the last 64 bytes says so, after about 200. So equal bytes are cut alike wherever they
// lie.
std::string_view first_piece(std::string_view bytes) {
  static const auto kGear = [] {
    std::array<std::uint64_t, 256> gear{};
    for (std::size_t byte = 0; byte < gear.size(); ++byte) gear[byte] = XXH3_64bits(&byte, sizeof byte);
    return gear;
  }();
  bytes = bytes.substr(0, kLongestPiece);
  std::uint64_t hash = 0;
  for (std::size_t at = 0; at < bytes.size(); ++at) {
    hash = (hash << 1) + kGear[static_cast<unsigned char>(bytes[at])];
    if (hash >> 57 == 0 && at >= kShortestPiece) return bytes.substr(0, at + 1);
  }
  return bytes;
}

// Adds the item's new pieces to the text, and says where all of them are.
std::vector<Extent> add_pieces(std::string_view item, std::string& text,
                               absl::flat_hash_map<std::uint64_t, std::uint64_t>& begin_by_hash) {
  std::vector<Extent> extents;
  while (!item.empty()) {
    const std::string_view piece = first_piece(item);
    item.remove_prefix(piece.size());
    const auto is_at = [&](std::uint64_t begin) { return std::string_view(text).substr(begin).starts_with(piece); };
    if (!extents.empty() && is_at(extents.back().begin + extents.back().size)) {
      extents.back().size += piece.size();
      continue;
    }
    std::uint64_t& begin =
        begin_by_hash.try_emplace(XXH3_64bits(piece.data(), piece.size()), text.size()).first->second;
    if (!is_at(begin)) {
      begin = text.size();
      text += piece;
    }
    if (extents.empty() || extents.back().begin + extents.back().size != begin) extents.push_back({begin});
    extents.back().size += piece.size();
  }
  return extents;
}

}  // namespace

Encodings::Encodings(std::size_t count, const std::function<void(std::size_t, std::string&)>& append)
    : serial_(++last_serial),
      stored_{.ends = std::vector<std::uint64_t>(count), .list_bytes = std::vector<std::uint32_t>(count)} {
  std::string text;
  absl::flat_hash_map<std::uint64_t, std::uint64_t> begin_by_hash;
  for (std::size_t at = 0; at < count; ++at) {
    const std::size_t begin = text.size();
    append(at, text);
    if (text.size() - begin >= kLargeItem) {
      const std::string item = text.substr(begin);
      text.resize(begin);
      const std::string list = encode(add_pieces(item, text, begin_by_hash));
      text += list;
      stored_.list_bytes[at] = list.size();
    }
    stored_.ends[at] = text.size();
  }
  std::string room(LZ4_COMPRESSBOUND(kBlockBytes), '\0');
  for (std::size_t begin = 0; begin < text.size(); begin += kBlockBytes) {
    const int written =
        LZ4_compress_default(&text[begin], room.data(), static_cast<int>(std::min(kBlockBytes, text.size() - begin)),
                             static_cast<int>(room.size()));
    FROZEN_CHECK(written > 0);
    stored_.blocks.emplace_back(room, 0, written);
  }
}

Encodings::Encodings(Decoder& in) : serial_(++last_serial), stored_(in.get<Stored>()) {
  if (stored_.list_bytes.size() != size()) throw DecodeError("a page's lists differ in length");
}

void Encodings::append_to(std::string& out, std::size_t at) const {
  const std::uint64_t begin = at == 0 ? 0 : stored_.ends[at - 1];
  const std::uint64_t end = stored_.ends[at];
  if (stored_.list_bytes[at] == 0) return append_text(out, begin, end - begin);
  std::string list;
  append_text(list, end - stored_.list_bytes[at], stored_.list_bytes[at]);
  for (const Extent& extent : decode<std::vector<Extent>>(list)) append_text(out, extent.begin, extent.size);
}

void Encodings::append_text(std::string& out, std::uint64_t begin, std::uint64_t size) const {
  while (size > 0) {
    const std::string_view bytes = block(begin / kBlockBytes);
    if (begin % kBlockBytes >= bytes.size()) throw DecodeError("an item lies outside its page");
    const std::string_view part = bytes.substr(begin % kBlockBytes, size);
    out += part;
    begin += part.size();
    size -= part.size();
  }
}

// Snapshots and watchers read in order, so each thread keeps the last blocks that it has unpacked.
std::string_view Encodings::block(std::size_t number) const {
  struct Open {
    std::pair<std::uint64_t, std::size_t> name;
    std::string bytes;
  };
  thread_local std::array<Open, kBlocksKeptOpen> opened;
  Open& open = opened[number % kBlocksKeptOpen];
  if (open.name == std::pair(serial_, number)) return open.bytes;
  if (number >= stored_.blocks.size()) return {};
  const std::string& compressed = stored_.blocks[number];
  open.bytes.resize(kBlockBytes);
  const int read =
      LZ4_decompress_safe(compressed.data(), open.bytes.data(), static_cast<int>(compressed.size()), kBlockBytes);
  open.bytes.resize(std::max(read, 0));
  open.name = {serial_, number};
  return open.bytes;
}

}  // namespace frozen::ledger
