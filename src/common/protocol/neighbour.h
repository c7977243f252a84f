#pragma once

// What neighbouring agents say to each other. A datagram is a Header and then any number of Records.
// The dataplane fills in the `link` of a record as it sends it.

#include <cstddef>
#include <cstdint>
#include <optional>
#include <variant>

#include "base/tags.h"
#include "model/chain.h"
#include "protocol/link_report.h"
#include "protocol/way.h"

namespace hollowmere::protocol {

// Leaves room within a 1,500-byte packet for IPv6, UDP, the sender's address and a message authentication code.
inline constexpr std::size_t kMaxDatagramBytes = 1'360;

// What became of one instance. Of several copies, the greatest counts.
enum class Fate : std::uint8_t { lost, no_grant, host_lag, jitter, absent, overran, failed, too_large, on_time };

struct Header {
  std::uint32_t version = 0;
  std::uint32_t stream = 0;  // a new one starts its numbers again
  std::uint64_t number = 0;  // counts up from 1
  LinkName way = 0;          // if the stream is that way's alone, since the way has addresses of its own
  PACKED_FIELDS;
};

// As a KeepAlive's `distance`. No report is relayed further than this.
inline constexpr std::uint8_t kNoWayToControllers = 64;

// Each end of a link sends one at each tick. It is BFD's control packet, with timestamps.
struct KeepAlive {
  // The last one that came the other way.
  struct Echo {
    std::uint16_t discriminator = 0;
    Micros transit_us = 0;  // from its stamp to its arrival, by the two clocks without their corrections
    PACKED_FIELDS;
  };

  // As `deaf_ms`: what was overdue has come, and nothing was lost.
  static constexpr std::uint16_t kOnlyLate = 1;

  LinkName link = 0;
  std::uint16_t discriminator = 0;  // new at each start of the process
  std::uint16_t sequence = 0;       // counts ticks that it has run, so a stall leaves no gap and a loss does
  // For how long the sender has heard nothing usable, once that is overdue. The receiver turns to its fallbacks. From
  // the detection time on it also tells the controllers, since the sender may be unable to.
  std::uint16_t deaf_ms = 0;
  std::uint8_t stalls_ms = 0;  // how late the sender's host has made it of late
  Micros sent_us = 0;          // plant time, by the sending host's clock
  Micros correction_us = 0;    // all that the controllers have added to that clock
  Micros age_us = 0;           // as a Frame's: from the simulated network card's stamp until it is on the wire
  std::optional<Echo> echo;
  // How many agents lie between the sender and a controller that answers (agent/report_relay.h).
  std::uint8_t distance = kNoWayToControllers;
  PACKED_FIELDS;
};

// An instance on its way to `hop`, or to the sink after the last one. Once dropped, it carries only the news.
struct Frame {
  GrantId grant = 0;
  std::uint32_t hop = 0;
  Fate fate = Fate::on_time;
  bool is_outranked = false;  // on a fallback: it was dropped since the reserve went to a better claim
  Micros release_us = 0;
  Micros age_us = 0;  // from the release to its virtual arrival there
  PACKED_FIELDS;
};

// Passes from the source to the sink as each hop gets ready for an installing grant, and then back as the answer.
struct Probe {
  GrantId grant = 0;
  std::uint32_t place = 0;  // in the path
  bool answer = false;
  LinkName link = 0;     // that it is crossing
  bool flowing = false;  // in an answer: the sink has had a word over the grant, or needs none
  PACKED_FIELDS;
};

// A time in which a link was not heard. If that goes on, it is told again at each tick with a later end.
struct Defect {
  Micros from_us = 0;
  Micros until_us = 0;
  bool confirmed = false;  // for long enough to be reported as silent
  bool ended = false;
  bool was_only_late = false;  // it has ended and nothing was lost, so no frame is sent for it
  bool is_doubted = false;     // its witness hears no other neighbour, or has only just begun to, so it may be deaf
  bool operator==(const Defect&) const = default;
  PACKED_FIELDS;
};

// What a fallback has been started for. Nobody can tell a dead link from a dead node beyond it.
struct Bypass {
  // The failure of which of the two the ledger has kept reserve for this fallback.
  enum Reserve : std::uint8_t { none, for_link, for_node };

  Reserve reserve = for_link;
  std::optional<NodeIndex> far_node;  // unless that is known to live
  bool operator==(const Bypass&) const = default;
  PACKED_FIELDS;
};

// Passes downstream along a fallback that carries. It waits for no slot, so each hop knows of it before its frames
// come.
struct ReserveClaim {
  GrantId grant = 0;
  std::uint32_t place = 0;  // in the path, that the claim has reached
  Defect defect;
  Bypass bypass;
  LinkName link = 0;  // that it is crossing
  PACKED_FIELDS;
};

// Passes upstream from a hop of a protected grant, to the nodes that keep its frames.
struct DefectNotice {
  GrantId grant = 0;
  std::uint32_t hop = 0;    // whose link it is
  std::uint32_t place = 0;  // in the path, that the notice has reached
  Defect defect;
  LinkName link = 0;  // that it is crossing
  PACKED_FIELDS;
};

// The same for all the protected grants that cross a link.
struct LinkNotice {
  ResourceIndex failed = 0;
  ResourceIndex towards = 0;  // the direction in which those grants cross `link`; its receiver fills it in
  Defect defect;
  LinkName link = 0;        // that it is crossing
  Micros heard_us = 0;      // when the failed one last worked
  LinkName failed_way = 0;  // if that is a way: each agent has its own index for it
  PACKED_FIELDS;
};

// The datagrams with these numbers have not come.
struct Resend {
  std::uint64_t first = 0;
  std::uint64_t count = 0;
  PACKED_FIELDS;
};

// Real frames have been sent over the link. They take another socket, which may be blocked where keep-alives pass.
struct ParcelsSent {
  LinkName link = 0;
  PACKED_FIELDS;
};

// What has become of an attached chain's grant that crosses the link. An agent that no controller serves asks, and its
// neighbour answers if it knows a later ledger.
struct Terms {
  GrantId grant = 0;
  LinkName link = 0;
  Micros known_us = 0;  // the time of the ledger that the sender knows it from
  bool is_answer = false;
  bool is_removed = false;
  Micros from_us = 0;  // these and the rest are the Holding's
  Micros until_us = 0;
  bool is_held = false;
  std::optional<Micros> stop_us;  // if it drains
  PACKED_FIELDS;
};

// None of them has come, and the next may be far off. It asks for a test parcel.
struct ParcelsMissed {
  LinkName link = 0;
  PACKED_FIELDS;
};

// For the controllers, from an agent that cannot reach them itself (agent/report_relay.h).
struct Relay {
  LinkName link = 0;  // that it is crossing
  RelayedReport report;
  PACKED_FIELDS;
};

// A sign of life between two keep-alives, on a link whose chains need a short gap (model/pulses.h).
struct Pulse {
  LinkName link = 0;
  std::uint16_t sequence = 0;
  std::uint16_t next_us = 0;     // the next follows within this time; zero if none does
  std::uint16_t overdue_us = 0;  // for how long the sender has been missing the receiver's pulses
  std::uint8_t losses = 0;       // counts the gaps that it has found in their numbers
  Micros sent_us = 0;            // as in a KeepAlive
  PACKED_FIELDS;
};

using Record = std::variant<KeepAlive, Frame, Probe, DefectNotice, Resend, LinkNotice, ParcelsSent, Terms,
                            ParcelsMissed, ReserveClaim, Relay, Pulse>;

}  // namespace hollowmere::protocol
