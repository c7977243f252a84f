#include <fmt/format.h>
#include <algorithm>
#include <span>

#include "format/mistakes.h"
#include "format/node_labels.h"
#include "format/read.h"
#include "format/read_graph.h"
#include "format/read_period.h"
#include "format/read_state.h"
#include "format/read_trigger.h"
#include "format/selector.h"
#include "format/text.h"
#include "model/graph.h"
#include "model/state.h"

namespace hollowmere::format {
namespace {

// A status that does not fit the plant is no slip of the pen, and there may be thousands, so it gets no hint.
NodeIndex read_node_of_kind(const Field& field, const Plant& plant, NodeKind kind, bool admitted) {
  const std::optional<NodeIndex> node = plant.find_node(field.text());
  if (node && plant.nodes()[*node].kind == kind) return *node;
  if (node) field.fail(quote(field.text()) + (kind == NodeKind::edge ? " is not an edge node" : " is not a device"));
  Nearest nearest(field.text());
  for (const Node& each : admitted ? std::span<const Node>() : plant.nodes()) {
    if (each.kind == kind && !each.removed) nearest.consider(each.id);
  }
  field.fail("the plant has no node " + quote(field.text()) + nearest.hint());
}

bool is_edge_node(const Plant& plant, std::string_view id) {
  const std::optional<NodeIndex> node = plant.find_node(id);
  return node && plant.nodes()[*node].kind == NodeKind::edge;
}

// A chain keeps such a name in its spec, for the day that the node is back.
std::optional<NodeIndex> find_removed_edge_node(const Plant& plant, std::string_view id) {
  if (plant.find_node(id)) return std::nullopt;
  const PlantPtr& former = plant.with_removed_parts();
  return former && is_edge_node(*former, id) ? former->find_node(id) : std::nullopt;
}

// One time, or a list of those for a batch of 1, 2, ... frames. Returns the first.
std::int32_t read_times(const Field& field, bool has_program, std::vector<std::int32_t>& batch_us) {
  if (!field.value().is_array()) return field.integer<std::int32_t>(1, kMaxTimeUs);
  const Items items = field.items();
  if (items.empty()) field.fail("is empty; give one time, or the times for a batch of 1, 2, 3, ... frames");
  if (items.size() > kMaxSeats) field.fail(fmt::format("has {} times; the limit is {}", items.size(), kMaxSeats));
  for (const Field item : items) {
    const auto us = item.integer<std::int32_t>(1, kMaxTimeUs);
    if (!batch_us.empty() && us < batch_us.back()) {
      item.fail(fmt::format("is {}, but a batch of {} cannot take less than the {} us of a batch of {}", us,
                            batch_us.size() + 1, batch_us.back(), batch_us.size()));
    }
    batch_us.push_back(us);
  }
  if (!has_program)
    field.fail(R"(is a list, so the stage needs a "program": only frames of one program share a batch)");
  return batch_us.front();
}

std::vector<LabelledTime> read_times_by_label(const Field& field, bool has_program) {
  if (field.object().size() > kMaxLabels)
    field.fail(fmt::format("has {} labels; the limit is {}", field.object().size(), kMaxLabels));
  std::vector<LabelledTime> times;
  for (const auto& [label, value] : field.object()) {
    const Field time(value, field, label);
    if (const char* fault = name_fault(label)) time.fail(fmt::format("the label {} {}", quote(label), fault));
    LabelledTime& own = times.emplace_back(LabelledTime{label});
    own.us = read_times(time, has_program, own.batch_us);
  }
  std::ranges::sort(times, {}, &LabelledTime::label);
  return times;
}

std::int32_t read_bytes(const Field& field, bool attached) {
  const auto bytes = field.integer<std::int32_t>(0, kMaxBytes);
  if (attached && bytes > kMaxAttachedBytes)
    field.fail(fmt::format("is {}; an attached chain's limit is {}", bytes, kMaxAttachedBytes));
  return bytes;
}

// Reads an object field by field, and goes on after each mistake.
class Reader {
 public:
  Reader(const Field& object, std::initializer_list<std::string_view> known, Written& written, Mistakes& mistakes)
      : fields_(mistakes.fields_of(object, known)), written_(written), mistakes_(mistakes) {}

  [[nodiscard]] const Fields& fields() const { return fields_; }

  // Each says whether all went well.
  template <class Read>
  bool required(std::string_view key, Read read) const {
    return mistakes_.attempt([&] { read(fields_.get(key)); });
  }
  template <class Read>
  bool optional(std::string_view key, Read read) const {
    return optional(key, Written::Field{}, read);
  }
  // Also notes that the client wrote it.
  template <class Read>
  bool optional(std::string_view key, Written::Field bit, Read read) const {
    const std::optional<Field> found = fields_.find(key);
    if (found) written_.fields |= bit;
    return !found || mistakes_.attempt([&] { read(*found); });
  }

 private:
  Fields fields_;
  Written& written_;
  Mistakes& mistakes_;
};

std::vector<NodeIndex> read_allowed_nodes(const Field& field, const Plant& plant, bool admitted, Mistakes& mistakes) {
  std::vector<NodeIndex> nodes;
  const Items items = field.items(kMaxNodes);
  if (items.empty()) field.fail("is empty, which allows no node; leave it out to allow any");
  const auto is_there = [&](const boost::json::value& id) {
    return id.is_string() && is_edge_node(plant, id.get_string());
  };
  const bool has_a_place = std::ranges::any_of(field.value().get_array(), is_there);
  for (const Field node : items) {
    if (has_a_place && node.value().is_string()) {
      if (const auto removed = find_removed_edge_node(plant, node.text())) {
        nodes.push_back(*removed);
        continue;
      }
    }
    if (admitted && !is_edge_node(plant, node.text())) continue;
    mistakes.attempt([&] { nodes.push_back(read_node_of_kind(node, plant, NodeKind::edge, admitted)); });
  }
  if (admitted && nodes.empty()) field.fail("names no edge node of the plant");
  return nodes;
}

Stage read_stage(const Field& object, const Plant& plant, bool admitted, bool attached, Mistakes& mistakes) {
  Stage stage;
  const Reader read(object,
                    {"wcet_us", "out_bytes", "needs", "on", "startup_us", "wcet_us_on", "program", "memory_mb", "name",
                     "from", "min_inputs", "state_bytes"},
                    stage.written, mistakes);
  const bool has_program = read.fields().find("program").has_value();
  read.required("wcet_us", [&](const Field& field) { stage.wcet_us = read_times(field, has_program, stage.batch_us); });
  read.required("out_bytes", [&](const Field& field) { stage.out_bytes = read_bytes(field, attached); });
  read.optional("startup_us", Written::startup,
                [&](const Field& field) { stage.startup_us = field.integer<std::int32_t>(0, kMaxStartupUs); });
  read.optional("wcet_us_on", Written::wcet_us_on, [&](const Field& field) {
    stage.wcet_us_on = read_times_by_label(field, has_program);
    if (const std::string slip = admitted ? "" : misspelt_label(stage, plant); !slip.empty()) field.fail(slip);
  });
  read.optional("program", [&](const Field& field) { stage.program = field.name(); });
  read.optional("memory_mb", Written::memory,
                [&](const Field& field) { stage.memory_mb = field.integer<std::int32_t>(0, kMaxMemoryMb); });
  read.optional("needs", Written::needs, [&](const Field& field) { stage.needs = read_labels(field); });
  read.optional("on", [&](const Field& field) { stage.on = read_allowed_nodes(field, plant, admitted, mistakes); });
  read.optional("name", [&](const Field& field) { stage.name = field.name(); });
  read.optional("min_inputs", [&](const Field& field) {
    stage.min_inputs = field.integer<std::uint8_t>(1, kMaxSources + kMaxGraphStages);
  });
  read.optional("state_bytes",
                [&](const Field& field) { stage.state_bytes = field.integer<std::int32_t>(0, kMaxStateBytes); });
  if (attached && !has_program) object.fail(R"(needs a "program", since its chain is attached)");
  return stage;
}

// Reads each item of `sources` or `sinks`, which stands in for the fields that are `replaced`.
template <class End, class Read>
std::vector<End> read_ends(const Field& list, const Fields& spec, std::initializer_list<std::string_view> replaced,
                           std::size_t most, const Plant& plant, Read read) {
  for (const std::string_view key : replaced) {
    if (spec.find(key)) list.fail(fmt::format("stands in place of {}, so leave that out", quote(key)));
  }
  const Items items = list.items();
  if (items.empty()) list.fail("is empty");
  if (items.size() > most) list.fail(fmt::format("has {} entries; the limit is {}", items.size(), most));
  std::vector<End> ends;
  for (const Field item : items) {
    const End end = read(item);
    if (std::ranges::count(ends, end.node, &End::node) > 0)
      item.fail(quote(plant.nodes()[end.node].id) + " is listed twice");
    ends.push_back(end);
  }
  return ends;
}

void read_sources(const Reader& read, const Plant& plant, bool admitted, Spec& spec) {
  const auto device = [&](const Field& field) { return read_node_of_kind(field, plant, NodeKind::device, admitted); };
  read.optional("sources", Written::sources, [&](const Field& list) {
    const std::vector<Source> all =
        read_ends<Source>(list, read.fields(), {"source", "bytes"}, kMaxSources, plant, [&](const Field& item) {
          const Fields fields(item, {"node", "bytes"});
          return Source{device(fields.get("node")), read_bytes(fields.get("bytes"), spec.attached)};
        });
    std::tie(spec.source, spec.bytes) = std::pair(all.front().node, all.front().bytes);
    spec.other_sources.assign(all.begin() + 1, all.end());
  });
  if (spec.written.has(Written::sources)) return;
  read.required("source", [&](const Field& field) { spec.source = device(field); });
  read.required("bytes", [&](const Field& field) { spec.bytes = read_bytes(field, spec.attached); });
}

// `stated` is the sink's own deliver_at_us, or the chain's.
void check_delivery(const Field& stated, const Sink& sink, const Plant& plant) {
  if (sink.deliver_at_us <= sink.deadline_us) return;
  stated.fail(fmt::format("is {}, which is after the deadline of {} us at {}", sink.deliver_at_us, sink.deadline_us,
                          quote(plant.nodes()[sink.node].id)));
}

void check_deliveries(const Fields& fields, const Plant& plant, const Spec& spec) {
  const Sinks sinks = sinks_of(spec);
  const std::optional<Field> list = fields.find("sinks");
  for (std::size_t index = 0; index < sinks.size(); ++index) {
    if (sinks[index].deliver_at_us == 0) continue;
    if (!list) return check_delivery(fields.get("deliver_at_us"), sinks[index], plant);
    const Items items = list->items();
    const Field item = items[index];
    const Fields own(item);
    check_delivery((own.find("deliver_at_us") ? own : fields).get("deliver_at_us"), sinks[index], plant);
  }
}

void read_sinks(const Reader& read, const Plant& plant, bool admitted, Spec& spec) {
  const auto device = [&](const Field& field) { return read_node_of_kind(field, plant, NodeKind::device, admitted); };
  read.optional("sinks", Written::sinks, [&](const Field& list) {
    const std::vector<Sink> all =
        read_ends<Sink>(list, read.fields(), {"sink"}, kMaxSinks, plant, [&](const Field& item) {
          const Fields fields(item, {"node", "from", "deadline_us", "deliver_at_us"});
          const auto time = [&](std::string_view key) {
            const std::optional<Field> stated = fields.find(key);
            return stated ? stated->integer<std::int32_t>(1, kMaxTimeUs) : 0;
          };
          return Sink{.node = device(fields.get("node")),
                      .deadline_us = time("deadline_us"),
                      .deliver_at_us = time("deliver_at_us")};
        });
    std::tie(spec.sink, spec.sink_deadline_us) = std::pair(all.front().node, all.front().deadline_us);
    spec.sink_deliver_at_us = all.front().deliver_at_us;
    spec.other_sinks.assign(all.begin() + 1, all.end());
  });
  if (spec.written.has(Written::sinks)) return;
  read.required("sink", [&](const Field& field) {
    if (field.value().is_array()) field.fail(R"(is a list; several go into "sinks", each as {"node": ...})");
    spec.sink = device(field);
  });
}

bool is_written_as_graph(const Fields& spec) {
  const auto is_connected = [](const boost::json::value& stage) {
    const boost::json::object* members = stage.if_object();
    return members != nullptr &&
           (members->contains("name") || members->contains("from") || members->contains("min_inputs"));
  };
  const std::optional<Field> stages = spec.find("stages");
  return spec.find("sources") || spec.find("sinks") ||
         (stages && stages->value().is_array() && std::ranges::any_of(stages->value().get_array(), is_connected));
}

std::string_view read_id(const Field& spec, const Fields& fields, std::string_view given) {
  if (given.empty()) return fields.get("id").name();
  if (const char* fault = name_fault(given)) Field(spec.value(), spec, "id").fail(quote(given) + " " + fault);
  if (const auto own = fields.find("id"); own && own->text() != given) {
    own->fail(fmt::format("is {}, but the chain is named {}", quote(own->text()), quote(given)));
  }
  return given;
}

}  // namespace

NodeIndex read_node(const Field& field, const Plant& plant) {
  const std::optional<NodeIndex> node = plant.find_node(field.text());
  if (!node) field.fail("the plant has no node " + quote(field.text()));
  return *node;
}

LinkIndex read_link(const Field& field, const Plant& plant) {
  const std::optional<LinkIndex> link = plant.find_link(field.text());
  if (!link) field.fail("the plant has no link " + quote(field.text()));
  return *link;
}

namespace {

Spec read_any_spec(const Field& object, const Plant& plant, std::string_view id, bool admitted) {
  Spec spec;
  Mistakes mistakes;
  const Reader read(object,
                    {"id",          "source",   "sink",          "deadline_us", "bytes",    "stages",  "period_us",
                     "release_us",  "rate_hz",  "trigger_us",    "max_miss",    "priority", "standby", "protection",
                     "survival_us", "attached", "labels",        "readmit",     "sources",  "sinks",   "params",
                     "trigger",     "recipes",  "deliver_at_us", "pool"},
                    spec.written, mistakes);
  const bool is_graph = is_written_as_graph(read.fields());
  mistakes.attempt([&] { spec.id = read_id(object, read.fields(), id); });
  read.optional("attached", Written::attached, [&](const Field& field) { spec.attached = field.boolean(); });
  read_sources(read, plant, admitted, spec);
  read_sinks(read, plant, admitted, spec);
  read.required("deadline_us",
                [&](const Field& field) { spec.deadline_us = field.integer<std::int32_t>(1, kMaxTimeUs); });
  read.optional("deliver_at_us",
                [&](const Field& field) { spec.deliver_at_us = field.integer<std::int32_t>(1, kMaxTimeUs); });
  mistakes.attempt([&] { read_period(read.fields(), plant.timing(), spec); });
  read.optional("stages", Written::stages, [&](const Field& field) {
    const Items items = field.items();
    if (const std::size_t most = is_graph ? kMaxGraphStages : kMaxStages; items.size() > most)
      field.fail(fmt::format("has {} stages; the limit is {}", items.size(), most));
    spec.stages.reserve(items.size());
    for (const Field stage : items)
      mistakes.attempt([&] { spec.stages.push_back(read_stage(stage, plant, admitted, spec.attached, mistakes)); });
  });
  read.optional("max_miss", Written::max_miss, [&](const Field& field) { spec.max_miss = field.number(0, kMaxMiss); });
  read.optional("priority", Written::priority,
                [&](const Field& field) { spec.priority = field.integer<std::uint8_t>(0, 9); });
  read.optional("standby", Written::standby, [&](const Field& field) { spec.standby = field.boolean(); });
  read.optional("labels", Written::labels, [&](const Field& field) { spec.labels = read_chain_labels(field); });
  spec.readmit = spec.attached;  // a real line must come back by itself after a loss of power
  read.optional("readmit", Written::readmit, [&](const Field& field) { spec.readmit = field.boolean(); });
  read.optional("params", [&](const Field& field) { spec.params = read_params(field); });
  read.optional("recipes", [&](const Field& field) { spec.recipes = read_recipes(field, read.fields()); });
  const bool knows_protection = read.optional("protection", Written::protection, [&](const Field& field) {
    spec.protection = static_cast<Protection>(field.one_of({"none", "edge", "full", "zone"}));
  });
  read.optional("survival_us", [&](const Field& field) {
    spec.survival_us = field.integer<std::int32_t>(0, kMaxTimeUs);
    if (knows_protection && spec.protection == Protection::none)
      field.fail(R"(needs a protection of "edge", "full" or "zone", which says what is to be survived)");
  });
  if (is_graph && mistakes.empty()) mistakes.attempt([&] { connect_graph(read.fields(), plant, spec); });
  if (mistakes.empty()) mistakes.attempt([&] { check_deliveries(read.fields(), plant, spec); });
  if (mistakes.empty()) mistakes.attempt([&] { read_trigger(read.fields(), plant.timing(), spec); });
  if (mistakes.empty()) place_copies(spec);
  if (mistakes.empty()) mistakes.attempt([&] { check_states(read.fields(), plant, spec); });
  // Whoever gave the id knows which chain it is.
  mistakes.raise_for("chain", id.empty() ? std::string_view(spec.id) : "");
  return spec;
}

}  // namespace

Spec read_spec(const Field& object, const Plant& plant, std::string_view id, bool admitted) {
  Spec spec = read_any_spec(object, plant, id, admitted);
  if (spec.pool && spec.pool.seat == 0)
    Fields(object).get("pool").fail(R"(is one chain for each seat, so name the "seat", or let `apply` make them all)");
  return spec;
}

std::vector<Spec> read_seats(const Field& object, const Plant& plant) {
  Spec spec = read_any_spec(object, plant, {}, false);
  if (!spec.pool || spec.pool.seat != 0) return {std::move(spec)};
  std::vector<Spec> seats;
  for (spec.pool.seat = 1; spec.pool.seat <= spec.pool.seats; ++spec.pool.seat)
    seats.emplace_back(spec).id += fmt::format("-{}", spec.pool.seat);
  if (seats.back().id.size() > kMaxNameBytes) Fields(object).get("id").fail("is too long to take its seats' numbers");
  return seats;
}

Spec read_spec(const boost::json::value& value, const Plant& plant, std::string_view id) {
  return read_spec(Field(value), plant, id);
}

}  // namespace hollowmere::format
