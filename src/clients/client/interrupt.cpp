#include "client/interrupt.h"

#include <atomic>
#include <csignal>

namespace hollowmere::client {
namespace {

std::atomic<bool> interrupted{false};

}  // namespace

void catch_interrupts() {
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) {
    // Under nohup a hang-up stays ignored.
    if (std::signal(number, [](int) { interrupted = true; }) == SIG_IGN && number == SIGHUP)
      std::signal(number, SIG_IGN);
  }
}

void throw_if_interrupted() {
  if (interrupted) throw Interrupted();
}

}  // namespace hollowmere::client
