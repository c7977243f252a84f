#include "cli/stamps.h"

#include <fmt/core.h>

#include "cli/timed.h"
#include "client/calls.h"
#include "format/text.h"

namespace hollowmere::cli {

std::string local_time(const boost::json::value& time, bool with_milliseconds) {
  if (!time.is_string()) return "-";
  return local_time_text(time.as_string().c_str(), with_milliseconds ? "%Y-%m-%d %H:%M:%E3S" : "%Y-%m-%d %H:%M:%S");
}

std::string author_text(const boost::json::value& stamp, std::size_t most) {
  if (!stamp.is_object()) return "-";
  const std::string author = client::text_of(stamp, "by");
  std::string message = client::text_of(stamp, "message");
  if (message.size() > most) {
    message.resize(most);
    message = message.substr(0, format::find_bad_utf8(message)) + "...";
  }
  return message.empty() ? author : fmt::format("{}: \"{}\"", author, message);
}

}  // namespace hollowmere::cli
