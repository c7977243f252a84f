#pragma once

// A rig with carriers, and what the tests of attached chains do with it.

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/check.h"
#include "carriers.h"

namespace hollowmere::agent {

inline Way attached(Way way = {}) {
  way.attached = true;
  way.program = "p";
  return way;
}

// For tests of what happens in the booked slots themselves. Frames keep to those on a node whose clock is skewed.
inline void keep_booked_times(Rig& rig) {
  for (const NodeIndex node : {kCam, kSw1, kEdge1, kEdge2, kSw2, kPlc})
    rig.fault(node, {Fault::Kind::skew, {rig.plant().nodes()[node].id}, {}, 1});
}

inline protocol::Install changed(protocol::Install install, const std::function<void(Grant&, Spec&)>& change) {
  Grant grant = *install.holding.grant;
  Spec spec = *install.holding.spec;
  change(grant, spec);
  install.holding.grant = std::make_shared<Grant>(grant);
  install.holding.spec = std::make_shared<Spec>(spec);
  return install;
}

struct Works {
  explicit Works(bool one_process = false, carrier::Settings settings = {}, Jitter jitter = {})
      : rig(one_process, 0, std::move(jitter)), carriers(rig, settings) {
    rig.run(50 * kMillisecond);
  }

  Micros start(protocol::Install install) {
    install.at_us = rig.plant_time();
    rig.send(install);
    for (int left = 2'000; left > 0 && (rig.started.empty() || rig.started.back().grant != install.holding.id); --left)
      rig.run(kMillisecond);
    CHECK(!rig.started.empty() && rig.started.back().grant == install.holding.id);
    rig.send(protocol::Update{install.holding.id, Phase::active, rig.started.back().first_release_us});
    return rig.started.back().first_release_us;
  }
  void admit(const Way& way, const protocol::Install& install) { rig.send(way.duty(start(install))); }
  void admit(const Way& way) { admit(way, way.install(0)); }
  void drain(GrantId grant, Micros deadline_us = kPeriod) {
    rig.send(protocol::Update{grant, Phase::draining, 0, rig.plant_time()});
    rig.run(deadline_us + kMillisecond);
    rig.send(protocol::Remove{grant, rig.plant_time()});
  }

  // Checks that the sink has heard of each cycle once and in order, and that every result is intact.
  std::map<attachment::Cause, int> misses(const std::string& chain = "c") {
    std::map<attachment::Cause, int> counts;
    std::optional<Micros> last;
    for (const Carriers::Heard& heard : carriers.heard) {
      if (heard.chain != chain) continue;
      const Micros cycle = heard.instance_us / kPeriod;
      EXPECT_EQ(cycle, last.value_or(cycle - 1) + 1);
      last = cycle;
      EXPECT_EQ(heard.is_intact, heard.cause == attachment::Cause::none) << cycle;
      if (heard.cause != attachment::Cause::none) ++counts[heard.cause];
    }
    EXPECT_GE(last.value_or(0), (rig.plant_time() - 120 * kMillisecond) / kPeriod);
    return counts;
  }
  [[nodiscard]] bool was_called_twice(attachment::Role role) const {
    std::set<std::pair<std::string, Micros>> seen;
    return std::ranges::any_of(carriers.calls, [&](const Carriers::Called& call) {
      return call.program.role == role && !seen.emplace(call.program.node, call.instance_us / kPeriod).second;
    });
  }
  std::uint64_t counted_misses(const std::string& chain = "c") {
    const Delivery delivery = rig.delivery(chain);
    EXPECT_GT(delivery.on_time, 0);
    return delivery.cycles() - delivery.on_time;
  }

  Rig rig;
  Carriers carriers;
};

}  // namespace hollowmere::agent
