#pragma once

#include <boost/json/object.hpp>
#include <string_view>

namespace hollowmere {

enum class Level { info, warning, error };

// Writes one JSON object on one line to standard error. Safe from any thread. Never pass it a secret.
void log(Level level, std::string_view event, const boost::json::object& fields = {});

}  // namespace hollowmere
