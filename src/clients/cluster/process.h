#pragma once

// Starts, finds and stops a cluster's processes. A process is known by its arguments and never by its pid alone: the
// pid may have been reused, and anyone may have started it again.

#include <span>
#include <string>
#include <vector>

#include "cluster/manifest.h"

namespace hollowmere::cluster {

// A pid and the instant of its start, which together are never reused.
struct Instance {
  pid_t pid = 0;
  std::string born;

  static Instance of(pid_t pid);
};

// The absolute path of this program.
const std::string& own_program();

// Starts it in a session of its own, with its output added to its log, and notes its pid. It reads from the
// descriptor `input`, if there is one.
void start(Process& process, int input = -1);

// Throws std::runtime_error, with the end of its log, unless it exits with 0.
void run_to_end(Process process);

// Whether `pid` is still that process.
[[nodiscard]] bool is_running(const Process& process);
// Whether a SIGSTOP has taken effect. Its other threads work on until the one that takes the signal gets a core.
[[nodiscard]] bool is_paused(const Process& process);
// Looks through all of the machine's processes for those that were started again, and notes their pids.
void find_again(std::span<Process> processes);
// Does nothing if it is not running.
void send_signal(const Process& process, int number);

// Sends the signal to every copy of these processes, paused ones too, and waits until they have let go of their files
// and ports. After ten seconds it kills them. Returns how many there were.
std::size_t stop(std::span<const Process> processes, int number);
void end_all(std::vector<Instance> instances, int number);

// Says that it has exited, with the last lines of its log.
std::string obituary(const Process& process);

}  // namespace hollowmere::cluster
