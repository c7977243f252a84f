#pragma once

// The agent's end of one process's hm_ring (sdk/hollowmere.h). The process may write anything into it. So the agent
// takes no index or offset from there, and reads an answer only as a copy.

#include <bit>
#include <cstdint>
#include <memory>
#include <optional>

#include "attachment/bells.h"
#include "base/prefetch.h"

namespace hollowmere::attachment {

class Ring {
 public:
  // Its process has joined the board under that number.
  struct Seat {
    std::shared_ptr<Board> board;
    std::uint16_t member = 0;
    Bells* bells = nullptr;
    bool is_for_stage = false;
  };

  // `post` is the process's hm_post.
  Ring(Buffer post, Seat seat) : post_(std::move(post)), seat_(std::move(seat)) {}

  // The lowest that is free, so that a process with one turn at a time touches one page. At most HM_MOST_FRAMES are
  // in use.
  [[nodiscard]] std::uint8_t next_slot() const { return static_cast<std::uint8_t>(std::countr_one(in_use_)); }
  std::uint8_t take_slot();
  void free_slot(std::uint8_t slot) { in_use_ &= ~(std::uint64_t{1} << slot); }
  // Its hm_result_output.
  [[nodiscard]] Buffer result_output(std::uint8_t slot) const;

  // For the slot that is used next, or for one whose answer is read next.
  void prefetch_record() const;
  void prefetch_answer(std::uint8_t slot) const { prefetch(&shared().slots[slot].answer); }

  // The process sees it once the last of its batch has been sent.
  void send(std::uint8_t slot, const hm_agent_record& record);
  [[nodiscard]] std::optional<Answer> answer_to(std::uint8_t slot, std::uint64_t number) const;
  // As the process says.
  [[nodiscard]] std::size_t unread() const;

 private:
  [[nodiscard]] hm_ring& shared() const { return reinterpret_cast<hm_post*>(post_.data())->ring; }

  Buffer post_;
  Seat seat_;
  std::uint64_t in_use_ = 0;
  std::uint32_t sent_ = 0;
  std::uint32_t shown_ = 0;
};

}  // namespace hollowmere::attachment
