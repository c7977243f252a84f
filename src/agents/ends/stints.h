#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "dataplane/fabric.h"
#include "ends/host_pact.h"
#include "ends/time_reached.h"
#include "frames/orders.h"
#include "protocol/management.h"

namespace hollowmere::carrier {

// Whether the ledger gives the grant's hosts the stints of any term that it gives the grant. Repairs may have rivals.
inline bool brings_its_stints(const protocol::HoldingView& holding) {
  return holding.phase == Phase::active || (holding.phase == Phase::installing && !holding.is_repair);
}

// Which instances are this agent's to serve at each hosted source and sink (ledger/grants/stints.h). An end without
// stints has no other host. What lies before its first stint must be served before that begins.
class Stints {
 public:
  // What waits for `is_unsure_of` to end tries again after so long.
  static constexpr Micros kRetryAfter = kMillisecond;

  // When an instance may be served, so that the device gets those of all its hosts in order.
  struct Window {
    Micros from_us = -kNever;
    Micros until_us = kNever;
    Micros first_us = -kNever;  // where the stint begins, if it follows another host's
  };

  Stints(const dataplane::Fabric& fabric, Host& host, std::uint64_t boot)
      : fabric_(fabric), pact_(boot), reached_(host) {}

  void configure(const protocol::Slice& slice);
  void set(const protocol::SetStints& news);
  void note_restore() { pact_.note_restore(now_); }
  // Returns the chains whose stints have changed.
  std::vector<std::string> hear(const protocol::HostWord& word);
  // This agent has learned from a neighbour or from a frame that one of its grants has the end for that time. The
  // ledger has then given it the stint too, in news that has yet to come. The host before is taken to need nearly as
  // long as this one may: the deadline of a sink, or 0 for a source.
  void infer(const std::string& chain, const HostedEnd& end, Micros from_us, Micros until_us, Micros deadline_us);
  // A result has come by this agent's grant after the sink was to pass on, since its source has heard late. The next
  // host has no frame for that cycle, so this one keeps the sink for it.
  void keep_sink(const std::string& chain, NodeIndex sink, const Instance& instance, Micros deadline_us);
  // These two as in HostPact.
  [[nodiscard]] bool has_passed_on(const std::string& chain, const HostedEnd& end, Micros name_us) const {
    return pact_.has_passed_on({chain, end}, name_us);
  }
  [[nodiscard]] bool is_ahead_of_controller(const std::string& chain, const HostedEnd& end) const {
    return pact_.is_ahead_of_controller({chain, end});
  }

  // Call it whenever the clock has been read, and by `next_look`, which is local.
  void note_time(const dataplane::Moment& now);
  void set_clock(const SetClock& clock);
  void set_service(const Service& service) { reached_.set_checked(service.is_served); }
  [[nodiscard]] Micros next_look() const;
  void note_informed(const Informed& order);
  // Adds the words for the other hosts that are due, and the devices for which this agent has fallen silent.
  void report(Report& report);
  // Another agent may have the device, so it has to wait. That is so while this one lacks its lease
  // (agent/device_lease.h), or cannot be sure that it would have heard of its stint's end (ends/host_pact.h). It is
  // also so after a stall, until a controller has answered or as long again has passed, since that news may be waiting
  // unread.
  [[nodiscard]] bool is_unsure_of(const std::string& chain, const HostedEnd& end) const;

  // None if the instance is another host's.
  [[nodiscard]] std::optional<Window> window_of(const std::string& chain, const HostedEnd& end, Micros name_us) const;
  // A time in the stint that has the source's first instance from `from_us` on. All its hosts agree on that stint.
  [[nodiscard]] Micros next_instance_us(const std::string& chain, NodeIndex source, const Cycles& cycles,
                                        Micros from_us) const;
  // The host before may still be serving it.
  [[nodiscard]] bool is_contested(const std::string& chain, const HostedEnd& end, Micros name_us) const {
    return !pact_.empty() && pact_.is_contested({chain, end}, name_us, now_.local);
  }
  // No other host has served the instance, or can do so.
  [[nodiscard]] bool is_own_alone(const std::string& chain, const HostedEnd& end, const Instance& instance) const {
    return window_of(chain, end, instance.name_us) && !pact_.may_be_served_elsewhere({chain, end}, instance, now_);
  }
  // The ledger gives the instance to no host, since it lies before the first stint.
  [[nodiscard]] bool is_before_all(const std::string& chain, const HostedEnd& end, Micros name_us) const {
    const std::span<const Stint> stints = pact_.stints_of({chain, end});
    return !stints.empty() && name_us < stints.front().from_us;
  }
  // Call it for each turn and each word, once its window has begun. Returns whether this agent may give it.
  bool serve(const std::string& chain, const HostedEnd& end, const Instance& instance);
  // These three as in HostPact.
  void note_backlog(const std::string& chain, const HostedEnd& end, Micros until_us) {
    if (!pact_.empty()) pact_.note_backlog({chain, end}, until_us);
  }
  void hand_on(const std::string& chain, NodeIndex sink, const HostPact::Told& told) {
    pact_.hand_on({chain, {sink}}, told);
  }
  [[nodiscard]] HostPact::Told handed_on(const std::string& chain, NodeIndex sink) const {
    return pact_.handed_on({chain, {sink}});
  }
  [[nodiscard]] bool is_hosted(NodeIndex device) const;
  [[nodiscard]] bool has_several_hosts(NodeIndex device) const;
  // Until when no other agent can serve a later instance than this one, as far as is known now.
  [[nodiscard]] Micros alone_until_local(const std::string& chain, const HostedEnd& end, Micros name_us) const;
  // Where this agent last has to pass the end on, or -kNever.
  [[nodiscard]] Micros last_handover_us(const std::string& chain, const HostedEnd& end) const;

 private:
  const dataplane::Fabric& fabric_;
  HostPact pact_;
  TimeReached reached_;
  std::vector<NodeIndex> hosted_devices_;  // ascending
  std::set<NodeIndex> silent_devices_;
  Micros next_report_local_ = -kNever;  // of those
  dataplane::Moment now_{.local = kNever};
  Micros woke_local_ = -kNever;  // from its last stall
  Micros lease_until_local_ = kNever;
  Micros unsure_until_local_ = -kNever;
  Micros informed_local_ = -kNever;
};

}  // namespace hollowmere::carrier
