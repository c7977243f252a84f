#pragma once

// Takes changes of attached chains from the planner and the ledger to the programs' turns.

#include <gtest/gtest.h>

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <stdexcept>

#include "base/codec.h"
#include "carriers.h"
#include "feed/agent_view.h"
#include "feed/outlet.h"
#include "job_pool/mirror.h"
#include "workload/plan_put.h"

namespace hollowmere::agent {

using attachment::Cause;
using attachment::Role;

inline constexpr Micros kMs = kMillisecond;
inline constexpr std::array kPrograms{"v1", "v2", "v3", "broken"};

// When the chain's immediate change switches. It is 0 until the sources are told.
inline Micros instant_of(const Chain& chain) { return chain.immediate() != nullptr ? chain.immediate()->from_us : 0; }
inline Micros timed_instant(const Chain& chain) { return chain.versions.value()->timed.value().from_us; }
// Its change is armed, or has the frames.
inline bool is_on_trial(const Chain& chain) { return instant_of(chain) != 0; }

// A controller's ledger, planner and feed, for a rig whose two edge nodes have one lane each.
class Changes : public testing::Test {
 protected:
  explicit Changes(bool one_process = false, double traffic = 0, std::int32_t hyperperiod_us = 2 * kPeriod,
                   const std::vector<Link>& more_links = {})
      : rig(one_process, traffic, {}, 1, hyperperiod_us, more_links) {
    begin_ledger(rig.plant().layout());
    const std::array<feed::Order, 2> orders{ledger.tables().plant,
                                            feed::order::Attach{1, {kCam, kSw1, kEdge1, kEdge2, kSw2, kPlc}}};
    outlet_.take(orders, {});
    carriers.answer = [this](const Carriers::Called& call) {
      if (call.program.role != Role::stage) return Carriers::Answer{};
      return Carriers::Answer{run_us, call.program.name == "broken" ? Cause::failed : Cause::none};
    };
    run(50 * kMs);
    attach_stages();
  }

  // For a test that needs each hop to begin when the one before it ends. Call it before the first put.
  void declare_that_no_host_pauses() {
    Layout layout = rig.plant().layout();
    layout.profiles = {{.table = {{0, 0}}}};
    for (Node& node : layout.nodes) node.jitter = node.kind == NodeKind::network_switch ? kNoJitter : 0;
    for (Link& link : layout.links) link.jitter = 0;
    begin_ledger(std::move(layout));
    attach_stages();
  }

  void begin_ledger(Layout layout) {
    ledger::Tables tables = ledger::genesis(std::make_shared<const Plant>(std::move(layout)), 1, true);
    tables.programs = std::make_shared<const AttachedPrograms>();
    ledger = ledger::Ledger(std::move(tables));
  }

  void attach_stages() {
    for (const NodeIndex edge : {kEdge1, kEdge2}) {
      for (const char* program : kPrograms) attach(edge, ProgramRole::stage, program);
    }
  }

  void attach(NodeIndex node, ProgramRole role, const std::string& name) {
    rig.at(node).agent->on_program(role, ledger.plant().nodes()[node].id, name, 1, rig.now());
    ledger.apply({ledger::SetHealth{.programs = {{node, role, name, 1}}}});
  }

  [[nodiscard]] Spec spec_of(const std::string& id) const {
    Spec spec{.id = id, .source = kCam, .sink = kPlc, .deadline_us = 8 * kPeriod, .bytes = 500, .period_us = kPeriod};
    spec.stages = {{.wcet_us = static_cast<std::int32_t>(run_us) + 200, .out_bytes = 64, .program = "v1"}};
    spec.attached = true;
    return spec;
  }

  // False if it is refused, or has to wait.
  bool put(const Spec& spec) {
    if (!ledger.find(spec.id)) {
      for (const NodeIndex device : {kCam, kPlc}) attach(device, ProgramRole::source, spec.id);
      attach(spec.sink, ProgramRole::sink, spec.id);
    }
    planner::Planner planner = job_pool::planner_for(ledger.tables());
    const ledger::Outcome outcome = ledger.apply({lab::plan_put(ledger, planner, std::make_shared<const Spec>(spec))});
    return !outcome.again && !outcome.refusal;
  }

  void put_at(const Spec& spec, Micros at_us) {
    planner::Planner planner = job_pool::planner_for(ledger.tables());
    ledger::Decide decide = lab::plan_put(ledger, planner, std::make_shared<const Spec>(spec));
    decide.at = {at_us, at_us};
    ASSERT_FALSE(ledger.apply({decide}).refusal);
  }

  // As if its first stage's agent had said so.
  void fail_trial() {
    const GrantId grant = ledger.find("c")->immediate()->version.value().grants.at(0).id;
    ledger.apply({ledger::Checked{"c", grant, {Check::stage, 0}, Finding::failed, "it failed"}});
  }
  [[nodiscard]] std::vector<std::string> untested() const {
    return untested_names(ledger.find("c")->leading(), ledger.plant());
  }

  void retire(const std::string& id) { ledger.apply({ledger::Decide{{ledger::Retire{id}}}}); }

  [[nodiscard]] NodeIndex edge() const { return ledger.find("c")->grants.at(0).grant->programs.at(0).node; }

  // To the version that the chain's status shows.
  void apply_repair(ledger::Repair::Item item) {
    item.generation = ledger.find(item.id)->generation;
    ledger.apply({ledger::Repair{{std::move(item)}, 1, ledger.tables().reliefs}});
  }

  void drain(NodeIndex node, std::optional<std::int32_t> to_phase_us = std::nullopt) {
    ledger.apply({ledger::SetMode{{node_part(node)}, Mode::draining}});
    planner::Planner planner = job_pool::planner_for(ledger.tables());
    const ChainPtr chain = ledger.find("c");
    Spec spec = *chain->spec;
    if (to_phase_us) spec.release_us = to_phase_us;
    const ledger::Repair::Item item{.id = "c",
                                    .spec_revision = chain->spec_revision,
                                    .grants = std::get<std::vector<GrantPtr>>(planner.plan(spec))};
    apply_repair(item);
  }

  void run(Micros duration) {
    for (Micros left = duration; left > 0; left -= kMs) {
      if (rig.now() > 400 * kSecond) throw std::runtime_error("the test waits for something that does not happen");
      ledger.advance(rig.plant_time());
      take_reports();
      before_news();
      feed_agents();
      rig.run(kMs);
    }
  }

  // Of one chain: the instances that its source had a turn for, and those that its sink has heard of.
  [[nodiscard]] std::vector<Micros> sent(const std::string& id) const {
    std::vector<Micros> instances;
    for (const Carriers::Called& call : carriers.calls) {
      if (call.program.role == Role::source && call.chain == id) instances.push_back(call.instance_us);
    }
    return instances;
  }
  [[nodiscard]] std::vector<Carriers::Heard> heard(const std::string& id) const {
    std::vector<Carriers::Heard> all = carriers.heard;
    std::erase_if(all, [&](const Carriers::Heard& one) { return one.chain != id; });
    return all;
  }

  // Each frame is heard of once and in order, but for those still on their way. Only a broken program spoils one.
  void expect_every_frame(const std::string& id) {
    SCOPED_TRACE(id);
    const std::vector<Micros> turns = sent(id);
    const std::vector<Carriers::Heard> results = heard(id);
    ASSERT_LE(results.size(), turns.size());
    EXPECT_GT(turns.at(results.size() - 1), rig.plant_time() - 12 * kPeriod);
    std::uint64_t spoilt = 0;
    for (std::size_t index = 0; index < results.size(); ++index) {
      const Carriers::Heard& result = results[index];
      ASSERT_EQ(result.instance_us, turns[index]) << index;
      ASSERT_EQ(result.cause, result.programs == std::vector<std::string>{"broken"} ? Cause::failed : Cause::none)
          << result.instance_us;
      ASSERT_EQ(result.is_intact, result.cause == Cause::none);
      spoilt += result.cause == Cause::none ? 0 : 1;
      if (index == 0) continue;
      ASSERT_GT(turns[index], turns[index - 1]);
      ASSERT_LE(turns[index] - turns[index - 1], 4 * kPeriod) << turns[index];
    }
    const std::vector<Delivery> rows = rig.at(ledger.find(id)->spec->sink).agent->tallies(rig.now());
    const auto row = std::ranges::find(rows, id, &Delivery::id);
    ASSERT_NE(row, rows.end());
    EXPECT_EQ(row->on_time == row->cycles(), spoilt == 0);
  }

  void expect_one_turn_on_a_lane() const {
    std::map<std::string, Micros> busy_until;
    for (const Carriers::Called& call : carriers.calls) {
      if (call.program.role != Role::stage) continue;
      ASSERT_GE(call.at_us, std::exchange(busy_until[call.program.node], call.at_us + run_us)) << call.chain;
    }
  }

  // The programs that its results came from, each once for as long as it had the chain.
  [[nodiscard]] std::vector<std::string> programs_of(const std::string& id) const {
    std::vector<std::string> programs;
    for (const Carriers::Heard& result : heard(id)) {
      if (programs.empty() || programs.back() != result.programs.at(0)) programs.push_back(result.programs.at(0));
    }
    return programs;
  }

  Rig rig;
  Carriers carriers{rig};
  ledger::Ledger ledger{ledger::genesis(std::make_shared<const Plant>(rig.plant().layout()), 1)};
  Micros run_us = 1'800;
  std::function<void()> before_news = [] {};
  Micros news_takes_us = 0;  // from the ledger to the agents
  bool hears_checks = true;  // otherwise no trial and no migration ends

 private:
  void take_reports() {
    for (const protocol::Started& one : std::exchange(rig.started, {}))
      ledger.apply({ledger::Started{one.chain, one.grant, one.first_release_us}});
    for (const auto& [one, nodes] : std::exchange(rig.confirmed, {}))
      ledger.apply({ledger::Confirm{one.chain, one.order, nodes, one.switched_us}});
    for (const protocol::Checked& one : std::exchange(rig.checked, {})) {
      if (hears_checks) ledger.apply({ledger::Checked{one.chain, one.grant, one.check, one.finding, one.cause}});
    }
  }

  void feed_agents() {
    std::vector<feed::Order> orders;
    for (ledger::StatusChange& change : ledger.take_changes()) orders.emplace_back(std::move(change));
    if (rig.now() % (100 * kMs) < kMs) {
      for (const ChainPtr& chain : ledger.unconfirmed_chains())
        orders.emplace_back(feed::order::Tell{1, Rig::encoded(feed::ask_confirm_for(*chain))});
    }
    outlet_.take(orders, host_time(rig.now()));
    for (auto& [session, bytes] : outlet_.take_output(host_time(rig.now())).frames)
      news_.emplace_back(rig.now() + news_takes_us, std::move(bytes));
    for (; !news_.empty() && news_.front().first <= rig.now(); news_.pop_front()) rig.send_all(news_.front().second);
  }

  feed::Outlet outlet_;
  std::deque<std::pair<Micros, std::string>> news_;
};

// Runs a test with the default waits, and on a plant whose hosts never pause.
template <class Fixture>
class WithAndWithoutWaits : public Fixture, public ::testing::WithParamInterface<bool> {
 protected:
  WithAndWithoutWaits() {
    if (!has_waits()) this->declare_that_no_host_pauses();
  }
  static bool has_waits() { return GetParam(); }
};

}  // namespace hollowmere::agent
