#include "api/cluster.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "api/ages.h"
#include "api/attention.h"
#include "api/changes.h"
#include "api/parts.h"
#include "api/programs.h"
#include "api/routes.h"
#include "api/survey.h"
#include "api/timed.h"
#include "format/machines.h"
#include "model/hosted.h"

namespace hollowmere::api {
namespace {

using controller::Cluster;
using controller::Counters;

bool all_nodes_answer(const ledger::Tables& tables) {
  return std::ranges::none_of(parts_of_note(tables), [&](PartIndex part) {
    return !is_link_part(part) && tables.health[part].condition >= Condition::unreachable;
  });
}

struct AgentRow {
  std::size_t nodes = 0;
  NodeIndex own_node = 0;           // any that it was started for
  std::vector<std::string> serves;  // the ids of those that it was started for
  std::optional<replica::Member> controller;
  Condition worst = Condition::healthy;
};

// By first node. An agent that no controller hears is known by the address that it registered for its nodes.
std::map<NodeIndex, AgentRow> agent_rows(const Cluster& cluster, const ledger::Tables& tables) {
  std::map<NodeIndex, AgentRow> rows;
  absl::flat_hash_map<std::string_view, AgentRow*> by_address;
  for (NodeIndex node = 0; node < tables.addresses.size(); ++node) {
    if (tables.addresses[node].empty() || !tables.plant->has_part(node_part(node))) continue;
    AgentRow*& row = by_address[tables.addresses[node]];
    if (row == nullptr) row = &rows[node];
    ++row->nodes;
    row->own_node = tables.plant->home(node);
    if (has_own_agent(*tables.plant, node)) row->serves.push_back(tables.plant->nodes()[node].id);
    row->worst = std::max(row->worst, tables.health[node_part(node)].condition);
  }
  for (const health::AgentStatus& agent : cluster.agents) {
    if (agent.first_node >= tables.addresses.size()) continue;
    const auto found = by_address.find(tables.addresses[agent.first_node]);
    if (found != by_address.end()) found->second->controller = agent.controller;
  }
  return rows;
}

// Such a device may be off, or sound and deaf to pings. So it is listed, but needs no attention.
std::vector<std::string> unwatched_devices(const ledger::Tables& tables) {
  const Plant& plant = *tables.plant;
  std::vector<std::string> ids;
  for (NodeIndex node = 0; plant.has_segments() && node < plant.nodes().size(); ++node) {
    if (plant.has_part(node_part(node)) && plant.is_hosted(node) &&
        tables.health[node_part(node)].condition == Condition::unwatched)
      ids.push_back(plant.nodes()[node].id);
  }
  return ids;
}

void add_lists(Object& out, const Cluster& cluster, const ledger::Tables& tables, const Census& census) {
  const Machines& machines = tables.programs->machines;
  out.objects("agents", agent_rows(cluster, tables), [&](Object& agent, const auto& entry) {
    const auto& [node, row] = entry;
    agent.add("node", tables.plant->nodes()[node].id)
        .add("nodes", row.nodes)
        .list("serves", row.serves)
        .add("controller", row.controller)
        .add("health", name_of(row.controller ? row.worst : std::max(row.worst, Condition::unreachable)));
    if (machines.find(row.own_node) != nullptr) format::write_machine(agent.key("machine"), machines.of(row.own_node));
    if (const auto use = census.agent_uses.find(machines.agent_of(row.own_node)); use != census.agent_uses.end())
      agent.add("booked", rounded(use->second.share)).add("booked_on", name_of(use->second.threads));
  });
  out.objects("parts", parts_of_note(tables), [&](Object& entry, PartIndex part) {
    add_part(entry, tables, part);
    entry.add("at_fault", is_at_fault(tables, part));
  });
  if (const std::vector<std::string> ids = unwatched_devices(tables); !ids.empty()) out.list("unwatched", ids);
  add_programs(out, tables, tables.programs->all);
}

void add_ledger(Object& out, const ledger::Tables& tables, const Census& census) {
  const Plant& plant = *tables.plant;
  out.add("revision", tables.revision).add("epoch", tables.epoch).add("feature_version", tables.feature_version);
  Object(out.key("plant"))
      .add("name", plant.layout().name)
      .add("description", plant.layout().description)
      .add("version", tables.plant_version)
      .add("cycle_us", plant.timing().cycle_us)
      .add("nodes", std::ranges::count(plant.nodes(), false, &Node::removed))
      .add("links", std::ranges::count(plant.links(), false, &Link::removed));
  out.add("protected_chains", census.protected_chains);
  if (plant.has_segments()) out.add("protected_but_on_host", census.protected_but_on_host);
  Object chains(out.key("chains"));
  for (const State state : kListedStates) chains.add(name_of(state), census.count(state));
}

void add_attention(Object& out, std::vector<Problem> problems) {
  std::erase_if(problems, [](const Problem& problem) { return problem.count == 0; });
  out.objects("attention", problems, [](Object& entry, const Problem& problem) {
    entry.add("subject", problem.subject)
        .add("kind", problem.kind)
        .add("urgent", problem.urgent)
        .add("count", problem.count)
        .list("names", problem.names)
        .add("message", problem.message());
  });
}

Refusal why_not_ready(const Cluster& cluster) {
  if (cluster.unfit) return *cluster.unfit;
  if (cluster.role.quarantined) return {Reason::no_quorum, "this controller has not yet caught up with the others"};
  if (!cluster.role.leader) return {Reason::no_quorum, "this controller knows of no leader"};
  return {Reason::no_quorum,
          fmt::format("this controller serves clients, but still waits for {} of the agents to connect",
                      cluster.awaited_agents.value_or(0))};
}

}  // namespace

Census census_of(const controller::Reply& reply, const Context& context) {
  Census census = reply.view ? context.surveys.census(*reply.view) : Census();
  if (reply.cluster) census.now_us = std::max(census.now_us, reply.cluster->plant_us.value_or(0));
  if (reply.cluster) note_ages(census, *reply.cluster);
  return census;
}

bool is_serving(const Cluster& cluster) { return cluster.role.leader && !cluster.role.quarantined && !cluster.unfit; }

std::span<const NamedCounter> named_counters() {
  static constexpr auto kCounters = std::to_array<NamedCounter>({
      {"plans", &Counters::plans, "Plans made by this controller."},
      {"lost_races", &Counters::lost_races, "Plans that lost a race for capacity and were made again."},
      {"lost_proposals", &Counters::lost_proposals, "Proposals that never reached the log."},
      {"turned_away", &Counters::turned_away, "Requests turned away as busy."},
      {"snapshots_taken", &Counters::snapshots_taken, "Snapshots taken."},
      {"snapshots_loaded", &Counters::snapshots_loaded, "Snapshots loaded."},
      {"leader_changes", &Counters::leader_changes, "Changes of the leader."},
      {"ledgers_compared", &Counters::ledgers_compared, "Times that this ledger was held against another's."},
      {"ledgers_differed", &Counters::ledgers_differed, "Times that the two differed."},
      {"failed_checks", &Counters::failed_checks, "Faults of its own that this controller has contained."},
      {"displaced", &Counters::displaced, "Chains displaced from their path."},
      {"replaced", &Counters::replaced, "Displaced chains that ran again."},
      {"revoked", &Counters::revoked, "Chains revoked."},
      {"suspicions", &Counters::suspicions, "Times that a part became suspect."},
      {"false_alarms", &Counters::false_alarms, "Suspect links that were heard again before they failed."},
  });
  return kCounters;
}

void add_cluster_summary(Object& out, const controller::Reply& reply, const Context& context) {
  const Cluster& cluster = *reply.cluster;
  out.add("leader", cluster.role.leader)
      .add("self", cluster.self)
      .add("term", cluster.role.term)
      .add("quarantined", cluster.role.quarantined)
      .add("ready", is_serving(cluster) && reply.view && all_nodes_answer(*reply.view))
      .add("plant_us", cluster.plant_us)
      .add("waiting", cluster.waiting);
  if (cluster.role.quarantined) out.add("waiting_for", context.service.status().waiting_for);
  const Census census = census_of(reply, context);
  add_attention(out, find_problems(reply, census, context.settings.certificates()));
  if (reply.view) {
    add_ledger(out, *reply.view, census);
    add_timed_changeovers(out, *reply.view, census, cluster.plant_us, Problem::kMostNames);
    add_open_changes(out, *reply.view, census, Problem::kMostNames);
  } else {
    for (const char* name : {"revision", "epoch", "feature_version", "plant", "chains"}) out.add(name, std::nullopt);
  }
  out.objects("controllers", cluster.members, [&](Object& entry, const health::MemberStatus& member) {
    entry.add("index", &member - cluster.members.data())
        .add("health", health_of(member))
        .add("applied", member.applied)
        .add("revision", member.revision)
        .add("agents", member.agents);
  });
  Object counters(out.key("counters"));
  for (const NamedCounter& counter : named_counters()) counters.add(counter.name, cluster.counters.*counter.value);
}

void get_cluster(Call& call) {
  call.ask(controller::ReadCluster{}, [](Call& call, controller::Reply& reply) {
    call.answer(json([&](Object& out) {
      add_cluster_summary(out, reply, call.context);
      if (reply.view) return add_lists(out, *reply.cluster, *reply.view, call.context.surveys.census(*reply.view));
      out.key("agents") += "[]";
      out.key("parts") += "[]";
      out.key("programs") += "[]";
    }));
  });
}

void get_health(Call& call) {
  const bool with_agents = call.target.flag("ready");
  if (!call.target.flag("serving") && !with_agents) return call.answer(R"({"alive":true})");
  call.ask(controller::ReadCluster{.with_view = false}, [with_agents](Call& call, controller::Reply& reply) {
    const Cluster& cluster = *reply.cluster;
    if (is_serving(cluster) && !(with_agents && cluster.awaited_agents)) return call.answer(R"({"ready":true})");
    http::Response response = error_response(why_not_ready(cluster));
    Object::reopen(response.body).add("ready", false);
    call.answer(std::move(response));
  });
}

}  // namespace hollowmere::api
