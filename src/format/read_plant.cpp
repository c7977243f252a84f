#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/json/monotonic_resource.hpp>
#include <boost/multiprecision/cpp_int.hpp>

#include "format/read.h"
#include "format/text.h"

namespace hollowmere::format {
namespace {

// digits * 10^exponent
struct Decimal {
  std::uint64_t digits = 0;
  int exponent = 0;
};

// The shortest decimal that reads back as `number`, which is the one that the user wrote.
Decimal decimal_of(double number) {
  char text[32];
  const char* const end = std::to_chars(text, text + sizeof text, number, std::chars_format::scientific).ptr;
  Decimal decimal{.digits = 0, .exponent = 1};
  const char* at = text;
  for (; *at != 'e'; ++at) {
    if (*at == '.') continue;
    decimal.digits = decimal.digits * 10 + (*at - '0');
    --decimal.exponent;
  }
  int power = 0;
  std::from_chars(at + (at[1] == '+' ? 2 : 1), end, power);
  decimal.exponent += power;
  return decimal;
}

Timing read_timing(const Fields& plant) {
  Timing timing;
  const Field cycle = plant.get("cycle_us");
  const Field slot = plant.get("slot_us");
  const Field hyperperiod = plant.find("hyperperiod_us").value_or(cycle);
  timing.cycle_us = cycle.integer<std::int32_t>(1, kMaxTimeUs);
  timing.slot_us = slot.integer<std::int32_t>(1, kMaxTimeUs);
  timing.hyperperiod_us = hyperperiod.integer<std::int32_t>(1, kMaxTimeUs);
  if (timing.cycle_us % timing.slot_us != 0) slot.must_be(fmt::format("a divisor of cycle_us ({})", timing.cycle_us));
  if (timing.hyperperiod_us % timing.cycle_us != 0) {
    hyperperiod.must_be(fmt::format("a multiple of cycle_us ({})", timing.cycle_us));
  }
  if (timing.slots() > kMaxSlots) {
    hyperperiod.fail(
        fmt::format("makes {} slots of {} us; the limit is {}", timing.slots(), timing.slot_us, kMaxSlots));
  }
  if (const auto error = plant.find("clock_error_us")) timing.clock_error_us = error->integer(0, kMaxTimeUs);
  timing.jitter_independent = plant.flag("jitter_independent");
  return timing;
}

std::vector<Jitter::Point> read_table(const Field& field) {
  std::vector<Jitter::Point> table;
  for (const Field point : field.items(kMaxTablePoints)) {
    const Items pair = point.items();
    if (pair.size() != 2) point.fail("must be a pair: [microseconds, chance of a longer delay]");
    table.push_back({pair[0].number(0, 1e12), pair[1].number(0, 1)});
  }
  if (table.empty()) field.fail("needs at least one point");
  // A bound on the chance of passing one time also bounds the chance of passing any later one.
  std::ranges::sort(table, {}, [](const Jitter::Point& point) { return std::pair(point.us, point.tail); });
  table.erase(std::ranges::unique(table, {}, &Jitter::Point::us).begin(), table.end());
  for (std::size_t i = 1; i < table.size(); ++i) table[i].tail = std::min(table[i].tail, table[i - 1].tail);
  return table;
}

Jitter read_profile(std::string_view name, const Field& field) {
  if (const char* fault = name_fault(name)) field.fail(fmt::format("the profile's name {}", fault));
  const Fields shape(field, {"exponential_p99_us", "table"});
  const auto p99 = shape.find("exponential_p99_us");
  const auto table = shape.find("table");
  if (p99.has_value() == table.has_value()) field.fail("needs either exponential_p99_us or table");
  if (table) return {.name = std::string(name), .table = read_table(*table)};
  return {.name = std::string(name), .exponential_p99_us = p99->number(0, kMaxTimeUs)};
}

std::string description_of(const Fields& fields) {
  const auto description = fields.find("description");
  if (!description) return {};
  if (description->text().size() > kMaxDescriptionBytes)
    description->fail(fmt::format("is longer than {} bytes", kMaxDescriptionBytes));
  return std::string(description->text());
}

class LayoutReader {
 public:
  Layout read(const Field& field) && {
    const Fields plant(field, {"name", "cycle_us", "slot_us", "hyperperiod_us", "clock_error_us", "jitter_independent",
                               "jitter", "nodes", "links", "description"});
    layout_.description = description_of(plant);
    if (const auto name = plant.find("name")) layout_.name = name->name();
    layout_.timing = read_timing(plant);
    if (const auto profiles = plant.find("jitter")) {
      for (const auto& profile : profiles->object()) {
        profile_by_name_.emplace(profile.key(), layout_.profiles.size());
        layout_.profiles.push_back(read_profile(profile.key(), Field(profile.value(), *profiles, profile.key())));
      }
    }
    const Items nodes = plant.get("nodes").items(kMaxNodes);
    const Items links = plant.get("links").items(kMaxLinks);
    layout_.nodes.reserve(nodes.size());
    layout_.links.reserve(links.size());
    for (const Field node : nodes) layout_.nodes.push_back(read_node(node));
    for (const Field link : links) layout_.links.push_back(read_link(link));
    return std::move(layout_);
  }

 private:
  using Indices = absl::flat_hash_map<std::string_view, std::uint32_t>;

  static std::string_view new_id(const Field& id, Indices& taken, std::string_view list) {
    const auto [entry, fresh] = taken.emplace(id.name(), taken.size());
    if (!fresh) id.fail(fmt::format("{} is already the id of {}[{}]", quote(entry->first), list, entry->second));
    return entry->first;
  }

  static std::uint32_t look_up(const Field& name, const Indices& known, std::string_view kind) {
    const auto found = known.find(name.text());
    if (found == known.end()) name.fail(fmt::format("the plant has no {} {}", kind, quote(name.text())));
    return found->second;
  }

  [[nodiscard]] JitterIndex jitter_of(const Fields& part) const {
    const auto name = part.find("jitter");
    if (!name || name->value().is_null()) return kNoJitter;
    return static_cast<JitterIndex>(look_up(*name, profile_by_name_, "jitter profile"));
  }

  Node read_node(const Field& field) {
    const Fields fields(field, {"id", "kind", "zone", "lanes", "labels", "jitter", "memory_mb", "description"});
    Node node{.description = description_of(fields)};
    node.id = new_id(fields.get("id"), node_by_id_, "nodes");
    node.kind = static_cast<NodeKind>(fields.get("kind").one_of({"device", "edge", "switch"}));
    if (const auto zone = fields.find("zone"); zone && !zone->text().empty()) node.zone = zone->name();
    if (const auto labels = fields.find("labels")) node.labels = read_labels(*labels);
    if (node.kind == NodeKind::edge) {
      node.lanes = fields.get("lanes").integer<std::int32_t>(1, kMaxLanes);
    } else if (const auto lanes = fields.find("lanes")) {
      lanes->fail(fmt::format("only an edge node has lanes, and {} is not one", quote(node.id)));
    }
    if (const auto memory = fields.find("memory_mb")) {
      if (node.kind != NodeKind::edge)
        memory->fail(fmt::format("only an edge node loads programs, and {} is not one", quote(node.id)));
      node.memory_mb = memory->integer<std::int32_t>(0, kMaxMemoryMb);
    }
    node.jitter = jitter_of(fields);
    if (node.kind == NodeKind::network_switch && node.jitter != kNoJitter) {
      fields.get("jitter").fail(fmt::format("{} is a switch: declare its jitter on its links", quote(node.id)));
    }
    return node;
  }

  Link read_link(const Field& field) {
    const Fields fields(field, {"id", "a", "b", "mbps", "delay_us", "jitter", "reservable", "description"});
    Link link{.description = description_of(fields)};
    link.id = new_id(fields.get("id"), link_by_id_, "links");
    link.a = look_up(fields.get("a"), node_by_id_, "node");
    link.b = look_up(fields.get("b"), node_by_id_, "node");
    if (link.a == link.b)
      fields.get("b").fail(fmt::format("the link joins {} to itself", quote(fields.get("b").text())));
    const Field mbps = fields.get("mbps");
    link.mbps = mbps.number(0, 1e9);
    if (const auto reservable = fields.find("reservable")) link.reservable = reservable->number(0, 1);
    if (const auto delay = fields.find("delay_us")) link.delay_us = delay->integer(0, kMaxTimeUs);
    link.jitter = jitter_of(fields);
    const std::int64_t bytes = slot_bytes(link.mbps, link.reservable, layout_.timing.slot_us);
    if (bytes < 1 || bytes > kMaxSlotBytes) {
      (link.reservable == 0 ? fields.get("reservable") : mbps)
          .fail(fmt::format("gives {} reservable bytes in a slot; that must be from 1 to {}", bytes, kMaxSlotBytes));
    }
    link.slot_bytes = static_cast<std::int32_t>(bytes);
    return link;
  }

  Layout layout_;
  Indices profile_by_name_;
  Indices node_by_id_;
  Indices link_by_id_;
};

}  // namespace

std::int64_t slot_bytes(double mbps, double reservable, std::int32_t slot_us) {
  const Decimal rate = decimal_of(mbps);
  const Decimal share = decimal_of(reservable);
  boost::multiprecision::uint256_t bits = rate.digits;
  bits *= share.digits;
  bits *= slot_us;
  int exponent = rate.exponent + share.exponent;
  for (; exponent > 0; --exponent) bits *= 10;
  for (; exponent < 0; ++exponent) bits /= 10;
  return static_cast<std::int64_t>(bits / 8);
}

std::vector<std::string> read_labels(const Field& field) {
  std::vector<std::string> labels;
  for (const Field label : field.items(kMaxLabels)) labels.emplace_back(label.name());
  return labels;
}

Layout read_layout(const Field& field) { return LayoutReader().read(field); }

Layout read_layout(const boost::json::value& value) { return read_layout(Field(value)); }

PlantPtr load_plant(const std::string& path) {
  return naming(path, [&] {
    boost::json::monotonic_resource storage;
    return std::make_shared<const Plant>(
        read_layout(parse_document(read_text(path, kMaxDocumentBytes), path, &storage)));
  });
}

}  // namespace hollowmere::format
