#pragma once

#include <map>
#include <string>
#include <vector>

#include "simulation/breakdowns.h"

namespace hollowmere::simulation {

// The rules of a change, by what users see: the requests, the statuses that answer them, and what each program was
// given and has answered. They use none of the product's reasoning.
class ChangeRules {
 public:
  ChangeRules(World& world, Record& record, const Programs& programs, const Breakdowns& breakdowns);

  // No changeover is half made, and no sink has had a result of a spec that was said to be gone.
  void require_kept_at_rest() const;

 private:
  // One put or retire that was accepted.
  struct Asked {
    SpecPtr spec;  // null for a retire
    Micros at = 0;
    std::size_t request = 0;  // the same for all of one changeover
    bool had_spec = false;
  };

  void on_change(const ledger::Change& change);
  void on_request(const ledger::Decide& request);
  void require_tried(const Spec& before, const Asked& asked) const;
  void require_whole() const;
  void require_results_of_listed_specs(const std::string& id, const Programs::Log& log) const;

  World& world_;
  Record& record_;
  const Programs& programs_;
  const Breakdowns& breakdowns_;
  std::size_t requests_ = 0;
  std::map<std::string, Asked> asked_;      // the last of each chain
  std::map<std::string, SpecPtr> running_;  // the spec with which each chain last said `running`
};

}  // namespace hollowmere::simulation
