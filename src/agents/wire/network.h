#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "attachment/attachments.h"
#include "base/time.h"
#include "frames/message.h"
#include "net/datagram_route.h"

namespace hollowmere::carrier {

// Where a grant's messages from a neighbour are put together.
struct Landing {
  GrantId grant = 0;
  std::uint32_t place = 0;
  std::string from;
  std::size_t most_bytes = 0;
  std::optional<attachment::Program> program;  // that reads them there, if any
};

// What the carrier needs of the network. No call waits, or calls back.
class Network {
 public:
  // One parcel for a neighbour, named as in the Slice. It may be lost, or overtaken.
  virtual void send(const std::string& to, const net::DatagramRoute& route, std::string_view head,
                    std::span<const std::byte> payload) = 0;
  // Reserved parcels may wait for this, so that those for one way are one write. Returns the host's clock, read after
  // all parcels have left.
  virtual Micros flush() = 0;
  // A paced packet is due to leave or to come at about that time of the host's clock, and must not find its core
  // asleep.
  virtual void stay_awake(Micros /*until*/) {}
  // The network may have a Gatherer put those messages together, and give their parcels to Carrier::on_gathered.
  virtual void add_landing(const Landing& /*landing*/) {}
  virtual void remove_landings(GrantId /*grant*/) {}

 protected:
  ~Network() = default;
};

}  // namespace hollowmere::carrier
