#pragma once

// The changeovers that are set for a time, in words.

#include <boost/json/value.hpp>
#include <string>

#include "cli/local_time.h"
#include "client/client.h"

namespace hollowmere::cli {

// Names the chains whose timed specs lack the program of a source or a sink, which may rightly be started later.
void mention_missing_programs(client::Client& client);
// Of an item of GET /v1/changeovers, such as "2031-05-04 06:00:00 CEST: 2 to add, 1 to retire; ready".
std::string timed_summary(const boost::json::value& changeover);
// What note_on says of a status, and then such as "moves at 2031-05-04 06:00:00 CEST".
std::string note_with_time(const boost::json::value& status);

}  // namespace hollowmere::cli
