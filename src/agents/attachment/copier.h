#pragma once

#include <semaphore.h>

#include <atomic>
#include <map>
#include <memory>
#include <optional>
#include <thread>
#include <vector>

#include "attachment/arena.h"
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
    std::shared_ptr<Account> heir;  // of a copy made ahead: it waits for this one as for one part
  };

  // The threads start with the first large copy. With none, the caller makes all copies.
  explicit Copier(std::size_t threads);
  ~Copier();

  // `to` is as large as `from`. A small copy is made at once, and any other counts in the account until it is made.
  void copy(const Buffer& from, const Buffer& to, HostTime due, const std::shared_ptr<Account>& account);
  // Begins a copy into the arena before any process waits for it, if there is room below `limit`. It is let go at
  // `until`, unless it has been taken by then.
  void copy_ahead(const Buffer& from, Arena& arena, std::size_t limit, HostTime until);
  // The copy of those bytes in that arena, if there is one that ends by `limit`. Until it is made it counts in the
  // account.
  std::optional<Buffer> take_copy(const Buffer& from, const Arena& arena, std::size_t limit,
                                  const std::shared_ptr<Account>& account);
  void sweep(HostTime now);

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

  struct Ahead {
    Buffer from;  // keeps its address from being used again
    Buffer to;
    HostTime until;
    std::shared_ptr<Account> account;
  };

  using Aheads = std::multimap<const std::byte*, Ahead>;  // by the bytes that they are of

  Aheads::iterator find_copy(const Buffer& from, const Arena& arena, std::size_t limit);
  void work();

  std::size_t most_threads_;
  Descriptor bell_;
  Aheads ahead_;
  HostTime next_sweep_ = host_time(kNever);
  InheritingMutex mutex_;  // for the next two, and for accounts' heirs
  std::multimap<HostTime, Part> parts_;
  std::vector<int> settled_;
  sem_t calls_{};  // one for each part; a thread that finds none ends
  std::vector<std::jthread> threads_;
};

}  // namespace hollowmere::attachment
