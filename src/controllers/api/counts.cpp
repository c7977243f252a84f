#include "api/counts.h"

#include <absl/container/flat_hash_map.h>
#include <algorithm>
#include <utility>

#include "api/activity.h"
#include "api/parts.h"
#include "delivery/own_rows.h"

namespace hollowmere::api {
namespace {

// 0.6 s for the steelworks' 3,000 chains.
constexpr Micros kKeptPerChain = 200;
constexpr Micros kKeptAtMost = 10 * kSecond;
// Each controller watches, so together they ask about as often as one caller may.
constexpr Micros kWatchPausePerChain = 3 * kKeptPerChain;
constexpr Micros kWatchPausePerAgent = 3 * kMillisecond;
constexpr Micros kLeastWatchPause = 2 * kSecond;

// The pool stops before the context is destroyed, and then drops an answer that comes late.
void ask(const Context& context, controller::Request question, std::function<void(const controller::Reply&)> then) {
  context.service.call(std::move(question), [pool = context.pool, then = std::move(then)](controller::Reply reply) {
    pool->post([then, reply = std::move(reply)] { then(reply); });
  });
}

// A chain that goes on missing is named again only when its entry is about to end. Plant time is `offset_us` behind the
// misses' clock.
std::vector<ledger::BelowPromise::Entry> unnoted_below_promise(const RecentMisses& misses, const ledger::Tables& tables,
                                                               Micros offset_us) {
  std::vector<ledger::BelowPromise::Entry> news;
  if (misses.empty()) return news;
  for_each_chain(tables, [&](const Chain& chain) {
    const Micros noted_us = tables.below_promise ? (*tables.below_promise)->until(chain.id()) : 0;
    if (noted_us > tables.time_us + 2 * kMostWatchPause) return;
    const std::optional<Micros> until_us = misses.below_promise_until(chain);
    if (until_us && *until_us - offset_us > noted_us + kLeastWatchPause)
      news.push_back({chain.id(), *until_us - offset_us});
  });
  return news;
}

// Puts what the sinks saw in the ledger. A follower measures only the gaps that the leader could not, for lack of
// readings.
void note_misses(const Context& context, const controller::Reply& reply) {
  if (!reply.view || !reply.cluster->plant_us) return;
  const Micros now_us = *reply.cluster->plant_us;
  const bool leads = reply.cluster->role.leader == reply.cluster->self;
  ledger::NoteGaps note = context.activity.with_outages(*reply.view, [&](const Outages& outages) {
    return outages.measure(*context.counts.misses(), monotonic_now() - now_us,
                           leads ? now_us : now_us - 2 * kMostWatchPause,
                           [&](const std::string& id) { return context.counts.has_counted(id); });
  });
  note.below_promise = unnoted_below_promise(*context.counts.misses(), *reply.view, monotonic_now() - now_us);
  if (note.gaps.empty() && note.below_promise.empty()) return;
  context.service.call(controller::Write{{std::move(note)}}, [](const controller::Reply&) {});
}

}  // namespace

std::vector<Delivery> deliveries_in(const controller::Reply& reply) {
  // Most plants need neither.
  absl::flat_hash_map<std::string_view, SpecPtr> live;
  absl::flat_hash_map<std::string_view, std::size_t> retired;
  std::vector<Delivery> rows;
  for (const auto& of_a_process : reply.tallies) rows.insert(rows.end(), of_a_process->begin(), of_a_process->end());
  if (reply.view) {
    for (Delivery& row : rows) disown_if_stale(row, *reply.view->plant);
  }
  const auto find_spec = [&](std::string_view id) -> SpecPtr {
    if (!reply.view) return nullptr;
    if (live.empty()) for_each_chain(*reply.view, [&](const Chain& chain) { live.emplace(chain.id(), chain.spec); });
    if (const auto found = live.find(id); found != live.end()) return found->second;
    const auto& archive = reply.view->retired;
    if (retired.empty()) {
      for (std::size_t at = archive.begin_position(); at < archive.end_position(); ++at)
        retired[archive.label(at)] = at;
    }
    const auto found = retired.find(id);
    return found == retired.end() ? nullptr : archive.item(found->second)->spec;
  };
  return by_chain(rows, find_spec);
}

std::shared_ptr<const Counts> CountsCache::find() {
  const std::lock_guard lock(mutex_);
  return monotonic_now() < good_until_us_ ? counts_ : nullptr;
}

void CountsCache::keep(std::shared_ptr<const Counts> counts) {
  const std::lock_guard lock(mutex_);
  good_until_us_ = monotonic_now() + std::min(kKeptAtMost, kKeptPerChain * std::ssize(counts->deliveries));
  counts_ = std::move(counts);
}

void CountsCache::note(std::vector<Delivery> deliveries) {
  auto next = std::make_shared<RecentMisses>(*misses());
  next->add(watched_, deliveries, monotonic_now());
  watched_ = std::move(deliveries);
  const std::lock_guard lock(mutex_);
  misses_ = std::move(next);
}

bool CountsCache::has_counted(const std::string& id) const {
  const auto found = std::ranges::lower_bound(watched_, id, {}, &Delivery::id);
  return found != watched_.end() && found->id == id && found->on_time > 0;
}

std::shared_ptr<const RecentMisses> CountsCache::misses() {
  const std::lock_guard lock(mutex_);
  return misses_;
}

void watch_counts(const Context& context, Micros pause) {
  context.pool->post_after(std::clamp(pause, kLeastWatchPause, kMostWatchPause), [&context, pause] {
    ask(context, controller::ReadDelivery{}, [&context, pause](const controller::Reply& reply) {
      if (reply.refusal) return watch_counts(context, pause);
      std::vector<Delivery> deliveries = deliveries_in(reply);
      const Micros next =
          std::max(kWatchPausePerChain * std::ssize(deliveries), kWatchPausePerAgent * std::ssize(reply.tallies));
      context.counts.note(std::move(deliveries));
      ask(context, controller::ReadCluster{}, [&context, next](const controller::Reply& cluster) {
        note_misses(context, cluster);
        watch_counts(context, next);
      });
    });
  });
}

void with_recent_counts(Call& call, std::function<void(Call&, const Counts&)> then) {
  if (const auto counts = call.context.counts.find()) return then(call, *counts);
  call.ask_anyway(controller::ReadDelivery{}, [then = std::move(then)](Call& call, controller::Reply& reply) {
    const auto counts =
        std::make_shared<const Counts>(Counts{reply.refusal, deliveries_in(reply), reply.unheard_agents});
    call.context.counts.keep(counts);
    then(call, *counts);
  });
}

}  // namespace hollowmere::api
