#pragma once

#include <semaphore.h>

#include <atomic>
#include <map>
#include <memory>
#include <thread>
#include <vector>

#include "attachment/buffer.h"
#include "base/clocks.h"
#include "base/descriptor.h"
#include "base/inheriting_mutex.h"

namespace hollowmere::attachment {

// Copies large frames into programs' memory on threads of its own, so that no other chain's frame waits for that. The
// frame that is due first goes first. All calls are for one thread.
class Copier {
 public:
  // The copies that one process waits for.
  struct Account {
    explicit Account(int its_socket) : socket(its_socket) {}

    const int socket;
    std::atomic<std::size_t> parts_left = 0;
  };

  // The threads start with the first large copy. With none, the caller makes all copies.
  explicit Copier(std::size_t threads);
  ~Copier();

  // `to` is as large as `from`. A small copy is made at once, and any other counts in the account until it is made.
  void copy(const Buffer& from, const Buffer& to, HostTime due, const std::shared_ptr<Account>& account);

  // Readable while `take_settled` has any.
  [[nodiscard]] int descriptor() const { return bell_.get(); }
  // The sockets of the accounts that have come down to nothing since the last call.
  std::vector<int> take_settled();

 private:
  struct Part {
    Buffer from;
    Buffer to;
    std::size_t offset = 0;
    std::shared_ptr<Account> account;
  };

  void work();

  std::size_t most_threads_;
  Descriptor bell_;
  InheritingMutex mutex_;  // for the next two
  std::multimap<HostTime, Part> parts_;
  std::vector<int> settled_;
  sem_t calls_{};  // one for each part; a thread that finds none ends
  std::vector<std::jthread> threads_;
};

}  // namespace hollowmere::attachment
