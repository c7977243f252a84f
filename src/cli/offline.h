#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "model/scenario.h"
#include "repair/rehearsal.h"
#include "strategies/strategies.h"

namespace hollowmere::cli {

// A controller's planner and ledger without a cluster or a clock: a grant starts as soon as it is made, an old one is
// freed at once, and a failure runs its course before the next event.
class Offline {
 public:
  static constexpr std::size_t kRefusalsOfAFullPlant = 30;

  struct Refused {
    std::string id;
    RefusalPtr refusal;
  };
  struct Tally {
    std::size_t puts = 0;
    std::size_t admitted = 0;
    std::size_t retired = 0;
    std::vector<Refused> refused;
    std::optional<std::size_t> admitted_until_full;
    std::size_t displaced = 0;
    std::size_t revoked = 0;
    std::vector<float> planning_us;  // for each put that was planned
  };

  // The strategy is for puts. Repairs are always the planner's own.
  Offline(const PlantPtr& plant, lab::Strategy strategy);

  void play(const Event& event);

  [[nodiscard]] const Tally& tally() const { return tally_; }
  [[nodiscard]] const ledger::Tables& tables() const { return rehearsal_.ledger().tables(); }

 private:
  void put(const SpecPtr& spec);
  void plan_for_comparison(ledger::Put& put);
  void fail(const Event& event);
  void cut(const Event& event);

  lab::Strategy strategy_;
  planning::Progress progress_;
  repair::Rehearsal rehearsal_;
  Tally tally_;
};

}  // namespace hollowmere::cli
