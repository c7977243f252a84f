#include "cli/stamps.h"

#include <absl/time/time.h>
#include <fmt/core.h>

#include "client/calls.h"

namespace hollowmere::cli {

std::string local_time(const boost::json::value& time, bool with_milliseconds) {
  static const absl::TimeZone kZone = absl::LocalTimeZone();
  absl::Time parsed;
  if (!time.is_string() || !absl::ParseTime(absl::RFC3339_full, time.as_string().c_str(), &parsed, nullptr)) return "-";
  return absl::FormatTime(with_milliseconds ? "%Y-%m-%d %H:%M:%E3S" : "%Y-%m-%d %H:%M:%S", parsed, kZone);
}

std::string author_text(const boost::json::value& stamp) {
  if (!stamp.is_object()) return "-";
  const std::string author = client::text_of(stamp, "by");
  const std::string message = client::text_of(stamp, "message");
  return message.empty() ? author : fmt::format("{}: \"{}\"", author, message);
}

}  // namespace hollowmere::cli
