#include "agent_host/knocker.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <netinet/in.h>
#include <sched.h>

#include <chrono>
#include <cstdlib>
#include <thread>

namespace hollowmere::agent_host {
namespace {

// N1586. In a network namespace that has only loopback, where nothing listens.
TEST(Knocker, TakesARefusalForAnAnswerButNotAnErrorOfItsOwnMachine) {
  const Descriptor outside(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
  if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "this user may not make network namespaces";
  EXPECT_EQ(std::system("ip link set lo up"), 0);  // NOLINT(concurrency-mt-unsafe, cert-env33-c)
  constexpr std::uint32_t kWithoutRoute = 0xc6120001;
  const std::vector<agent::Ping> pings{{INADDR_LOOPBACK, kWithoutRoute, 0, {.number = 1}, true},
                                       {INADDR_LOOPBACK, INADDR_LOOPBACK + 1, 0, {.number = 2}, false},
                                       {INADDR_LOOPBACK, INADDR_LOOPBACK + 1, 0, {.number = 3}, true}};
  Knocker knocker;
  knocker.send(pings, 0);
  std::vector<std::int64_t> answered;
  for (int tries = 0; tries < 5'000 && answered.empty(); ++tries) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
    knocker.drain(0, [&](const agent::Echo& echo) { answered.push_back(echo.number); });
  }
  EXPECT_THAT(answered, testing::ElementsAre(3));
  setns(outside.get(), CLONE_NEWNET);
}

}  // namespace
}  // namespace hollowmere::agent_host
