#include <algorithm>

#include "analysis/hop_timing.h"
#include "analysis/proof.h"
#include "model/graph.h"
#include "model/state.h"

namespace hollowmere::analysis {
namespace {

// How much of a pause the jitter can fill. The rest is spent waiting.
Micros jitter_within(const Jitter& jitter, Micros pause_us) {
  if (pause_us <= 0) return 0;
  if (jitter.exponential_p99_us > 0) {
    // Past this the tail, 1e-8, adds nothing that a proof would notice.
    return static_cast<Micros>(std::min(static_cast<double>(pause_us), 4 * jitter.exponential_p99_us));
  }
  const double tail = jitter.exceeds(static_cast<double>(pause_us));
  const auto point = std::ranges::find(jitter.table, tail, &Jitter::Point::tail);
  if (point == jitter.table.end()) return jitter.table.empty() ? 0 : pause_us;
  return static_cast<Micros>(std::min(static_cast<double>(pause_us), point->us));
}

// How much of the spare slots in a segment's run the sender's stall can fill.
Micros stall_within(const HopTiming& segment, Micros slot_us) {
  return jitter_within(*segment.jitter, (std::ssize(segment.chances) - 1) * slot_us);
}

// From the sink backwards, the last chance on each hop that still leads to an arrival in time.
std::vector<Chance> latest_chances(const std::vector<HopTiming>& steps, Micros deadline_us, Micros slot_us) {
  std::vector<Chance> chosen(steps.size());
  Micros due_us = deadline_us;
  for (std::size_t i = steps.size(); i-- > 0;) {
    const HopTiming& step = steps[i];
    chosen[i] = step.chances.empty() ? Chance{due_us / slot_us, due_us / slot_us} : step.chances.front();
    if (step.segment_end) due_us = step.segment_end->slot * slot_us - stall_within(step, slot_us);
    for (const Chance& chance : step.chances) {
      if (chance.done * slot_us + step.delay_us <= due_us) chosen[i] = chance;
    }
    due_us = chosen[i].ready * slot_us;
  }
  return chosen;
}

Breakdown along(const Plant& plant, const Spec& spec, const Grant& grant, const Walk& hops, Path path,
                const Sink& sink) {
  const Micros slot_us = plant.timing().slot_us;
  const Micros allowed_us = time_allowed_us(spec, sink.deadline_us);
  const auto is_onward = [&](HopIndex hop) { return grant.hops[hop].pacing == Pacing::onward; };
  path.erase(std::remove_if(path.begin(), path.end(), is_onward), path.end());
  std::vector<HopTiming> steps;
  steps.reserve(path.size());
  for (const HopIndex hop : path) steps.push_back(timing_of(plant, spec, grant, hops[hop]));
  const std::vector<Chance> chosen = latest_chances(steps, allowed_us, slot_us);

  const Message sent = hops[path.front()].message;
  const Micros sent_us = delay_of(spec, sent);
  Breakdown breakdown{
      .sink = sink, .source = source_of(sent), .source_wait_us = sink.deadline_us - allowed_us + sent_us};
  const auto due_us = [&](std::size_t i) { return i < steps.size() ? chosen[i].ready * slot_us : allowed_us; };
  breakdown.source_jitter_us = jitter_within(plant.jitter(plant.nodes()[breakdown.source].jitter), due_us(0) - sent_us);
  Micros now_us = sent_us + breakdown.source_jitter_us;
  for (std::size_t i = 0; i < steps.size(); ++i) {
    const Micros left_us = chosen[i].done * slot_us + steps[i].delay_us;
    breakdown.steps.push_back({.hop = path[i],
                               .resource = hops[path[i]].resource,
                               .wait_us = due_us(i) - now_us,
                               .service_us = (chosen[i].done - chosen[i].ready) * slot_us,
                               .delay_us = steps[i].delay_us,
                               .jitter_us = jitter_within(*steps[i].jitter, due_us(i + 1) - left_us),
                               .chances = static_cast<std::int32_t>(steps[i].chances.size())});
    Breakdown::Share& share = breakdown.steps.back();
    if (const auto& end = steps[i].segment_end) {
      share.jitter_us = end->slot * slot_us - left_us;
      share.delay_us = end->travel_us;
      share.chances = 1;
    }
    now_us = chosen[i].done * slot_us + share.delay_us + share.jitter_us;
  }
  breakdown.slack_us = allowed_us - now_us;
  return breakdown;
}

// Paths that meet wait for each other, so the slowest is the one that waits least.
Micros waits_of(const Breakdown& breakdown) {
  Micros waits_us = breakdown.slack_us;
  for (const Breakdown::Share& step : breakdown.steps) waits_us += step.wait_us;
  return waits_us;
}

}  // namespace

std::vector<Breakdown> explain(const Plant& plant, const Spec& spec, const Grant& grant) {
  const Walk hops = walk(spec, grant);
  const Sinks sinks = sinks_of(spec);
  const SinkBounds bounds = miss_bounds(plant, spec, grant);
  std::vector<Breakdown> slowest;
  for (std::size_t index = 0; index < sinks.size(); ++index) {
    const std::optional<HopIndex> arrival = arrival_at(plant, hops, sinks[index]);
    if (!arrival || !bounds[index]) continue;
    std::vector<Breakdown> all;
    for (const Path& path : paths_to(hops, *arrival))
      all.push_back(along(plant, spec, grant, hops, path, sinks[index]));
    slowest.emplace_back(std::ranges::min(all, {}, waits_of)).miss_bound = bounds[index].value_or(1);
  }
  return slowest;
}

}  // namespace hollowmere::analysis
