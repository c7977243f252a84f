#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>
#include <cstdint>
#include <optional>
#include <span>
#include <tuple>
#include <utility>

#include "agent/grant_table.h"
#include "agent/session.h"
#include "agent/trials.h"

namespace hollowmere::agent {

// Gets a new grant's sources releasing. Each first learns, by a probe along each of its branches and back, that every
// hop is ready, so no controller has to gather acknowledgements from the hops.
class PathProbe {
 public:
  using Entry = GrantTable::Entry;
  using Moment = dataplane::Moment;

  PathProbe(const GrantTable& grants, dataplane::Dataplane& dataplane, Session& session)
      : grants_(grants), dataplane_(dataplane), session_(session) {}

  // The grant is new, or its phase has changed, or a Table has repeated it.
  void follow(const Entry& entry, const Moment& now);
  void receive(const protocol::Probe& probe, const Moment& now);

  void note(std::span<const carrier::Outcome> outcomes) { trials_.note(outcomes, grants_); }
  void note(const carrier::TurnEnd& turn) { trials_.note(turn, grants_); }
  void note(const carrier::Queued& queued, const Moment& now) { trials_.note(queued, grants_, now.plant); }

  void poll(const Moment& now);
  [[nodiscard]] Micros next_poll() const { return startups_.empty() ? kNever : std::get<0>(*startups_.begin()); }
  [[nodiscard]] bool expects_probe() const { return !expected_.empty(); }

 private:
  enum class Answer : std::uint8_t { none, ready, flowing };

  // A grant with a source here that is installing, or on trial.
  struct Launch {
    absl::InlinedVector<Answer, 8> answers;  // by branch
    Micros next_local = 0;                   // when to repeat the probe, or the report of the start
    Micros pause_us = 0;
    std::optional<Micros> first_release_us;
    bool is_trial = false;
    bool is_in_line = false;
  };

  void schedule(GrantId grant, Launch& launch, Micros at_local);
  void repeat(const Entry& entry, Launch& launch, const Moment& now);
  void pass(const Entry& entry, protocol::Probe probe, const Moment& now);
  void start(const Entry& entry, std::size_t branch, Answer answer, const Moment& now);

  const GrantTable& grants_;
  dataplane::Dataplane& dataplane_;
  Session& session_;
  Trials trials_;
  absl::btree_map<GrantId, Launch> launches_;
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
