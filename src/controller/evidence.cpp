#include "controller/evidence.h"

#include <algorithm>

namespace hollowmere::controller {
namespace {

std::size_t marks_passed(const protocol::Pulse& pulse) {
  std::size_t marks = 0;
  for (const protocol::Silence& silence : pulse.silences) {
    for (const Micros mark : protocol::kSilenceMarks) marks += pulse.plant_us - silence.since_us >= mark ? 1 : 0;
  }
  return marks;
}

}  // namespace

bool Evidence::take(Report report, replica::Member controller) {
  const auto [found, is_new] = witnesses_.try_emplace(report.nodes.front());
  Witness& witness = found->second;
  const Report& last = witness.report;
  const bool restarted = is_new || last.boot != report.boot;
  if (!is_new && (restarted ? report.heard_us < last.heard_us : report.pulse.local_us < last.pulse.local_us))
    return false;
  if (restarted) witness = {.first_heard_us = report.heard_us};
  const bool changed = last.pulse.silences != report.pulse.silences || last.pulse.mute != report.pulse.mute ||
                       marks_passed(last.pulse) != marks_passed(report.pulse);
  report.heard_us = std::max(report.heard_us, last.heard_us);
  witness.report = std::move(report);
  witness.controller = controller;
  return changed;
}

void Evidence::forget_before(Micros heard_us) {
  std::erase_if(witnesses_, [&](const auto& entry) { return entry.second.report.heard_us < heard_us; });
}

Micros date_of(const protocol::Pulse& pulse, const Report& last, Micros now) {
  const Micros usual_delay = std::max<Micros>(0, last.heard_us - last.pulse.plant_us);
  return std::min(now, pulse.plant_us + usual_delay + protocol::kPulseEvery / 2);
}

bool is_own_word(const Plant& plant, const Report& report) {
  const auto exists = [&](NodeIndex node) { return node < plant.nodes().size(); };
  const auto hosts = [&](NodeIndex node) {
    return exists(node) && std::ranges::binary_search(report.nodes, plant.home(node));
  };
  const auto witnessed = [&](const protocol::Silence& silence) {
    if (silence.link >= plant.links().size() || !hosts(silence.witness)) return false;
    const Link& link = plant.links()[silence.link];
    return (link.a == silence.witness || link.b == silence.witness) && is_instant(silence.since_us);
  };
  const auto borders = [&](LinkIndex link) {
    return link < plant.links().size() && (hosts(plant.links()[link].a) || hosts(plant.links()[link].b));
  };
  return std::ranges::all_of(report.pulse.content, borders) && !report.nodes.empty() &&
         is_instant(report.pulse.local_us) && is_instant(report.pulse.plant_us) &&
         std::ranges::all_of(report.nodes, exists) && std::ranges::is_sorted(report.pulse.awaited) &&
         std::ranges::all_of(report.pulse.mute, hosts) && std::ranges::all_of(report.pulse.silences, witnessed);
}

}  // namespace hollowmere::controller
