#pragma once

// Shows the reports of cluster/replay.h to a person.

#include <boost/json/value.hpp>
#include <string>
#include <vector>

namespace hollowmere::cli {

// A label, then the count, p50, p99 and max of a summary.
std::vector<std::string> summary_row(std::string label, const boost::json::value& summary);
// Such as "120 admitted, 3 refused (no_room 3), 40 retired".
std::string requests_text(const boost::json::value& counts);

void print_faults(const boost::json::value& report);
void print_report(const boost::json::value& report);

}  // namespace hollowmere::cli
