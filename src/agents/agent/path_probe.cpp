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

}  // namespace

void PathProbe::follow(const Entry& entry, const Moment& now) {
  const GrantId id = entry.holding.id;
  if (!entry.holding.awaits_report()) {
    if (const auto over = launches_.extract(id)) repeats_.erase({over.mapped().next_local, id});
    return;
  }
  if (!entry.in_flood) {
    expected_.insert(id);
    expected_until_ = now.local + kExpectFor;
  }
  if (grants_.is_source(entry)) {
    // When it may release is known only after the batch.
    entry.is_undecided ? schedule(id, launches_[id], now.local) : repeat(entry, launches_[id], now);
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
  // It may have been worked out while this agent's clock was far ahead.
  if (launch.first_release_us)
    launch.first_release_us = std::min(*launch.first_release_us, entry.release_from(now.plant));
  const auto first_release_us = launch.first_release_us;
  const bool has_all_sources = std::ranges::all_of(entry.branches, is_here, &protocol::Branch::host);
  // A status may promise a new way's protection only once the frames that left before it have arrived.
  const bool protects_now = first_release_us && entry.protects && entry.term.from_us <= now.plant;
  const Micros report_from_us = protects_now ? *first_release_us - Cycles(*entry.holding.grant).length_us() +
                                                   latest_deadline_us(*entry.holding.spec)
                                             : -kNever;
  // Its clock may yet be corrected meanwhile.
  if (report_from_us > now.plant)
    return schedule(entry.holding.id, launch, now.local + std::min(report_from_us - now.plant, kLongestPause));
  const Micros least = entry.in_flood ? kLongestPause : kFirstPause;
  // An election can lose a report, and a displaced chain's two seconds are running.
  const Micros report_every = entry.rescue ? kLongestPause : kReportEvery;
  const bool reports = first_release_us && !launch.needs_answer;
  launch.pause_us = reports ? report_every : std::clamp(2 * launch.pause_us, least, kLongestPause);
  schedule(entry.holding.id, launch, now.local + launch.pause_us);
  if (reports) {
    // If this report is lost, a stage's agent may restart before the next, and have to load its program again.
    launch.needs_answer = startup_of(*entry.holding.spec) > 0;
    launch.answers.clear();
    const protocol::Started started{entry.holding.spec->id, entry.holding.id, *first_release_us};
    // A controller must hear from all sources, whichever controllers their agents follow.
    return has_all_sources ? session_.send(started) : session_.send_to_all(started);
  }
  launch.answers.resize(entry.branches.size());
  for (std::uint32_t branch = 0; branch < entry.branches.size(); ++branch) {
    if (!is_here(entry.branches[branch].host)) launch.answers[branch] = Answer::flowing;
  }
  for (std::uint32_t branch = 0; branch < entry.branches.size(); ++branch) {
    if (launch.answers[branch] != Answer::flowing) pass(entry, Probe{entry.holding.id, branch * kForEachBranch}, now);
  }
}

void PathProbe::probe_doubted(const Moment& now) {
  auto before = std::exchange(doubted_, {});
  for (const GrantId grant : grants_.doubted()) {
    const Entry* entry = grants_.find(grant);
    if (entry == nullptr) continue;
    Launch& launch = doubted_[grant] = std::move(before[grant]);
    if (!launch.answers.empty() && now.local < launch.next_local) continue;
    launch.answers.resize(entry->branches.size());
    launch.next_local = now.local + kFirstPause;
    for (std::uint32_t branch = 0; branch < entry->branches.size(); ++branch)
      pass(*entry, Probe{grant, branch * kForEachBranch}, now);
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
      probe.flowing = !branch.ends_at_sink || !facts_.awaits_word(entry, node_after(behind));
    }
    if (probe.answer && behind == 0) return start(entry, number, probe.flowing ? Answer::flowing : Answer::ready, now);

    const HopIndex hop = branch.hops[probe.answer ? behind - 1 : behind];
    const ResourceIndex crossed = entry.hops()[hop].resource;
    if (entry.loaded_local(hop) > now.local) {
      // An answer finds a stage loading if its agent has restarted since the probe passed. The source will ask again.
      if (!probe.answer) startups_.emplace(entry.loaded_local(hop), probe.grant, probe.place);
      return;
    }
    probe.answer ? --probe.place : ++probe.place;
    if (!is_link_resource(crossed)) continue;
    const auto is_here = [this](NodeIndex node) { return grants_.has_node(node); };
    if (probe.answer && entry.branches.size() == 1 &&
        std::ranges::none_of(std::span(entry.path).first(behind), is_here))
      expected_.erase(probe.grant);
    return dataplane_.send(probe.answer ? protocol::reversed(crossed) : crossed, probe, !entry.in_flood, now);
  }
}

// The sources release as soon as their branches are ready. If results do not flow yet, the probes go on asking.
void PathProbe::start(const Entry& entry, std::size_t branch, Answer answer, const Moment& now) {
  if (entry.branches.size() == 1) expected_.erase(entry.holding.id);
  if (const auto doubted = doubted_.find(entry.holding.id); doubted != doubted_.end()) {
    auto& answers = doubted->second.answers;
    if (branch < answers.size()) answers[branch] = answer;
    if (std::ranges::min(answers) != Answer::none) grants_.end_doubt(entry.holding.spec->id);
  }
  const auto found = launches_.find(entry.holding.id);
  if (found == launches_.end() || branch >= found->second.answers.size()) return;
  if (found->second.first_release_us && !found->second.needs_answer) return;
  if (entry.is_undecided) return;  // the next probe finds out when it may release
  // Its frames would go unmarked, which is better than nothing only for a chain that is out.
  if (entry.holding.awaits_room && !entry.rescue) return;
  Launch& launch = found->second;
  launch.answers[branch] = std::max(launch.answers[branch], answer);
  const Answer least = std::ranges::min(launch.answers);
  if (least == Answer::none) return;
  if (std::exchange(launch.needs_answer, false)) return schedule(entry.holding.id, launch, now.local);
  const bool flowing = least == Answer::flowing;
  grants_.set_probed(entry.holding.id, now);
  // Outside its term nothing can flow, and the report says only that the path is ready.
  if (!flowing && entry.ordered.contains(now.plant)) return;
  launch.first_release_us = entry.release_from(now.plant);
  // The report goes out at this poll.
  schedule(entry.holding.id, launch, now.local);
}

void PathProbe::poll(const Moment& now) {
  if (now.local > expected_until_ && !expected_.empty()) expected_.clear();
  probe_doubted(now);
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
