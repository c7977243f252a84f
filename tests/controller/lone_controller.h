#pragma once

#include <gtest/gtest.h>
#include <map>
#include <set>

#include "base/codec.h"
#include "controller/controller.h"
#include "protocol/management.h"
#include "support/inline_workers.h"
#include "support/small_plant.h"

namespace hollowmere::controller {

// The only member of its cluster, on the small plant. Its planners and its decider run on the test's own thread.
class LoneController {
 public:
  // On which a real controller would do the present work.
  enum class Thread : std::uint8_t { controller, planner, decider };

  explicit LoneController(const ledger::Tables& tables = ledger::genesis(testing::small_plant(), 1, true)) {
    core.on_notice(replica::Snapshot{1, 1, std::make_shared<std::string>(ledger::encode_tables(tables))}, now);
    core.on_notice(replica::Entry{++index_, kTerm, std::make_shared<std::string>()}, now);
    core.on_notice(replica::Role{kTerm, 0, false}, now);
  }

  void pass(Micros time) {
    for (const Micros end = now + time; now < end; now += kMillisecond) step();
  }

  // An entry that was decided elsewhere.
  void commit(std::string entry) {
    core.on_notice(replica::Entry{++index_, kTerm, std::make_shared<std::string>(std::move(entry))}, now);
  }

  RequestId ask(Request request) {
    core.on_request(++last_request_, std::move(request), now);
    return last_request_;
  }
  const Reply& answer_to(Request request) {
    const RequestId id = ask(std::move(request));
    pass(20 * kMillisecond);
    return replies.at(id);
  }

  void say(SessionId session, const protocol::ToController& message) { core.on_agent(session, encode(message), now); }
  // The session's number is also its boot number.
  void greet(SessionId session, const std::string& node, const std::string& address) {
    say(session, protocol::Hello{protocol::kVersion, {node}, address, session, kSupportedFeatureVersion});
  }
  void join(SessionId session, const std::string& node) {
    greet(session, node, "at " + node);
    say(session, protocol::Subscribe{1});
    pass(20 * kMillisecond);
  }

  [[nodiscard]] const ledger::Ledger& ledger() const { return *core.ledger(); }

  Controller core{{.members = 1, .boot = 1}};
  Micros now = kSecond;
  Thread thread = Thread::controller;
  std::map<RequestId, Reply> replies;
  std::set<SessionId> closed;
  bool is_decider_held = false;  // its work waits meanwhile
  bool is_log_held = false;      // nothing is committed meanwhile

 private:
  static constexpr replica::Term kTerm = 2;

  void step() {
    Outbox out = core.poll(now);
    thread = Thread::planner;
    std::vector<job_pool::Finished> all_finished = workers_.run(std::move(out.tasks));
    thread = Thread::controller;
    for (auto& finished : all_finished) core.on_planned(std::move(finished), now);
    for (auto& [id, reply] : out.replies) EXPECT_TRUE(replies.emplace(id, std::move(reply)).second);
    outlet_.take(out.to_agents, host_time(now));
    for (const SessionId session : outlet_.take_output(host_time(now)).close) closed.insert(session);
    if (out.decide) undecided_.push_back(std::move(out.decide));
    if (is_decider_held) return;
    for (const Outbox::Decide& work : std::exchange(undecided_, {})) {
      thread = Thread::decider;
      if (replica::Bytes entry = work().entry) uncommitted_.push_back(std::move(entry));
      thread = Thread::controller;
    }
    if (is_log_held) return;
    for (const replica::Bytes& entry : std::exchange(uncommitted_, {}))
      core.on_notice(replica::Entry{++index_, kTerm, entry}, now);
  }

  feed::Outlet outlet_;
  testing::InlineWorkers workers_;
  std::vector<Outbox::Decide> undecided_;
  std::vector<replica::Bytes> uncommitted_;
  replica::Index index_ = 1;
  RequestId last_request_ = 0;
};

}  // namespace hollowmere::controller
