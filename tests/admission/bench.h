#pragma once

#include <gmock/gmock.h>

#include <optional>
#include <string>

#include "../repair/fixture.h"
#include "admission/plan_request.h"
#include "admission/plant_change.h"
#include "analysis/audit.h"
#include "format/document.h"
#include "format/read.h"

namespace hollowmere::admission {

// The small plant with a second switch. The first two edge nodes and both devices have a cable to each.
inline Layout ladder_layout() {
  Layout layout = testing::small_layout();
  const auto other = static_cast<NodeIndex>(layout.nodes.size());
  layout.nodes.push_back({"sw2", NodeKind::network_switch});
  for (const NodeIndex node : {testing::kSwitch, testing::kEdgeA, testing::kEdgeB, testing::kCamera, testing::kPlc})
    layout.links.push_back({"sw2-" + layout.nodes[node].id, node, other, 1'000, 1, 125'000});
  return layout;
}

// A ledger with its leader's repairs, and clients' requests as a controller plans them.
class Bench {
 public:
  explicit Bench(const Layout& layout = testing::small_layout())
      : Bench(ledger::genesis(std::make_shared<const Plant>(layout), 1, true)) {}
  explicit Bench(ledger::Tables tables) : ledger(std::move(tables)) {}

  [[nodiscard]] Spec spec(std::string_view json) const {
    return format::read_spec(format::parse_json(json), ledger.plant());
  }

  Request plan(ledger::Put put, std::optional<Micros> at_us = {}) const {
    Request request{.decide = {.steps = {std::move(put)}}};
    if (at_us) request.decide.at = Instant{*at_us, *at_us};
    read_ledger(ledger, request);
    planner::Planner planner = job_pool::planner_for(ledger.tables());
    job_pool::Progress progress;
    plan_request(planner, request, progress);
    return request;
  }

  // What a new chain would get.
  [[nodiscard]] std::vector<GrantPtr> grants_for(const Spec& wanted) const {
    return grants_of(plan({testing::share(wanted)}).decide);
  }

  // Null if it is admitted.
  RefusalPtr put(ledger::Put step, std::optional<Micros> at_us = {}) {
    const ledger::Outcome outcome = leader.apply({plan(std::move(step), at_us).decide});
    EXPECT_FALSE(outcome.again);
    start_all();
    return outcome.refusal.value_or(nullptr);
  }
  RefusalPtr put(const Spec& wanted, std::optional<Micros> at_us = {}) {
    return put(ledger::Put{testing::share(wanted)}, at_us);
  }

  [[nodiscard]] ledger::SetPlant checked(const Layout& wanted) const {
    return std::get<ledger::SetPlant>(change_plant(ledger.tables(), wanted));
  }

  [[nodiscard]] Layout layout_after(const Layout& wanted) const {
    return change_by(checked(wanted).edit, ledger.plant())->next->layout();
  }

  void judge(PartIndex part, Condition condition) {
    leader.apply({ledger::SetHealth{{{part, condition, ledger.tables().time_us}}}});
    settle();
  }

  void start_all() {
    for (const ChainPtr& chain : ledger.tables().sorted_chains()) {
      for (const Holding& holding : chain->grants) {
        if (holding.phase == Phase::installing)
          leader.apply({ledger::Started{chain->id(), holding.id, ledger.tables().time_us}});
      }
    }
  }

  void settle() {
    for (int round = 0; round < 6; ++round) {
      leader.mend();
      start_all();
      leader.pass(600 * kMillisecond);
    }
  }

  [[nodiscard]] std::vector<std::string> faults() const {
    return analysis::audit(ledger.plant(), ledger.tables().sorted_chains()).faults;
  }

  ledger::Ledger ledger;
  repair::Leader leader{ledger, 1};
};

template <class Edit>
GrantPtr altered(const GrantPtr& grant, Edit edit) {
  Grant copy = *grant;
  edit(copy);
  return std::make_shared<const Grant>(std::move(copy));
}

}  // namespace hollowmere::admission
