// Preloaded into a process, this adds to its monotonic clock the nanoseconds that the file named by $CLOCK_STEP_FILE
// holds, as one native 64-bit number. A test steps the clock by writing to that file. With $CLOCK_STEP_WALL it is
// the wall clock instead.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <ctime>

namespace {

const std::atomic<std::int64_t>& step_ns() {
  static const void* const mapped =
      mmap(nullptr, sizeof(std::int64_t), PROT_READ, MAP_SHARED, open(std::getenv("CLOCK_STEP_FILE"), O_RDONLY), 0);
  return *static_cast<const std::atomic<std::int64_t>*>(mapped);
}

}  // namespace

extern "C" int clock_gettime(clockid_t clock, timespec* reading) noexcept {
  constexpr std::int64_t kSecondNs = 1'000'000'000;
  const int result = static_cast<int>(syscall(SYS_clock_gettime, clock, reading));
  static const clockid_t stepped = std::getenv("CLOCK_STEP_WALL") != nullptr ? CLOCK_REALTIME : CLOCK_MONOTONIC;
  if (clock == stepped) {
    const std::int64_t ns = reading->tv_sec * kSecondNs + reading->tv_nsec + step_ns();
    *reading = {ns / kSecondNs, ns % kSecondNs};
  }
  return result;
}
