// U5: a process that is killed is told from one that crashes.

#include "attachment/exit_watch.h"

#include <gtest/gtest.h>
#include <sys/prctl.h>
#include <sys/utsname.h>
#include <sys/wait.h>
#include <unistd.h>
#include <array>
#include <csignal>
#include <cstring>

namespace hollowmere::attachment {
namespace {

bool keeps_status_of_reaped() {
  utsname system{};
  return uname(&system) == 0 && strverscmp(system.release, "6.15") >= 0;
}

// The child exits by itself at SIGUSR1.
pid_t start_child() {
  std::array<int, 2> ready{};
  if (pipe(ready.data()) != 0) return -1;
  const pid_t child = fork();
  if (child == 0) {
    prctl(PR_SET_DUMPABLE, 0);
    for (const int number : {SIGTERM, SIGABRT}) static_cast<void>(std::signal(number, SIG_DFL));
    // A handler would not do, since ThreadSanitizer can put it off for ever in a forked child.
    sigset_t awaited{};
    sigemptyset(&awaited);
    sigaddset(&awaited, SIGUSR1);
    pthread_sigmask(SIG_BLOCK, &awaited, nullptr);
    close(ready[1]);
    int number = 0;
    sigwait(&awaited, &number);
    _exit(1);
  }
  close(ready[1]);
  char nothing = 0;
  EXPECT_EQ(read(ready[0], &nothing, 1), 0);
  close(ready[0]);
  return child;
}

TEST(ExitWatch, KnowsAKillBeforeAndAfterTheProcessIsReaped) {
  for (const int number : {SIGKILL, SIGTERM, SIGABRT, SIGUSR1}) {
    const pid_t child = start_child();
    ASSERT_GT(child, 0);
    const ExitWatch watch(child);
    EXPECT_FALSE(watch.was_killed());
    kill(child, number);
    siginfo_t info{};
    ASSERT_EQ(waitid(P_PID, child, &info, WEXITED | WNOWAIT), 0);
    const bool is_a_kill = number == SIGKILL || number == SIGTERM;
    EXPECT_EQ(watch.was_killed(), is_a_kill) << number;
    ASSERT_EQ(waitpid(child, nullptr, 0), child);
    EXPECT_EQ(watch.was_killed(), is_a_kill && keeps_status_of_reaped()) << number;
  }
}

}  // namespace
}  // namespace hollowmere::attachment
