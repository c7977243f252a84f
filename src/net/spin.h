#pragma once

// A decision passes between threads a dozen times, and waking a thread on an idle core takes longer than its work.
// So a thread that has just handled one looks for the next for a moment before it sleeps, if cores are to spare.

#include <cstddef>

#include "base/time.h"

namespace boost::asio {
class io_context;
}

namespace hollowmere::net {

inline constexpr Micros kSpinFor = 2 * kMillisecond;

[[nodiscard]] bool may_spin();

// Looks for a ready handler until `until`, and says whether it ran one. It gives up at once unless spinning is allowed.
bool spin(boost::asio::io_context& context, Micros until);

// Allows this process's threads to spin while the machine has cores to spare. Without one, none spins.
class SpinGovernor {
 public:
  explicit SpinGovernor(std::size_t cores) : cores_(cores) {}

  // Returns when to call it again.
  Micros review(Micros now);

 private:
  std::size_t cores_;
  double running_ = 0;  // threads, on the whole machine
  Micros next_review_ = 0;
  Micros barred_until_ = 0;
};

}  // namespace hollowmere::net
