#include "cli/misses.h"

#include "cli/local_time.h"
#include "cli/remote.h"
#include "cli/stamps.h"
#include "cli/terminal.h"

namespace hollowmere::cli {
namespace {

namespace json = boost::json;
using client::field_of;
using client::text_of;

constexpr std::int64_t kMostShown = 1'000'000;

std::string target_for(const Arguments& arguments) {
  const std::int64_t limit = arguments.has("--limit") ? arguments.integer("--limit", 1, kMostShown) : 20;
  std::string target = fmt::format("{}/misses?limit={}", client::chain_path(arguments.text("CHAIN")), limit);
  for (const std::string name : {"since", "until"}) {
    if (arguments.has("--" + name))
      target += fmt::format("&{}={}", name, client::escape(wall_time_of(arguments.text("--" + name), Tense::past)));
  }
  if (arguments.has("--instance")) target += fmt::format("&instance={}", arguments.integer("--instance", 0, INT64_MAX));
  return target;
}

std::string hop_text(const json::value& hop) {
  if (hop.is_null()) return "-";
  if (field_of(hop, "node").is_string()) return "on " + text_of(hop, "node");
  return field_of(hop, "link").is_string()
             ? fmt::format("{} -> {} ({})", text_of(hop, "from"), text_of(hop, "to"), text_of(hop, "link"))
             : fmt::format("{} => {}", text_of(hop, "from"), text_of(hop, "to"));
}

void print_misses(const json::array& misses) {
  const auto time = [](const json::value& miss, const char* key) {
    return field_of(miss, key).is_null() ? "-" : text_of(miss, key);
  };
  Table table({"RELEASED", "INSTANCE", "CYCLES", "SINK", "CAUSE", "HOP", "DUE us", "CAME us", "WHY"});
  for (const json::value& miss : misses) {
    table.add({local_time(field_of(miss, "at"), true), text_of(miss, "instance"), text_of(miss, "cycles"),
               text_of(miss, "sink"), text_of(miss, "cause"), hop_text(field_of(miss, "hop")), time(miss, "due_us"),
               time(miss, "came_us"), text_of(miss, "message")});
  }
  table.print();
  say("DUE and CAME count from the frame's release.");
}

}  // namespace

int explain_misses(const Arguments& arguments) {
  const std::string target = target_for(arguments);
  client::Client client(settings_of(arguments));
  const json::value answer = client::get(client, target);
  if (arguments.json()) {
    print_json(answer);
    return kOk;
  }
  const json::array& misses = client::list_of(answer, "misses");
  const json::array& unanswered = client::list_of(answer, "unanswered");
  const bool is_narrowed = arguments.has("--since") || arguments.has("--until") || arguments.has("--instance");
  if (misses.empty()) {
    say("No agent {}remembers {} miss of {}.", unanswered.empty() ? "" : "that answered ", is_narrowed ? "such a" : "a",
        text_of(answer, "id"));
  } else {
    print_misses(misses);
  }
  if (const std::int64_t omitted = client::integer_of(answer, "omitted"); omitted > 0)
    say("Left out: {}. --limit shows more.", counted(omitted, "earlier cycle"));
  if (!unanswered.empty()) {
    say("No answer from the agent{} of {}, so misses or their reasons may be lacking.",
        unanswered.size() > 1 ? "s" : "", some_of(unanswered));
  }
  return kOk;
}

}  // namespace hollowmere::cli
