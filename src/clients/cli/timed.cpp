#include "cli/timed.h"

#include "cli/terminal.h"
#include "cli/wording.h"
#include "client/calls.h"

namespace hollowmere::cli {

namespace json = boost::json;
using client::field_of;
using client::integer_of;
using client::list_of;
using client::text_of;

std::string timed_summary(const json::value& changeover) {
  std::vector<std::string> counts;
  for (const std::string kind : {"add", "move", "retire"}) {
    if (const std::int64_t count = integer_of(changeover, kind + "_count"); count > 0)
      counts.push_back(fmt::format("{} to {}", count, kind));
  }
  if (counts.empty()) counts.emplace_back("all as they are now");
  const std::int64_t late = integer_of(changeover, "not_ready_count");
  return fmt::format("{}: {}; {}", local_time_text(text_of(changeover, "at")), fmt::join(counts, ", "),
                     late == 0 ? "ready" : fmt::format("{} not ready", late));
}

void mention_missing_programs(client::Client& client) try {
  const json::value list = client::get(client, "/v1/changeovers");
  for (const json::value& one : list_of(list, "changeovers")) {
    if (list_of(one, "without_program").empty()) continue;
    remark(harmless(fmt::format("The source or the sink of {} has no program yet for {}. Start it before then.",
                                some_of(list_of(one, "without_program")), local_time_text(text_of(one, "at")))));
  }
} catch (const client::ApiError& error) {
  remark(harmless(fmt::format("Could not ask whether its programs are attached: {}.", error.what())));
}

std::string note_with_time(const json::value& status) {
  const json::value& next = field_of(status, "next");
  std::string note = note_on(status);
  if (next.is_null()) return note;
  const std::string change = text_of(next, "change");
  const json::value& hindrance = field_of(next, "hindrance");
  const std::string doubt = client::flag_of(next, "ready") ? ""
                            : hindrance.is_null()          ? ", not ready yet"
                                                           : ", but needs a way around " + part_name(hindrance);
  return fmt::format("{}{}{}s at {}{}", note, note.empty() ? "" : "; ", change == "add" ? "start" : change,
                     local_time_text(text_of(next, "at")), doubt);
}

}  // namespace hollowmere::cli
