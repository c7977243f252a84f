#pragma once

#include <absl/container/flat_hash_map.h>
#include <atomic>
#include <boost/json/value.hpp>
#include <future>
#include <mutex>

#include "client/client.h"
#include "model/chain.h"
#include "replay/record.h"

namespace hollowmere::lab {

// One revision of a chain, and when it was first heard of.
struct Change {
  Micros at = 0;
  Revision revision = 0;
  State state = State::admitted;
  std::int32_t period_us = 0;
  std::vector<PartIndex> parts;  // on the paths of all its grants; sorted
  std::vector<PartIndex> named;  // what its status says has failed; a link comes with its ends
};

using Timeline = std::vector<Change>;
using Timelines = absl::flat_hash_map<std::string, Timeline>;

// Records the event stream on a thread of its own, starting from the present ledger.
class EventRecorder {
 public:
  struct Position {
    Revision revision = 0;
    std::size_t unsettled = 0;  // chains that are admitted or displaced
    std::size_t gaps = 0;       // times that it fell behind the kept history and read the ledger instead
  };

  // Called on the recording thread: for each status of a ledger that it reads, with no line, and for each line of each
  // controller's stream.
  using Observer = std::function<void(const boost::json::value& status, std::string_view line)>;

  // With `faults` it notes paths, and listens to every controller, so that a silent one delays no news.
  EventRecorder(const client::Settings& settings, PlantPtr plant, bool faults, Observer observer, Record* record);
  ~EventRecorder();

  // Passes on what has gone wrong on the thread.
  Position position();
  Timelines finish();

 private:
  void listen(const client::Settings& settings);
  boost::json::value read_ledger(const client::Settings& settings);
  void note(const boost::json::value& status);
  [[nodiscard]] std::vector<PartIndex> parts_in(const boost::json::value& status) const;

  PlantPtr plant_;
  bool faults_;
  Observer observer_;
  Record* record_;
  std::mutex mutex_;
  Timelines timelines_;
  Position position_;
  std::atomic<bool> stop_{false};
  std::future<void> listener_;
};

}  // namespace hollowmere::lab
