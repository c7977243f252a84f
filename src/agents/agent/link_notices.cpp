#include "agent/link_notices.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "model/timers.h"
#include "protocol/grants.h"

namespace hollowmere::agent {
namespace {

using dataplane::Moment;
using protocol::Defect;

// About a millisecond of work. What is learnt later takes effect at the next notice.
constexpr std::size_t kHopsInAPoll = 10'000;

// Notices of one defect can come by several ways, and the grants' paths together may form a ring. So a node
// passes on only what is newer than all before it. Otherwise notices that had been held up would multiply.
bool is_repeat(const Defect& defect, const Defect& last, const Moment& now) {
  // That one was dated by a clock that has been set back since.
  if (last.until_us > now.plant + micros(timers::kMaxLag)) return false;
  const auto order = [](const Defect& each) { return each.until_us + (each.ended ? micros(timers::kTick) : 0); };
  const Micros older_us = order(last) - order(defect);
  return older_us == 0 ? defect.from_us >= last.from_us : older_us > 0;
}

}  // namespace

void LinkNotices::receive(const protocol::LinkNotice& notice, const Moment& now) {
  if (notice.defect.ended || notice.defect.is_doubted) {
    silences_.erase(notice.failed);
  } else {
    silences_[notice.failed] = now.local;
  }
  if (grants_.protected_on(notice.failed).empty() || !is_instant(notice.defect.from_us) ||
      !is_instant(notice.heard_us) || !is_instant(notice.defect.until_us) ||
      std::abs(notice.defect.until_us - now.plant) > micros(timers::kMaxLag))
    return;
  // Most lateness passes before anybody has been told of it.
  if (notice.defect.was_only_late && !failures_.contains(notice.failed)) return;
  Failure& failure = failure_of(notice.failed);
  if (!notice.defect.was_only_late) failure.told_local = now.local;
  const auto found = failure.responses.find(notice.towards);
  if (found == failure.responses.end() || is_repeat(notice.defect, found->second.last, now)) return;
  Response& response = found->second;
  if (notice.defect.was_only_late && response.last.ended) return;
  response.last = notice.defect;
  absl::erase_if(response.switches, [&](auto& each) {
    auto& [one, clearance, is_counted_on, detours, made_up_for_us] = each.second;
    if (!with_best_reason(each.second).apply(grants_, dataplane_, notice.defect, now)) return true;
    // Such a frame may be waiting for a tick upstream, and get here only after the first notice.
    const bool may_still_come =
        is_counted_on && notice.defect.until_us < notice.heard_us + clearance.lag_us + 2 * micros(timers::kTick);
    if (one.bypass.reserve != protocol::Bypass::none && !notice.defect.was_only_late &&
        (std::exchange(made_up_for_us, notice.heard_us) != notice.heard_us || may_still_come))
      dataplane_.make_up(one.fallback, clearance, notice.heard_us, now);
    return false;
  });
  // A copy, since a notice to a node in this process comes back here before `send` returns.
  for (const ResourceIndex link : std::vector(response.upstream.begin(), response.upstream.end()))
    dataplane_.send(protocol::reversed(link), notice, now);
}

// The claim names the second silent node, which shows each hop that one node's death does not explain the failure
// (dataplane/reserve_arbiter.h).
Switch LinkNotices::with_best_reason(const Takeover& takeover) const {
  Switch turn = takeover.turn;
  for (const auto& [way, far_node] : takeover.detours) {
    if (silences_.contains(way)) turn.bypass.far_node = far_node;
  }
  return turn;
}

LinkNotices::Failure& LinkNotices::failure_of(ResourceIndex link) {
  const auto [found, is_new] = failures_.try_emplace(link);
  Failure& failure = found->second;
  if (is_new) {
    // A real frame cannot be switched late.
    for (const bool attached : {false, true}) {
      for (const auto& [id, entry] : grants_.protected_on(link)) {
        if (entry->holding.spec->attached == attached) failure.unseen.push_back(id);
      }
    }
  }
  learn(link, failure);
  return failure;
}

void LinkNotices::learn(ResourceIndex link, Failure& failure) {
  for (; !failure.unseen.empty() && hops_seen_ < kHopsInAPoll; failure.unseen.pop_back()) {
    const GrantTable::Entry* entry = grants_.find(failure.unseen.back());
    for (HopIndex hop = 0; entry != nullptr && hop < entry->hops().size(); ++hop, ++hops_seen_) {
      if (entry->hops()[hop].resource != link) continue;
      const FailedHop failed(grants_, *entry, hop);
      follow(failure, *entry, failed, {link, failed.near_place()});
    }
  }
}

// Follows the news along one grant, from the failure to wherever it is settled.
void LinkNotices::follow(Failure& failure, const GrantTable::Entry& entry, const FailedHop& failed,
                         Switching::Upstream at) {
  const Switching switching = failed.switching_at(at.place);
  if (grants_.has_node(entry.host_of(at.place))) {
    Response& response = failure.responses[at.link];
    for (const Switch& each : switching.switches) {
      const Grant& fallback = *grants_.find(each.fallback)->holding.grant;
      Takeover takeover{each, failed.clearance(fallback), entry.holding.grant->tick_us > 0};
      if (each.bypass.reserve == protocol::Bypass::for_link) takeover.detours = failed.detours_beside(fallback);
      // The ledger drops a fallback whose way is down, and nobody tells of that way any more.
      if (const auto known = response.switches.find(each.fallback); known != response.switches.end()) {
        for (const FailedHop::Detour& old : known->second.detours) {
          if (silences_.contains(old.way) &&
              std::ranges::count(takeover.detours, old.way, &FailedHop::Detour::way) == 0)
            takeover.detours.push_back(old);
        }
      }
      response.switches.insert_or_assign(each.fallback, std::move(takeover));
    }
    for (const Switching::Upstream& next : switching.upstream) response.upstream.insert(next.link);
  }
  for (const Switching::Upstream& next : switching.upstream) follow(failure, entry, failed, next);
}

void LinkNotices::on_changes(const std::vector<GrantId>& twins) {
  if (failures_.empty()) return;
  for (const GrantId twin : twins) {
    const GrantTable::Entry* entry = grants_.find(twin);
    if (entry == nullptr) continue;
    for (const Hop& hop : entry->hops()) {
      if (const auto found = failures_.find(hop.resource); found != failures_.end())
        found->second.unseen.push_back(twin);
    }
  }
}

void LinkNotices::poll(const Moment& now) {
  std::erase_if(failures_, [&](const auto& each) { return now.local - each.second.told_local > kSecond; });
  absl::erase_if(silences_, [&](const auto& each) { return now.local - each.second > micros(timers::kPromise); });
  for (auto& [link, failure] : failures_) learn(link, failure);
  hops_seen_ = 0;
}

bool LinkNotices::is_learning() const {
  return std::ranges::any_of(failures_, [](const auto& each) { return !each.second.unseen.empty(); });
}

}  // namespace hollowmere::agent
