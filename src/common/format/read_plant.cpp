#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/json/monotonic_resource.hpp>
#include <boost/multiprecision/cpp_int.hpp>
#include <filesystem>

#include "format/mistakes.h"
#include "format/plant_limits.h"
#include "format/read.h"
#include "format/read_network.h"
#include "format/sheet.h"
#include "format/text.h"
#include "model/passive.h"
#include "model/ways.h"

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

std::string nearest_divisors(std::int32_t of, std::int32_t near) {
  std::int32_t below = 1;
  std::int32_t above = 0;
  for (std::int32_t low = 1; low <= of / low; ++low) {
    if (of % low != 0) continue;
    for (const std::int32_t divisor : {low, of / low}) {
      if (divisor < near) below = std::max(below, divisor);
      if (divisor > near && (above == 0 || divisor < above)) above = divisor;
    }
  }
  return nearest_valid("length", below, above);
}

// What is wrong stays 0.
Timing read_timing(const Fields& plant, Mistakes& mistakes) {
  Timing timing;
  const auto read_time = [&](std::string_view key) { return plant.get(key).integer<std::int32_t>(1, kMaxTimeUs); };
  mistakes.attempt([&] { timing.cycle_us = read_time("cycle_us"); });
  mistakes.attempt([&] {
    const std::int32_t us = read_time("slot_us");
    if (timing.cycle_us % us != 0) {
      plant.get("slot_us").fail(fmt::format("must be a divisor of cycle_us ({}), not {}; {}", timing.cycle_us, us,
                                            nearest_divisors(timing.cycle_us, us)));
    }
    timing.slot_us = us;
  });
  mistakes.attempt([&] {
    if (timing.cycle_us == 0) return;
    const std::string_view key = plant.find("hyperperiod_us") ? "hyperperiod_us" : "cycle_us";
    const std::int32_t us = timing.hyperperiod_us = read_time(key);
    if (const std::int32_t below = us - us % timing.cycle_us; below != us) {
      plant.get(key).fail(fmt::format("must be a multiple of cycle_us ({}), not {}; {}", timing.cycle_us, us,
                                      nearest_valid("length", below, below + timing.cycle_us)));
    }
    if (timing.slot_us > 0 && timing.slots() > kMaxSlots) {
      plant.get(key).fail(fmt::format("makes {} slots of {} us; the limit is {}, so slot_us must be at least {}",
                                      timing.slots(), timing.slot_us, kMaxSlots, (us + kMaxSlots - 1) / kMaxSlots));
    }
  });
  mistakes.attempt([&] {
    if (const auto error = plant.find("clock_error_us")) timing.clock_error_us = error->integer(0, kMaxTimeUs);
  });
  mistakes.attempt([&] { timing.jitter_independent = plant.flag("jitter_independent"); });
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

// A bound on both. It has no table unless both have one.
Jitter worse_of(const Jitter& one, const Jitter& other) {
  Jitter both{one.name + "-or-" + other.name};
  if (one.table.empty() || other.table.empty()) return both;
  std::ranges::set_union(one.table, other.table, std::back_inserter(both.table), {}, &Jitter::Point::us,
                         &Jitter::Point::us);
  for (Jitter::Point& point : both.table) point.tail = std::max(one.exceeds(point.us), other.exceeds(point.us));
  return both;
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

constexpr std::array<Column, 16> kNodeColumns{
    {{"id", Column::text, true},
     {"kind", Column::word, true},
     {"zone"},
     {"lanes", Column::number},
     {"labels", Column::list, false, "tags capabilities"},
     {"jitter", Column::text, false, "pdv profile"},
     {"pauses"},
     {"memory_mb", Column::number, false, "mem ram vram mb mib gb gib"},
     {"passive", Column::flag},
     {"buffer_bytes", Column::number, false, "bytes", true},
     {"port_buffer_bytes", Column::number, false, "buffer buffers queue queues", true},
     {"stall", Column::text, false, "stall stalls", true},
     {"send_window_us", Column::number, false, "", true, "window windows"},
     {"host", Column::list, false, "hosted hosts", true, "server servers node nodes edge"},
     {"carry_mbps", Column::number, false, "carry", true},
     {"description"}}};
constexpr std::array<Column, 13> kLinkColumns{
    {{"id", Column::text, true},
     {"a", Column::text, true},
     {"b", Column::text, true},
     {"mbps", Column::number, true},
     {"delay_us", Column::number, false, "latency lag propagation ns us ms"},
     {"jitter", Column::text, false, "pdv profile"},
     {"reservable", Column::number, false, "reserve reserved bookable usable share percent"},
     {"other_bytes", Column::number, false, "bytes", true, "traffic frame frames packet packets"},
     {"address", Column::text, false, "", true},
     {"mac", Column::text, false, "", true},
     {"a_port", Column::text, false, "", true},
     {"b_port", Column::text, false, "", true},
     {"description"}}};

class LayoutReader {
 public:
  // Only a plant that is itself a file, in this folder, may name sheets. A request must not make a controller read one.
  explicit LayoutReader(std::optional<std::filesystem::path> folder = {}, std::vector<std::string>* remarks = nullptr)
      : folder_(std::move(folder)), remarks_(remarks) {}

  Layout read(const Field& field, const PlantLimits* limits = nullptr) && {
    const Fields plant =
        mistakes_.fields_of(field, {"name", "cycle_us", "slot_us", "hyperperiod_us", "clock_error_us",
                                    "jitter_independent", "jitter", "nodes", "links", "mtu", "dscp", "pcp",
                                    "small_dscp", "small_pcp", "max_trees", "trees", "description"});
    mistakes_.attempt([&] { layout_.name = plant.find("name") ? plant.get("name").name() : ""; });
    mistakes_.attempt([&] { layout_.description = description_of(plant); });
    layout_.timing = read_timing(plant, mistakes_);
    read_network(plant, layout_, mistakes_);
    mistakes_.attempt([&] { read_profiles(plant); });
    has_nodes_ = mistakes_.attempt(
        [&] { read_parts(plant, nodes_, kMaxNodes, kNodeColumns, [&](const Field& node) { read_node(node); }); });
    // A device may come before its hosts, and the way between them shows only when all links have been read.
    const auto for_each_hosted = [&](auto check) {
      if (!mistakes_.empty()) return;
      for (const NodeIndex device : hosted_)
        visit_part(plant, nodes_, device, [&](const Field& node) { check(Fields(node).get("host"), device); });
    };
    for_each_hosted([&](const Field& hosts, NodeIndex device) { read_hosts(hosts, device); });
    mistakes_.attempt(
        [&] { read_parts(plant, links_, kMaxLinks, kLinkColumns, [&](const Field& link) { read_link(link); }); });
    if (mistakes_.empty()) mistakes_.attempt([&] { read_stated_trees(plant); });
    if (mistakes_.empty() && limits != nullptr) limits->check_parts(layout_);
    if (mistakes_.empty() && (!hosted_.empty() || std::ranges::any_of(layout_.nodes, &Node::passive))) {
      const Plant cabled(layout_);
      mistakes_.attempt([&] { check_trees(cabled); });
      if (mistakes_.empty() && limits != nullptr) limits->check_ways(cabled);
      for_each_hosted([&](const Field& hosts, NodeIndex device) { check_ways_to_hosts(hosts, device, cabled); });
    }
    mistakes_.raise();
    return std::move(layout_);
  }

 private:
  using Indices = absl::flat_hash_map<std::string_view, std::uint32_t>;
  struct Parts {
    std::string_view key;
    Sheet sheet;       // if they come from one
    std::string path;  // of that sheet
    Indices by_id;
    std::uint32_t next = 0;
  };

  void read_profiles(const Fields& plant) {
    const auto profiles = plant.find("jitter");
    if (!profiles) return;
    for (const auto& profile : profiles->object()) {
      profile_by_name_.emplace(profile.key(), layout_.profiles.size());
      mistakes_.attempt([&] {
        layout_.profiles.push_back(read_profile(profile.key(), Field(profile.value(), *profiles, profile.key())));
      });
    }
  }

  void read_parts(const Fields& plant, Parts& parts, std::size_t most, std::span<const Column> columns,
                  absl::FunctionRef<void(const Field&)> read) {
    const Field list = plant.get(parts.key);
    const bool is_sheet = folder_ && list.value().is_string();
    if (is_sheet) {
      parts.path = folder_.value_or("") / list.name();
      parts.sheet = load_sheet(parts.path, columns, most, mistakes_);
      if (remarks_ != nullptr && !parts.sheet.others.empty()) {
        remarks_->push_back(
            fmt::format("{}: kept only as descriptions: {}", parts.path, fmt::join(parts.sheet.others, ", ")));
      }
    }
    const std::size_t count = is_sheet ? parts.sheet.rows.size() : list.items(most).size();
    for (; parts.next < count; ++parts.next) visit_part(plant, parts, parts.next, read);
  }

  // Notes the mistakes that `visit` finds in one node or link, with their place in the file or the sheet.
  void visit_part(const Fields& plant, const Parts& parts, std::size_t index,
                  absl::FunctionRef<void(const Field&)> visit) {
    if (parts.path.empty()) {
      mistakes_.attempt([&] { visit(plant.get(parts.key).items()[index]); });
      return;
    }
    try {
      visit(Field(parts.sheet.rows[index]));
    } catch (const InputError& error) {
      mistakes_.attempt([&] { rethrow_at(fmt::format("{}: line {}", parts.path, parts.sheet.lines[index]), error); });
    }
  }

  static std::string_view new_id(const Field& id, Parts& parts) {
    const auto [entry, fresh] = parts.by_id.emplace(id.name(), parts.next);
    if (fresh) return entry->first;
    id.fail(fmt::format("{} is already the id of {}", quote(entry->first),
                        parts.sheet.rows.empty() ? fmt::format("{}[{}]", parts.key, entry->second)
                                                 : fmt::format("line {}", parts.sheet.lines[entry->second])));
  }

  static std::uint32_t look_up(const Field& name, const Indices& known, std::string_view kind) {
    if (const auto found = known.find(name.text()); found != known.end()) return found->second;
    Nearest nearest(name.text());
    for (const auto& entry : known) nearest.consider(entry.first);
    name.fail(fmt::format("the plant has no {} {}{}", kind, quote(name.text()), nearest.hint()));
  }

  [[nodiscard]] JitterIndex jitter_of(const Fields& part, std::string_view key = "jitter") const {
    const auto name = part.find(key);
    if (!name || name->value().is_null()) return kNoJitter;
    return static_cast<JitterIndex>(look_up(*name, profile_by_name_, "jitter profile"));
  }

  void read_node(const Field& field) {
    Mistakes mistakes;
    const Fields fields = mistakes.fields_of(
        field, {"id", "kind", "zone", "lanes", "labels", "jitter", "pauses", "memory_mb", "passive", "buffer_bytes",
                "port_buffer_bytes", "stall", "send_window_us", "host", "class", "carry_mbps", "description"});
    Node& node = layout_.nodes.emplace_back();
    pauses_.push_back(kNoJitter);
    mistakes.attempt([&] { node.id = new_id(fields.get("id"), nodes_); });
    const bool has_kind = mistakes.attempt([&] {
      node.kind = static_cast<NodeKind>(fields.get("kind").one_of({"device", "edge", "switch"}));
    });
    const auto of_an_edge_node = [&](std::string_view key, std::string_view what) {
      if (has_kind && node.kind != NodeKind::edge)
        fields.get(key).fail(fmt::format("only an edge node {}, and this is not one", what));
      return fields.get(key);
    };
    mistakes.attempt([&] {
      if (const auto zone = fields.find("zone"); zone && !zone->text().empty()) node.zone = zone->name();
    });
    mistakes.attempt([&] {
      if (const auto labels = fields.find("labels")) node.labels = read_labels(*labels);
    });
    if (node.kind == NodeKind::edge || fields.find("lanes"))
      mistakes.attempt([&] { node.lanes = of_an_edge_node("lanes", "has lanes").integer<std::int32_t>(1, kMaxLanes); });
    if (fields.find("memory_mb")) {
      mistakes.attempt([&] {
        node.memory_mb = of_an_edge_node("memory_mb", "loads programs").integer<std::int32_t>(0, kMaxMemoryMb);
      });
    }
    mistakes.attempt([&] {
      node.jitter = jitter_of(fields);
      if (node.kind == NodeKind::network_switch && node.jitter != kNoJitter)
        fields.get("jitter").fail(fmt::format("{} is a switch: declare its jitter on its links", quote(node.id)));
    });
    mistakes.attempt([&] { node.description = description_of(fields); });
    if (has_kind && mistakes.attempt([&] { read_buffers(fields, node); })) read_sender(fields, node, mistakes);
    mistakes.raise_for("node", node.id);
  }

  void read_buffers(const Fields& fields, Node& node) const {
    node.passive = fields.flag("passive");
    if (node.passive && node.kind != NodeKind::network_switch)
      fields.get("passive").fail("only a switch can be passive, and this is not one");
    if (!node.passive) {
      for (const std::string_view key : {"buffer_bytes", "port_buffer_bytes"}) {
        if (fields.find(key)) fields.get(key).fail("only a passive switch states its buffers, and this is not one");
      }
      return;
    }
    node.buffer_bytes = fields.get("buffer_bytes").integer(least_buffer_bytes(layout_.packets), kMaxBufferBytes);
    if (const auto port = fields.find("port_buffer_bytes"))
      node.port_buffer_bytes = port->integer(least_buffer_bytes(layout_.packets), node.buffer_bytes);
  }

  void read_sender(const Fields& fields, Node& node, Mistakes& mistakes) {
    const auto read = [&](std::string_view key, auto take) {
      if (!fields.find(key)) return;
      mistakes.attempt([&] {
        if (node.passive) fields.get(key).fail("a passive switch runs no agent and sends nothing of its own");
        take(fields.get(key));
      });
    };
    read("stall", [&](const Field& /*name*/) {
      if (const JitterIndex profile = jitter_of(fields, "stall"); profile != kNoJitter) node.stall = profile;
    });
    read("pauses", [&](const Field& name) {
      if (fields.find("host")) name.fail("a device with a host runs no agent: declare this on its hosts");
      const JitterIndex profile = pauses_.back() = jitter_of(fields, "pauses");
      if (profile == kNoJitter) return;
      if (node.kind == NodeKind::network_switch) node.stall = node.stall.value_or(profile);
      if (node.kind != NodeKind::network_switch && node.jitter == kNoJitter) node.jitter = profile;
    });
    read("send_window_us",
         [&](const Field& us) { node.send_window_us = us.integer<std::int32_t>(0, kMaxSendWindowUs); });
    read("host", [&](const Field& hosts) {
      if (node.kind != NodeKind::device) hosts.fail("only a device has a host, and this is not one");
      hosted_.emplace_back(nodes_.next);
    });
    read("class", [&](const Field& name) {
      if (!fields.find("host")) name.fail("only a device with a host has a class, and this is not one");
      node.queue_class = read_class(name);
      if (node.queue_class == QueueClass::small && !layout_.packets.has_small_class())
        name.fail("the plant has no small class: state small_dscp and small_pcp");
    });
    read("carry_mbps", [&](const Field& mbps) {
      if (fields.find("host")) mbps.fail("a device with a host runs no agent: declare this on its hosts");
      node.carry_mbps = mbps.integer<std::int32_t>(1, kMaxCarryMbps);
    });
  }

  // One id, or a list of them.
  void read_hosts(const Field& field, NodeIndex device) {
    std::vector<NodeIndex>& hosts = layout_.nodes[device].hosts;
    const auto add = [&](const Field& id) {
      const NodeIndex host = look_up(id, nodes_.by_id, "node");
      if (layout_.nodes[host].kind == NodeKind::device || layout_.nodes[host].passive)
        id.fail(fmt::format("{} is neither an edge node nor a switch with an agent", quote(id.text())));
      if (std::ranges::count(hosts, host) == 0) hosts.push_back(host);
    };
    if (field.value().is_string()) return add(field);
    for (const Field id : field.items(kMaxHosts)) add(id);
    if (hosts.empty()) field.fail("needs at least one node");
  }

  void read_stated_trees(const Fields& plant) {
    const auto trees = plant.find("trees");
    if (!trees) return;
    for (const auto& entry : trees->object()) {
      mistakes_.attempt([&] {
        const boost::json::value id(entry.key());
        Link& link = layout_.links[look_up(Field(id, *trees, entry.key()), links_.by_id, "link")];
        link.trees = read_trees(Field(entry.value(), *trees, entry.key()), layout_, link);
      });
    }
  }

  void check_ways_to_hosts(const Field& field, NodeIndex device, const Plant& cabled) const {
    for (const NodeIndex host : layout_.nodes[device].hosts) {
      if (!ways_between(cabled, device, host).empty()) continue;
      field.fail(fmt::format("{} reaches {} neither by a cable nor across passive switches alone, on a tree of its own",
                             quote(layout_.nodes[device].id), quote(layout_.nodes[host].id)));
    }
  }

  // A frame that can be held up for any time can meet any number of others in the next queue.
  void check_jitter_ends(const Fields& fields, const Link& link) const {
    if (link.jitter == kNoJitter || layout_.profiles.size() != profile_by_name_.size() + worse_of_.size() ||
        layout_.nodes.size() != nodes_.next)
      return;
    for (const NodeIndex end : {link.a, link.b}) {
      const Node& node = layout_.nodes[end];
      if ((!node.passive && node.hosts.empty()) || longest_us(layout_.profiles[link.jitter]) <= kMaxTimeUs) continue;
      fields.get("jitter").fail(fmt::format(
          "{} runs no agent, so the jitter of its links must be a table that ends in a chance of 0; declare "
          "a sender's own delays as its stall",
          quote(node.id)));
    }
  }

  void read_ends(const Fields& fields, Link& link, Mistakes& mistakes) const {
    const bool has_a = mistakes.attempt([&] { link.a = look_up(fields.get("a"), nodes_.by_id, "node"); });
    mistakes.attempt([&] {
      const Field b = fields.get("b");
      link.b = look_up(b, nodes_.by_id, "node");
      if (has_a && link.a == link.b) b.fail(fmt::format("the link joins {} to itself", quote(b.text())));
    });
  }

  void read_capacity(const Fields& fields, Link& link, Mistakes& mistakes) const {
    const bool has_rate = mistakes.attempt([&] { link.mbps = fields.get("mbps").number(0, 1e9); });
    mistakes.attempt([&] {
      if (const auto reservable = fields.find("reservable")) link.reservable = reservable->number(0, 1);
      if (!has_rate || layout_.timing.slot_us == 0) return;
      const std::int64_t bytes = slot_bytes(link.mbps, link.reservable, layout_.timing.slot_us);
      if (bytes < 1 || bytes > kMaxSlotBytes) {
        fields.get(link.reservable == 0 ? "reservable" : "mbps")
            .fail(fmt::format("gives {} reservable bytes in a slot; that must be from 1 to {}", bytes, kMaxSlotBytes));
      }
      link.slot_bytes = static_cast<std::int32_t>(bytes);
    });
  }

  // A link between two agents waits for the machine that sends, which may be either.
  JitterIndex inherited_jitter(const Field& field, const Link& link) {
    const auto runs_no_agent = [&](NodeIndex end) {
      return layout_.nodes[end].passive || !layout_.nodes[end].hosts.empty();
    };
    const auto [one, other] = std::minmax(pauses_[link.a], pauses_[link.b]);
    if (runs_no_agent(link.a) || runs_no_agent(link.b)) return kNoJitter;
    if (one == kNoJitter || one == other) return other;
    const auto [known, is_new] = worse_of_.try_emplace({one, other}, layout_.profiles.size());
    if (!is_new) return known->second;
    Jitter both = worse_of(layout_.profiles[one], layout_.profiles[other]);
    if (both.table.empty() || both.table.size() > kMaxTablePoints || name_fault(both.name) != nullptr ||
        std::ranges::count(layout_.profiles, both.name, &Jitter::name) > 0) {
      worse_of_.erase(known);
      field.fail("its two machines' pauses cannot be joined into one table, so state its own jitter");
    }
    layout_.profiles.push_back(std::move(both));
    return known->second;
  }

  void read_link(const Field& field) {
    Mistakes mistakes;
    const Fields fields =
        mistakes.fields_of(field, {"id", "a", "b", "mbps", "delay_us", "jitter", "reservable", "other_bytes", "a_port",
                                   "b_port", "address", "mac", "description"});
    Link& link = layout_.links.emplace_back();
    mistakes.attempt([&] { link.id = new_id(fields.get("id"), links_); });
    if (has_nodes_) read_ends(fields, link, mistakes);
    read_capacity(fields, link, mistakes);
    mistakes.attempt([&] {
      if (const auto delay = fields.find("delay_us")) link.delay_us = delay->integer(0, kMaxTimeUs);
    });
    mistakes.attempt([&] { link.jitter = jitter_of(fields); });
    if (has_nodes_ && mistakes.empty()) mistakes.attempt([&] { check_jitter_ends(fields, link); });
    if (mistakes_.empty() && mistakes.empty() && link.jitter == kNoJitter)
      mistakes.attempt([&] { link.jitter = inherited_jitter(field, link); });
    mistakes.attempt([&] {
      if (const auto bytes = fields.find("other_bytes")) link.other_bytes = bytes->integer<std::int32_t>(0, kMaxBytes);
    });
    read_ports(fields, link, mistakes);
    mistakes.attempt([&] { link.description = description_of(fields); });
    mistakes.raise_for("link", link.id);
  }

  std::optional<std::filesystem::path> folder_;
  std::vector<std::string>* remarks_;
  Layout layout_;
  Mistakes mistakes_;
  Indices profile_by_name_;
  std::vector<JitterIndex> pauses_;  // by node
  absl::flat_hash_map<std::pair<JitterIndex, JitterIndex>, JitterIndex> worse_of_;
  Parts nodes_{"nodes"};
  Parts links_{"links"};
  std::vector<NodeIndex> hosted_;  // the devices that name hosts
  bool has_nodes_ = false;         // without their list, every link would seem to lead nowhere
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

Layout read_layout(const Field& field, const PlantLimits& limits) { return LayoutReader().read(field, &limits); }

Layout read_layout(const boost::json::value& value) { return read_layout(Field(value)); }

PlantPtr load_plant(const std::string& path, std::vector<std::string>* remarks) {
  return naming(path, [&] {
    if (path.ends_with(".csv")) {
      throw InputError(
          "a plant needs its timing too, so name this file in a small YAML file, such as: {cycle_us: 10000, slot_us: "
          "125, nodes: nodes.csv, links: links.csv}");
    }
    boost::json::monotonic_resource storage;
    const boost::json::value document = parse_document(read_text(path, kMaxDocumentBytes), path, &storage);
    return std::make_shared<const Plant>(
        LayoutReader(std::filesystem::path(path).parent_path(), remarks).read(Field(document)));
  });
}

}  // namespace hollowmere::format
