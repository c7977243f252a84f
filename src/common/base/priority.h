#pragma once

#include <cstdint>

#include "base/time.h"

namespace hollowmere {

// A thread's claim to a core that others want too, as its niceness. Beside one normal thread, a lower one gets a third
// of the core, and one in the background a tenth.
enum class Priority : std::uint8_t { normal = 0, lower = 3, background = 10 };

// Once, for the calling thread. A lower one also gets longer time slices. Lowering needs no privilege, so it cannot
// fail.
void set_thread_priority(Priority priority);

// For the calling thread and those that it starts. From Linux 6.12 on, a thread with a shorter time slice than the
// running one takes its core when it wakes, though it gets no greater share. Older kernels ignore it.
void ask_for_short_slices(Micros slice_us);

}  // namespace hollowmere
