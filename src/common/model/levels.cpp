#include "model/levels.h"

#include <fmt/core.h>
#include <algorithm>
#include <bit>
#include <ranges>
#include <tuple>
#include <utility>

#include "base/growth.h"
#include "base/sorted.h"
#include "model/passive.h"

namespace hollowmere {
namespace {

constexpr Micros kLevelsInADoubling = 16;
// The small class of a fast trunk has thousands of segments and a stay of a few microseconds. Each move visits them
// all.
constexpr Micros kLeastStepUs = 8;
// No allowance covers this, so no level need go higher.
constexpr Micros kTopLevel = kMaxQueueUs + 1;
constexpr std::int64_t kOtherWorkForEachRecheck = 4;

Micros step_at(Micros us) {
  return std::max<Micros>(static_cast<Micros>(std::bit_floor(static_cast<std::uint64_t>(us))) / kLevelsInADoubling,
                          kLeastStepUs);
}

bool depends_on_levels(std::optional<Queues::Limit> limit) {
  return limit && limit != Queues::Limit::rate && limit != Queues::Limit::keep_alives;
}

}  // namespace

Micros level_for(Micros stay_us) {
  return stay_us >= kTopLevel ? kTopLevel : ceil_div(stay_us, step_at(stay_us)) * step_at(stay_us);
}

Levels::Levels(const Plant& plant) : plant_(&plant), queues_(plant) { extend_plant(plant); }

void Levels::extend_plant(const Plant& plant) {
  plant_ = &plant;
  queues_.extend_plant(plant);
  if (plant.has_segments()) grow_with_room_to_spare(ports_, plant.resource_bound());
}

void Levels::set(ChainKey chain, std::vector<Flow> flows) {
  Load& load = loads_[chain];
  has_shrunk_ |= flows.size() < load.paths.size();
  unbook(load);
  if (flows.empty()) return void(loads_.erase(chain));
  load = {.chain = chain, .draws = merged_draws(flows)};
  load.paths.reserve(flows.size());
  for (Flow& flow : flows) {
    Path& path = load.paths.emplace_back(Path{&load, std::move(flow)});
    PortDraw key = path.flow.first;
    for (const Flow::Leg& leg : path.flow.legs) {
      key.port = leg.port;
      const auto draw = std::ranges::lower_bound(load.draws, key.key(), {}, &PortDraw::key);
      path.draws.push_back(leg.rate > 0 ? static_cast<std::int32_t>(draw - load.draws.begin()) : -1);
      Queue& queue = ports_[leg.port].classes[key.queue_class];
      queue.paths.push_back(&path);
      queue.has_other_paths = true;
      touch(leg.port);
      key.input = leg.port;
    }
  }
  follow_levels(load, false);
}

void Levels::unbook(Load& load) {
  for (const PortDraw& draw : load.draws) queues_.shift(draw, {});
  for (Path& path : load.paths) {
    set_spare(path, kNever);
    for (const Flow::Leg& leg : path.flow.legs) {
      Queue& queue = ports_[leg.port].classes[path.flow.first.queue_class];
      *std::ranges::find(std::views::reverse(queue.paths), &path) = queue.paths.back();
      queue.paths.pop_back();
      queue.has_other_paths = true;
      touch(leg.port);
    }
  }
}

// Books the load's draws with the lags that the present levels give. No lag grows past a segment's allowance, so that
// one overbooked port does not overbook the whole plant.
void Levels::follow_levels(Load& load, bool is_booked) {
  absl::InlinedVector<Micros, 64> lags(load.draws.size());
  draws_followed_ += std::ssize(lags);
  for (Path& path : load.paths) {
    const Flow& flow = path.flow;
    Micros stay_us = 0;
    Micros spread_us = flow.first.lag_us;
    for (std::size_t index = 0; index < flow.legs.size(); ++index) {
      const Flow::Leg& leg = flow.legs[index];
      if (const std::int32_t draw = path.draws[index]; draw >= 0)
        lags[draw] =
            std::max(lags[draw], spread_us + std::clamp<Micros>(stay_us - flow.own_wait_us, 0, flow.allowance_us));
      stay_us += leg.listed_us > 0 ? leg.listed_us : level(leg.port, flow.first.queue_class);
      spread_us += leg.jitter_us;
    }
    set_spare(path, flow.allowance_us == kNever ? kNever : flow.allowance_us - stay_us);
  }
  for (std::size_t index = 0; index < lags.size(); ++index) {
    PortDraw& draw = load.draws[index];
    if (is_booked && draw.lag_us == lags[index]) continue;
    if (is_booked) queues_.set_lag(draw, lags[index]);
    draw.lag_us = lags[index];
    if (!is_booked) queues_.shift({}, draw);
    touch(draw.port);
  }
  load.is_stale = false;
}

void Levels::set_spare(Path& path, Micros spare_us) {
  const Micros before_us = std::exchange(path.spare_us, spare_us);
  if (before_us == spare_us) return;
  if (spare_us < 0) overdrawn_.insert(&path);
  if (spare_us >= 0 && before_us < 0) overdrawn_.erase(&path);
  blamed_.reset();
  for (const Flow::Leg& leg : path.flow.legs) {
    std::optional<Micros>& least_us = ports_[leg.port].classes[path.flow.first.queue_class].spare_us;
    if (least_us && spare_us < *least_us) {
      least_us = spare_us;
    } else if (least_us == before_us) {
      least_us.reset();
    }
  }
}

void Levels::set_level(ResourceIndex port, QueueClass queue, Micros level) {
  ports_[port].classes[queue].level = level;
  for (const Path* path : ports_[port].classes[queue].paths) {
    if (!std::exchange(path->load->is_stale, true)) stale_.push_back(path->load);
  }
}

void Levels::touch(ResourceIndex port) {
  if (!std::exchange(ports_[port].is_dirty, true)) dirty_.push_back(port);
}

void Levels::follow_stale() {
  for (Load* load : stale_) follow_levels(*load, true);
  stale_.clear();
}

// Tells the port to which all of a queue's paths go on, if there is one, what they bring together.
void Levels::feed_next(ResourceIndex port, QueueClass queue) {
  Queue& own = ports_[port].classes[queue];
  const auto feed = [&](ResourceIndex next, bool is_whole) {
    if (queues_.set_fed_whole(next, port, queue, is_whole)) touch(next);
  };
  if (std::exchange(own.has_other_paths, false)) {
    std::optional<ResourceIndex> next;
    for (const Path* path : own.paths) {
      const auto* leg = std::ranges::find(path->flow.legs, port, &Flow::Leg::port);
      if (leg->rate == 0) continue;  // it only keeps room further on, and brings nothing here
      const bool goes_on = leg + 1 != path->flow.legs.end() && leg[1].rate == leg->rate;
      next = goes_on && next.value_or(leg[1].port) == leg[1].port ? std::optional(leg[1].port) : std::nullopt;
      if (!next) break;
    }
    if (own.next && own.next != next) feed(*own.next, false);
    own.next = next;
  }
  if (own.next) feed(*own.next, true);
}

// Gives the ports that have changed. Those that feed each other whole form no loop, since every path has an end.
std::vector<ResourceIndex> Levels::refresh_dirty() {
  for (std::size_t next = 0; next < dirty_.size();) {  // the list grows meanwhile
    const ResourceIndex port = dirty_[next++];
    ports_[port].is_dirty = false;
    queues_.refresh(port);
    for (const QueueClass queue : kQueueClasses) feed_next(port, queue);
  }
  std::vector<ResourceIndex> ports = std::exchange(dirty_, {});
  sort_and_drop_repeats(ports);
  for (const ResourceIndex port : ports) queues_.refresh_memory(plant_->from(port));
  // The ports of a switch share its memory, so one that has changed may have cleared the others.
  const auto is_overfull = [&](ResourceIndex port) {
    return depends_on_levels(queues_.limit_passed(port, queues_.fill(port)));
  };
  absl::erase_if(overfull_, std::not_fn(is_overfull));
  for (const ResourceIndex port : ports) {
    if (is_overfull(port)) overfull_.insert(port);
  }
  blamed_.reset();
  return ports;
}

// A grant that is on its way out can lie on a link that has been removed. Nothing queues there.
Micros Levels::wanted_level(ResourceIndex port, QueueClass queue) const {
  return plant_->capacity(port) == 0 ? 0 : level_for(queues_.stay_us(port, queue));
}

// Levels move in one direction only, so this ends. A trial goes up, and stops at the first limit that is passed.
std::optional<Obstacle> Levels::move(Way way) {
  while (!dirty_.empty()) {
    std::optional<Obstacle> obstacle;
    for (const ResourceIndex port : refresh_dirty()) {
      if (way == Way::trial && !obstacle && queues_.is_overbooked(port)) obstacle = obstacle_at(port);
      for (const QueueClass queue : kQueueClasses) {
        const Micros now = level(port, queue);
        const Micros next = wanted_level(port, queue);
        if (next < now && way == Way::up) may_fall_.push_back(port);
        if (obstacle || (way == Way::down ? next >= now : next <= now)) continue;
        if (way == Way::trial && next - now > spare_at(port, queue)) {
          obstacle = tightest_at(port, queue);
          continue;
        }
        if (way == Way::trial) moves_.push_back({port, queue, now});
        set_level(port, queue, next);
      }
    }
    if (obstacle) return obstacle;
    const std::vector<Load*> moved = way == Way::trial ? stale_ : std::vector<Load*>();
    follow_stale();
    // Several levels on one way may have risen, each of them within what it had to spare.
    for (const Load* load : overdrawn_.empty() ? std::span<Load* const>() : moved) {
      for (const Path& path : load->paths) {
        const auto has_moved = [&](const Flow::Leg& leg) { return std::ranges::count(moves_, leg.port, &Move::port); };
        const auto* leg = path.spare_us < 0 ? std::ranges::find_if(path.flow.legs, has_moved) : path.flow.legs.end();
        if (leg != path.flow.legs.end()) return obstacle_of(path, leg->port);
      }
    }
  }
  return std::nullopt;
}

void Levels::settle() {
  if (is_put_off_) return;
  move(Way::up);
  for (const ResourceIndex port : std::exchange(may_fall_, {})) touch(port);
  move(Way::down);
}

// Whatever feeds a blamed port is blamed too. So those rise from nothing to the least levels, whatever the others are.
void Levels::recheck() {
  if (!has_shrunk_ || (rations_rechecks_ && draws_followed_ < recheck_paid_at_)) return;
  const std::int64_t before = draws_followed_;
  for (const ResourceIndex port : std::vector(blamed(std::nullopt).ports)) {
    for (const QueueClass queue : kQueueClasses) set_level(port, queue, 0);
    touch(port);
  }
  follow_stale();
  settle();
  recheck_paid_at_ = draws_followed_ + kOtherWorkForEachRecheck * (draws_followed_ - before);
}

std::optional<Obstacle> Levels::obstacle_to(ChainKey chain, std::span<const Flow> more) {
  if (more.empty()) return std::nullopt;
  std::vector<Flow> booked;
  if (const auto load = loads_.find(chain); load != loads_.end()) {
    for (const Path& path : load->second.paths) booked.push_back(path.flow);
  }
  std::vector<Flow> all = booked;
  all.insert(all.end(), more.begin(), more.end());
  const bool had_shrunk = has_shrunk_;
  set(chain, std::move(all));
  std::optional<Obstacle> obstacle = move(Way::trial);
  for (const Path& path : std::span(loads_.at(chain).paths).subspan(booked.size())) {
    if (!obstacle && path.spare_us < 0) obstacle = obstacle_of(path, path.flow.legs.back().port);
  }
  if (obstacle) obstacle->cause = cause_of(*obstacle, more);
  for (const Move& move : std::views::reverse(moves_)) set_level(move.port, move.queue, move.from_us);
  moves_.clear();
  follow_stale();
  set(chain, std::move(booked));
  refresh_dirty();
  has_shrunk_ = had_shrunk;
  return obstacle;
}

// Goes against the frames from the obstacle, to the nearest of the flows' ports whose level has risen.
ResourceIndex Levels::cause_of(const Obstacle& obstacle, std::span<const Flow> more) const {
  std::vector<ResourceIndex> ports{obstacle.port};
  absl::flat_hash_set<ResourceIndex> seen{obstacle.port};
  std::optional<ResourceIndex> nearest;
  for (std::size_t next = 0; next < ports.size(); ++next) {
    const ResourceIndex port = ports[next];
    const auto passes = [&](const Flow& flow) { return std::ranges::count(flow.legs, port, &Flow::Leg::port) > 0; };
    if (std::ranges::any_of(more, passes)) {
      if (next == 0 || std::ranges::count(moves_, port, &Move::port) > 0) return port;
      if (!nearest) nearest = port;
    }
    for (const ResourceIndex input : queues_.inputs_of(port)) {
      if (seen.insert(input).second) ports.push_back(input);
    }
  }
  return nearest.value_or(more.front().legs.back().port);
}

Micros Levels::spare_at(ResourceIndex port, QueueClass queue) const {
  const Queue& own = ports_[port].classes[queue];
  if (!own.spare_us) {
    Micros least_us = kNever;
    for (const Path* path : own.paths) least_us = std::min(least_us, path->spare_us);
    own.spare_us = least_us;
  }
  return *own.spare_us;
}

Queues::Fill Levels::within_allowances(ResourceIndex port, Queues::Fill fill) const {
  for (const QueueClass queue : kQueueClasses) {
    if (ports_[port].classes[queue].paths.empty()) continue;
    const Micros most_us = level(port, queue) + std::clamp<Micros>(spare_at(port, queue), 0, kMaxQueueUs);
    fill.allowed_us[queue] = std::min(fill.allowed_us[queue], most_us / step_at(most_us) * step_at(most_us));
  }
  return fill;
}

Obstacle Levels::obstacle_of(const Path& path, ResourceIndex port) const {
  return {.port = port,
          .fill = queues_.fill(port),
          .chain = path.load->chain,
          .sender = plant_->from(path.flow.legs.front().port),
          .receiver = plant_->to(path.flow.legs.back().port),
          .allowance_us = path.flow.allowance_us == kNever ? 0 : path.flow.allowance_us};
}

std::optional<Obstacle> Levels::tightest_at(ResourceIndex port, QueueClass queue) const {
  const std::vector<Path*>& paths = ports_[port].classes[queue].paths;
  if (paths.empty()) return std::nullopt;
  const auto tightness = [&](const Path* path) {
    const Micros listed_us = std::ranges::find(path->flow.legs, port, &Flow::Leg::port)->listed_us;
    return std::tuple(listed_us > 0 ? listed_us - level(port, queue) : path->spare_us, path->load->chain,
                      path - path->load->paths.data());
  };
  return obstacle_of(*std::ranges::min(paths, {}, tightness), port);
}

std::optional<Obstacle> Levels::obstacle_at(ResourceIndex port) const {
  const Queues::Fill fill = queues_.fill(port);
  const std::optional<Queues::Limit> limit = queues_.limit_passed(port, fill);
  if (limit && limit != Queues::Limit::stay) return Obstacle{port, fill};
  for (const QueueClass queue : kQueueClasses) {
    if (fill.stay_us[queue] > fill.allowed_us[queue] || spare_at(port, queue) < 0) return tightest_at(port, queue);
  }
  return std::nullopt;
}

Levels::Blame Levels::first_blame() const {
  std::vector<ResourceIndex> ports(overfull_.begin(), overfull_.end());
  for (const ResourceIndex port : overfull_) {
    if (queues_.limit_passed(port, queues_.fill(port)) == Queues::Limit::stay) continue;
    for (const Plant::Port& other : plant_->ports(plant_->from(port))) {
      if (queues_.is_overbooked(other.out)) ports.push_back(other.out);
    }
  }
  for (const Path* path : overdrawn_) {
    for (const Flow::Leg& leg : path->flow.legs) ports.push_back(leg.port);
  }
  sort_and_drop_repeats(ports);
  Blame blame{.ports = std::move(ports)};
  for (const ResourceIndex port : blame.ports) blame.at_fault.emplace(port, port);
  return blame;
}

const Levels::Blame& Levels::blamed(std::optional<ResourceIndex> wanted) const {
  if (!blamed_) blamed_ = first_blame();
  auto& [at_fault, ports, followed] = *blamed_;
  while (followed < ports.size()) {
    const ResourceIndex port = ports[followed];
    if (plant_->is_passive(plant_->from(port))) {
      if (wanted && at_fault.contains(*wanted)) break;
      const ResourceIndex limit = at_fault.at(port);
      for (const ResourceIndex input : queues_.inputs_of(port)) {
        if (at_fault.emplace(input, limit).second) ports.push_back(input);
      }
    }
    ++followed;
  }
  return *blamed_;
}

bool Levels::is_overbooked(ResourceIndex port) const {
  if (is_put_off_) return false;
  return queues_.is_overbooked(port) ||
         ((!overfull_.empty() || !overdrawn_.empty()) && blamed(port).at_fault.contains(port));
}

std::optional<Obstacle> Levels::obstacle_after(ResourceIndex port) const {
  if (!is_overbooked(port)) return std::nullopt;
  return obstacle_at(queues_.is_overbooked(port) ? port : blamed(port).at_fault.at(port));
}

std::vector<Obstacle> Levels::overdrawn() const {
  std::vector<Obstacle> all;
  for (const Path* path : overdrawn_) {
    const auto level_of = [&](const Flow::Leg& leg) { return level(leg.port, path->flow.first.queue_class); };
    all.push_back(obstacle_of(*path, std::ranges::max(path->flow.legs, {}, level_of).port));
  }
  return all;
}

std::span<const PortDraw> Levels::draws_of(ChainKey chain) const {
  const auto load = loads_.find(chain);
  return load == loads_.end() ? std::span<const PortDraw>() : load->second.draws;
}

std::string Levels::describe(const Obstacle& obstacle) const {
  if (obstacle.allowance_us == 0) {
    const std::optional<Queues::Limit> limit = queues_.limit_passed(obstacle.port, obstacle.fill);
    return queues_.describe(obstacle.port, obstacle.fill, limit.value_or(Queues::Limit::stay));
  }
  return fmt::format("frames from {} to {} can stay in their queues for longer than the {} us that their proof allows",
                     plant_->nodes()[obstacle.sender].id, plant_->nodes()[obstacle.receiver].id, obstacle.allowance_us);
}

}  // namespace hollowmere
