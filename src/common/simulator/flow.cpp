#include "simulator/flow.h"

#include <xxhash.h>
#include <algorithm>
#include <array>
#include <ranges>
#include <utility>

#include "model/paced_bytes.h"
#include "model/passive.h"
#include "model/pattern.h"
#include "model/state.h"
#include "simulator/physics.h"

namespace hollowmere::simulator {

Flow::Flow(const Plant& plant, const Chain& chain, const Settings& settings)
    : plant_(plant),
      spec_(*chain.spec),
      settings_(settings),
      sinks_(sinks_of(spec_)),
      key_(XXH64(spec_.id.data(), spec_.id.size(), mix(settings.seed))),
      tallies_(sinks_.size()) {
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
  hand_pacers_to(*path);
  paths_.push_back(std::move(*path));
}

void Flow::hand_pacers_to(const Path& fallback) {
  for (const Leg& own : std::span(fallback.legs).subspan(fallback.kept_at)) {
    for (Path& path : paths_) {
      for (Leg& leg : path.legs) {
        if (own.hop->pacing == Pacing::first && leg.message == own.message && leg.hop->pacer == own.hop->pacer &&
            plant_.from(leg.hop->resource) == plant_.from(own.hop->resource))
          leg.gives_way_us = fallback.from_us;
      }
    }
  }
}

// Only switches and devices' hosts forward, and a job takes only what is on its node.
bool Flow::continues(const Walk& hops, const WalkedHop& hop) const {
  const NodeIndex at = plant_.from(hop.resource);
  if (hop.after().empty()) return at == source_of(hop.message);
  return std::ranges::all_of(hop.after(), [&](HopIndex before) {
    if (plant_.to(hops[before].resource) != at) return false;
    if (hop.is_job()) return std::ranges::count(inputs_of(spec_, hop.stage()), hops[before].message) > 0;
    const auto is_host_of = [&](NodeIndex end) { return std::ranges::count(plant_.nodes()[end].hosts, at) > 0; };
    return hops[before].is_job() || plant_.nodes()[at].kind == NodeKind::network_switch ||
           std::ranges::any_of(ends_of(spec_), is_host_of);
  });
}

Flow::Leg Flow::leg_of(const Grant& grant, const WalkedHop& hop) const {
  const NodeIndex at = plant_.from(hop.resource);
  const NodeIndex to = plant_.to(hop.resource);
  const Node& node = plant_.nodes()[at];
  const std::int32_t slot_us = plant_.timing().slot_us;
  Leg leg{.hop = hop.hop, .clock_ahead_us = clock_ahead_us(at), .message = hop.message};
  leg.after.assign(hop.after().begin(), hop.after().end());
  // A device stops with the agent in which it lives.
  const auto is_lost = [&](NodeIndex one) { return plant_.goes_with(one, settings_.failure->part); };
  leg.fails = settings_.failure && (part_of(hop.resource) == settings_.failure->part ||
                                    std::ranges::any_of(std::array{at, to, plant_.home(at), plant_.home(to)}, is_lost));
  if (hop.is_job()) {
    const Stage& stage = spec_.stages[hop.stage()];
    leg.work = job_slots(stage, node, slot_us, hop.hop->seats);
    leg.jitter = &plant_.jitter(node.jitter);
    leg.inputs_needed = inputs_needed(spec_, hop.stage());
    leg.batch.program = stage.program;
    for (std::size_t frames = 1; frames <= hop.hop->seats; ++frames)
      leg.batch.lengths.push_back(job_slots(stage, node, slot_us, frames));
  } else if (hop.hop->is_paced()) {
    const NodeIndex receiver = segment_at(grant.hops, hop.index).receiver(plant_);
    leg.work = paced_bytes(plant_, at, receiver, with_manifest(spec_, bytes_of(spec_, hop.message)), spec_.attached);
    leg.jitter = &stall_of(plant_, at);
    leg.delay_us = clock_ahead_us(receiver) == leg.clock_ahead_us ? plant_.timing().clock_error_us : 0;
  } else {
    const Link& link = plant_.links()[index_of_resource(hop.resource)];
    leg.work = wire_bytes(spec_, hop.message, grant);
    leg.jitter = &plant_.jitter(link.jitter);
    // Unless a skew says how the two clocks differ, they are as far apart as the plant allows.
    leg.delay_us = link.delay_us + (clock_ahead_us(to) == leg.clock_ahead_us ? plant_.timing().clock_error_us : 0);
  }
  return leg;
}

// Nothing if a message would be left standing on the way.
std::optional<Flow::Path> Flow::trace(const GrantPtr& held) const {
  const Grant& grant = *held;
  if (!is_wired_for(spec_, grant)) return {};
  Path path{held, {}, grant.rate ? instances_of(grant) : std::vector<Grant>()};
  const Walk hops = walk(spec_, grant);
  for (const WalkedHop& hop : hops) {
    if (!continues(hops, hop)) return {};
    path.legs.push_back(leg_of(grant, hop));
  }
  for (const Sink& sink : sinks_) {
    const std::optional<HopIndex> arrival = path.arrivals.emplace_back(arrival_at(plant_, hops, sink));
    if (arrival) path.legs[*arrival].deadline_us = sink.deadline_us;
  }
  if (std::ranges::none_of(path.arrivals, &std::optional<HopIndex>::has_value)) return {};
  for (const Leg& leg : std::views::reverse(path.legs)) {
    for (const HopIndex before : leg.after)
      path.legs[before].deadline_us = std::max(path.legs[before].deadline_us, leg.deadline_us);
  }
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

void Flow::attach(Network& network) {
  for (Path& path : paths_) {
    for (const Segment& segment : segments_of(path.grant->hops)) {
      Leg& leg = path.legs[segment.first];
      leg.route = network.add_route(chain_key(spec_.id), leg.message, segment);
      network_ = &network;
    }
  }
}

Micros Flow::next_release_us() const {
  return Cycles(spec_).start_of(static_cast<std::int64_t>(cycle_)) +
         (paths_.empty() ? 0 : paths_[0].grant->release_us % spec_.period_us);
}

// The uniform number for one of the `places` where a copy meets jitter. Place 0 is the source, which copies share.
double Flow::draw(const Journey& journey, std::uint64_t instance, std::size_t place) const {
  if (!settings_.correlated)
    return uniform(mix(instance + (place == 0 ? 0 : std::max<std::size_t>(paths_.size(), 2) * place + journey.copy)));
  const std::uint64_t turn = journey.cycle % 2 == 0 ? 0 : UINT64_MAX / (journey.path.legs.size() + 1) * place;
  return uniform(instance + turn);
}

// A job waits for its last input. One that may lack some starts on time, if enough have come by then.
Flow::Arrival Flow::gather(const Journey& journey, HopIndex hop) const {
  const Leg& leg = journey.path.legs[hop];
  if (leg.after.empty()) {
    const NodeIndex source = source_of(leg.message);
    const std::uint64_t own = source == spec_.source ? journey.instance : mix(journey.instance ^ source);
    const double u = draw(journey, settings_.correlated ? journey.instance : own, 0);
    return {journey.release_us + delay_of(spec_, leg.message) + clock_ahead_us(spec_.source) - clock_ahead_us(source) +
            draw_jitter(plant_.jitter(plant_.nodes()[source].jitter), u)};
  }
  const bool can_spare = leg.inputs_needed < leg.after.size();
  const auto& runs = journey.grant.hops[hop].runs;
  const Micros start_us = !can_spare || runs.empty()
                              ? kNever - 1
                              : runs.front().first * Micros{plant_.timing().slot_us} - leg.clock_ahead_us;
  Arrival last{-kNever};
  std::size_t inputs = 0;
  for (const HopIndex before : leg.after) {
    const Arrival& input = journey.arrivals[before];
    last.miss = std::max(last.miss, input.miss);
    if (input.at_us > start_us) continue;
    last.at_us = std::max(last.at_us, input.at_us);
    ++inputs;
  }
  if (inputs < leg.inputs_needed) last.at_us = kNever;
  return last;
}

// Each node reads its slots off its own clock.
Flow::Arrival Flow::pass(const Journey& journey, HopIndex place, Arrival arrival) const {
  const Leg& leg = journey.path.legs[place];
  const Micros slot_us = plant_.timing().slot_us;
  const Micros due_us = journey.release_us + leg.deadline_us;
  Fate miss = arrival.miss;
  if (arrival.at_us > due_us) return {kNever, miss};
  const Hop& hop = journey.grant.hops[place];
  const std::int64_t ready = ceil_div(arrival.at_us + leg.clock_ahead_us, slot_us);
  const Framing framing{plant_.capacity(leg.hop->resource), frame_bytes(*journey.path.grant)};
  std::optional<std::int64_t> done = carry(hop, ready, leg.work, framing);
  if (leg.meter != nullptr) {
    const std::optional<std::int64_t> alone = done;
    const std::int64_t origin = journey.origin_us / slot_us;
    if (hop.seats == 0) {
      done = leg.meter->carry(hop, origin, ready, (due_us + leg.clock_ahead_us) / slot_us, leg.work, framing);
    } else if (done &&
               !leg.meter->seat(leg.batch, origin, *done - leg.work, journey.instance + stage_of(leg.message))) {
      done.reset();
    }
    if (done != alone && alone && *alone * slot_us - leg.clock_ahead_us <= due_us) miss = Fate::lost;
  }
  if (!done) return {kNever, miss};
  const double u = draw(journey, journey.instance, place + 1);
  const Micros left_us = *done * slot_us - leg.clock_ahead_us + leg.delay_us + draw_jitter(*leg.jitter, u);
  if (leg.fails && journey.origin_us + left_us >= settings_.failure->at_us) return {kNever, Fate::lost};
  return {left_us, miss};
}

// The first hop of a segment stands for all of it.
Flow::Arrival Flow::cross(const Journey& journey, HopIndex place, Arrival arrival) {
  const Leg& leg = journey.path.legs[place];
  if (leg.hop->pacing == Pacing::first) {
    if (arrival.at_us > journey.release_us + leg.deadline_us) return {kNever, arrival.miss};
    const Micros slot_us = plant_.timing().slot_us;
    const Run& run = journey.grant.hops[place].runs.front();
    const auto true_time_of = [&](std::int64_t slot) {
      return journey.origin_us + slot * slot_us - leg.clock_ahead_us;
    };
    const Micros start_us =
        true_time_of(std::max<std::int64_t>(run.first, ceil_div(arrival.at_us + leg.clock_ahead_us, slot_us)));
    if (start_us >= leg.gives_way_us) return {kNever, Fate::lost};
    Instance& instance = open_[open_.size() - (cycle_ - journey.cycle)];
    const auto* sent = std::ranges::find(instance.sent, leg.route, [](const auto& one) { return one.first; });
    if (sent == instance.sent.end()) {
      const auto on_end = [this, cycle = journey.cycle, sending = instance.sent.size(), miss = arrival.miss,
                           offset_us = leg.delay_us - journey.origin_us](Network::Outcome outcome, Micros at_us) {
        on_crossed(cycle, sending,
                   {outcome == Network::Outcome::arrived ? at_us + offset_us : kNever,
                    outcome == Network::Outcome::dropped ? Fate::lost : miss});
      };
      sent = &instance.sent.emplace_back(leg.route, Arrival{.is_known = false});
      ++instance.in_network;
      network_->send({leg.route, leg.work, start_us, true_time_of(std::int64_t{run.first} + run.count),
                      draw_jitter(*leg.jitter, draw(journey, journey.instance, place + 1)), journey.instance ^ place,
                      on_end});
    }
    arrival = sent->second;
  }
  const bool is_hit =
      leg.fails && arrival.at_us < kNever && journey.origin_us + arrival.at_us >= settings_.failure->at_us;
  return is_hit ? Arrival{kNever, Fate::lost} : arrival;
}

void Flow::on_crossed(std::uint64_t cycle, std::size_t sending, Arrival arrival) {
  Instance& instance = open_[open_.size() - (cycle_ - cycle)];
  instance.sent[sending].second = arrival;
  --instance.in_network;
  for (Journey& journey : instance.journeys) advance(journey);
  count_ended_instances();
}

std::optional<Flow::Journey> Flow::begin_journey(std::size_t copy) const {
  const Path& path = paths_[copy];
  const Rate& rate = spec_.rate;
  const auto cycle = static_cast<std::int64_t>(cycle_);
  const std::int64_t taken = rate ? rate.instance_of(cycle) : cycle;
  const Grant& grant = rate ? path.instances[taken % rate.instances] : *path.grant;
  const Micros origin_us = (rate ? taken / rate.instances : taken) * grant.period_us;
  const auto is_too_soon = [&](const Hop& hop) {
    return !hop.runs.empty() && origin_us + hop.runs.front().first * Micros{plant_.timing().slot_us} < path.from_us;
  };
  if (path.from_us > -kNever && std::any_of(grant.hops.begin() + path.kept_at, grant.hops.end(), is_too_soon))
    return std::nullopt;
  const Micros release_us =
      Cycles(spec_).start_of(cycle) - origin_us + path.grant->release_us - clock_ahead_us(spec_.source);
  Journey journey{path, grant, copy, mix(key_ + cycle_), origin_us, release_us, cycle_};
  journey.arrivals.assign(path.legs.size(), {.is_known = false});
  return journey;
}

// Takes every hop whose inputs are known.
void Flow::advance(Journey& journey) {
  const auto is_known = [&](HopIndex hop) { return journey.arrivals[hop].is_known; };
  for (HopIndex hop = 0; hop < journey.arrivals.size(); ++hop) {
    const Leg& leg = journey.path.legs[hop];
    if (is_known(hop) || !std::ranges::all_of(leg.after, is_known)) continue;
    const Arrival ready = gather(journey, hop);
    journey.arrivals[hop] = leg.hop->is_paced() ? cross(journey, hop, ready) : pass(journey, hop, ready);
  }
}

void Flow::judge(const Journey& journey) {
  for (std::size_t sink = 0; sink < sinks_.size(); ++sink) {
    const std::optional<HopIndex> last = journey.path.arrivals[sink];
    if (!last) continue;
    const Arrival& arrival = journey.arrivals[*last];
    // Each triggered frame is taken to have waited for its instance as long as one can.
    const Micros since_us = journey.release_us - (spec_.trigger ? instance_wait_us(spec_, 0) : 0);
    const bool is_on_time = arrival.at_us <= since_us + sinks_[sink].deadline_us;
    tallies_[sink].fate = std::min(tallies_[sink].fate, is_on_time ? Fate::on_time : arrival.miss);
  }
}

void Flow::run_cycle() {
  if (network_ != nullptr) open_.emplace_back();
  for (std::size_t copy = 0; copy < paths_.size(); ++copy) {
    std::optional<Journey> journey = begin_journey(copy);
    if (!journey) continue;
    if (network_ != nullptr) {
      open_.back().journeys.push_back(std::move(*journey));
    } else {
      advance(*journey);
      judge(*journey);
    }
  }
  ++cycle_;
  if (network_ == nullptr) return count_cycle();
  for (Journey& journey : open_.back().journeys) advance(journey);
  count_ended_instances();
}

// Gaps are counted in the order of the releases, whichever instance ends first.
void Flow::count_ended_instances() {
  for (; !open_.empty() && open_.front().in_network == 0; open_.pop_front()) {
    for (const Journey& journey : open_.front().journeys) judge(journey);
    count_cycle();
  }
}

void Flow::count_cycle() {
  for (Tally& tally : tallies_) {
    const Fate fate = std::exchange(tally.fate, Fate::no_path);
    Delivery& seen = tally.delivery;
    ++(fate == Fate::on_time ? seen.on_time
       : fate == Fate::late  ? seen.jitter
       : fate == Fate::lost  ? seen.lost
                             : seen.no_grant);
    tally.missed_in_a_row = fate == Fate::on_time ? 0 : tally.missed_in_a_row + 1;
    seen.longest_gap_cycles = std::max(seen.longest_gap_cycles, tally.missed_in_a_row);
  }
}

Delivery Flow::delivery() const {
  Delivery all = tallies_.front().delivery;
  all.id = spec_.id;
  for (std::size_t sink = 0; has_graph_form(spec_) && sink < sinks_.size(); ++sink)
    all.sinks.value.push_back(tallies_[sink].delivery);
  return all;
}

}  // namespace hollowmere::simulator
