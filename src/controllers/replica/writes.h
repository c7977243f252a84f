#pragma once

#include <optional>
#include <utility>

#include "base/time.h"
#include "replica/replica.h"

namespace hollowmere::replica {

// What is on a member's disk, what is on its way there and what waits. All that gathers during one write of the log
// goes into the next, so a busy log pays for fewer syncs.
class Writes {
 public:
  Writes(const HardState& hard_state, Index snapshot_index) : durable_(hard_state), saved_(snapshot_index) {}

  [[nodiscard]] const HardState& durable() const { return durable_; }
  // How long the write under way has taken so far, and how long the last one took.
  [[nodiscard]] Micros busy_for(Micros now) const { return writing_ ? now - writing_->since : 0; }
  [[nodiscard]] Micros last_took() const { return last_took_; }

  // The entry replaces everything from its index on.
  void add(const Entry& entry, Term previous_term);
  void forget_waiting_entries() { waiting_.entries.clear(); }
  // Dropped unless it is newer than every snapshot before it. Only one from the leader has its data already.
  void add(Snapshot snapshot, Source state, Garbage& garbage);

  // Starts each kind of write that is needed and not under way.
  void start(const HardState& hard_state, Micros now, Output& output);
  void start_reading(Output& output) { output.snapshot_read |= !std::exchange(reading_, true); }
  void finish_reading() { reading_ = false; }
  // Starts the write that begins another lineage, once nothing else is under way. Returns whether it did.
  bool start_join(const Lineage& lineage, const HardState& hard_state, Micros now, Output& output);

  // Returns the last entry that was written, or one of index 0.
  Entry finish_log(Micros now);
  Snapshot finish_snapshot();

 private:
  struct Writing {
    HardState hard_state;
    Entry last;
    Micros since = 0;
  };

  HardState durable_;
  LogWrite waiting_;
  std::optional<Writing> writing_;
  Micros last_took_ = 0;

  Index saved_;
  std::optional<Snapshot> waiting_snapshot_;
  Source waiting_state_;
  std::optional<Snapshot> saving_;
  bool reading_ = false;
};

}  // namespace hollowmere::replica
