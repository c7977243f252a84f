// The commands `changes` and `commit`.

#include "cli/local_time.h"
#include "cli/remote.h"
#include "cli/stamps.h"
#include "cli/terminal.h"
#include "cli/wording.h"

namespace hollowmere::cli {
namespace {

namespace json = boost::json;
using client::field_of;
using client::list_of;
using client::text_of;

void print_list(const json::value& list) {
  constexpr std::size_t kListedMessage = 24;
  if (list_of(list, "changes").empty()) return remark("No changes.");
  Table table({"CHANGE", "STATE", "SINCE", "BY", "CHAINS", "NOTE"});
  for (const json::value& change : list_of(list, "changes")) {
    table.add({text_of(change, "id"), text_of(change, "state"), local_time(field_of(change, "since")),
               author_text(field_of(change, "made"), kListedMessage), some_of(list_of(change, "chains"), 3),
               note_on_change(change)});
  }
  table.print();
  if (const std::int64_t omitted = client::integer_of(list, "omitted"); omitted > 0)
    remark(fmt::format("Left out {} that ended earlier; raise --limit to see more.", counted(omitted, "change")));
}

void print_change(const json::value& change) {
  const std::string id = text_of(change, "id");
  const json::value& made = field_of(change, "made");
  Table facts;
  const auto add = [&](const char* name, const std::string& text) {
    if (!text.empty()) facts.add({name, text});
  };
  add("Change", id);
  add("State", fmt::format("{}, since {}", text_of(change, "state"), local_time(field_of(change, "since"))));
  add("Made", fmt::format("{} by {}", local_time(field_of(made, "at")), author_text(made)));
  if (const json::value& decided = field_of(change, "decided"); decided.is_object())
    add(text_of(change, "state") == "committed" ? "Committed" : "Cancelled", "by " + author_text(decided));
  if (field_of(change, "at").is_string()) add("Set for", local_time_text(text_of(change, "at")));
  add("Chains", some_of(list_of(change, "chains"), 20));
  add("Left it", some_of(list_of(change, "left"), 20));
  add("Untested", some_of(list_of(change, "untested"), 20));
  add("Unconfirmed", some_of(list_of(change, "unconfirmed"), 20));
  add("Waiting", text_of(change, "waiting"));
  if (field_of(change, "reason").is_string())
    add("Reason", fmt::format("{} ({})", text_of(change, "message"), text_of(change, "reason")));
  facts.print();
  if (text_of(change, "state") == "trial") remark(ways_to_end(change));
}

int changes(const Arguments& arguments) {
  const std::string target = arguments.has("ID")
                                 ? client::change_path(arguments.integer("ID", 0, INT64_MAX))
                                 : fmt::format("/v1/changes?limit={}", arguments.integer("--limit", 0, INT32_MAX));
  client::Client client(settings_of(arguments));
  const json::value answer = client::get(client, target);
  arguments.json() ? print_json(answer) : arguments.has("ID") ? print_change(answer) : print_list(answer);
  return kOk;
}

int commit(const Arguments& arguments) {
  const std::string path = client::change_path(arguments.integer("ID", 0, INT64_MAX));
  client::Client client(settings_of(arguments));
  const json::value before = client::get(client, path);
  const json::value change = client::body_of(client.call({"POST", path + "/commit"}));
  arguments.json() ? print_json(change) : say("Committed change {}.", text_of(change, "id"));
  if (const json::array& untested = list_of(before, "untested"); !untested.empty())
    remark(fmt::format("It is kept with no good answer to a real frame from {}.", some_of(untested)));
  if (const json::array& sources = list_of(before, "unconfirmed"); !sources.empty())
    remark(fmt::format("Not confirmed by {}, which may still send for the old spec.", some_of(sources)));
  return kOk;
}

const Registration kChanges({
    "Chains",
    "changes",
    "List the open and the recent changes, or show one with what it waits for",
    with_connection({{"ID", "Only this change"},
                     {"--limit", "How many of those that have ended to list", Option::optional, "20"}}),
    changes,
});

const Registration kCommit({
    "Chains",
    "commit",
    "End a change's trial in its favour, though some of its programs are untested",
    with_connection({{"ID", "The change, as `changes` lists it", Option::required}, kMessage}),
    commit,
});

}  // namespace
}  // namespace hollowmere::cli
