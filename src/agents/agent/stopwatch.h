#pragma once

#include <absl/container/btree_map.h>
#include <optional>
#include <string>
#include <tuple>

#include "frames/orders.h"
#include "protocol/timings.h"

namespace hollowmere::agent {

// Gathers the real delays, run times and ages into histograms. `now` is the agent's own clock.
class Stopwatch {
 public:
  void add(const protocol::Timed& subject, Micros us, Micros now);
  void add_age(const carrier::ResultAge& result, Micros now);
  void add_saved(const carrier::SavedResult& result, Micros now);
  // The carrier has now shed so many messages in all.
  void note_shed(std::uint64_t messages, Micros now);
  // Nothing unless a report is due.
  [[nodiscard]] std::optional<protocol::Timings> take_report(Micros now);
  // The next one is due at once, if anything has been measured.
  void report_now() { next_report_ = next_report_ == kNever ? kNever : 0; }

 private:
  struct Record {
    analysis::Histogram newer;
    analysis::Histogram older;
    analysis::Histogram total;
    Micros block = 0;
    std::int64_t in_block = 0;
  };

  struct AgeRecord {
    analysis::Histogram newer;
    analysis::Histogram older;
    std::int64_t newer_too_old = 0;
    std::int64_t older_too_old = 0;
    std::int64_t newer_beyond_rate = 0;
    std::int64_t older_beyond_rate = 0;
  };

  struct SavedRecord {
    std::int64_t results = 0;
    Micros last = 0;
  };

  void start_reporting(Micros now);
  void forget_old(Micros now);

  absl::btree_map<protocol::Timed, Record> records_;
  absl::btree_map<std::tuple<std::string, NodeIndex, Micros>, AgeRecord> ages_;  // by chain, sink and deadline
  absl::btree_map<std::tuple<std::string, NodeIndex, NodeIndex, NodeIndex>, SavedRecord> saved_;  // as in SavedLate
  Micros next_report_ = kNever;
  Micros newer_since_ = 0;
  std::uint64_t messages_shed_ = 0;
  Micros overloaded_until_ = -kNever;
};

}  // namespace hollowmere::agent
