#pragma once

#include <deque>
#include <optional>
#include <span>

#include "dispatch/agenda.h"
#include "dispatch/injector.h"
#include "dispatch/pacer_claims.h"
#include "dispatch/table.h"
#include "wire/sender.h"

namespace hollowmere::carrier {

// Settles on what terms a message leaves for another agent: at which pace, in which class of the passive switches, and
// whether it may just name a sibling's bytes. The Sender does the rest.
class Exits {
 public:
  Exits(Table& table, Sender& sender, Injector& injector, Counters& counters)
      : table_(table), sender_(sender), injector_(injector), counters_(counters) {}

  void set_marking(const MayMark& marking) { marking_ = marking; }

  // The frame has a chance on the hop that it names, which may be a stage's.
  void claim(const Flow& flow, const protocol::Frame& frame) { claims_.claim(flow, frame, table_.now); }
  // For a message that has taken its slots. `has_own_slots` is false if they are only those of a sibling's copy.
  SendMore prepare(const Flow& flow, Depart task, bool has_own_slots);
  Sender::Progress advance(const Flow& flow, SendMore& task);

  // As Sender's calls of the same names. Nothing leaves for a neighbour that has no address.
  void transmit(const dataplane::Port& port, const ParcelHead& head, std::span<const std::byte> bytes);
  void transmit_news(const dataplane::Port& port, const Message& message);
  void transmit_test(ResourceIndex link);

  void sweep();
  // After a step of the clock.
  void restart() { crossings_.clear(); }

 private:
  // The class in which passive switches queue a parcel. What is not paced goes with the keep-alives.
  enum class Class : std::uint8_t { ordinary, keep_alives, reserved };

  struct Crossing {
    Micros until_us = 0;
    protocol::Frame frame;
    std::size_t size = 0;
    Micros taken_us = 0;
    Content content = Content::frame;
  };

  [[nodiscard]] bool may_mark(const Flow& flow, const dataplane::Port& way) const;
  // `queue` is for a reserved parcel.
  [[nodiscard]] Exit exit_of(const dataplane::Port& port, Class kind, QueueClass queue = QueueClass::large) const;
  // Returns the sibling's frame that has crossed with the same bytes, or else notes this one for its siblings.
  std::optional<protocol::Frame> share_crossing(const Flow& flow, const Depart& task, bool has_own_slots);

  Table& table_;
  Sender& sender_;
  Injector& injector_;
  Counters& counters_;
  MayMark marking_;
  PacerClaims claims_;
  std::deque<Crossing> crossings_;  // recent ones, in slots that a sibling may share
};

SegmentPace pace_of(const Flow::Leg& segment, const Table& table);
// Of a frame for a segment, which the next hop can use until `useful_until_us`.
Micros last_packet_by(const Flow& flow, const protocol::Frame& frame, Micros useful_until_us, const Table& table);

// The label with which a message reaches the far end of the link that it is held for.
Label label_beyond(const Flow& flow, const Depart& task, Micros slot_us);

}  // namespace hollowmere::carrier
