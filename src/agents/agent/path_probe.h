#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>
#include <cstdint>
#include <optional>
#include <tuple>
#include <utility>

#include "agent/checklist_facts.h"
#include "agent/grant_table.h"
#include "agent/session.h"

namespace hollowmere::agent {

// Gets a new grant's sources releasing. Each first learns, by a probe along each of its branches and back, that every
// hop is ready, so no controller has to gather acknowledgements from the hops.
class PathProbe {
 public:
  using Entry = GrantTable::Entry;
  using Moment = dataplane::Moment;

  PathProbe(GrantTable& grants, const ChecklistFacts& facts, dataplane::Dataplane& dataplane, Session& session)
      : grants_(grants), facts_(facts), dataplane_(dataplane), session_(session) {}

  // The grant is new, or its phase has changed, or a Table has repeated it.
  void follow(const Entry& entry, const Moment& now);
  void receive(const protocol::Probe& probe, const Moment& now);

  void poll(const Moment& now);
  [[nodiscard]] Micros next_poll() const { return startups_.empty() ? kNever : std::get<0>(*startups_.begin()); }
  [[nodiscard]] bool expects_probe() const { return !expected_.empty(); }

 private:
  enum class Answer : std::uint8_t { none, ready, flowing };

  // A grant with a source here that has yet to be reported.
  struct Launch {
    absl::InlinedVector<Answer, 8> answers;  // by branch
    Micros next_local = 0;                   // when to repeat the probe, or the report of the start
    Micros pause_us = 0;
    std::optional<Micros> first_release_us;
    bool needs_answer = false;  // before its start is reported once more
  };

  void schedule(GrantId grant, Launch& launch, Micros at_local);
  void repeat(const Entry& entry, Launch& launch, const Moment& now);
  void probe_doubted(const Moment& now);
  void pass(const Entry& entry, protocol::Probe probe, const Moment& now);
  void start(const Entry& entry, std::size_t branch, Answer answer, const Moment& now);

  GrantTable& grants_;
  const ChecklistFacts& facts_;
  dataplane::Dataplane& dataplane_;
  Session& session_;
  absl::btree_map<GrantId, Launch> launches_;
  absl::btree_map<GrantId, Launch> doubted_;  // see GrantTable::doubted
  // By local time. Most launches are over by then, so these wait for the next poll and cause none.
  absl::btree_set<std::pair<Micros, GrantId>> repeats_;
  // The local time, grant and place of each probe that waits for its stage's start-up.
  absl::btree_set<std::tuple<Micros, GrantId, std::uint32_t>> startups_;
  // Probes that came before their grant. The oldest go first, since ids ascend.
  absl::btree_set<std::pair<GrantId, std::uint32_t>> early_;
  absl::flat_hash_set<GrantId> expected_;
  Micros expected_until_ = 0;
};

}  // namespace hollowmere::agent
