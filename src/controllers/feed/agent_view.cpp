#include "feed/agent_view.h"

#include <algorithm>
#include <iterator>

#include "base/sorted.h"
#include "feed/ways_view.h"
#include "ledger/grants/duty.h"
#include "ledger/grants/state_rules.h"
#include "model/graph.h"
#include "model/hosted.h"
#include "model/probes.h"
#include "model/protection.h"
#include "model/state.h"
#include "model/state_names.h"
#include "model/tree_choice.h"
#include "model/zones.h"
#include "protocol/places.h"

namespace hollowmere::feed {
namespace {

std::vector<std::string> ids_for(const Plant& plant, const Grant& grant) {
  std::vector<std::string> ids;
  if (!grant.attached) return ids;
  for (const NodeIndex node : path_of(plant, grant)) ids.push_back(plant.nodes()[node].id);
  for (const NodeIndex node : grant.without) ids.push_back(plant.nodes()[node].id);
  return ids;
}

// Its passive switches and trunks, ascending.
std::vector<PartIndex> passives_on(const Plant& plant, const Grant& grant) {
  if (!plant.has_segments()) return {};
  std::vector<PartIndex> parts = parts_on(plant, grant);
  std::erase_if(parts, [&](PartIndex part) {
    return is_link_part(part) ? !is_trunk(plant.layout(), plant.links()[index_of_part(part)])
                              : !plant.is_passive(index_of_part(part));
  });
  return parts;
}

// The committed one also has the grants of the versions that have ended.
const Version& version_of(const Chain& chain, const Holding& holding) {
  for (const Version* version : chain.all_versions()) {
    if (version->generation == holding.generation && !version->over()) return *version;
  }
  return chain.committed();
}

// Neighbours ignore what a restored ledger knows of an agent, since that may have a newer key. But that ends once it
// has had its time to show one, or else a revoked key, which cannot register, would never be shut out.
protocol::Contact contact_of(const ledger::Tables& tables, NodeIndex node) {
  const bool is_revoked = tables.access->has_revoked(tables.agent_key(node));
  const bool is_shut_out = is_revoked && !is_well(tables.health[node_part(node)].condition);
  return {node, tables.addresses[node], tables.is_inherited(node) && !is_shut_out, is_revoked};
}

}  // namespace

std::vector<NodeIndex> hosted_by(const Plant& plant, const std::vector<NodeIndex>& named) {
  std::vector<NodeIndex> hosted;
  for (const NodeIndex node : named) {
    if (!has_own_agent(plant, node)) continue;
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
  protocol::Slice slice{
      .timing = plant.timing(), .profiles = plant.layout().profiles, .packets = plant.layout().packets};
  for (const NodeIndex node : hosted) {
    slice.nodes.push_back({node, plant.nodes()[node]});
    for (const Plant::Port& port : plant.ports(node)) {
      if (plant.is_paced(port.out)) continue;
      const protocol::Contact far = contact_of(tables, plant.home(port.to));
      slice.ports.push_back({node, port.link, plant.links()[port.link], far.address, far.is_inherited, far.is_revoked});
    }
  }
  std::vector<NodeIndex> devices;
  for (const NodeIndex host : hosted) std::ranges::copy(probes_of(plant).devices_of(host), std::back_inserter(devices));
  sort_and_drop_repeats(devices);
  for (const NodeIndex device : devices) slice.nodes.push_back({device, plant.nodes()[device]});
  return slice;
}

std::vector<protocol::Contact> contacts_of(const ledger::Tables& tables, std::span<const NodeIndex> nodes) {
  const Plant& plant = *tables.plant;
  const auto is_paced = [&](const Plant::Port& port) { return plant.is_paced(port.out); };
  std::vector<protocol::Contact> contacts;
  for (const NodeIndex node : nodes) {
    if (has_own_agent(plant, node) && std::ranges::any_of(plant.ports(node), is_paced))
      contacts.push_back(contact_of(tables, node));
  }
  return contacts;
}

absl::InlinedVector<NodeIndex, 4> starts_of(const Plant& plant, const Grant& grant) {
  absl::InlinedVector<NodeIndex, 4> nodes{plant.from(grant.hops.front().resource)};
  for (const Wire& wire : grant.wiring) {
    if (wire.after.empty() && std::ranges::count(nodes, source_of(wire.message)) == 0)
      nodes.push_back(source_of(wire.message));
  }
  return nodes;
}

absl::InlinedVector<NodeIndex, 4> starting_hosts_of(const Plant& plant, const Grant& grant) {
  absl::InlinedVector<NodeIndex, 4> hosts;
  for (const NodeIndex source : starts_of(plant, grant)) {
    const NodeIndex host = source_host(plant, grant, source);
    if (std::ranges::count(hosts, host) == 0) hosts.push_back(host);
  }
  return hosts;
}

std::optional<NodeIndex> reporter_of(const Plant& plant, const Holding& holding, Check check) {
  const std::optional<NodeIndex> node = protocol::node_of(check, *holding.spec, *holding.grant);
  if (!node) return std::nullopt;
  return check.kind == Check::source ? source_host(plant, *holding.grant, *node)
                                     : sink_host(plant, *holding.grant, *node);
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
  for (const Sink& sink : sinks_of(*holding.spec)) {
    nodes.push_back(sink.node);
    if (std::ranges::count(holding.grant->without, sink.node) > 0)
      std::ranges::copy(plant.nodes()[sink.node].hosts, std::back_inserter(nodes));
  }
  return nodes;
}

const std::vector<Stint>& stints_for(const Chain& chain) {
  static const std::vector<Stint> kNone;
  return chain.over() && chain.grants.empty() ? kNone : chain.stints;
}

// Its hosts may fall silent meanwhile, which must not keep a frame from a new grant or from a program in doubt.
bool awaits_repair(const Chain& chain) {
  return !stints_for(chain).empty() && chain.state == State::displaced && !chain.unheard && chain.displacement &&
         !chain.displacement->program && std::ranges::count(chain.grants, Phase::installing, &Holding::phase) == 0;
}

std::vector<NodeIndex> audience_of(const Plant& plant, std::span<const Stint> stints) {
  std::vector<NodeIndex> nodes;
  for (const Stint& stint : stints) {
    if (plant.has_part(node_part(stint.end.device)))
      std::ranges::copy(plant.nodes()[stint.end.device].hosts, std::back_inserter(nodes));
  }
  return nodes;
}

protocol::Update update_for(const Plant& plant, const Chain& chain, const Holding& holding) {
  const auto may_not_know = [&](NodeIndex node) {
    return std::ranges::any_of(senders_of(*holding.spec), [&](const Source& source) {
      return source_host(plant, *holding.grant, source.node) == node &&
             std::ranges::count(holding.grant->without, source.node) == 0;
    });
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
                  .yields_turn = holding.yields_turn,
                  .awaits_room = holding.awaits_room,
                  .stateful_since_us = chain.stateful_since_us,
                  .served_grant = chain.served_grant,
                  .state_witnesses = chain.state_witnesses,
                  .state_claims = chain.state_claims,
                  .state_identities = identities_in(chain.state_names, *holding.spec),
                  .state_limits = ledger::state_limits_of(chain, holding)},
      .path = path_of(plant, grant),
      .at_us = chain.changed_us,
      .rescue = version.state == State::displaced && holding.phase == Phase::installing,
      .ids = ids_for(plant, grant),
      .protects = version.state == State::running && holding.generation == version.generation && is_protected,
      .ways = ways_of(plant, grant),
      .interlude = interlude_of(chain, holding)};
  if (const auto twin = std::ranges::find(chain.grants, holding.twin, &Holding::id);
      grant.is_fallback() && twin != chain.grants.end()) {
    install.holding.twins_zones = zones_on(plant, *twin->grant);
    install.holding.twins_passives = passives_on(plant, *twin->grant);
  }
  if (install.interlude && install.interlude->generation == holding.generation &&
      install.interlude->until_us == holding.from_us) {
    install.holding.may_skip_pause = std::ranges::none_of(chain.grants, [&](const Holding& other) {
      return other.generation != holding.generation && interlude_of(chain, other);
    });
    install.holding.has_skipped_pause = install.interlude->is_unbroken;
  }
  update_for(plant, chain, holding).apply_to(install.holding);
  return install;
}

bool has_news_of_states(const Chain& before, const Holding& was, const Chain& after, const Holding& holding) {
  if (!holding.spec->attached || (before.stateful_since_us == 0 && after.stateful_since_us == 0)) return false;
  // The last frames of a retired chain go on with its states, though it has been put again.
  if (before.stateful_since_us != after.stateful_since_us) return holding.phase != Phase::draining;
  const auto keeps_anew = [&](const Sink& sink) {
    return keeps_since_us(before.state_witnesses, sink.node) != keeps_since_us(after.state_witnesses, sink.node);
  };
  return before.state_claims != after.state_claims || std::ranges::any_of(sinks_of(*holding.spec), keeps_anew) ||
         identities_in(before.state_names, *holding.spec) != identities_in(after.state_names, *holding.spec) ||
         ledger::state_limits_of(before, was) != ledger::state_limits_of(after, holding);
}

protocol::AskConfirm ask_confirm_for(const Chain& chain) {
  const Candidate* candidate = chain.immediate();
  if (candidate == nullptr && ledger::has_former_duty(chain, chain.committed()))
    return {chain.id(), chain.order, chain.committed().generation};
  return {chain.id(), chain.order, candidate != nullptr && candidate->version ? candidate->version->generation : 0};
}

}  // namespace hollowmere::feed
