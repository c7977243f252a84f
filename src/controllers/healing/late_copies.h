#pragma once

#include <absl/container/flat_hash_map.h>
#include <optional>
#include <string>

#include "admission/write.h"
#include "ledger/ledger.h"

namespace hollowmere::healing {

// Release 0.5.0 has admitted stages with state on their sinks' hosts without a copy (model/state_copy.h). The leader
// puts such a chain again with one, as a client would. If that is refused or fails its trial, the chain runs on as it
// was.
class LateCopies {
 public:
  // No client's request has it.
  static constexpr admission::RequestId kRequest = UINT64_MAX;

  void on_new_ledger() { has_work_ = true; }
  // The put that is due, if any. Call it while this controller leads, and no failure is being dealt with.
  std::optional<admission::Write> next(const ledger::Ledger& ledger, Micros plant_now);
  void on_answer() { is_asking_ = false; }

 private:
  bool has_work_ = true;  // no chain comes to lack its copy unless it once has
  bool is_asking_ = false;
  Micros next_look_us_ = 0;
  std::uint64_t plant_version_ = 0;
  absl::flat_hash_map<std::string, Micros> tried_us_;  // by chain, on that plant
};

}  // namespace hollowmere::healing
