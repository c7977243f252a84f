#include "agent/hearsay.h"

#include <algorithm>

#include "model/graph.h"
#include "model/state.h"
#include "protocol/grants.h"

namespace hollowmere::agent {
namespace {

using dataplane::Moment;

// A cancel and a graph's new spec give a second's notice, which is to do for several agents in a row.
constexpr Micros kAskEvery = 50 * kMillisecond;

// A ledger that is said to be of a later time would keep out every true answer until then.
constexpr Micros kMostClockLead = 100 * kMillisecond;

// In either direction. Only an agent that the grant passes has been told of it.
bool crosses(const GrantTable::Entry& entry, ResourceIndex link) {
  return std::ranges::any_of(
      entry.hops(), [&](const Hop& hop) { return hop.resource == link || hop.resource == protocol::reversed(link); });
}

// The camera that it replaces is told to stop only once this one has said that it has heard, which it cannot. A
// migration to another host is held too, but its old grant stops at the instant in any case.
bool is_awaited(const GrantTable::Entry& entry, const GrantTable& grants) {
  const Spec& spec = *entry.holding.spec;
  const auto had_source = [&](const auto& other) {
    const protocol::HoldingView& old = other.second->holding;
    return (old.generation != entry.holding.generation || !old.is_held) &&
           std::ranges::count(sources_of(*old.spec), spec.source, &Source::node) > 0;
  };
  return entry.holding.is_held && senders_of(spec).size() == 1 && grants.is_source(entry) &&
         std::ranges::none_of(grants.of_chain(entry.holding.grant->chain), had_source);
}

// A successor may pass no neighbour that can tell of it, and the source would then never begin it. Its fallback's
// instant ends the old version too, though a fallback releases nothing.
bool would_leave_a_gap(const protocol::Terms& answer, const GrantTable::Entry& entry, const GrantTable& grants) {
  const GrantTable::Entry* twin = entry.holding.grant->is_fallback() ? grants.find(entry.holding.twin) : nullptr;
  if (twin != nullptr && twin->holding.is_held && !answer.is_held && grants.is_source(*twin)) return true;
  return answer.until_us != 0 && !answer.stop_us && grants.has_held_grant_unknown_to_neighbours(entry.holding.spec->id);
}

}  // namespace

void Hearsay::on_table(Micros at_us) {
  heard_us_ = at_us;
  told_us_.clear();
}

void Hearsay::on_news(Micros at_us) { heard_us_ = std::max(heard_us_, at_us); }

Micros Hearsay::known_us(GrantId grant) const {
  const auto told = told_us_.find(grant);
  return std::max(heard_us_, told != told_us_.end() ? told->second : 0);
}

void Hearsay::ask(const Moment& now) {
  if (now.local < next_ask_local_) return;
  next_ask_local_ = now.local + kAskEvery;
  for (const GrantTable::Entry* entry : grants_.all_attached()) {
    if (entry->is_withdrawn) continue;
    const protocol::Terms question{.grant = entry->holding.id, .known_us = known_us(entry->holding.id)};
    for (const Hop& hop : entry->hops()) {
      if (!is_link_resource(hop.resource)) continue;
      dataplane_.send(hop.resource, question, now);
      dataplane_.send(protocol::reversed(hop.resource), question, now);
    }
  }
}

// The grant passes this agent, and the other had it in an earlier ledger. So if it is not here, it has been removed.
void Hearsay::answer(const protocol::Terms& question, ResourceIndex back, const Moment& now) {
  protocol::Terms terms{.grant = question.grant, .known_us = known_us(question.grant), .is_answer = true};
  if (terms.known_us <= question.known_us) return;
  if (const GrantTable::Entry* entry = grants_.find(question.grant); entry != nullptr && !entry->is_withdrawn) {
    terms.from_us = entry->holding.from_us;
    terms.until_us = entry->holding.until_us;
    terms.is_held = entry->holding.is_held;
    if (entry->holding.phase == Phase::draining) terms.stop_us = entry->holding.stop_us;
  } else {
    terms.is_removed = true;
  }
  dataplane_.send(back, terms, now);
}

bool Hearsay::follow(const protocol::Terms& answer, ResourceIndex back, const Moment& now) {
  const GrantTable::Entry* entry = grants_.find(answer.grant);
  if (entry == nullptr || !crosses(*entry, back) || answer.known_us > now.plant + kMostClockLead) return false;
  if (entry->is_withdrawn || grants_.of_chain(entry->holding.grant->chain).empty() ||
      answer.known_us <= known_us(answer.grant) || !is_instant(answer.known_us) || !is_instant(answer.from_us) ||
      !is_instant(answer.until_us) || !is_instant(answer.stop_us.value_or(0)) ||
      (!answer.is_removed && (is_awaited(*entry, grants_) || would_leave_a_gap(answer, *entry, grants_))))
    return false;
  told_us_[answer.grant] = answer.known_us;
  if (answer.is_removed) {
    grants_.withdraw(answer.grant, now);
    return true;
  }
  protocol::Install install = *entry;
  protocol::HoldingView& holding = install.holding;
  auto own = std::tie(holding.from_us, holding.until_us, holding.is_held, holding.phase, holding.stop_us);
  const std::tuple told(answer.from_us, answer.until_us, answer.is_held,
                        answer.stop_us ? Phase::draining : holding.phase, answer.stop_us.value_or(holding.stop_us));
  if (own == told) return false;
  own = told;
  grants_.install(std::move(install), now);
  return true;
}

}  // namespace hollowmere::agent
