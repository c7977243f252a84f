#include <algorithm>
#include <filesystem>
#include <set>

#include "analysis/audit.h"
#include "base/error.h"
#include "cli/export_switches.h"
#include "cli/remote.h"
#include "cli/terminal.h"
#include "format/read.h"
#include "model/pattern.h"
#include "timetable/csv.h"
#include "timetable/tsnkit.h"

namespace hollowmere::cli {
namespace {

namespace json = boost::json;

struct Snapshot {
  PlantPtr plant;
  std::vector<ChainPtr> chains;
  std::set<std::pair<std::string, GrantId>> upcoming;  // the grants that wait for a timed change, with their chains
  Machines machines;

  [[nodiscard]] bool is_upcoming(const Holding& holding) const {
    return !upcoming.empty() && upcoming.contains({holding.spec->id, holding.id});
  }
  [[nodiscard]] std::string_view phase_of(const Holding& holding) const {
    return is_upcoming(holding) ? "upcoming" : name_of(holding.phase);
  }
};

Snapshot parse_snapshot(const PlantPtr& plant, std::string_view ledger) {
  Snapshot snapshot{plant};
  snapshot.chains = format::parse_ledger(ledger, *plant, nullptr, &snapshot.machines);
  // That reader leaves timed changes out, since their grants hold room like any others.
  format::parse_json_items(ledger, "chains", [&](const json::value& status) {
    for (const json::value& grant : client::list_of(status, "grants")) {
      if (client::flag_of(grant, "upcoming"))
        snapshot.upcoming.emplace(client::text_of(status, "id"), client::integer_of(grant, "id"));
    }
  });
  return snapshot;
}

Snapshot fetch_snapshot(const Arguments& arguments) {
  client::Client client(settings_of(arguments));
  // The ledger belongs to a plant that was the same before and after it was read.
  for (PlantPtr before = client::fetch_plant(client);;) {
    const client::Response ledger = client.call({.target = "/v1/ledger"});
    if (ledger.status != 200) throw client::ApiError(ledger);
    const PlantPtr plant = client::fetch_plant(client);
    if (plant->layout() == before->layout()) return parse_snapshot(plant, ledger.body);
    before = plant;
  }
}

Snapshot snapshot_of(const Arguments& arguments) {
  if (!arguments.has("PLANT")) return fetch_snapshot(arguments);
  if (!arguments.has("LEDGER")) throw InputError("give a ledger after the plant, or neither to ask the cluster");
  const PlantPtr plant = format::load_plant(arguments.text("PLANT"));
  if (plant->has_segments())
    throw InputError(
        "a plant with passive switches or hosts books rates on its links, so it has no timetable to export; try "
        "--switches");
  const std::string path = arguments.text("LEDGER");
  return format::naming(path, [&] { return parse_snapshot(plant, format::read_text(path)); });
}

// In a timetable, each instance of a chain with a rate is a grant by itself.
Snapshot with_instances(Snapshot snapshot) {
  for (ChainPtr& chain : snapshot.chains) {
    if (std::ranges::none_of(chain->grants, [](const Holding& holding) { return bool(holding.grant->rate); })) continue;
    Chain listed = *chain;
    listed.grants.clear();
    for (const Holding& holding : chain->grants) {
      for (Grant& instance : instances_of(*holding.grant))
        listed.grants.emplace_back(holding).grant = std::make_shared<const Grant>(std::move(instance));
    }
    chain = std::make_shared<const Chain>(std::move(listed));
  }
  return snapshot;
}

std::vector<timetable::Timetable> chosen_tables(const Arguments& arguments, const Snapshot& snapshot) {
  const Plant& plant = *snapshot.plant;
  const std::string node = arguments.text("--node");
  const std::string link = arguments.text("--link");
  if (arguments.has("--node") && !plant.find_node(node)) throw InputError("--node: there is no node " + harmless(node));
  if (arguments.has("--link") && !plant.find_link(link)) throw InputError("--link: there is no link " + harmless(link));
  std::vector<const Holding*> holdings;
  for (const ChainPtr& chain : snapshot.chains) {
    // Fallbacks share their slots with each other, so no one timetable holds them.
    for (const Holding& holding : chain->grants) {
      if (!holding.grant->is_fallback()) holdings.push_back(&holding);
    }
  }
  std::vector<timetable::Timetable> tables = timetable::lay_out(plant, holdings);
  const auto node_of = [&](const timetable::Timetable& table) { return plant.from(table.resource); };
  std::erase_if(tables, [&](const timetable::Timetable& table) {
    const bool on_link = is_link_resource(table.resource) && plant.part_id(part_of(table.resource)) == link;
    return (!node.empty() && plant.nodes()[node_of(table)].id != node) || (!link.empty() && !on_link);
  });
  std::ranges::stable_sort(tables, {}, node_of);
  return tables;
}

json::object json_of(const Snapshot& snapshot, const timetable::Timetable& table) {
  const Plant& plant = *snapshot.plant;
  const bool is_port = is_link_resource(table.resource);
  json::object out{{"node", plant.nodes()[plant.from(table.resource)].id}};
  if (is_port) {
    out["link"] = plant.part_id(part_of(table.resource));
    out["to"] = plant.nodes()[plant.to(table.resource)].id;
  }
  json::array& windows = out["windows"].emplace_array();
  for (const timetable::Window& window : table.windows) {
    json::object row{{"start_ns", window.start_ns},
                     {"end_ns", window.end_ns},
                     {"chain", window.holding->spec->id},
                     {"grant", window.holding->id},
                     {"phase", snapshot.phase_of(*window.holding)},
                     {"hop", window.hop}};
    if (is_port) row["bytes"] = window.bytes;
    if (window.batch > 0) row["batch"] = window.batch;
    windows.push_back(std::move(row));
  }
  return out;
}

void print_timetables(const Arguments& arguments, const Snapshot& snapshot) {
  const Plant& plant = *snapshot.plant;
  const std::vector<timetable::Timetable> tables = chosen_tables(arguments, snapshot);
  if (const auto ports = std::ranges::count_if(tables, &timetable::Timetable::passes_share); ports > 0) {
    remark(
        fmt::format("On {}, windows pass the link's reservable share by up to one frame in a slot, so that no frame "
                    "is cut. Gates that follow them leave other traffic that much less time.",
                    counted(ports, "port")));
  }
  if (arguments.json()) {
    print_bytes(fmt::format(R"({{"cycle_ns":{},"timetables":[)", Micros{plant.timing().hyperperiod_us} * 1'000));
    for (const auto& table : tables)
      print_bytes((&table == tables.data() ? "" : ",") + json_text(json_of(snapshot, table)));
    return print_bytes("]}\n");
  }
  print_bytes(timetable::kCsvHeader);
  const auto phase_of = [&](const Holding& holding) { return snapshot.phase_of(holding); };
  for (const timetable::Timetable& table : tables) print_bytes(timetable::csv_rows(plant, table, phase_of));
}

void save_for_tsnkit(const Arguments& arguments, const Snapshot& snapshot) {
  const std::filesystem::path folder = arguments.text("--tsnkit");
  std::vector<const Holding*> present;
  std::size_t chains = 0;
  for (const ChainPtr& chain : snapshot.chains) {
    const auto first =
        std::ranges::find_if(chain->grants, [&](const Holding& holding) { return !snapshot.is_upcoming(holding); });
    if (first == chain->grants.end() || first->phase == Phase::draining || first->grant->is_fallback()) continue;
    ++chains;
    const std::size_t instances = std::max(first->spec->rate.instances, 1);
    for (const Holding& holding : std::span(first, instances)) present.push_back(&holding);
  }
  const timetable::TsnkitFiles files = timetable::tsnkit_files(*snapshot.plant, present);
  for (const auto& [name, text] : files.texts) format::save_text(folder / name, text);
  if (arguments.json()) {
    return print_json({{"chains", chains}, {"streams", files.streams}, {"too_full", files.too_full}});
  }
  say("{}: {} as {}.", folder.string(), counted(chains, "chain"), counted(files.streams, "stream"));
  if (files.too_full == 0) return;
  say("In {} the frames leave no gaps, so TSNKit's ticks of 100 ns may push one out.",
      counted(files.too_full, "place"));
}

int export_timetables(const Arguments& arguments) {
  const bool for_tsnkit = arguments.has("--tsnkit");
  if (for_tsnkit && arguments.text("--tsnkit").empty()) throw InputError("--tsnkit is empty; use . for this folder");
  if (for_tsnkit && (arguments.has("--node") || arguments.has("--link"))) {
    throw InputError("--tsnkit writes whole paths, so it cannot go with --node or --link");
  }
  const Snapshot snapshot = snapshot_of(arguments);
  (for_tsnkit ? save_for_tsnkit : print_timetables)(arguments, with_instances(snapshot));
  const analysis::Audit audit = analysis::audit(*snapshot.plant, snapshot.chains, snapshot.machines);
  if (!audit.faults.empty()) {
    remark(fmt::format("Do not use this timetable: the ledger fails `verify` with {}, such as: {}",
                       counted(audit.faults.size(), "fault"), audit.faults.front()));
  } else if (audit.cutting_frames > 0) {
    remark(fmt::format("Do not use this timetable yet: it has {} that may cut frames.",
                       counted(audit.cutting_frames, "grant")));
  }
  return audit.faults.empty() && audit.cutting_frames == 0 ? kOk : kFaultOrChanges;
}

int run_export(const Arguments& arguments) {
  if (arguments.has("--switches")) return export_switches(arguments);
  for (const char* const option : {"--pin", "--first-vlan", "--linux"}) {
    if (arguments.has(option)) throw InputError(fmt::format("{} goes only with --switches", option));
  }
  return export_timetables(arguments);
}

const Registration kExport({
    "Plant",
    "export",
    "Write each port's and node's timetable, or the set-up of passive switches",
    with_connection({{"PLANT", "The plant's file [default: ask the cluster]"},
                     {"LEDGER", "A ledger from `schedule` or GET /v1/ledger, or - for standard input"},
                     {"--node", "Only this node's lanes and the ports from which it sends, or its set-up"},
                     {"--link", "Only the two ports of this link"},
                     {"--tsnkit", "Write TSNKit's files into this folder instead"},
                     {"--switches", "Write what to set on each passive switch and host instead; needs no ledger",
                      Option::flag},
                     {"--pin", "How those switches pin paths: vlans, macs or routes [default: vlans]"},
                     {"--first-vlan", "The VLAN of tree 0; each further tree has the next [default: 100]"},
                     {"--linux", "Write that set-up as a shell script for the Linux machine --node", Option::flag}}),
    run_export,
});

}  // namespace
}  // namespace hollowmere::cli
