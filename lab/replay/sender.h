#pragma once

#include <absl/container/flat_hash_map.h>
#include <atomic>
#include <boost/json/value.hpp>
#include <string_view>
#include <vector>

#include "client/client.h"
#include "replay/replay.h"

namespace hollowmere::lab {

// Notes a status or an error, which has just come, as the outcome of an event.
void note_result(Recording::Outcome& outcome, const boost::json::value& result);

// Sends some chains' timed events, each when it is due. It never waits for a reply, except that a chain's own events
// go one after another. Senders write only their own events' outcomes, so each can have a thread.
class Sender {
 public:
  Sender(const client::Settings& settings, Recording& recording, Record* record)
      : client_(settings), recording_(recording), record_(record) {}

  // In the scenario's order.
  void add(std::size_t event) { events_.push_back(event); }
  // Returns when all have been answered, or soon after `stop` is set.
  void play(const std::atomic<bool>& stop);

  [[nodiscard]] client::Client& client() { return client_; }

 private:
  void send_due();
  void send(std::size_t event, bool overdue);
  void answered(std::size_t event, const client::Response& response);

  client::Client client_;
  Recording& recording_;
  Record* record_;
  std::vector<std::size_t> events_;
  std::size_t next_ = 0;
  absl::flat_hash_map<std::string_view, std::vector<std::size_t>> lines_;  // events behind a chain's open request
};

}  // namespace hollowmere::lab
