#pragma once

// Questions about a chain's status, or a refusal in its place, as the API gives them.

#include <algorithm>
#include <boost/json/value.hpp>

#include "cli/wording.h"
#include "client/calls.h"

namespace hollowmere::cli {

inline bool is_starting(const boost::json::value& result) {
  const std::string state = client::text_of(result, "state");
  return state == "admitted" || state == "displaced";
}

// A new chain runs even on a stopped line, with its programs untested.
inline bool is_untried(const boost::json::value& result) {
  return is_starting(result) || !client::list_of(result, "untested").empty();
}

inline bool waits_for_its_time(const boost::json::value& status) {
  return client::text_of(client::field_of(status, "next"), "change") == "add";
}

inline bool is_in_force(const boost::json::value& status) {
  return client::text_of(status, "state") == "running" || (is_starting(status) && !waits_for_its_time(status));
}

inline bool is_attached(const boost::json::value& status) {
  return client::flag_of(client::field_of(status, "spec"), "attached");
}

inline bool holds_an_old_grant(const boost::json::value& status) {
  return std::ranges::any_of(client::list_of(status, "grants"), is_old_grant);
}

inline bool is_superseded(const boost::json::value& result) {
  return client::field_of(result, "state").is_null() && client::text_of(result, "reason") == "superseded";
}

inline bool lacked_room(const boost::json::value& result) {
  const std::string reason = client::text_of(result, "reason");
  return client::field_of(result, "state").is_null() && (reason == "no_room" || reason == "search_gave_up");
}

}  // namespace hollowmere::cli
