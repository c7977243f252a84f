#pragma once

#include <deque>
#include <functional>

#include "controller/outbox.h"
#include "ledger/command_log.h"

namespace hollowmere::controller {

// Makes reads and dry runs linearizable. Each waits for a barrier that was proposed after it came; those that come
// together share one.
class Reads {
 public:
  struct Read {
    RequestId id = 0;
    Request request;
    Micros arrived = 0;
  };
  // Gets those for which the ledger has caught up.
  using OnReady = std::function<void(std::vector<Read>)>;

  Reads(ledger::CommandLog& log, OnReady on_ready) : log_(log), on_ready_(std::move(on_ready)) {}

  void add(Read read) { waiting_.push_back(std::move(read)); }
  // Proposes a barrier for those that have none. Only while there is a leader, so that none pile up.
  void work();
  // Drops the oldest for as long as `refuse` says that it has answered them.
  void expire(const std::function<bool(const Read&)>& refuse);
  [[nodiscard]] std::size_t size() const { return waiting_.size(); }

 private:
  ledger::CommandLog& log_;
  OnReady on_ready_;
  std::deque<Read> waiting_;
  // Reads are numbered as they come.
  std::uint64_t first_ = 0;    // the one in front
  std::uint64_t covered_ = 0;  // those below it have a barrier
};

}  // namespace hollowmere::controller
