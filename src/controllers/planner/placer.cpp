#include "planner/placer.h"

#include <algorithm>
#include <numeric>
#include <string_view>

#include "model/frames.h"

namespace hollowmere::planner {
namespace {

// Keeps every slot of a grant within 32 bits.
constexpr Slots kLongestDeadline = 1 << 28;
constexpr std::size_t kMostPlaces = 4;
constexpr int kMostStepsBack = 12;
constexpr Slots kMostPhases = 160;
// On a link that is this full, a frame that has time takes about this part of each slot.
constexpr float kBusy = 0.4F;
constexpr std::int64_t kThinness = 8;

// The start of the window with the most free bytes. Of equals it is the first from `from` on.
Slots emptiest_window(std::span<const std::int32_t> free, Slots length, Slots from) {
  const Slots period = std::ssize(free);
  const auto next = [&](Slots slot) { return slot + 1 == period ? 0 : slot + 1; };
  Slots best = from;
  std::int64_t most = 0;
  std::int64_t gained = 0;
  for (Slots start = from, end = (from + length) % period; next(start) != from; end = next(end)) {
    gained += free[end] - free[start];
    start = next(start);
    if (gained > most) std::tie(most, best) = std::pair(gained, start);
  }
  return best;
}

}  // namespace

Placer::Placer(const Bookings& bookings, const Plant& plant, Effort& effort)
    : bookings_(bookings),
      plant_(plant),
      effort_(effort),
      aligner_(bookings, effort),
      leveller_(bookings, plant, effort) {}

std::span<std::int32_t> Placer::row(std::size_t leg) {
  return std::span(rows_).subspan(row_of_[leg] * period_, period_);
}

void Placer::open(const Spec& spec, const Route& route, SearchFilter filter) {
  spec_ = &spec;
  route_ = &route;
  period_ = spec.period_us / plant_.timing().slot_us;
  stage_waits_ = filter.waits;
  deadline_ = std::min(std::accumulate(stage_waits_.begin(), stage_waits_.end(), deadline_slots(plant_, spec)),
                       kLongestDeadline);
  origin_ = (2 * kLongestDeadline / period_) * period_;
  // One spare can stand in for full nodes only if their jobs lie alike.
  const bool has_spare = spec.protection != Protection::none && !spec.stages.empty();
  scatter_ = has_spare ? 0 : static_cast<Slots>(std::hash<std::string_view>{}(spec.id) % period_);
  row_of_.resize(route.size());
  ready_.resize(route.size());
  waits_.resize(route.size());
  if (runs_.size() < route.size()) runs_.resize(route.size());
  if (rows_.size() < route.size() * period_) rows_.resize(route.size() * period_);
  leveller_.open(period_);
  // A chain with a survival time needs its slack for fallbacks that start late.
  levels_ = !filter.empty && !spec.survival_us && slots_to_level(0, route.size()) > 0;
  anchor_ = 0;
  std::size_t stage = 0;
  for (std::size_t leg = 0; leg < route.size(); ++leg) {
    const ResourceIndex resource = route[leg].resource;
    const auto shares_row = [&](const Leg& other) { return other.resource == resource && !other.seating.start; };
    row_of_[leg] = std::ranges::find_if(route, shares_row) - route.begin();
    runs_[leg].resize(0);
    // An open batch has its lanes, and its start leaves no choice.
    if (route[leg].seating.start) {
      row_of_[leg] = leg;
      std::ranges::fill(row(leg), plant_.capacity(resource));
      if (!route[anchor_].seating.start) anchor_ = leg;
      ++stage;
      continue;
    }
    if (filter.empty) {
      std::ranges::fill(row(leg), plant_.capacity(resource));
    } else if (row_of_[leg] == leg) {
      bookings_.read_free(resource, row(leg), effort_);
    }
    if (spec.attached && !filter.empty && !route[leg].is_link())
      bookings_.limit_to_processes(spec, stage++, index_of_resource(resource), row(leg), effort_);
    // Bytes can be split over any slots and jobs cannot, so the first job has the choice, or else the dearest link.
    if (route[anchor_].is_link() && (!route[leg].is_link() || route[leg].cost > route[anchor_].cost)) anchor_ = leg;
  }
}

const Ladder& Placer::add_stage_waits(const Ladder& ladder) {
  with_waits_ = ladder;
  auto wait = stage_waits_.begin();
  for (std::size_t leg = 0; leg < route_->size(); ++leg) {
    if ((*route_)[leg].is_link()) continue;
    with_waits_.rungs[leg].lead += *wait;
    with_waits_.span += *wait++;
  }
  return with_waits_;
}

std::optional<Grant> Placer::place(const Ladder& ladder, bool anywhere) {
  ladder_ = stage_waits_.empty() ? &ladder : &add_stage_waits(ladder);
  miss_ = {};
  Slots slack = deadline_ - ladder_->span;
  for (const Leg& leg : *route_) slack -= leg.service;
  if (slack < -kLongestDeadline / 2) return std::nullopt;
  if (levels_) return place_levelled(slack, anywhere) ? std::optional(finish()) : std::nullopt;
  if (try_aligned(slack)) return finish();
  if (const Slots spent = set_paces(slack / 2); spent > 0) {
    if (place_within(slack - spent, false)) return finish();
    set_paces(0);
    miss_ = {};
  }
  return place_within(slack, anywhere) ? std::optional(finish()) : std::nullopt;
}

bool Placer::try_aligned(Slots slack) {
  const auto takes_whole_slots = [](const Leg& leg) { return leg.is_link() && !leg.shares_slots(); };
  if (slack < 0 || std::ranges::none_of(*route_, takes_whole_slots)) return false;
  aligner_.open(period_);
  for (std::size_t leg = 0; leg < route_->size(); ++leg) {
    aligner_.add_hop((*route_)[leg], ladder_->rungs[leg], row(leg));
    if ((*route_)[leg].is_link()) continue;
    for (const Place& place : neat_places(leg)) {
      if (place.start != kAnywhere) aligner_.prefer(place.start, place.misfit);
    }
  }
  std::optional<Slots> phase;
  if (spec_->release_us) phase = *spec_->release_us / plant_.timing().slot_us;
  phase = aligner_.align(phase, slack);
  if (!phase) return false;
  set_paces(0);
  // A hop that is slower than the aligner took it to be uses up the waits after it.
  Slots planned = origin_ + *phase;
  Slots time = planned;
  for (std::size_t leg = 0; leg < route_->size() && time < kForever; ++leg) {
    planned += aligner_.wait_before(leg);
    time = serve_legs(leg, leg + 1, std::max(time, planned), 0);
    planned += ladder_->rungs[leg].lead + (*route_)[leg].service;
  }
  return judge(origin_ + *phase, time);
}

// A frame that takes whole slots shuts out the tight chains that need those, and the shorter periods that need one in
// every repeat. So where either matters, a frame that has time is spread thinly.
Slots Placer::slots_to_spread(std::size_t index) const {
  const Leg& leg = (*route_)[index];
  if (!can_be_spread(index)) return 0;
  if (levels_) return leveller_.slots_wanted(leg);
  const std::int64_t capacity = plant_.capacity(leg.resource);
  // Slots that are shared lose what is left after their last full frame.
  if (capacity % kFullFrame * kThinness > capacity) return 0;
  const float idle = leg.most * static_cast<float>(leg.work) / static_cast<float>(period_ * capacity);
  if (idle > 1 - kBusy && bookings_.shortest_period() >= period_) return 0;
  return std::max<Slots>(
      0, std::min({kThinness * leg.work / capacity, ceil_div(leg.work, kFullFrame), period_}) - leg.service);
}

// Shares some of the slack among the links, and returns how much.
Slots Placer::set_paces(Slots slack) {
  paces_.assign(route_->size(), 0);
  Slots wanted = 0;
  for (std::size_t leg = 0; leg < route_->size() && slack > 0; ++leg) wanted += paces_[leg] = slots_to_spread(leg);
  Slots spent = 0;
  for (std::size_t leg = 0; leg < route_->size() && wanted > 0; ++leg) {
    const Slots more = paces_[leg] * std::min(wanted, slack) / wanted;
    paces_[leg] = more == 0 ? 0 : (*route_)[leg].service + more;
    spent += more;
  }
  return spent;
}

bool Placer::try_fixed_phase(Slots patience) {
  const Slots release = origin_ + *spec_->release_us / plant_.timing().slot_us;
  while (!judge(release, serve_legs(0, route_->size(), release, patience))) {
    if (patience == 0) return false;
    patience = patience < 8 ? 0 : patience / 3;
  }
  return true;
}

bool Placer::place_within(Slots slack, bool anywhere) {
  if (spec_->release_us) return try_fixed_phase(spec_->stages.empty() ? 0 : std::max<Slots>(slack, 0));
  const bool several_jobs = spec_->stages.size() > 1;
  const Places places = neat_places(anchor_);
  for (const Place& place : std::span(places).first(std::min(places.size(), slack < 0 ? 1 : kMostPlaces))) {
    if (several_jobs && slack > 0 && try_around(place.start, slack * 3 / 4)) return true;
    if (try_around(place.start, 0)) return true;
  }
  return (places.empty() || (anywhere && slack >= 0)) && try_every_phase();
}

// The starts at which a hop borders on what is already booked, the best first.
Placer::Places Placer::neat_places(std::size_t leg) {
  const std::span<const std::int32_t> free = row(leg);
  Places places;
  if (const std::optional<std::int32_t> start = (*route_)[leg].seating.start) return {{0, *start}};
  effort_.spend(40 + 2 * period_);
  if ((*route_)[leg].is_link() && paces_[leg] > 0) return {{0, emptiest_window(free, paces_[leg], scatter_)}};
  if ((*route_)[leg].is_link()) {
    for (Slots step = 0, slot = scatter_; step < period_ && places.size() < kMostPlaces; ++step) {
      const Slots before = slot;
      slot = slot + 1 == period_ ? 0 : slot + 1;
      if (free[slot] > free[before]) places.push_back({0, slot});
    }
    if (places.empty()) places.push_back({0, scatter_});
    return places;
  }
  // Chances that overlap make one run. Those further apart are not fitted to anything.
  Slots length = (*route_)[leg].work;
  for (const std::int32_t offset : ladder_->rungs[leg].offsets) {
    if (offset <= length) length = offset + (*route_)[leg].work;
  }
  Gaps gaps;
  find_gaps(free, gaps);
  const NodeIndex node = index_of_resource((*route_)[leg].resource);
  const GapWaste& waste = bookings_.waste_on(node);
  // A batch grows at its end.
  const float at_the_end = bookings_.may_block_a_batch(node) ? -1e-4F : 1e-4F;
  for (const Gap& gap : gaps) {
    if (gap.length < length) continue;
    const float misfit =
        waste.misfit(gap.length, static_cast<std::int32_t>(length)) + 1e-3F * static_cast<float>(gap.length);
    if (gap.start == Gap::kAnywhere) {
      places.push_back({misfit, kAnywhere});
      continue;
    }
    places.push_back({misfit, gap.start});
    if ((gap.length - length) % period_ != 0)
      places.push_back({misfit + at_the_end, (gap.start + gap.length - length) % period_});
  }
  std::ranges::sort(places, {}, [](const Place& place) { return std::pair(place.misfit, place.start); });
  return places;
}

// Steps the release back until the message is at the anchor hop in time.
bool Placer::try_around(Slots anchor, Slots patience) {
  const Slots due = origin_ + (anchor == kAnywhere ? scatter_ : anchor) - ladder_->rungs[anchor_].lead;
  Slots release = due;
  for (std::size_t leg = 0; leg < anchor_; ++leg)
    release -= ladder_->rungs[leg].lead + std::max(paces_[leg], (*route_)[leg].service);
  Slots time = serve_legs(0, anchor_, release, 0);
  for (int step = 0; time > due && time < kForever && step < kMostStepsBack; ++step) {
    give_back();
    release -= time - due + (step < 4 ? 0 : (period_ / 80 + 1) << (step - 4));
    time = serve_legs(0, anchor_, release, 0);
  }
  return judge(release, serve_legs(anchor_, route_->size(), std::max(time, due), patience));
}

// A later release never ends sooner, so a try that is late by n slots rules out the next n - 1 phases as well.
bool Placer::try_every_phase() {
  const Slots stride = ceil_div(period_, kMostPhases);
  const Slots first = origin_ + scatter_;
  for (Slots release = first; release < first + period_ && !effort_.spent(); release += std::max(stride, last_late_)) {
    if (judge(release, serve_legs(0, route_->size(), release, 0))) return true;
    if (last_late_ >= kForever) break;
  }
  return false;
}

// If the job opens a batch: how long the frames for its other seats would take on the slowest link that they may share.
Slots Placer::slots_to_fill(std::size_t job) const {
  const Seating& seating = (*route_)[job].seating;
  Slots slots = 0;
  for (std::size_t index = job; seating.seats > 0 && !seating.start && index-- > 0 && (*route_)[index].is_link();) {
    const Leg& leg = (*route_)[index];
    if (plant_.nodes()[plant_.from(leg.resource)].kind != NodeKind::device)
      slots = std::max(slots, ceil_div((seating.seats - 1) * leg.work, leg.capacity));
  }
  return slots;
}

// Cameras that are triggered together queue on their way to a batch. So in a fixed phase, a new batch starts only when
// the frames behind this one can have come.
Slots Placer::wait_for_job(std::size_t job, Slots ready, Slots patience) {
  const Slots to_fill = spec_->release_us ? slots_to_fill(job) : 0;
  const Slots wait = std::min(to_fill > 1 ? to_fill + 1 : 0, patience);
  // If the link is slower than the lane, a later start would only waste the link's time.
  if (to_fill >= (*route_)[job].work) return wait;
  return wait + neat_wait(job, ready + wait, patience - wait);
}

Slots Placer::neat_wait(std::size_t leg, Slots ready, Slots patience) {
  for (const Place& place : neat_places(leg)) {
    const Slots wait = place.start == kAnywhere ? 0 : (place.start + period_ - ready % period_) % period_;
    if (wait <= patience) return wait;
  }
  return 0;
}

// Returns when the last of the legs is done.
Slots Placer::serve_legs(std::size_t from, std::size_t to, Slots time, Slots patience) {
  // A message that will be levelled is sent at once for now. The hop that it leads to waits as if it had kept its
  // paces.
  Slots spread_until = time;
  for (std::size_t index = from; index < to && time < kForever; ++index) {
    const Leg& leg = (*route_)[index];
    const Ladder::Rung& rung = ladder_->rungs[index];
    const bool will_move = levels_ && can_be_spread(index);
    if (!will_move) time = std::max(time, spread_until);
    Slots ready = time + rung.lead;
    if (patience > 0 && !leg.is_link()) {
      const Slots wait = wait_for_job(index, ready, patience);
      ready += wait;
      patience -= wait;
    }
    ready_[index] = ready;
    if (ready > origin_ + 3 * kLongestDeadline) return kForever;
    if (leg.is_paced) {
      runs_[index] = {{static_cast<std::int32_t>(ready), 0, 0}};
      waits_[index] = 0;
      time = ready + leg.service;
      continue;
    }
    time = leg.is_link() ? link(index).send(leg, rung, ready, levels_ ? 0 : paces_[index], scratch_, runs_[index])
                         : lanes(index).compute(leg, rung, ready, runs_[index]);
    spread_until = will_move ? spread_until + rung.lead + std::max(paces_[index], leg.service) : time;
    waits_[index] = time - ready - leg.service;
  }
  return std::max(time, spread_until);
}

// Keeps what has been taken if it is in time. Otherwise notes why not, and gives it back.
bool Placer::judge(Slots release, Slots end) {
  release_ = release;
  last_late_ = end >= kForever ? kForever : end + ladder_->rungs.back().lead - release - deadline_;
  if (last_late_ <= 0) return true;
  std::size_t worst = 0;
  for (std::size_t leg = 0; leg < route_->size(); ++leg) {
    if (waits_[leg] > waits_[worst]) worst = leg;
    if (runs_[leg].empty()) break;
  }
  give_back();
  if (last_late_ < miss_.late || miss_.shortage.needed == 0) {
    const Leg& leg = (*route_)[worst];
    const std::int64_t available = leg.is_link() ? link(worst).available(leg, ladder_->rungs[worst], ready_[worst])
                                                 : lanes(worst).available(leg, ladder_->rungs[worst], ready_[worst]);
    miss_ = {last_late_, worst, waits_[worst], {leg.resource, leg.work, available}};
  }
  return false;
}

void Placer::give_back() {
  for (std::size_t leg = 0; leg < route_->size(); ++leg) Timetable(row(leg), effort_).give_back(runs_[leg]);
}

Grant Placer::finish() {
  const Slots phase = release_ % period_;
  Grant grant{static_cast<std::int32_t>(phase * plant_.timing().slot_us), spec_->period_us, {}};
  grant.rate = spec_->rate;
  grant.hops.reserve(route_->size());
  for (std::size_t leg = 0; leg < route_->size(); ++leg) {
    Hop& hop = grant.hops.emplace_back(Hop{(*route_)[leg].resource, runs_[leg], (*route_)[leg].seating.seats});
    for (Run& run : hop.runs) run.first -= static_cast<std::int32_t>(release_ - phase);
  }
  return grant;
}

}  // namespace hollowmere::planner
