#include <fmt/format.h>
#include <algorithm>

#include "format/read.h"
#include "format/read_period.h"
#include "format/selector.h"
#include "format/text.h"

namespace hollowmere::format {
namespace {

// Finds an optional field, and notes that the client wrote it.
std::optional<Field> find_written(const Fields& fields, std::string_view key, Written& written, Written::Field bit) {
  std::optional<Field> found = fields.find(key);
  if (found) written.fields |= bit;
  return found;
}

NodeIndex read_node_of_kind(const Field& field, const Plant& plant, NodeKind kind, std::string_view kind_name) {
  const NodeIndex node = read_node(field, plant);
  if (plant.nodes()[node].kind != kind) field.fail(fmt::format("{} is not {}", quote(field.text()), kind_name));
  return node;
}

bool is_edge_node(const Plant& plant, std::string_view id) {
  const std::optional<NodeIndex> node = plant.find_node(id);
  return node && plant.nodes()[*node].kind == NodeKind::edge;
}

std::vector<LabelledTime> read_times_by_label(const Field& field) {
  if (field.object().size() > kMaxLabels)
    field.fail(fmt::format("has {} labels; the limit is {}", field.object().size(), kMaxLabels));
  std::vector<LabelledTime> times;
  for (const auto& [label, value] : field.object()) {
    const Field time(value, field, label);
    if (const char* fault = name_fault(label)) time.fail(fmt::format("the label {} {}", quote(label), fault));
    times.push_back({label, time.integer<std::int32_t>(1, kMaxTimeUs)});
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

Stage read_stage(const Field& field, const Plant& plant, bool admitted, bool attached) {
  const Fields fields(field,
                      {"wcet_us", "out_bytes", "needs", "on", "startup_us", "wcet_us_on", "program", "memory_mb"});
  Stage stage;
  stage.wcet_us = fields.get("wcet_us").integer<std::int32_t>(1, kMaxTimeUs);
  stage.out_bytes = read_bytes(fields.get("out_bytes"), attached);
  if (const auto startup = find_written(fields, "startup_us", stage.written, Written::startup)) {
    stage.startup_us = startup->integer<std::int32_t>(0, kMaxStartupUs);
  }
  if (const auto times = find_written(fields, "wcet_us_on", stage.written, Written::wcet_us_on))
    stage.wcet_us_on = read_times_by_label(*times);
  if (const auto program = fields.find("program")) stage.program = program->name();
  if (attached && stage.program.empty()) field.fail(R"(needs a "program", since its chain is attached)");
  if (const auto memory = find_written(fields, "memory_mb", stage.written, Written::memory))
    stage.memory_mb = memory->integer<std::int32_t>(0, kMaxMemoryMb);
  if (const auto needs = find_written(fields, "needs", stage.written, Written::needs))
    stage.needs = read_labels(*needs);
  if (const auto on = fields.find("on")) {
    for (const Field node : on->items(kMaxNodes)) {
      if (admitted && !is_edge_node(plant, node.text())) continue;
      stage.on.push_back(read_node_of_kind(node, plant, NodeKind::edge, "an edge node"));
    }
    if (stage.on.empty())
      on->fail(admitted ? "names no edge node of the plant"
                        : "is empty, which allows no node; leave it out to allow any");
  }
  return stage;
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

Spec read_spec(const Field& field, const Plant& plant, std::string_view id, bool admitted) {
  const Fields fields(field, {"id", "source", "sink", "deadline_us", "bytes", "stages", "period_us", "release_us",
                              "rate_hz", "trigger_us", "max_miss", "priority", "standby", "protection", "survival_us",
                              "attached", "labels", "readmit"});
  Spec spec;
  spec.id = read_id(field, fields, id);
  spec.source = read_node_of_kind(fields.get("source"), plant, NodeKind::device, "a device");
  spec.sink = read_node_of_kind(fields.get("sink"), plant, NodeKind::device, "a device");
  spec.deadline_us = fields.get("deadline_us").integer<std::int32_t>(1, kMaxTimeUs);
  read_period(fields, plant.timing(), spec);
  if (const auto attached = find_written(fields, "attached", spec.written, Written::attached))
    spec.attached = attached->boolean();
  spec.bytes = read_bytes(fields.get("bytes"), spec.attached);
  if (const auto stages = find_written(fields, "stages", spec.written, Written::stages)) {
    const Items items = stages->items();
    if (items.size() > kMaxStages)
      stages->fail(fmt::format("has {} stages; the limit is {}", items.size(), kMaxStages));
    spec.stages.reserve(items.size());
    for (const Field stage : items) spec.stages.push_back(read_stage(stage, plant, admitted, spec.attached));
  }
  if (const auto max_miss = find_written(fields, "max_miss", spec.written, Written::max_miss)) {
    spec.max_miss = max_miss->number(0, kMaxMiss);
  }
  if (const auto priority = find_written(fields, "priority", spec.written, Written::priority)) {
    spec.priority = priority->integer<std::uint8_t>(0, 9);
  }
  if (const auto standby = find_written(fields, "standby", spec.written, Written::standby)) {
    spec.standby = standby->boolean();
  }
  if (const auto labels = find_written(fields, "labels", spec.written, Written::labels))
    spec.labels = read_chain_labels(*labels);
  if (const auto readmit = find_written(fields, "readmit", spec.written, Written::readmit))
    spec.readmit = readmit->boolean();
  if (const auto protection = find_written(fields, "protection", spec.written, Written::protection))
    spec.protection = static_cast<Protection>(protection->one_of({"none", "edge", "full"}));
  if (const auto survival = fields.find("survival_us")) {
    spec.survival_us = survival->integer<std::int32_t>(0, kMaxTimeUs);
    if (spec.protection == Protection::none)
      survival->fail(R"(needs a protection of "edge" or "full", which says what is to be survived)");
  }
  return spec;
}

Spec read_spec(const boost::json::value& value, const Plant& plant, std::string_view id) {
  return read_spec(Field(value), plant, id);
}

}  // namespace hollowmere::format
