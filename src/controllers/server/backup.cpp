#include "server/backup.h"

#include <xxhash.h>
#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>

#include "base/codec.h"
#include "base/error.h"
#include "converter/old_ledger.h"

namespace hollowmere::server {
namespace {

constexpr std::string_view kFirstLine = "hollowmere backup 3\n";
constexpr std::array<std::string_view, 2> kOldFirstLines{"hollowmere backup 1\n", "hollowmere backup 2\n"};
constexpr std::size_t kWordBytes = 8;

void append_word(std::string& bytes, std::uint64_t word) {
  std::array<unsigned char, kWordBytes> little{};
  boost::endian::store_little_u64(little.data(), word);
  bytes.append(little.begin(), little.end());
}

std::uint64_t word_at(std::string_view bytes, std::size_t offset) {
  return boost::endian::load_little_u64(reinterpret_cast<const unsigned char*>(bytes.data() + offset));
}

}  // namespace

std::string encode_backup(std::uint64_t cluster, const ledger::Tables& tables, std::optional<Micros> wall_us) {
  std::string bytes(kFirstLine);
  append_word(bytes, cluster);
  ledger::save_tables(
      tables, [&](std::string_view piece) { bytes += piece; }, ledger::Form::backup, wall_us);
  append_word(bytes, XXH3_64bits(bytes.data(), bytes.size()));
  return bytes;
}

Backup decode_backup(std::string_view bytes) {
  const bool old = std::ranges::count(kOldFirstLines, bytes.substr(0, kFirstLine.size())) > 0;
  if (!old && !bytes.starts_with(kFirstLine)) throw InputError("this is not a backup, or is one from a newer version");
  const std::size_t start = kFirstLine.size() + kWordBytes;
  const std::size_t end = bytes.size() - kWordBytes;
  if (end < start || word_at(bytes, end) != XXH3_64bits(bytes.data(), end)) {
    throw InputError("the backup is cut short or damaged: its checksum is wrong");
  }
  try {
    const std::string_view state = bytes.substr(start, end - start);
    return {word_at(bytes, kFirstLine.size()),
            old ? converter::OldLedger(state).convert() : ledger::decode_tables(state)};
  } catch (const DecodeError& error) {
    throw InputError(std::string("the backup cannot be read: ") + error.what());
  }
}

}  // namespace hollowmere::server
