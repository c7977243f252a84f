// How full and how healthy each part is, also slot by slot.

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "api/parts.h"
#include "api/programs.h"
#include "api/routes.h"
#include "api/survey.h"
#include "model/load.h"
#include "model/passive.h"
#include "model/queues.h"

namespace hollowmere::api {
namespace {

void add_load(Object& out, Load load) {
  out.add("mean", rounded(load.mean)).add("peak", rounded(load.peak)).add("reserve", rounded(load.reserve));
}

std::string_view kind_of(const Plant& plant, PartIndex part) {
  if (is_link_part(part)) return "link";
  const NodeKind kind = plant.nodes()[index_of_part(part)].kind;
  return kind == NodeKind::edge ? "edge" : (kind == NodeKind::device ? "device" : "switch");
}

std::vector<ResourceIndex> resources_of(const Plant& plant, PartIndex part) {
  const std::uint32_t index = index_of_part(part);
  if (is_link_part(part)) return {link_resource(index, false), link_resource(index, true)};
  if (plant.nodes()[index].kind == NodeKind::edge) return {node_resource(index)};
  return {};
}

std::vector<const Grant*> grants_of(const Chain& chain, bool with_fallbacks) {
  std::vector<const Grant*> grants;
  for (const Holding& holding : chain.grants) {
    if (with_fallbacks || !holding.grant->is_fallback()) grants.push_back(holding.grant.get());
  }
  return grants;
}

using Rows = std::map<ResourceIndex, std::vector<std::int64_t>>;

Rows rows_of(const Plant& plant, PartIndex part, const std::vector<ChainPtr>& chains, bool with_fallbacks) {
  Rows rows;
  for (const ResourceIndex resource : resources_of(plant, part)) rows[resource].resize(plant.timing().slots());
  std::vector<const Grant*> grants;
  std::map<ResourceIndex, std::int64_t> rates;  // which segments book at all times
  for (const ChainPtr& chain : chains) {
    const std::vector<const Grant*> own = grants_of(*chain, with_fallbacks);
    grants.insert(grants.end(), own.begin(), own.end());
    for (const PortDraw& draw : merged_draws(flows_of(plant, own))) rates[draw.port] += draw.rate;
  }
  for_each_load(plant, grants, [&](ResourceIndex resource, std::span<const std::int64_t> slots) {
    if (rows.contains(resource)) rows[resource].assign(slots.begin(), slots.end());
  });
  for (auto& [resource, slots] : rows) {
    if (rates.contains(resource)) std::ranges::fill(slots, rates[resource]);
  }
  return rows;
}

void add_slots(Object& out, const Plant& plant, PartIndex part, const std::vector<ChainPtr>& chains) {
  const Rows rows = rows_of(plant, part, chains, true);
  const Rows granted = rows_of(plant, part, chains, false);
  out.objects("resources", rows, [&](Object& entry, const auto& row) {
    const std::int32_t capacity = plant.capacity(row.first);
    std::vector<std::int64_t> reserve;
    std::ranges::transform(row.second, granted.at(row.first), std::back_inserter(reserve), std::minus());
    Load load = load_of(row.second, capacity);
    load.reserve = load_of(reserve, capacity).mean;
    add_resource(entry, plant, row.first);
    add_load(entry.add("capacity", capacity), load);
    entry.list("slots", row.second).list("reserve_slots", reserve);
  });
}

// A chain's burst is mostly its rate times its lag, so the fastest hold the most.
void add_memory(Object& out, const Survey& survey, NodeIndex node, const std::vector<ChainPtr>& chains) {
  constexpr std::size_t kMostNamed = 5;
  const Plant& plant = *survey.plant;
  std::map<ResourceIndex, std::vector<std::pair<std::int64_t, std::string_view>>> holders;
  for (const ChainPtr& chain : chains) {
    std::map<ResourceIndex, std::int64_t> rates;
    for (const PortDraw& draw : merged_draws(flows_of(plant, grants_of(*chain, true)))) {
      if (plant.from(draw.port) == node) rates[draw.port] += draw.rate;
    }
    for (const auto& [port, rate] : rates) holders[port].emplace_back(-rate, chain->id());
  }
  std::vector<ResourceIndex> ports;
  for (auto& [port, own] : holders) {
    ports.push_back(port);
    std::ranges::sort(own);
  }
  std::ranges::stable_sort(ports, {}, [&](ResourceIndex port) { return -survey.queue_bytes[port]; });
  Object memory(out.key("memory"));
  memory.add("bytes", survey.memory_bytes[node])
      .add("buffer_bytes", plant.nodes()[node].buffer_bytes)
      .add("port_buffer_bytes", port_buffer_bytes(plant.nodes()[node]));
  memory.objects("ports", ports, [&](Object& entry, ResourceIndex port) {
    const std::span all(holders.at(port));
    add_resource(entry, plant, port);
    entry.add("bytes", survey.queue_bytes[port]).add("chains", all.size());
    entry.list("largest", all.first(std::min(all.size(), kMostNamed)), [](const auto& one) { return one.second; });
  });
}

void add_description(Object& out, const Plant& plant, PartIndex part) {
  const std::uint32_t index = index_of_part(part);
  const std::string& text = is_link_part(part) ? plant.links()[index].description : plant.nodes()[index].description;
  if (!text.empty()) out.add("description", text);
}

void add_node(Object& out, const Plant& plant, const Node& node) {
  out.add("zone", node.zone);
  if (node.passive) out.add("passive", true);
  if (node.hosts.empty()) return;
  out.list("hosts", node.hosts, [&](NodeIndex host) -> const std::string& { return plant.nodes()[host].id; });
}

void answer_part(Call& call, const ledger::Tables& tables, std::optional<PartIndex> part, std::string_view kind) {
  if (!part) {
    return call.refuse(Reason::not_found, fmt::format("the plant has no {} {}", kind, format::quote(call.id)),
                       tables.revision);
  }
  const Plant& plant = *tables.plant;
  const std::vector<ChainPtr> chains = chains_by_part(tables, {*part})[*part];
  call.answer(json([&](Object& out) {
    out.add("revision", tables.revision).add("id", call.id).add("kind", kind_of(plant, *part));
    add_part(out, tables, *part);
    add_description(out, plant, *part);
    if (!is_link_part(*part)) add_node(out, plant, plant.nodes()[index_of_part(*part)]);
    out.add("slot_us", plant.timing().slot_us);
    add_slots(out, plant, *part, chains);
    if (!is_link_part(*part) && plant.is_passive(index_of_part(*part)) && plant.has_segments())
      add_memory(out, *call.context.surveys.recent(tables), index_of_part(*part), chains);
    out.list("chains", chains, std::mem_fn(&Chain::id));
    if (!is_link_part(*part)) add_programs(out, tables, tables.programs->on(index_of_part(*part)));
  }));
}

// A browser takes the ids "." and ".." out of a path.
void take_id_from_query(Call& call) {
  const auto id = call.target.text("id");
  if (id && call.id != "-") throw InputError("id: stands in for the one in the path, which must then be -", "id");
  if (id) call.id = *id;
}

}  // namespace

void get_node(Call& call) {
  take_id_from_query(call);
  call.with_ledger([](Call& call, const ledger::View& view) {
    const auto node = view->plant->find_node(call.id);
    answer_part(call, *view, node ? std::optional(node_part(*node)) : std::nullopt, "node");
  });
}

void get_link(Call& call) {
  take_id_from_query(call);
  call.with_ledger([](Call& call, const ledger::View& view) {
    const auto link = view->plant->find_link(call.id);
    answer_part(call, *view, link ? std::optional(link_part(*link)) : std::nullopt, "link");
  });
}

void list_parts(Call& call) {
  call.with_ledger([](Call& call, const ledger::View& view) {
    const auto wanted = call.target.text("zone");
    if (wanted) named_zone(*view->plant, *wanted, "zone");
    const std::string_view contained = call.target.text("contains").value_or("");
    std::vector<PartIndex> parts;
    for (PartIndex part = 0; part < view->plant->part_bound(); ++part) {
      if (!view->plant->has_part(part)) continue;
      bool inside = !wanted;
      for_each_zone_of(*view->plant, part, [&](const std::string& zone) { inside |= zone == wanted; });
      if (inside && has_in_name(view->plant->part_id(part), contained)) parts.push_back(part);
    }
    const auto survey = call.context.surveys.recent(*view);
    const std::size_t count = parts.size();
    call.answer_list(
        {200, json([&](Object& out) { out.add("revision", view->revision).add("load_revision", survey->revision); })},
        "parts", count, [view, survey, parts = std::move(parts)](std::string& text, std::size_t index) {
          const PartIndex part = parts[index];
          const Plant& plant = *view->plant;
          Object out(text);
          add_part(out, *view, part);
          add_description(out, plant, part);
          add_load(out.add("kind", kind_of(plant, part)), survey->loads[part]);
          if (!is_link_part(part)) return;
          const Link& link = plant.links()[index_of_part(part)];
          out.add("a", plant.nodes()[link.a].id).add("b", plant.nodes()[link.b].id);
        });
  });
}

}  // namespace hollowmere::api
