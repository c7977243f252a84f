#pragma once

// Reads what releases 0.1.0 to 0.4.0 stored. This is all that the product sees of the converter.

#include <cstdint>
#include <memory>
#include <string_view>

#include "delivery/record.h"
#include "ledger/tables.h"

namespace hollowmere::converter {

// Whether one of those releases wrote these bytes of a snapshot or a backup, or of a log entry that is not empty.
[[nodiscard]] bool is_old_snapshot(std::string_view bytes);
[[nodiscard]] bool is_old_entry(std::string_view bytes);

// With `access`, the chains are left out, and only the entries about tokens and revoked keys are replayed.
enum class Wanted : std::uint8_t { everything, access };

// An old snapshot and the entries after it. An entry means what its own release made of it, because clients were told
// so. Every function throws DecodeError.
class OldLedger {
 public:
  explicit OldLedger(std::string_view snapshot, Wanted wanted = Wanted::everything);
  ~OldLedger();

  void apply(std::string_view entry);
  // Gives today's tables. They never overbook, and hold no grant without a proof. The same snapshot and entries give
  // the same tables on every controller.
  [[nodiscard]] ledger::Tables convert() &&;

 private:
  class Replay;
  std::unique_ptr<Replay> replay_;
};

// Only the tokens and revoked keys of an old snapshot. Throws DecodeError.
[[nodiscard]] ledger::AccessPtr access_in(std::string_view snapshot);

// The notes of a data directory of that format. Throws DecodeError.
[[nodiscard]] delivery::Checkpoint convert_notes(std::uint32_t format, std::string_view bytes);

}  // namespace hollowmere::converter
