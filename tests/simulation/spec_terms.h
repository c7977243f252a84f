#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "simulation/breakdowns.h"

namespace hollowmere::simulation {

// The time in which each spec may have had frames, by what clients were told. A spec that is retired, replaced or
// aborted may go on only while one of its sources is named as unconfirmed.
class SpecTerms {
 public:
  // The chain may have frames of these specs now. Null ones are ignored.
  void keep_only(const Plant& plant, const Chain& status, const std::vector<SpecPtr>& in_force, Micros now);
  void set_start(const SpecPtr& spec, Micros plant_us) { term_of(spec).from_plant_us = plant_us; }
  // Once its change says `aborted`, only a source that has failed may still send on it.
  void end_as_aborted(const SpecPtr& spec, const ledger::Tables& tables, Micros now);

  // Holds each frame that a source has sent, and each result that a sink has had, against the terms.
  void require_kept(World& world, const Plant& plant, const Programs& programs, const Breakdowns& breakdowns) const;

 private:
  struct Term {
    SpecPtr spec;
    Micros from_plant_us = 0;  // the time of its timed change
    Micros asked_at = kNever;  // these two by the world's clock
    Micros ended_at = kNever;
    std::set<NodeIndex> senders;  // its sources that have an agent, and the hosts that its grants have given the others
  };

  Term& term_of(const SpecPtr& spec);

  std::map<std::string, std::map<std::uint32_t, Term>> terms_;  // by chain, and by the spec's serial number
};

}  // namespace hollowmere::simulation
