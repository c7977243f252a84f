#pragma once

#include <pthread.h>

#include "base/check.h"

namespace hollowmere {

// A mutex whose holder runs at the priority of the most urgent thread that waits for it. Otherwise a thread of
// real-time priority would also wait for all the work that is more urgent than the holder's.
class InheritingMutex {
 public:
  InheritingMutex() {
    pthread_mutexattr_t kind;
    pthread_mutexattr_init(&kind);
    pthread_mutexattr_setprotocol(&kind, PTHREAD_PRIO_INHERIT);
    // A sandbox may lack the kernel's part of that.
    CHECK(pthread_mutex_init(&mutex_, &kind) == 0 || pthread_mutex_init(&mutex_, nullptr) == 0);
    pthread_mutexattr_destroy(&kind);
  }
  ~InheritingMutex() { pthread_mutex_destroy(&mutex_); }
  InheritingMutex(const InheritingMutex&) = delete;
  InheritingMutex& operator=(const InheritingMutex&) = delete;

  void lock() { pthread_mutex_lock(&mutex_); }
  void unlock() { pthread_mutex_unlock(&mutex_); }

 private:
  pthread_mutex_t mutex_{};
};

}  // namespace hollowmere
