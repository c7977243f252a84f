#pragma once

// A device with a second cable needs no path over its first switch, but stops with that switch's agent. So a drain of
// that switch must keep new chains off the device.

#include "ledger/command.h"
#include "ledger/tables.h"

namespace hollowmere::ledger {

class Ledger;

// Why a chain that holds nothing may not get this spec, if it may not.
RefusalPtr drained_host_of(const Tables& tables, const Spec& spec);
// The same for a step of a request. A chain keeps the ends that it has, or is set to get, and an undo gives them back.
RefusalPtr drained_host_of(const Ledger& ledger, const Step& step);

}  // namespace hollowmere::ledger
