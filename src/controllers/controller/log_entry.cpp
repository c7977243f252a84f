#include "controller/log_entry.h"

#include <fmt/core.h>
#include <algorithm>
#include <stdexcept>

#include "admission/right_of_way.h"
#include "base/check.h"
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

// A fault that more chains share is not theirs, and is no reason to revoke them.
constexpr std::size_t kMostPassedOver = 8;

// False if that cannot help, since the work has failed with no chain named, or with this one passed over.
bool pass_over(ProposedEntry& proposed, const FailedCheck& failure) {
  ledger::FaultyChains& faulty = proposed.faulty;
  if (failure.chain.empty() || faulty.passed_over.size() == kMostPassedOver ||
      !faulty.passed_over.insert(failure.chain).second) {
    faulty.passed_over.clear();
    return false;
  }
  faulty.resting[failure.chain] = proposed.plant_us + ledger::kRestAfterFault;
  return true;
}

// The chain of an agent's report, or null for any other command.
const std::string* reported_chain(const ledger::Command& command) {
  if (const auto* started = std::get_if<ledger::Started>(&command.action)) return &started->id;
  if (const auto* confirm = std::get_if<ledger::Confirm>(&command.action)) return &confirm->id;
  const auto* checked = std::get_if<ledger::Checked>(&command.action);
  return checked != nullptr ? &checked->id : nullptr;
}

// A command also does the upkeep that earlier ones of its entry have left to it. So if it fails though it is a refusal
// already, the fault is in the last one before it that is none.
ledger::Command& culprit_of(ProposedEntry& proposed, const ledger::Command& failed) {
  ledger::Command* last = nullptr;
  for (Batch& batch : proposed.batches) {
    for (ledger::Command& command : batch.commands) {
      const auto* refuse = std::get_if<ledger::Refuse>(&command.action);
      if (refuse == nullptr || !ledger::is_internal_error(*refuse->refusal)) last = &command;
      if (&command != &failed) continue;
      CHECK(last != nullptr);
      return *last;
    }
  }
  throw std::logic_error("the command is not in its entry");
}

// The refusal has no claim, so the request's key stays unused.
void disarm(ProposedEntry& proposed, ledger::Command& command, const FailedCheck& failure) {
  const auto rest = [&](const std::string& id) {
    return proposed.faulty.resting.try_emplace(id, proposed.plant_us + ledger::kRestAfterFault).second;
  };
  if (const auto* repair = std::get_if<ledger::Repair>(&command.action)) {
    // The chain at fault may also be one that only gives way to an item.
    const bool is_item = std::ranges::count(repair->items, failure.chain, &ledger::Repair::Item::id) > 0;
    if ((is_item && rest(failure.chain)) || pass_over(proposed, failure)) return;
  }
  if (std::holds_alternative<ledger::SetHealth>(command.action) && pass_over(proposed, failure)) return;
  if (const std::string* id = reported_chain(command)) rest(*id);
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

LogEntry decide(ledger::Decider& decider, ProposedEntry proposed) {
  return try_to_decide(decider, proposed, [] { return false; }).value();
}

std::optional<LogEntry> try_to_decide(ledger::Decider& decider, ProposedEntry& proposed,
                                      absl::FunctionRef<bool()> is_late) {
  LogEntry entry;
  for (const Batch& batch : proposed.batches)
    entry.batches.push_back({batch.origin, batch.sequence, static_cast<std::uint32_t>(batch.commands.size())});
  const std::size_t count = count_effects(entry.batches);
  entry.effects.reserve(count);
  decider.beware_of(proposed.faulty.empty() ? nullptr : std::make_shared<const ledger::FaultyChains>(proposed.faulty));
  const auto advance = [&] { entry.effects.push_back(decider.advance(proposed.plant_us, proposed.wall_us)); };
  if (const std::optional<FailedCheck> failure = contain("a timed step", advance)) {
    if (pass_over(proposed, *failure)) return std::nullopt;
    CHECK(proposed.faulty.time_rests_until_us <= proposed.plant_us);  // or else nothing is left to leave out
    proposed.faulty.time_rests_until_us = proposed.plant_us + ledger::kRestAfterFault;
    return std::nullopt;
  }
  for (Batch& batch : proposed.batches) {
    std::size_t next = 0;
    const std::optional<FailedCheck> failure = contain("deciding", [&] {
      in_waves(batch.commands, [&](std::span<const ledger::Command> commands) {
        decider.ledger().prefetch(commands);
        for (const std::size_t end = next + commands.size(); next < end; ++next) {
          ledger::Command& command = batch.commands[next];
          command.gives_way.value |= std::holds_alternative<ledger::Decide>(command.action) && is_late();
          const bool more_follow = entry.effects.size() + 1 < count;
          ledger::Effects effects = decider.decide(command, more_follow);
          admission::RightOfWay::describe(command, effects);
          entry.effects.push_back(std::move(effects));
        }
      });
    });
    if (!failure) continue;
    disarm(proposed, culprit_of(proposed, batch.commands.at(next)), *failure);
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
