#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <vector>

#include "dataplane/simulated.h"
#include "frames/orders.h"

namespace hollowmere::carrier {

// The simulated dataplane, with the frames of attached chains left to the carrier. Keep-alives, probes and notices
// still take the simulated links, and the same sinks count both kinds of frame.
class MixedDataplane final : public dataplane::SimulatedDataplane {
 public:
  using Moment = dataplane::Moment;
  using SimulatedDataplane::send;
  using SimulatedDataplane::SimulatedDataplane;

  void configure(const protocol::Slice& slice, const Moment& now) override;
  void open_ports(std::span<const protocol::Slice::Port> ports, const Moment& now) override;
  void close_ports(std::span<const LinkIndex> links, const Moment& now) override;
  void send(ResourceIndex link, protocol::DefectNotice notice, const Moment& now) override;
  void send(ResourceIndex link, protocol::LinkNotice notice, const Moment& now) override;

  void install(const protocol::Install& install, Micros loaded_local, const Moment& now) override;
  void start(GrantId grant, Micros first_release_us) override;
  void stop(GrantId grant, Micros stop_us) override;
  void pause(GrantId grant, Micros pause_us) override;
  void switch_over(GrantId fallback, const protocol::Defect& defect, const protocol::Bypass& bypass,
                   const Moment& now) override;
  void remove(GrantId grant, Micros at_us, const Moment& now) override;

  void begin_duty(const protocol::BeginDuty& begin, const Moment& now) override;
  void end_duty(const protocol::EndDuty& end) override;
  void set_duties(const protocol::Table& table, const Moment& now) override;

  void set_stints(const protocol::SetStints& news);
  // Call it before the table's grants are installed.
  void set_stints(const protocol::Table& table);
  [[nodiscard]] bool has_stints() const { return !with_stints_.empty(); }

  void inject(const dataplane::Fault& fault);
  // Call it at each poll. It gives an order only if something has changed.
  void set_clock(const SetClock& clock);
  // For the orders that concern only the carrier.
  void give(Order order) { orders_.push_back(std::move(order)); }
  [[nodiscard]] bool has_real_grants() const { return !grants_.empty(); }
  [[nodiscard]] bool has_real_segments() const { return has_real_segments_; }

  [[nodiscard]] std::vector<Order> take_orders() { return std::exchange(orders_, {}); }
  void count(const std::vector<Outcome>& outcomes, const Moment& now);
  void note_stall(Micros from_us, const Moment& now) { sinks().note_stall(from_us, now.plant); }
  void put_off_duty(dataplane::Sinks::ChainAtSink place, Micros until_us, bool is_next_host, const Moment& now) {
    sinks().put_off(place, until_us, is_next_host, now.plant);
  }
  void note(const PortUse& use, const Moment& now);
  // A real frame cannot be switched to its fallback after the event, so then no notice may wait for a tick.
  [[nodiscard]] bool protects_real_frames() const { return protected_ > 0; }

 private:
  struct Attached {
    bool is_protected = false;
  };
  struct AttachedDuty {
    std::string chain;
    Micros from_us = 0;
  };

  // Without such a grant, no carrier may be running to read them.
  [[nodiscard]] bool may_ask_for_test_parcels() const override { return !grants_.empty(); }
  void send_test_parcel(ResourceIndex link) override { orders_.emplace_back(SendTest{link}); }
  void on_claim(const protocol::ReserveClaim& claim, std::uint32_t hop) override;

  absl::flat_hash_map<GrantId, Attached> grants_;
  std::size_t protected_ = 0;
  absl::btree_map<Revision, AttachedDuty> duties_;
  absl::btree_set<std::string> with_stints_;  // chains
  bool has_real_segments_ = false;            // or has had
  SetClock clock_;
  // The carrier hears of the ways that have come and gone only before it gets a grant.
  protocol::Slice slice_;
  bool has_new_ports_ = false;
  std::vector<Order> orders_;
};

}  // namespace hollowmere::carrier
