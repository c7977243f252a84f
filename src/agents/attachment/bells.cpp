#include "attachment/bells.h"

#include <algorithm>
#include <utility>

namespace hollowmere::attachment {
namespace {

// A group's news is collected for at most so long.
constexpr Duration kLongestWait{500};

}  // namespace

void Bells::announce(const std::shared_ptr<Board>& board, std::uint16_t member, std::size_t records,
                     bool is_for_stage) {
  board->tell_of_core(busy_core);
  const bool is_first = board->announce(member, records);
  if (watches_ && (is_for_stage || board->size() > 1)) {
    if (!board->watch) watched_.push_back(board);
    board->watch = Board::Watch{.has_stage = is_for_stage || (board->watch && board->watch->has_stage)};
  }
  if (is_for_stage || board->size() == 1) return board->ring();
  if (is_first) unrung_.push_back(board);
}

void Bells::plan(HostTime now) {
  if (!unrung_.empty()) ring_by_ = std::min(ring_by_, now + kLongestWait);
}

void Bells::ring() {
  for (const std::shared_ptr<Board>& board : unrung_) board->ring();
  unrung_.clear();
  ring_by_ = host_time(kNever);
}

bool Bells::stage_has_answered() const {
  return std::ranges::any_of(watched_,
                             [](const auto& board) { return board->watch->has_stage && board->has_answers(); });
}

void Bells::for_each_answered(bool stages_only, absl::FunctionRef<void(Board&)> read) {
  for (std::size_t at = 0; at < watched_.size(); ++at) {  // NOLINT(modernize-loop-convert): it may grow
    Board& board = *watched_[at];
    if ((board.watch->has_stage || !stages_only) && board.has_answers()) read(board);
  }
}

void Bells::ask_stages() {
  for (const std::shared_ptr<Board>& board : watched_) {
    if (board->watch->has_stage) board->ask_for_bell();
  }
}

void Bells::end_watch(bool of_all, std::vector<std::shared_ptr<Board>>& unheard) {
  watches_ &= !of_all;
  std::erase_if(watched_, [&](const std::shared_ptr<Board>& board) {
    if (!std::exchange(board->watch->is_idle, true) && !of_all) return false;
    board->watch.reset();
    board->ask_for_bell();
    if (board->has_answers()) unheard.push_back(board);
    return true;
  });
}

}  // namespace hollowmere::attachment
