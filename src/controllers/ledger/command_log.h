#pragma once

#include <cstdint>
#include <functional>

#include "ledger/command.h"

namespace hollowmere::ledger {

// What became of a proposed command.
struct CommitResult {
  enum Kind : std::uint8_t {
    applied,
    lost,     // it is not in the log, and never will be
    unknown,  // a snapshot has skipped the part of the log where it may be
  };

  Kind kind = applied;
  Outcome outcome;
};

// The replicated log, as the parts of a controller see it. Callbacks run on the thread that applies the log.
class CommandLog {
 public:
  using Done = std::function<void(CommitResult)>;

  // `done` may be empty.
  virtual void propose(Command command, Done done) = 0;
  // Calls `done` once this controller has applied everything that was committed before now.
  virtual void barrier(std::function<void()> done) = 0;

 protected:
  ~CommandLog() = default;
};

}  // namespace hollowmere::ledger
