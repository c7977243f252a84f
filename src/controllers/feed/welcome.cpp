#include "feed/welcome.h"

#include "base/codec.h"
#include "base/prefetch.h"
#include "feed/agent_view.h"
#include "feed/ways_view.h"
#include "ledger/prefetch.h"
#include "model/hosted.h"

namespace hollowmere::feed {
namespace {

struct Draft {
  const Joiner* joiner = nullptr;
  protocol::Table table;
};

// Null for the nodes of other agents.
using DraftsByNode = std::vector<Draft*>;

void add_chain(const Plant& plant, const Chain& chain, const DraftsByNode& drafts) {
  for (const Holding& holding : chain.grants) {
    for (const NodeIndex node : audience_of(plant, holding)) {
      if (drafts[node] == nullptr) continue;
      std::vector<protocol::Install>& grants = drafts[node]->table.grants;
      if (grants.empty() || grants.back().holding.id != holding.id)
        grants.push_back(install_for(plant, chain, holding));
    }
  }
  if (!chain.duty) return;
  for (const Duty& duty : duties_of(*chain.duty)) {
    if (Draft* sink = drafts[sink_host(duty)])
      sink->table.duties.push_back({chain.id(), duty, is_attached_duty(chain)});
  }
}

std::string finish(Draft draft, Contacts& contacts) {
  std::string bytes;
  const auto introduce_ends = [&](const protocol::WayView& way) {
    for (const NodeIndex end : {way.a, way.b}) {
      if (std::ranges::binary_search(draft.joiner->hosted, end))
        contacts.introduce(way.other_end(end), draft.joiner->session, bytes);
    }
  };
  std::ranges::for_each(draft.table.probes, introduce_ends);
  for (const protocol::Install& install : draft.table.grants) std::ranges::for_each(install.ways, introduce_ends);
  const auto tell = [&](const protocol::ToAgent& message) { Encoder(bytes).put(message); };
  const auto end_of = [](const ledger::EndedDuty& ended) {
    return protocol::EndDuty{ended.chain, ended.duty.generation, ended.until_us, ended.duty.from_us};
  };
  for (const ledger::EndedDuty& ended : draft.joiner->missed) draft.table.ended.push_back(end_of(ended));
  tell(std::move(draft.table));
  // A duty may also have begun while the agent was out of touch.
  for (const ledger::EndedDuty& ended : draft.joiner->missed) {
    tell(protocol::BeginDuty{ended.chain, ended.duty});
    tell(end_of(ended));
  }
  return bytes;
}

}  // namespace

Welcome::Welcome(const ledger::Ledger& ledger, std::vector<Joiner> all, const delivery::Store& counts)
    : plant(ledger.tables().plant),
      epoch(ledger.tables().epoch),
      revision(ledger.tables().revision),
      time_us(ledger.tables().time_us),
      joiners(std::move(all)) {
  std::vector<Joiner*> by_node(plant->nodes().size());
  std::vector<PartIndex> parts;
  Micros earliest_us = kNever;
  for (Joiner& joiner : joiners) {
    earliest_us = std::min(earliest_us, joiner.informed_until);
    for (const NodeIndex node : joiner.hosted) {
      by_node[node] = &joiner;
      parts.push_back(node_part(node));
    }
  }
  chains = ledger.chains_on(parts);
  ledger.tables().for_each_ended(earliest_us, [&](const ledger::EndedDuty& ended) {
    for (const Duty& duty : duties_of(ended.duty)) {
      Joiner* sink = by_node.at(sink_host(duty));
      if (sink != nullptr && ended.logged_us >= sink->informed_until && counts.is_counted(ended.chain))
        sink->missed.emplace_back(ended).duty = duty;
    }
  });
}

std::vector<std::pair<SessionId, std::string>> Welcome::tables(absl::FunctionRef<bool(SessionId)> wanted,
                                                               Contacts& contacts) const {
  std::vector<Draft> drafts;
  drafts.reserve(joiners.size());
  DraftsByNode by_node(plant->nodes().size());
  for (const Joiner& joiner : joiners) {
    if (!wanted(joiner.session)) continue;
    drafts.push_back({&joiner, {epoch, revision, time_us}});
    drafts.back().table.probes = probes_at(*plant, joiner.hosted);
    for (const NodeIndex node : joiner.hosted) by_node[node] = &drafts.back();
  }
  if (drafts.empty()) return {};
  in_waves(chains, [&](std::span<const ChainPtr> wave) {
    ledger::Wave::List<const Chain*> statuses;
    for (const ChainPtr& chain : wave) statuses.push_back(chain.get());
    ledger::prefetch_to_read(statuses);
    for (const Chain* chain : statuses) add_chain(*plant, *chain, by_node);
  });
  std::vector<std::pair<SessionId, std::string>> messages;
  messages.reserve(drafts.size());
  for (Draft& draft : drafts) {
    const SessionId session = draft.joiner->session;
    messages.emplace_back(session, finish(std::move(draft), contacts));
  }
  return messages;
}

}  // namespace hollowmere::feed
