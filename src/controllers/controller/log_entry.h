#pragma once

#include <absl/functional/function_ref.h>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "base/tags.h"
#include "ledger/decider.h"
#include "ledger/faulty_chains.h"

namespace hollowmere::controller {

// The commands that one controller proposed together. One without commands is a barrier for reads.
struct Batch {
  std::uint64_t origin = 0;  // the proposer's boot number
  std::uint64_t sequence = 0;
  std::vector<ledger::Command> commands;
  TAGS(origin = 1, sequence = 2, commands = 3);
};

// As encode() gives it. Afterwards every command has its own encoding.
std::string encode_batch(Batch& batch);

// The commands that the leader decides together, and the times at which it does.
struct ProposedEntry {
  Micros plant_us = 0;
  std::vector<Batch> batches;
  Micros wall_us = 0;
  ledger::FaultyChains faulty;
};

// The content of an entry of the replicated log.
struct LogEntry {
  struct DecidedBatch {
    std::uint64_t origin = 0;
    std::uint64_t sequence = 0;
    std::uint32_t commands = 0;
    TAGS(origin = 1, sequence = 2, commands = 3);
  };

  std::vector<DecidedBatch> batches;
  std::vector<ledger::Effects> effects;  // those of the passing of time, and then those of each command
};

[[nodiscard]] LogEntry decide(ledger::Decider& decider, ProposedEntry proposed);
// The same, but it gives nothing if a check fails. The decider is then of no use, and `proposed` has become what to
// decide on a new one: it names the chain at fault, or the command has become a refusal.
// Once `is_late` says so, the clients' puts and retires that are left are marked to give way.
[[nodiscard]] std::optional<LogEntry> try_to_decide(ledger::Decider& decider, ProposedEntry& proposed,
                                                    absl::FunctionRef<bool()> is_late);

std::string encode_entry(const LogEntry& entry);
// The ledger must be as the entry before has left it. Throws DecodeError.
LogEntry decode_entry(std::string_view bytes, const ledger::Ledger& ledger);

// Applies a stored entry to a ledger, for a tool that reads a stopped controller's directory.
void apply_entry(ledger::Ledger& ledger, std::string_view bytes);

}  // namespace hollowmere::controller
