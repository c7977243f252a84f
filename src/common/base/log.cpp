#include "base/log.h"

#include <absl/time/time.h>
#include <array>
#include <boost/json/serialize.hpp>
#include <cstdio>

#include "base/wall_clock.h"

namespace hollowmere {

void log(Level level, std::string_view event, const boost::json::object& fields) {
  static constexpr std::array kNames{"info", "warning", "error"};
  boost::json::object line{{"time", absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ", wall_now(), absl::UTCTimeZone())},
                           {"level", kNames.at(static_cast<std::size_t>(level))},
                           {"event", event}};
  line.insert(fields.begin(), fields.end());
  const std::string text = boost::json::serialize(line) + '\n';
  std::fwrite(text.data(), 1, text.size(), stderr);
}

}  // namespace hollowmere
