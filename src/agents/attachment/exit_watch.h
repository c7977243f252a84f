#pragma once

#include <sys/types.h>
#include <cstdint>
#include <optional>

#include "base/descriptor.h"

namespace hollowmere::attachment {

// Tells when and why a user's process has ended, though the agent is not its parent and may be another user.
class ExitWatch {
 public:
  ExitWatch() = default;
  explicit ExitWatch(pid_t process);

  // It becomes readable at the end. Negative if the kernel does not let the agent see the process.
  [[nodiscard]] int descriptor() const { return descriptor_.get(); }

  // Whether it is ending by a signal with which people and service managers stop a process. False for a crash, for a
  // kill that may be the kernel's for lack of memory, and whenever the kernel does not say.
  [[nodiscard]] bool was_killed() const;

 private:
  pid_t process_ = 0;
  Descriptor descriptor_;
  std::optional<std::uint64_t> kills_for_memory_;  // on the whole machine, when the watch began
};

}  // namespace hollowmere::attachment
