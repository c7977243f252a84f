#include <absl/container/flat_hash_set.h>

#include "cli/parts.h"
#include "cli/remote.h"
#include "cli/terminal.h"
#include "cli/what_if.h"
#include "cli/wording.h"

namespace hollowmere::cli {
namespace {

namespace json = boost::json;
using client::list_of;
using client::text_of;

// A chain may look stuck only because the room that it needs is held by a grant that is still draining.
constexpr Micros kSecondLook = kSecond;

json::value post(client::Client& client, const char* path, json::object body, const char* field, json::value value) {
  body[field] = std::move(value);
  return client::body_of(client.call({"POST", path, json_text(body)}));
}

void print_parts(const json::value& progress) {
  Table table({"PART", "MODE", "CONDITION", "CHAINS ON IT"});
  for (const json::value& part : list_of(progress, "parts")) {
    table.add({part_name(part), text_of(part, "mode"), text_of(part, "condition"),
               std::to_string(list_of(part, "chains").size())});
  }
  table.print();
}

int set_mode(const Arguments& arguments, const char* action) {
  client::Client client(settings_of(arguments));
  const json::value progress = post(client, "/v1/maintenance", parts_of(arguments, client), "action", action);
  arguments.json() ? print_json(progress) : print_parts(progress);
  return kOk;
}

// How the drain of these parts stands, apart from any other that is going on.
json::object progress_of(client::Client& client, const absl::flat_hash_set<std::string>& names) {
  const json::value all = client::get(client, "/v1/maintenance");
  json::array parts, moving, waiting, stuck;
  absl::flat_hash_set<std::string> riders;
  for (const json::value& part : list_of(all, "parts")) {
    if (!names.contains(part_name(part)) || text_of(part, "mode") != "draining") continue;
    parts.push_back(part);
    for (const json::value& id : list_of(part, "chains")) riders.emplace(id.as_string());
  }
  if (parts.size() < names.size()) throw std::runtime_error("someone else has called the drain off");
  std::ranges::copy_if(list_of(all, "moving"), std::back_inserter(moving),
                       [&](const json::value& id) { return riders.contains(std::string(id.as_string())); });
  const auto is_rider = [&](const json::value& entry) { return riders.contains(text_of(entry, "id")); };
  std::ranges::copy_if(list_of(all, "waiting"), std::back_inserter(waiting), is_rider);
  std::ranges::copy_if(list_of(all, "stuck"), std::back_inserter(stuck), is_rider);
  return {{"revision", client::field_of(all, "revision")},
          {"parts", parts},
          {"moving", moving},
          {"waiting", waiting},
          {"stuck", stuck}};
}

std::string wait_text(const json::value& entry) {
  return fmt::format("{} waits for {}", text_of(entry, "id"), text_of(entry, "waits_for"));
}

// On a stopped line a chain is moved though no frame has tried its programs in their new place.
json::array untested_after(client::Client& client, const json::value& begun) {
  absl::flat_hash_set<std::string> moved;
  for (const json::value& part : list_of(begun, "parts")) {
    for (const json::value& id : list_of(part, "chains")) moved.emplace(id.as_string());
  }
  const json::value all = client::get(client, "/v1/maintenance");
  for (const json::value& id : list_of(all, "moving")) moved.erase(std::string(id.as_string()));
  for (const json::value& loss : list_of(all, "stuck")) moved.erase(text_of(loss, "id"));
  json::array untested;
  std::ranges::copy_if(list_of(all, "untested"), std::back_inserter(untested),
                       [&](const json::value& entry) { return moved.contains(text_of(entry, "id")); });
  return untested;
}

json::value await_drain(client::Client& client, const json::value& begun, Micros timeout_us) {
  json::value progress = begun;
  absl::flat_hash_set<std::string> names;
  for (const json::value& part : list_of(progress, "parts")) names.insert(part_name(part));
  Meter meter;
  const Micros began = monotonic_now();
  for (Micros moving_at = began, now = began; now - began < timeout_us; now = monotonic_now()) {
    const std::size_t moving = list_of(progress, "moving").size();
    const std::size_t stuck = list_of(progress, "stuck").size();
    if (moving > 0) moving_at = now;
    if (moving == 0 && (stuck == 0 || now - moving_at > kSecondLook)) break;
    const json::array& waiting = list_of(progress, "waiting");
    meter.show(fmt::format("{} still moving, {} stuck{}", counted(moving, "chain"), stuck,
                           waiting.empty() ? "" : ": " + wait_text(waiting.front())));
    client.loop().run_for(std::clamp((now - began) / 4, 20 * kMillisecond, 250 * kMillisecond));
    progress = progress_of(client, names);
  }
  progress.as_object()["untested"] = untested_after(client, begun);
  return progress;
}

void print_drain(const json::value& progress) {
  const json::array& moving = list_of(progress, "moving");
  const json::array& stuck = list_of(progress, "stuck");
  print_parts(progress);
  print_line("");
  if (!moving.empty()) say("{} still moving: {}.", counted(moving.size(), "chain"), some_of(moving));
  for (const json::value& entry : list_of(progress, "waiting")) say("  {}.", wait_text(entry));
  if (moving.empty() && stuck.empty()) say("Drained. No chain is left there, and none comes until `uncordon`.");
  for (const json::value& entry : list_of(progress, "untested")) {
    say("{} has had no real frame in its new place. Untested there: {}.", text_of(entry, "id"),
        some_of(list_of(entry, "programs")));
  }
  if (stuck.empty()) return;
  print_refusals(stuck);
  print_line("");
  say("Not drained: {} still running there, with nowhere else to go. Nothing was revoked.",
      counted(stuck.size(), "chain"));
  say("The drain goes on as soon as there is room. `uncordon` calls it off.");
}

int drain(const Arguments& arguments) {
  if (arguments.has("--dry-run")) return forecast(arguments, true);
  const Micros timeout_us = arguments.duration("--timeout");
  const bool waits = !arguments.has("--no-wait");
  client::Client client(settings_of(arguments));
  const json::object parts = parts_of(arguments, client);
  const json::array sharers = others_of_their_agents(client, parts);
  json::object body = parts;
  if (arguments.has("--give-up-protection")) body["give_up_protection"] = true;
  json::value begun = post(client, "/v1/maintenance", body, "action", "drain");
  begun.as_object().erase("untested");  // those are not of this drain
  json::value progress = waits ? await_drain(client, begun, timeout_us) : begun;
  if (!sharers.empty()) progress.as_object()["same_agent"] = sharers;
  arguments.json() ? print_json(progress) : print_drain(progress);
  if (!arguments.json()) print_cost_of_agents(client, parts, sharers);
  if (!waits) return kOk;
  return !list_of(progress, "moving").empty() ? kFailed : !list_of(progress, "stuck").empty() ? kRefused : kOk;
}

const Registration kCordon({"Plant", "cordon", "Make no new grants on nodes or links; their chains stay",
                            naming_parts({kMessage}),
                            [](const Arguments& arguments) { return set_mode(arguments, "cordon"); }});

const Registration kUncordon({"Plant", "uncordon", "Open nodes or links to new grants again", naming_parts({kMessage}),
                              [](const Arguments& arguments) { return set_mode(arguments, "uncordon"); }});

const Registration kDrain({
    "Plant",
    "drain",
    "Cordon nodes or links, and move their chains away with no lost cycle; it never revokes",
    naming_parts({{"--dry-run", "Only say which chains would be stuck", Option::flag},
                  {"--give-up-protection", "Let chains leave without their protection or standby until uncordon",
                   Option::flag},
                  kMessage,
                  {"--no-wait", "Return as soon as it has begun", Option::flag},
                  {"--timeout", "How long to wait; the drain goes on afterwards", Option::optional, "10m"}}),
    drain,
});

}  // namespace
}  // namespace hollowmere::cli
