#include "planner/graph_search.h"

#include <algorithm>
#include <array>

#include "analysis/proof.h"
#include "model/state.h"
#include "planner/own_slots.h"

namespace hollowmere::planner {
namespace {

constexpr int kMostTries = 10;
constexpr int kMostTriesToMend = 3;
constexpr std::int64_t kMostEffort = 20'000'000;
// A join is first given at most this share of the deadline to wait.
constexpr double kMostWaiting = 0.4;
constexpr Slots kFirstSparing = 8;  // of the deadline

// Closes in on a value that is neither too small for the later branches nor too large for the earlier ones.
class Bracket {
 public:
  explicit Bracket(double first) : value_(first) {}

  [[nodiscard]] double value() const { return value_; }
  void raise(double least_step) {
    too_small_ = value_;
    value_ = too_large_ ? (value_ + *too_large_) / 2 : std::max(2 * value_, value_ + least_step);
  }
  void lower() {
    too_large_ = value_;
    value_ = too_small_ ? (value_ + *too_small_) / 2 : value_ / 3;
  }

 private:
  double value_;
  std::optional<double> too_small_;
  std::optional<double> too_large_;
};

struct Outcome {
  SearchResult result;
  std::optional<Branch> failed;
};

// Completes a draft. A try that fails tells the next one how to divide the deadline better.
class GraphSearch {
 public:
  GraphSearch(GrantSearch& search, Spec spec, const Remnant& remnant, const Terms& terms)
      : search_(search), plant_(search.plant()), spec_(std::move(spec)), remnant_(remnant), terms_(terms) {}

  Outcome complete(const GraphDraft& start, int tries) {
    // Each branch has its own allowance. The caller's is that of a line, and pays for a part of their work.
    const std::int64_t allowed = search_.effort().left();
    if (has_state(spec_)) try_with_state_first(start);
    for (int tried = 0; tried < tries && !outcome_.result.grant && !is_hopeless_; ++tried) {
      outcome_.result.gave_up = effort_used_ > kMostEffort;
      if (outcome_.result.gave_up) break;
      try_once(start, tried);
    }
    search_.effort().allow(allowed - std::min(effort_used_ / 4, outcome_.result.grant ? allowed / 4 : INT64_MAX));
    return std::move(outcome_);
  }

 private:
  // The loop of a state has one period, and the frames mostly have time to spare, which the estimates cannot tell
  // exactly enough. If this fails, it teaches the other tries nothing.
  void try_with_state_first(const GraphDraft& start) {
    GraphSearch first = *this;
    first.try_once(start, 0, true);
    effort_used_ = first.effort_used_;
    outcome_.result.grant = std::move(first.outcome_.result.grant);
  }

  void try_once(GraphDraft draft, int tried, bool leads_with_state = false) {
    const Branches branches = branches_of(search_.topology(), spec_, remnant_, draft, urgent_, leads_with_state);
    Slots waits = 0;
    for (const Branch& branch : std::span(branches.all).first(branches.all.empty() ? 0 : 1)) {
      for (const Branch::Job& job : branch.jobs) waits += job.wait;
    }
    const double most =
        kMostWaiting * static_cast<double>(tightest_deadline()) / static_cast<double>(std::max<Slots>(waits, 1));
    const Division division{.risk = spec_.max_miss * std::min(1.0, risk_ / static_cast<double>(branches.shares)),
                            .waits = std::min(1.0, most) * waits_.value(),
                            .spared = static_cast<Slots>(spared_.value()),
                            .salt = static_cast<std::size_t>(tried)};
    const bool borrows = terms_.shares || !draft.entries().empty() || plant_.has_segments();
    if (graft_all(branches, division, draft)) accept(draft.finished(spec_, remnant_), borrows);
  }

  [[nodiscard]] Slots tightest_deadline() const {
    return std::ranges::min(remnant_.sinks, {}, &Sink::deadline_us).deadline_us / plant_.timing().slot_us;
  }

  bool graft_all(const Branches& branches, const Division& division, GraphDraft& draft) {
    Grafter grafter(search_, spec_, terms_, division, draft);
    const auto failed = std::ranges::find_if_not(branches.all, [&](const Branch& branch) {
      // Only the branch that places a join keeps off the nodes whose other inputs found no way.
      const Marking marking(search_.marks(), branch.join ? std::vector<PartIndex>() : crowded_, kPenalized);
      return grafter.graft(branch, &branch != branches.all.data() || branches.all.size() == 1);
    });
    effort_used_ += grafter.effort_used();
    if (failed == branches.all.end()) return true;
    const SearchResult& failure = grafter.failure();
    outcome_.failed = *failed;
    outcome_.result.routed = true;
    if (failure.shortage) outcome_.result.shortage = failure.shortage;
    failed == branches.all.begin() ? learn_from_first(*failed, failure, division) : learn(*failed, failure, draft);
    return false;
  }

  // No other branch is in its way. So it has given up too much for them, or there is no place for it.
  void learn_from_first(const Branch& branch, const SearchResult& failure, const Division& division) {
    const bool waits = std::ranges::any_of(
        branch.jobs, [&](const Branch::Job& job) { return division.waits * static_cast<double>(job.wait) >= 1; });
    if (waits) waits_.lower();
    if (division.spared > 0) spared_.lower();
    if (waits || division.spared > 0) {
      is_hopeless_ = !failure.routed && ++unrouted_ > 2;
    } else {
      is_hopeless_ = !take_more_risk(division);
    }
  }

  // The shares of the risk are cautious, and the proof has the last word.
  bool take_more_risk(const Division& division) {
    if (division.risk >= spec_.max_miss || has_risked_too_much_) return false;
    risk_ *= 2;
    return true;
  }

  void learn(const Branch& branch, const SearchResult& failure, const GraphDraft& draft) {
    const std::optional<HopIndex> join = branch.join ? draft.job_of(*branch.join) : std::nullopt;
    const bool is_again = ++failures_ > 1;
    if (!failure.routed) is_hopeless_ = ++unrouted_ > 3;
    if (join) {
      std::vector<NodeIndex> hosts =
          better_hosts(search_.topology(), spec_, remnant_, *branch.join, draft.node_after(*join));
      if (!hosts.empty()) {
        spec_.stages[*branch.join].on = std::move(hosts);
        return;
      }
      waits_.raise(1);
      const PartIndex node = node_part(draft.node_after(*join));
      const bool is_known = std::ranges::count(crowded_, node) > 0 || (search_.marks()[node] & kPenalized) != 0;
      if ((is_again || !failure.routed) && !is_known) crowded_.push_back(node);
      return;
    }
    // It may be enough that this sink chooses the phase and the nodes.
    if (failures_ % 2 == 1) urgent_ = branch.sink.node;
    if (!is_again) return;
    spared_.raise(static_cast<double>(ceil_div(tightest_deadline(), kFirstSparing)));
    // A branch with a join of its own may be waiting too long.
    if (std::ranges::any_of(branch.jobs, &Branch::Job::wait)) waits_.lower();
  }

  void accept(Grant grant, bool borrows) {
    if (analysis::proof_fault(plant_, spec_, grant)) {
      has_risked_too_much_ = true;
      risk_ /= 3;
      waits_.raise(1);
      return;
    }
    if (borrows && !fits(grant)) {
      is_hopeless_ = !std::exchange(terms_.shares, false);
      return;
    }
    outcome_.result.grant = std::make_shared<const Grant>(std::move(grant));
  }

  // Branches that have borrowed room can have taken the same. Others are not asked: their batch may lie beside a slot
  // that racing plans overbook for the moment, and the ledger settles that.
  bool fits(Grant grant) {
    grant.covers.assign(terms_.covers.begin(), terms_.covers.end());
    const auto trial = std::make_shared<const Grant>(std::move(grant));
    const bool is_within = search_.bookings().book(trial);
    search_.bookings().release(*trial);
    return is_within;
  }

  GrantSearch& search_;
  const Plant& plant_;
  Spec spec_;  // its joins are bound to better nodes as the search learns
  const Remnant& remnant_;
  Terms terms_;
  Outcome outcome_;

  Bracket waits_{1};
  Bracket spared_{0};
  double risk_ = 1;  // times a branch's share
  bool has_risked_too_much_ = false;
  std::optional<NodeIndex> urgent_;
  std::vector<PartIndex> crowded_;
  int failures_ = 0;
  int unrouted_ = 0;
  bool is_hopeless_ = false;
  std::int64_t effort_used_ = 0;
};

bool is_barred(GrantSearch& search, SearchFilter filter, PartIndex part) {
  return (search.marks()[part] & filter.barred) != 0;
}

// Keeps the grant's hops that are open, and at first also the jobs behind those that are not. Then those jobs get
// other slots, but stay on their nodes.
Outcome mend(GrantSearch& search, const Spec& spec, const Remnant& remnant, const Grant& grant, const Terms& terms) {
  const Plant& plant = search.plant();
  const auto stays = [&](const WalkedHop& hop) {
    if (hop.hop->is_paced() && search.marks().is_closed(way_of(plant, segment_at(grant.hops, hop.index)))) return false;
    const std::array parts{part_of(hop.resource), node_part(plant.from(hop.resource)),
                           node_part(plant.to(hop.resource))};
    const bool can_run = !hop.is_job() || !spec.attached ||
                         search.bookings().attached().serves(index_of_resource(hop.resource),
                                                             program_key(spec, hop.stage()), grant.chain);
    return remnant.has(hop.message) && can_run &&
           std::ranges::none_of(parts, [&](PartIndex part) { return is_barred(search, terms.filter, part); });
  };
  const GraphDraft whole(plant, grant, stays, true);
  Outcome outcome = GraphSearch(search, spec, remnant, terms).complete(whole, 1);
  if (outcome.result.grant) return outcome;

  Spec pinned = spec;
  for (const WalkedHop& job : jobs_of(grant)) {
    if (stays(job)) pinned.stages[job.stage()].on = {index_of_resource(job.resource)};
  }
  // A join that gets an input back has to wait for it.
  const auto has_its_inputs = [&](const WalkedHop& hop) {
    const auto is_wanted = [&](Message input) { return remnant.has({hop.stage(), input}); };
    return stays(hop) &&
           (!hop.is_job() || std::ranges::count_if(inputs_of(spec, hop.stage()), is_wanted) <= std::ssize(hop.after()));
  };
  return GraphSearch(search, pinned, remnant, terms)
      .complete(GraphDraft(plant, grant, has_its_inputs, false), kMostTriesToMend);
}

// A free choice of phase packs better, so the chain's own slots come second.
Outcome find_whole(GrantSearch& search, const Spec& spec, const Remnant& remnant, SearchFilter filter) {
  GraphDraft start(search.plant());
  start.release_us = spec.release_us;
  Outcome outcome = GraphSearch(search, spec, remnant, {filter}).complete(start, kMostTries);
  if (outcome.result.grant) return outcome;
  for (const GrantPtr& own : search.bookings().booked_for(chain_key(spec.id))) {
    if (own->period_us != spec.period_us || spec.release_us.value_or(own->release_us) != own->release_us) continue;
    start.release_us = own->release_us;
    Outcome shared = GraphSearch(search, spec, remnant, {filter, true}).complete(start, kMostTries);
    return shared.result.grant ? std::move(shared) : std::move(outcome);
  }
  return outcome;
}

// Its `without` alone does not say: a node that is listed as a sink may still be a source.
Remnant served_by(const Plant& plant, const Spec& spec, const Grant& grant) {
  return remnant_of(plant, spec, grant, [](const WalkedHop& /*any*/) { return false; });
}

bool has_cable(GrantSearch& search, SearchFilter filter, NodeIndex end) {
  const auto is_open = [&](const Plant::Port& port) {
    return !is_barred(search, filter, link_part(port.link)) && !is_barred(search, filter, node_part(port.to));
  };
  return !is_barred(search, filter, node_part(end)) && std::ranges::any_of(search.plant().ports(end), is_open);
}

// Whether open parts lead from it to another of the graph's ends, and to an edge node if it needs one.
bool is_connected(GrantSearch& search, const Spec& spec, const Remnant& remnant, SearchFilter filter, NodeIndex end) {
  Spec probe{.source = end, .deadline_us = 1, .period_us = spec.period_us, .max_miss = 1};
  if (!spec.stages.empty()) probe.stages = {{.wcet_us = 1}};
  const bool is_source = remnant.has(sent_by(end));
  return std::ranges::any_of(ends_of(spec), [&](NodeIndex other) {
    if (is_source ? std::ranges::count(remnant.sinks, other, &Sink::node) == 0 : !remnant.has(sent_by(other)))
      return false;
    probe.sink = other;
    search.allow_effort(probe);
    return search.any_route(probe, {.empty = true, .barred = filter.barred}) != nullptr;
  });
}

bool is_needed(const Branch& branch, const Remnant& remnant) {
  Message message = branch.from;
  for (const Branch::Job& job : branch.jobs) {
    if (!remnant.has({job.stage, std::exchange(message, made_by(job.stage))})) return false;
  }
  return branch.join ? remnant.has({*branch.join, message}) : std::ranges::count(remnant.sinks, branch.sink) > 0;
}

bool needs_all_its_jobs(const Spec& spec) {
  return sinks_of(spec).size() == 1 && std::ranges::none_of(spec.stages, &Stage::min_inputs);
}

// What a search has given up so far.
struct Losses {
  std::vector<NodeIndex> ends;
  std::vector<StageInput> inputs;
};

// With one more end or input, without which the failed branch is not needed. An end that is cut off comes first, and
// then whatever costs the least.
std::optional<Losses> spare_more(GrantSearch& search, const Spec& spec, const Remnant& remnant, SearchFilter filter,
                                 const Losses& lost, const Branch& failed) {
  std::optional<Losses> best;
  std::tuple<bool, std::size_t, std::ptrdiff_t, std::size_t> best_merit;
  const auto weigh = [&](Losses more, std::optional<NodeIndex> end) {
    const Remnant rest = remnant_of(spec, more.ends, more.inputs);
    if (is_needed(failed, rest) || !filter.mending->allows(rest)) return;
    const std::tuple merit(end && !is_connected(search, spec, remnant, filter, *end), rest.sinks.size(),
                           -std::ssize(rest.without), rest.messages.size());
    if (merit >= best_merit) std::tie(best, best_merit) = std::pair(std::move(more), merit);
  };
  for (const NodeIndex end : filter.mending->may_lack) {
    Losses more = lost;
    more.ends.push_back(end);
    weigh(std::move(more), end);
  }
  for (std::size_t stage = 0; stage < spec.stages.size(); ++stage) {
    for (const Message input : spec.stages[stage].min_inputs > 0 ? inputs_of(spec, stage) : Messages()) {
      Losses more = lost;
      more.inputs.push_back({stage, input});
      weigh(std::move(more), std::nullopt);
    }
  }
  for (const Sink& sink : remnant.sinks) {
    if (!remnant.has(sent_by(sink.node))) continue;
    Losses more = lost;
    more.inputs.push_back(input_of(spec, sink));
    weigh(std::move(more), std::nullopt);
  }
  return best;
}

// Without the join at which the failed branch ends. No single end frees that branch if the join feeds several sinks.
std::optional<Losses> spare_join(const Spec& spec, const Mending& mending, Losses lost, const Branch& failed) {
  if (!failed.join) return std::nullopt;
  for (const Message input : inputs_of(spec, *failed.join)) lost.inputs.push_back({*failed.join, input});
  return mending.allows(remnant_of(spec, lost.ends, lost.inputs)) ? std::optional(std::move(lost)) : std::nullopt;
}

}  // namespace

bool Mending::allows(const Remnant& remnant) const {
  return !remnant.sinks.empty() &&
         std::ranges::all_of(remnant.without, [&](NodeIndex node) { return std::ranges::count(may_lack, node) > 0; });
}

SearchResult find_graph(GrantSearch& search, const Spec& spec, SearchFilter filter) {
  if (!filter.empty && needs_all_its_jobs(spec) && lacks_lanes_beside_others(search, spec, 1)) return {.routed = true};
  const Mending whole;
  if (filter.mending == nullptr) filter.mending = &whole;
  const Mending& mending = *filter.mending;
  if (mending.twin != nullptr)
    return find_whole(search, spec, served_by(search.plant(), spec, *mending.twin), filter).result;
  Losses lost;
  std::ranges::copy_if(mending.may_lack, std::back_inserter(lost.ends),
                       [&](NodeIndex end) { return !has_cable(search, filter, end); });
  for (Outcome outcome;;) {
    const Remnant remnant = remnant_of(spec, lost.ends, lost.inputs);
    if (!mending.allows(remnant) || (mending.must_gain && remnant.without.size() >= mending.may_lack.size()))
      return outcome.result;
    outcome = {};
    if (mending.grant != nullptr && spec.release_us.value_or(mending.grant->release_us) == mending.grant->release_us)
      outcome = mend(search, spec, remnant, *mending.grant, {filter, true});
    if (!outcome.result.grant) outcome = find_whole(search, spec, remnant, filter);
    if (outcome.result.grant) return outcome.result;
    if (auto more = outcome.failed ? spare_more(search, spec, remnant, filter, lost, *outcome.failed) : std::nullopt) {
      lost = std::move(*more);
    } else if (lost.ends.size() < mending.may_lack.size() && mending.allows(remnant_of(spec, mending.may_lack))) {
      // The way to one of those can be what leaves another branch no place.
      lost.ends.assign(mending.may_lack.begin(), mending.may_lack.end());
    } else if (auto less = outcome.failed ? spare_join(spec, mending, lost, *outcome.failed) : std::nullopt) {
      lost = std::move(*less);
    } else {
      return outcome.result;
    }
  }
}

GrantPtr find_graph_around(GrantSearch& search, const Spec& spec, const Grant& twin, const Terms& terms) {
  return mend(search, spec, served_by(search.plant(), spec, twin), twin, terms).result.grant;
}

}  // namespace hollowmere::planner
