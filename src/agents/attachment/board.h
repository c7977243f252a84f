#pragma once

// The agent's end of an hm_board (sdk/hollowmere.h), through which it and one thread of a user's tell each other whose
// rings have news. That thread may write anything into it, and so only make its own turns fail.

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "attachment/arena.h"
#include "attachment/records.h"

namespace hollowmere::attachment {

class Board {
 public:
  // `memory` lies in `arena`, which must be sealed before anything else is called.
  Board(std::shared_ptr<Arena> arena, Buffer memory, uid_t user)
      : arena_(std::move(arena)), memory_(std::move(memory)), user_(user) {}

  // Throws InputError unless that user may. A process that has gone may still hold the number, and loses it.
  void join(std::uint16_t member, int socket, uid_t user);
  void leave(std::uint16_t member, int socket);
  [[nodiscard]] std::size_t size() const { return sockets_.size(); }

  // The member's ring has so many more records. Returns whether a call of `ring` has become due by that.
  bool announce(std::uint16_t member, std::size_t records);
  // As in hm_queue.
  void tell_of_core(std::uint32_t busy_core);
  // Wakes the thread, if it sleeps.
  void ring();

  // With the next answer.
  void ask_for_bell();
  [[nodiscard]] bool has_answers() const;
  // Gives the sockets of the members that may have answered, and asks for a bell unless it is watched. Returns false,
  // and gives all, if the thread says far more than it has been asked.
  bool take(std::vector<int>& sockets, bool has_rung);

  // While the agent looks for its answers by itself (bells.h).
  struct Watch {
    bool has_stage = false;
    bool is_idle = false;
  };
  std::optional<Watch> watch;

 private:
  [[nodiscard]] hm_board& shared() const { return *reinterpret_cast<hm_board*>(memory_.data()); }

  std::shared_ptr<Arena> arena_;
  Buffer memory_;
  uid_t user_;
  absl::flat_hash_map<std::uint16_t, int> sockets_;  // by member
  std::vector<std::uint16_t> unrung_;
  std::uint32_t written_ = 0;
  std::uint32_t rung_for_ = UINT32_MAX;
  std::uint32_t read_ = 0;
  std::int64_t credit_ = 0;  // for bells, and for entries of the queue
};

}  // namespace hollowmere::attachment
