// Times the hand-over of a frame to a stage and back, as the agent sees it.
//
//   real_programs_handover BYTES ROUNDS COMMAND...
//
// The command must attach as the program "echo" on "edge", and answer with the first and last 8 bytes of its input.
// Turns come a millisecond apart, so both sides have gone to sleep before each. Prints the times in microseconds.

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <poll.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>
#include <array>
#include <csignal>
#include <cstring>
#include <thread>

#include "attachment/attachments.h"
#include "base/check.h"

namespace hollowmere::attachment {
namespace {

const Program kEcho{Role::stage, "edge", "echo"};

HostTime now() { return host_time(monotonic_now()); }

Events await(Attachments& agent) {
  pollfd readable{agent.descriptor(), POLLIN};
  ::poll(&readable, 1, 10);
  return agent.poll(now());
}

Micros hand_over(Attachments& agent, std::size_t bytes, std::uint64_t round) {
  const std::array marks{round, ~round};
  const Buffer frame = agent.buffer_for(kEcho, bytes);
  std::memcpy(frame.data(), marks.data(), sizeof round);
  std::memcpy(frame.data() + bytes - sizeof round, &marks[1], sizeof round);
  const HostTime began = now();
  agent.call(kEcho, {round, {"bench"}, 1, began + Duration(10 * kSecond), {}, frame, sizeof marks}, began);
  Events events;
  while (events.done.empty()) events = await(agent);
  const Duration took = now() - began;
  const Buffer& answer = events.done.front().output;
  CHECK(answer.size() == sizeof marks && std::memcmp(answer.data(), marks.data(), sizeof marks) == 0);
  return micros(took);
}

void run(std::size_t bytes, std::uint64_t rounds, char** command) {
  const auto folder = std::filesystem::temp_directory_path() / fmt::format("hollowmere-handover-{}", getpid());
  Attachments agent({folder / "agent"});
  agent.set_nodes({kEcho.node});
  setenv("HOLLOWMERE_SOCKET", (folder / "agent").c_str(), 1);  // NOLINT(concurrency-mt-unsafe)
  pid_t stage = 0;
  CHECK(posix_spawnp(&stage, command[0], nullptr, nullptr, command, environ) == 0);
  while (agent.ready(kEcho) == 0) {
    CHECK(waitpid(stage, nullptr, WNOHANG) == 0);
    await(agent);
  }
  std::vector<Micros> times;
  for (std::uint64_t round = 0; round < rounds; ++round) {
    std::this_thread::sleep_for(Duration(kMillisecond));
    times.push_back(hand_over(agent, bytes, round));
  }
  kill(stage, SIGKILL);
  waitpid(stage, nullptr, 0);
  std::filesystem::remove_all(folder);
  fmt::print("{}\n", times);
}

}  // namespace
}  // namespace hollowmere::attachment

int main(int argc, char** argv) {
  CHECK(argc > 3 && std::stoul(argv[1]) >= 16);
  hollowmere::attachment::run(std::stoul(argv[1]), std::stoul(argv[2]), argv + 3);
}
