#pragma once

#include <unistd.h>
#include <cstdint>
#include <tuple>

namespace hollowmere {

// A thread's claim to a core that others want too, as its niceness. Beside one normal thread, a lower one gets a third
// of the core, and one in the background a tenth.
enum class Priority : std::uint8_t { normal = 0, lower = 3, background = 10 };

// Once, for the calling thread. Lowering needs no privilege, so it cannot fail.
inline void set_thread_priority(Priority priority) { std::ignore = nice(static_cast<int>(priority)); }

}  // namespace hollowmere
