#pragma once

// An entry of a log of format 4.

#include <cstdint>
#include <string_view>
#include <vector>

#include "converter/frozen/ledger/command.h"

namespace frozen::ledger {

struct Batch {
  std::uint64_t origin = 0;
  std::uint64_t sequence = 0;
  std::vector<Command> commands;
  FROZEN_TAGS(origin = 1, sequence = 2, commands = 3);
};

struct LogEntry {
  Micros plant_us = 0;
  std::vector<Batch> batches;
  Micros wall_us = 0;
  FROZEN_TAGS(plant_us = 1, batches = 2, wall_us = 3);
};

// The first byte of such an entry. One of formats 1 to 3 begins with an even byte.
inline constexpr char kEntryMark = 1;

// Throws DecodeError.
LogEntry decode_entry(std::string_view bytes);

}  // namespace frozen::ledger
