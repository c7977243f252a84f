#pragma once

// Connections that others open must never take the descriptors that this process needs for its own files.

#include <cstddef>
#include <cstdint>

namespace hollowmere::net {

// The later ones have to wait sooner.
enum class Visitor : std::uint8_t { member, client };

[[nodiscard]] std::size_t open_file_limit();
// `any` is an open descriptor.
[[nodiscard]] bool has_room_for(Visitor visitor, int any);

}  // namespace hollowmere::net
