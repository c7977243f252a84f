#pragma once

#include <boost/json/array.hpp>

#include "cli/remote.h"

namespace hollowmere::cli {

// Prints what would become of the chains on the named parts, and returns the exit code.
int forecast(const Arguments& arguments, bool drain);

// Errors that each have a chain's "id". Those with the same message are printed once.
void print_refusals(const boost::json::array& refusals);

// Warns that `sharers` stop with the agents of these `parts`, and names the chains that this would cost.
void print_cost_of_agents(client::Client& client, boost::json::object parts, const boost::json::array& sharers);

}  // namespace hollowmere::cli
