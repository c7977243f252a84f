#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "controller/log_entry.h"
#include "replica/replica.h"
#include "server/relay.h"

namespace hollowmere::server {

// Passes the replica's notices on, in order, and decodes a follower's large entries on the way.
class EntryReader {
 public:
  struct Read {
    replica::Notice notice;
    std::shared_ptr<const controller::LogEntry> decoded;  // may be null
  };
  using OnRead = std::function<void(std::vector<Read>)>;

  EntryReader(replica::Member self, OnRead on_read) : self_(self), on_read_(std::move(on_read)) {}

  // For the replica's thread.
  void take(std::vector<replica::Notice> notices);
  [[nodiscard]] LoopThread& thread() { return relay_.thread; }

 private:
  replica::Member self_;
  OnRead on_read_;
  bool leading_ = false;  // a leader has its entries decoded already
  Relay relay_;
};

}  // namespace hollowmere::server
