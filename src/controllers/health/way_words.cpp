#include "health/way_words.h"

#include <algorithm>

#include "model/probes.h"
#include "model/timers.h"

namespace hollowmere::health {

using protocol::LinkReport;
using protocol::LinkState;

const LinkReport* report_on(const Evidence& evidence, const KnownWay& way, NodeIndex end) {
  return evidence.of(end).report_on(end == way.ends[0] ? way.name : reversed(way.name));
}

WayWords::WayWords(const WaysInUse& ways, const Evidence& evidence, PlantTime now, Duration alarm_delay)
    : ways_(ways), evidence_(evidence), now_(now), ripe_after_(std::max(alarm_delay, kRipeAfter)) {
  for (const NodeIndex witness : evidence.reporters()) {
    for (const LinkReport& report : evidence.of(witness).reports) {
      const KnownWay* way = report.way && report.state > LinkState::starting ? ways.find(*report.way) : nullptr;
      if (way != nullptr && !words_.contains(way) && of(*way).kind > WayWord::works) unwell_.push_back(way);
    }
  }
  std::ranges::sort(unwell_, {}, &KnownWay::name);
}

const WayWord& WayWords::of(const KnownWay& way) const {
  ++readings_;
  const auto [entry, is_new] = words_.try_emplace(&way);
  if (is_new) entry->second = word_of_both(way);
  return entry->second;
}

std::optional<PlantTime> WayWords::next_ripe() const {
  std::optional<PlantTime> next;
  for (const KnownWay* way : unwell_) {
    const WayWord& word = of(*way);
    const PlantTime ripe = word.since + ripe_after_;
    if (word.is_silent() && ripe > now_) next = std::min(ripe, next.value_or(ripe));
  }
  return next;
}

WayWord WayWords::word_of_end(const KnownWay& way, std::size_t end) const {
  const Testimony& own = evidence_.of(way.ends.at(end));
  const Testimony& other = evidence_.of(way.ends.at(1 - end));
  const Way out = end == 0 ? way.name : reversed(way.name);
  if (const protocol::RelayedReport* relayed = own.relayed_on(index_of_resource(out.first), out, now_)) {
    const PlantTime said = plant_time(relayed->at_us);
    const Duration silence(relayed->silent_for_us);
    if (silence <= Duration::zero()) return {.kind = WayWord::works, .said = said};
    if (!evidence_.may_be_stall(own, other, silence)) return {WayWord::missed, said - silence, said};
  }
  // A word from before the roll call is from a backlog, in which the one that ends the alarm may come next.
  if (!own.has_lease(now_) || own.sent() < evidence_.roll_called()) return {};
  const LinkReport* report = report_on(evidence_, way, way.ends.at(end));
  if (report != nullptr && report->state == LinkState::silent) {
    const PlantTime since = std::min(plant_time(report->since_us), own.sent());
    // By now the other end knows of the silence too, so its word alone says whether that goes on.
    if (!own.is_heard(now_) && other.is_heard(now_) && other.sent() - since >= timers::kFailAfter) return {};
    if (evidence_.may_be_stall(own, other, own.sent() - since)) return {.kind = WayWord::works, .said = since};
    return {WayWord::missed, since, own.sent()};
  }
  if (!own.is_heard(now_)) return {};
  if (report == nullptr) return {.kind = WayWord::works, .said = own.sent()};
  if (report->state == LinkState::starting) return {};
  return {.kind = report->state == LinkState::held ? WayWord::held : WayWord::degraded, .said = own.sent()};
}

WayWord WayWords::word_of_both(const KnownWay& way) const {
  if (way.is_stretch) {
    WayWord word = word_of_end(way, ways_.plant().is_hosted(way.ends[0]) ? 1 : 0);
    if (word.passes()) word.said -= kEchoCountsFor;
    return word;
  }
  const auto [better, worse] = std::ranges::minmax({word_of_end(way, 0), word_of_end(way, 1)}, {}, &WayWord::kind);
  const PlantTime said = std::max(better.said, worse.said);
  if (better.is_silent())
    return {WayWord::broken, std::min(better.since, worse.since), said, std::min(better.said, worse.said)};
  // One of the agents may have yet to get the grant.
  if (way.settled_uses == 0) return {};
  if (worse.is_silent()) return worse;
  const auto is_starting = [&](NodeIndex end) {
    const LinkReport* report = report_on(evidence_, way, end);
    return report != nullptr && report->state == LinkState::starting && evidence_.of(end).has_lease(now_);
  };
  return std::ranges::any_of(way.ends, is_starting) ? WayWord() : WayWord{.kind = worse.kind, .said = said};
}

}  // namespace hollowmere::health
