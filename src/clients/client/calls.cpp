#include "client/calls.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <boost/json/monotonic_resource.hpp>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "client/changes.h"
#include "format/read.h"
#include "format/write.h"

namespace hollowmere::client {
namespace json = boost::json;
namespace {

json::object error_in(const Response& response) {
  if (response.status == 0)
    return {{"reason", response.sent ? "no_answer" : "unreachable"}, {"message", response.body}};
  json::error_code not_json;
  const json::value body = json::parse(response.body, not_json);
  if (field_of(body, "reason").is_string() && field_of(body, "message").is_string()) return body.as_object();
  return {{"reason", "unexpected_reply"},
          {"message", fmt::format("HTTP status {} from something that is not a controller", response.status)}};
}

// Nothing if the ledger has so many other chains that a call for each id is quicker.
std::optional<std::vector<json::value>> statuses_from_a_list(Client& client, std::span<const std::string> ids) {
  const std::string all = "/v1/chains?state=admitted,running,displaced,revoked,retired";
  if (integer_of(get(client, all + "&limit=1"), "total") > std::ssize(ids) * 3 / 2) return std::nullopt;
  json::value list = get(client, all);
  return pick_statuses(std::move(list.at("chains").as_array()), ids);
}

}  // namespace

ApiError::ApiError(const Response& response) : ApiError(response, error_in(response)) {}

ApiError::ApiError(const Response& response, json::object body)
    : std::runtime_error(std::string(body.at("message").as_string())),
      status_(response.status),
      outcome_unknown_(response.change && response.sent && (response.status == 0 || response.status >= 500)),
      body_(std::move(body)) {}

json::value body_of(const Response& response) {
  json::value body = format::parse_reply(response.body);
  if ((response.status != 200 && response.status != 202) || !body.is_object()) throw ApiError(response);
  return body;
}

json::value get(Client& client, const std::string& target) { return body_of(client.call({.target = target})); }

PlantPtr fetch_plant(Client& client) {
  const Response response = client.call({.target = "/v1/plant"});
  if (response.status != 200) throw ApiError(response);
  return std::make_shared<const Plant>(format::read_layout(format::parse_json(response.body)));
}

json::value get_plant_with_removed(Client& client) {
  const Response response = client.call({.target = "/v1/plant?removed=true"});
  if (response.status != 200) throw ApiError(response);
  return format::parse_json(response.body);
}

PlantPtr fetch_plant_with_removed(Client& client) {
  json::value body = get_plant_with_removed(client);
  std::vector<Node> removed;
  for (const auto& [list, kind] :
       {std::pair("removed_edge_nodes", NodeKind::edge), {"removed_devices", NodeKind::device}}) {
    for (const json::value& id : list_of(body, list))
      removed.push_back({.id = std::string(id.as_string()), .kind = kind, .removed = true});
    body.as_object().erase(list);
  }
  Layout layout = format::read_layout(body);
  std::ranges::move(removed, std::back_inserter(layout.nodes));
  return std::make_shared<const Plant>(std::move(layout));
}

std::vector<Delivery> deliveries_in(const Response& response) {
  const json::value body = body_of(response);
  std::vector<Delivery> all;
  for (const json::value& chain : list_of(body, "chains")) {
    const auto count = [](const json::value& in, const char* field) -> std::uint64_t { return integer_of(in, field); };
    const json::value& missed = field_of(chain, "missed");
    all.push_back({.id = text_of(chain, "id"),
                   .on_time = count(chain, "on_time"),
                   .longest_gap_cycles = count(chain, "longest_gap_cycles")});
    for (const MissCause& cause : kMissCauses) all.back().*cause.count = count(missed, cause.name);
  }
  return all;
}

const json::value& field_of(const json::value& object, std::string_view field) {
  static const json::value absent;
  const json::value* found = object.is_object() ? object.get_object().if_contains(field) : nullptr;
  return found != nullptr ? *found : absent;
}

std::string text_of(const json::value& object, std::string_view field) {
  const json::value& value = field_of(object, field);
  return value.is_string() ? std::string(value.get_string()) : value.is_null() ? "" : json::serialize(value);
}

std::int64_t integer_of(const json::value& object, std::string_view field) {
  const json::value& value = field_of(object, field);
  return value.is_int64() ? value.get_int64() : std::llround(number_of(object, field));
}

double number_of(const json::value& object, std::string_view field) {
  const json::value& value = field_of(object, field);
  return value.is_number() ? value.to_number<double>() : 0;
}

bool flag_of(const json::value& object, std::string_view field) { return field_of(object, field) == json::value(true); }

const json::array& list_of(const json::value& object, std::string_view field) {
  static const json::array none;
  const json::value& value = field_of(object, field);
  return value.is_array() ? value.get_array() : none;
}

std::string escape(std::string_view text) {
  std::string escaped;
  for (const unsigned char c : text) {
    if (absl::ascii_isalnum(c) || c == '-' || c == '_') {
      escaped += static_cast<char>(c);
    } else {
      escaped += fmt::format("%{:02X}", c);
    }
  }
  return escaped;
}

std::string change_path(ChangeId id) { return fmt::format("/v1/changes/{}", id); }

std::string chain_path(std::string_view id) { return "/v1/chains/" + escape(id); }

Request request_for(const Event& event, const Plant& plant) {
  Request request{event.op == Event::Op::put ? "PUT" : "DELETE", chain_path(event.id)};
  if (event.op == Event::Op::put) format::write_spec(request.body, *event.chain, plant);
  return request;
}

Request changeover_for(std::span<const Event> events, const Plant& plant) {
  std::vector<Change> changes;
  for (const Event& event : events) changes.push_back({event.id, event.chain});
  return {"POST", "/v1/changeovers", write_changeover({std::move(changes)}, plant)};
}

std::vector<json::value> pick_statuses(json::array statuses, std::span<const std::string> ids) {
  absl::flat_hash_map<std::string, json::value*> by_id;
  for (json::value& status : statuses) by_id.emplace(text_of(status, "id"), &status);
  absl::flat_hash_map<std::string_view, std::size_t> times_left;
  for (const std::string& id : ids) ++times_left[id];
  std::vector<json::value> picked;
  picked.reserve(ids.size());
  for (const std::string& id : ids) {
    const auto found = by_id.find(id);
    if (found == by_id.end()) {
      picked.emplace_back();
    } else {
      picked.push_back(--times_left[id] > 0 ? json::value(*found->second) : std::move(*found->second));
    }
  }
  return picked;
}

std::vector<json::value> fetch_statuses(Client& client, std::span<const std::string> ids, const std::string& query) {
  constexpr std::size_t kAtOnce = 64;
  constexpr std::size_t kWorthAList = 1'000;
  if (ids.size() >= kWorthAList && query.empty()) {
    if (auto listed = statuses_from_a_list(client, ids)) return std::move(*listed);
  }
  std::vector<json::value> statuses(ids.size());
  std::size_t open = 0;
  std::optional<Response> failure;
  for (std::size_t i = 0; i < ids.size() && !failure; ++i) {
    ++open;
    client.send({.target = chain_path(ids[i]) + query}, [&, i](const Response& response) {
      --open;
      if (response.status == 200) statuses[i] = body_of(response);
      if (response.status != 200 && response.status != 404) failure = response;
    });
    client.loop().run_until([&] { return open < kAtOnce; });
  }
  client.loop().run_until([&] { return open == 0; });
  if (failure) throw ApiError(*failure);
  return statuses;
}

}  // namespace hollowmere::client
