#include "health/evidence.h"

#include <algorithm>
#include <tuple>

#include "model/timers.h"

namespace hollowmere::health {
namespace {

using protocol::LinkReport;
using protocol::LinkState;

bool is_own_word(const Plant& plant, NodeIndex node, const LinkReport& report) {
  if (!plant.has_part(link_part(report.link)) || report.witness != node) return false;
  const Link& link = plant.links()[report.link];
  return (link.a == node || link.b == node) && report.state > LinkState::up && report.state <= LinkState::silent &&
         is_instant(report.since_us);
}

// Sorted, and without what the node cannot have.
AttachedPrograms own_programs(const Plant& plant, const Testimony& testimony) {
  constexpr std::size_t kMostOnANode = 4'096;
  constexpr std::size_t kLongestName = 256;
  AttachedPrograms own;
  const NodeKind kind = plant.nodes()[testimony.node].kind;
  for (AttachedProgram program : testimony.programs.all) {
    const bool is_end = program.role == ProgramRole::source || program.role == ProgramRole::sink;
    const bool fits = kind == NodeKind::edge ? program.role == ProgramRole::stage : kind == NodeKind::device && is_end;
    if (!fits || program.node != testimony.node || program.processes < 0 || !is_instant(program.since_us) ||
        program.name.size() > kLongestName || own.all.size() == kMostOnANode) {
      continue;
    }
    program.condition = Condition::healthy;
    own.set(program);
  }
  return own;
}

bool say_the_same(const Testimony& a, const Testimony& b) {
  const auto gist_in = [](const Testimony& testimony) {
    return [&testimony](const LinkReport& report) {
      return std::tuple(report.link, report.state, condition_after(testimony.sent() - plant_time(report.since_us)));
    };
  };
  const auto count = [](const AttachedProgram& program) { return std::pair(program.key(), program.processes); };
  return std::ranges::equal(a.reports, b.reports, {}, gist_in(a), gist_in(b)) &&
         std::ranges::equal(a.programs.all, b.programs.all, {}, count, count);
}

}  // namespace

const LinkReport* Testimony::report_on(LinkIndex link) const {
  const auto found = std::ranges::find(reports, link, &LinkReport::link);
  return found == reports.end() ? nullptr : &*found;
}

Condition condition_after(Duration silence) {
  if (silence >= timers::kFailAfter) return Condition::failed;
  return silence >= timers::kDownAfter ? Condition::down : Condition::suspect;
}

bool Evidence::hear(const Plant& plant, std::uint64_t boot, const protocol::Heartbeat& heartbeat, PlantTime now) {
  if (!heartbeat.plant_us) return false;
  std::vector<LinkReport> reports = heartbeat.links.reports;
  std::ranges::stable_sort(reports, {}, &LinkReport::witness);
  AttachedPrograms programs{heartbeat.links.programs};
  std::ranges::stable_sort(programs.all, {}, &AttachedProgram::node);
  bool changed = false;
  for (const NodeIndex node : heartbeat.links.nodes) {
    const auto own = std::ranges::equal_range(reports, node, {}, &LinkReport::witness);
    const std::span<const AttachedProgram> attached = programs.on(node);
    changed |= take(plant,
                    {node,
                     boot,
                     *heartbeat.plant_us,
                     heartbeat.controller,
                     {own.begin(), own.end()},
                     {{attached.begin(), attached.end()}},
                     heartbeat.local_us},
                    false, now);
  }
  return changed;
}

bool Evidence::hear_answer(const Plant& plant, Testimony testimony, PlantTime now) {
  return take(plant, std::move(testimony), true, now);
}

bool Evidence::take(const Plant& plant, Testimony testimony, bool asked_for, PlantTime now) {
  if (!plant.has_part(node_part(testimony.node)) || !is_instant(testimony.sent_us)) return false;
  std::erase_if(testimony.reports,
                [&](const LinkReport& report) { return !is_own_word(plant, testimony.node, report); });
  // A clock that is ahead buys no longer lease, and the ages of its silences stay what they are.
  const Micros ahead_us = std::max<Micros>(0, testimony.sent_us - micros(now));
  testimony.sent_us -= ahead_us;
  for (LinkReport& report : testimony.reports) report.since_us -= ahead_us;
  testimony.programs = own_programs(plant, testimony);
  for (AttachedProgram& program : testimony.programs.all)
    program.since_us = std::min(program.since_us - ahead_us, testimony.sent_us);

  if (nodes_.size() <= testimony.node) nodes_.resize(plant.nodes().size());
  Entry& entry = nodes_[testimony.node];
  const Testimony& last = entry.testimony;
  // An agent's plant time can step back, and its own clock cannot.
  const bool same_clock = last.boot == testimony.boot && last.local_us != testimony.local_us;
  if (same_clock ? testimony.local_us < last.local_us : testimony.sent_us < last.sent_us) return false;
  const bool changed = !say_the_same(last, testimony);
  entry = {std::move(testimony), asked_for};
  return changed;
}

std::vector<Inquiry> Evidence::inquiries(const Plant& plant, PlantTime now) const {
  std::vector<Inquiry> inquiries;
  for (NodeIndex node = 0; node < plant.nodes().size(); ++node) {
    const bool heard = node < nodes_.size() && !nodes_[node].asked_for && now - of(node).sent() < timers::kOverdueAfter;
    if (!heard && plant.has_part(node_part(node))) inquiries.push_back({node, of(node).sent_us});
  }
  return inquiries;
}

std::vector<Testimony> Evidence::answer(const std::vector<Inquiry>& inquiries) const {
  std::vector<Testimony> newer;
  for (const auto& [node, known_us] : inquiries) {
    if (of(node).sent_us > known_us) newer.push_back(of(node));
  }
  return newer;
}

}  // namespace hollowmere::health
