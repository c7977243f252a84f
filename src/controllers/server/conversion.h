#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "replica/types.h"

namespace hollowmere::converter {
class OldLedger;
}

namespace hollowmere::server {

// Stands between a replica and its state machine, and turns a snapshot of an earlier release, with the old entries
// after it, into one snapshot of today's format. Everything else passes as it is. The members' old logs may end at
// different places. Only committed entries come here, so all members convert the same ones.
//
// The old entries are over at the first one in today's form, or when the member's quarantine ends: that takes an entry
// made since this program started. Members may notice at different places, but only empty entries lie between those.
class Conversion {
 public:
  Conversion();
  ~Conversion();

  [[nodiscard]] static bool has_old(const std::vector<replica::Notice>& notices);
  [[nodiscard]] bool under_way() const { return replay_ != nullptr; }
  // Throws DecodeError.
  [[nodiscard]] std::vector<replica::Notice> pass(std::vector<replica::Notice> notices);
  // What the last call converted, if anything. Once it is saved, no old entry is replayed again.
  [[nodiscard]] std::optional<replica::Snapshot> take_converted();

 private:
  std::unique_ptr<converter::OldLedger> replay_;
  replica::Snapshot reached_;
  std::optional<replica::Snapshot> converted_;
};

}  // namespace hollowmere::server
