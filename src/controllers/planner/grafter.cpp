#include "planner/grafter.h"

#include <fmt/core.h>
#include <algorithm>

#include "base/containment.h"
#include "model/state.h"
#include "planner/borrowing.h"

namespace hollowmere::planner {
namespace {

// A branch that forks after a link spends this part of its risk on waiting for that link's jitter.
constexpr double kRiskBeforeFork = 0.25;

}  // namespace

Grafter::Grafter(GrantSearch& search, const Spec& spec, const Terms& terms, const Division& division, GraphDraft& draft)
    : search_(search), plant_(search.plant()), spec_(spec), terms_(terms), division_(division), draft_(draft) {
  line_.period_us = spec.period_us;
  line_.rate = spec.rate;
  line_.trigger = spec.trigger;
  line_.attached = spec.attached;
  line_.survival_us = spec.survival_us;
  line_.books_headers = spec.books_headers;
  if (!draft.entries().empty()) book(std::make_shared<const Grant>(draft.as_it_is(spec)));
}

Grafter::~Grafter() {
  clean_up([this] {
    for (; !booked_.empty(); booked_.pop_back()) search_.bookings().release(*booked_.back());
  });
}

void Grafter::book(const GrantPtr& grant) { search_.bookings().book(booked_.emplace_back(grant)); }

bool Grafter::graft(const Branch& branch, bool is_last) {
  failure_ = {};
  if (branch.jobs.empty() && branch.join && is_there_in_time(branch)) return true;
  const std::optional<HopIndex> join = branch.join ? draft_.job_of(*branch.join) : std::nullopt;
  line_.sink = join ? draft_.node_after(*join) : branch.sink.node;
  return std::ranges::any_of(forks_for(branch, line_.sink), [&](Fork fork) {
    return (!fork && join && try_late(branch, *join, is_last)) ||
           try_fork(branch, fork, ceil_div(delay_of(spec_, branch.from), plant_.timing().slot_us), is_last);
  });
}

// A stage with state runs near the deadline. A frame had better wait for that at its source than on the stage's node,
// whose failure would lose it. A standby loses none anyway, and a hosted camera cannot hold a frame back.
bool Grafter::try_late(const Branch& branch, HopIndex join, bool is_last) {
  if (!has_state(spec_) || spec_.standby || terms_.filter.sends_at_release || is_state_return(spec_, branch.from) ||
      plant_.is_hosted(source_of(branch.from)))
    return false;
  const Micros slot_us = plant_.timing().slot_us;
  const Slots until_join = draft_.entries()[join].hop.runs.front().first - draft_.release_us.value_or(0) / slot_us;
  for (Slots time = ceil_div(spec_.period_us / slot_us, 2); time < until_join; time *= 2) {
    if (try_fork(branch, std::nullopt, until_join - time, is_last)) return true;
  }
  return false;
}

Slots Grafter::ready_after(HopIndex hop) const {
  const Topology& topology = search_.topology();
  const Transit& transit = topology.transits()[topology.transit_after(draft_.entries()[hop].hop.resource)];
  return draft_.end_of(hop) + transit.guard(std::max(division_.risk * kRiskBeforeFork, transit.floor()));
}

// A message that is made on the join's node, or brought there for another stage, needs no hop.
bool Grafter::is_there_in_time(const Branch& branch) {
  const std::optional<HopIndex> join = draft_.job_of(branch.join.value_or(0));
  const std::optional<HopIndex> there = join ? draft_.bringing(branch.from, draft_.node_after(*join)) : std::nullopt;
  if (!join || !there || draft_.end_of(*there) > draft_.entries()[*join].hop.runs.front().first) return false;
  draft_.connect(*there, *join);
  return true;
}

// The fork that needs the fewest new links comes first, and then the one that has the message soonest.
Grafter::Forks Grafter::forks_for(const Branch& branch, NodeIndex target) const {
  Topology& topology = search_.topology();
  const bool is_hosted = is_from_source(branch.from) && plant_.is_hosted(source_of(branch.from));
  const NodeIndex host =
      is_hosted ? host_of(search_.stretches(), source_of(branch.from), true) : NodeIndex(Topology::kNoSwitch);
  std::vector<HopIndex> holders;
  for (HopIndex hop = 0; hop < draft_.entries().size(); ++hop) {
    const GraphDraft::Entry& entry = draft_.entries()[hop];
    const NodeIndex holder = draft_.node_after(hop);
    const bool can_send = !is_link_resource(entry.hop.resource) || holder == host ||
                          (topology.is_switch(holder) && !plant_.is_passive(holder));
    if (entry.wire.message == branch.from && can_send && (!branch.jobs.empty() || draft_.node_after(hop) != target))
      holders.push_back(hop);
  }
  Forks forks;
  if (!holders.empty()) {
    const auto way_from = [&](HopIndex hop) {
      const NodeIndex node = draft_.node_after(hop);
      if (branch.jobs.empty()) return std::pair(distance_between(topology, node, target), draft_.end_of(hop));
      const Slots to_edges = topology.is_switch(node) ? topology.distances_to_edges()[topology.switch_number(node)] : 0;
      return std::pair(to_edges, draft_.end_of(hop));
    };
    forks.emplace_back(std::ranges::min(holders, {}, way_from));
    const HopIndex soonest = std::ranges::min(holders, {}, [&](HopIndex hop) { return draft_.end_of(hop); });
    if (forks.front() != soonest) forks.emplace_back(soonest);
  }
  const auto can_send_again = [&](std::span<const Plant::Port> ports) {
    return !is_hosted && (ports.size() > 1 || plant_.is_paced(ports.front().out));
  };
  if (is_from_source(branch.from) && (holders.empty() || can_send_again(plant_.ports(source_of(branch.from)))))
    forks.emplace_back();
  return forks;
}

// Under an id of its own, a branch shares nothing with the graph's other hops.
void Grafter::describe(const Branch& branch, Fork fork) {
  line_.id = fmt::format("{}\n{}\n{}", spec_.id, booked_.size(), division_.salt);
  line_.source = fork ? draft_.node_after(*fork) : source_of(branch.from);
  line_.bytes = bytes_of(spec_, branch.from);
  line_.max_miss = division_.risk * (search_.topology().is_switch(line_.source) ? 1 - kRiskBeforeFork : 1);
  line_.stages.clear();
  for (const Branch::Job& job : branch.jobs) {
    Stage& stage = line_.stages.emplace_back(spec_.stages[job.stage]);
    stage.from.clear();
    std::tie(stage.out_bytes, stage.state_bytes) = std::pair(bytes_of(spec_, made_by(job.stage)), 0);
    // Every input must know when the job starts, so it gets one chance.
    stage.min_inputs = stage.min_inputs > 0 || inputs_of(spec_, job.stage).size() > 1 ? 1 : 0;
    // Under the branch's id its own program counts as another, so it asks only for what it adds.
    if (stage.on.size() != 1 || !stage.program.empty()) continue;
    const auto loaded_mb = search_.bookings().programs().find(stage.on.front(), program_key(spec_, job.stage));
    stage.memory_mb = std::max(0, stage.memory_mb - loaded_mb.value_or(0));
  }
}

bool Grafter::try_fork(const Branch& branch, Fork fork, Slots delay, bool is_last) {
  describe(branch, fork);
  const Micros slot_us = plant_.timing().slot_us;
  const Slots period = spec_.period_us / slot_us;
  const Micros release_us = draft_.release_us.value_or(0);
  // A job's own jitter is the line's first.
  const Slots start = !fork                                        ? release_us / slot_us + delay
                      : search_.topology().is_switch(line_.source) ? ready_after(*fork)
                                                                   : draft_.end_of(*fork);
  const std::optional<HopIndex> join = branch.join ? draft_.job_of(*branch.join) : std::nullopt;
  const Micros due_us =
      join ? draft_.entries()[*join].hop.runs.front().first * slot_us
           : release_us + time_allowed_us(spec_, branch.sink.deadline_us) - (is_last ? 0 : division_.spared * slot_us);
  if (start >= kForever) return false;
  Micros window_us = due_us - start * slot_us;
  absl::InlinedVector<Slots, 4> waits;
  for (const Branch::Job& job : branch.jobs) {
    waits.push_back(static_cast<Slots>(division_.waits * static_cast<double>(job.wait)));
    window_us -= waits.back() * slot_us;
  }
  if (window_us <= 0) {
    failure_.routed = true;
    return false;
  }
  line_.deadline_us = static_cast<std::int32_t>(window_us + instance_wait_us(spec_, window_us));
  line_.release_us = draft_.release_us ? std::optional<std::int32_t>(start % period * slot_us) : std::nullopt;

  SearchResult result = find(branch, waits);
  if (!result.grant) {
    result.routed |= failure_.routed;
    failure_ = std::move(result);
    return false;
  }
  Slots shift = start - start % period;
  if (!draft_.release_us) {
    // The first branch has chosen the phase, in which it starts `delay` after the release.
    const Slots first = result.grant->release_us / slot_us;
    const Slots release = (first + period - delay % period) % period;
    draft_.release_us = static_cast<std::int32_t>(release * slot_us);
    shift = release + delay - first;
  }
  attach(branch, fork, *result.grant, shift);
  if (terms_.covers.empty()) {
    book(result.grant);
  } else {
    Grant reserved = *result.grant;
    reserved.covers.assign(terms_.covers.begin(), terms_.covers.end());
    book(std::make_shared<const Grant>(std::move(reserved)));
  }
  return true;
}

// What the chain holds for the messages of the branch, one hop on each resource.
std::vector<Hop> Grafter::own_budget(const Branch& branch) const {
  std::vector<Hop> budget;
  for (const GrantPtr& own : search_.bookings().booked_for(chain_key(spec_.id))) {
    if (own->is_fallback() || own->release_us != draft_.release_us || own->period_us != spec_.period_us ||
        own->rate != spec_.rate)
      continue;
    for (const WalkedHop& hop : walk(plant_, *own)) {
      const auto is_made = [&](const Branch::Job& job) { return made_by(job.stage) == hop.message; };
      const bool is_branchs =
          std::ranges::any_of(branch.jobs, is_made) || (hop.message == branch.from && !hop.is_job());
      if (is_branchs && std::ranges::count(budget, hop.resource, &Hop::resource) == 0) budget.push_back(*hop.hop);
    }
  }
  return budget;
}

SearchResult Grafter::find(const Branch& branch, std::span<const Slots> waits) {
  SearchFilter filter = terms_.filter;
  filter.is_branch = true;
  filter.waits = waits;
  filter.wants_offer = false;
  const std::vector<Hop> own = terms_.shares ? own_budget(branch) : std::vector<Hop>();
  const Borrowing borrowing(search_.bookings().occupancy(), own, terms_.covers, terms_.adds_compute);
  std::optional<Lent> lent;
  if (!own.empty() || !terms_.covers.empty()) lent.emplace(search_.bookings(), borrowing);
  search_.allow_effort(line_);
  const std::int64_t allowed = search_.effort().left();
  SearchResult result = search_.find(line_, filter);
  effort_used_ += allowed - search_.effort().left();
  return result;
}

// The line counts its slots from the period in which it starts.
void Grafter::attach(const Branch& branch, Fork fork, const Grant& line, Slots shift) {
  std::vector<Hop> hops = line.hops;
  for (Hop& hop : hops) {
    for (Run& run : hop.runs) run.first += static_cast<std::int32_t>(shift);
  }
  // Where the line follows a way that the message takes already, and is no sooner, it forks at the end of that.
  auto own = hops.begin();
  for (auto hop = hops.begin(); hop != hops.end() && is_link_resource(hop->resource); ++hop) {
    const std::optional<HopIndex> there = draft_.bringing(branch.from, plant_.to(hop->resource));
    if (!there || plant_.is_passive(plant_.to(hop->resource))) continue;
    const bool is_next_in_time = hop + 1 != hops.end() && ready_after(*there) <= hop[1].runs.front().first;
    if (is_next_in_time || draft_.end_of(*there) <= hop->runs.front().first + hop->runs.front().count)
      std::tie(own, fork) = std::pair(hop + 1, there);
  }
  Message message = branch.from;
  for (const Branch::Job* job = branch.jobs.data(); own != hops.end(); ++own) {
    if (!is_link_resource(own->resource)) message = made_by((job++)->stage);
    fork = draft_.add(std::move(*own), message, fork);
  }
  const std::optional<HopIndex> join = branch.join ? draft_.job_of(*branch.join) : std::nullopt;
  if (join && fork) draft_.connect(*fork, *join);
}

}  // namespace hollowmere::planner
