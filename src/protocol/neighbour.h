#pragma once

// What neighbouring agents say to each other. A datagram is a Header and then any number of Records.

#include <cstddef>
#include <cstdint>
#include <string_view>
#include <variant>

#include "base/tags.h"
#include "model/chain.h"

namespace hollowmere::protocol {

// Leaves room within a 1,500-byte packet for IPv6, UDP, the sender's address and a message authentication code.
inline constexpr std::size_t kMaxDatagramBytes = 1'360;

// What became of one instance. Of several copies, the greatest counts.
enum class Fate : std::uint8_t { lost, no_grant, host_lag, jitter, on_time };

struct Header {
  std::uint32_t version = 0;
  std::uint32_t stream = 0;  // a new one starts its numbers again
  std::uint64_t number = 0;  // counts up from 1
  PACKED;
};

// What every keep-alive tells of its sender.
struct Pace {
  std::uint8_t ticks = 0;      // that it has run, so that keep-alives that were lost are told from late ones
  std::uint8_t stalls_ms = 0;  // how late its host has made it of late
  bool content = false;        // it has no controller to tell, but misses no neighbour
  PACKED;
};

// A keep-alive from one end of a link.
struct Alive {
  LinkIndex link = 0;
  Micros skew_us = 0;  // how far the sending node's simulated clock is ahead
  Pace pace;
  // For how long nothing has arrived at the sender's end, once that is overdue. It may be unable to tell a controller,
  // so the other end must.
  std::uint16_t deaf_ms = 0;
  PACKED;
};

// Stands for an Alive with no skew from each of many links.
struct AllAlive {
  std::string_view links;  // their indexes, ascending, each encoded by itself
  Pace pace;
  PACKED;
};

// An instance on its way to `hop`, or to the sink after the last one. Once dropped, it carries only the news.
struct Frame {
  GrantId grant = 0;
  std::uint32_t hop = 0;
  Fate fate = Fate::on_time;
  Micros release_us = 0;
  Micros age_us = 0;  // from the release to its virtual arrival there
  PACKED;
};

// Passes from the source to the sink as each hop gets ready for an installing grant, and then back as the answer.
struct Probe {
  GrantId grant = 0;
  std::uint32_t place = 0;  // in the path
  bool answer = false;
  PACKED;
};

// The datagrams with these numbers have not come.
struct Resend {
  std::uint64_t first = 0;
  std::uint64_t count = 0;
  PACKED;
};

using Record = std::variant<Alive, Frame, Probe, Resend, AllAlive>;

}  // namespace hollowmere::protocol
