#pragma once

#include <atomic>
#include <deque>
#include <memory>

#include "api/call.h"
#include "api/gate.h"

namespace hollowmere::api {

// The streams of GET /v1/events. Each event is rendered once, into a piece that all watchers share. A watcher that has
// fallen behind the recent pieces reads the history by itself, on another thread, until it has caught up.
// All but watch() runs on the feed's own thread.
class Feed {
 public:
  Feed(server::Service& service, const Gate& gate, Tally& tally);

  // Answers the call with every revision after `after`. The ledger has reached `revision`.
  void watch(Call& call, Revision after, Revision revision);

  // The owner stops them before it destroys the feed.
  [[nodiscard]] std::vector<ExecutorPtr> executors() const { return {executor(), history_reader_}; }

 private:
  // The revisions from after + 1 to last.
  struct Batch {
    Revision after = 0;
    Revision last = 0;
    http::Piece lines;
  };
  struct Watcher {
    http::Exchange exchange;
    std::string authorization;  // the stream ends when its token is revoked
    Gate::Caller caller;
    Revision cursor = 0;
    std::uint64_t era = 0;
    Micros sent_us = 0;
  };
  // Owned by one of the feed's lists, or by the write under way: one that fails takes its watcher with it.
  using WatcherPtr = std::shared_ptr<Watcher>;
  // What the controller's threads touch.
  struct Signal {
    ExecutorPtr executor;
    std::atomic<bool> armed = false;  // new events should wake the feed
  };

  [[nodiscard]] const ExecutorPtr& executor() const { return signal_->executor; }
  [[nodiscard]] std::optional<Batch> render(Revision after, std::size_t most) const;
  void pump();
  void serve(WatcherPtr watcher);
  void deal();
  std::size_t bring_up(WatcherPtr watcher);
  void catch_up(WatcherPtr watcher, Revision until);
  void send(WatcherPtr watcher, std::vector<http::Piece> pieces);
  Executor::Task when_sent(WatcherPtr watcher);
  void check_quorum();
  void send_bookmarks(Revision revision);
  void end_all();

  server::Service& service_;
  const Gate& gate_;
  const ExecutorPtr history_reader_ = std::make_shared<Executor>("api-history", 1, Priority::background);
  Tally& tally_;
  const std::shared_ptr<Signal> signal_;

  bool live_ = false;      // there are watchers, and head_ follows the ledger
  std::uint64_t era_ = 0;  // counts the times that all streams were ended
  Revision head_ = 0;
  std::deque<Batch> recent_;
  std::size_t recent_bytes_ = 0;
  std::vector<WatcherPtr> idle_;
  std::deque<WatcherPtr> due_;  // behind the head, and waiting for their turn
  std::size_t dealt_bytes_ = 0;
  std::size_t round_bytes_ = 0;
  Micros round_ended_us_ = -kNever;
  const http::Backlog backlog_ = std::make_shared<std::atomic<std::size_t>>(0);
  bool dealing_ = false;  // the next round is on a timer
};

}  // namespace hollowmere::api
