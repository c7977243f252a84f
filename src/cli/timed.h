#pragma once

// Times as people type and read them, and the changeovers that are set for one.

#include <boost/json/value.hpp>
#include <cstdint>
#include <string>

namespace hollowmere::cli {

enum class Tense : std::uint8_t { future, past };

// From 06:00, "2031-05-04 06:00", +10m or RFC 3339 to the last of these. One without a zone is this machine's local
// time, and one without a date the next such time, or the last. The past also has dates, and ages such as 12h or 7d.
// Throws InputError.
std::string wall_time_of(const std::string& text, Tense tense = Tense::future);
// From RFC 3339 to such as "2031-05-04 06:00:00 CEST".
std::string local_time_text(const std::string& time, const char* form = "%Y-%m-%d %H:%M:%S %Z");

// Of an item of GET /v1/changeovers, such as "2031-05-04 06:00:00 CEST: 2 to add, 1 to retire; ready".
std::string timed_summary(const boost::json::value& changeover);
// What note_on says of a status, and then such as "moves at 2031-05-04 06:00:00 CEST".
std::string note_with_time(const boost::json::value& status);

}  // namespace hollowmere::cli
