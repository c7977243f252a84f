#pragma once

#include <atomic>
#include <cstdint>
#include <string_view>

#include "replica/types.h"

namespace hollowmere::server {

// The simulated cuts between this controller and the rest. Safe from any thread.
class Cuts {
 public:
  explicit Cuts(std::uint32_t members) : members_(members) {}

  // "cut", "cut peers", "cut agents", "cut peer N", "cut to N", "cut from N" or "restore". Throws InputError.
  void obey(std::string_view line);

  [[nodiscard]] bool to(replica::Member peer) const { return (to_ >> peer & 1) != 0; }
  [[nodiscard]] bool from(replica::Member peer) const { return (from_ >> peer & 1) != 0; }
  [[nodiscard]] bool agents() const { return agents_; }

 private:
  std::uint32_t members_;
  std::atomic<std::uint32_t> to_ = 0;  // a bit for each member
  std::atomic<std::uint32_t> from_ = 0;
  std::atomic<bool> agents_ = false;
};

}  // namespace hollowmere::server
