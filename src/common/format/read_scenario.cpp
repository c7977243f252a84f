#include <fmt/format.h>

#include <array>
#include <boost/json/monotonic_resource.hpp>

#include "format/lines.h"
#include "format/read.h"

namespace hollowmere::format {
namespace {

std::string read_controller(const Field& field) {
  constexpr std::string_view kWanted = "leader, follower, all or an index";
  if (field.value().is_number()) return std::to_string(field.integer(0, 99));
  if (!field.value().is_string()) field.must_be(kWanted);
  const std::string_view name = field.text();
  const bool index = !name.empty() && name.size() <= 2 && name.find_first_not_of("0123456789") == std::string::npos;
  if (!index && name != "leader" && name != "follower" && name != "all") field.must_be(kWanted);
  return std::string(name);
}

void read_targets(const Fields& fields, const Plant& plant, Event& event) {
  if (const auto nodes = fields.find("nodes")) {
    for (const Field node : nodes->items()) event.nodes.push_back(read_node(node, plant));
  }
  if (const auto links = fields.find("links")) {
    for (const Field link : links->items()) event.links.push_back(read_link(link, plant));
  }
  if (const auto controllers = fields.find("controllers")) {
    for (const Field controller : controllers->items()) event.controllers.push_back(read_controller(controller));
  }
}

Fields fields_of(Event::Op op, const Field& field) {
  switch (op) {
    case Event::Op::put:
      return Fields(field, {"at_ms", "op", "chain"});
    case Event::Op::retire:
      return Fields(field, {"at_ms", "op", "id"});
    case Event::Op::fail:
      return Fields(field, {"at_ms", "op", "how", "nodes", "links", "controllers"});
    case Event::Op::restore:
      return Fields(field, {"at_ms", "op", "nodes", "links", "controllers"});
    case Event::Op::cut:
      return Fields(field, {"at_ms", "op", "nodes", "controllers"});
    case Event::Op::skew:
      break;
  }
  return Fields(field, {"at_ms", "op", "nodes", "offset_us"});
}

void append_event(std::vector<Event>& events, const Field& field, const Plant& plant) {
  if (events.size() == kMaxEvents) throw TooLarge(fmt::format("there are more than {} events", kMaxEvents));
  Event event = read_event(field, plant);
  if (!events.empty() && event.at_ms < events.back().at_ms) {
    Fields(field).get("at_ms").must_be(fmt::format("at least {}, as events are in order of time", events.back().at_ms));
  }
  events.push_back(std::move(event));
}

// Whether the text is one list of events, and not one event on each line.
bool is_list(std::string_view text, std::string_view path) {
  return has_yaml_name(path) || trimmed(text).starts_with('[');
}

}  // namespace

Event read_event(const Field& field, const Plant& plant) {
  Event event;
  event.op =
      static_cast<Event::Op>(Fields(field).get("op").one_of({"put", "retire", "fail", "restore", "cut", "skew"}));
  const Fields fields = fields_of(event.op, field);
  event.at_ms = fields.get("at_ms").number(0, 1e12);
  if (event.op == Event::Op::put) {
    event.chain = std::make_shared<const Spec>(read_spec(fields.get("chain"), plant));
    event.id = event.chain->id;
  } else if (event.op == Event::Op::retire) {
    event.id = fields.get("id").name();
  } else {
    read_targets(fields, plant, event);
  }
  if (event.op == Event::Op::fail) event.kill = fields.get("how").one_of({"kill", "pause"}) == 0;
  if (event.op == Event::Op::skew) event.offset_us = fields.get("offset_us").integer(-kMaxTimeUs, kMaxTimeUs);
  return event;
}

std::vector<Event> parse_scenario(std::string_view text, const Plant& plant, std::string_view path) {
  std::vector<Event> events;
  if (is_list(text, path)) {
    boost::json::monotonic_resource storage;
    const boost::json::value list = parse_document(text, path, &storage);
    for (const Field event : Field(list).items()) append_event(events, event, plant);
    return events;
  }
  std::array<unsigned char, 4096> room;
  Lines lines(text);
  while (const auto line = lines.next()) {
    if (trimmed(*line) == "{")
      lines.blame([] { throw InputError("an event must be on one line, or all in one list"); });
    boost::json::monotonic_resource storage(room.data(), room.size());
    const boost::json::value value = parse_json(*line, &storage, lines.number());
    lines.blame([&] { append_event(events, Field(value), plant); });
  }
  if (events.empty()) throw InputError("is empty");
  return events;
}

std::vector<Event> load_scenario(const std::string& path, const Plant& plant) {
  return naming(path, [&] { return parse_scenario(read_text(path), plant, path); });
}

}  // namespace hollowmere::format
