#include "attachment/source_page.h"

#include <sys/socket.h>
#include <algorithm>
#include <atomic>

#include "base/error.h"
#include "model/trigger.h"

namespace hollowmere::attachment {

static_assert(static_cast<int>(Uptake::too_many) == HM_TOO_MANY && kMaxTagBytes == HM_TAG_BYTES &&
              kMaxRecipeNameBytes == HM_RECIPE_BYTES);

SourcePage::SourcePage(int socket, std::shared_ptr<Arena> outputs, std::size_t reach)
    : socket_(socket), outputs_(std::move(outputs)), reach_(reach) {
  const std::optional<Buffer> page = outputs_->allocate(sizeof(hm_source_page), reach_);
  if (!page) throw InputError("the agent has no memory left");
  page_ = *page;
}

void SourcePage::announce_turns(HostTime first) {
  std::atomic_ref(shared().first_turn_us).store(micros(first), std::memory_order_relaxed);
}

void SourcePage::announce_pushes(HostTime until, std::uint32_t pace_kbps) {
  std::atomic_ref(shared().pace_kbps).store(pace_kbps, std::memory_order_relaxed);
  std::atomic_ref(shared().served_until_us).store(micros(until), std::memory_order_release);
}

std::optional<Push> SourcePage::take(const PushRequest& request) {
  if (asked_++ != answered_) throw InputError("it pushed again before it had an answer");
  const bool can_fit = request.length <= kLargestFrame;
  if (can_fit) largest_ = std::max<std::size_t>(largest_, request.length);
  if (!can_fit || request.outcome == HM_HAD_NOTHING) {
    answer(can_fit ? Uptake::taken : Uptake::too_large);
    return std::nullopt;
  }
  Push push{.taken = request.taken, .part_tag = request.tag, .recipe = request.recipe};
  if (request.outcome != HM_MADE) return push;
  if (request.length > room_.size()) throw InputError("it pushed more than it had room for");
  push.frame = std::exchange(room_, {}).first(request.length);
  // Frames that wait stay in the lower half, so that there is always room for the next.
  if (request.length > 0 && !outputs_->offset_of(*push.frame, reach_ / 2))
    push.frame = Buffer::copy_of(push.frame->text());
  return push;
}

void SourcePage::answer(Uptake uptake) {
  // The push may have been that of a process before this one.
  if (answered_ == asked_) return;
  if (room_.size() < largest_) room_ = outputs_->allocate(largest_, reach_).value_or(Buffer());
  hm_source_page& page = shared();
  page.room_offset = outputs_->offset_of(room_, reach_).value_or(0);
  page.room_bytes = room_.size();
  page.uptake = static_cast<std::uint32_t>(uptake);
  std::atomic_ref(page.answers).store(++answered_, std::memory_order_release);
  // If the socket is full, it is readable already.
  const std::uint32_t bell = HM_BELL;
  send(socket_, &bell, sizeof bell, MSG_DONTWAIT | MSG_NOSIGNAL);
}

}  // namespace hollowmere::attachment
