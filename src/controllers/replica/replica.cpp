#include "replica/replica.h"

#include <utility>

#include "replica/core.h"

namespace hollowmere::replica {

Replica::Replica(const Options& options, Stored stored, std::uint64_t seed, Micros now)
    : core_(std::make_unique<Core>(options, std::move(stored), seed, now)) {}

Replica::~Replica() = default;

void Replica::receive(std::string_view message, Micros now) { core_->receive(message, now); }

void Replica::log_written(Micros now) {
  if (std::unique_ptr<Core> successor = core_->log_written(now)) core_ = std::move(successor);
}

void Replica::snapshot_written(Micros now) { core_->snapshot_written(now); }
void Replica::snapshot_read(Snapshot snapshot, Micros now) { core_->snapshot_read(std::move(snapshot), now); }
void Replica::applier_ran(Micros now) { core_->applier_ran(now); }

void Replica::hurry(Micros now) { core_->hurry(now); }
void Replica::submit(Term term, Bytes data) { core_->submit(term, std::move(data)); }
void Replica::compact(Index index, Source state) { core_->compact(index, std::move(state)); }
Output Replica::flush(Micros now) { return core_->flush(now); }
Micros Replica::deadline() const { return core_->deadline(); }
Status Replica::status() const { return core_->status(); }

}  // namespace hollowmere::replica
