#include "attachment/exit_watch.h"

#include <fmt/core.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>
#include <array>
#include <csignal>
#include <fstream>
#include <limits>
#include <string>
#include <string_view>

namespace hollowmere::attachment {
namespace {

// A set of signals, as /proc shows it.
constexpr std::uint64_t bit_of(int signal) { return std::uint64_t{1} << (signal - 1); }

// The number on the line that begins with that word.
std::optional<std::uint64_t> number_in(const std::string& path, std::string_view name, bool is_hex) {
  std::ifstream file(path);
  for (std::string word; file >> word; file.ignore(std::numeric_limits<std::streamsize>::max(), '\n')) {
    std::uint64_t number = 0;
    if (word == name && file >> (is_hex ? std::hex : std::dec) >> number) return number;
  }
  return std::nullopt;
}

std::optional<std::uint64_t> kills_for_memory() { return number_in("/proc/vmstat", "oom_kill", false); }

// A signal that ends a process at once stays pending for as long as its parent has not reaped it.
std::uint64_t pending_signals(pid_t process) {
  return number_in(fmt::format("/proc/{}/status", process), "ShdPnd:", true).value_or(0);
}

// From Linux 6.15 on, the descriptor keeps the exit status of a process that has been reaped. This is `pidfd_info` of
// <linux/pidfd.h>, which older headers lack.
std::optional<int> status_of_reaped(int descriptor) {
  constexpr std::uint64_t kHasExit = 8;
  struct Info {
    std::uint64_t mask = kHasExit;
    std::array<std::uint32_t, 13> ids{};
    std::int32_t status = 0;
  } info;
  if (ioctl(descriptor, _IOWR(0xFF, 11, Info), &info) != 0 || (info.mask & kHasExit) == 0) return std::nullopt;
  return info.status;
}

}  // namespace

ExitWatch::ExitWatch(pid_t process)
    : process_(process),
      descriptor_(static_cast<int>(syscall(SYS_pidfd_open, process, 0))),
      kills_for_memory_(kills_for_memory()) {}

bool ExitWatch::was_killed() const {
  // In this order, since the parent may reap the process between the two questions.
  std::uint64_t signals = pending_signals(process_);
  if (const auto status = status_of_reaped(descriptor()))
    signals = WIFSIGNALED(*status) ? bit_of(WTERMSIG(*status)) : 0;
  // A frame can be the cause of a lack of memory.
  if ((signals & bit_of(SIGKILL)) != 0) return kills_for_memory_ && kills_for_memory_ == kills_for_memory();
  return (signals & (bit_of(SIGTERM) | bit_of(SIGINT) | bit_of(SIGHUP))) != 0;
}

}  // namespace hollowmere::attachment
