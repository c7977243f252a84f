#pragma once

// The two lines, with shorthands for what clients, agents and the leader do to them.

#include <gtest/gtest.h>

#include "changes/two_lines.h"

namespace hollowmere::ledger {

class Changes : public ::testing::Test {
 protected:
  ChangeId ask(std::vector<Step> steps, std::optional<Instant> at = {}) {
    return ledger.apply(request(std::move(steps), at)).changes.at(0);
  }
  Reason refusal_of(const Command& command) { return ledger.apply(command).refusal.value()->reason; }
  void pass(Micros time) { ledger.advance(ledger.tables().time_us + time); }

  ChainPtr chain(const std::string& id) { return ledger.find(id); }
  ChangeState state(ChangeId id) { return ledger.find_change(id)->state; }
  std::vector<std::string> untested(const std::string& id) { return untested_names(*chain(id), ledger.plant()); }

  void report(const std::string& id) {
    for (const ChainPtr status = chain(id); const Holding& holding : status->grants)
      ledger.apply({Started{id, holding.id, ledger.tables().time_us}});
  }
  void confirm(const std::string& id) { ledger.apply({Confirm{id, chain(id)->order, {camera_of(id)}}}); }
  // Of an aborted spec whose camera has just confirmed that.
  void await_last_results() { pass(200 * kMillisecond); }
  // The agents do their part, but the cameras send nothing.
  void switch_on_stopped_lines() {
    for (const char* id : {"a", "b", "c"}) chain(id) ? report(id) : void();
    for (const char* id : {"a", "b", "c"}) chain(id) ? confirm(id) : void();
    pass(kSecond);
  }
  // Of the newest grant.
  void find(const std::string& id, Check::Kind kind, Finding finding) {
    const GrantId grant = std::ranges::max(chain(id)->grants, {}, &Holding::id).id;
    ledger.apply({Checked{id, grant, {kind}, finding, "it is broken"}});
  }
  void judge(NodeIndex node, Condition condition) {
    ledger.apply({SetHealth{{{node_part(node), condition, ledger.tables().time_us}}}});
  }
  // As the leader does for the chain's first need.
  void repair(const std::string& id, Repair::Item item) {
    const ChainPtr status = chain(id);
    const Version& version = *need_of(ledger.tables(), *status).value().version;
    std::tie(item.id, item.generation, item.spec_revision) = std::tie(id, version.generation, version.spec_revision);
    ledger.apply({Repair{{std::move(item)}, 1, ledger.tables().reliefs}});
  }
  void find_no_place(const std::string& id) {
    repair(id, {.revocation = make_refusal(Reason::path_failed, "no place")});
  }
  void run_on(const std::string& id, NodeIndex edge) {
    ask({put_of(id, "v3", edge)});
    obey(ledger, id);
    pass(kSecond);
  }

  Ledger ledger = two_lines();
};

}  // namespace hollowmere::ledger
