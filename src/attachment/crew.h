#pragma once

#include <sys/types.h>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "attachment/arena.h"
#include "attachment/attachments.h"
#include "attachment/records.h"

namespace hollowmere::attachment {

// The processes that serve one program on one node, and the turns that wait for them. They share the memory that
// inputs arrive in, which none can write to, and each has its own for outputs. A process is named by its socket.
//
// What a process must not ask for throws InputError. The caller then closes its socket, and calls leave().
class Crew {
 public:
  // Ended turns are added to `events`.
  Crew(Role role, uid_t user, Events& events) : role_(role), user_(user), events_(events) {}

  void join(int socket, uid_t user);
  void on_ready(int socket, HostTime now);
  void on_answer(int socket, const Answer& answer, HostTime now);
  void leave(int socket);

  [[nodiscard]] bool empty() const { return processes_.empty(); }
  [[nodiscard]] std::size_t ready() const;

  Buffer buffer(std::size_t size);
  void call(Turn turn, HostTime now);
  bool deliver(const Result& result);

  // Ends the turns whose time is up.
  void expire(HostTime now);
  [[nodiscard]] HostTime next_expiry() const;

 private:
  // A turn or a result that a process has not answered. Its buffers are not reused until it has.
  struct Loan {
    enum class Phase : std::uint8_t { running, overdue, stuck };

    std::uint64_t number = 0;
    Buffer input;
    Buffer output;
    std::uint64_t tag = 0;
    HostTime began;
    HostTime phase_ends = host_time(kNever);
    Phase phase = Phase::running;
  };

  struct Process {
    std::shared_ptr<Arena> outputs;
    bool has_mapped = false;
    std::uint64_t sent = 0;
    std::deque<Loan> loans;  // only a sink has more than one
    std::size_t lent_bytes = 0;
    std::uint32_t skipped = 0;

    [[nodiscard]] bool is_ready() const;
  };

  bool lend(int socket, Process& process, hm_agent_record record, Loan loan);
  void hand_out(HostTime now);
  void end(std::uint64_t tag, Cause cause) { events_.done.push_back({.tag = tag, .cause = cause}); }

  Role role_;
  uid_t user_;
  Events& events_;
  std::shared_ptr<Arena> inputs_;
  std::map<int, Process> processes_;
  std::multimap<HostTime, Turn> waiting_;  // by finish_by
};

}  // namespace hollowmere::attachment
