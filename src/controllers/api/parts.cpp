#include "api/parts.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"

#include "model/probes.h"

namespace hollowmere::api {
namespace {

[[noreturn]] void unknown(std::string_view kind, std::string_view id, std::string_view field) {
  throw InputError(fmt::format("{}: the plant has no {} {}", field, kind, format::quote(id)), std::string(field));
}

}  // namespace

PartIndex named_node(const Plant& plant, std::string_view id, std::string_view field) {
  const auto node = plant.find_node(id);
  if (!node) unknown("node", id, field);
  return node_part(*node);
}

PartIndex named_link(const Plant& plant, std::string_view id, std::string_view field) {
  const auto link = plant.find_link(id);
  if (!link) unknown("link", id, field);
  return link_part(*link);
}

std::vector<PartIndex> named_zone(const Plant& plant, std::string_view zone, std::string_view field) {
  std::vector<PartIndex> parts;
  for (NodeIndex node = 0; node < plant.nodes().size(); ++node) {
    if (!plant.nodes()[node].removed && plant.nodes()[node].zone == zone) parts.push_back(node_part(node));
  }
  if (parts.empty()) unknown("zone", zone, field);
  return parts;
}

bool has_in_name(std::string_view name, std::string_view wanted) {
  const auto lower = [](char letter) { return absl::ascii_tolower(static_cast<unsigned char>(letter)); };
  return wanted.empty() || !std::ranges::search(name, wanted, {}, lower, lower).empty();
}

PartSet::PartSet(const Plant& plant, const std::vector<PartIndex>& parts) : marked_(plant.part_bound()) {
  for (const PartIndex part : parts) marked_[part] = true;
}

bool PartSet::carries(const Plant& plant, const Chain& chain) const {
  return std::ranges::any_of(chain.grants, [&](const Holding& holding) {
    return any_part(plant, *holding.grant, [&](PartIndex part) { return has(part); });
  });
}

std::vector<PartIndex> parts_of_note(const ledger::Tables& tables) {
  std::vector<PartIndex> parts;
  for (PartIndex part = 0; tables.closed_parts > 0 && part < tables.health.size(); ++part) {
    if (!tables.health[part].takes_grants() && tables.plant->has_part(part)) parts.push_back(part);
  }
  return parts;
}

std::vector<PartIndex> draining_parts(const ledger::Tables& tables) {
  std::vector<PartIndex> parts = parts_of_note(tables);
  std::erase_if(parts, [&](PartIndex part) { return !is_draining(tables.health[part].mode); });
  return parts;
}

void add_part(Object& out, const ledger::Tables& tables, PartIndex part) {
  const Health& health = tables.health[part];
  out.add(is_link_part(part) ? "link" : "node", tables.plant->part_id(part))
      .add("condition", name_of(health.condition))
      .add("mode", name_of(health.mode))
      .add("since_us", health.since_us);
  if (health.mode == Mode::draining_unprotected) out.add("give_up_protection", true);
  if (health.condition == Condition::unwatched || !has_witness(*tables.plant, part)) out.add("watched", false);
}

void add_resource(Object& out, const Plant& plant, ResourceIndex resource) {
  out.add(is_link_resource(resource) ? "link" : "node", plant.part_id(part_of(resource)));
  if (!is_link_resource(resource)) return;
  out.add("from", plant.nodes()[plant.from(resource)].id).add("to", plant.nodes()[plant.to(resource)].id);
}

absl::flat_hash_map<PartIndex, std::vector<ChainPtr>> chains_by_part(const ledger::Tables& tables,
                                                                     const std::vector<PartIndex>& parts) {
  const PartSet wanted(*tables.plant, parts);
  absl::flat_hash_map<PartIndex, std::vector<ChainPtr>> found;
  if (parts.empty()) return found;
  tables.chains.for_each([&](const ChainPtr& chain) {
    if (!chain) return;
    for (const Holding& holding : chain->grants) {
      any_part(*tables.plant, *holding.grant, [&](PartIndex part) {
        if (wanted.has(part) && (found[part].empty() || found[part].back() != chain)) found[part].push_back(chain);
        return false;
      });
    }
  });
  for (auto& [part, chains] : found) std::ranges::sort(chains, {}, &Chain::id);
  return found;
}

}  // namespace hollowmere::api
