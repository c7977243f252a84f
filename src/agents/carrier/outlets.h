#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "carrier/host.h"
#include "carrier/message.h"
#include "carrier/orders.h"

namespace hollowmere::carrier {

// Tells each sink of every cycle of its chain, once and in order: the first copy of the result, or why there is none
// as soon as no grant can still bring one. It goes on while the chain has no grant.
class Outlets {
 public:
  Outlets(Host& host, dataplane::Fabric& fabric, Report& report) : host_(host), fabric_(fabric), report_(report) {}

  // For each of the flow's sinks that is here.
  void install(const Flow& flow, const Moment& now);
  void remove(const Flow& flow, const Moment& now);
  void begin(const protocol::BeginDuty& begin, const Moment& now);
  void end(const protocol::EndDuty& end, const Moment& now);
  // Reports what this copy counts as: at once if it is bad news, and otherwise when the sink has taken it or missed it.
  void arrive(const Flow& flow, Message message, const Moment& now);
  void on_taken(const attachment::Taken& taken);

  void poll(const Moment& now);
  // In plant time.
  [[nodiscard]] Micros next_poll() const { return timers_.empty() ? kNever : timers_.begin()->first; }
  // After a step of the clock.
  void restart(const Moment& now);

 private:
  using Key = std::pair<std::string, NodeIndex>;  // the chain and its sink

  // How a grant or a duty lies in time.
  struct Timing {
    Revision generation = 0;
    std::int32_t period_us = 0;
    Rate rate;
    Micros phase_us = 0;
    Micros deadline_us = 0;
    Micros patience_us = 0;  // from the release, and no longer than the deadline
    // Of a grant in a change of spec. A source that hears of it late switches later.
    Micros from_us = 0;
    Micros until_us = kNever;
    Micros opens_us = kNever;  // from then on a frame is expected, even if none has ever come

    [[nodiscard]] bool has_cycles_of(const Timing& other) const {
      return period_us == other.period_us && rate == other.rate;
    }
  };

  struct Heard {
    Message message;
    Micros deadline_us = 0;
    std::vector<attachment::Origin> origins;
  };

  // What the good copies of one cycle's result count as.
  struct Receipt {
    std::optional<Fate> fate;
    std::vector<Outcome> copies;  // that wait for it
  };
  using ReceiptPtr = std::shared_ptr<Receipt>;

  struct Arrival {
    Timing timing;
    Heard heard;
    Outcome outcome;
  };

  // A spec with other cycles, which is told of once the present ones have ended.
  struct Successor {
    Timing timing;
    Micros release_us = 0;  // its first
    std::vector<Arrival> arrivals;
  };

  struct Outlet {
    const Key* key = nullptr;
    absl::btree_map<GrantId, Timing> grants;
    Timing timing;                // its cycles are those that are told; the rest is for when there is no grant
    Revision duty = 0;            // in force
    Revision ended = 0;           // the last duty that has ended
    Micros until_us = kNever;     // no later cycle is due
    std::int64_t next = kNever;   // the first cycle that has not been told, once it has begun
    std::int64_t first = kNever;  // of the cycles that it last passed to; that one is told before it passes on again
    Micros owed_us = -kNever;     // when the periods end that the source had turns for on grants that have gone
    Micros watched_from_us = -kNever;  // the process before this one may have told of earlier releases
    absl::btree_map<std::int64_t, Heard> waiting;
    absl::btree_map<std::int64_t, ReceiptPtr> receipts;  // by cycle, while its deadline has not passed
    std::optional<Successor> successor;
    Micros timer_us = kNever;
    Micros told_us = -kNever;  // the last instance that the sink has heard of
  };

  [[nodiscard]] Timing timing_of(const Flow& flow, std::size_t place) const;
  Outlet& outlet_of(Key key);
  void follow(Outlet& outlet, const Timing& timing, Micros release_us);
  void take(Outlet& outlet, Arrival& arrival);
  static bool has_ended(Outlet& outlet, bool is_overdue);
  void pass_to_successor(Outlet& outlet);
  static Timing slowest(const Outlet& outlet);
  static bool is_final(const Outlet& outlet, const Message& message);
  Micros open(Outlet& outlet, const Moment& now);
  void advance(Outlet& outlet, const Moment& now);
  void count(Receipt& receipt);
  void tell(Outlet& outlet, Heard heard, const Moment& now);

  Host& host_;
  dataplane::Fabric& fabric_;
  Report& report_;
  std::optional<Micros> began_local_;  // an earlier process may have told the sinks of what was released before
  std::uint64_t tags_ = 0;
  absl::btree_map<std::uint64_t, ReceiptPtr> awaited_;  // by tag
  std::map<Key, Outlet> outlets_;
  absl::btree_map<Key, Micros> closed_;  // the `told_us` of the latest that were erased, in case they open again
  absl::btree_set<std::pair<Micros, Key>> timers_;
};

}  // namespace hollowmere::carrier
