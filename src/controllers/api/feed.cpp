#include "api/feed.h"

#include <fmt/format.h>

#include <algorithm>

#include "api/routes.h"
#include "format/write.h"

namespace hollowmere::api {
namespace {

constexpr std::size_t kBatchEvents = 512;
constexpr std::size_t kRecentBytes = 16 << 20;
// Writes are started in rounds. Each counts its bytes, and an amount that stands for the system call.
constexpr std::size_t kRoundBytes = 3 << 20;
constexpr std::size_t kWriteCostBytes = 64 << 10;
constexpr Micros kRoundPause = 500;
// The log and the answers may wait behind the streams in the queue of this host's link. So no round begins while that
// holds more of them than this. The first round after such a wait, or after a quiet time, is one write, and they grow
// from there.
constexpr std::size_t kMostBacklog = 8 << 10;
constexpr std::size_t kFirstRoundBytes = kWriteCostBytes;
constexpr Micros kQuietAfter = 100 * kMillisecond;
constexpr std::size_t kMaxWatchers = 10'000;
// For all watchers together. One that does not read keeps its last piece of the history in memory.
constexpr std::size_t kCatchUpEvents = 10 * kMaxWatchers;
constexpr Micros kBookmarkEvery = kSecond;
// A write costs about the same for one event as for many, so with more watchers the events gather for longer.
constexpr Micros kGatherPerWatcher = 25;
constexpr Micros kLeastGather = 500;

std::string bookmark(Revision revision) { return fmt::format("{{\"revision\":{}}}\n", revision); }

}  // namespace

Feed::Feed(server::Service& service, const Gate& gate, Tally& tally)
    : service_(service), gate_(gate), tally_(tally), signal_(std::make_shared<Signal>()) {
  signal_->executor = std::make_shared<Executor>("api-feed", 1, Priority::lower);
  service.on_events([this, signal = signal_] {
    if (signal->armed.exchange(false)) signal->executor->post([this] { pump(); });
  });
  executor()->post_after(kBookmarkEvery, [this] { check_quorum(); });
}

void Feed::watch(Call& call, Revision after, Revision revision) {
  if (tally_.watchers >= kMaxWatchers) return call.refuse(Reason::busy, "this controller has too many watchers");
  ++tally_.answers.at(200);
  ++tally_.watchers;
  const WatcherPtr watcher(new Watcher{call.exchange, call.request.authorization, call.caller, after},
                           [this](Watcher* gone) {
                             --tally_.watchers;
                             delete gone;
                           });
  executor()->post([this, watcher, revision] {
    watcher->era = era_;
    watcher->exchange.count_in(backlog_);
    watcher->exchange.begin({200, bookmark(watcher->cursor), "application/x-ndjson", {{"Cache-Control", "no-store"}}},
                            when_sent(watcher));
    if (std::exchange(live_, true)) return;
    head_ = revision;
    pump();
  });
}

std::optional<Feed::Batch> Feed::render(Revision after, std::size_t most) const {
  const auto events = service_.events(after, most);
  if (!events) return std::nullopt;
  const PlantPtr plant = service_.plant();
  auto lines = std::make_shared<std::string>();
  for (const ChainPtr& event : *events) {
    format::write_status(*lines, *event, *plant);
    *lines += '\n';
  }
  return Batch{after, events->empty() ? after : events->back()->revision, std::move(lines)};
}

void Feed::pump() {
  if (!live_) return;
  // Armed before the read, so that an event which the read misses wakes the feed again.
  signal_->armed = true;
  std::optional<Batch> batch = render(head_, kBatchEvents);
  if (!batch) return end_all();
  if (batch->last == head_) return;
  if (signal_->armed.exchange(false)) {
    const bool more = batch->last - head_ >= kBatchEvents;
    const Micros gather = std::max<Micros>(kLeastGather, kGatherPerWatcher * tally_.watchers);
    executor()->post_after(more ? 0 : gather, [this] { pump(); });
  }
  head_ = batch->last;
  recent_bytes_ += batch->lines->size();
  recent_.push_back(std::move(*batch));
  for (; recent_bytes_ > kRecentBytes; recent_.pop_front()) recent_bytes_ -= recent_.front().lines->size();
  for (WatcherPtr& watcher : std::exchange(idle_, {})) serve(std::move(watcher));
}

void Feed::serve(WatcherPtr watcher) {
  if (watcher->era == era_ && watcher->cursor >= head_) return idle_.push_back(std::move(watcher));
  due_.push_back(std::move(watcher));
  if (!dealing_) deal();
}

// Watchers share their threads with requests, which would wait behind a thousand writes that were started at once.
void Feed::deal() {
  const Micros now = monotonic_now();
  const bool is_link_full = *backlog_ > kMostBacklog;
  if (is_link_full || now - round_ended_us_ > kQuietAfter) round_bytes_ = kFirstRoundBytes;
  for (; !is_link_full && !due_.empty() && dealt_bytes_ < round_bytes_; due_.pop_front()) {
    dealt_bytes_ += kWriteCostBytes + bring_up(std::move(due_.front()));
  }
  dealing_ = is_link_full || dealt_bytes_ >= round_bytes_;
  if (!dealing_) return;
  if (!is_link_full) round_bytes_ = std::min(round_bytes_ + round_bytes_ / 2, kRoundBytes);
  round_ended_us_ = now;
  dealt_bytes_ = 0;
  executor()->post_after(kRoundPause, [this] { deal(); });
}

// Gives the number of bytes that it set on their way.
std::size_t Feed::bring_up(WatcherPtr watcher) {
  if (watcher->era != era_) {
    watcher->exchange.end();
    return 0;
  }
  auto batch = std::ranges::lower_bound(recent_, watcher->cursor, {}, &Batch::after);
  if (batch == recent_.end() || batch->after != watcher->cursor) {
    catch_up(std::move(watcher), batch == recent_.end() ? head_ : batch->after);
    return kRoundBytes;
  }
  std::vector<http::Piece> pieces;
  std::size_t bytes = 0;
  for (; batch != recent_.end() && bytes < kRoundBytes; ++batch) {
    pieces.push_back(batch->lines);
    bytes += batch->lines->size();
    watcher->cursor = batch->last;
  }
  send(std::move(watcher), std::move(pieces));
  return bytes;
}

void Feed::catch_up(WatcherPtr watcher, Revision until) {
  history_reader_->post([this, watcher = std::move(watcher), until] {
    const std::size_t share = std::min(kBatchEvents, kCatchUpEvents / std::max<std::size_t>(tally_.watchers, 1));
    const auto batch = render(watcher->cursor, std::min(share, until - watcher->cursor));
    if (!batch || batch->last == watcher->cursor) return watcher->exchange.end();
    watcher->cursor = batch->last;
    send(watcher, {batch->lines});
  });
}

void Feed::send(WatcherPtr watcher, std::vector<http::Piece> pieces) {
  const Micros now = monotonic_now();
  if (gate_.is_revoked(watcher->caller)) return watcher->exchange.end();
  // A token's file may have changed. This is asked about once a second, since a bookmark is sent when nothing else is.
  if (std::exchange(watcher->sent_us, now) / kBookmarkEvery != now / kBookmarkEvery &&
      gate_.identify(watcher->authorization).access == Access::anyone) {
    return watcher->exchange.end();
  }
  const http::Exchange exchange = watcher->exchange;
  exchange.send(std::move(pieces), when_sent(std::move(watcher)));
}

Executor::Task Feed::when_sent(WatcherPtr watcher) {
  return [this, watcher = std::move(watcher)] { executor()->post([this, watcher] { serve(watcher); }); };
}

// A stream from a controller that is cut off would look like a quiet plant. It ends, and its watcher goes elsewhere.
void Feed::check_quorum() {
  if (live_ && tally_.watchers == 0) end_all();
  if (!live_) return executor()->post_after(kBookmarkEvery, [this] { check_quorum(); });
  service_.call(controller::ReadRevision{}, [this, executor = executor()](const controller::Reply& reply) {
    executor->post([this, refusal = reply.refusal, revision = reply.revision] {
      if (!refusal) send_bookmarks(revision);
      if (refusal && refusal->reason != Reason::busy) end_all();
    });
    executor->post_after(kBookmarkEvery, [this] { check_quorum(); });
  });
}

void Feed::send_bookmarks(Revision revision) {
  const Micros quiet_since = monotonic_now() - kBookmarkEvery / 2;
  for (WatcherPtr& watcher : std::exchange(idle_, {})) {
    if (watcher->sent_us > quiet_since || watcher->cursor < revision) {
      idle_.push_back(std::move(watcher));
      continue;
    }
    auto line = std::make_shared<const std::string>(bookmark(watcher->cursor));
    send(std::move(watcher), {std::move(line)});
  }
}

void Feed::end_all() {
  ++era_;
  live_ = false;
  signal_->armed = false;
  recent_.clear();
  recent_bytes_ = 0;
  for (const WatcherPtr& watcher : std::exchange(idle_, {})) watcher->exchange.end();
}

void get_events(Call& call) {
  const std::optional<Revision> given = call.target.number("after");
  call.ask(controller::ReadRevision{}, [given](Call& call, controller::Reply& reply) {
    const Revision after = given.value_or(reply.revision);
    if (after <= reply.revision && call.context.service.events(after, 1)) {
      return call.context.feed.watch(call, after, reply.revision);
    }
    call.refuse(Reason::history_gone,
                fmt::format("revision {} is {}; read /v1/ledger and watch from its revision", after,
                            after > reply.revision ? "not of this ledger's history" : "older than the kept history"),
                reply.revision);
  });
}

}  // namespace hollowmere::api
