#pragma once

#include <absl/functional/function_ref.h>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "agent_host/flood_guard.h"
#include "base/descriptor.h"
#include "net/address.h"
#include "net/datagram_route.h"
#include "net/loop.h"
#include "net/sealer.h"
#include "wire/gatherer.h"

namespace hollowmere::agent_host {

// The UDP socket for real frames. Each parcel is sealed for its neighbour, and is one write to the kernel, which cuts
// it into packets. Where the kernel has joined them again, it is one read too.
class PayloadSocket {
 public:
  // Only binds, so that an agent without attached chains needs no more. Throws std::runtime_error.
  PayloadSocket(net::Loop& loop, const net::Address& listen);
  ~PayloadSocket();

  [[nodiscard]] std::uint16_t port() const { return port_; }
  [[nodiscard]] int descriptor() const { return descriptor_.get(); }

  // This and all that follow are for one thread, which need not be the loop's. Up to `wire_threads` others take in
  // large frames (agent_host/inlets.h), and call `buffer_for` until the socket is closed.
  void open(net::KeyPair& keys, const std::string& own_contact, std::size_t wire_threads = 0,
            carrier::Gatherer::BufferFor buffer_for = {});
  void close();
  // By their contacts. Nobody else is heard.
  void set_neighbours(const std::vector<std::string>& contacts);
  // As carrier::Network's `add_landing` and `remove_landings`.
  void expect(const carrier::Landing& landing);
  void forget(GrantId grant);

  // What finds the kernel's buffer full waits here, for a short while. A parcel with the reserved mark is dropped
  // instead, since it would leave in a burst with those behind it.
  void send(const std::string& to, const net::DatagramRoute& route, std::string_view head,
            std::span<const std::byte> payload);
  // Reserved parcels of full packets wait for this, and those for one way are then one write.
  void flush();
  // Sends what has waited for room. These times are the host's monotonic clock.
  void poll(Micros now);
  [[nodiscard]] Micros next_poll(Micros now) const;
  // A second one that is worth a read during a flood (agent_host/flood_guard.h), or -1.
  [[nodiscard]] int side_descriptor(Micros now) const;
  // Hands over a few of the parcels that are waiting.
  using Take = absl::FunctionRef<void(std::string_view from, std::string_view bytes, Micros waited_us)>;
  void read(Take take);
  // Hands over all that the wire threads have read. Call it in each round. `has_rung` says that this descriptor was
  // readable, which may be -1.
  void read_inlets(bool has_rung, absl::FunctionRef<void(const carrier::Gathered&)> take);
  [[nodiscard]] int inlets_descriptor() const;

  // Parcels that were damaged, repeated or from no neighbour, and those that the host would not send.
  [[nodiscard]] std::uint64_t unopened() const { return unopened_; }
  [[nodiscard]] std::uint64_t unsent() const { return unsent_; }
  // The packets that the kernel has dropped because they were not read in time: by this thread, and by the wire
  // threads. Both wrap around.
  [[nodiscard]] std::uint32_t overflows() const;
  [[nodiscard]] std::uint32_t inlet_overflows() const { return inlet_overflows_; }

 private:
  struct Open;
  struct Neighbour;
  struct Write;

  void gather(const std::string& address, const net::DatagramRoute& route, std::span<const char> sealed);
  void finish(Write& write);
  void send_backlog(Neighbour& to, Micros now);
  void count(const FloodGuard::Tally& tally);

  Descriptor descriptor_;
  std::string host_;
  std::uint16_t port_ = 0;
  std::unique_ptr<Open> open_;
  std::uint64_t unopened_ = 0;
  std::uint64_t unsent_ = 0;
  std::uint32_t inlet_overflows_ = 0;
};

}  // namespace hollowmere::agent_host
