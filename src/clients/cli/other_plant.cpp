#include "cli/other_plant.h"

#include <map>

#include "base/error.h"
#include "cli/terminal.h"
#include "cli/what_if.h"
#include "client/changes.h"
#include "format/read.h"
#include "format/write.h"

namespace hollowmere::cli {
namespace {

namespace json = boost::json;
using client::list_of;

// The last change of each chain stands.
json::object further_changes(const Arguments& arguments, const Plant& plant) {
  const client::Changes changes = client::load_changes(arguments.list("--file"), plant);
  std::map<std::string_view, const client::Change*> last;
  for (const client::Change& change : changes.list) last[change.id] = &change;
  json::array chains, retire;
  for (const client::Change& change : changes.list) {
    if (last[change.id] != &change) continue;
    change.spec ? chains.push_back(json_of(*change.spec, plant)) : retire.push_back(json::value(change.id));
  }
  return {{"chains", std::move(chains)}, {"retire", std::move(retire)}};
}

void print_plan(const json::value& plan) {
  const json::array& refused = list_of(plan, "refused");
  Table table;
  table.add({counted(client::integer_of(plan, "kept"), "chain"), "would keep their grants"});
  const auto add = [&](const json::array& ids, const char* fate) {
    if (!ids.empty()) table.add({counted(ids.size(), "chain"), fate, some_of(ids, 5)});
  };
  add(list_of(plan, "moved"), "would need other grants");
  add(list_of(plan, "added"), "from -f would be admitted");
  table.add({counted(refused.size(), "chain"), "would have no place"});
  table.print();
  if (!refused.empty()) print_line("");
  print_refusals(refused);
  print_line("");
  say("Nothing has changed. `plant -f FILE --make-room --dry-run` says if the running plant can go there with no gap.");
}

}  // namespace

Option other_plant_option() { return {"--plant", "Ask about today's chains on the hardware of this file"}; }

PlantPtr other_plant_of(const Arguments& arguments) {
  return arguments.has("--plant") ? format::load_plant(arguments.text("--plant")) : nullptr;
}

json::value ask_about(client::Client& client, const PlantPtr& other, const std::string& path, json::object body) {
  if (other) {
    std::string text;
    format::write_layout(text, other->layout());
    body["plant"] = format::parse_reply(text);
  }
  json::value answer = client::body_of(client.call({"POST", path, json_text(body)}));
  if (leaves_some_out(answer)) {
    const json::array& ids = list_of(answer, "left_out");
    remark(fmt::format("This leaves out {} with no place on that plant: {}. `plan --plant` says why.",
                       counted(ids.size(), "chain"), some_of(ids)));
  }
  return answer;
}

bool leaves_some_out(const json::value& answer) { return !list_of(answer, "left_out").empty(); }

json::value json_of(const Spec& spec, const Plant& plant) {
  std::string text;
  format::write_spec(text, spec, plant);
  return format::parse_reply(text);
}

int plan_on_plant(const Arguments& arguments) {
  for (const char* option : {"--atomic", "--interrupt", "--make-room", "--save", "--selector", "--prune", "--at"}) {
    if (arguments.has(option)) throw InputError(fmt::format("{} is for the running plant, not for --plant", option));
  }
  const PlantPtr other = other_plant_of(arguments);
  client::Client client(settings_of(arguments));
  const json::value plan = ask_about(client, other, "/v1/what-if/plant", further_changes(arguments, *other));
  arguments.json() ? print_json(plan) : print_plan(plan);
  if (!list_of(plan, "refused").empty()) return kRefused;
  return list_of(plan, "moved").empty() && !arguments.has("--file") ? kOk : kFaultOrChanges;
}

}  // namespace hollowmere::cli
