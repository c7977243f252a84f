#pragma once

#include <memory>
#include <optional>

#include "attachment/arena.h"
#include "attachment/records.h"

namespace hollowmere::attachment {

// The agent's end of a source's hm_source_page, and the room for the frame that the source will push next. Times are on
// the source's clock. What it must not ask for throws InputError.
class SourcePage {
 public:
  // It uses the first `reach` bytes of the source's output memory.
  SourcePage(int socket, std::shared_ptr<Arena> outputs, std::size_t reach);

  [[nodiscard]] const Buffer& memory() const { return page_; }
  void announce_turns(HostTime first);
  void announce_pushes(HostTime until, std::uint32_t pace_kbps);

  // What it has pushed, which then needs an `answer`. None if it has only asked for room, or has been refused here.
  std::optional<Push> take(const PushRequest& request);
  void answer(Uptake uptake);

 private:
  [[nodiscard]] hm_source_page& shared() const { return *reinterpret_cast<hm_source_page*>(page_.data()); }

  int socket_;
  std::shared_ptr<Arena> outputs_;
  std::size_t reach_;
  Buffer page_;
  Buffer room_;
  std::size_t largest_ = 0;  // of its frames
  std::uint64_t asked_ = 0;
  std::uint64_t answered_ = 0;
};

}  // namespace hollowmere::attachment
