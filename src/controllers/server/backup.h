#pragma once

// A backup is a first line that says what it is, the cluster's id, the ledger, and a checksum of all three.

#include <cstdint>
#include <string>
#include <string_view>

#include "ledger/tables.h"

namespace hollowmere::server {

struct Backup {
  std::uint64_t cluster = 0;
  ledger::Tables tables;
};

std::string encode_backup(std::uint64_t cluster, const ledger::Tables& tables,
                          std::optional<Micros> wall_us = std::nullopt);
// Throws InputError.
Backup decode_backup(std::string_view bytes);

}  // namespace hollowmere::server
