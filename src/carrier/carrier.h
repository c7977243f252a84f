#pragma once

// Moves the real frames of attached chains through their grants' slots, without I/O. `now` is the host's monotonic
// clock.
//
//   source ──► place in the budget ──timer──► link: parcels ──► next agent ──► place in the budget ── … ──► sink
//                                 └──timer──► stage: call ──► its answer ──► place in the budget
//
// A message takes the first chance that begins after it is really there. A timer that fires late makes it late for
// the next hop, which is the jitter that the plant's profiles must cover.

#include <absl/container/flat_hash_map.h>
#include <cstdint>
#include <deque>
#include <map>
#include <string>
#include <string_view>
#include <variant>

#include "carrier/calls.h"
#include "carrier/inbox.h"
#include "carrier/loss_meter.h"
#include "carrier/orders.h"
#include "carrier/outlets.h"
#include "carrier/slot_times.h"
#include "dataplane/reserve_arbiter.h"

namespace hollowmere::carrier {

struct Settings {
  std::uint64_t seed = 0;
  // Adds each link's `delay_us`, and a draw from each profile, to the real delays. That shows how a chain would fare on
  // the plant that is described. It is off because the real jitter then counts twice (journal/real-frames.md).
  bool injects_jitter = false;
};

class Carrier {
 public:
  Carrier(const Settings& settings, Host& host);

  // The control side has checked it.
  void obey(const Order& order, Micros now);
  // `from` is a neighbour that has proven who it is, named as in the Slice. `waited_us` is how long before `now` it
  // came.
  void on_parcel(std::string_view from, std::string_view bytes, Micros now, Micros waited_us = 0);
  void on_programs(attachment::Events events, Micros now);

  // Does one thing whose time has come, so that the caller can read the clock again. False if there is none.
  bool step(Micros now);
  [[nodiscard]] Micros next_step() const;

  // The caller takes what it holds, and leaves the counters.
  [[nodiscard]] Report& report() { return report_; }

 private:
  struct CallSource {
    GrantId grant = 0;
    Micros release_us = 0;
  };
  struct Arrive {
    Message message;
    Micros at_us = 0;
  };
  // A message that waits for its slots, or is in the middle of them.
  struct Depart {
    Message message;
    Flow::Held held;
    Pieces pieces;
    Micros until_us = 0;   // after which it is of no use to the next hop
    std::size_t sent = 0;  // pieces
    ParcelHead head;
  };
  using Task = std::variant<CallSource, Arrive, Depart>;

  struct Kept {
    Message message;
    Micros arrived_us = 0;
  };
  struct Crossing {
    Micros until_us = 0;
    protocol::Frame frame;
    std::size_t size = 0;
  };

  void set_time(Micros now) { now_ = {now, now + clock_.offset_us}; }
  void take(const SetClock& clock);
  void take(const protocol::Slice& slice);
  void take(const dataplane::Fault& fault);
  void take(const protocol::Install& install);
  void take(const Start& start);
  void take(const Stop& stop);
  void take(const SwitchOver& order);
  void take(const protocol::Remove& remove);
  void take(const protocol::BeginDuty& begin) { outlets_.begin(begin, now_); }
  void take(const protocol::EndDuty& end) { outlets_.end(end, now_); }

  void schedule(Micros at_us, Task task);
  void schedule_source(Flow& flow, Micros release_us);
  void run(CallSource task);
  void run(Arrive task);
  void run(Depart task);

  // Null unless the message's place is here, and works.
  Flow* flow_of(const protocol::Frame& frame);
  void receive(std::string_view from, std::string_view bytes, Micros came_us);
  void take_answers();
  void cross(const Flow& flow, Message message, Micros at_us);
  void arrive(Flow& flow, Message message, Micros at_us);
  void keep(const Flow& twin, const Message& message);
  bool send_on(Flow& fallback, Kept& kept);
  void enter_hop(Flow& flow, Message message, Micros arrived_us);
  Fate claim_slots(Flow& flow, Depart& task);
  void share_crossing(const Flow& flow, Depart& task, bool has_own_slots);
  void send_piece(Flow& flow, Depart task);
  void pass_news(Flow& flow, Message message);
  void transmit(const dataplane::Port& port, ParcelHead head, std::span<const std::byte> bytes);
  bool is_lost_on(const dataplane::Port& port);
  Micros injected(JitterIndex profile);
  void sweep();
  [[nodiscard]] Micros slot_us() const { return fabric_.timing().slot_us; }

  Settings settings_;
  Host& host_;
  std::uint64_t draws_;
  SetClock clock_;
  Moment now_;
  Report report_;
  dataplane::Fabric fabric_;
  dataplane::Flows flows_{fabric_, nullptr};
  dataplane::ReserveArbiter arbiter_{flows_, fabric_.timing()};
  Inbox inbox_{host_};
  Calls calls_{host_, report_};
  Outlets outlets_{host_, fabric_};
  std::multimap<Micros, Task> tasks_;                    // by plant time
  absl::flat_hash_map<GrantId, std::deque<Kept>> kept_;  // by fallback
  std::deque<Crossing> crossings_;                       // recent ones, in slots that a sibling may share
  std::string head_;
  absl::flat_hash_map<ResourceIndex, std::uint32_t> parcels_sent_;  // these two by port
  absl::flat_hash_map<ResourceIndex, LossMeter> losses_;
};

}  // namespace hollowmere::carrier
