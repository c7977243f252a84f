#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "base/time.h"

namespace hollowmere::carrier {

// A call that has a lane and a process.
struct Work {
  std::string program;
  Micros until_us = 0;      // by its declared time, in plant time
  bool is_overdue = false;  // its turns are over, so it may never end
};

// The jobs that are at work on one node's lanes. A job that was started late is still there when the next one's slots
// begin. One that overruns its booked time does not count any more, since nobody should wait for that.
class Lanes {
 public:
  void set_count(std::size_t count) { count_ = std::max<std::size_t>(count, 1); }
  [[nodiscard]] std::size_t count() const { return count_; }
  void take(std::uint64_t job, Micros booked_until_us) { jobs_.push_back({job, booked_until_us}); }
  void leave(std::uint64_t job) {
    std::erase_if(jobs_, [job](const Job& one) { return one.name == job; });
  }
  // When one is free at the latest, and `now_us` if one is free already.
  Micros free_at(Micros now_us) {
    std::erase_if(jobs_, [now_us](const Job& one) { return one.until_us <= now_us; });
    return jobs_.size() < count_ ? now_us : std::ranges::min(jobs_, {}, &Job::until_us).until_us;
  }

 private:
  struct Job {
    std::uint64_t name = 0;
    Micros until_us = 0;
  };

  std::size_t count_ = 1;
  std::vector<Job> jobs_;
};

}  // namespace hollowmere::carrier
