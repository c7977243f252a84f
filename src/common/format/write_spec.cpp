// Specs, and the events of a scenario.

#include <array>
#include <charconv>

#include "analysis/pool.h"
#include "format/put.h"
#include "format/write.h"
#include "model/graph.h"
#include "model/state_copy.h"

namespace hollowmere::format {
namespace {

std::string_view name_in_spec(Message message, const Spec& spec, const Plant& plant) {
  return is_from_source(message) ? plant.nodes()[source_of(message)].id : spec.stages[stage_of(message)].name;
}

void put_sources(std::string& out, const Spec& spec, const Plant& plant) {
  write_list(out += R"(,"sources":)", sources_of(spec), [&](const Source& source) {
    put(out, R"({"node":)", plant.nodes()[source.node].id);
    put(out, R"(,"bytes":)", source.bytes);
    out += '}';
  });
}

// As they were stated, without their defaults.
void put_sinks(std::string& out, const Spec& spec, const Plant& plant) {
  Sinks sinks{{spec.sink, spec.sink_from, spec.sink_deadline_us, spec.sink_deliver_at_us}};
  sinks.insert(sinks.end(), spec.other_sinks.begin(), spec.other_sinks.end());
  write_list(out += R"(,"sinks":)", sinks, [&](const Sink& sink) {
    put(out, R"({"node":)", plant.nodes()[sink.node].id);
    if (sink.from != Message::none) put(out, R"(,"from":)", name_in_spec(sink.from, spec, plant));
    if (sink.deadline_us != 0) put(out, R"(,"deadline_us":)", sink.deadline_us);
    if (sink.deliver_at_us != 0) put(out, R"(,"deliver_at_us":)", sink.deliver_at_us);
    out += '}';
  });
}

void put_times(std::string& out, std::string_view key, std::int32_t us, const std::vector<std::int32_t>& batch_us) {
  if (batch_us.empty()) return put(out, key, us);
  write_list(out += key, batch_us, [&](std::int32_t each) { write_number(out, each); });
}

void write_stage(std::string& out, const Stage& stage, const Spec& spec, const Plant& plant) {
  put_times(out, R"({"wcet_us":)", stage.wcet_us, stage.batch_us);
  put(out, R"(,"out_bytes":)", stage.out_bytes);
  if (!stage.needs.empty() || stage.written.has(Written::needs)) put(out, R"(,"needs":)", stage.needs);
  if (!sink_avoided_by(plant, stage)) put_ids(out, R"(,"on":)", stage.on, plant.nodes());
  if (stage.startup_us != 0 || stage.written.has(Written::startup)) put(out, R"(,"startup_us":)", stage.startup_us);
  if (!stage.wcet_us_on.empty() || stage.written.has(Written::wcet_us_on)) {
    out += R"(,"wcet_us_on":{)";
    for (const LabelledTime& time : stage.wcet_us_on) {
      put(out, &time == stage.wcet_us_on.data() ? "" : ",", time.label);
      put_times(out, ":", time.us, time.batch_us);
    }
    out += '}';
  }
  if (!stage.program.empty()) put(out, R"(,"program":)", stage.program);
  if (stage.memory_mb != 0 || stage.written.has(Written::memory)) put(out, R"(,"memory_mb":)", stage.memory_mb);
  if (!stage.name.empty()) put(out, R"(,"name":)", stage.name);
  if (!stage.from.empty())
    write_list(out += R"(,"from":)", stage.from,
               [&](Message input) { write_string(out, name_in_spec(input, spec, plant)); });
  if (stage.min_inputs > 0) put(out, R"(,"min_inputs":)", +stage.min_inputs);
  if (stage.state_bytes > 0) put(out, R"(,"state_bytes":)", stage.state_bytes);
  out += '}';
}

void put_controllers(std::string& out, const std::vector<std::string>& controllers) {
  if (controllers.empty()) return;
  out += R"(,"controllers":)";
  write_list(out, controllers, [&](const std::string& name) {
    int index = 0;
    if (std::from_chars(name.data(), name.data() + name.size(), index).ec == std::errc()) {
      write_number(out, index);
    } else {
      write_string(out, name);
    }
  });
}

}  // namespace

void write_spec(std::string& out, const Spec& spec, const Plant& plant) {
  const Written& written = spec.written;
  put(out, R"({"id":)", spec.id);
  const bool lists_sources = !spec.other_sources.empty() || written.has(Written::sources);
  const bool lists_sinks = !spec.other_sinks.empty() || spec.sink_from != Message::none || spec.sink_deadline_us != 0 ||
                           spec.sink_deliver_at_us != 0 || written.has(Written::sinks);
  lists_sources ? put_sources(out, spec, plant) : put(out, R"(,"source":)", plant.nodes()[spec.source].id);
  lists_sinks ? put_sinks(out, spec, plant) : put(out, R"(,"sink":)", plant.nodes()[spec.sink].id);
  put(out, R"(,"deadline_us":)", spec.deadline_us);
  if (spec.deliver_at_us != 0) put(out, R"(,"deliver_at_us":)", spec.deliver_at_us);
  if (!lists_sources) put(out, R"(,"bytes":)", spec.bytes);
  if (!spec.stages.empty() || written.has(Written::stages)) {
    out += R"(,"stages":)";
    write_list(out, spec.stages, [&](const Stage& stage) { write_stage(out, stage, spec, plant); });
  }
  if (spec.rate) {
    put(out, R"(,"rate_hz":)", spec.rate.hertz());
    put(out, R"(,"period_us":)", spec.rate.pattern_us());
  } else if (spec.trigger) {
    if (spec.pool) {
      put(out, R"(,"pool":{"cameras":)", spec.pool.cameras);
      put(out, R"(,"min_gap_us":)", spec.pool.min_gap_us);
      put(out, R"(,"seats":)", +spec.pool.seats);
      put(out, R"(,"seat":)", +spec.pool.seat);
      out += '}';
    }
    if (!spec.pool || written.has(Written::period)) {
      put(out, R"(,"trigger":{"min_gap_us":)", spec.trigger.min_gap_us);
      put(out, R"(,"burst":)", spec.trigger.burst);
      out += '}';
    }
    // A client leaves the choice to admission, which writes it into the spec.
    if (written.has(Written::period)) put(out, R"(,"period_us":)", spec.period_us);
  } else if (spec.period_us != plant.timing().cycle_us || written.has(Written::period)) {
    put(out, R"(,"period_us":)", spec.period_us);
  }
  if (spec.release_us) put(out, spec.rate ? R"(,"trigger_us":)" : R"(,"release_us":)", *spec.release_us);
  if (const double max_miss = analysis::whole_max_miss(spec); max_miss != kMaxMiss || written.has(Written::max_miss))
    put(out, R"(,"max_miss":)", max_miss);
  if (spec.priority != Spec().priority || written.has(Written::priority)) put(out, R"(,"priority":)", +spec.priority);
  if (spec.standby || written.has(Written::standby)) put(out, R"(,"standby":)", spec.standby);
  if (spec.protection != Protection::none || written.has(Written::protection)) {
    static constexpr std::array<std::string_view, 4> kLevels{"none", "edge", "full", "zone"};
    put(out, R"(,"protection":)", kLevels.at(static_cast<std::size_t>(spec.protection)));
  }
  if (spec.survival_us) put(out, R"(,"survival_us":)", *spec.survival_us);
  if (spec.readmit != spec.attached || written.has(Written::readmit)) put(out, R"(,"readmit":)", spec.readmit);
  if (!spec.labels.empty() || written.has(Written::labels)) {
    out += R"(,"labels":{)";
    for (const ChainLabel& label : spec.labels) {
      put(out, &label == spec.labels.data() ? "" : ",", label.key);
      put(out, ":", label.value);
    }
    out += '}';
  }
  if (!spec.params.empty()) out.append(R"(,"params":)").append(spec.params);
  for (const Recipe& recipe : spec.recipes) {
    put(out, &recipe == spec.recipes.data() ? R"(,"recipes":{)" : ",", recipe.name);
    out.append(":").append(recipe.params).append(&recipe == &spec.recipes.back() ? "}" : "");
  }
  if (spec.attached || written.has(Written::attached)) put(out, R"(,"attached":)", spec.attached);
  out += '}';
}

void write_event(std::string& out, const Event& event, const Plant& plant) {
  static constexpr std::array<std::string_view, 6> kOps{"put", "retire", "fail", "restore", "cut", "skew"};
  put(out, R"({"at_ms":)", event.at_ms);
  put(out, R"(,"op":)", kOps.at(static_cast<std::size_t>(event.op)));
  if (event.op == Event::Op::put) {
    out += R"(,"chain":)";
    write_spec(out, *event.chain, plant);
  }
  if (event.op == Event::Op::retire) put(out, R"(,"id":)", event.id);
  if (event.op == Event::Op::fail) put(out, R"(,"how":)", event.kill ? "kill" : "pause");
  put_ids(out, R"(,"nodes":)", event.nodes, plant.nodes());
  put_ids(out, R"(,"links":)", event.links, plant.links());
  put_controllers(out, event.controllers);
  if (event.op == Event::Op::skew) put(out, R"(,"offset_us":)", event.offset_us);
  out += '}';
}

}  // namespace hollowmere::format
