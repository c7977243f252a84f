#include "base/machine.h"

#include <absl/strings/str_split.h>
#include <pthread.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>
#include <algorithm>
#include <cmath>
#include <fstream>
#include <sstream>
#include <vector>

// Null in a program that is linked without jemalloc.
extern "C" [[gnu::weak]] int mallctl(const char* name, void* old, std::size_t* old_size, void* value, std::size_t size);

namespace hollowmere {
namespace {

namespace fs = std::filesystem;

constexpr double kUnlimited = 1e18;

// The number at `position` in a file of control groups, where "max" and -1 mean that there is no limit.
double limit_in(const fs::path& file, int position = 0) {
  std::istringstream words(read_system_file(file));
  double value = 0;
  for (int i = 0; i <= position; ++i) words >> value;
  return words && value > 0 ? value : kUnlimited;
}

// The least that `limit` gives for any of this process's control groups and their ancestors, of either version.
template <class Limit>
double least_limit(Limit limit) {
  double least = kUnlimited;
  std::istringstream lines(read_system_file("/proc/self/cgroup"));
  for (std::string line; std::getline(lines, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3) continue;
    fs::path group = fs::path("/sys/fs/cgroup") / fields[1];
    for (const fs::path& name : fs::path(fields[2])) {
      group /= name.relative_path();
      least = std::min(least, limit(group));
    }
  }
  return least;
}

double cpu_quota(const fs::path& group) {
  const auto share = [](double quota, double period) { return quota == kUnlimited ? kUnlimited : quota / period; };
  return std::min(share(limit_in(group / "cpu.max"), limit_in(group / "cpu.max", 1)),
                  share(limit_in(group / "cpu.cfs_quota_us"), limit_in(group / "cpu.cfs_period_us")));
}

}  // namespace

std::string read_system_file(const fs::path& path) {
  std::ostringstream text;
  text << std::ifstream(path).rdbuf();
  return text.str();
}

double usable_core_time() {
  cpu_set_t allowed;
  const int cores = sched_getaffinity(0, sizeof allowed, &allowed) == 0 ? CPU_COUNT(&allowed) : CPU_SETSIZE;
  return std::min<double>(core_quota(), cores);
}

std::size_t usable_cores() { return static_cast<std::size_t>(std::max(usable_core_time(), 1.0)); }

double core_quota() { return least_limit(cpu_quota); }

bool ask_for_real_time(int priority) {
  const sched_param parameters{.sched_priority = priority};
  return pthread_setschedparam(pthread_self(), SCHED_FIFO, &parameters) == 0;
}

double usable_bytes() {
  const double installed = static_cast<double>(sysconf(_SC_PHYS_PAGES)) * static_cast<double>(sysconf(_SC_PAGESIZE));
  return std::min(installed, least_limit([](const fs::path& group) {
                    return std::min(limit_in(group / "memory.max"), limit_in(group / "memory.limit_in_bytes"));
                  }));
}

double usable_tasks() {
  rlimit tasks{};
  getrlimit(RLIMIT_NPROC, &tasks);
  return std::min(static_cast<double>(tasks.rlim_cur),
                  least_limit([](const fs::path& group) { return limit_in(group / "pids.max"); }));
}

std::int64_t bytes_held_by_thread() {
  std::uint64_t allocated = 0;
  std::uint64_t freed = 0;
  std::size_t size = sizeof allocated;
  if (mallctl != nullptr && mallctl("thread.allocated", &allocated, &size, nullptr, 0) == 0 &&
      mallctl("thread.deallocated", &freed, &size, nullptr, 0) == 0)
    return static_cast<std::int64_t>(allocated - freed);
  std::int64_t mapped_pages = 0;
  std::int64_t resident_pages = 0;
  std::istringstream(read_system_file("/proc/self/statm")) >> mapped_pages >> resident_pages;
  return resident_pages * sysconf(_SC_PAGESIZE);
}

void return_free_pages_in_background() {
  bool on = true;
  if (mallctl != nullptr) mallctl("background_thread", nullptr, nullptr, &on, sizeof on);
}

}  // namespace hollowmere
