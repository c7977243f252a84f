#include <algorithm>
#include <deque>
#include <map>

#include "cli/remote.h"
#include "cli/terminal.h"
#include "cli/timed.h"
#include "cli/wording.h"

namespace hollowmere::cli {
namespace {

namespace json = boost::json;
using client::field_of;
using client::flag_of;
using client::list_of;
using client::text_of;

constexpr Micros kPatience = 3 * kSecond;
constexpr std::size_t kMostParts = 20;

// Each is asked for itself, and all at once.
std::vector<client::Response> ask_each(client::Settings settings) {
  settings.patience_us = std::min(settings.patience_us, kPatience);
  settings.on_delay = nullptr;
  const auto loop = std::make_shared<client::Loop>(settings.ca_file);
  std::deque<client::Client> clients;
  std::vector<client::Response> responses(settings.endpoints.size());
  std::size_t answered = 0;
  for (std::size_t i = 0; i < responses.size(); ++i) {
    clients.emplace_back(settings.only(i), loop).send({.target = "/v1/cluster"}, [&, i](client::Response response) {
      responses[i] = std::move(response);
      ++answered;
    });
  }
  loop->run_until([&] { return answered == responses.size(); });
  return responses;
}

std::string role_of(const json::value& view) {
  if (flag_of(view, "quarantined")) return "catching up";
  if (field_of(view, "leader").is_null()) return "no leader";
  return field_of(view, "leader") == field_of(view, "self") ? "leader" : "follower";
}

// What is wrong, as the best informed controller sees it.
json::array problems_in(const json::value& view) {
  json::array problems;
  if (field_of(view, "attention").is_null()) problems.emplace_back("the controller is too old to judge health");
  for (const json::value& problem : list_of(view, "attention")) problems.emplace_back(text_of(problem, "message"));
  return problems;
}

void print_plant(const json::value& view, const Target& target) {
  if (field_of(view, "plant").is_null()) return;
  const json::value& chains = field_of(view, "chains");
  const json::array& agents = list_of(view, "agents");
  const auto heard =
      std::ranges::count_if(agents, [](const auto& agent) { return !field_of(agent, "controller").is_null(); });
  print_line("");
  Table facts;
  facts.add({"Plant", fmt::format("{}, version {}", text_of(field_of(view, "plant"), "name"),
                                  text_of(field_of(view, "plant"), "version"))});
  facts.add({"Agents", fmt::format("{} of {} heard", heard, agents.size())});
  const auto booked = [](const json::value& agent) {
    return field_of(agent, "booked").is_null() ? 0 : client::number_of(agent, "booked");
  };
  if (const auto fullest = std::ranges::max_element(agents, {}, booked);
      fullest != agents.end() && booked(*fullest) > 0) {
    facts.add({"Real frames", fmt::format("the fullest agent is that of {}, with {:.0f}% of its processor time booked",
                                          some_of(list_of(*fullest, "serves")), 100 * booked(*fullest))});
  }
  facts.add(
      {"Chains", fmt::format("{} running, {} admitted, {} displaced, {} revoked", text_of(chains, "running"),
                             text_of(chains, "admitted"), text_of(chains, "displaced"), text_of(chains, "revoked"))});
  if (const std::int64_t count = client::integer_of(view, "protected_but_on_host"); count > 0) {
    facts.add(
        {"On a host", fmt::format("{} with a stage on a device's host, whose loss no protection covers (see explain)",
                                  counted(count, "protected chain"))});
  }
  if (const json::array& devices = list_of(view, "unwatched"); !devices.empty())
    facts.add({"Unwatched", some_of(devices) + " (no ping is answered, so chains run on if it is off)"});
  for (const json::value& changeover : list_of(view, "changeovers"))
    facts.add({"Changeover", timed_summary(changeover)});
  for (const json::value& change : list_of(view, "changes")) {
    const std::string state = text_of(change, "state");
    if (state == "armed" && field_of(change, "at").is_string() && field_of(change, "waiting").is_null()) continue;
    const std::string note = note_on_change(change);
    facts.add({"Change " + text_of(change, "id"), note.empty() ? state : fmt::format("{}: {}", state, note)});
  }
  const auto self = static_cast<std::size_t>(client::integer_of(view, "self"));
  if (target.local && self < target.local->controllers.size()) facts.add({"Live page", target.local->live_page(self)});
  facts.print();

  std::vector<json::value> parts(list_of(view, "parts").begin(), list_of(view, "parts").end());
  if (parts.empty()) return;
  std::ranges::stable_partition(parts, [](const json::value& part) { return field_of(part, "node").is_string(); });
  print_line("");
  Table table({"PART", "CONDITION", "MODE", "FOR"});
  for (const json::value& part : std::span(parts).first(std::min(parts.size(), kMostParts))) {
    const double us = client::number_of(view, "plant_us") - client::number_of(part, "since_us");
    table.add({part_name(part), text_of(part, "condition"), text_of(part, "mode"),
               text_of(part, "condition") == "healthy" || us < 0 ? "" : fmt::format("{:.1f} s", us / kSecond)});
  }
  table.print();
  note_the_rest(parts.size(), kMostParts);
}

// A row for each stage's program. Sources and sinks are many, and one that is missing needs attention anyway.
void print_programs(const json::value& view) {
  struct Row {
    json::array ready;
    json::array gone;
    json::array ailing;
  };
  std::map<std::string, Row> stages;
  std::map<std::string, std::size_t> ends;
  for (const json::value& program : list_of(view, "programs")) {
    const std::int64_t processes = client::integer_of(program, "processes");
    if (text_of(program, "role") != "stage") {
      ends[text_of(program, "role")] += processes > 0 ? 1 : 0;
      continue;
    }
    Row& row = stages[text_of(program, "name")];
    (field_of(program, "ailment").is_string() ? row.ailing
     : processes > 0                          ? row.ready
                                              : row.gone)
        .emplace_back(text_of(program, "node") + (processes > 1 ? fmt::format(" x{}", processes) : ""));
  }
  if (stages.empty() && ends.empty()) return;
  print_line("");
  Table table({"PROGRAM", "READY ON", "GONE FROM", "FAILING ON"});
  for (const auto& [name, row] : stages) table.add({name, some_of(row.ready), some_of(row.gone), some_of(row.ailing)});
  if (!stages.empty()) table.print();
  say("Attached: {} and {}.", counted(ends["source"], "source"), counted(ends["sink"], "sink"));
}

void print_advice(const json::value& view, const Target& target) {
  const auto unheard = [](const json::value& member) { return text_of(member, "health") == "unreachable"; };
  const bool missing = !flag_of(view, "ready") || std::ranges::any_of(list_of(view, "controllers"), unheard);
  if (target.local && missing) say("To start what is not running: hollowmere up --dir {}", target.local->dir.string());
  if (client::integer_of(field_of(view, "chains"), "revoked") > 0) {
    say("To ask for the revoked chains again: hollowmere get --state revoked -o json | hollowmere apply -f -");
  }
  const auto is_certificate = [](const json::value& problem) { return text_of(problem, "subject") == "certificate"; };
  if (std::ranges::any_of(list_of(view, "attention"), is_certificate))
    say("To see the dates: hollowmere certificate list. To renew: hollowmere certs --dir DIR --renew");
  const auto is_change = [](const json::value& problem) { return text_of(problem, "subject") == "change"; };
  if (std::ranges::any_of(list_of(view, "attention"), is_change))
    say("To see a change: hollowmere changes ID. To end it: hollowmere commit ID, or hollowmere cancel --id ID");
  const auto is_drain = [](const json::value& problem) { return text_of(problem, "kind") == "on_draining_parts"; };
  if (std::ranges::any_of(list_of(view, "attention"), is_drain))
    say("To see why a drain is not over: hollowmere drain --dry-run PART");
}

int status(const Arguments& arguments) {
  const Target target = target_of(arguments);
  const std::vector<client::Response> responses = ask_each(target.settings);
  if (std::ranges::count(responses, 200, &client::Response::status) == 0) throw client::ApiError(responses.front());
  const auto rank = [](const json::value& view) {
    return std::tuple(view.is_object(), !flag_of(view, "quarantined"), !field_of(view, "leader").is_null(),
                      client::integer_of(view, "term"), role_of(view) == "leader");
  };
  json::value best;
  json::array views;
  json::array endpoints;
  Table table({"CONTROLLER", "ENDPOINT", "ROLE", "REVISION", "NOTE"});
  for (std::size_t i = 0; i < responses.size(); ++i) {
    const std::string url = target.settings.endpoints[i].url();
    const bool answers = responses[i].status == 200;
    const json::value view = answers ? client::body_of(responses[i]) : json::value();
    const std::string role = answers ? role_of(view) : "no answer";
    const std::string note = answers ? text_of(view, "waiting_for") : client::ApiError(responses[i]).what();
    if (rank(view) > rank(best)) best = view;
    if (answers) views.push_back(view);
    endpoints.emplace_back(
        json::object{{"url", url}, {"index", field_of(view, "self")}, {"role", role}, {"note", note}});
    table.add({answers ? text_of(view, "self") : "-", url, role, text_of(view, "revision"), note});
  }
  json::array problems = problems_in(best);
  for (const json::value& endpoint : endpoints) {
    if (problems.empty() && text_of(endpoint, "role") == "no answer")
      problems.emplace_back(text_of(endpoint, "url") + " does not answer");
  }
  if (arguments.json()) {
    best.as_object().insert({{"healthy", problems.empty()}, {"problems", problems}, {"endpoints", endpoints}});
    print_json(best);
  } else {
    table.print();
    print_plant(best, target);
    print_programs(best);
    print_line("");
    problems.empty() ? say("Healthy.") : say("Needs attention:");
    for (const json::value& problem : problems) say("  {}", problem.as_string().c_str());
    print_advice(best, target);
  }
  return problems.empty() ? kOk : kFaultOrChanges;
}

const Registration kStatus({"Controllers", "status",
                            "Show the health of controllers, agents and chains; exit 1 if any needs attention",
                            with_connection({}), status});

}  // namespace
}  // namespace hollowmere::cli
