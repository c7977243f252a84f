#include "controller/log_entry.h"

#include <fmt/core.h>

#include "base/codec.h"

namespace hollowmere::controller {
namespace {

// The first byte of an entry. Those that releases up to 0.4.0 wrote begin with 1 or with an even byte.
constexpr std::string_view kEntryMark = "\x03";

constexpr std::size_t kLongestHead = 40;  // of a batch or an entry
constexpr std::size_t kLongestTag = 1;

// A LogEntry whose batches are encoded already.
struct EncodedEntry {
  Micros plant_us = 0;
  std::vector<std::string_view> batches;
  Micros wall_us = 0;
  TAGS(plant_us = 1, batches = 2, wall_us = 3);
};

// A Batch whose commands are encoded already.
struct EncodedBatch {
  std::uint64_t origin = 0;
  std::uint64_t sequence = 0;
  std::vector<std::string_view> commands;
  TAGS(origin = 1, sequence = 2, commands = 3);
};

// A Batch without its commands.
struct BatchHead {
  std::uint64_t origin = 0;
  std::uint64_t sequence = 0;
  TAGS(origin = 1, sequence = 2);
};

template <class Entry>
std::string encode_marked(const Entry& entry, std::size_t room = 0) {
  std::string bytes(kEntryMark);
  bytes.reserve(room);
  Encoder(bytes).put(entry);
  return bytes;
}

}  // namespace

std::string encode_batch(Batch& batch) {
  EncodedBatch encoded{batch.origin, batch.sequence};
  encoded.commands.reserve(batch.commands.size());
  std::size_t size = 0;
  for (ledger::Command& command : batch.commands) {
    std::string& bytes = command.encoded.value;
    if (bytes.empty()) bytes = encode(command);
    encoded.commands.push_back(decode<std::string_view>(bytes));
    size += bytes.size() + 1;
  }
  std::string bytes;
  bytes.reserve(kLongestHead + size);
  Encoder(bytes).put(encoded);
  return bytes;
}

std::string encode_entry(const LogEntry& entry) { return encode_marked(entry); }

std::string encode_entry(Micros plant_us, Micros wall_us, std::string_view batches) {
  EncodedEntry entry{.plant_us = plant_us, .wall_us = wall_us};
  for (Decoder in(batches); !in.done();) entry.batches.push_back(in.get<std::string_view>());
  // The log keeps the string, and one that had to grow would waste up to half of its memory.
  return encode_marked(entry, kLongestHead + batches.size() + entry.batches.size() * kLongestTag);
}

LogEntry decode_entry(std::string_view bytes, std::optional<std::uint64_t> own) {
  if (!bytes.starts_with(kEntryMark)) throw DecodeError("an entry of the log has an unknown form");
  try {
    const auto encoded = decode<EncodedEntry>(bytes.substr(kEntryMark.size()));
    LogEntry entry{.plant_us = encoded.plant_us, .wall_us = encoded.wall_us};
    entry.batches.reserve(encoded.batches.size());
    for (const std::string_view fields : encoded.batches) {
      // A message by itself is its length and its fields, just as a text is.
      const std::string batch = encode(fields);
      const auto head = decode<BatchHead>(batch);
      entry.batches.push_back(head.origin == own ? Batch{head.origin, head.sequence} : decode<Batch>(batch));
    }
    return entry;
  } catch (const DecodeError& error) {
    throw DecodeError(
        fmt::format("an entry of the log cannot be read ({}); a newer release may have written it", error.what()));
  }
}

void apply_entry(ledger::Ledger& ledger, std::string_view bytes) {
  if (bytes.empty()) return;
  const auto entry = decode_entry(bytes);
  ledger.advance(entry.plant_us, entry.wall_us);
  for (const Batch& batch : entry.batches) {
    for (const ledger::Command& command : batch.commands) ledger.apply(command);
  }
  static_cast<void>(ledger.take_changes());
}

}  // namespace hollowmere::controller
