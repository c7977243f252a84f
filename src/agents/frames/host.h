#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "attachment/attachments.h"
#include "base/codec.h"

namespace hollowmere::carrier {

// Holds some bytes for the agent's next process. If the process dies in a write, it holds the old ones or the new.
class Shelf {
 public:
  virtual ~Shelf() = default;
  // Empty if nothing has been written.
  [[nodiscard]] virtual std::string read() const = 0;
  virtual void write(std::string_view bytes) = 0;
};

// What is on it, if there is a shelf and that is neither empty nor damaged.
template <class Kept>
std::optional<Kept> read_from(const Shelf* shelf) try {
  const std::string bytes = shelf != nullptr ? shelf->read() : "";
  return bytes.empty() ? std::nullopt : std::optional(Decoder(bytes).get<Kept>());
} catch (const DecodeError&) {
  return std::nullopt;
}

// What the carrier needs of its machine, apart from the network. No call waits, or calls back.
class Host {
 public:
  // These are Attachments' calls of the same names.
  virtual void expect(const attachment::Program& /*program*/, const attachment::Room& /*room*/) {}
  virtual attachment::Buffer buffer_for(const attachment::Program& program, std::size_t size) = 0;
  virtual void copy_ahead(const attachment::Program& /*program*/, const attachment::Buffer& /*frame*/,
                          HostTime /*until*/) {}
  virtual void call(const attachment::Program& program, attachment::Turn turn) = 0;
  virtual void deliver(const attachment::Program& sink, attachment::Result result) = 0;
  virtual void announce_turns(const attachment::Program& /*source*/, HostTime /*first*/) {}
  virtual void announce_pushes(const attachment::Program& /*source*/, HostTime /*until*/, std::uint32_t /*pace_kbps*/) {
  }
  virtual void answer_push(const attachment::Program& /*source*/, attachment::Uptake /*uptake*/) {}
  // A host whose sinks take each result at once has none to renew.
  virtual bool renew_lease(const attachment::Program& /*sink*/, PlantTime /*from*/, HostTime /*lease*/) {
    return false;
  }

  // For the states that the agent keeps for a sink. Given a source with no name, it is for ends/time_reached.h.
  // Null if the host has no place that outlasts the process.
  virtual std::unique_ptr<Shelf> shelf_for(const attachment::Program& /*sink*/) { return nullptr; }

  std::unique_ptr<Shelf> shelf_for_parts(attachment::Program end) {
    end.name += end.role == attachment::Role::source ? "\npushed" : "\ntold";
    return shelf_for(end);
  }

 protected:
  ~Host() = default;
};

}  // namespace hollowmere::carrier
