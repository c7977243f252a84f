#pragma once

namespace hollowmere::replica {

// While it lives, this process gets through so many calls that change or sync a file, and no further.
class Interruption {
 public:
  enum Kind { killed, disk_full };
  static constexpr int kKilledStatus = 9;

  Interruption(Kind kind, int calls);
  ~Interruption();
  Interruption(const Interruption&) = delete;
  Interruption& operator=(const Interruption&) = delete;
};

}  // namespace hollowmere::replica
