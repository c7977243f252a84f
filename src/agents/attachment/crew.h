#pragma once

#include <sys/types.h>
#include <map>
#include <memory>

#include "attachment/process.h"

namespace hollowmere::attachment {

// The processes that serve one program on one node. They share the memory that inputs arrive in, which none can write
// to, and each has its own for outputs. A process is named by its socket.
//
// What a process must not ask for throws InputError. The caller then closes its socket, and calls leave().
class Crew {
 public:
  // How turns and results have ended is added to `events`.
  Crew(uid_t user, Events& events) : events_(events), user_(user) {}
  virtual ~Crew() = default;

  void join(int socket, const Attach& greeting, Process::Offer offer, Copier& copier);
  // `clock_lead` is how far the process's monotonic clock is ahead of the agent's.
  void on_ready(int socket, Duration clock_lead, std::optional<Ring::Seat> seat, HostTime now);
  [[nodiscard]] Answer by_own_clock(int socket, Answer answer) const;
  virtual void on_answer(int socket, const Answer& answer, HostTime now) = 0;
  virtual void leave(int socket) = 0;

  [[nodiscard]] uid_t user() const { return user_; }
  [[nodiscard]] bool empty() const { return processes_.empty(); }
  [[nodiscard]] int first_socket() const { return processes_.begin()->first; }
  // It stays where it is until it leaves.
  [[nodiscard]] Process& process(int socket) { return processes_.at(socket); }
  [[nodiscard]] std::size_t ready() const;
  // None is ready, and one would be if it answered.
  [[nodiscard]] bool hangs() const;

  void fetch_pages(const Room& room);
  // Where the frames go that may have to wait.
  struct WaitingRoom {
    std::shared_ptr<Arena> arena;
    std::size_t limit = 0;
  };
  [[nodiscard]] WaitingRoom waiting_room() const;

  // Ends what has run out of time.
  virtual void expire(HostTime now) = 0;
  [[nodiscard]] virtual HostTime next_expiry() const = 0;
  // Gives the processes that much longer before they count as hung.
  virtual void excuse(Duration stall) = 0;

 protected:
  // Gives what is waiting to the processes that are idle.
  virtual void hand_out(HostTime now) = 0;

  Events& events_;
  std::map<int, Process> processes_;

 private:
  uid_t user_;
  std::shared_ptr<Arena> inputs_;
};

}  // namespace hollowmere::attachment
