#include "controller/log_entry.h"

#include <fmt/core.h>

#include "admission/right_of_way.h"
#include "base/codec.h"
#include "base/containment.h"
#include "ledger/internal_error.h"

namespace hollowmere::controller {
namespace {

// The first byte of an entry. Those that releases up to 0.4.0 wrote begin with 1 or with an even byte.
constexpr std::string_view kEntryMark = "\x03";

constexpr std::size_t kLongestHead = 40;  // of a batch

struct EncodedEntry {
  std::vector<LogEntry::DecidedBatch> batches;
  std::string_view effects;
  TAGS(batches = 4, effects = 5);
};

// A Batch whose commands are encoded already.
struct EncodedBatch {
  std::uint64_t origin = 0;
  std::uint64_t sequence = 0;
  std::vector<std::string_view> commands;
  TAGS(origin = 1, sequence = 2, commands = 3);
};

std::size_t count_effects(const std::vector<LogEntry::DecidedBatch>& batches) {
  std::size_t count = 1;
  for (const LogEntry::DecidedBatch& batch : batches) count += batch.commands;
  return count;
}

// The refusal has no claim, so the request's key stays unused.
void disarm(ledger::Command& command, const FailedCheck& failure) {
  auto* repair = std::get_if<ledger::Repair>(&command.action);
  const auto is_at_fault = [&](const ledger::Repair::Item& item) { return item.id == failure.chain; };
  if (repair == nullptr || std::erase_if(repair->items, is_at_fault) == 0)
    command = {ledger::Refuse{ledger::internal_error()}};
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

LogEntry decide(ledger::Decider& decider, const ProposedEntry& proposed) {
  ProposedEntry amended;
  return try_to_decide(decider, proposed, amended).value();
}

std::optional<LogEntry> try_to_decide(ledger::Decider& decider, const ProposedEntry& proposed, ProposedEntry& amended) {
  LogEntry entry;
  for (const Batch& batch : proposed.batches)
    entry.batches.push_back({batch.origin, batch.sequence, static_cast<std::uint32_t>(batch.commands.size())});
  const std::size_t count = count_effects(entry.batches);
  entry.effects.reserve(count);
  entry.effects.push_back(decider.advance(proposed.plant_us, proposed.wall_us));
  for (const Batch& batch : proposed.batches) {
    const std::size_t effects_before = entry.effects.size();
    const std::optional<FailedCheck> failure = contain("deciding", [&] {
      in_waves(batch.commands, [&](std::span<const ledger::Command> commands) {
        decider.ledger().prefetch(commands);
        for (const ledger::Command& command : commands) {
          const bool more_follow = entry.effects.size() + 1 < count;
          ledger::Effects effects = decider.decide(command, more_follow);
          admission::RightOfWay::describe(command, effects);
          entry.effects.push_back(std::move(effects));
        }
      });
    });
    if (!failure) continue;
    amended = proposed;
    disarm(amended.batches[&batch - proposed.batches.data()].commands.at(entry.effects.size() - effects_before),
           *failure);
    return std::nullopt;
  }
  return entry;
}

std::string encode_entry(const LogEntry& entry) {
  const std::string effects = ledger::encode_effects(entry.effects);
  std::string bytes(kEntryMark);
  // The log keeps the string, and one that had to grow would waste up to half of its memory.
  bytes.reserve(effects.size() + (1 + entry.batches.size()) * kLongestHead);
  Encoder(bytes).put(EncodedEntry{entry.batches, effects});
  return bytes;
}

LogEntry decode_entry(std::string_view bytes, const ledger::Ledger& ledger) {
  if (!bytes.starts_with(kEntryMark)) throw DecodeError("an entry of the log has an unknown form");
  try {
    auto encoded = decode<EncodedEntry>(bytes.substr(kEntryMark.size()));
    LogEntry entry{std::move(encoded.batches), ledger::decode_effects(encoded.effects, ledger)};
    if (entry.effects.size() != count_effects(entry.batches)) throw DecodeError("its effects do not match its batches");
    return entry;
  } catch (const DecodeError& error) {
    throw DecodeError(
        fmt::format("an entry of the log cannot be read ({}); a newer release may have written it", error.what()));
  }
}

void apply_entry(ledger::Ledger& ledger, std::string_view bytes) {
  if (bytes.empty()) return;
  for (const ledger::Effects& effects : decode_entry(bytes, ledger).effects) ledger.replay(effects);
  static_cast<void>(ledger.take_changes());
}

}  // namespace hollowmere::controller
