#include "cli/what_if.h"

#include <absl/container/flat_hash_map.h>
#include <algorithm>
#include <map>
#include <span>

#include "base/error.h"
#include "cli/other_plant.h"
#include "cli/parts.h"
#include "cli/terminal.h"
#include "cli/wording.h"

namespace hollowmere::cli {
namespace {

namespace json = boost::json;
using client::list_of;
using client::number_of;
using client::text_of;

constexpr std::size_t kMostShown = 20;

std::string gap_text(double us) { return us == 0 ? "no lost cycle" : "a gap of about " + duration_text(us); }

// One row for each fate and length of gap, the longest first. Gaps within a factor of two share a row.
void add_survivors(Table& table, const json::value& outlook, const char* list, std::string_view fate) {
  absl::flat_hash_map<std::string, double> gaps;
  for (const json::value& gap : list_of(outlook, "gaps")) gaps[text_of(gap, "id")] = number_of(gap, "gap_us");
  const auto gap_of = [&](const json::value& id) { return gaps[std::string(id.as_string())]; };
  json::array ids = list_of(outlook, list);
  std::stable_sort(ids.begin(), ids.end(), [&](const auto& a, const auto& b) { return gap_of(a) > gap_of(b); });
  for (const auto* first = ids.cbegin(); first != ids.cend();) {
    const double longest = gap_of(*first);
    const auto* end = std::find_if(first, ids.cend(), [&](const json::value& id) { return 2 * gap_of(id) < longest; });
    const json::array row(std::exchange(first, end), end);
    table.add({counted(row.size(), "chain"), fmt::format("{}, with {}", fate, gap_text(longest)), some_of(row, 5)});
  }
}

bool is_cramped(const json::value& graph) { return client::field_of(graph, "unavoidable") == false; }

void print_forecast(const json::value& outlook, bool drain) {
  const json::array& lost = list_of(outlook, "lost");
  Table table;
  add_survivors(table, outlook, "covered", "would be carried by a standby or a fallback");
  add_survivors(table, outlook, "replaced", drain ? "would move" : "would be re-placed");
  std::map<std::string, json::array> reduced;  // by what they would lack
  for (const json::value& graph : list_of(outlook, "reduced")) {
    const char* cause = is_cramped(graph) ? ", for lack of room or time" : "";
    reduced[some_of(list_of(graph, "without")) + cause].push_back(graph.at("id"));
  }
  for (const auto& [nodes, ids] : reduced)
    table.add({counted(ids.size(), "chain"), "would run on without " + nodes, some_of(ids, 5)});
  table.add({counted(lost.size(), "chain"), drain ? "would be stuck" : "would be revoked"});
  table.print();
  if (!lost.empty()) print_line("");
  json::array unavoidable, others;
  for (const json::value& loss : lost)
    client::flag_of(loss, "unavoidable") ? unavoidable.push_back(loss.at("id")) : others.push_back(loss);
  if (!unavoidable.empty()) say("{}: there is no way around, as the plant is wired", some_of(unavoidable));
  print_refusals(others);
}

using Failures = std::vector<const json::value*>;

void print_failures(const Failures& failures, std::string_view title, const char* list) {
  if (failures.empty()) return;
  say("{}:", title);
  Table table({"PART", "REVOKED", "RE-PLACED", "LONGEST GAP", "CHAINS"});
  for (const json::value* failure : std::span(failures).first(std::min(failures.size(), kMostShown))) {
    const std::size_t replaced = list_of(*failure, "replaced").size();
    table.add({part_name(*failure),
               std::to_string(list_of(*failure, "lost").size() + list_of(*failure, "unavoidable").size()),
               std::to_string(replaced), replaced == 0 ? "-" : duration_text(number_of(*failure, "gap_us")),
               some_of(list_of(*failure, list), 4)});
  }
  table.print("  ");
  note_the_rest(failures.size(), kMostShown);
  print_line("");
}

void print_zones(const Failures& zones) {
  if (zones.empty()) return;
  say("The loss of a whole zone would stop chains:");
  Table table({"ZONE", "NO ROOM", "NO WAY AROUND", "RE-PLACED", "CARRIED ON", "LONGEST GAP"});
  for (const json::value* zone : std::span(zones).first(std::min(zones.size(), kMostShown))) {
    const auto count = [&](const char* list) { return std::to_string(list_of(*zone, list).size()); };
    const bool has_gap = !list_of(*zone, "replaced").empty() || !list_of(*zone, "covered").empty();
    table.add({text_of(*zone, "zone"), count("lost"), count("unavoidable"), count("replaced"), count("covered"),
               has_gap ? duration_text(number_of(*zone, "gap_us")) : "-"});
  }
  table.print("  ");
  note_the_rest(zones.size(), kMostShown);
  for (const json::value* zone : zones) {
    if (const json::array& ids = list_of(*zone, "lacking_protection"); !ids.empty())
      say("These ask for zone protection, but would not outlive {}: {}", text_of(*zone, "zone"), some_of(ids));
  }
  print_line("");
}

void print_sweep(const json::value& sweep) {
  Failures lacking_room, cramping, cutting_off, reducing, interrupting, at_ends;
  for (const json::value& failure : list_of(sweep, "failures")) {
    (client::flag_of(failure, "at_an_end")      ? at_ends
     : !list_of(failure, "lost").empty()        ? lacking_room
     : !list_of(failure, "cramped").empty()     ? cramping
     : !list_of(failure, "unavoidable").empty() ? cutting_off
     : !list_of(failure, "reduced").empty()     ? reducing
                                                : interrupting)
        .push_back(&failure);
  }
  print_failures(lacking_room, "These would cost chains that have another way, but no room or no time on it", "lost");
  print_failures(cramping, "These would cost graphs a source or a sink that has a way, but no room or no time on it",
                 "cramped");
  print_failures(interrupting, "These would stop chains until they are re-placed", "replaced");
  print_failures(reducing, "These would leave graphs without a source or a sink", "reduced");
  print_failures(cutting_off, "Unavoidable as the plant is wired: some chains have no way around these", "unavoidable");
  Failures zones;
  for (const json::value& failure : list_of(sweep, "zones")) zones.push_back(&failure);
  print_zones(zones);
  say("{} failed in turn:", counted(client::integer_of(sweep, "parts"), "part"));
  Table table;
  const auto add = [&](std::size_t parts, const char* effect) { table.add({std::to_string(parts), effect}); };
  add(lacking_room.size(), "would cost chains for lack of room or time; `what-if PART` says what is short");
  if (!cramping.empty()) add(cramping.size(), "would cost graphs a source or a sink for lack of room or time");
  add(interrupting.size(), "would only cause a gap");
  if (!reducing.empty()) add(reducing.size(), "would cost graphs only a source or a sink");
  add(cutting_off.size(), "have no way around");
  add(at_ends.size(), "are chains' own devices, or the only links of those");
  add(client::integer_of(sweep, "parts") - list_of(sweep, "failures").size(),
      "would stop no chain, or only until its fallback takes over");
  table.print("  ");
}

void print_shared_agents(client::Client& client) {
  const json::value cluster = client::get(client, "/v1/cluster");
  json::array shared;
  for (const json::value& agent : list_of(cluster, "agents")) {
    if (list_of(agent, "serves").size() > 1) shared.push_back(list_of(agent, "serves").front());
  }
  if (shared.empty()) return;
  say("Each part failed alone, but the agents of these serve other nodes too: {}. `what-if NODE` says what a whole "
      "agent's failure would cost.",
      some_of(shared));
}

int sweep(const Arguments& arguments) {
  if (arguments.has("PART") || arguments.has("--zone") || arguments.has("--node") || arguments.has("--link"))
    throw InputError("--all fails every part in turn, so name none");
  const PlantPtr other = other_plant_of(arguments);
  client::Client client(settings_of(arguments));
  const json::value sweep = ask_about(client, other, "/v1/what-if/all", {});
  arguments.json() ? print_json(sweep) : print_sweep(sweep);
  if (!arguments.json() && !other) print_shared_agents(client);
  const auto loses_some = [](const json::value& failure) {
    return !list_of(failure, "lost").empty() || !list_of(failure, "cramped").empty();
  };
  // Few plants are built to lose a zone, so that counts only for the chains that ask for it.
  const auto breaks_protection = [](const json::value& zone) { return !list_of(zone, "lacking_protection").empty(); };
  const bool loses = std::ranges::any_of(list_of(sweep, "failures"), loses_some) ||
                     std::ranges::any_of(list_of(sweep, "zones"), breaks_protection);
  return loses || leaves_some_out(sweep) ? kFaultOrChanges : kOk;
}

const Registration kWhatIf({
    "Plant",
    "what-if",
    "Say what would become of the chains if nodes or links failed now; exit 1 if any would be lost",
    naming_parts({{"--all", "Fail each node, link and zone in turn; exit 1 only for losses that room would avoid",
                   Option::flag},
                  other_plant_option()}),
    [](const Arguments& arguments) { return arguments.has("--all") ? sweep(arguments) : forecast(arguments, false); },
});

}  // namespace

int forecast(const Arguments& arguments, bool drain) {
  const PlantPtr other = drain ? nullptr : other_plant_of(arguments);
  client::Client client(settings_of(arguments));
  json::object body = parts_of(arguments, client, other);
  json::object question = body;
  question["drain"] = drain;
  if (drain && arguments.has("--give-up-protection")) question["give_up_protection"] = true;
  json::value outlook = ask_about(client, other, "/v1/what-if", question);
  // The agents of another plant are not known.
  const json::array sharers = other ? json::array() : others_of_their_agents(client, body);
  if (!sharers.empty()) outlook.as_object()["same_agent"] = sharers;
  arguments.json() ? print_json(outlook) : print_forecast(outlook, drain);
  if (!arguments.json()) print_cost_of_agents(client, std::move(body), sharers);
  const bool loses = !list_of(outlook, "lost").empty() || std::ranges::any_of(list_of(outlook, "reduced"), is_cramped);
  return loses || leaves_some_out(outlook) ? kFaultOrChanges : kOk;
}

void print_cost_of_agents(client::Client& client, json::object parts, const json::array& sharers) {
  if (sharers.empty()) return;
  json::array& nodes = parts["nodes"].as_array();
  nodes.insert(nodes.end(), sharers.begin(), sharers.end());
  parts["drain"] = false;
  print_line("");
  say("The same agent serves {}. If that agent or its machine stops, so do those and their devices.", some_of(sharers));
  const client::Response reply = client.call({"POST", "/v1/what-if", json_text(parts)});
  if (reply.status != 200) return;
  const json::value outlook = client::body_of(reply);
  json::array lost;
  for (const json::value& loss : list_of(outlook, "lost")) lost.push_back(loss.at("id"));
  if (!lost.empty()) say("That would cost {}: {}.", counted(lost.size(), "chain"), some_of(lost));
}

void print_refusals(const json::array& refusals) {
  std::vector<std::pair<const json::value*, json::array>> groups;
  absl::flat_hash_map<std::string, std::size_t> by_message;
  for (const json::value& refusal : refusals) {
    const auto [found, is_new] = by_message.try_emplace(text_of(refusal, "message"), groups.size());
    if (is_new) groups.emplace_back(&refusal, json::array());
    groups[found->second].second.push_back(client::field_of(refusal, "id"));
  }
  std::size_t shown = 0;
  for (const auto& [refusal, ids] : std::span(groups).first(std::min(groups.size(), kMostShown))) {
    print_refusal(some_of(ids), *refusal);
    shown += ids.size();
  }
  note_the_rest(refusals.size(), shown);
}

}  // namespace hollowmere::cli
