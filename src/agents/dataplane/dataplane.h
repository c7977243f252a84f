#pragma once

// The boundary between an agent's control side and whatever moves its chains' bytes. The control side holds the grant
// table, probes new paths and monitors links. It sees nodes, links and clocks only through this interface, so it cannot
// tell an injected fault from a real one.

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/management.h"
#include "protocol/neighbour.h"

namespace hollowmere::dataplane {

// One instant, on both of an agent's clocks.
struct Moment {
  Micros local = 0;  // the host's monotonic clock
  Micros plant = 0;
};

// A place in Slice::ports.
using PortIndex = std::uint32_t;

// What makes the switches send a datagram along one way. The first three are zero if it just goes to the neighbour's
// address.
struct Route {
  protocol::LinkName way = 0;
  std::uint32_t own_ip = 0;
  std::uint32_t far_ip = 0;
  std::uint8_t keep_alive_dscp = 0;
};

// May be lost, repeated or reordered.
struct Datagram {
  std::string to;  // a neighbour's address
  std::string bytes;
  Route route;
  bool is_reserved = false;  // it takes the class of model/keep_alives.h, so that no flood can silence its way
};

struct Arrival {
  Micros local = 0;
  Micros stamp_us = 0;  // plant time, by the receiving host's clock
  // Between the stamps of the two simulated network cards, less the link's delay. They keep the clocks by which
  // nodes serve their slots, and no host's lateness comes between them.
  Micros card_transit_us = 0;
  bool frames_lag = false;  // as Port::frames_lag
};

// When a grant's frames have left a part behind.
struct Clearance {
  std::int64_t slot = 0;  // from the start of their period
  Micros lag_us = 0;  // how much later a simulated frame may really pass there, since it waits for each agent's tick
};

// Since the process started.
struct Counters {
  std::uint64_t released = 0;
  std::uint64_t hops_served = 0;
  std::uint64_t frames_switched = 0;    // to a fallback
  std::uint64_t datagrams_refused = 0;  // malformed, or not from a neighbour
  std::uint64_t datagrams_missed = 0;   // gaps in a neighbour's numbering
  Micros worst_lag_us = 0;              // of a frame behind its virtual time
};

// Gets what comes for the control side. What crosses a link within the process may come before `send` returns.
class Listener {
 public:
  virtual void on_keep_alive(PortIndex port, const protocol::KeepAlive& keep_alive, const Arrival& arrival) = 0;
  virtual void on_pulse(PortIndex port, const protocol::Pulse& pulse, const Arrival& arrival) = 0;
  // The link that leaves here in this direction brings none of the real frames that are sent over it.
  virtual void on_blocked(ResourceIndex link) = 0;
  virtual void on_probe(const protocol::Probe& probe) = 0;
  virtual void on_notice(const protocol::DefectNotice& notice) = 0;
  virtual void on_notice(protocol::LinkNotice notice) = 0;
  // `back` is the direction that leads to its sender.
  virtual void on_terms(const protocol::Terms& terms, ResourceIndex back) = 0;
  virtual void on_relayed(const protocol::RelayedReport& report) = 0;

 protected:
  ~Listener() = default;
};

class Dataplane {
 public:
  virtual ~Dataplane() = default;

  // Keeps the state of what stays. Throws DecodeError, and changes nothing, if the slice makes no sense.
  virtual void configure(const protocol::Slice& slice, const Moment& now) = 0;
  // Ways come and go with grants. The first appends ports to those of the slice, with both ends of a way together if
  // both are here. The second takes out those of some ways, which ascend and which only removed grants cross.
  virtual void open_ports(std::span<const protocol::Slice::Port> ports, const Moment& now) = 0;
  virtual void close_ports(std::span<const LinkIndex> links, const Moment& now) = 0;
  // Whether the node is in this process, and works.
  [[nodiscard]] virtual bool is_running(NodeIndex node) const = 0;

  // Stamps it with the sending node's clock. Returns false if that node has stopped.
  virtual bool send(PortIndex port, protocol::KeepAlive keep_alive, const Moment& now) = 0;
  // It waits for no tick.
  virtual void send(PortIndex port, protocol::Pulse pulse, const Moment& now) = 0;
  // Over the link in that direction. One that is not urgent waits for the tick.
  virtual void send(ResourceIndex link, const protocol::Probe& probe, bool urgent, const Moment& now) = 0;
  // These two add the time that it takes to the start of the defect.
  virtual void send(ResourceIndex link, protocol::DefectNotice notice, const Moment& now) = 0;
  virtual void send(ResourceIndex link, protocol::LinkNotice notice, const Moment& now) = 0;
  // Only if that direction leads from this process to another.
  virtual void send(ResourceIndex link, protocol::Terms terms, const Moment& now) = 0;
  // What injected faults add to a ping's way from that port to its hosted device and back. Nothing if they lose it.
  virtual std::optional<Micros> round_trip(ResourceIndex stretch) = 0;
  [[nodiscard]] virtual std::uint8_t keep_alive_dscp() const = 0;
  // Only if that direction leads from this process to another.
  virtual void relay(ResourceIndex link, std::span<const protocol::RelayedReport> reports, const Moment& now) = 0;

  // Gives a grant its slots here, or a known one a new spec. Its stages here run nothing before `loaded_local`.
  virtual void install(const protocol::Install& install, Micros loaded_local, const Moment& now) = 0;
  // The source releases from the first instant on, unless it does already, and nothing from the second on.
  virtual void start(GrantId grant, Micros first_release_us) = 0;
  virtual void stop(GrantId grant, Micros stop_us) = 0;
  // It releases nothing from that instant until the `from_us` of its holding.
  virtual void pause(GrantId grant, Micros pause_us) = 0;
  // A fallback has no source: the node before its first own hop keeps its twin's frames. This sends on those whose
  // turn on the fallback lies within the defect. If that has ended, it also sends those that came before its end.
  // The fallback claims the reserve on all its hops for so long.
  virtual void switch_over(GrantId fallback, const protocol::Defect& defect, const protocol::Bypass& bypass,
                           const Moment& now) = 0;
  // A simulated frame can die in a part that it had left behind by its own time. This sends on the kept copies of those
  // that had done so while the part was still heard, in the turns that they would have had.
  virtual void make_up(GrantId fallback, const Clearance& clearance, Micros heard_us, const Moment& now) = 0;
  // Slots before `at_us` were still the grant's.
  virtual void remove(GrantId grant, Micros at_us, const Moment& now) = 0;

  // What the sinks here should expect, and what they have counted.
  virtual void begin_duty(const protocol::BeginDuty& begin, const Moment& now) = 0;
  virtual void end_duty(const protocol::EndDuty& end) = 0;
  virtual void set_duties(const protocol::Table& table, const Moment& now) = 0;
  // By id. Misses that no good cycle follows count only up to `known_us`.
  [[nodiscard]] virtual std::vector<Delivery> tallies(const Moment& now, Micros known_us) = 0;

  // `waited_us` is how long before `now` it came.
  virtual void on_datagram(std::string_view from, std::string_view bytes, const Moment& now, Micros waited_us) = 0;
  virtual void on_clock_step(Micros before_us, const Moment& now) = 0;
  // A tick sends the keep-alives and begins all that is due. Other polls go on with that, and send what is urgent.
  virtual void poll(const Moment& now, bool tick, std::vector<Datagram>& out) = 0;

  [[nodiscard]] virtual const Counters& counters() const = 0;
};

}  // namespace hollowmere::dataplane
