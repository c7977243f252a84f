#include "attachment/board.h"

#include <sys/socket.h>
#include <atomic>

#include "base/error.h"

namespace hollowmere::attachment {
namespace {

// An answer takes an entry and a bell, and Python may repeat both after a signal.
constexpr std::int64_t kCreditOfARecord = 4;

}  // namespace

void Board::join(std::uint16_t member, int socket, uid_t user) {
  if (user != user_ || !arena_->is_sealed()) throw InputError("that board is not open to it");
  sockets_[member] = socket;
  credit_ += kCreditOfARecord;
}

void Board::leave(std::uint16_t member, int socket) {
  if (const auto found = sockets_.find(member); found != sockets_.end() && found->second == socket)
    sockets_.erase(found);
}

bool Board::announce(std::uint16_t member, std::size_t records) {
  if (credit_ < 2 * kCreditOfARecord * HM_MOST_FRAMES * std::ssize(sockets_))
    credit_ += kCreditOfARecord * static_cast<std::int64_t>(records);
  hm_queue& queue = shared().to_program;
  std::atomic_ref(queue.members[written_++ % HM_QUEUE_LENGTH]).store(member, std::memory_order_release);
  std::atomic_ref(queue.written).store(written_, std::memory_order_release);
  unrung_.push_back(member);
  return unrung_.size() == 1;
}

void Board::tell_of_core(std::uint32_t busy_core) {
  std::atomic_ref(shared().to_program.busy_core).store(busy_core, std::memory_order_relaxed);
}

// A socket that the thread has closed takes no bell, and one that is full has one.
void Board::ring() {
  hm_queue& queue = shared().to_program;
  std::atomic_ref(queue.written).store(written_);
  const std::uint32_t awaited = std::atomic_ref(queue.awaited).load();
  for (const std::uint16_t member : unrung_) {
    if (awaited == written_ || awaited == rung_for_) break;
    const std::uint32_t bell = HM_BELL;
    const auto socket = sockets_.find(member);
    if (socket != sockets_.end() &&
        (send(socket->second, &bell, sizeof bell, MSG_DONTWAIT | MSG_NOSIGNAL) >= 0 || errno == EAGAIN))
      rung_for_ = awaited;
  }
  unrung_.clear();
}

void Board::ask_for_bell() {
  hm_queue& queue = shared().to_agent;
  std::atomic_ref(queue.awaited).store(std::atomic_ref(queue.written).load());
}

bool Board::has_answers() const { return std::atomic_ref(shared().to_agent.written).load() != read_; }

bool Board::take(std::vector<int>& sockets, bool has_rung) {
  hm_queue& queue = shared().to_agent;
  const std::atomic_ref written(queue.written);
  if (!watch) ask_for_bell();
  const std::uint32_t from = std::exchange(read_, written.load());
  const std::uint32_t count = read_ - from;
  credit_ -= std::int64_t{count} + (has_rung ? 1 : 0);
  for (std::uint32_t at = from; at != read_ && count < HM_QUEUE_LENGTH; ++at) {
    const auto socket = sockets_.find(std::atomic_ref(queue.members[at % HM_QUEUE_LENGTH]).load());
    if (socket != sockets_.end()) sockets.push_back(socket->second);
  }
  if (credit_ >= 0 && count < HM_QUEUE_LENGTH && (count == 0 || written.load() - from < HM_QUEUE_LENGTH)) return true;
  sockets.clear();
  for (const auto& [member, socket] : sockets_) sockets.push_back(socket);
  return credit_ >= 0;
}

}  // namespace hollowmere::attachment
