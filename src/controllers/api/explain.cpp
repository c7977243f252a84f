// GET /v1/chains/{id}/explain.

#include <algorithm>
#include <set>

#include "analysis/declared_jitter.h"
#include "analysis/pool.h"
#include "analysis/proof.h"
#include "analysis/rate_advice.h"
#include "api/ages.h"
#include "api/attention.h"
#include "api/cluster.h"
#include "api/counts.h"
#include "api/explain.h"
#include "api/parts.h"
#include "api/routes.h"
#include "api/saved_late.h"
#include "api/sharers.h"
#include "api/timings.h"
#include "api/writes.h"
#include "format/write.h"
#include "format/write_host_loss.h"
#include "ledger/grants/roster.h"
#include "model/carry.h"
#include "model/graph.h"
#include "model/passive.h"
#include "model/protection.h"
#include "model/segment.h"
#include "model/state.h"
#include "model/walk.h"
#include "model/ways.h"
#include "model/zones.h"

namespace hollowmere::api {
namespace {

// A GigE Vision camera is told the pause after each packet, and other senders the time from one packet to the next.
void add_segment(Object& out, const Plant& plant, const Segment& segment) {
  const auto link_of = [&](const Hop& hop) -> const Link& { return plant.links()[index_of_resource(hop.resource)]; };
  const std::int64_t frame_bytes = segment.hops.front().frame_bytes;
  const std::int64_t interval_ns = ceil_div(1'000 * frame_bytes * plant.timing().slot_us, segment.run().amount);
  out.add("from", plant.nodes()[segment.sender(plant)].id)
      .add("to", plant.nodes()[segment.receiver(plant)].id)
      .add("mbps", 8.0 * segment.run().amount / plant.timing().slot_us)
      .add("packet_interval_ns", interval_ns);
  if (const std::optional<Way> way = way_of(plant, segment)) out.add("tree", +way->tree);
  if (plant.is_hosted(segment.sender(plant))) {
    const double sending_ns = 8'000 * static_cast<double>(frame_bytes) / link_of(segment.hops.front()).mbps;
    out.add("packet_bytes", plant.layout().packets.mtu)
        .add("packet_delay_ns", interval_ns - static_cast<std::int64_t>(sending_ns));
  }
  out.add("queue_us", segment.allowance_us()).add("class", name_of(segment.queue_class()));
  out.objects("queues", segment.hops, [&](Object& entry, const Hop& hop) {
    add_resource(entry, plant, hop.resource);
    if (segment.lists_its_queues()) entry.add("queue_us", +hop.queue_us);
  });
}

void add_hop(Object& out, const Plant& plant, const Grant& grant, const analysis::Breakdown::Share& step) {
  const Hop& hop = grant.hops[step.hop];
  hop.is_paced() ? add_segment(out, plant, segment_at(grant.hops, step.hop)) : add_resource(out, plant, hop.resource);
  out.add("wait_us", step.wait_us)
      .add("service_us", step.service_us)
      .add("delay_us", step.delay_us)
      .add("jitter_us", step.jitter_us)
      .add("chances", step.chances);
  std::string& text = out.key("runs");
  format::write_list(text, hop.runs, [&](const Run& run) {
    format::write_list(text, std::array{run.first, run.count, run.amount},
                       [&](std::int32_t number) { format::write_number(text, number); });
  });
}

using Timings = std::vector<Comparison>;

// What a chain is told against.
struct Surroundings {
  const ledger::Tables& tables;
  const Plant& plant;
  Timings timings;
  Sharers sharers;
};

void add_timing(Object& out, std::string_view key, const Timings& timings, const protocol::Timed& subject) {
  const Comparison* found = find_comparison(timings, subject);
  if (found == nullptr || found->measured->recent.bins.empty()) return;
  Object timing(out.key(key));
  add_comparison(timing, *found);
}

// What has been measured on a hop, and what a job runs with whom.
void add_work(Object& out, const Surroundings& around, const Holding& holding, const WalkedHop& hop) {
  add_timing(out, "jitter", around.timings, {hop.resource});
  if (!hop.is_job()) return;
  const std::string& program = holding.spec->stages[hop.stage()].program;
  if (!program.empty()) out.add("program", program);
  add_timing(out, "run_time", around.timings,
             {hop.resource, holding.spec->id, static_cast<std::uint8_t>(hop.stage()), program});
  around.sharers.add_batch(out, *holding.grant, hop.index);
}

// Where a sink's deadline goes on its slowest path.
void add_path(Object& out, const Surroundings& around, const Holding& holding, const analysis::Breakdown& breakdown) {
  const Spec& spec = *holding.spec;
  const Walk hops = walk(spec, *holding.grant);
  out.add("deadline_us", breakdown.sink.deadline_us)
      .add("miss_bound", breakdown.miss_bound)
      .add("wait_us", breakdown.source_wait_us)
      .add("source_jitter_us", breakdown.source_jitter_us)
      .add("slack_us", breakdown.slack_us);
  out.objects("hops", breakdown.steps, [&](Object& entry, const analysis::Breakdown::Share& share) {
    const WalkedHop& hop = hops[share.hop];
    add_hop(entry, around.plant, *holding.grant, share);
    add_work(entry, around, holding, hop);
    if (has_graph_form(spec)) entry.add("hop", hop.index);
    if (!hop.is_job()) return;
    const Stage& stage = spec.stages[hop.stage()];
    entry.add("stage", hop.stage());
    if (!stage.name.empty()) entry.add("name", stage.name);
  });
}

void add_nodes(Object& out, std::string_view key, const Plant& plant, const std::vector<NodeIndex>& nodes) {
  if (nodes.empty()) return;
  std::string& text = out.key(key);
  format::write_list(text, nodes, [&](NodeIndex node) { format::write_string(text, plant.nodes()[node].id); });
}

// Every hop, with what it follows.
void add_graph(Object& out, const Surroundings& around, const Holding& holding) {
  const Plant& plant = around.plant;
  const Spec& spec = *holding.spec;
  out.objects("graph", walk(spec, *holding.grant), [&](Object& entry, const WalkedHop& hop) {
    add_resource(entry, plant, hop.resource);
    add_work(entry, around, holding, hop);
    std::string& text = entry.key("after");
    format::write_list(text, hop.after(), [&](HopIndex before) { format::write_number(text, before); });
    if (is_from_source(hop.message)) {
      entry.add("source", plant.nodes()[source_of(hop.message)].id);
      if (is_state_return(spec, hop.message)) entry.add("state_after_us", delay_of(spec, hop.message));
      return;
    }
    const Stage& stage = spec.stages[stage_of(hop.message)];
    entry.add("stage", stage_of(hop.message));
    if (!stage.name.empty()) entry.add("name", stage.name);
    if (hop.is_job() && stage.min_inputs > 0) entry.add("min_inputs", +stage.min_inputs);
  });
}

void add_hosts(Object& out, const Plant& plant, const Grant& grant) {
  std::set<std::pair<NodeIndex, NodeIndex>> hosts;
  for (const Segment& segment : segments_of(grant.hops)) {
    const NodeIndex from = segment.sender(plant);
    const NodeIndex to = segment.receiver(plant);
    if (plant.is_hosted(from)) hosts.emplace(from, to);
    if (plant.is_hosted(to)) hosts.emplace(to, from);
  }
  if (hosts.empty()) return;
  out.objects("hosts", hosts, [&](Object& entry, const auto& pair) {
    entry.add("device", plant.nodes()[pair.first].id).add("host", plant.nodes()[pair.second].id);
  });
}

// A graph shows the first sink that it serves as its own.
void add_grant(Object& out, const Surroundings& around, const Chain& chain, const Holding& holding) {
  const Plant& plant = around.plant;
  const Grant& grant = *holding.grant;
  const std::vector<analysis::Breakdown> sinks = analysis::explain(plant, *holding.spec, grant);
  out.add("phase", name_of(holding.phase)).add("release_us", grant.release_us);
  if (ledger::rank(around.tables, chain, holding).own_grade >= ledger::Grade::suspect) out.add("cut_off", true);
  if (holding.spec->attached && !analysis::has_declared_jitter(plant, *holding.spec, grant))
    out.add("unmeasured", true);
  add_hosts(out, plant, grant);
  if (!sinks.empty()) add_path(out, around, holding, sinks.front());
  if (!has_graph_form(*holding.spec)) return;
  add_nodes(out, "without", plant, grant.without);
  add_graph(out, around, holding);
  out.objects("sinks", sinks, [&](Object& entry, const analysis::Breakdown& breakdown) {
    entry.add("sink", plant.nodes()[breakdown.sink.node].id).add("source", plant.nodes()[breakdown.source].id);
    add_path(entry, around, holding, breakdown);
  });
}

void add_fallback(Object& out, const Surroundings& around, const Chain& chain, const Holding& holding) {
  const Plant& plant = around.plant;
  const Grant& fallback = *holding.grant;
  add_grant(out, around, chain, holding);
  format::write_parts(out.key("covers"), covered_now(plant, fallback), plant);
  out.add("kept_on", plant.nodes()[plant.from(fallback.hops.at(fallback.kept_at).resource)].id);
  const auto twin = std::ranges::find(chain.grants, holding.twin, &Holding::id);
  if (twin == chain.grants.end()) return;
  const Holding* carrier = ledger::rank(around.tables, chain, *twin).fallback;
  out.add("in_use", carrier != nullptr && carrier->id == holding.id);
  const auto gap_for = [&](PartIndex part) { return switch_over(plant, *twin->grant, fallback, part); };
  const SwitchOver gap =
      gap_for(std::ranges::max(fallback.covers, {}, [&](PartIndex part) { return gap_for(part).gap_us; }));
  Object(out.key("gap"))
      .add("on_the_way_us", gap.on_the_way_us)
      .add("detection_us", gap.detection_us)
      .add("kept_us", gap.kept_us)
      .add("gap_us", gap.gap_us);
}

void add_counts(Object& out, const Delivery& seen) {
  const auto missed_cycles = static_cast<double>(seen.cycles() - seen.on_time);
  out.add("cycles", seen.cycles())
      .add("on_time", seen.on_time)
      .add("longest_gap_cycles", seen.longest_gap_cycles)
      .add("miss_rate", missed_cycles / std::max(1.0, static_cast<double>(seen.cycles())));
  if (seen.unobserved > 0) out.add("unobserved", seen.unobserved);
  if (const std::uint64_t parts = seen.parts_on_time + seen.parts_missed; parts > 0)
    out.add("parts", parts).add("parts_on_time", seen.parts_on_time);
  Object missed(out.key("missed"));
  for (const MissCause& cause : kMissCauses) {
    if (cause.is_shown(seen)) missed.add(cause.name, seen.*cause.count);
  }
}

void add_measured(Object& out, const std::vector<Delivery>& deliveries, const Spec& spec, const Plant& plant) {
  const auto seen = std::ranges::lower_bound(deliveries, spec.id, {}, &Delivery::id);
  if (seen == deliveries.end() || seen->id != spec.id || (seen->cycles() == 0 && seen->sinks.value.empty())) {
    out.add("measured", std::nullopt);
    return;
  }
  Object measured(out.key("measured"));
  add_counts(measured, *seen);
  const Sinks sinks = sinks_of(spec);
  if (sinks.size() == 1) return;
  measured.objects("sinks", sinks, [&](Object& entry, const Sink& sink) {
    add_counts(entry.add("sink", plant.nodes()[sink.node].id), counts_at(*seen, sink.node));
  });
}

void add_cast(Object& out, const Plant& plant, const Spec& spec) {
  const auto id_of = [&](const auto& end) -> const std::string& { return plant.nodes()[end.node].id; };
  out.list("sources", sources_of(spec), id_of).list("sinks", sinks_of(spec), id_of);
  std::vector<std::string_view> programs;
  for (const Stage& stage : spec.stages) {
    if (!stage.program.empty() && std::ranges::count(programs, stage.program) == 0)
      programs.emplace_back(stage.program);
  }
  out.list("programs", programs);
}

void add_problems(Object& out, const ledger::Tables& tables, const Census& census, const Chain& chain) {
  std::vector<Shortfall> own = shortfalls(tables, census);
  std::erase_if(own, [&](const Shortfall& one) { return !one.applies(chain); });
  out.objects("problems", own, [](Object& entry, const Shortfall& one) {
    entry.add("kind", one.kind).add("urgent", one.urgent).add("message", one.words);
  });
  if (chain.failed_change) write_error(out.key("failed_change"), *(*chain.failed_change)->why, tables.plant.get());
}

void add_rate(Object& out, const Plant& plant, const Spec& spec) {
  out.add("rate_hz", spec.rate.hertz()).add("booked_hz", spec.rate.booked_hertz());
  if (const std::string waste = analysis::waste_of_rate(plant.timing(), spec); !waste.empty()) out.add("advice", waste);
}

void add_agents(Object& out, const ledger::Tables& tables, const Chain& chain) {
  std::vector<const Grant*> grants;
  grants.reserve(chain.grants.size());
  for (const Holding& holding : chain.grants) grants.push_back(holding.grant.get());
  AgentLoads loads;
  loads.add(*tables.plant, grants, 1);
  const Machines& machines = tables.programs->machines;
  std::set<NodeIndex> agents;
  for (const NodeIndex node : loads.nodes()) agents.insert(machines.agent_of(node));
  out.objects("agents", agents, [&](Object& entry, NodeIndex node) {
    const AgentUse use = loads.use_at(node, machines);
    entry.add("node", tables.plant->nodes()[node].id).add("booked", use.share).add("booked_on", name_of(use.threads));
  });
}

void add_chain(Object& out, const Surroundings& around, const Chain& chain) {
  const Plant& plant = around.plant;
  const Spec& spec = *chain.spec;
  out.add("id", spec.id)
      .add("state", name_of(chain.state))
      .add("revision", chain.revision)
      .add("source", plant.nodes()[spec.source].id)
      .add("sink", plant.nodes()[spec.sink].id)
      .add("deadline_us", spec.deadline_us)
      .add("period_us", Cycles(spec).length_us())
      .add("max_miss", analysis::whole_max_miss(spec))
      .add("slot_us", plant.timing().slot_us);
  add_cast(out, plant, spec);
  add_nodes(out, "without", plant, chain.without);
  if (spec.attached) out.add("source_missing", chain.source_missing).add("sink_missing", chain.sink_missing);
  if (spec.rate) add_rate(out, plant, spec);
  if (spec.trigger)
    Object(out.key("trigger")).add("min_gap_us", spec.trigger.min_gap_us).add("burst", spec.trigger.burst);
  if (spec.pool) {
    Object(out.key("pool"))
        .add("cameras", spec.pool.cameras)
        .add("min_gap_us", spec.pool.min_gap_us)
        .add("seats", +spec.pool.seats)
        .add("seat", +spec.pool.seat)
        .add("beyond_rate_bound", analysis::beyond_rate_bound(spec.pool, spec.trigger));
  }
  if (chain.change_id() != 0) out.add("change_id", chain.change_id());
  format::write_waits(out.text(), chain, plant);
  if (chain.timed) format::write_next(out.key("next"), chain, plant);
  if (!spec.labels.empty()) {
    Object labels(out.key("labels"));
    for (const ChainLabel& label : spec.labels) labels.add(label.key, label.value);
  }
  if (chain.applied.wall_us != 0) format::write_stamp(out.key("applied"), chain.applied);
  if (chain.is_failing)
    out.add("reason", kFailingReason)
        .add("message", fmt::format("its frames are late or lost, or {}", kFailingMessage));
  if (chain.trouble) out.add("reason", name_of((*chain.trouble)->reason)).add("message", (*chain.trouble)->message);
  std::vector<Holding> grants = chain.grants;
  const auto fallbacks =
      std::ranges::stable_partition(grants, [](const Holding& one) { return !one.grant->is_fallback(); });
  out.objects("grants", std::span(grants.begin(), fallbacks.begin()), [&](Object& entry, const Holding& holding) {
    add_grant(entry, around, chain, holding);
    if (chain.is_upcoming(holding)) entry.add("upcoming", true);
    if (holding.generation != chain.generation && !chain.is_upcoming(holding)) entry.add("other_spec", true);
    const bool is_second = holding.twin != 0 && holding.twin == grants.front().id;
    entry.add("role", !is_second ? "first" : holding.spec->standby ? "standby" : "second_copy");
  });
  if (spec.attached) add_agents(out, around.tables, chain);
  if (spec.protection == Protection::none && chain.exposed.empty()) return;
  out.objects("fallbacks", fallbacks,
              [&](Object& entry, const Holding& holding) { add_fallback(entry, around, chain, holding); });
  format::write_parts(out.key("exposed"), chain.exposed, plant);
  out.add("gap_us", chain.gap_us).add("protection_missing", chain.protection_missing);
  format::write_host_loss(out.text(), chain, plant);
}

// The cluster's view is a little newer than the status, so its plant has all of the chain's parts.
void answer(Call& call, const ChainPtr& chain, const controller::Reply& cluster) {
  if (!cluster.view) return call.refuse(Reason::no_quorum, "this controller has not yet caught up with the others");
  with_recent_counts(call, [chain, cluster](Call& call, const Counts& counts) {
    const ledger::Tables& tables = *cluster.view;
    const Census census = census_of(cluster, call.context);
    const Surroundings around{tables, *tables.plant,
                              chain->spec->attached ? compare_timings(cluster, census) : Timings(),
                              Sharers(tables, *chain)};
    call.answer(json([&](Object& out) {
      add_chain(out, around, *chain);
      add_problems(out, tables, census, *chain);
      add_ages(out, *cluster.cluster, *chain->spec, around.plant);
      add_saved_late(out, *cluster.cluster, *chain->spec, around.plant);
      add_measured(out, counts.deliveries, *chain->spec, around.plant);
    }));
  });
}

}  // namespace

std::string explanation_of(const ledger::Tables& tables, const Chain& chain) {
  const Surroundings around{tables, *tables.plant, {}, Sharers(tables, chain)};
  return json([&](Object& out) { add_chain(out, around, chain); });
}

void explain_chain(Call& call) {
  call.ask(controller::ReadChain{chain_id(call)}, [](Call& call, controller::Reply& read) {
    call.ask(controller::ReadCluster{}, [chain = read.results.at(0).status](Call& call, controller::Reply& cluster) {
      answer(call, chain, cluster);
    });
  });
}

}  // namespace hollowmere::api
