// The command `cancel`.

#include "base/error.h"
#include "cli/confirmations.h"
#include "cli/remote.h"
#include "cli/terminal.h"
#include "cli/timed.h"

namespace hollowmere::cli {
namespace {

namespace json = boost::json;
using client::field_of;
using client::integer_of;
using client::list_of;
using client::text_of;

// `wanted` may be given only to the second.
bool is_within(absl::Time wanted, absl::Time at) {
  return at == wanted || absl::FromUnixSeconds(absl::ToUnixSeconds(at)) == wanted;
}

// Times are shown to the second, so that is enough where it tells them apart.
json::value set_for(const std::string& wanted, const json::array& changeovers, const std::string& known) {
  json::array near;
  for (const json::value& one : changeovers) {
    const absl::Time at = instant_of(text_of(one, "at"));
    if (at == instant_of(wanted)) return one;
    if (is_within(instant_of(wanted), at)) near.push_back(one);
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

// As the list of timed changeovers has it, with its time. Any other change is known only by its id.
json::value part_named(const json::array& changeovers, std::int64_t id) {
  for (const json::value& changeover : changeovers) {
    for (json::value part : list_of(changeover, "parts")) {
      part.as_object()["at"] = field_of(changeover, "at");
      if (integer_of(part, "id") == id) return part;
    }
  }
  return json::object{{"id", id}};
}

struct Request {
  std::string target;
  json::value subject;
};

std::vector<Request> requests_for(const Arguments& arguments, json::array changeovers) {
  const std::optional<std::int64_t> id =
      arguments.has("--id") ? std::optional(arguments.integer("--id", 0, INT64_MAX)) : std::nullopt;
  if (id && !arguments.has("TIME")) return {{client::change_path(*id), part_named(changeovers, *id)}};
  std::string known;
  for (const json::value& changeover : changeovers) known += "\n  " + timed_summary(changeover);
  if (changeovers.empty() && !arguments.has("--all"))
    throw InputError(
        "no changeover is set for a time; for any other change, give the --id that `hollowmere changes` lists");
  if (arguments.has("TIME")) {
    changeovers = json::array(1, set_for(wall_time_of(arguments.text("TIME")), changeovers, known));
  } else if (changeovers.size() > 1 && !arguments.has("--all")) {
    throw InputError("several changeovers are set, so give the time of one, or --all:" + known);
  }
  std::vector<Request> requests;
  for (const json::value& changeover : changeovers) {
    requests.push_back(
        {"/v1/changeovers/" + client::escape(text_of(changeover, "at")) + query_for_part(arguments, changeover),
         id ? part_named(changeovers, *id) : changeover});
  }
  return requests;
}

// Reads those of the changes again that are still `aborting`.
json::array unconfirmed_in(client::Client& client, json::array& changes) {
  json::array sources;
  for (json::value& change : changes) {
    if (text_of(change, "state") == "aborting")
      change = client::get(client, client::change_path(integer_of(change, "id")));
    std::ranges::copy(list_of(change, "unconfirmed"), std::back_inserter(sources));
  }
  return sources;
}

// It had ended before the cancel, and the change that ended it stands.
bool was_superseded(const json::value& change) { return text_of(change, "reason") == "superseded"; }

// An earlier cancel or a correction has taken these off the list of timed changeovers, but their sources may still
// switch.
json::array timed_changes_aborting(client::Client& client) {
  json::array aborting;
  const json::value open = client::get(client, "/v1/changes?limit=0");
  for (const json::value& change : list_of(open, "changes")) {
    if (text_of(change, "state") == "aborting" && field_of(change, "at").is_string()) aborting.push_back(change);
  }
  return aborting;
}

// What the same command has cancelled when it was run before. Nothing if another change of that time is set or made.
json::array cancelled_before(const Arguments& arguments, client::Client& client, const json::array& changeovers) {
  const bool has_time = arguments.has("TIME");
  if (arguments.has("--id") || (!has_time && (arguments.has("--all") || !changeovers.empty()))) return {};
  const absl::Time wanted = has_time ? instant_of(wall_time_of(arguments.text("TIME"))) : absl::Time();
  json::array cancelled;
  const json::array known =
      has_time ? list_of(client::get(client, "/v1/changes"), "changes") : timed_changes_aborting(client);
  for (const json::value& change : known) {
    if (!field_of(change, "at").is_string() || (has_time && !is_within(wanted, instant_of(text_of(change, "at")))))
      continue;
    if (!text_of(change, "state").starts_with("abort")) return {};
    if (text_of(change, "reason") == "cancelled") cancelled.push_back(change);
  }
  return cancelled;
}

void print_outcome(const json::value& change) {
  if (was_superseded(change))
    return say("Change {} is not there to cancel: {}.", text_of(change, "id"), harmless(text_of(change, "message")));
  const std::string name = field_of(change, "at").is_string()
                               ? "the changeover at " + local_time_text(text_of(change, "at"))
                               : "change " + text_of(change, "id");
  list_of(change, "unconfirmed").empty() ? say("Cancelled {}.", name)
                                         : say("The cancel of {} is recorded, but not confirmed.", name);
}

int cancel(const Arguments& arguments) {
  if (arguments.has("--id") && arguments.has("--all")) throw InputError("give --id or --all, not both");
  const Micros end_us = monotonic_now() + arguments.duration("--timeout");
  client::Client client(settings_of(arguments));
  json::array cancelled;
  const json::array changeovers = list_of(client::get(client, "/v1/changeovers"), "changeovers");
  json::array changes = cancelled_before(arguments, client, changeovers);
  const std::vector<Request> requests = changes.empty() ? requests_for(arguments, changeovers) : std::vector<Request>();
  if (arguments.has("--all") && !arguments.has("TIME")) changes = timed_changes_aborting(client);
  int code = kOk;
  Unconfirmed sources;
  try {
    for (const Request& request : requests) {
      const client::Response response = client.call({"DELETE", request.target});
      // It has fallen due or been cancelled since it was listed, which is no reason to leave the others set.
      if (requests.size() > 1 && (response.status == 404 || response.status == 409)) {
        complain(harmless(client::ApiError(response).what()));
        code = kRefused;
        continue;
      }
      const json::value answer = client::body_of(response);
      if (field_of(answer, "state").is_string()) changes.push_back(answer);
      std::ranges::copy(list_of(answer, "changes"), std::back_inserter(changes));
      if (was_superseded(answer)) {
        code = kRefused;
      } else {
        cancelled.push_back(request.subject);
      }
    }
    sources = await_confirmations(client, end_us, [&] { return unconfirmed_in(client, changes); });
    if (!sources.awaited.empty()) code = kFailed;
  } catch (const client::ApiError& error) {
    if (cancelled.empty()) throw;
    complain(harmless(fmt::format("the listed cancels stand, but it got no further ({}). Run it again to finish",
                                  text_of(error.body(), "reason"))));
    code = error.outcome_unknown() ? kOutcomeUnknown : kFailed;
  }
  arguments.json() ? print_json({{"cancelled", cancelled}, {"changes", changes}})
                   : void(std::ranges::for_each(changes, print_outcome));
  print_unconfirmed(sources);
  return code;
}

const Registration kCancel({
    "Chains",
    "cancel",
    "Take back a change that is set for a time or is on trial, and wait until its sources confirm that",
    with_connection({{"TIME", "The time of a changeover, if several are set"},
                     {"--id", "The id of any open change, as `changes` lists it"},
                     {"--all", "Every one that is set for a time, or for that time", Option::flag},
                     {"--timeout", "How long to wait for the sources", Option::optional, "10s"},
                     kMessage}),
    cancel,
});

}  // namespace
}  // namespace hollowmere::cli
