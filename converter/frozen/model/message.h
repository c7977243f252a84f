#pragma once

#include <cstddef>
#include <cstdint>

#include "converter/frozen/model/plant.h"

namespace frozen {

// What one source sends, or what one stage makes. A source's is named by its node and a stage's by its index, so it
// means the same in every spec of a chain.
enum class Message : std::uint32_t { none };

constexpr Message sent_by(NodeIndex source) { return static_cast<Message>(2 * source + 1); }
constexpr Message made_by(std::size_t stage) { return static_cast<Message>(2 * stage + 2); }

constexpr bool is_from_source(Message message) { return static_cast<std::uint32_t>(message) % 2 == 1; }
constexpr NodeIndex source_of(Message message) { return static_cast<std::uint32_t>(message) / 2; }
constexpr std::size_t stage_of(Message message) { return static_cast<std::uint32_t>(message) / 2 - 1; }

}  // namespace frozen
