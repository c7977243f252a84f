#pragma once

// Measures the processor time that real frames cost an agent on this machine.

#include "cluster/local.h"

namespace hollowmere::lab {

struct CarryCosts {
  double ns_for_a_byte_in = 0;
  double ns_for_a_byte_out = 0;
  double us_for_a_message = 0;  // in either direction, apart from its bytes
};

// Runs a cluster of two agents on loopback, and passes sealed frames through a stage on one of them: small ones, large
// ones in, and large ones out, each until it has run steadily for `each_load_us` in all. Throws std::runtime_error if
// frames keep getting lost.
CarryCosts measure_carry_costs(Micros each_load_us, const cluster::Progress& progress);

}  // namespace hollowmere::lab
