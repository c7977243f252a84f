#pragma once

#include <string>

#include "model/chain.h"

namespace hollowmere::format {

// Appends the member "host_loss" after a comma, if the chain has one (model/host_loss.h).
void write_host_loss(std::string& out, const Chain& chain, const Plant& plant);

}  // namespace hollowmere::format
