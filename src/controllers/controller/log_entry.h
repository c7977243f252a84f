#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "base/tags.h"
#include "ledger/ledger.h"

namespace hollowmere::controller {

// The commands that one controller proposed together. One without commands is a barrier for reads.
struct Batch {
  std::uint64_t origin = 0;  // the proposer's boot number
  std::uint64_t sequence = 0;
  std::vector<ledger::Command> commands;
  TAGS(origin = 1, sequence = 2, commands = 3);
};

// The content of an entry of the replicated log.
struct LogEntry {
  Micros plant_us = 0;
  std::vector<Batch> batches;
  Micros wall_us = 0;  // by the leader's clock
  TAGS(plant_us = 1, batches = 2, wall_us = 3);
};

// As encode() gives it. Afterwards every command has its own encoding.
std::string encode_batch(Batch& batch);

std::string encode_entry(const LogEntry& entry);
// The same, from the encodings of its batches, one after another.
std::string encode_entry(Micros plant_us, Micros wall_us, std::string_view batches);
// Throws DecodeError. The batches from the origin `own` come without their commands, which their proposer still has.
LogEntry decode_entry(std::string_view bytes, std::optional<std::uint64_t> own = std::nullopt);

// Applies a stored entry to a ledger, for a tool that reads a stopped controller's directory.
void apply_entry(ledger::Ledger& ledger, std::string_view bytes);

}  // namespace hollowmere::controller
