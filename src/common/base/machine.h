#pragma once

// What this machine has to spare, within this process's limits and those of its control groups. For shells only.

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <string>

namespace hollowmere {

// Empty if it cannot be read, as happens under /proc whenever a process exits.
std::string read_system_file(const std::filesystem::path& path);

// At least 1.
std::size_t usable_cores();
// How many cores' time it can use, which under a quota may be a fraction.
double usable_core_time();
// How many cores' time its control groups allow it. Huge if they set no quota.
double core_quota();
double usable_bytes();
// Processes and threads together.
double usable_tasks();

// Gives this thread that priority of SCHED_FIFO. False if that is not allowed.
bool ask_for_real_time(int priority);

// What this thread has allocated, less what it has freed. Only the difference of two readings means anything. Without
// jemalloc, as under a sanitizer, it is the resident memory of the whole process.
std::int64_t bytes_held_by_thread();

// Starts the allocator's own thread. Otherwise free pages go back to the kernel only during their thread's later calls,
// which an idle planner never makes.
void return_free_pages_in_background();

}  // namespace hollowmere
