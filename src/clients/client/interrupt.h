#pragma once

// Lets a command that has started processes unwind and clean up on Ctrl-C.

#include <stdexcept>

namespace hollowmere::client {

class Interrupted : public std::runtime_error {
 public:
  Interrupted() : std::runtime_error("interrupted") {}
};

// From now on SIGINT, SIGTERM and SIGHUP only make throw_if_interrupted throw, in every thread.
void catch_interrupts();
void throw_if_interrupted();

}  // namespace hollowmere::client
