#pragma once

// When the agent and the threads of users' programs wake each other. A bell costs its sender up to 15 us, which is as
// much as all other work for a small frame. So a busy agent collects a group's news before it rings, and watches the
// boards for answers instead of asking for bells (journal/small-frames.md).

#include <absl/functional/function_ref.h>
#include <memory>
#include <vector>

#include "attachment/board.h"

namespace hollowmere::attachment {

class Bells {
 public:
  // As Board::announce. A stage is woken at once, since its lane stands still meanwhile.
  void announce(const std::shared_ptr<Board>& board, std::uint16_t member, std::size_t records, bool is_for_stage);
  // Call it after announcements.
  void plan(HostTime now);
  [[nodiscard]] HostTime next_ring() const { return ring_by_; }
  void ring();

  // From now on a board that has a stage or a group is watched once it gets a record.
  void begin_watch() { watches_ = true; }
  [[nodiscard]] bool stage_has_answered() const;
  // Gives each watched board that has answers. `read` may announce.
  void for_each_answered(bool stages_only, absl::FunctionRef<void(Board&)> read);
  // Asks those for a bell with their next answer. They stay watched.
  void ask_stages();
  // Asks for bells again, from all boards or from those that have had no record since the last call. Adds the boards
  // whose answers have come without one.
  void end_watch(bool of_all, std::vector<std::shared_ptr<Board>>& unheard);

  std::uint32_t busy_core = 0;  // each board is told it with its next record

 private:
  std::vector<std::shared_ptr<Board>> unrung_;
  HostTime ring_by_ = host_time(kNever);
  bool watches_ = false;
  std::vector<std::shared_ptr<Board>> watched_;
};

}  // namespace hollowmere::attachment
