#include "feed/welcome.h"

#include "base/codec.h"
#include "protocol/agent_view.h"

namespace hollowmere::feed {
namespace {

struct Draft {
  Joiner joiner;
  protocol::Table table;
  std::vector<const ledger::EndedDuty*> missed;
};

// Null for the nodes of other agents.
using DraftsByNode = std::vector<Draft*>;

void add_chain(const Plant& plant, const Chain& chain, const DraftsByNode& drafts) {
  for (const Holding& holding : chain.grants) {
    const std::vector<NodeIndex> path = protocol::path_of(plant, *holding.grant);
    const bool rescue = chain.state == State::displaced && holding.phase == Phase::installing;
    for (const NodeIndex node : path) {
      if (drafts[node] == nullptr) continue;
      std::vector<protocol::Install>& grants = drafts[node]->table.grants;
      if (grants.empty() || grants.back().holding.id != holding.id)
        grants.push_back({holding, path, chain.changed_us, rescue});
    }
  }
  Draft* sink = chain.duty ? drafts[chain.duty->sink] : nullptr;
  if (sink != nullptr) sink->table.duties.push_back({chain.id(), *chain.duty, chain.spec->attached});
}

std::string finish(Draft draft, const ledger::Tables& tables) {
  std::string bytes;
  const auto tell = [&](const protocol::ToAgent& message) { Encoder(bytes).put(message); };
  const auto end_of = [](const ledger::EndedDuty& ended) {
    return protocol::EndDuty{ended.chain, ended.duty.generation, ended.until_us};
  };
  for (const ledger::EndedDuty* ended : draft.missed) draft.table.ended.push_back(end_of(*ended));
  tell(protocol::slice_for(tables, draft.joiner.hosted));
  tell(std::move(draft.table));
  // A duty may also have begun while the agent was out of touch.
  for (const ledger::EndedDuty* ended : draft.missed) {
    tell(protocol::BeginDuty{ended->chain, ended->duty});
    tell(end_of(*ended));
  }
  return bytes;
}

}  // namespace

std::vector<std::string> welcome(const ledger::Ledger& ledger, std::span<const Joiner> joiners,
                                 const delivery::Store& counts) {
  const ledger::Tables& tables = ledger.tables();
  std::vector<Draft> drafts;
  drafts.reserve(joiners.size());
  DraftsByNode by_node(ledger.plant().nodes().size());
  std::vector<PartIndex> parts;
  Micros earliest_us = kNever;
  for (const Joiner& joiner : joiners) {
    drafts.push_back({joiner, {tables.epoch, tables.revision, tables.time_us}});
    earliest_us = std::min(earliest_us, joiner.informed_until);
    for (const NodeIndex node : joiner.hosted) {
      by_node[node] = &drafts.back();
      parts.push_back(node_part(node));
    }
  }
  for (const ChainPtr& chain : ledger.chains_on(parts)) add_chain(ledger.plant(), *chain, by_node);
  tables.for_each_ended(earliest_us, [&](const ledger::EndedDuty& ended) {
    Draft* sink = by_node.at(ended.duty.sink);
    if (sink != nullptr && ended.logged_us >= sink->joiner.informed_until && counts.is_counted(ended.chain))
      sink->missed.push_back(&ended);
  });
  std::vector<std::string> messages;
  messages.reserve(drafts.size());
  for (Draft& draft : drafts) messages.push_back(finish(std::move(draft), tables));
  return messages;
}

}  // namespace hollowmere::feed
