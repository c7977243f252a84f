#include <fmt/format.h>

#include "base/error.h"
#include "cli/other_plant.h"
#include "cli/terminal.h"
#include "cli/wording.h"
#include "client/changes.h"
#include "format/text.h"

namespace hollowmere::cli {
namespace {

namespace json = boost::json;
using client::field_of;

json::array specs_of(const Arguments& arguments, client::Client& client, const PlantPtr& other) {
  json::array specs;
  const std::vector<std::string>& ids = arguments.list("CHAIN");
  const std::vector<json::value> statuses = client::fetch_statuses(client, ids);
  for (std::size_t index = 0; index < ids.size(); ++index) {
    if (statuses[index].is_null()) throw InputError("no such chain: " + format::quote(ids[index]));
    specs.push_back(field_of(statuses[index], "spec"));
  }
  if (!arguments.has("--file")) return specs;
  const PlantPtr plant = other ? other : client::fetch_plant_with_removed(client);
  const client::Changes changes = client::load_changes(arguments.list("--file"), *plant);
  for (const client::Change& change : changes.list) {
    if (!change.spec) throw InputError(fmt::format("the file retires {}; give only chains", format::quote(change.id)));
    specs.push_back(json_of(*change.spec, *plant));
  }
  return specs;
}

// Whether what ran out is a link from the chain's own source.
bool lacks_own_link(const json::value& refused, const json::array& specs) {
  const json::value& from = field_of(field_of(refused, "resource"), "from");
  return std::ranges::any_of(
      specs, [&](const json::value& spec) { return std::ranges::count(ends_of(spec, "source"), from) > 0; });
}

void print_capacity(const json::value& answer, const json::array& specs) {
  const std::int64_t copies = client::integer_of(answer, "copies");
  const json::value& refused = field_of(answer, "refused");
  const std::string kind = specs.size() == 1 ? "like " + client::text_of(specs.front(), "id")
                                             : fmt::format("of these {} chains", specs.size());
  const std::string more = counted(copies, specs.size() == 1 ? "more chain" : "more set");
  if (refused.is_null()) return say("At least {} {} would fit. --limit looks further.", more, kind);
  say("{} {} would fit. The next would be refused:", more, kind);
  print_line("");
  print_refusal(client::text_of(refused, "id"), refused);
  if (!lacks_own_link(refused, specs)) return;
  print_line("");
  say("The copies share their source's link. With --new-sources each has a device and a link of its own.");
}

int capacity(const Arguments& arguments) {
  if (!arguments.has("CHAIN") && !arguments.has("--file")) throw InputError("name a chain, or its file with -f");
  json::object body{{"new_sources", arguments.has("--new-sources")}};
  if (arguments.has("--limit")) body["limit"] = arguments.integer("--limit", 1, 100'000);
  const PlantPtr other = other_plant_of(arguments);
  client::Client client(settings_of(arguments));
  const json::array specs = specs_of(arguments, client, other);
  body["chains"] = specs;
  const json::value answer = ask_about(client, other, "/v1/what-if/capacity", std::move(body));
  arguments.json() ? print_json(answer) : print_capacity(answer, specs);
  return client::integer_of(answer, "copies") > 0 && !leaves_some_out(answer) ? kOk : kFaultOrChanges;
}

const Registration kCapacity({
    "Plant",
    "capacity",
    "Say how many more chains of a kind would fit, and what runs out; exit 1 if none",
    with_connection({{"CHAIN", "The id of a chain to copy; several are copied as one set", Option::list},
                     {"-f,--file", "Or the chains of a file, as for `apply`", Option::list},
                     {"--new-sources", "Give each copy new source devices, plugged in like the originals",
                      Option::flag},
                     {"--limit", "Stop counting here [default: 1000]"},
                     other_plant_option()}),
    capacity,
});

}  // namespace
}  // namespace hollowmere::cli
