#include "base/error.h"
#include "cli/files.h"
#include "cli/remote.h"
#include "cli/terminal.h"
#include "cli/wording.h"
#include "format/write.h"

namespace hollowmere::cli {
namespace {

namespace json = boost::json;
using client::field_of;
using client::list_of;
using client::number_of;
using client::text_of;

std::string percent(const json::value& object, std::string_view field) {
  return fmt::format("{:.0f}%", 100 * number_of(object, field));
}

void show_zones(client::Client& client) {
  const json::value plant = client::get(client, "/v1/plant");
  const json::value view = client::get(client, "/v1/cluster");
  const json::value zones = client::get(client, "/v1/zones");
  say("Plant {}, version {}: {} and {}; a cycle of {} in slots of {}.", text_of(plant, "name"),
      text_of(field_of(view, "plant"), "version"), counted(list_of(plant, "nodes").size(), "node"),
      counted(list_of(plant, "links").size(), "link"), duration_text(number_of(plant, "cycle_us")),
      duration_text(number_of(plant, "slot_us")));
  if (!text_of(plant, "description").empty()) print_line(text_of(plant, "description"));
  print_line("");
  Table table({"ZONE", "NODES", "LINKS", "CHAINS FROM IT", "COMPUTE BOOKED", "FULLEST LINK", "UNHEALTHY", "CORDONED"});
  for (const json::value& zone : list_of(zones, "zones")) {
    table.add({text_of(zone, "name").empty() ? "(none)" : text_of(zone, "name"), text_of(zone, "nodes"),
               text_of(zone, "links"), text_of(zone, "chains"), percent(zone, "lanes"), percent(zone, "fullest_link"),
               text_of(zone, "unhealthy"), text_of(zone, "cordoned")});
  }
  table.print();
}

void show_parts(const json::value& zone) {
  Table nodes({"NODE", "KIND", "CONDITION", "MODE", "BOOKED", "FULLEST SLOT", "DESCRIPTION"});
  Table links({"LINK", "BETWEEN", "CONDITION", "MODE", "BOOKED", "FULLEST SLOT", "DESCRIPTION"});
  for (const json::value& part : list_of(zone, "parts")) {
    const bool link = field_of(part, "link").is_string();
    const bool has_slots = link || text_of(part, "kind") == "edge";
    (link ? links : nodes)
        .add({text_of(part, link ? "link" : "node"),
              link ? text_of(part, "a") + " and " + text_of(part, "b") : text_of(part, "kind"),
              text_of(part, "condition"), text_of(part, "mode"), has_slots ? percent(part, "mean") : "-",
              has_slots ? percent(part, "peak") : "-", text_of(part, "description")});
  }
  nodes.print();
  print_line("");
  links.print();
}

void print_difference(const json::value& result, bool dry_run) {
  if (client::flag_of(result, "repeated") && !client::flag_of(result, "changed")) {
    return say("The file was applied, but the first answer was lost. The plant is now at version {}.",
               text_of(result, "version"));
  }
  if (!client::flag_of(result, "changed")) return say("The plant is already as the file says.");
  Table table;
  for (const std::string kind : {"node", "link"}) {
    for (const char* change : {"added", "removed", "changed"}) {
      const json::array& ids = list_of(field_of(result, kind + "s"), change);
      if (!ids.empty()) table.add({fmt::format("{} {}", counted(ids.size(), kind), change), some_of(ids)});
    }
  }
  table.empty() ? say("Only the name, the description, the timing or jitter profiles differ.") : table.print();
  print_moved(list_of(result, "moved"), dry_run);
  dry_run ? say("This would change version {} of the plant, and break no grant.", text_of(result, "version"))
          : say("The plant is now at version {}.", text_of(result, "version"));
}

int change(const Arguments& arguments, const Target& target, client::Client& client) {
  const bool dry_run = arguments.has("--dry-run");
  client::Request request{"PUT", fmt::format("/v1/plant?dry_run={}&make_room={}&interrupt={}", dry_run,
                                             arguments.has("--make-room"), arguments.has("--interrupt"))};
  format::write_layout(request.body, load_plant_file(arguments.text("--file"))->layout());
  if (arguments.has("--if-version")) request.if_match = arguments.integer("--if-version", 1, INT64_MAX);
  const json::value result = client::body_of(client.call(request));
  arguments.json() ? print_json(result) : print_difference(result, dry_run);
  if (!dry_run && !list_of(field_of(result, "nodes"), "added").empty()) {
    remark(target.local ? fmt::format("To start agents for new switches and edge nodes: hollowmere up --dir {}",
                                      target.local->dir.string())
                        : "New switches and edge nodes take grants once their agents run.");
  }
  return dry_run && client::flag_of(result, "changed") ? kFaultOrChanges : kOk;
}

int plant(const Arguments& arguments) {
  if (arguments.has("--file") && arguments.has("--zone")) throw InputError("-f takes a whole plant, so drop --zone");
  const Target target = target_of(arguments);
  client::Client client(target.settings);
  if (arguments.has("--file")) return change(arguments, target, client);
  if (arguments.has("--dry-run") || arguments.has("--if-version") || arguments.has("--make-room") ||
      arguments.has("--interrupt"))
    throw InputError("name the new plant's file with -f");
  if (arguments.has("--zone")) {
    const json::value zone = client::get(client, "/v1/parts?zone=" + client::escape(arguments.text("--zone")));
    arguments.json() ? print_json(zone) : show_parts(zone);
  } else {
    arguments.json() ? print_json(client::get(client, "/v1/plant")) : show_zones(client);
  }
  return kOk;
}

const Registration kPlant({
    "Plant",
    "plant",
    "Show the plant's load by zone, or change it while it runs; -o json prints its file",
    with_connection({{"--zone", "Show this zone's nodes and links; '' is those without a zone"},
                     {"-f,--file", "Make this file the plant, unless that would break a grant"},
                     {"--dry-run", "Only say what would change; exit 1 if something would", Option::flag},
                     {"--make-room", "First move the chains that it would break, with no lost cycle", Option::flag},
                     {"--interrupt", "Let simulated chains lose cycles while their devices change agents",
                      Option::flag},
                     {"--if-version", "Only if the plant is still at this version"},
                     kMessage}),
    plant,
});

}  // namespace
}  // namespace hollowmere::cli
