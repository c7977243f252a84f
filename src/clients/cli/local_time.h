#pragma once

// Times as people type and read them. The local zone is the one that `date` shows.

#include <absl/time/time.h>
#include <cstdint>
#include <string>

namespace hollowmere::cli {

enum class Tense : std::uint8_t { future, past };

// From 06:00, "2031-05-04 06:00", +10m or RFC 3339 to the last of these. One without an offset is local time, and one
// without a date the next such time, or the last. The past also has dates, and ages such as 12h or 7d.
// Throws InputError.
std::string wall_time_of(const std::string& text, Tense tense = Tense::future);
// From RFC 3339.
absl::Time instant_of(const std::string& time);
// From RFC 3339 to such as "2031-05-04 06:00:00 CEST".
std::string local_time_text(const std::string& time, const char* form = "%Y-%m-%d %H:%M:%S %Z");

}  // namespace hollowmere::cli
