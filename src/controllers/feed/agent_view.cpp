#include "feed/agent_view.h"

#include <algorithm>

#include "model/graph.h"

namespace hollowmere::feed {
namespace {

std::vector<std::string> ids_for(const Plant& plant, const Grant& grant) {
  std::vector<std::string> ids;
  if (!grant.attached) return ids;
  for (const NodeIndex node : path_of(plant, grant)) ids.push_back(plant.nodes()[node].id);
  for (const NodeIndex node : grant.without) ids.push_back(plant.nodes()[node].id);
  return ids;
}

// The committed one also has the grants of the versions that have ended.
const Version& version_of(const Chain& chain, const Holding& holding) {
  for (const Version* version : chain.all_versions()) {
    if (version->generation == holding.generation && !version->over()) return *version;
  }
  return chain.committed();
}

}  // namespace

std::vector<NodeIndex> hosted_by(const Plant& plant, const std::vector<NodeIndex>& named) {
  std::vector<NodeIndex> hosted;
  for (const NodeIndex node : named) {
    if (!plant.has_part(node_part(node)) || plant.home(node) != node) continue;
    hosted.push_back(node);
    for (const Plant::Port& port : plant.ports(node)) {
      if (plant.home(port.to) == node) hosted.push_back(port.to);
    }
  }
  std::ranges::sort(hosted);
  hosted.erase(std::unique(hosted.begin(), hosted.end()), hosted.end());
  return hosted;
}

protocol::Slice slice_for(const ledger::Tables& tables, std::span<const NodeIndex> hosted) {
  const Plant& plant = *tables.plant;
  protocol::Slice slice{plant.timing(), plant.layout().profiles};
  for (const NodeIndex node : hosted) {
    slice.nodes.push_back({node, plant.nodes()[node]});
    for (const Plant::Port& port : plant.ports(node)) {
      const NodeIndex far = plant.home(port.to);
      slice.ports.push_back({node, port.link, plant.links()[port.link], tables.addresses[far], tables.is_inherited(far),
                             tables.access->has_revoked(tables.agent_key(far))});
    }
  }
  return slice;
}

absl::InlinedVector<NodeIndex, 4> starts_of(const Plant& plant, const Grant& grant) {
  absl::InlinedVector<NodeIndex, 4> nodes{plant.from(grant.hops.front().resource)};
  for (const Wire& wire : grant.wiring) {
    if (wire.after.empty() && std::ranges::count(nodes, source_of(wire.message)) == 0)
      nodes.push_back(source_of(wire.message));
  }
  return nodes;
}

std::vector<NodeIndex> path_of(const Plant& plant, const Grant& grant) {
  const auto sources = starts_of(plant, grant);
  std::vector<NodeIndex> path;
  path.reserve(grant.hops.size() + sources.size());
  path.push_back(sources.front());
  for (const Hop& hop : grant.hops) path.push_back(plant.to(hop.resource));
  path.insert(path.end(), sources.begin() + 1, sources.end());
  return path;
}

std::vector<NodeIndex> audience_of(const Plant& plant, const Holding& holding) {
  std::vector<NodeIndex> nodes = path_of(plant, *holding.grant);
  if (holding.grant->without.empty() || !holding.spec->attached) return nodes;
  for (const Sink& sink : sinks_of(*holding.spec)) nodes.push_back(sink.node);
  return nodes;
}

protocol::Update update_for(const Chain& chain, const Holding& holding) {
  const auto may_not_know = [&](NodeIndex source) {
    return std::ranges::count(sources_of(*holding.spec), source, &Source::node) > 0 &&
           std::ranges::count(holding.grant->without, source) == 0;
  };
  return {.grant = holding.id,
          .phase = holding.phase,
          .start_us = holding.start_us,
          .stop_us = holding.stop_us,
          .is_reported = holding.is_reported,
          .is_unconfirmed = holding.spec->attached && std::ranges::any_of(chain.unconfirmed, may_not_know),
          .checklist = holding.checklist};
}

protocol::Install install_for(const Plant& plant, const Chain& chain, const Holding& holding) {
  const Version& version = version_of(chain, holding);
  const Grant& grant = *holding.grant;
  const bool is_protected = holding.spec->protection != Protection::none || holding.spec->standby;
  protocol::Install install{
      .holding = {.id = holding.id,
                  .generation = holding.generation,
                  .spec = holding.spec,
                  .grant = holding.grant,
                  .twin = holding.twin,
                  .from_us = holding.from_us,
                  .until_us = holding.until_us,
                  .is_held = holding.is_held,
                  .is_candidate = holding.is_candidate,
                  .is_repair = holding.repairs.has_value(),
                  .yields_turn = holding.yields_turn},
      .path = path_of(plant, grant),
      .at_us = chain.changed_us,
      .rescue = version.state == State::displaced && holding.phase == Phase::installing,
      .ids = ids_for(plant, grant),
      .protects = version.state == State::running && holding.generation == version.generation && is_protected};
  update_for(chain, holding).apply_to(install.holding);
  return install;
}

protocol::AskConfirm ask_confirm_for(const Chain& chain) {
  const Candidate* candidate = chain.immediate();
  return {chain.id(), chain.order, candidate != nullptr && candidate->version ? candidate->version->generation : 0};
}

}  // namespace hollowmere::feed
