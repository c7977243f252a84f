#pragma once

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <random>

#include "model/levels.h"
#include "model/occupancy.h"

namespace hollowmere::testing {

// A ring of passive switches, each with a server. Switch n is node n, its trunk to the next one is link n, and its
// server's node and link are kSwitches further.
class PassiveRing : public ::testing::Test {
 protected:
  static constexpr std::uint32_t kSwitches = 6;
  static constexpr std::int32_t kLinkRate = 12'500;  // 1 Gbit/s, in bytes a slot

  static PlantPtr ring(std::int64_t port_bytes = 10'000'000) {
    Layout layout{.timing = {.cycle_us = 1'000, .slot_us = 100, .hyperperiod_us = 1'000}};
    layout.packets = {.small_dscp = 48, .small_pcp = 6};
    for (std::uint32_t at = 0; at < kSwitches; ++at) {
      layout.nodes.push_back({.id = fmt::format("sw{}", at),
                              .kind = NodeKind::network_switch,
                              .passive = true,
                              .buffer_bytes = 100'000'000,
                              .port_buffer_bytes = port_bytes});
      layout.links.push_back({fmt::format("trunk{}", at), at, (at + 1) % kSwitches, 1'000, 1, kLinkRate});
    }
    for (std::uint32_t at = 0; at < kSwitches; ++at) {
      layout.nodes.push_back({.id = fmt::format("server{}", at), .kind = NodeKind::edge, .lanes = 1});
      layout.links.push_back({fmt::format("cable{}", at), kSwitches + at, at, 1'000, 1, kLinkRate});
    }
    return std::make_shared<const Plant>(layout);
  }

  static ResourceIndex trunk(std::uint32_t from) { return link_resource(from % kSwitches, false); }

  // From one server to another, across so many trunks.
  GrantPtr segment(std::uint32_t from, std::uint32_t trunks, std::int32_t rate,
                   std::uint16_t allowance_us = kMaxQueueUs, QueueClass queue = QueueClass::large) {
    Grant grant{.period_us = 1'000, .chain = ++chains};
    const auto add = [&](ResourceIndex port) {
      grant.hops.push_back({.resource = port,
                            .runs = {{0, 1, rate}},
                            .pacing = grant.hops.empty() ? Pacing::first : Pacing::onward,
                            .frame_bytes = static_cast<std::uint16_t>(queue == QueueClass::small ? 100 : 1'542),
                            .queue_us = grant.hops.empty() ? allowance_us : std::uint16_t{0},
                            .queue_class = queue});
    };
    add(link_resource(kSwitches + from, false));
    for (std::uint32_t step = 0; step < trunks; ++step) add(trunk(from + step));
    add(link_resource(kSwitches + (from + trunks) % kSwitches, true));
    return std::make_shared<const Grant>(std::move(grant));
  }

  GrantPtr any_segment(std::mt19937& dice, std::uint16_t allowance_us = kMaxQueueUs) {
    const std::uint32_t from = dice() % kSwitches;
    const std::uint32_t trunks = 1 + dice() % (kSwitches - 1);
    const auto rate = static_cast<std::int32_t>(100 + dice() % 900);
    return dice() % 4 == 0 ? segment(from, trunks, rate / 50, allowance_us, QueueClass::small)
                           : segment(from, trunks, rate, allowance_us);
  }

  static std::uint16_t stay_of(const Occupancy& booked, const Grant& grant) {
    Micros us = 0;
    for (const Hop& hop : grant.hops) us += booked.levels().level(hop.resource, hop.queue_class);
    return static_cast<std::uint16_t>(us);
  }

  static GrantPtr allowing(Grant grant, std::uint16_t allowance_us) {
    grant.hops.front().queue_us = allowance_us;
    return std::make_shared<const Grant>(std::move(grant));
  }

  [[nodiscard]] std::vector<Micros> levels_of(const Occupancy& booked) const {
    std::vector<Micros> all;
    for (ResourceIndex port = 0; port < plant->resource_bound(); ++port) {
      for (const QueueClass queue : kQueueClasses) all.push_back(booked.levels().level(port, queue));
    }
    return all;
  }

  [[nodiscard]] Occupancy with(const std::vector<GrantPtr>& grants) const {
    Occupancy booked(plant);
    for (const GrantPtr& grant : grants) booked.book(grant);
    return booked;
  }

  PlantPtr plant = ring();
  ChainKey chains = 0;
};

}  // namespace hollowmere::testing
