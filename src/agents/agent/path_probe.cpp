#include "agent/path_probe.h"

#include <algorithm>
#include <span>

#include "model/remnant.h"
#include "protocol/grants.h"

namespace hollowmere::agent {
namespace {

using protocol::Probe;

constexpr Micros kFirstPause = 25 * kMillisecond;
constexpr Micros kLongestPause = 100 * kMillisecond;
constexpr Micros kReportEvery = 500 * kMillisecond;
// A probe that takes longer waits for a start-up or meets a fault, and a tick more makes no difference to it.
constexpr Micros kExpectFor = 50 * kMillisecond;
constexpr std::size_t kMaxEarly = 4'096;
// A probe's place is so many times the number of its branch, plus the hops that lie behind it there.
constexpr std::uint32_t kForEachBranch = protocol::kMaxPlaces;

// At a sink. A fallback carries nothing until a part fails, so it need not show a result. If it does show one, that
// passes its twin's trial: the spec is on trial, and not the path.
bool counts_as_flowing(const GrantTable::Entry& entry, NodeIndex sink, const GrantTable& grants,
                       const dataplane::Dataplane& dataplane) {
  const auto has_result = [&](const GrantTable::Entry* one) { return dataplane.is_flowing(one->holding.id, sink); };
  const Holding& holding = entry.holding;
  if (holding.grant->is_fallback() || has_result(&entry)) return true;
  return holding.tenure == Tenure::on_trial && std::ranges::any_of(grants.fallbacks_of(holding.id), has_result);
}

}  // namespace

void PathProbe::follow(const Entry& entry, const Moment& now) {
  const GrantId id = entry.holding.id;
  const bool is_trial = entry.holding.tenure == Tenure::on_trial && !entry.holding.grant->is_fallback();
  const bool is_over = entry.holding.phase != Phase::installing && !is_trial;
  // An agent that was out of touch may have missed the whole trial. What it reported in line began no release.
  const bool is_own = entry.holding.tenure == Tenure::own && !entry.holding.grant->is_fallback();
  if (const auto known = launches_.find(id);
      known != launches_.end() &&
      (is_over || is_trial != known->second.is_trial || (is_own && known->second.is_in_line))) {
    repeats_.erase({known->second.next_local, id});
    launches_.erase(known);
  }
  if (is_over) return;
  if (!entry.in_flood) {
    expected_.insert(id);
    expected_until_ = now.local + kExpectFor;
  }
  if (grants_.is_source(entry)) {
    Launch& launch = launches_.try_emplace(id, Launch{.is_trial = is_trial}).first->second;
    launch.is_in_line = entry.holding.tenure == Tenure::in_line;
    // A simulated frame cannot fail, so for its trial it is enough that the source has heard.
    if (is_trial && entry.holding.phase == Phase::active && !entry.holding.spec->attached)
      launch.first_release_us = entry.release_from(now.plant);
    // The instant of the switch is known only after the batch.
    is_trial ? schedule(id, launch, now.local) : repeat(entry, launch, now);
  }
  for (auto early = early_.lower_bound({id, 0}); early != early_.end() && early->first == id;) {
    const Probe probe{id, early->second};
    early = early_.erase(early);
    receive(probe, now);
  }
}

void PathProbe::schedule(GrantId grant, Launch& launch, Micros at_local) {
  repeats_.erase({std::exchange(launch.next_local, at_local), grant});
  repeats_.emplace(at_local, grant);
}

void PathProbe::repeat(const Entry& entry, Launch& launch, const Moment& now) {
  const auto is_here = [this](NodeIndex node) { return grants_.has_node(node); };
  const auto first_release_us = launch.first_release_us;
  const bool has_all_sources = std::ranges::all_of(entry.branches, is_here, &protocol::Branch::source);
  // A former source goes on until it is known that this one has heard.
  if (launch.is_trial && has_all_sources && entry.holding.phase == Phase::active && !entry.is_undecided &&
      !entry.has_predecessor)
    session_.send(protocol::Started{entry.holding.spec->id, entry.holding.id, 0, entry.from_us, true});
  // A trial does not end before its instant, or the next change could be set for an earlier one.
  // And a status may promise a new way's protection only once the frames that left before it have arrived.
  const Micros report_from_us = !first_release_us ? -kNever
                                : launch.is_trial ? entry.from_us
                                : entry.protects  ? *first_release_us - Cycles(*entry.holding.grant).length_us() +
                                                       latest_deadline_us(*entry.holding.spec)
                                                 : -kNever;
  // Its clock may yet be corrected meanwhile.
  if (report_from_us > now.plant)
    return schedule(entry.holding.id, launch, now.local + std::min(report_from_us - now.plant, kLongestPause));
  const Micros least = entry.in_flood ? kLongestPause : kFirstPause;
  // An election can lose a report, and a displaced chain's two seconds are running.
  const Micros report_every = entry.rescue || launch.is_trial ? kLongestPause : kReportEvery;
  launch.pause_us = first_release_us ? report_every : std::clamp(2 * launch.pause_us, least, kLongestPause);
  schedule(entry.holding.id, launch, now.local + launch.pause_us);
  if (first_release_us) {
    protocol::Started started{entry.holding.spec->id, entry.holding.id, *first_release_us};
    if (launch.is_trial) started = {started.chain, started.grant, entry.release_from(0), entry.from_us};
    started.has_no_frame = entry.holding.spec->attached && !entry.holding.grant->is_fallback() && entry.may_release() &&
                           entry.from_us <= now.plant && !trials_.has_frame(started.grant);
    // A controller must hear from all sources, whichever controllers their agents follow.
    return has_all_sources ? session_.send(started) : session_.send_to_all(started);
  }
  // The sink times a trial by its probes, and a camera that is still in the old spec's cycle switches late.
  if (launch.is_trial && entry.holding.phase == Phase::active &&
      entry.from_us > std::max(entry.holding.from_us, now.plant))
    return;
  launch.answers.resize(entry.branches.size());
  for (std::uint32_t branch = 0; branch < entry.branches.size(); ++branch) {
    if (!is_here(entry.branches[branch].source)) launch.answers[branch] = Answer::flowing;
  }
  for (std::uint32_t branch = 0; branch < entry.branches.size(); ++branch) {
    if (launch.answers[branch] != Answer::flowing) pass(entry, Probe{entry.holding.id, branch * kForEachBranch}, now);
  }
}

void PathProbe::receive(const Probe& probe, const Moment& now) {
  const Entry* entry = grants_.find(probe.grant);
  if (entry == nullptr) {
    if (!probe.answer) early_.emplace(probe.grant, probe.place);
    if (early_.size() > kMaxEarly) early_.erase(early_.begin());
    return;
  }
  pass(*entry, probe, now);
}

// Takes the probe through the stages at its place, and over the next link.
void PathProbe::pass(const Entry& entry, Probe probe, const Moment& now) {
  const std::size_t number = probe.place / kForEachBranch;
  if (number >= entry.branches.size()) return;
  const protocol::Branch& branch = entry.branches[number];
  const auto node_after = [&](std::size_t hops) {
    return hops == 0 ? branch.source : entry.path[branch.hops[hops - 1] + 1];
  };
  for (;;) {
    const std::size_t behind = probe.place % kForEachBranch;
    if (behind > branch.hops.size() || !dataplane_.is_running(node_after(behind))) return;
    if (behind == branch.hops.size()) {
      probe.answer = true;
      const NodeIndex end = node_after(behind);
      probe.flowing = !branch.ends_at_sink || counts_as_flowing(entry, end, grants_, dataplane_);
      if (auto report = probe.flowing ? std::nullopt : trials_.ask(entry, end, now.plant))
        session_.send(std::move(*report));
    }
    if (probe.answer && behind == 0) return start(entry, number, probe.flowing ? Answer::flowing : Answer::ready, now);

    const HopIndex hop = branch.hops[probe.answer ? behind - 1 : behind];
    const ResourceIndex crossed = entry.hops()[hop].resource;
    if (!probe.answer && entry.loaded_local(hop) > now.local)
      return void(startups_.emplace(entry.loaded_local(hop), probe.grant, probe.place));
    probe.answer ? --probe.place : ++probe.place;
    if (!is_link_resource(crossed)) continue;
    const auto is_here = [this](NodeIndex node) { return grants_.has_node(node); };
    if (probe.answer && entry.branches.size() == 1 &&
        std::ranges::none_of(std::span(entry.path).first(behind), is_here))
      expected_.erase(probe.grant);
    probe.link = index_of_resource(crossed);
    return dataplane_.send(probe.answer ? protocol::reversed(crossed) : crossed, probe, !entry.in_flood, now);
  }
}

// The sources release as soon as their branches are ready. If results do not flow yet, the probes go on asking.
void PathProbe::start(const Entry& entry, std::size_t branch, Answer answer, const Moment& now) {
  if (entry.branches.size() == 1) expected_.erase(entry.holding.id);
  const auto found = launches_.find(entry.holding.id);
  if (found == launches_.end() || found->second.first_release_us || branch >= found->second.answers.size()) return;
  if (entry.is_undecided) return;  // the next probe finds out when it may release
  Launch& launch = found->second;
  launch.answers[branch] = std::max(launch.answers[branch], answer);
  const Answer least = std::ranges::min(launch.answers);
  if (least == Answer::none) return;
  const bool flowing = least == Answer::flowing;
  if (entry.may_release()) dataplane_.start(entry.holding.id, entry.release_from(now.plant));
  // While it is in line, or before its set time, nothing can flow, and the report says only that the path is ready.
  const bool is_early = entry.holding.tenure == Tenure::in_line ||
                        (!launch.is_trial && std::min(entry.from_us, entry.holding.from_us) > now.plant);
  if (!flowing && !is_early) return;
  launch.first_release_us = entry.release_from(now.plant);
  // The report goes out at this poll.
  schedule(entry.holding.id, launch, now.local);
}

void PathProbe::poll(const Moment& now) {
  trials_.sweep(grants_);
  if (now.local > expected_until_ && !expected_.empty()) expected_.clear();
  while (next_poll() <= now.local) {
    const auto [at_local, grant, place] = startups_.extract(startups_.begin()).value();
    if (const Entry* entry = grants_.find(grant)) pass(*entry, Probe{grant, place}, now);
  }
  while (!repeats_.empty() && repeats_.begin()->first <= now.local) {
    const GrantId grant = repeats_.extract(repeats_.begin()).value().second;
    const Entry* entry = grants_.find(grant);
    if (entry == nullptr) {
      launches_.erase(grant);
    } else {
      repeat(*entry, launches_.at(grant), now);
    }
  }
}

}  // namespace hollowmere::agent
