#pragma once

// Drives the forwarder with the real frames of attached chains, without I/O. `now` is the host's monotonic clock.
//
//   source ──► place in the budget ──timer──► link: parcels ──► next agent ──► place in the budget ── … ──► sink
//                                 └──timer──► stage: call ──► its answer ──► place in the budget
//
// A message takes the first chance that begins after it is really there. A timer that fires late makes it late for
// the next hop, which is the jitter that the plant's profiles must cover. Across passive switches a message is paced
// instead (carrier/paced_sending.cpp). carrier/parcels.cpp has what passes between two agents,
// and carrier/witnessing.cpp what the witnesses of states are shown.

#include <absl/container/flat_hash_map.h>
#include <array>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <variant>

#include "dataplane/forwarder.h"
#include "dispatch/shedder.h"
#include "ends/outlets.h"
#include "frames/drop_notes.h"
#include "frames/orders.h"
#include "frames/slot_times.h"
#include "turns/calls.h"
#include "wire/inbox.h"
#include "wire/loss_meter.h"
#include "wire/pacers.h"

namespace hollowmere::carrier {

struct Settings {
  std::uint64_t seed = 0;
  // Adds each link's `delay_us`, and a draw from each profile, to the real delays. That shows how a chain would fare on
  // the plant that is described. It is off because the real jitter then counts twice (journal/real-frames.md).
  bool injects_jitter = false;
};

class Carrier final : private dataplane::Forwarder<Message>::Driver {
 public:
  Carrier(const Settings& settings, Host& host);

  // The control side has checked it.
  void obey(const Order& order, Micros now);
  // `from` is a neighbour that has proven who it is, named as in the Slice. `waited_us` is how long before `now` it
  // came.
  void on_parcel(std::string_view from, std::string_view bytes, Micros now, Micros waited_us = 0);
  void on_programs(attachment::Events events, Micros now);
  // The host has dropped packets that were not read in time. Call it before the first parcel that came after them.
  void on_overflow(Micros now);

  // Does one thing whose time has come, so that the caller can read the clock again. False if there is none.
  bool step(Micros now);
  // Paced parcels that are due together leave together. Call this if other work comes before `step` has returned false.
  void flush() { pacers_.flush(); }
  [[nodiscard]] Micros next_step() const;

  // The caller takes what it holds, and leaves the counters.
  [[nodiscard]] Report& report() { return report_; }

 private:
  struct CallSource {
    GrantId grant = 0;
    Micros release_us = 0;
  };
  // The keeper at the frame's place sends the states back to their stages.
  struct ReturnStates {
    protocol::Frame frame;
    Micros at_us = 0;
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
    std::size_t sent = 0;  // pieces; a segment has one
    ParcelHead head;
    std::size_t stood_back = 0;
  };
  // A join's slots have ended. If it still lacks an input, the sinks must hear of those that did come.
  struct GiveUp {
    Label label;
  };
  using Task = std::variant<CallSource, ReturnStates, Arrive, Depart, GiveUp, protocol::Vacated>;

  // The class in which passive switches queue a parcel. What is not paced goes with the keep-alives.
  enum class Class : std::uint8_t { ordinary, keep_alives, reserved };

  struct Traffic {
    std::uint32_t parcels_sent = 0;
    std::size_t last_bytes = 0;  // in the last of those
    LossMeter losses;
    std::array<Micros, 2> told_local{-kNever, -kNever};  // of those received, and of those sent
  };
  struct Crossing {
    Micros until_us = 0;
    protocol::Frame frame;
    std::size_t size = 0;
    Micros taken_us = 0;
    Content content = Content::frame;
  };

  void set_time(Micros now) {
    const Micros long_ago = now - micros(timers::kLongStall);
    if (now_.local < long_ago && next_step() < long_ago) stints_.note_long_stall(now);
    now_ = {now, now + clock_.offset_us};
    stints_.note_time(now_);
    outlets_.note_time(now_);
  }
  void take(const SetClock& clock);
  void take(const protocol::Slice& slice);
  void take(const dataplane::Fault& fault);
  void take(const protocol::Install& install);
  void take(const Start& start);
  void take(Stop stop);
  void take(const Pause& pause) { flows_.pause(pause.grant, pause.pause_us); }
  void take(const SwitchOver& order);
  void take(const ClaimReserve& order);
  void take(const SendTest& order);
  void take(const MayMark& order) { marking_ = order; }
  void take(const protocol::AskVacate& ask) { schedule(now_.plant + ask.travel_us, protocol::Vacated{ask.revision}); }
  void take(const protocol::Testimony& testimony);
  void take(const Service& service);
  void take(const protocol::Remove& remove);
  void take(const protocol::SetStints& news);
  void take(const InferStints& order);
  void take(const Informed& order) { stints_.note_informed(order); }
  void take(const protocol::HostWord& word);
  void take(const protocol::BeginDuty& begin) { outlets_.begin(begin, now_); }
  void take(const protocol::EndDuty& end) { outlets_.end(end, now_); }

  void schedule(Micros at_us, Task task);
  void schedule_source(Flow& flow);
  void run(CallSource task);
  void run(ReturnStates task);
  void run(Arrive task);
  void run(Depart task);
  void run(GiveUp task);
  void run(protocol::Vacated task) { report_.vacated = task.revision; }

  // Null unless the place, or the hop, that the frame names is here and works.
  Flow* flow_at_place(const protocol::Frame& frame);
  Flow* flow_at_hop(const protocol::Frame& frame);
  void receive(std::string_view from, std::string_view bytes, Micros came_us);
  void take_refusal(std::string_view from, const protocol::Frame& frame);
  bool refuses(const Flow& flow, const ParcelHead& head);
  bool is_unwanted(const Flow& flow, const Message& message);
  void take_answers();
  void show_witness(const Flow& flow, Message returned);
  void tell_witnesses(Witness::Key keeper, const Recollection& notice);
  void take_notice(std::string_view from, const protocol::Frame& frame, std::string_view bytes);
  void pass_notice(const Flow& flow, std::uint32_t place, const Recollection& notice);
  void cross(const Flow& flow, Message message, Micros at_us);
  void hold(Flow& flow, Message message, const Flow::Held& held) override;
  void pass_news(Flow& flow, Message message) override;
  void deliver(Flow& flow, Message message, const Moment& now) override;
  void note_late(const Flow& flow, Message& message, std::uint32_t place, Micros at_us) override {
    drop_notes_.note_late(flow, message, place, at_us);
  }
  void share_crossing(const Flow& flow, Depart& task, bool has_own_slots);
  void send_piece(Flow& flow, Depart task);
  void send_paced(Flow& flow, Depart task);
  [[nodiscard]] SegmentPace pace_of(const Flow::Leg& segment) const;
  [[nodiscard]] Micros last_packet_by(const Flow& flow, const protocol::Frame& frame, Micros useful_until_us) const;
  [[nodiscard]] bool may_mark(const Flow& flow, const dataplane::Port& way) const;
  void fill_head(const Flow& flow, Depart& task) const;
  Micros injected_on(const dataplane::Port& port, const Depart& task);
  [[nodiscard]] net::DatagramRoute route_of(const dataplane::Port& port, Class kind) const;
  // Encodes it into `head_`, and returns how many of so many bytes fit behind it in a parcel with that room. The loss
  // of one that `is_counted` counts against the link.
  std::size_t write_head(const dataplane::Port& port, ParcelHead head, bool is_counted, std::size_t bytes,
                         std::size_t room = SIZE_MAX);
  void transmit(const dataplane::Port& port, const ParcelHead& head, std::span<const std::byte> bytes);
  void transmit_news(const dataplane::Port& port, const Message& message);
  Traffic& note_use(const PortUse& use);
  bool is_lost_on(const dataplane::Port& port);
  Micros injected(JitterIndex profile);
  void sweep();
  [[nodiscard]] Micros slot_us() const { return fabric_.timing().slot_us; }

  Settings settings_;
  Host& host_;
  std::uint64_t draws_;
  SetClock clock_;
  MayMark marking_;
  bool has_served_ = false;  // the grants that come before are those of the agent's first table
  Moment now_;
  Report report_;
  dataplane::Fabric fabric_;
  dataplane::Flows flows_{fabric_, nullptr};
  dataplane::Forwarder<Message> forwarder_{dataplane::Pace::real, fabric_.timing(), flows_, *this,
                                           report_.counters.messages_switched};
  DropNotes drop_notes_{report_, fabric_.timing()};
  Inbox inbox_{host_};
  Witness witness_;
  Calls calls_{host_, fabric_.timing(), report_, witness_};
  Stints stints_{fabric_, host_, settings_.seed};
  Outlets outlets_{host_, fabric_, stints_, report_, std::bind_front(&Carrier::tell_witnesses, this)};
  Pacers pacers_{host_};
  Shedder shedder_{report_};
  Micros overflow_us_ = -kNever;  // the plant time of the last
  // By grant and hop: the local time until which the agent at the far end wants no frames.
  absl::flat_hash_map<std::pair<GrantId, std::uint32_t>, Micros> refused_;
  std::multimap<Micros, Task> tasks_;  // by plant time
  std::deque<Crossing> crossings_;     // recent ones, in slots that a sibling may share
  std::string head_;
  absl::flat_hash_map<ResourceIndex, Traffic> traffic_;  // by port
};

}  // namespace hollowmere::carrier
