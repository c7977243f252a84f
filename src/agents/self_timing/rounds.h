#pragma once

#include <absl/functional/function_ref.h>

namespace hollowmere::self_timing {

// The processor time that this thread takes for `work`, without that of reading the clock.
double nanoseconds_for(absl::FunctionRef<void()> work);

// For a caller that keeps its best round. The first ones pay for new pages and empty pools, so so many run in any case.
// Then half as many run on each of a few other cores, if the machine is not too busy for that: a core is half as slow
// again for as long as its other hardware thread is at work, which a virtual machine does not even see.
void in_rounds(int rounds, absl::FunctionRef<void()> round);

}  // namespace hollowmere::self_timing
