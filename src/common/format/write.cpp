#include "format/write.h"

#include <array>
#include <ranges>

#include "analysis/rate_advice.h"
#include "model/graph.h"
#include "model/pattern.h"

namespace hollowmere::format {
namespace {

// `key` is the literal text before the value, such as `,"id":`.
void put(std::string& out, std::string_view key, std::string_view text) {
  out += key;
  write_string(out, text);
}

template <class Number>
  requires std::is_arithmetic_v<Number>
void put(std::string& out, std::string_view key, Number number) {
  out += key;
  if constexpr (std::is_same_v<Number, bool>) {
    out += number ? "true" : "false";
  } else {
    write_number(out, number);
  }
}

void put(std::string& out, std::string_view key, const std::vector<std::string>& texts) {
  out += key;
  write_list(out, texts, [&](const std::string& text) { write_string(out, text); });
}

template <class Index, class Part>
void put_ids(std::string& out, std::string_view key, const std::vector<Index>& indices,
             const std::vector<Part>& parts) {
  if (indices.empty()) return;
  out += key;
  write_list(out, indices, [&](std::uint32_t index) { write_string(out, parts[index].id); });
}

template <class Part>
std::vector<const Part*> present(const std::vector<Part>& parts) {
  std::vector<const Part*> kept;
  for (const Part& part : parts) {
    if (!part.removed) kept.push_back(&part);
  }
  return kept;
}

void put_jitter(std::string& out, JitterIndex jitter, const Layout& layout) {
  if (jitter != kNoJitter) put(out, R"(,"jitter":)", layout.profiles[jitter].name);
}

void write_node(std::string& out, const Node& node, const Layout& layout) {
  static constexpr std::array<std::string_view, 3> kKinds{"device", "edge", "switch"};
  put(out, R"({"id":)", node.id);
  put(out, R"(,"kind":)", kKinds.at(static_cast<std::size_t>(node.kind)));
  if (!node.zone.empty()) put(out, R"(,"zone":)", node.zone);
  if (node.kind == NodeKind::edge) put(out, R"(,"lanes":)", node.lanes);
  if (node.memory_mb) put(out, R"(,"memory_mb":)", *node.memory_mb);
  if (!node.labels.empty()) put(out, R"(,"labels":)", node.labels);
  put_jitter(out, node.jitter, layout);
  if (!node.description.empty()) put(out, R"(,"description":)", node.description);
  out += '}';
}

void write_link(std::string& out, const Link& link, const Layout& layout) {
  put(out, R"({"id":)", link.id);
  put(out, R"(,"a":)", layout.nodes[link.a].id);
  put(out, R"(,"b":)", layout.nodes[link.b].id);
  put(out, R"(,"mbps":)", link.mbps);
  if (link.delay_us != 0) put(out, R"(,"delay_us":)", link.delay_us);
  put_jitter(out, link.jitter, layout);
  if (link.reservable != 1) put(out, R"(,"reservable":)", link.reservable);
  if (!link.description.empty()) put(out, R"(,"description":)", link.description);
  out += '}';
}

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
  Sinks sinks{{spec.sink, spec.sink_from, spec.sink_deadline_us}};
  sinks.insert(sinks.end(), spec.other_sinks.begin(), spec.other_sinks.end());
  write_list(out += R"(,"sinks":)", sinks, [&](const Sink& sink) {
    put(out, R"({"node":)", plant.nodes()[sink.node].id);
    if (sink.from != Message::none) put(out, R"(,"from":)", name_in_spec(sink.from, spec, plant));
    if (sink.deadline_us != 0) put(out, R"(,"deadline_us":)", sink.deadline_us);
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
  put_ids(out, R"(,"on":)", stage.on, plant.nodes());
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
  out += '}';
}

// Opens an object, and names the resource in it as a hop does.
void open_resource(std::string& out, ResourceIndex resource, const Plant& plant) {
  if (is_link_resource(resource)) {
    put(out, R"({"link":)", plant.links()[index_of_resource(resource)].id);
    put(out, R"(,"from":)", plant.nodes()[plant.from(resource)].id);
  } else {
    put(out, R"({"node":)", plant.nodes()[index_of_resource(resource)].id);
  }
}

void write_hop(std::string& out, const Grant& grant, const Hop& hop, const Plant& plant) {
  open_resource(out, hop.resource, plant);
  if (!grant.wiring.empty()) {
    const Wire& wire = grant.wiring[&hop - grant.hops.data()];
    write_list(out += R"(,"after":)", wire.after, [&](HopIndex before) { write_number(out, before); });
    if (!is_link_resource(hop.resource)) put(out, R"(,"stage":)", stage_of(wire.message));
  }
  out += R"(,"runs":)";
  write_list(out, hop.runs, [&](const Run& run) {
    put(out, "[", run.first);
    put(out, ",", run.count);
    put(out, ",", run.amount);
    out += ']';
  });
  if (hop.seats > 0) put(out, R"(,"seats":)", +hop.seats);
  out += '}';
}

void open_grant(std::string& out, const Grant& grant, const Plant& plant) {
  put(out, R"({"release_us":)", grant.release_us);
  if (grant.cuts_frames) out += R"(,"cuts_frames":true)";
  put_ids(out, R"(,"without":)", grant.without, plant.nodes());
  out += R"(,"hops":)";
  write_list(out, grant.hops, [&](const Hop& hop) { write_hop(out, grant, hop, plant); });
}

void put_parts(std::string& out, std::string_view key, const std::vector<PartIndex>& parts, const Plant& plant) {
  write_parts(out += key, parts, plant);
}

// Grants stand in the order of their health, so the second may be a dead one that only awaits its verdict.
bool is_standby(const Chain& chain, const Holding& second) {
  const Holding& first = chain.grants.front();
  return chain.spec->standby && (!chain.standby_missing || second.twin == first.id || first.twin == second.id);
}

bool has_other_spec(const Chain& chain, const Holding& holding) {
  return holding.generation != chain.generation || (holding.phase == Phase::draining && *holding.spec != *chain.spec);
}

// All that follows the hops.
void close_grant(std::string& out, const Chain& chain, const Holding& holding, bool standby, const Plant& plant) {
  put(out, R"(,"id":)", holding.id);
  put(out, R"(,"phase":)", name_of(holding.phase));
  if (holding.grant->is_fallback()) {
    put_parts(out, R"(,"covers":)", holding.grant->covers, plant);
    put(out, R"(,"grant":)", holding.twin);
    put(out, R"(,"kept_at":)", holding.grant->kept_at);
  }
  if (chain.is_upcoming(holding)) out += R"(,"upcoming":true)";
  if (has_other_spec(chain, holding)) {
    out += R"(,"spec":)";
    write_spec(out, *holding.spec, plant);
  }
  out += standby ? R"(,"standby":true})" : "}";
}

// Either its fallbacks, or its other grants. One with a rate is listed once for each instance.
void write_holdings(std::string& out, const Chain& chain, const Plant& plant, bool fallbacks) {
  int serving = 0;
  const auto is_wanted = [&](const Holding& holding) { return holding.grant->is_fallback() == fallbacks; };
  write_list(out, chain.grants | std::views::filter(is_wanted), [&](const Holding& holding) {
    const bool serves = !fallbacks && holding.phase != Phase::draining && !has_other_spec(chain, holding);
    const bool standby = serves && ++serving == 2 && is_standby(chain, holding);
    if (!holding.grant->rate) {
      open_grant(out, *holding.grant, plant);
      return close_grant(out, chain, holding, standby, plant);
    }
    int index = 0;
    for (const Grant& instance : instances_of(*holding.grant)) {
      if (index > 0) out += ',';
      open_grant(out, instance, plant);
      put(out, R"(,"instance":)", index++);
      close_grant(out, chain, holding, standby, plant);
    }
  });
}

void put_rate(std::string& out, const Spec& spec, const Plant& plant) {
  put(out, R"(,"booked_hz":)", spec.rate.booked_hertz());
  put(out, R"(,"wait_us":)", spec.rate.wait_us(spec.deadline_us));
  if (const std::string waste = analysis::waste_of_rate(plant.timing(), spec); !waste.empty())
    put(out, R"(,"advice":)", waste);
}

// All but the reason, which the caller has written.
void put_details(std::string& out, const Refusal& refusal, const Plant& plant) {
  put(out, R"(,"message":)", refusal.message);
  if (const auto& shortage = refusal.shortage) {
    out += R"(,"resource":)";
    open_resource(out, shortage->resource, plant);
    put(out, R"(},"needed":)", shortage->needed);
    put(out, R"(,"available":)", shortage->available);
    put(out, R"(,"unit":)", is_link_resource(shortage->resource) ? "bytes" : "slots");
  }
  if (refusal.best_deadline_us) put(out, R"(,"best_deadline_us":)", *refusal.best_deadline_us);
  if (refusal.best_survival_us) put(out, R"(,"best_survival_us":)", *refusal.best_survival_us);
  if (refusal.part) put(out, is_link_part(*refusal.part) ? R"(,"link":)" : R"(,"node":)", plant.part_id(*refusal.part));
  if (!refusal.field.empty()) put(out, R"(,"field":)", refusal.field);
  if (!refusal.chains.empty()) put(out, R"(,"chains":)", refusal.chains);
  if (refusal.make_room_helps) out += R"(,"make_room_helps":true)";
  if (refusal.interrupt_helps) out += R"(,"interrupt_helps":true)";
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

void write_parts(std::string& out, const std::vector<PartIndex>& parts, const Plant& plant) {
  for (const bool links : {false, true}) {
    out += links ? R"(,"links":)" : R"({"nodes":)";
    write_list(out, parts | std::views::filter([&](PartIndex part) { return is_link_part(part) == links; }),
               [&](PartIndex part) { write_string(out, plant.part_id(part)); });
  }
  out += '}';
}

void write_profile(std::string& out, const Jitter& profile) {
  write_string(out, profile.name);
  if (profile.table.empty()) {
    put(out, R"(:{"exponential_p99_us":)", profile.exponential_p99_us);
  } else {
    out += R"(:{"table":)";
    write_list(out, profile.table, [&](const Jitter::Point& point) {
      put(out, "[", point.us);
      put(out, ",", point.tail);
      out += ']';
    });
  }
  out += '}';
}

void write_layout(std::string& out, const Layout& layout) {
  const Timing& timing = layout.timing;
  out += '{';
  if (!layout.name.empty()) {
    put(out, R"("name":)", layout.name);
    out += ',';
  }
  put(out, R"("cycle_us":)", timing.cycle_us);
  put(out, R"(,"slot_us":)", timing.slot_us);
  put(out, R"(,"hyperperiod_us":)", timing.hyperperiod_us);
  put(out, R"(,"clock_error_us":)", timing.clock_error_us);
  put(out, R"(,"jitter_independent":)", timing.jitter_independent);
  if (!layout.description.empty()) put(out, R"(,"description":)", layout.description);
  out += R"(,"jitter":{)";
  for (const Jitter& profile : layout.profiles) {
    if (&profile != layout.profiles.data()) out += ',';
    write_profile(out, profile);
  }
  out += R"(},"nodes":)";
  write_list(out, present(layout.nodes), [&](const Node* node) { write_node(out, *node, layout); });
  out += R"(,"links":)";
  write_list(out, present(layout.links), [&](const Link* link) { write_link(out, *link, layout); });
  out += '}';
}

void write_spec(std::string& out, const Spec& spec, const Plant& plant) {
  const Written& written = spec.written;
  put(out, R"({"id":)", spec.id);
  const bool lists_sources = !spec.other_sources.empty() || written.has(Written::sources);
  const bool lists_sinks = !spec.other_sinks.empty() || spec.sink_from != Message::none || spec.sink_deadline_us != 0 ||
                           written.has(Written::sinks);
  lists_sources ? put_sources(out, spec, plant) : put(out, R"(,"source":)", plant.nodes()[spec.source].id);
  lists_sinks ? put_sinks(out, spec, plant) : put(out, R"(,"sink":)", plant.nodes()[spec.sink].id);
  put(out, R"(,"deadline_us":)", spec.deadline_us);
  if (!lists_sources) put(out, R"(,"bytes":)", spec.bytes);
  if (!spec.stages.empty() || written.has(Written::stages)) {
    out += R"(,"stages":)";
    write_list(out, spec.stages, [&](const Stage& stage) { write_stage(out, stage, spec, plant); });
  }
  if (spec.rate) {
    put(out, R"(,"rate_hz":)", spec.rate.hertz());
    put(out, R"(,"period_us":)", spec.rate.pattern_us());
  } else if (spec.period_us != plant.timing().cycle_us || written.has(Written::period)) {
    put(out, R"(,"period_us":)", spec.period_us);
  }
  if (spec.release_us) put(out, spec.rate ? R"(,"trigger_us":)" : R"(,"release_us":)", *spec.release_us);
  if (spec.max_miss != kMaxMiss || written.has(Written::max_miss)) put(out, R"(,"max_miss":)", spec.max_miss);
  if (spec.priority != Spec().priority || written.has(Written::priority)) put(out, R"(,"priority":)", +spec.priority);
  if (spec.standby || written.has(Written::standby)) put(out, R"(,"standby":)", spec.standby);
  if (spec.protection != Protection::none || written.has(Written::protection)) {
    static constexpr std::array<std::string_view, 3> kLevels{"none", "edge", "full"};
    put(out, R"(,"protection":)", kLevels.at(static_cast<std::size_t>(spec.protection)));
  }
  if (spec.survival_us) put(out, R"(,"survival_us":)", *spec.survival_us);
  if (spec.readmit || written.has(Written::readmit)) put(out, R"(,"readmit":)", spec.readmit);
  if (!spec.labels.empty() || written.has(Written::labels)) {
    out += R"(,"labels":{)";
    for (const ChainLabel& label : spec.labels) {
      put(out, &label == spec.labels.data() ? "" : ",", label.key);
      put(out, ":", label.value);
    }
    out += '}';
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

std::string_view author_of(const Stamp& stamp) { return stamp.author ? (*stamp.author)->name : kClusterAuthor; }

void write_stamp(std::string& out, const Stamp& stamp) {
  write_time(out += R"({"at":)", stamp.wall_us);
  put(out, R"(,"by":)", author_of(stamp));
  if (stamp.author && !(*stamp.author)->message.empty()) put(out, R"(,"message":)", (*stamp.author)->message);
  out += '}';
}

void write_next(std::string& out, const Chain& chain, const Plant& plant) {
  const Timed& next = chain.next();
  put(out, R"({"change":)", std::string_view(chain.is_waiting() ? "add" : next.spec ? "move" : "retire"));
  write_time(out += R"(,"at":)", next.at.wall_us);
  put(out, R"(,"at_us":)", next.at.plant_us);
  put(out, R"(,"ready":)", is_ready_to_switch(chain));
  if (const auto& part = chain.hindrance) {
    put(out, is_link_part(*part) ? R"(,"hindrance":{"link":)" : R"(,"hindrance":{"node":)", plant.part_id(*part));
    out += '}';
  }
  if (next.spec) write_spec(out += R"(,"spec":)", **next.spec, plant);
  out += '}';
}

void write_status(std::string& out, const Chain& chain, const Plant& plant) {
  put(out, R"({"id":)", chain.id());
  put(out, R"(,"state":)", name_of(chain.state));
  put(out, R"(,"revision":)", chain.revision);
  if (chain.changed.wall_us != 0) write_stamp(out += R"(,"changed":)", chain.changed);
  if (chain.applied.wall_us != 0) write_stamp(out += R"(,"applied":)", chain.applied);
  out += R"(,"spec":)";
  write_spec(out, *chain.spec, plant);
  out += R"(,"grants":)";
  write_holdings(out, chain, plant, false);
  const bool is_protected = chain.spec->protection != Protection::none;
  if (is_protected || std::ranges::any_of(chain.grants, &Grant::is_fallback, &Holding::grant)) {
    out += R"(,"fallbacks":)";
    write_holdings(out, chain, plant, true);
  }
  if (is_protected && (chain.state == State::admitted || chain.state == State::running)) {
    put_parts(out, R"(,"exposed":)", chain.exposed, plant);
    put(out, R"(,"gap_us":)", chain.gap_us);
  }
  if (chain.spec->rate && !chain.over()) put_rate(out, *chain.spec, plant);
  if (chain.timed) write_next(out += R"(,"next":)", chain, plant);
  if (chain.protection_missing) out += R"(,"protection_missing":true)";
  if (chain.trouble) {
    put(out, R"(,"reason":)", name_of((*chain.trouble)->reason));
    put_details(out, **chain.trouble, plant);
  }
  if (chain.failed_change) {
    const Refusal& why = *(*chain.failed_change)->why;
    put(out, R"(,"failed_change":{"reason":)", name_of(why.reason));
    put(out, R"(,"message":)", why.message);
    out += '}';
  }
  put_ids(out, R"(,"without":)", chain.without, plant.nodes());
  if (chain.standby_missing) out += R"(,"standby_missing":true)";
  if (chain.degraded) put(out, R"(,"degraded":)", plant.links()[*chain.degraded].id);
  if (chain.unheard) out += R"(,"unheard":true)";
  if (chain.source_missing) out += R"(,"source_missing":true)";
  if (chain.sink_missing) out += R"(,"sink_missing":true)";
  out += '}';
}

void write_ledger(std::string& out, Revision revision, std::span<const ChainPtr> chains, const Plant& plant) {
  out.reserve(out.size() + 1'024 * chains.size());  // a typical status; growing would copy megabytes again and again
  put(out, R"({"revision":)", revision);
  out += R"(,"chains":)";
  write_list(out, chains, [&](const ChainPtr& chain) { write_status(out, *chain, plant); });
  out += '}';
}

void write_refusal(std::string& out, const Refusal& refusal, const Plant& plant, std::optional<Revision> revision) {
  put(out, R"({"reason":)", name_of(refusal.reason));
  put_details(out, refusal, plant);
  if (revision) put(out, R"(,"revision":)", *revision);
  out += '}';
}

void write_deliveries(std::string& out, std::span<const Delivery> chains) {
  write_list(out, chains, [&](const Delivery& chain) {
    put(out, R"({"id":)", chain.id);
    put(out, R"(,"cycles":)", chain.cycles());
    put(out, R"(,"on_time":)", chain.on_time);
    put(out, R"(,"longest_gap_cycles":)", chain.longest_gap_cycles);
    const char* before = R"(,"missed":{")";
    for (const MissCause& cause : kMissCauses) {
      if (!cause.is_shown(chain)) continue;
      out.append(std::exchange(before, R"(,")")).append(cause.name);
      put(out, R"(":)", chain.*cause.count);
    }
    out += '}';
    if (!chain.sinks.value.empty()) write_deliveries(out += R"(,"sinks":)", chain.sinks.value);
    out += '}';
  });
}

}  // namespace hollowmere::format
