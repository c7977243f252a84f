#pragma once

// The rules by which a frame passes a grant's hops, for simulated and real frames alike: which hops take it from a
// place, when a join has its inputs, which slots it gets, and when a kept copy goes on over a fallback. A driver does
// the waiting and the moving.
//
//   arrive ──► for each hop that follows ──► Driver::hold ── its slots come ──► take_slots ──► arrive at its end
//      ├──► kept for a fallback          └─► Driver::pass_news, if it has no chance
//      └──► Driver::deliver, at a sink

#include <absl/container/flat_hash_map.h>
#include <algorithm>
#include <cstdint>
#include <deque>
#include <utility>
#include <vector>

#include "dataplane/budget.h"
#include "dataplane/flows.h"
#include "dataplane/joins.h"
#include "dataplane/reserve_arbiter.h"
#include "model/timers.h"

namespace hollowmere::dataplane {

enum class Pace : std::uint8_t {
  simulated,  // a frame carries its own time, so it can be served after the event
  real,
};

// What a frame gets when its slots on a hop have come.
enum class Passage : std::uint8_t {
  repeated,  // nothing: its instance has passed here already
  dropped,   // its fate says why
  shared,    // only slots in which a sibling's copy passes
  own,
};

// `Message` is a Frame, or has one beside its payload that `frame_in` finds.
template <class Message>
class Forwarder {
 public:
  // No call may call back.
  class Driver {
   public:
    // The message has a chance on the hop that its frame names. Call `take_slots` when that has come.
    virtual void hold(Flow& flow, Message message, const Flow::Held& held) = 0;
    // It is dropped, and crosses that hop without slots or payload.
    virtual void pass_news(Flow& flow, Message message) = 0;
    virtual void deliver(Flow& flow, Message message, const Moment& now) = 0;
    // It has just been dropped, since it was at that place too late for the hop that its frame names.
    virtual void note_late(const Flow& flow, Message& message, std::uint32_t place, Micros at_us) = 0;
    // Whether such a message may go on without its slots instead. If so, `hold_late` gets it in place of `hold`.
    virtual bool takes_late(const Flow& /*flow*/, Message& /*message*/, std::uint32_t /*place*/, Micros /*at_us*/) {
      return false;
    }
    virtual void hold_late(Flow& /*flow*/, Message /*message*/) {}

   protected:
    ~Driver() = default;
  };

  // `switched` counts the frames that go on over a fallback.
  Forwarder(Pace pace, const Timing& timing, Flows& flows, Driver& driver, std::uint64_t& switched)
      : pace_(pace), timing_(timing), flows_(flows), driver_(driver), switched_(switched) {}

  // The message was whole at that plant time, at the place that its frame names.
  void arrive(Flow& flow, Message message, Micros at_us, const Moment& now) {
    const Flow::Place& place = flow.places[frame_in(message).hop];
    if (is_stopped(place.node)) return;
    if (place.keeps) keep(flow, message, at_us, now);
    // Mostly it has one way to go, and needs no copy.
    if (place.next.size() == 1 && !place.is_sink() && flow.legs[place.next[0]].inputs <= 1)
      return enter(flow, place.next[0], std::move(message), at_us, now);
    for (const std::uint32_t hop : place.next) offer(flow, hop, {message, at_us}, now);
    if (place.is_sink()) driver_.deliver(flow, std::move(message), now);
  }

  // Capacity is spent only now, when it is known that the slots are still the grant's. `frame` is the one that goes on.
  Passage take_slots(Flow& flow, const Flow::Held& held, bool host_is_late, protocol::Frame& frame) {
    Flow::Leg& leg = flow.legs[frame.hop];
    if (!leg.served.is_new(frame.release_us / flow.period_us)) return Passage::repeated;
    if (!host_is_late && held.due_us <= flow.until_us) {
      const FrameSlots slots(flow, frame, timing_.slot_us);
      // A fallback's segments are booked in full, and not in the reserve.
      const bool may_pass = leg.is_paced || arbiter_.admits(flow, held, slots);
      const std::optional<std::int64_t> spent = may_pass ? spend(flow, held, slots, timing_.slot_us) : std::nullopt;
      if (spent) {
        leg.taken_until_us = std::max(leg.taken_until_us, held.due_us);
        return *spent > 0 ? Passage::own : Passage::shared;
      }
    }
    frame.fate = host_is_late ? protocol::Fate::host_lag : protocol::Fate::no_grant;
    frame.is_outranked = flow.is_fallback && arbiter_.is_outranked(flow, held);
    return Passage::dropped;
  }

  // The same for a real frame that starts outside its slots, in room that its driver has found.
  Passage take_free_room(Flow& flow, const Flow::Held& held, bool host_is_late, protocol::Frame& frame) {
    // A segment's rate is booked at all times, so there it has its own room still.
    if (flow.legs[frame.hop].is_paced) return take_slots(flow, held, host_is_late, frame);
    if (!flow.legs[frame.hop].served.is_new(frame.release_us / flow.period_us)) return Passage::repeated;
    if (!host_is_late && held.due_us <= flow.until_us) return Passage::own;
    frame.fate = host_is_late ? protocol::Fate::host_lag : protocol::Fate::no_grant;
    return Passage::dropped;
  }

  // A real frame takes its inputs from these.
  Joins<Message>& joins() { return joins_; }
  ReserveArbiter& arbiter() { return arbiter_; }

  // As Dataplane's calls of the same names.
  void switch_over(GrantId grant, const protocol::Defect& defect, const Moment& now) {
    Flow* fallback = flows_.find(grant);
    if (fallback == nullptr) return;
    if (defect.was_only_late) {
      fallback->defect.was_only_late = defect.until_us >= fallback->defect.until_us;
      return;
    }
    learn_of(*fallback, defect);
    const auto found = kept_.find(grant);
    if (found != kept_.end()) std::erase_if(found->second, [&](Kept& kept) { return send_on(*fallback, kept, now); });
  }
  void make_up(GrantId grant, const Clearance& clearance, Micros heard_us, const Moment& now) {
    Flow* fallback = flows_.find(grant);
    const auto found = kept_.find(grant);
    if (fallback == nullptr || found == kept_.end()) return;
    std::erase_if(found->second, [&](Kept& kept) {
      const FrameSlots slots(*fallback, frame_in(kept.input.message), timing_.slot_us);
      const Micros cleared_us = slots.in_plant_time(clearance.slot) * timing_.slot_us;
      if (cleared_us > heard_us || cleared_us + clearance.lag_us < heard_us) return false;
      return kept.turn.from_us < fallback->defect.from_us && send_from(*fallback, kept, kept.input.at_us, now);
    });
  }
  void remove(GrantId grant, Micros at_us, const Moment& now) {
    if (const Flow* flow = flows_.find(grant); flow != nullptr && !flow->removed()) arbiter_.note_freed(*flow, at_us);
    flows_.remove(grant, at_us, now);
    kept_.erase(grant);
  }

  // Call it now and then, to let go of what is over.
  void sweep(const Moment& now) {
    if (now.local < next_sweep_) return;
    next_sweep_ = now.local + micros(timers::kMaxLag);
    flows_.sweep(now);
    joins_.forget_if([&](GrantId, std::uint32_t, Micros until_us) { return until_us < now.plant; });
  }
  // A node that falls silent loses what it keeps.
  void drop_silenced() {
    const auto is_gone = [this](GrantId grant, std::uint32_t hop, Micros /*until_us*/ = 0) {
      const Flow* flow = flows_.find(grant);
      return flow == nullptr || hop >= flow->hops() || is_stopped(flow->legs[hop].node);
    };
    joins_.forget_if(is_gone);
    for (auto& one : kept_) std::erase_if(one.second, [&](const Kept& kept) { return is_gone(one.first, kept.hop); });
  }
  // After a step of the clock.
  void restart(const Moment& now) {
    kept_.clear();
    arbiter_.forget_freed();
    joins_.forget_if([](auto...) { return true; });
    for (Flow* flow : flows_.all()) flow->restart(now.plant);
  }

 private:
  struct Kept {
    Input<Message> input;
    std::uint32_t hop = 0;
    Turn turn;
  };

  bool drop_unless_taken_late(const Flow& flow, Message& message, std::uint32_t place, Micros at_us) {
    if (driver_.takes_late(flow, message, place, at_us)) return false;
    frame_in(message).fate = protocol::Fate::jitter;
    driver_.note_late(flow, message, place, at_us);
    return true;
  }

  void offer(Flow& flow, std::uint32_t hop, Input<Message> input, const Moment& now) {
    if (flow.legs[hop].inputs <= 1) return enter(flow, hop, std::move(input.message), input.at_us, now);
    protocol::Frame& frame = frame_in(input.message);
    if (frame.fate == protocol::Fate::on_time &&
        !place_in_budget(flow, on_hop(frame, hop), input.at_us, timing_.slot_us)) {
      const std::uint32_t place = std::exchange(frame.hop, hop);
      drop_unless_taken_late(flow, input.message, place, input.at_us);
      frame.hop = place;
    }
    const Micros until_us = turn_of(flow, on_hop(frame, hop), timing_.slot_us).until_us + micros(timers::kMaxLag);
    if (auto joined = joins_.add(flow, hop, std::move(input), until_us))
      enter(flow, hop, std::move(joined->message), joined->at_us, now);
  }

  void enter(Flow& flow, std::uint32_t hop, Message&& message, Micros at_us, const Moment& now) {
    protocol::Frame& frame = frame_in(message);
    const std::uint32_t place = std::exchange(frame.hop, hop);
    if (frame.fate == protocol::Fate::on_time) {
      if (const auto held = place_in_budget(flow, frame, at_us, timing_.slot_us)) {
        if (flow.is_fallback) arbiter_.claim(flow, *held);
        return driver_.hold(flow, std::move(message), *held);
      }
      if (!drop_unless_taken_late(flow, message, place, at_us)) return driver_.hold_late(flow, std::move(message));
    }
    if (flow.is_fallback) arbiter_.note_loss(flow, {.due_us = now.plant, .frame = frame});
    driver_.pass_news(flow, std::move(message));
  }

  void keep(const Flow& twin, Message message, Micros at_us, const Moment& now) {
    const Micros stale_us = now.plant - (pace_ == Pace::real ? 0 : micros(timers::kMaxLag));
    protocol::Frame& frame = frame_in(message);
    const std::uint32_t place = frame.hop;
    for (const auto& [fallback, keeping] : twin.fallbacks) {
      if (keeping.twin_place != place || fallback->removed()) continue;
      frame.grant = fallback->holding.id;
      frame.hop = keeping.place;
      if (!keeping.needs_notice) {
        offer(*fallback, keeping.hop, {message, at_us, false}, now);
        continue;
      }
      Kept kept{{message, at_us}, keeping.hop, turn_of(*fallback, on_hop(frame, keeping.hop), timing_.slot_us)};
      if (send_on(*fallback, kept, now)) continue;
      std::deque<Kept>& all = kept_[frame.grant];
      while (!all.empty() && all.front().turn.until_us < stale_us) all.pop_front();
      if (all.size() < kMaxHeld) all.push_back(std::move(kept));
    }
  }

  // Returns whether the frame has gone on. A simulated one waits for its turn, by which most false alarms are over, and
  // it stays if its last chance had passed before the node could know of the defect.
  bool send_on(Flow& fallback, Kept& kept, const Moment& now) {
    const protocol::Defect& defect = fallback.defect;
    // A defect that goes on is told again at each tick, and a real frame cannot wait to learn that it has.
    // A busy agent may hold those repeats up, so one that has lasted is taken to last as long again.
    const Micros lasted_us = defect.was_only_late ? 0 : defect.until_us - std::min(defect.from_us, defect.until_us);
    const Micros foresight_us =
        pace_ == Pace::real ? std::clamp(lasted_us, 2 * micros(timers::kTick), micros(timers::kMaxLag)) : 0;
    // Nor can it wait for its turn: a neighbour that was only late has lost it too.
    const Micros at_us = defect.ended || pace_ == Pace::real ? kept.input.at_us : kept.turn.from_us;
    if (at_us - (defect.ended ? 0 : foresight_us) > defect.until_us) return false;
    return send_from(fallback, kept, pace_ == Pace::real ? now.plant : defect.from_us, now);
  }

  bool send_from(Flow& fallback, Kept& kept, Micros known_us, const Moment& now) {
    protocol::Frame& frame = frame_in(kept.input.message);
    const SimulatedNode* node = fallback.legs[kept.hop].node;
    if (is_stopped(node) || known_us + node->skew_us > kept.turn.until_us ||
        !place_in_budget(fallback, on_hop(frame, kept.hop), known_us, timing_.slot_us))
      return false;
    ++switched_;
    offer(fallback, kept.hop, {std::move(kept.input.message), std::max(kept.input.at_us, known_us)}, now);
    return true;
  }

  Pace pace_;
  const Timing& timing_;
  Flows& flows_;
  Driver& driver_;
  std::uint64_t& switched_;
  ReserveArbiter arbiter_{flows_, timing_};
  Joins<Message> joins_{pace_ == Pace::real};
  Micros next_sweep_ = -kNever;
  absl::flat_hash_map<GrantId, std::deque<Kept>> kept_;  // by fallback, oldest first
};

}  // namespace hollowmere::dataplane
