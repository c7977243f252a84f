#pragma once

// The test packets of `check-network`: what one host is told to send, and what it reports.

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/tags.h"
#include "base/time.h"

namespace hollowmere::commissioning {

// No order makes a host send for longer.
inline constexpr Micros kLongestRound = 2 * kSecond;
// The first few packets of a flow take about this long, so that they show the delay while all queues are empty.
inline constexpr Micros kCalmStart = 21 * kMillisecond;

// The discard service. Few devices have it, and a refusal will do as well.
inline constexpr std::uint16_t kKnockPort = 9;

// Packets of one size from one address to another. Addresses are IPv4, in the host's byte order.
struct Flow {
  enum class Kind : std::uint8_t {
    even,    // evenly spaced
    random,  // at random distances, so that a full queue favours no flow
    ping,    // one ICMP echo, for a device that runs nothing of ours
    knock,   // one request for a TCP connection to kKnockPort of such a device, with no data
  };

  std::uint32_t id = 0;  // never used twice in a check
  Kind kind = Kind::even;
  std::int32_t dscp = 0;
  std::uint32_t from = 0;
  std::uint32_t to = 0;
  std::int32_t ip_bytes = 0;
  std::int64_t packets = 0;
  std::int64_t gap_ns = 0;

  TAGS(id = 1, kind = 2, from = 3, to = 4, ip_bytes = 5, packets = 6, gap_ns = 7, dscp = 8);
};

// What became of a flow. Its sender knows `sent`, and its receiver the rest.
struct Count {
  std::uint32_t flow = 0;
  std::int64_t sent = 0;  // also those that the sender's own card turned away
  std::int64_t heard = 0;
  std::int64_t heard_with_mark = 0;  // with the flow's DSCP; a ping leaves unmarked, and a switch marks its answer
  // How much longer than the quickest packet those took that came right after a loss: the median. They had found the
  // queue full. With no loss it is that of the last packet. Being a difference of delays, it needs no common clock.
  std::int64_t queued_ns = 0;
  bool receiver_overflowed = false;  // so the network may not be to blame for losses
  // From the leader's order until the last of the round's senders was done. A busy host may have begun late.
  Micros round_us = 0;

  TAGS(flow = 1, sent = 2, heard = 3, heard_with_mark = 4, queued_ns = 5, receiver_overflowed = 6, round_us = 7);
};

struct TrafficSettings {
  std::uint64_t token = 0;  // in each packet; others are not counted
  std::uint16_t port = 0;

  TAGS(token = 1, port = 2);
};

bool is_own_address(std::uint32_t address);

// One host's sockets. It counts what arrives for as long as it lives.
class Traffic {
 public:
  // Throws std::system_error if the port is taken.
  explicit Traffic(const TrafficSettings& settings);
  ~Traffic();

  // Returns when all is sent, or else after `limit`. Pings and knocks have no count if this process may not send any.
  [[nodiscard]] std::vector<Count> send(const std::vector<Flow>& flows, Micros limit) const;
  // What has arrived since the last call. It first waits for the queues on the way to empty.
  std::vector<Count> collect();

 private:
  class Receiver;

  TrafficSettings settings_;
  std::unique_ptr<Receiver> receiver_;
};

}  // namespace hollowmere::commissioning
