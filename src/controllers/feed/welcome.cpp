#include "feed/welcome.h"

#include <xxhash.h>

#include <algorithm>

#include "base/codec.h"
#include "base/prefetch.h"
#include "feed/agent_view.h"
#include "feed/ways_view.h"
#include "ledger/prefetch.h"
#include "model/hosted.h"
#include "model/segment.h"

namespace hollowmere::feed {
namespace {

// An agent decodes so many in about a millisecond.
constexpr std::size_t kGrantsInAPart = 256;

struct Draft {
  const Recipient* recipient = nullptr;
  Briefing briefing;
  std::optional<Revision> known;  // the agent has every chain that has not changed since then
  std::vector<std::pair<const Chain*, const Holding*>> to_send;
  protocol::Table table;  // without those
};

// Null for the nodes of other agents.
using DraftsByNode = std::vector<Draft*>;

// Equal digests mean that a table of one revision was made for the same nodes, from the same history. A table also
// describes the ways across passive switches, which depend on the whole plant.
std::uint64_t digest_of(const ledger::Tables& tables, std::string_view slice) {
  const std::array<std::uint64_t, 3> terms{XXH3_64bits(slice.data(), slice.size()), tables.epoch,
                                           tables.plant->has_segments() ? tables.plant_version : 0};
  return XXH3_64bits(terms.data(), sizeof terms);
}

Draft begin_draft(const ledger::Tables& tables, const Recipient& recipient) {
  std::string slice = encode(protocol::ToAgent(slice_for(tables, recipient.hosted)));
  Draft draft{&recipient, {recipient.place, {.digest = digest_of(tables, slice)}}};
  if (recipient.bookmark && recipient.bookmark->digest == draft.briefing.bookmark.digest) {
    draft.known = recipient.bookmark->revision;
  } else {
    draft.briefing.slice = std::move(slice);
  }
  return draft;
}

void add_grant(const Plant& plant, const Chain& chain, const Holding& holding, const DraftsByNode& drafts) {
  for (const NodeIndex node : audience_of(plant, holding)) {
    Draft* draft = drafts[node];
    if (draft == nullptr) continue;
    if (chain.revision <= draft->known) {
      std::vector<GrantId>& kept = draft->table.kept;
      if (kept.empty() || kept.back() != holding.id) kept.push_back(holding.id);
    } else if (draft->to_send.empty() || draft->to_send.back().second != &holding) {
      draft->to_send.emplace_back(&chain, &holding);
    }
  }
  if (!plant.has_segments()) return;
  for (const Segment& segment : segments_of(holding.grant->hops)) {
    if (Draft* sender = drafts[segment.sender(plant)]) sender->briefing.far_ends.push_back(segment.receiver(plant));
    if (Draft* receiver = drafts[segment.receiver(plant)]) receiver->briefing.far_ends.push_back(segment.sender(plant));
  }
}

void add_chain(const Plant& plant, const Chain& chain, const DraftsByNode& drafts) {
  for (const Holding& holding : chain.grants) add_grant(plant, chain, holding, drafts);
  for (const NodeIndex node : audience_of(plant, stints_for(chain))) {
    Draft* host = drafts[node];
    if (host != nullptr && (host->table.stints.empty() || host->table.stints.back().chain != chain.id()))
      host->table.stints.push_back(
          {.chain = chain.id(), .stints = stints_for(chain), .awaits_repair = awaits_repair(chain)});
  }
  if (!chain.duty) return;
  for (const Duty& duty : duties_of(*chain.duty)) {
    if (Draft* sink = drafts[sink_host(duty)])
      sink->table.duties.push_back({chain.id(), duty, is_attached_duty(chain)});
  }
}

void add_all_chains(const ledger::Tables& tables, std::vector<Draft>& drafts) {
  DraftsByNode by_node(tables.plant->nodes().size());
  for (Draft& draft : drafts) {
    for (const NodeIndex node : draft.recipient->hosted) by_node[node] = &draft;
  }
  std::vector<const Chain*> chains;
  tables.chains.for_each([&](const ChainPtr& chain) {
    if (chain) chains.push_back(chain.get());
  });
  in_waves(chains, [&](std::span<const Chain* const> wave) {
    ledger::prefetch_to_read(wave);
    for (const Chain* chain : wave) add_chain(*tables.plant, *chain, by_node);
  });
}

Briefing finish_table(const ledger::Tables& tables, Draft draft) {
  const auto tell = [&](const protocol::ToAgent& message) { Encoder(draft.briefing.table).put(message); };
  const auto end_of = [](const ledger::EndedDuty& ended) {
    return protocol::EndDuty{ended.chain, ended.duty.generation, ended.until_us, ended.duty.from_us};
  };
  protocol::Table& table = draft.table;
  table.epoch = tables.epoch;
  table.revision = draft.briefing.bookmark.revision = tables.revision;
  table.at_us = tables.time_us;
  table.probes = probes_at(*tables.plant, draft.recipient->hosted);
  for (protocol::SetStints& news : table.stints)
    std::tie(news.at_us, news.revision) = std::tie(table.at_us, table.revision);
  table.host_routes = host_routes_at(*tables.plant, draft.recipient->hosted);
  for (const protocol::HostRoute& route : table.host_routes) draft.briefing.far_ends.push_back(route.far);
  // In the order in which a subscriber would have got them.
  std::ranges::stable_sort(draft.to_send, {}, [](const auto& one) { return one.first->revision; });
  for (const auto& [chain, holding] : draft.to_send) {
    if (table.grants.size() == kGrantsInAPart) tell(protocol::TablePart{std::exchange(table.grants, {})});
    table.grants.push_back(install_for(*tables.plant, *chain, *holding));
  }
  for (const protocol::WayView& way : table.probes) {
    for (const NodeIndex end : {way.a, way.b}) {
      if (std::ranges::binary_search(draft.recipient->hosted, end))
        draft.briefing.far_ends.push_back(way.other_end(end));
    }
  }
  for (const ledger::EndedDuty& ended : draft.recipient->missed) table.ended.push_back(end_of(ended));
  tell(std::move(table));
  // A duty may also have begun while the agent was out of touch.
  for (const ledger::EndedDuty& ended : draft.recipient->missed) {
    tell(protocol::BeginDuty{ended.chain, ended.duty});
    tell(end_of(ended));
  }
  return std::move(draft.briefing);
}

}  // namespace

Welcome::Welcome(ledger::View view, std::vector<Recipient> recipients, const delivery::Store& counts)
    : view_(std::move(view)), recipients_(std::move(recipients)), has_tables_(true) {
  std::vector<Recipient*> by_node(view_->plant->nodes().size());
  Micros earliest_us = kNever;
  for (Recipient& recipient : recipients_) {
    earliest_us = std::min(earliest_us, recipient.informed_until);
    for (const NodeIndex node : recipient.hosted) by_node[node] = &recipient;
  }
  view_->for_each_ended(earliest_us, [&](const ledger::EndedDuty& ended) {
    if (!ended.was_told()) return;
    for (const Duty& duty : duties_of(ended.duty)) {
      Recipient* sink = by_node.at(sink_host(duty));
      if (sink != nullptr && ended.logged_us >= sink->informed_until && counts.is_counted(ended.chain))
        sink->missed.emplace_back(ended).duty = duty;
    }
  });
}

void Welcome::brief(absl::FunctionRef<void(Briefing)> take) const {
  std::vector<Draft> drafts;
  for (const Recipient& recipient : recipients_) {
    Draft draft = begin_draft(*view_, recipient);
    has_tables_ ? drafts.push_back(std::move(draft)) : take(std::move(draft.briefing));
  }
  if (has_tables_) add_all_chains(*view_, drafts);
  for (Draft& draft : drafts) take(finish_table(*view_, std::move(draft)));
}

}  // namespace hollowmere::feed
