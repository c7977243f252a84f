#include "replica/writes.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace hollowmere::replica {

void Writes::add(const Entry& entry, Term previous_term) {
  std::vector<Entry>& entries = waiting_.entries;
  while (!entries.empty() && entries.back().index >= entry.index) entries.pop_back();
  if (entries.empty()) waiting_.previous_term = previous_term;
  entries.push_back(entry);
}

void Writes::add(Snapshot snapshot, Source state, Garbage& garbage) {
  const Index newest =
      std::max({saved_, saving_ ? saving_->index : 0, waiting_snapshot_ ? waiting_snapshot_->index : 0});
  if (snapshot.index > newest) {
    waiting_snapshot_ = std::move(snapshot);
    waiting_state_.swap(state);
  }
  if (state) garbage.push_back(std::move(state));
}

void Writes::start(const HardState& hard_state, Micros now, Output& output) {
  if (!writing_ && (hard_state != durable_ || !waiting_.entries.empty())) {
    writing_ = Writing{hard_state, waiting_.entries.empty() ? Entry{} : waiting_.entries.back(), now};
    waiting_.hard_state = hard_state;
    waiting_.covered = saved_;
    output.log_write = std::exchange(waiting_, {});
  }
  if (saving_ || !waiting_snapshot_) return;
  saving_ = std::exchange(waiting_snapshot_, std::nullopt);
  output.snapshot_write = {saving_->index, saving_->term, std::move(waiting_state_)};
}

bool Writes::start_join(const Lineage& lineage, const HardState& hard_state, Micros now, Output& output) {
  if (writing_ || saving_ || reading_) return false;
  writing_ = Writing{hard_state, {}, now};
  output.log_write = LogWrite{.join = lineage, .hard_state = hard_state};
  return true;
}

Entry Writes::finish_log(Micros now) {
  CHECK(writing_.has_value());
  Writing done = *std::exchange(writing_, std::nullopt);
  durable_ = done.hard_state;
  last_took_ = now - done.since;
  return std::move(done.last);
}

Snapshot Writes::finish_snapshot() {
  CHECK(saving_.has_value());
  saved_ = saving_->index;
  return *std::exchange(saving_, std::nullopt);
}

}  // namespace hollowmere::replica
