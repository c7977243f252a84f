#pragma once

// What the commands that name nodes and links share.

#include <boost/json/object.hpp>
#include <vector>

#include "cli/remote.h"

namespace hollowmere::cli {

// The command's own options, after those that name parts.
std::vector<Option> naming_parts(std::vector<Option> more = {});

// The nodes, links and zones of a request's body. They are those of the running plant, unless another is given.
boost::json::object parts_of(const Arguments& arguments, client::Client& client, PlantPtr plant = nullptr);

// The switches and edge nodes that are not among these `parts`, but share an agent with one that is. They stop with it.
boost::json::array others_of_their_agents(client::Client& client, const boost::json::value& parts);

}  // namespace hollowmere::cli
