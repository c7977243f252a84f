#pragma once

#include <cstdint>

#include "dataplane/dataplane.h"
#include "dataplane/virtual_driver.h"

namespace hollowmere::dataplane {

// Nodes and links that exist only in this process, and frames without payload that cross them in virtual time.
class SimulatedDataplane : public Dataplane {
 public:
  // `traffic` is the share of chains that carry frames.
  SimulatedDataplane(std::uint64_t seed, double traffic, Listener& listener);

  void configure(const protocol::Slice& slice, const Moment& now) override;
  void open_ports(std::span<const protocol::Slice::Port> ports, const Moment& now) override;
  void close_ports(std::span<const LinkIndex> links, const Moment& now) override;
  [[nodiscard]] bool is_running(NodeIndex node) const override;

  bool send(PortIndex port, protocol::KeepAlive keep_alive, const Moment& now) override;
  void send(PortIndex port, protocol::Pulse pulse, const Moment& now) override;
  void send(ResourceIndex link, const protocol::Probe& probe, bool urgent, const Moment& now) override;
  void send(ResourceIndex link, protocol::DefectNotice notice, const Moment& now) override;
  void send(ResourceIndex link, protocol::LinkNotice notice, const Moment& now) override;
  void send(ResourceIndex link, protocol::Terms terms, const Moment& now) override;
  std::optional<Micros> round_trip(ResourceIndex stretch) override { return fabric_.round_trip(stretch); }
  [[nodiscard]] std::uint8_t keep_alive_dscp() const override { return fabric_.keep_alive_dscp(); }
  void relay(ResourceIndex link, std::span<const protocol::RelayedReport> reports, const Moment& now) override;

  void install(const protocol::Install& install, Micros loaded_local, const Moment& now) override;
  void start(GrantId grant, Micros first_release_us) override;
  void stop(GrantId grant, Micros stop_us) override;
  void pause(GrantId grant, Micros pause_us) override;
  void switch_over(GrantId fallback, const protocol::Defect& defect, const protocol::Bypass& bypass,
                   const Moment& now) override;
  void make_up(GrantId fallback, const Clearance& clearance, Micros heard_us, const Moment& now) override;
  void remove(GrantId grant, Micros at_us, const Moment& now) override;

  void begin_duty(const protocol::BeginDuty& begin, const Moment& now) override;
  void end_duty(const protocol::EndDuty& end) override;
  void set_duties(const protocol::Table& table, const Moment& now) override;
  [[nodiscard]] std::vector<Delivery> tallies(const Moment& now, Micros known_us) override;

  void on_datagram(std::string_view from, std::string_view bytes, const Moment& now, Micros waited_us) override;
  void on_clock_step(Micros before_us, const Moment& now) override;
  void poll(const Moment& now, bool tick, std::vector<Datagram>& out) override;

  // Not for a cut. Throws InputError, and changes nothing, if it names a node or a link that is not here.
  void inject(const Fault& fault);
  // What this agent remembers of the chain's misses. Cycles after `known_us` in which nothing came may not have been
  // due.
  [[nodiscard]] protocol::Misses misses(const protocol::AskMisses& ask, const Moment& now, Micros known_us) const {
    return {ask.query, sinks_.misses(ask.chain, now.plant, known_us), drops_.of(ask.chain)};
  }
  [[nodiscard]] DropLog& drops() { return drops_; }
  // It should be polled again at once.
  [[nodiscard]] bool is_in_round() const { return driver_.is_in_round(); }
  // Their frames should be read as they come.
  [[nodiscard]] bool has_long_paths() const { return flows_.has_long(); }
  [[nodiscard]] const Counters& counters() const override { return counters_; }

 protected:
  [[nodiscard]] Sinks& sinks() { return sinks_; }
  [[nodiscard]] Fabric& fabric() { return fabric_; }
  // These three are for real frames, which something else carries.
  [[nodiscard]] virtual bool may_ask_for_test_parcels() const { return false; }
  virtual void send_test_parcel(ResourceIndex /*link*/) {}
  virtual void on_claim(const protocol::ReserveClaim& /*claim*/, std::uint32_t /*hop*/) {}

 private:
  // The record has crossed the link to this port.
  void hand_over(Port& port, const protocol::KeepAlive& keep_alive, Micros arrived_local, const Moment& now);
  void hand_over(const Port& port, const protocol::Pulse& pulse, Micros arrived_local, const Moment& now);
  void hand_over(const Port& port, const protocol::Probe& probe, Micros arrived_local, const Moment& now);
  void hand_over(const Port& port, const protocol::DefectNotice& notice, Micros arrived_local, const Moment& now);
  void hand_over(const Port& port, protocol::LinkNotice notice, Micros arrived_local, const Moment& now);
  template <class Notice>
  void send_notice(ResourceIndex link, Notice notice, const Moment& now);
  void hand_over(Port& port, const protocol::ParcelsSent& sent, Micros arrived_local, const Moment& now);
  void hand_over(const Port& port, const protocol::Relay& relay, Micros arrived_local, const Moment& now);
  void hand_over(Port& port, const protocol::Terms& terms, Micros arrived_local, const Moment& now);
  void hand_over(Port& port, const protocol::ParcelsMissed& missed, Micros arrived_local, const Moment& now);
  void hand_over(const Port& port, const protocol::ReserveClaim& claim, Micros arrived_local, const Moment& now);
  void pass_claim(const Flow& fallback, std::uint32_t hop, protocol::ReserveClaim claim, const Moment& now);
  // Frames that were read wait to be taken in together, but only until anything else happens.
  void take_in() { driver_.take_in(read_at_); }

  double traffic_;
  Listener& listener_;
  Counters counters_;
  Sinks sinks_;
  DropLog drops_;
  Fabric fabric_;
  Flows flows_{fabric_, &sinks_};
  VirtualDriver driver_;
  Moment read_at_;
  Micros next_sweep_ = -kNever;
};

}  // namespace hollowmere::dataplane
