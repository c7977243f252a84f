#include "cli/timed.h"

#include <algorithm>

#include "base/error.h"
#include "cli/remote.h"
#include "cli/terminal.h"
#include "cli/wording.h"

namespace hollowmere::cli {
namespace {

namespace json = boost::json;
using client::field_of;
using client::integer_of;
using client::list_of;
using client::text_of;

// Times are shown to the second, so that is enough where it tells them apart.
json::value set_for(const std::string& wanted, const json::array& changeovers, const std::string& known) {
  json::array near;
  for (const json::value& one : changeovers) {
    const absl::Time at = instant_of(text_of(one, "at"));
    if (at == instant_of(wanted)) return one;
    if (absl::FromUnixSeconds(absl::ToUnixSeconds(at)) == instant_of(wanted)) near.push_back(one);
  }
  if (near.size() == 1) return near.front();
  if (near.empty())
    throw InputError(fmt::format("no changeover is set for {}, only for:{}", local_time_text(wanted), known));
  std::string exact;
  for (const json::value& one : near) exact += fmt::format("\n  {} for {}", text_of(one, "at"), timed_summary(one));
  throw InputError("several changeovers are set for that second, so give the exact time of one:" + exact);
}

// Somebody may choose the same time at this very moment, so even a lone part is named, if it has an id.
std::string query_for_part(const Arguments& arguments, const json::value& changeover) {
  if (arguments.has("--id")) return fmt::format("?id={}", arguments.integer("--id", 0, INT64_MAX));
  const json::array& parts = list_of(changeover, "parts");
  if (arguments.has("--all") || parts.empty()) return {};
  if (const std::int64_t id = integer_of(parts[0], "id"); parts.size() == 1)
    return id != 0 ? fmt::format("?id={}", id) : "";
  std::string known;
  for (const json::value& part : parts) {
    known += fmt::format("\n  {} by {}: {}", text_of(part, "id"), harmless(text_of(part, "by")),
                         harmless(some_of(list_of(part, "chains"))));
  }
  throw InputError(fmt::format("several changeovers are set for {}, so give the --id of one, or --all:{}",
                               local_time_text(text_of(changeover, "at")), known));
}

json::value part_of(const json::value& changeover, std::int64_t id) {
  json::object named{{"id", id}};
  for (const json::value& part : list_of(changeover, "parts")) {
    if (integer_of(part, "id") == id) named = part.as_object();
  }
  named["at"] = field_of(changeover, "at");
  return named;
}

int cancel(const Arguments& arguments) {
  if (arguments.has("--id") && arguments.has("--all")) throw InputError("give --id or --all, not both");
  client::Client client(settings_of(arguments));
  json::array changeovers = list_of(client::get(client, "/v1/changeovers"), "changeovers");
  std::string known;
  for (const json::value& changeover : changeovers) known += "\n  " + timed_summary(changeover);
  if (changeovers.empty() && !arguments.has("--all")) throw InputError("no changeover is set for a time");
  if (arguments.has("TIME")) {
    changeovers = json::array(1, set_for(wall_time_of(arguments.text("TIME")), changeovers, known));
  } else if (changeovers.size() > 1 && !arguments.has("--all")) {
    throw InputError("several changeovers are set, so give the time of one, or --all:" + known);
  }
  for (const json::value& changeover : changeovers) {
    client::body_of(client.call({"DELETE", "/v1/changeovers/" + client::escape(text_of(changeover, "at")) +
                                               query_for_part(arguments, changeover)}));
    if (!arguments.json()) say("Cancelled the changeover at {}.", local_time_text(text_of(changeover, "at")));
  }
  if (arguments.has("--id")) changeovers[0] = part_of(changeovers[0], arguments.integer("--id", 0, INT64_MAX));
  if (arguments.json()) print_json({{"cancelled", changeovers}});
  return kOk;
}

const Registration kCancel({
    "Chains",
    "cancel",
    "Take back a changeover that `apply --at` has set, and free what it has reserved",
    with_connection({{"TIME", "Its time, if several are set"},
                     {"--id", "Its id, if several are set for one time"},
                     {"--all", "Every one, or every one of that time", Option::flag},
                     kMessage}),
    cancel,
});

}  // namespace

std::string timed_summary(const json::value& changeover) {
  std::vector<std::string> counts;
  for (const std::string kind : {"add", "move", "retire"}) {
    if (const std::int64_t count = integer_of(changeover, kind + "_count"); count > 0)
      counts.push_back(fmt::format("{} to {}", count, kind));
  }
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
