#pragma once

#include <absl/container/flat_hash_map.h>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "admission/plan_request.h"
#include "client/changes.h"
#include "healing/healing.h"
#include "model/scenario.h"
#include "offline/strategies.h"
#include "repair/rehearsal.h"

namespace hollowmere::offline {

// A controller's planner and ledger without a cluster or a clock: a grant starts as soon as it is made, an old one is
// freed at once, and a failure runs its course before the next event.
class Offline {
 public:
  static constexpr std::size_t kRefusalsOfAFullPlant = 30;

  struct Options {
    Strategy strategy = Strategy::ladders;  // for puts; repairs are always the planner's own
    bool together = false;
    bool make_room = false;
  };
  struct Refused {
    std::string id;
    RefusalPtr refusal;
  };
  struct Tally {
    std::size_t puts = 0;
    std::size_t admitted = 0;
    std::size_t retired = 0;
    std::size_t moved = 0;  // to make room
    std::vector<Refused> refused;
    std::optional<std::size_t> admitted_until_full;
    std::size_t merged = 0;  // moves out of thinned-out batches
    std::size_t healed = 0;  // moves that undo what failures have left behind
    std::size_t displaced = 0;
    std::size_t revoked = 0;
    std::vector<float> planning_us;  // for each put that was planned
  };

  Offline(const PlantPtr& plant, Options options);

  void play(std::span<const Event> scenario) { play(scenario, options_.together); }
  // As `apply` does. The changes' conditions are for a cluster, and are not looked at. The file's own time has
  // come, and that of a chain's `next` has not: it holds its room.
  void apply(const client::Changes& changes);

  [[nodiscard]] const Tally& tally() const { return tally_; }
  [[nodiscard]] const ledger::Tables& tables() const { return rehearsal_.ledger().tables(); }

 private:
  void play(std::span<const Event> scenario, bool together);
  void play(const Event& event);
  // The change must last until `apply` ends.
  Event event_of(const client::Change& change);
  [[nodiscard]] ledger::Put put_of(const Event& event) const;
  void put_together(std::span<const Event> events);
  void put(ledger::Put put, float planning_us = 0);
  void apply_whole(std::span<const Event> events, std::optional<Instant> at = std::nullopt);
  // Waits for the room that is made for it.
  ledger::Outcome see_through(admission::Request& request, float& planning_us);
  void note_refusal(std::string id, RefusalPtr refusal);
  ledger::Outcome decide(admission::Request& request, float& planning_us);
  void plan_for_comparison(ledger::Put& put);
  void retire(const std::string& id);
  // After a chain has been changed or retired.
  void note_change(const ChainPtr& before);
  // Says how many moves were made.
  std::size_t follow(healing::Itinerary itinerary);
  void merge();
  void heal(healing::Scope scope);
  void heal_if_due(double now_ms);
  void restore(const Event& event);
  void fail(const Event& event);
  void cut(const Event& event);

  Options options_;
  job_pool::Progress progress_;
  repair::Rehearsal rehearsal_;
  Tally tally_;
  std::optional<double> heals_at_ms_;  // in the scenario's time
  std::size_t seats_freed_ = 0;        // since the last round of merging began
  absl::flat_hash_map<SpecPtr, const client::Change*> applying_;
};

}  // namespace hollowmere::offline
