#include "server/loop_thread.h"

#include <pthread.h>

namespace hollowmere::server {

void LoopThread::start(const std::string& name, OnFatal on_fatal, std::function<Micros()> round) {
  thread_ = std::thread([this, name, on_fatal = std::move(on_fatal), round = std::move(round)] {
    pthread_setname_np(pthread_self(), name.c_str());
    try {
      while (!loop_.stopped()) loop_.turn(round ? round() : kNever);
    } catch (const std::exception& error) {
      on_fatal(error);
    }
  });
}

void LoopThread::stop() {
  loop_.stop();
  if (thread_.joinable()) thread_.join();
}

}  // namespace hollowmere::server
