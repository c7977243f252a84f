#pragma once

// Questions about a chain's status, or a refusal in its place, as the API gives them.

#include <algorithm>
#include <boost/json/value.hpp>

#include "cli/wording.h"
#include "client/calls.h"
#include "model/state_copy.h"

namespace hollowmere::cli {

inline bool is_starting(const boost::json::value& result) {
  const std::string state = client::text_of(result, "state");
  return state == "admitted" || state == "displaced";
}

// A new chain runs even on a stopped line, with its programs untested.
inline bool is_untried(const boost::json::value& result) {
  return is_starting(result) || (!client::list_of(result, "untested").empty() && !client::flag_of(result, "excused"));
}

inline bool waits_for_its_time(const boost::json::value& status) {
  return client::text_of(client::field_of(status, "next"), "change") == "add";
}

inline bool is_in_force(const boost::json::value& status) {
  return client::text_of(status, "state") == "running" || (is_starting(status) && !waits_for_its_time(status));
}

// The immediate change that its status names, or 0. That may be one which is being aborted.
inline ChangeId immediate_change_of(const boost::json::value& status) {
  const ChangeId change = client::integer_of(status, "change_id");
  return static_cast<ChangeId>(client::integer_of(client::field_of(status, "next"), "change_id")) == change ? 0
                                                                                                            : change;
}

// An open change may yet bring it back.
inline bool is_retired_or_retiring(const boost::json::value& status) {
  return client::text_of(status, "state") == "retired" || client::flag_of(status, "retiring");
}

inline bool lacks_an_end(const boost::json::value& status) {
  return (client::flag_of(status, "source_missing") || client::flag_of(status, "sink_missing")) &&
         !client::flag_of(status, "retiring");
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

// Of a refusal: an item of the changeover's `if_chains` does not hold.
inline bool is_unmet_condition(const boost::json::value& result) {
  return client::text_of(result, "field") == "if_chains";
}

// Of an item of GET /v1/changes, whose state then says nothing of that chain.
inline bool has_left(const boost::json::value& change, std::string_view id) {
  return std::ranges::count(client::list_of(change, "left"), boost::json::value(id)) > 0;
}

inline bool are_same(const SpecPtr& a, const SpecPtr& b) { return a && b ? are_same_but_for_copy(*a, *b) : a == b; }

inline bool lacked_room(const boost::json::value& result) {
  const std::string reason = client::text_of(result, "reason");
  return client::field_of(result, "state").is_null() && (reason == "no_room" || reason == "search_gave_up");
}

}  // namespace hollowmere::cli
