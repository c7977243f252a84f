#include "cluster/process.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>
#include <csignal>
#include <deque>
#include <fstream>
#include <thread>

#include "base/machine.h"

namespace hollowmere::cluster {
namespace {

constexpr Micros kGrace = 10 * kSecond;

constexpr std::size_t kState = 0, kThreads = 17, kStartTime = 19;

// The fields that follow the process's name. Empty once it is gone.
std::vector<std::string> stat_of(pid_t pid) {
  const std::string stat = read_system_file(fmt::format("/proc/{}/stat", pid));
  return absl::StrSplit(stat.substr(stat.rfind(')') + 1), ' ', absl::SkipEmpty());
}

// Empty once it has exited. A zombie counts as exited only when its last thread has.
std::string birth_of(pid_t pid) {
  const std::vector<std::string> fields = stat_of(pid);
  if (fields.size() <= kStartTime) return "";
  const bool dead = fields[kState] == "Z" || fields[kState] == "X";
  return dead && std::stoi(fields[kThreads]) <= 1 ? "" : fields[kStartTime];
}

// Leaves out the program, whose path changes with an upgrade.
std::string signature(const Process& process) {
  const std::string separator(1, '\0');
  return absl::StrJoin(process.argv.begin() + 1, process.argv.end(), separator) + separator;
}

std::string signature(pid_t pid) {
  const std::string line = read_system_file(fmt::format("/proc/{}/cmdline", pid));
  return line.substr(line.find('\0') + 1);
}

// For each of the processes, its running copies.
std::vector<std::vector<Instance>> scan(std::span<const Process> processes) {
  absl::flat_hash_map<std::string, std::size_t> wanted;
  for (std::size_t i = 0; i < processes.size(); ++i) wanted[signature(processes[i])] = i;
  std::vector<std::vector<Instance>> found(processes.size());
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    pid_t pid = 0;
    if (!absl::SimpleAtoi(entry.path().filename().string(), &pid) || !wanted.contains(signature(pid))) continue;
    // Read again, after the birth, so that both are known to be of one process.
    Instance instance = Instance::of(pid);
    const auto match = wanted.find(signature(pid));
    if (match != wanted.end() && !instance.born.empty()) found[match->second].push_back(std::move(instance));
  }
  return found;
}

bool has_exited(const Instance& instance) {
  if (!instance.born.empty() && birth_of(instance.pid) == instance.born) return false;
  waitpid(instance.pid, nullptr, WNOHANG);  // in case it is our child
  return true;
}

bool end_within_grace(std::vector<Instance>& instances, int number) {
  for (const Instance& instance : instances) {
    if (has_exited(instance)) continue;
    kill(instance.pid, number);
    kill(instance.pid, SIGCONT);
  }
  const Micros end = monotonic_now() + kGrace;
  while (std::erase_if(instances, has_exited), !instances.empty() && monotonic_now() < end) {
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
  return instances.empty();
}

}  // namespace

bool is_paused(const Process& process) {
  const std::vector<std::string> fields = stat_of(process.pid);
  return !fields.empty() && fields[kState] == "T";
}

Instance Instance::of(pid_t pid) { return {pid, birth_of(pid)}; }

const std::string& own_program() {
  static const std::string path = std::filesystem::read_symlink("/proc/self/exe");
  return path;
}

void start(Process& process, int input) {
  std::vector<char*> argv(process.argv.size() + 1);
  std::ranges::transform(process.argv, argv.begin(), [](std::string& word) { return word.data(); });
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  if (input >= 0) posix_spawn_file_actions_adddup2(&files, input, STDIN_FILENO);
  posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, process.log.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600);
  posix_spawn_file_actions_adddup2(&files, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  posix_spawn_file_actions_addchdir_np(&files, "/");
  sigset_t signals;
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);
  const int error = posix_spawn(&process.pid, argv[0], &files, &attributes, argv.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  if (error != 0) throw std::system_error(error, std::generic_category(), "cannot start " + process.argv[0]);
}

void run_to_end(Process process) {
  start(process);
  int status = 0;
  while (waitpid(process.pid, &status, 0) < 0 && errno == EINTR) {
  }
  if (status != 0) throw std::runtime_error(obituary(process));
}

bool is_running(const Process& process) {
  if (process.pid <= 0) return false;
  const std::string seen = signature(process.pid);
  if (!seen.empty()) return seen == signature(process);
  // A process shows no arguments just after it was started. If it is our child we can tell all the same.
  return waitpid(process.pid, nullptr, WNOHANG) == 0;
}

void find_again(std::span<Process> processes) {
  if (std::ranges::all_of(processes, is_running)) return;
  const auto found = scan(processes);
  for (std::size_t i = 0; i < processes.size(); ++i) {
    if (!found[i].empty() && !is_running(processes[i])) processes[i].pid = found[i].front().pid;
  }
}

void send_signal(const Process& process, int number) {
  if (is_running(process)) kill(process.pid, number);
}

std::size_t stop(std::span<const Process> processes, int number) {
  std::vector<Instance> instances;
  auto found = scan(processes);
  for (std::size_t i = 0; i < processes.size(); ++i) {
    const Instance noted = Instance::of(processes[i].pid);
    if (found[i].empty() && !noted.born.empty() && is_running(processes[i])) found[i].push_back(noted);
    instances.insert(instances.end(), found[i].begin(), found[i].end());
  }
  end_all(instances, number);
  return instances.size();
}

void end_all(std::vector<Instance> instances, int number) {
  if (end_within_grace(instances, number) || end_within_grace(instances, SIGKILL)) return;
  throw std::runtime_error(fmt::format("process {} does not end", instances.front().pid));
}

std::string obituary(const Process& process) {
  constexpr std::size_t kLines = 3;
  std::deque<std::string> last;
  std::ifstream log(process.log);
  for (std::string line; std::getline(log, line);) {
    last.push_back(line);
    if (last.size() > kLines) last.pop_front();
  }
  return fmt::format("`hollowmere {}` has exited. The end of {}:\n  {}", process.argv.at(1), process.log,
                     fmt::join(last, "\n  "));
}

}  // namespace hollowmere::cluster
