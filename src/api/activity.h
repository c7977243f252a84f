#pragma once

#include <absl/container/flat_hash_map.h>
#include <deque>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "api/json.h"
#include "api/misses.h"
#include "server/service.h"

namespace hollowmere::api {

// What has happened of late, in a size that does not grow with the rate of changes: the last revisions, this
// controller's last refusals, and the last failovers. For any thread.
class Activity {
 public:
  void note_refusal(std::string id, RefusalPtr refusal, Revision revision);

  // Gives the outages that are over the gaps that their sinks saw. Plant time is `offset_us` behind the misses' clock.
  void measure(const server::Service& service, Revision revision, const RecentMisses& misses, Micros offset_us);

  struct Wanted {
    std::size_t limit = 100;         // of refusals, and of each failover's chains
    std::optional<Micros> failover;  // only the one that began then
  };

  // Catches up with the history as far as `revision`, and adds "events", "refusals" and "failovers".
  void report(Object& out, const server::Service& service, Revision revision, const Plant& plant, const Wanted& wanted);

 private:
  struct Refused {
    std::string id;
    RefusalPtr why;
    Revision revision = 0;
    Micros noted_us = 0;  // on this host's clock
  };
  struct Outage {
    SpecPtr spec;
    Micros from_us = 0;
    Micros to_us = kNever;
    State outcome = State::displaced;
    Micros silent_us = 0;  // when the part that failed was last heard
    GrantPtr before;
    GrantPtr after;
    std::optional<Micros> gap_us;  // from then until the first release on a new grant, unless it is measured
    bool measured = false;
  };
  // Outages that began close together.
  struct Failover {
    std::vector<Outage> outages;
    std::set<PartIndex> parts;
    absl::flat_hash_map<std::string, std::size_t> open;  // the outages that have not ended
  };

  void catch_up(const server::Service& service, Revision revision);
  void take(const Chain& chain);
  void begin_outage(const Chain& chain);
  static void add_outage(Object& out, const Outage& outage, const Plant& plant);
  static void add_failover(Object& out, const Failover& failover, const Plant& plant, std::size_t limit);

  // Each list has the newest in front.
  std::mutex refusals_mutex_;  // its own, so that no decision waits for a report
  std::deque<Refused> refusals_;

  std::mutex mutex_;
  Revision cursor_ = 0;
  std::deque<ChainPtr> events_;
  std::deque<Failover> failovers_;
};

}  // namespace hollowmere::api
