#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "dataplane/fabric.h"
#include "dataplane/sinks.h"
#include "dataplane/slot_meter.h"
#include "model/timers.h"
#include "protocol/grants.h"
#include "protocol/places.h"

namespace hollowmere::dataplane {

// Remembers which of the last 64 instances a hop has served. A source whose clock is set back releases some twice,
// and the second would take another chain's share of the slot.
class ReplayWindow {
 public:
  bool is_new(std::int64_t instance) {
    if (instance > newest_) {
      seen_ = instance - newest_ < 64 ? seen_ << (instance - newest_) : 0;
      newest_ = instance;
    }
    const std::uint64_t bit = newest_ - instance < 64 ? std::uint64_t{1} << (newest_ - instance) : 0;
    return (std::exchange(seen_, seen_ | bit) & bit) == 0;
  }

 private:
  std::int64_t newest_ = -kNever;
  std::uint64_t seen_ = 0;
};

// A source that was stalled tells the sink of the cycles that it slept through, this far back.
inline constexpr Micros kMaxCatchUp = 4 * micros(timers::kMaxLag);

struct Flow;

// The flows in this process that carry the same instances: those of one chain, with one period and phase.
struct Siblings {
  std::vector<Flow*> flows;
  absl::node_hash_map<std::tuple<ResourceIndex, Message, std::uint64_t>, SharedSlots>
      shared;  // and by the kind of seat, or the pacer
};

// A grant whose frames pass this process. What each frame needs is copied here and kept close together, since an
// agent's time goes on cache misses.
struct Flow {
  // Where a message is whole (protocol/places.h).
  struct Place {
    SimulatedNode* node = nullptr;               // null if it is elsewhere
    Port* entry = nullptr;                       // by which it came, if that is a link to here
    absl::InlinedVector<std::uint16_t, 4> next;  // the hops that take it
    Message message = Message::none;
    std::int32_t deadline_us = 0;  // of its sink
    std::int8_t sink = -1;         // its index in the spec, if one takes it
    bool keeps = false;            // for a fallback

    [[nodiscard]] bool is_sink() const { return sink >= 0; }
  };

  // A hop.
  struct Leg {
    SimulatedNode* node = nullptr;  // that serves it; null if that is elsewhere
    Port* port = nullptr;           // by which it leaves, if that is a link from here
    SharedSlots* shared = nullptr;  // if a sibling has some of the same slots
    const Seat* seat = nullptr;     // if it is one in a batch
    std::span<const Run> runs;
    std::int32_t work = 0;      // bytes on the wire, or slots of a lane
    std::int32_t queue_us = 0;  // of a segment: the longest stay in all of its queues together
    ReplayWindow served;
    Micros taken_until_us = -kNever;  // the end of the last slot that a frame has taken
    std::int32_t full_frame = 0;      // of a segment, on the wire
    bool is_link = false;
    bool is_paced = false;    // it is a whole segment, with one run
    std::uint8_t inputs = 0;  // the hops that it follows
    std::uint8_t needed = 0;  // of those
  };

  // A frame at a hop, until the end of the slot that completes it. Slots count from the start of its period.
  struct Held {
    Micros due_us = 0;
    protocol::Frame frame;
    std::int32_t ready = 0;
    std::int32_t done = 0;
    std::int32_t work = 0;  // the hop's when it came, whatever an edit has made of that since
  };

  std::vector<Held> held;  // simulated ones
  std::vector<Place> places;
  std::vector<Leg> legs;
  absl::InlinedVector<std::uint16_t, 8> hops_here;
  protocol::Places sources;  // those that are here
  Micros next_release_us = kNever;
  Micros released_us = -kNever;  // the last
  Micros stop_us = kNever;       // nothing is released from then on
  Micros pause_us = kNever;      // nor from then until the `from_us` of its holding
  Micros until_us = kNever;      // the budget is the grant's own until then
  Micros installed_us = -kNever;
  Micros loaded_local = 0;
  Micros parcel_local = -kNever;       // when a neighbour last sent a parcel on it
  std::optional<Micros> edited_local;  // while simulated frames of an earlier spec may be on their way
  std::int32_t release_us = 0;
  std::int32_t period_us = 0;
  Rate rate;
  std::int32_t deadline_us = 0;  // the latest of its sinks'
  std::int16_t frame_bytes = 0;
  std::uint8_t sinks_here = 0;  // a bit for each that has been expected
  bool is_fallback = false;
  bool has_released = false;   // since it was last started
  bool has_own_turns = false;  // of a real source: it leaves none to another grant, until it is to stop
  bool is_rescue = false;      // it came to a real source while its chain was displaced
  bool is_long = false;        // a tick's wait at each link would make its frames lag too far, so they wait for none
  protocol::HoldingView holding;
  std::vector<Run> runs;  // of the legs that are here
  std::vector<NodeIndex> path;
  std::vector<NodeIndex> hosts;  // these two as in protocol::Install
  std::vector<std::int32_t> queues_us;
  std::vector<std::string> ids;  // of its nodes, as programs are told them; empty if they are not known
  std::shared_ptr<Siblings> siblings;
  absl::InlinedVector<std::pair<Flow*, protocol::Keeping>, 1> fallbacks;  // whose frames are kept here
  // Of a fallback, where its twin's frames are kept.
  protocol::Defect defect{kNever, -kNever};  // the latest that it stands in for
  protocol::Bypass bypass;                   // the best of its recent reasons
  Micros bypass_local = -kNever;             // when that was last given
  std::size_t place = 0;                     // in Flows::all

  // After a step of the clock.
  void restart(Micros now_plant);
  // The next release, or kNever if the source has stopped. After a long stall it leaves out the oldest.
  Micros upcoming_release(Micros now_plant);
  Micros take_release() {
    has_released = true;
    released_us = next_release_us;
    return std::exchange(next_release_us, Cycles(*this).after(next_release_us, 1));
  }

  [[nodiscard]] std::size_t hops() const { return legs.size(); }
  [[nodiscard]] const Grant& grant() const { return *holding.grant; }
  [[nodiscard]] bool removed() const { return until_us != kNever; }
};

// The forwarding table. A removed flow stays for a while, for the frames that are still on their way.
class Flows {
 public:
  // `sinks` is null if another table counts for this one.
  Flows(Fabric& fabric, Sinks* sinks) : fabric_(fabric), sinks_(sinks) {}

  // A grant that it already has keeps its frames, and takes the new spec. Agents hear of an edit at different times,
  // and its proof does not cover a mix of two specs. So for a while simulated frames get the easier terms of both.
  void install(const protocol::Install& message, Micros loaded_local, const Moment& now);
  // As Dataplane's calls of the same names. The first returns the flow, if it has started only now.
  Flow* start(GrantId grant, Micros first_release_us);
  void stop(GrantId grant, Micros stop_us);
  void pause(GrantId grant, Micros pause_us);
  void remove(GrantId grant, Micros at_us, const Moment& now);
  // Call it whenever the fabric has been configured.
  void resolve(const Moment& now);
  // Call it when ports have been closed, which only removed flows may have crossed.
  void resolve_removed(const Moment& now);
  // Call it now and then, to let go of removed grants and of earlier specs.
  void sweep(const Moment& now);

  [[nodiscard]] Flow* find(GrantId grant) {
    const auto found = flows_.find(grant);
    return found == flows_.end() ? nullptr : found->second.get();
  }
  [[nodiscard]] const Flow* find(GrantId grant) const {
    const auto found = flows_.find(grant);
    return found == flows_.end() ? nullptr : found->second.get();
  }
  void prefetch(GrantId grant) const { flows_.prefetch(grant); }
  [[nodiscard]] const std::vector<Flow*>& all() const { return all_; }
  [[nodiscard]] bool has_long() const { return long_ > 0; }
  // Changes whenever a flow does.
  [[nodiscard]] std::uint64_t version() const { return version_; }

 private:
  Flow& add(const protocol::Install& message, Micros loaded_local);
  void resolve(Flow& flow, const Moment& now);
  void resolve_hop(Flow& flow, const WalkedHop& hop);
  void resolve_sinks(Flow& flow, const Moment& now);
  void erase(const Flow& flow);
  static void relate(Siblings& siblings);

  Fabric& fabric_;
  Sinks* sinks_;
  absl::flat_hash_map<GrantId, std::unique_ptr<Flow>> flows_;  // finding one does not touch it
  std::vector<Flow*> all_;
  std::size_t long_ = 0;
  std::uint64_t version_ = 1;
  absl::flat_hash_map<std::tuple<ChainKey, std::int32_t, Rate, std::int32_t>, std::weak_ptr<Siblings>> siblings_;
  std::deque<std::pair<Micros, GrantId>> removed_;  // by local time
  std::deque<std::pair<Micros, GrantId>> edited_;   // the same
};

}  // namespace hollowmere::dataplane
