#include "controller/log_entry.h"

#include "base/codec.h"

namespace hollowmere::controller {

std::string encode_entry(Micros plant_us, std::size_t count, std::string_view batches) {
  return encode(plant_us).append(encode(count)).append(batches);
}

void apply_entry(ledger::Ledger& ledger, std::string_view bytes) {
  if (bytes.empty()) return;
  const auto entry = decode<LogEntry>(bytes);
  ledger.advance(entry.plant_us);
  for (const Batch& batch : entry.batches) {
    for (const ledger::Command& command : batch.commands) ledger.apply(command);
  }
  static_cast<void>(ledger.take_changes());
}

}  // namespace hollowmere::controller
