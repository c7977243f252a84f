#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "ledger/ledger.h"

namespace hollowmere::controller {

// The commands that one controller proposed together. One without commands is a barrier for reads.
struct Batch {
  std::uint64_t origin = 0;  // the proposer's boot number
  std::uint64_t sequence = 0;
  std::vector<ledger::Command> commands;
};

// The content of an entry of the replicated log.
struct LogEntry {
  Micros plant_us = 0;
  std::vector<Batch> batches;
};

// The encoding of a LogEntry, from those of its batches.
std::string encode_entry(Micros plant_us, std::size_t count, std::string_view batches);

// Applies a stored entry to a ledger, for a tool that reads a stopped controller's directory.
void apply_entry(ledger::Ledger& ledger, std::string_view bytes);

}  // namespace hollowmere::controller
