#include "simulator/flow.h"

#include <xxhash.h>
#include <algorithm>
#include <array>

#include "model/pattern.h"
#include "simulator/physics.h"

namespace hollowmere::simulator {

Flow::Flow(const Plant& plant, const Chain& chain, const Settings& settings)
    : plant_(plant),
      spec_(*chain.spec),
      settings_(settings),
      source_jitter_(plant.jitter(plant.nodes()[spec_.source].jitter)),
      source_ahead_us_(clock_ahead_us(spec_.source)),
      key_(XXH64(spec_.id.data(), spec_.id.size(), mix(settings.seed))),
      delivery_{.id = spec_.id} {
  std::size_t copies = spec_.standby || spec_.protection == Protection::full ? 2 : 1;
  for (const Holding& holding : chain.grants) {
    if (holding.phase == Phase::draining || *holding.spec != spec_) continue;
    if (holding.grant->is_fallback()) {
      if (settings.failure) add_fallback(*holding.grant, *settings.failure);
    } else if (std::optional<Path> path = copies > 0 ? trace(holding.grant) : std::nullopt) {
      paths_.push_back(std::move(*path));
      --copies;
    }
  }
}

// A node that misses a neighbour cannot tell a dead link from a dead node behind it.
void Flow::add_fallback(const Grant& fallback, const Failure& failure) {
  const auto is_started_by = [&](PartIndex covered) {
    if (covered == failure.part || is_link_part(covered) || !is_link_part(failure.part)) return covered == failure.part;
    return !paths_.empty() && std::ranges::any_of(paths_.front().grant->hops, [&](const Hop& hop) {
      return part_of(hop.resource) == failure.part && node_part(plant_.to(hop.resource)) == covered;
    });
  };
  if (std::ranges::none_of(fallback.covers, is_started_by)) return;
  Grant running = fallback;
  running.covers.clear();
  std::optional<Path> path = trace(std::make_shared<const Grant>(std::move(running)));
  if (!path || fallback.hops[fallback.kept_at].runs.empty()) return;
  path->from_us = failure.at_us + failure.detection_us;
  path->kept_at = fallback.kept_at;
  paths_.push_back(std::move(*path));
}

// Nothing if a message would be left standing on the way.
std::optional<Flow::Path> Flow::trace(const GrantPtr& held) const {
  const Grant& grant = *held;
  Path path{held, {}, grant.rate ? instances_of(grant) : std::vector<Grant>()};
  NodeIndex at = spec_.source;
  std::size_t stages_done = 0;
  bool forwards = true;
  for (const Hop& hop : grant.hops) {
    const bool is_link = is_link_resource(hop.resource);
    if (plant_.from(hop.resource) != at || !(is_link ? forwards : stages_done < spec_.stages.size())) return {};
    const Node& node = plant_.nodes()[at];
    const std::int64_t work = is_link ? message_bytes(spec_, grant, stages_done)
                                      : job_slots(spec_.stages[stages_done], node, plant_.timing().slot_us, hop.seats);
    Leg& leg = path.legs.emplace_back(Leg{&hop, work, clock_ahead_us(at), 0, &plant_.jitter(node.jitter), nullptr});
    const std::array touched{node_part(at), part_of(hop.resource), node_part(plant_.to(hop.resource))};
    leg.fails = settings_.failure && std::ranges::count(touched, settings_.failure->part) > 0;
    at = plant_.to(hop.resource);
    forwards = !is_link || plant_.nodes()[at].kind == NodeKind::network_switch;
    if (!is_link) {
      if (hop.seats > 0) {
        leg.stage = stages_done;
        leg.batch.program = spec_.stages[stages_done].program;
        for (std::size_t frames = 1; frames <= hop.seats; ++frames)
          leg.batch.lengths.push_back(job_slots(spec_.stages[stages_done], node, plant_.timing().slot_us, frames));
      }
      ++stages_done;
      continue;
    }
    const Link& link = plant_.links()[index_of_resource(hop.resource)];
    leg.jitter = &plant_.jitter(link.jitter);
    // Unless a skew says how the two clocks differ, they are as far apart as the plant allows.
    leg.delay_us = link.delay_us + (clock_ahead_us(at) == leg.clock_ahead_us ? plant_.timing().clock_error_us : 0);
  }
  if (at != spec_.sink || stages_done != spec_.stages.size() || path.legs.empty()) return {};
  return path;
}

Micros Flow::clock_ahead_us(NodeIndex node) const {
  const auto found = settings_.clock_ahead_us.find(node);
  return found == settings_.clock_ahead_us.end() ? 0 : found->second;
}

std::vector<const Grant*> Flow::grants() const {
  std::vector<const Grant*> grants;
  grants.reserve(paths_.size());
  for (const Path& path : paths_) grants.push_back(path.grant.get());
  return grants;
}

void Flow::attach(std::map<ResourceIndex, Meter>& meters) {
  for (Path& path : paths_) {
    for (Leg& leg : path.legs) {
      if (const auto found = meters.find(leg.hop->resource); found != meters.end()) leg.meter = &found->second;
    }
  }
}

Micros Flow::next_release_us() const {
  return Cycles(spec_).start_of(static_cast<std::int64_t>(cycle_)) +
         (paths_.empty() ? 0 : paths_[0].grant->release_us % spec_.period_us);
}

// The uniform number for one of the `places` where a copy meets jitter. Place 0 is the source, which copies share.
double Flow::draw(std::uint64_t instance, std::size_t copy, std::size_t place, std::size_t places) const {
  if (!settings_.correlated)
    return uniform(mix(instance + (place == 0 ? 0 : std::max<std::size_t>(paths_.size(), 2) * place + copy)));
  const std::uint64_t turn = cycle_ % 2 == 0 ? 0 : UINT64_MAX / places * place;
  return uniform(instance + turn);
}

// Times are true times from the start of the instance's period; each node reads its slots off its own clock.
Flow::Fate Flow::travel(std::size_t copy, std::uint64_t instance) const {
  const Path& path = paths_[copy];
  const Rate& rate = spec_.rate;
  const auto cycle = static_cast<std::int64_t>(cycle_);
  const std::int64_t taken = rate ? rate.instance_of(cycle) : cycle;
  const Grant& grant = rate ? path.instances[taken % rate.instances] : *path.grant;
  const Micros origin_us = (rate ? taken / rate.instances : taken) * grant.period_us;
  const Micros slot_us = plant_.timing().slot_us;
  if (path.from_us > -kNever && origin_us + grant.hops[path.kept_at].runs.front().first * slot_us < path.from_us)
    return Fate::no_path;
  const std::size_t places = path.legs.size() + 1;
  const Micros release_us = Cycles(spec_).start_of(cycle) - origin_us + path.grant->release_us - source_ahead_us_;
  const Micros due_us = release_us + spec_.deadline_us;
  Micros now_us = release_us + draw_jitter(source_jitter_, draw(instance, copy, 0, places));
  Fate miss = Fate::late;
  std::size_t place = 0;
  for (const Leg& leg : path.legs) {
    if (now_us > due_us) return miss;
    const Hop& hop = grant.hops[place];
    const std::int64_t ready = ceil_div(now_us + leg.clock_ahead_us, slot_us);
    const Framing framing{plant_.capacity(leg.hop->resource), frame_bytes(*path.grant)};
    std::optional<std::int64_t> done = carry(hop, ready, leg.work, framing);
    if (leg.meter != nullptr) {
      const std::optional<std::int64_t> alone = done;
      if (hop.seats == 0) {
        done = leg.meter->carry(hop, origin_us / slot_us, ready, (due_us + leg.clock_ahead_us) / slot_us, leg.work,
                                framing);
      } else if (done && !leg.meter->seat(leg.batch, origin_us / slot_us, *done - leg.work, instance + leg.stage)) {
        done.reset();
      }
      if (done != alone && alone && *alone * slot_us - leg.clock_ahead_us <= due_us) miss = Fate::lost;
    }
    if (!done) return miss;
    now_us = *done * slot_us - leg.clock_ahead_us + leg.delay_us;
    now_us += draw_jitter(*leg.jitter, draw(instance, copy, ++place, places));
    if (leg.fails && origin_us + now_us >= settings_.failure->at_us) return Fate::lost;
  }
  return now_us <= due_us ? Fate::on_time : miss;
}

void Flow::run_cycle() {
  const std::uint64_t instance = mix(key_ + cycle_);
  Fate fate = Fate::no_path;
  for (std::size_t copy = 0; copy < paths_.size(); ++copy) fate = std::min(fate, travel(copy, instance));
  ++cycle_;
  if (fate == Fate::on_time) {
    ++delivery_.on_time;
    missed_in_a_row_ = 0;
    return;
  }
  ++(fate == Fate::late ? delivery_.jitter : fate == Fate::lost ? delivery_.lost : delivery_.no_grant);
  delivery_.longest_gap_cycles = std::max(delivery_.longest_gap_cycles, ++missed_in_a_row_);
}

}  // namespace hollowmere::simulator
