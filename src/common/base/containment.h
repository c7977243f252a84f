#pragma once

// Work on a copy of the ledger can be ended half way, since the copy can be thrown away. So a failed check there need
// not stop the process, and work that has grown too large can be given up. docs/internals/architecture.md has the
// rules.

#include <absl/functional/function_ref.h>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

namespace hollowmere {

struct FailedCheck {
  std::string cause;
  std::string chain;  // that the last safe point named, if any
};

// Containment is off until a process turns it on, so that a test stops at any failed check.
void set_containment(bool is_on);

// Runs `work`, and ends it at the first failed CHECK, or at a failed check of the standard library such as `at`. That
// is logged, counted and returned. The caller must then throw away all that the work can have changed.
[[nodiscard]] std::optional<FailedCheck> contain(std::string_view what, absl::FunctionRef<void()> work);

// For a destructor that puts a planner's bookings back, and so must not throw. It skips `undo` once the work has
// failed, and keeps a failure of `undo` itself for the next safe point or the end of the work.
void clean_up(absl::FunctionRef<void()> undo);

// Marks a place at which work on a copy may be ended by an exception, and names the chain that is worked on next.
void safe_point(std::string_view chain = {});

// While it lives, each safe point of its thread calls `look`, which may throw to end the work.
class Supervisor {
 public:
  using Look = std::function<void(std::string_view chain)>;

  explicit Supervisor(Look look);
  ~Supervisor();
  Supervisor(const Supervisor&) = delete;
  Supervisor& operator=(const Supervisor&) = delete;

 private:
  Look look_;
  const Look* outer_;
};

// The failures that this process has contained.
struct FailedChecks {
  std::uint64_t count = 0;
  std::string latest;  // for people
};
FailedChecks failed_checks();

// For check_failed: throws if this thread is inside `contain`.
void leave_contained_work(const std::string& cause);

}  // namespace hollowmere
