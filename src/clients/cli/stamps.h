#pragma once

// The API's times and authors, as people read them.

#include <boost/json/value.hpp>
#include <cstdint>
#include <string>

namespace hollowmere::cli {

// An RFC 3339 time in this machine's zone, such as "2027-01-06 22:15:03". It is "-" for a time that is absent.
std::string local_time(const boost::json::value& time, bool with_milliseconds = false);
// Such as `alice: "wider coil"`, or "-" for a stamp that is absent. A message of more bytes than `most` is cut short.
std::string author_text(const boost::json::value& stamp, std::size_t most = SIZE_MAX);

}  // namespace hollowmere::cli
