#pragma once

#include <boost/json/array.hpp>

#include "cli/command.h"

namespace hollowmere::cli {

// Prints what would become of the chains on the named parts, and returns the exit code.
int forecast(const Arguments& arguments, bool drain);

// Errors that each have a chain's "id". Those with the same message are printed once.
void print_refusals(const boost::json::array& refusals);

}  // namespace hollowmere::cli
