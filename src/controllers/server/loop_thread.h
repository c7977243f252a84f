#pragma once

#include <functional>
#include <string>
#include <thread>

#include "net/loop.h"

namespace hollowmere::server {

// Told of an exception that ended one of the controller's threads. The process must then stop.
using OnFatal = std::function<void(const std::exception&)>;

// A loop and the thread that turns it. Its owner stops it before destroying anything that its handlers use.
class LoopThread {
 public:
  ~LoopThread() { stop(); }

  // `round` runs after each turn, and returns when it must run again at the latest.
  void start(const std::string& name, OnFatal on_fatal, std::function<Micros()> round = {});
  // Waits for the task that is running, and runs no more.
  void stop();

  void post(std::function<void()> task) { loop_.post(std::move(task)); }
  [[nodiscard]] net::Loop& loop() { return loop_; }

 private:
  net::Loop loop_;
  std::thread thread_;
};

}  // namespace hollowmere::server
