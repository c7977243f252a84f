#pragma once

#include "agent/grant_table.h"
#include "carrier/mixed_dataplane.h"
#include "protocol/hosts.h"

namespace hollowmere::agent {

// The ledger names the instant at which a device passes to another host, but each agent may hear of that late. The
// hosts' own words (ends/host_pact.h) then settle the handover, and this makes the control side follow them.
class Handovers {
 public:
  Handovers(GrantTable& grants, carrier::MixedDataplane& dataplane) : grants_(grants), dataplane_(dataplane) {}

  // Call it for each stint that a controller gives after another host's.
  void expect(const Stint& stint, const dataplane::Moment& now);
  // Call it for each word that this agent sends or gets. A camera's next host starts its grants by it. If a PLC's
  // former host has put the handover off, both hosts count the cycles up to the new instant as that one's.
  void follow(const protocol::HostWord& word, const dataplane::Moment& now);
  // Around a handover a result may be waiting for another host's answer, so no word must wait for a tick.
  [[nodiscard]] Micros next_poll(Micros now_local) const {
    return now_local < hurries_until_local_ ? now_local + kMillisecond : kNever;
  }

 private:
  GrantTable& grants_;
  carrier::MixedDataplane& dataplane_;
  Micros hurries_until_local_ = -kNever;
};

}  // namespace hollowmere::agent
