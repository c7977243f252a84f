#pragma once

// The limits on what an agent says to a controller. They need no ledger, so no agent that works well can pass them,
// however far behind its controller is. feed/own_word.h then takes out what is not the agent's to say.

#include <cstddef>
#include <string_view>

#include "base/codec.h"
#include "protocol/management.h"

namespace hollowmere::protocol {

// Of one frame. That is the counts of 100,000 ended graphs with eight sinks each, and ids of 100 bytes.
inline constexpr std::size_t kLongestAgentFrame = 128 << 20;

// What some messages cost the controller that reads them.
struct InputLoad {
  std::size_t bytes = 0;  // once they are decoded
  std::size_t paced = 0;  // so many are of the kinds that come at a fixed pace, and not once for each chain

  // Whether that is more than one frame may have, or one agent may have waiting to be read.
  [[nodiscard]] bool is_excessive() const;
};

// The messages of one frame. Each is measured before it is decoded. All calls throw DecodeError.
class AgentFrame {
 public:
  explicit AgentFrame(std::string_view bytes) : rest_(bytes), bytes_(bytes.substr(0, 0)) {}

  // Goes to the next message. False if there is none.
  bool next();
  [[nodiscard]] bool is_hello() const { return kind_ == 0; }
  // A Heartbeat or a Beat.
  [[nodiscard]] bool is_heartbeat() const;
  // The message as it stands in the frame.
  [[nodiscard]] std::string_view bytes() const { return bytes_; }
  // No index in it can wrap around when it is made a part's, and no enumerator that goes into the ledger is unknown.
  [[nodiscard]] ToController message() const;
  // Of the messages so far.
  [[nodiscard]] const InputLoad& load() const { return load_; }

 private:
  Decoder rest_;
  std::string_view bytes_;
  std::size_t kind_ = 0;
  InputLoad load_;
};

}  // namespace hollowmere::protocol
