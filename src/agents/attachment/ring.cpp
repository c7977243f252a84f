#include "attachment/ring.h"

#include <atomic>
#include <cstring>

#include "base/check.h"

namespace hollowmere::attachment {

static_assert(HM_MOST_FRAMES == 64 && sizeof(hm_slot) == 768, "programs that have been built count on these");

std::uint8_t Ring::take_slot() {
  const std::uint8_t slot = next_slot();
  CHECK(slot < HM_MOST_FRAMES);
  in_use_ |= std::uint64_t{1} << slot;
  return slot;
}

Buffer Ring::result_output(std::uint8_t slot) const {
  const auto* place = reinterpret_cast<const std::byte*>(&shared().slots[slot].result_output);
  return post_.part(place - post_.data(), sizeof(hm_result_output));
}

void Ring::prefetch_record() const {
  prefetch<Access::write>(&shared().sent);
  prefetch<Access::write>(&shared().order);
  const hm_slot& slot = shared().slots[next_slot() % HM_MOST_FRAMES];
  prefetch<Access::write>(&slot.result_output);
  prefetch<Access::write>(&slot.sent.record.kind, offsetof(hm_agent_record, text) / sizeof slot.sent.record.kind + 1);
  prefetch<Access::write>(reinterpret_cast<const char*>(&slot.sent.record.origins_offset),
                          sizeof(hm_agent_record) - offsetof(hm_agent_record, origins_offset));
}

void Ring::send(std::uint8_t slot, const hm_agent_record& record) {
  // Most of the text is zeros. Left alone, they stay in the process's cache.
  constexpr std::size_t kRest = offsetof(hm_agent_record, origins_offset);
  hm_agent_record& place = shared().slots[slot].sent.record;
  std::memcpy(&place, &record, offsetof(hm_agent_record, text) + std::strlen(record.text) + 1);
  std::memcpy(reinterpret_cast<char*>(&place) + kRest, reinterpret_cast<const char*>(&record) + kRest,
              sizeof record - kRest);
  shared().order[sent_++ % HM_MOST_FRAMES] = slot;
  if (record.frames_after > 0) return;
  std::atomic_ref(shared().sent).store(sent_, std::memory_order_release);
  seat_.bells->announce(seat_.board, seat_.member, sent_ - std::exchange(shown_, sent_), seat_.is_for_stage);
}

std::optional<Answer> Ring::answer_to(std::uint8_t slot, std::uint64_t number) const {
  hm_long_answer_record& place = shared().slots[slot].answer;
  if (std::atomic_ref(place.answer.number).load(std::memory_order_acquire) != number) return std::nullopt;
  hm_long_answer_record copy = place;
  // Or else the compiler may read a field from `place` again, after its value has been checked.
  std::atomic_signal_fence(std::memory_order_seq_cst);
  copy.answer.number = number;
  return read_answer(copy);
}

std::size_t Ring::unread() const {
  const std::uint32_t left = sent_ - std::atomic_ref(shared().taken).load(std::memory_order_relaxed);
  return std::min<std::size_t>(left, std::popcount(in_use_));
}

}  // namespace hollowmere::attachment
