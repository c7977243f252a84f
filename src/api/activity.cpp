#include "api/activity.h"

#include <algorithm>
#include <ranges>
#include <tuple>

#include "api/cluster.h"
#include "api/routes.h"

namespace hollowmere::api {
namespace {

constexpr std::size_t kKeptEvents = 40;
constexpr std::size_t kKeptRefusals = 1'000;
constexpr std::size_t kKeptFailovers = 20;
constexpr std::size_t kShownParts = 20;
constexpr std::size_t kMaxOutages = 100'000;  // in one failover
constexpr Micros kFailoverGap = 2 * kSecond;
constexpr Micros kCountedWithin = 500 * kMillisecond;  // of a cycle's deadline
constexpr Revision kLookBack = 100'000;
constexpr std::size_t kReadEvents = 2'048;

template <class Item>
void keep(std::deque<Item>& items, Item item, std::size_t most) {
  items.push_front(std::move(item));
  if (items.size() > most) items.pop_back();
}

// The first revision from `after` on from which the history is kept.
Revision kept_from(const server::Service& service, Revision after, Revision revision) {
  return *std::ranges::partition_point(std::views::iota(after, revision),
                                       [&](Revision from) { return !service.events(from, 1); });
}

// Null if the chain releases on none.
const Holding* carrier_of(const Chain& chain) {
  const auto found = std::ranges::find_if(
      chain.grants, [](const Holding& one) { return one.phase == Phase::active && !one.grant->is_fallback(); });
  return found == chain.grants.end() ? nullptr : &*found;
}

// The grant that the failure hit, if the chain still holds it.
GrantPtr broken_grant_of(const Chain& chain) {
  const auto found = std::ranges::find_if(
      chain.grants, [](const Holding& one) { return one.phase != Phase::installing && !one.grant->is_fallback(); });
  return found == chain.grants.end() ? nullptr : found->grant;
}

void add_edge_nodes(Object& out, std::string_view name, const GrantPtr& grant, const Plant& plant) {
  std::vector<PartIndex> nodes;
  for (const Hop& hop : grant ? std::span(grant->hops) : std::span<const Hop>()) {
    if (!is_link_resource(hop.resource) && plant.has_part(part_of(hop.resource)))
      nodes.push_back(part_of(hop.resource));
  }
  out.list(name, nodes, [&](PartIndex part) { return plant.part_id(part); });
}

}  // namespace

void Activity::note_refusal(std::string id, RefusalPtr refusal, Revision revision) {
  const std::lock_guard lock(refusals_mutex_);
  keep(refusals_, {std::move(id), std::move(refusal), revision, monotonic_now()}, kKeptRefusals);
}

void Activity::catch_up(const server::Service& service, Revision revision) {
  if (cursor_ >= revision) return;
  const Revision start = kept_from(service, std::max(cursor_, revision - std::min(revision, kLookBack)), revision);
  // Across a gap there is no telling when an outage ended.
  if (start != cursor_) std::erase_if(failovers_, [](const Failover& failover) { return !failover.open.empty(); });
  for (cursor_ = start; cursor_ < revision;) {
    const auto events = service.events(cursor_, std::min(kReadEvents, revision - cursor_));
    if (!events || events->empty()) return;
    for (const ChainPtr& event : *events) take(*event);
    for (const ChainPtr& event : std::span(*events).last(std::min(kKeptEvents, events->size()))) {
      keep(events_, event, kKeptEvents);
    }
    cursor_ = events->back()->revision;
  }
}

void Activity::take(const Chain& chain) {
  for (Failover& failover : failovers_) {
    const auto open = failover.open.find(chain.id());
    if (open == failover.open.end()) continue;
    if (chain.state == State::displaced || chain.state == State::admitted) return;
    Outage& outage = failover.outages[open->second];
    outage.to_us = chain.changed_us;
    outage.outcome = chain.state;
    if (const Holding* carrier = chain.over() ? nullptr : carrier_of(chain)) {
      outage.after = carrier->grant;
      if (carrier->start_us >= outage.silent_us) outage.gap_us = carrier->start_us - outage.silent_us;
    }
    failover.open.erase(open);
    return;
  }
  if (chain.state == State::displaced) begin_outage(chain);
}

void Activity::begin_outage(const Chain& chain) {
  if (failovers_.empty() || chain.changed_us - failovers_.front().outages.back().from_us > kFailoverGap ||
      failovers_.front().outages.size() >= kMaxOutages) {
    keep(failovers_, {}, kKeptFailovers);
  }
  Failover& failover = failovers_.front();
  failover.open.emplace(chain.id(), failover.outages.size());
  failover.outages.push_back({.spec = chain.spec,
                              .from_us = chain.changed_us,
                              .silent_us = chain.displacement ? chain.displacement->since_us : chain.changed_us,
                              .before = broken_grant_of(chain)});
  if (chain.trouble && (*chain.trouble)->part) failover.parts.insert(*(*chain.trouble)->part);
}

void Activity::measure(const server::Service& service, Revision revision, const RecentMisses& misses,
                       Micros offset_us) {
  const std::lock_guard lock(mutex_);
  catch_up(service, revision);
  for (Failover& failover : failovers_) {
    for (Outage& outage : failover.outages) {
      if (outage.measured || outage.outcome != State::running) continue;
      const Spec& spec = *outage.spec;
      const auto missed = misses.missed_around(spec.id, outage.silent_us + offset_us,
                                               outage.to_us + spec.deadline_us + kCountedWithin + offset_us);
      if (!missed) continue;
      outage.gap_us = static_cast<Micros>(*missed) * Cycles(spec).length_us();
      outage.measured = true;
    }
  }
}

void Activity::add_outage(Object& out, const Outage& outage, const Plant& plant) {
  out.add("id", outage.spec->id)
      .add("state", name_of(outage.outcome))
      .add("from_us", outage.from_us)
      .add("to_us", outage.to_us == kNever ? std::nullopt : std::optional(outage.to_us))
      .add("gap_us", outage.gap_us)
      .add("measured", outage.measured);
  add_edge_nodes(out, "was_on", outage.before, plant);
  add_edge_nodes(out, "went_to", outage.after, plant);
}

void Activity::add_failover(Object& out, const Failover& failover, const Plant& plant, std::size_t limit) {
  out.add("began_us", failover.outages.front().from_us).add("chains", failover.outages.size());
  for (const State state : {State::displaced, State::running, State::revoked, State::retired}) {
    out.add(name_of(state), std::ranges::count(failover.outages, state, &Outage::outcome));
  }
  out.add("longest_gap_us", std::ranges::max_element(failover.outages, {}, &Outage::gap_us)->gap_us);
  // An answer from an older revision than the last report's may not know the newest parts.
  const auto known = [&](PartIndex part) { return plant.has_part(part); };
  out.add("part_count", failover.parts.size());
  std::vector<PartIndex> parts;
  std::ranges::copy_if(failover.parts, std::back_inserter(parts), known);
  // A node explains the links around it.
  std::ranges::stable_partition(parts, std::not_fn(is_link_part));
  parts.resize(std::min(parts.size(), kShownParts));
  out.objects("parts", parts, [&](Object& entry, PartIndex part) {
    entry.add(is_link_part(part) ? "link" : "node", plant.part_id(part));
  });
  std::vector<const Outage*> longest;
  longest.reserve(failover.outages.size());
  for (const Outage& outage : failover.outages) longest.push_back(&outage);
  const auto shown = std::span(longest).first(std::min(limit, longest.size()));
  std::ranges::partial_sort(longest, longest.begin() + std::ssize(shown), std::greater(), [](const Outage* outage) {
    // The address settles ties, so that rows keep their places.
    return std::tuple(outage->outcome != State::running, outage->gap_us, outage->to_us - outage->from_us, outage);
  });
  out.objects("longest", shown, [&](Object& entry, const Outage* outage) { add_outage(entry, *outage, plant); });
}

void Activity::report(Object& out, const server::Service& service, Revision revision, const Plant& plant,
                      const Wanted& wanted) {
  std::unique_lock refusals_lock(refusals_mutex_);
  const std::vector<Refused> refusals(
      refusals_.begin(), refusals_.begin() + static_cast<std::ptrdiff_t>(std::min(wanted.limit, refusals_.size())));
  out.add("refusal_count", refusals_.size());
  refusals_lock.unlock();
  out.objects("refusals", refusals, [](Object& entry, const Refused& refused) {
    entry.add("id", refused.id)
        .add("revision", refused.revision)
        .add("age_us", monotonic_now() - refused.noted_us)
        .add("reason", name_of(refused.why->reason))
        .add("message", refused.why->message);
  });

  const std::lock_guard lock(mutex_);
  catch_up(service, revision);
  out.objects("events", events_, [](Object& entry, const ChainPtr& chain) {
    entry.add("id", chain->id())
        .add("revision", chain->revision)
        .add("state", name_of(chain->state))
        .add("at_us", chain->changed_us)
        .add("grants", chain->grants.size());
    if (chain->trouble)
      entry.add("reason", name_of((*chain->trouble)->reason)).add("message", (*chain->trouble)->message);
  });
  std::vector<const Failover*> failovers;
  for (const Failover& one : failovers_) {
    if (!wanted.failover || wanted.failover == one.outages.front().from_us) failovers.push_back(&one);
  }
  out.objects("failovers", failovers,
              [&](Object& entry, const Failover* one) { add_failover(entry, *one, plant, wanted.limit); });
}

// This must go on working while a leader is being elected, so it shows what this controller knows.
void get_activity(Call& call) {
  Activity::Wanted wanted{.failover = call.target.number("failover")};
  wanted.limit = call.target.number("limit").value_or(wanted.limit);
  call.ask(controller::ReadCluster{}, [wanted](Call& call, controller::Reply& reply) {
    call.answer(json([&](Object& out) {
      add_cluster_summary(out, reply, call.context);
      if (reply.view)
        call.context.activity.report(out, call.context.service, reply.view->revision, *reply.view->plant, wanted);
    }));
  });
}

}  // namespace hollowmere::api
