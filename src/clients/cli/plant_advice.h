#pragma once

#include <span>

#include "model/spec.h"

namespace hollowmere::cli {

// Prints what `assign` or a second class would gain. That is dear to change once the switches are set up, so each
// command on the way there says it. With the chains that are to run, it can tell more.
void advise_on(const Plant& plant, std::span<const SpecPtr> specs = {});

}  // namespace hollowmere::cli
