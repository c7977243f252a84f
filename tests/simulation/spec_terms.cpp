#include "simulation/spec_terms.h"

#include "model/graph.h"
#include "model/hosted.h"

namespace hollowmere::simulation {
namespace {

// A source confirms an order that names an instant a little ahead: 0.1 s and up to three periods.
constexpr Micros kLastTurn = 230 * kMillisecond;
// From a source's turn until its result.
constexpr Micros kLongestFlight = 200 * kMillisecond;

}  // namespace

SpecTerms::Term& SpecTerms::term_of(const SpecPtr& spec) {
  return terms_[spec->id].try_emplace(serial_of(*spec), Term{spec}).first->second;
}

void SpecTerms::keep_only(const Plant& plant, const Chain& status, const std::vector<SpecPtr>& in_force, Micros now) {
  std::vector<const Term*> kept;
  for (const SpecPtr& spec : in_force) {
    if (!spec) continue;
    Term& term = term_of(spec);
    term.asked_at = std::min(term.asked_at, now);
    kept.push_back(&term);
  }
  for (auto& [serial, term] : terms_[status.id()]) {
    for (const Source& source : sources_of(*term.spec)) {
      if (!plant.is_hosted(source.node)) term.senders.insert(source.node);
      for (const Holding& holding : status.grants) {
        if (serial_of(*holding.spec) == serial) term.senders.insert(source_host(plant, *holding.grant, source.node));
      }
    }
    if (term.ended_at == kNever && std::ranges::count(kept, &term) == 0 &&
        std::ranges::find_first_of(status.unconfirmed, term.senders) == status.unconfirmed.end())
      term.ended_at = now;
  }
}

void SpecTerms::end_as_aborted(const SpecPtr& spec, const ledger::Tables& tables, Micros now) {
  const auto has_failed = [&](NodeIndex node) { return tables.health[node_part(node)].condition == Condition::failed; };
  if (Term& term = term_of(spec); std::ranges::none_of(term.senders, has_failed))
    term.ended_at = std::min(term.ended_at, now);
}

void SpecTerms::require_kept(World& world, const Plant& plant, const Programs& programs,
                             const Breakdowns& breakdowns) const {
  // An instance is named by its agent's clock.
  const bool are_clocks_right = !breakdowns.has_stepped_a_clock(0);
  for (const auto& [id, terms] : terms_) {
    const auto is_allowed = [&, &all = terms](const Programs::Frame& frame, Micros slack, const auto& is_of) {
      return frame.at >= breakdowns.straight_until() || std::ranges::any_of(all, [&](const auto& entry) {
               const Term& term = entry.second;
               return term.asked_at <= frame.at && frame.at - slack <= term.ended_at && term.spec->attached &&
                      (!are_clocks_right || term.from_plant_us <= frame.instance_us) && is_of(*term.spec);
             });
    };
    const Programs::Log& log = programs.log_of(id);
    for (const Programs::Frame& frame : log.sent) {
      const auto sends_it = [&](const Spec& spec) {
        return Cycles(spec).length_us() == frame.period_us &&
               std::ranges::count(sources_of(spec), Source{*plant.find_node(frame.node), frame.bytes}) > 0;
      };
      world.require(is_allowed(frame, kLastTurn, sends_it),
                    "{} sent a frame of {} at {}, of a spec that is not in force", frame.node, id, frame.at);
    }
    for (const Programs::Frame& frame : log.heard) {
      const auto makes_it = [&](const Spec& spec) { return leaves_trail(plant, spec, frame.node, frame.trail); };
      // Past its deadline, as after a pause of its agent, a program gets `late` in place of the result. Its spec may
      // have ended long ago then.
      const Micros slack = frame.is_late ? frame.at : kLastTurn + kLongestFlight;
      world.require(frame.trail == 0 || is_allowed(frame, slack, makes_it),
                    "{} had a result of {} at {}, of a spec that is not in force", frame.node, id, frame.at);
    }
    world.count("frames held against the specs in force", log.sent.size());
  }
}

}  // namespace hollowmere::simulation
