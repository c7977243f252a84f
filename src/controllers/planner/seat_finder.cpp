#include "planner/seat_finder.h"

#include <algorithm>
#include <numeric>

#include "model/loans.h"

namespace hollowmere::planner {
namespace {

// journal/batches.md has the sweeps.
// The first frame of a batch pays this share of a job by itself, and for the rest its part of the filled batch.
constexpr float kOpeningShare = 0.3F;
// A small batch wastes its lane for as long as it has frames, so that has this price even while the plant is idle.
constexpr float kWastePrice = 3.0F;
// But only as far as lanes will run out before links do, which a long batch burdens with richer ladders.
constexpr float kLinkWeight = 4.0F;
// A new batch pays this share of that price for its fixed time, and less the more frames beyond so many are likely to
// come. So a rare program's frames go a long way to sit together.
constexpr float kUnfilledShare = 0.6F;
constexpr float kFewFrames = 64.0F;
// A program's frames are expected to grow with the plant's load, and to be replaced by this share.
constexpr float kTurnover = 0.25F;
// Cameras come in groups, so a program's first frame stands for several.
constexpr float kUnseenJobs = 8;
// The discount for the last seat. Filling the fullest batch first lets the emptiest ones close.
constexpr float kFullestFirst = 0.1F;
// Where only some instances find a seat, the others start batches that have no room to fill up. They pay so many times
// the price of that.
constexpr float kUnplanned = 3;
// Sizes past this are tried in steps of an eighth.
constexpr std::int32_t kEverySize = 16;

}  // namespace

void SeatOffer::apply_to(Leg& leg) const {
  leg.seating = seating;
  leg.work = leg.service = length;
  leg.most = 1;
  leg.crowded = true;
}

void SeatFinder::open_layer(const Spec& spec, std::size_t layer) {
  spec_ = &spec;
  layer_ = layer;
  program_ = program_key(spec, layer);
  period_ = spec.period_us / topology_.plant().timing().slot_us;
  kind_.reset();
  least_costs_.clear();
  const float lanes_first =
      bookings_.job_pressure() / (bookings_.job_pressure() + kLinkWeight * bookings_.link_pressure());
  waste_price_ = kWastePrice * lanes_first * lanes_first;
  // Plans that race are booked on top of each other, so the share can pass the whole while a lane is still free.
  const float used = std::clamp(bookings_.share_of_lanes(), 1e-4F, 1.0F);
  const auto jobs = static_cast<float>(bookings_.open_batches().jobs(program_)) + kUnseenJobs;
  likely_frames_ = 1 + jobs * ((1 - used) / used + kTurnover);
}

void SeatFinder::open_district(std::uint32_t district, TransitId after, const PathCost& arrived, float distance) {
  district_ = district;
  alone_ = costs_.job_in(district);
  after_ = after;
  arrived_ = arrived;
  distance_ = distance;
  openings_.clear();
  if (alone_.slots == 0) return;
  if (const NodeIndex kind = topology_.sample_of(district); std::exchange(kind_, kind) != kind) {
    const Plant& plant = topology_.plant();
    lengths_ = batch_slots_on(spec_->stages[layer_], plant.nodes()[kind], plant.timing().slot_us);
  }
  least_slots_ = kUnusable;
  for (std::size_t seats = 1; seats <= lengths_.size(); ++seats)
    least_slots_ = std::min(least_slots_, slots_for_a_frame(static_cast<std::int32_t>(seats)));
  list_openings();
}

float SeatFinder::slots_for_a_frame(std::int32_t seats) const {
  return static_cast<float>(lengths_[seats - 1]) / std::min(static_cast<float>(seats), likely_frames_);
}

float SeatFinder::cost_of_waste(float slots) const {
  return waste_price_ * (slots - least_slots_) / bookings_.typical_job(alone_.slots);
}

void SeatFinder::list_openings() {
  const auto most = static_cast<std::int32_t>(lengths_.size());
  const float unfilled = kUnfilledShare * std::min(1.0F, kFewFrames / likely_frames_);
  // Most districts are reached by several switches.
  auto& least_costs = least_costs_[district_];
  std::size_t size = 0;
  for (std::int32_t seats = most; seats > 0; seats -= seats > kEverySize ? seats / 8 : 1) {
    const std::int32_t length = lengths_[seats - 1];
    const Job job{length, alone_.price * (1 - kOpeningShare) / std::min(static_cast<float>(seats), likely_frames_)};
    effort_.spend(60);
    if (size == least_costs.size()) least_costs.push_back(costs_.least_node_cost(district_, job));
    const float least_cost = least_costs[size++];
    if (least_cost == kUnusable) continue;
    const std::int32_t time = seats > 1 ? time_in_batch(length, std::nullopt) : length;
    const float fee = kOpeningShare * alone_.cost() + cost_of_waste(slots_for_a_frame(seats)) +
                      cost_of_waste(static_cast<float>(alone_.slots)) * unfilled;
    const float score = score_of(time) + fee;
    const Seating seating{.seats = static_cast<std::uint8_t>(seats > 1 ? seats : 0)};
    if (score != kUnusable) openings_.push_back({{seating, length, time, fee, score}, job, score + least_cost});
  }
  std::ranges::sort(openings_, {},
                    [](const Opening& one) { return std::pair(one.least_score, one.offer.seating.seats); });
}

float SeatFinder::score_of(std::int32_t time) {
  PathCost path = arrived_;
  return costs_.add_job(path, {time}, after_, 0) ? costs_.score_after_job(path, distance_) : kUnusable;
}

// A free phase is chosen so that the first stage does not wait. What a later one will wait is not known yet.
std::int32_t SeatFinder::time_in_batch(std::int32_t length, std::optional<std::int32_t> start) const {
  const std::int32_t time = length + costs_.haste();
  if (!start) return time;
  if (!spec_->release_us) return time + (layer_ == 0 ? 0 : period_ / 2);
  const auto ready =
      *spec_->release_us / topology_.plant().timing().slot_us + static_cast<std::int64_t>(costs_.least_time(arrived_));
  return time + static_cast<std::int32_t>((*start + period_ - ready % period_) % period_);
}

float SeatFinder::least_score() {
  if (alone_.slots == 0) return kUnusable;
  float least = openings_.empty() ? kUnusable : openings_.front().least_score;
  // Batches of fallbacks alone are not listed.
  const bool borrows = bookings_.borrowing() != nullptr;
  for (const NodeIndex node :
       borrows ? topology_.members_of(district_) : bookings_.open_batches().nodes(program_, district_))
    least = std::min(least, best_seat_on(node, least).score);
  return least;
}

SeatOffer SeatFinder::offer_on(NodeIndex node, float to_beat, std::span<const std::int32_t> own) {
  if (alone_.slots == 0) return {};
  SeatOffer best = best_seat_on(node, to_beat);
  const std::uint32_t number = topology_.number_of(node_resource(node));
  for (const Opening& opening : openings_) {
    to_beat = std::min(to_beat, best.score);
    if (opening.least_score >= to_beat) break;
    effort_.spend(10);
    const float cost = costs_.node_cost(node, number, opening.job, own);
    if (opening.offer.score + cost >= to_beat) continue;
    best = opening.offer;
    best.cost += cost;
    best.score += cost;
  }
  return best;
}

// Those that the chain could join, by their first slot and size, until they repeat for it.
SeatFinder::Starts SeatFinder::starts_among(const Batches& batches) const {
  Starts starts;
  for (const Batch& batch : batches.of(program_)) {
    if (batch.frames % batch.seats() == 0 && bookings_.borrowing() == nullptr) continue;
    if (batch.lengths.size() > lengths_.size() ||
        !std::equal(batch.lengths.begin(), batch.lengths.end(), lengths_.begin()))
      continue;
    const std::int64_t end = std::min<std::int64_t>(batches.slots(), std::lcm(batch.period, pattern()));
    for (std::int32_t first = batch.first; first < end; first += batch.period) starts.emplace_back(first, &batch);
  }
  const auto order = [](const auto& start) { return std::pair(start.first, start.second->seats()); };
  if (!std::ranges::is_sorted(starts, {}, order)) std::ranges::sort(starts, {}, order);
  return starts;
}

SeatOffer SeatFinder::best_seat_on(NodeIndex node, float to_beat) {
  SeatOffer best;
  const Batches* batches = bookings_.occupancy().batches(node);
  if (batches == nullptr || batches->of(program_).empty() || costs_.barred(node_part(node))) return best;
  if (bookings_.programs().find(node, mark_of_lent_batches(program_))) return best;
  read_limits(node);
  // A batch that repeats within the period is weighed once.
  absl::InlinedVector<std::pair<std::int32_t, std::int32_t>, 8> seen;
  for (const auto& [first, open] : starts_among(*batches)) {
    const Batch& batch = *open;
    const std::pair kind(start_of(first), batch.seats());
    if (std::ranges::count(seen, kind) > 0) continue;
    seen.push_back(kind);
    const auto is_this = [&](const BatchPlace& place) { return place.meets({node, program_, period_, kind.first}); };
    if (std::ranges::any_of(bookings_.closing(), is_this)) continue;
    const std::int32_t time = time_in_batch(batch.lengths.back(), kind.first);
    const float way = score_of(time);
    const std::optional<float> seat =
        way < std::min(to_beat, best.score) ? cost_of_seat(node, *batches, batch, kind.first) : std::nullopt;
    if (!seat) continue;
    const float cost = *seat + costs_.node_fee(node, alone_.cost());
    const float score = way + cost;
    if (score >= std::min(to_beat, best.score)) continue;
    best = {{static_cast<std::uint8_t>(batch.seats()), kind.first}, batch.lengths.back(), time, cost, score};
  }
  return best;
}

// In slots of the chain's period.
std::int32_t SeatFinder::start_of(std::int32_t first) const {
  const Rate& rate = spec_->rate;
  return static_cast<std::int32_t>((rate.has_leap_slots() ? rate.without_leaps(first) : first) % period_);
}

void SeatFinder::read_limits(NodeIndex node) {
  lent_ = calls_ = {};
  if (bookings_.borrowing() != nullptr) {
    lent_ = bookings_.lent(node_resource(node));
    effort_.spend(20 + period_);
  }
  if (!spec_->attached) return;
  processes_ = bookings_.attached().processes(node, ProgramRole::stage, program_);
  if (processes_ >= topology_.plant().capacity(node_resource(node))) return;
  calls_ = bookings_.calls(node, program_, *spec_);
  effort_.spend(20 + std::ssize(calls_) / 8);
}

// Where periods differ, some instances may find the batch open and others have to start one. Nothing if one of them
// finds no lane, or all would start one.
std::optional<float> SeatFinder::cost_of_seat(NodeIndex node, const Batches& batches, const Batch& batch,
                                              std::int32_t start) {
  const Borrowing* borrowing = bookings_.borrowing();
  if (borrowing != nullptr && borrowing->has_seat(node, batch.seats(), start, period_)) return 0;
  const std::int64_t row = std::max(std::ssize(bookings_.occupancy().row(node_resource(node))), std::ssize(calls_));
  const std::int64_t seats = batch.seats();
  std::int64_t instances = 0, joined = 0, added = 0, seated = 0;
  bool fits = true;
  for (std::int64_t repeat = 0, end = std::lcm(row, pattern()); repeat < end && fits; repeat += pattern()) {
    for_each_start(spec_->rate, start, [&](std::int32_t first) {
      if (!fits) return;
      const Batch* met = batches.find(program_, repeat + first, batch.lengths);
      const std::int32_t frames = met == nullptr ? 0 : borrowing != nullptr ? borrowing->frames_in(*met) : met->frames;
      ++instances;
      effort_.spend(40);
      joined += frames % seats != 0 ? 1 : 0;
      seated += frames % seats;
      for (const Run& run : lanes_added(batch.lengths, frames, frames + 1)) {
        fits = fits && has_lanes(node, repeat + first, start, run);
        added += run.count;
      }
      if (met == nullptr || borrowing != nullptr) return;
      // A grant's frame pushes those of the fallbacks further back.
      for (const auto& [part, drawn] : met->drawn) {
        for (const Run& run : lanes_added(batch.lengths, frames + drawn, frames + drawn + 1))
          fits = fits && has_lanes(node, repeat + first, start, run);
      }
    });
  }
  if (!fits || joined == 0) return std::nullopt;
  const auto each = [&](std::int64_t sum) { return static_cast<float>(sum) / static_cast<float>(instances); };
  const float part = static_cast<float>(batch.lengths.back()) / static_cast<float>(seats);
  const float unfilled =
      joined < instances ? cost_of_waste(static_cast<float>(alone_.slots)) * each(instances - joined) : 0;
  return alone_.price * (each(added) - kFullestFirst * part * each(seated) / static_cast<float>(seats)) +
         kUnplanned * unfilled;
}

// The run counts from the batch's start, which is `first` in plant time and `in_period` in the chain's period.
bool SeatFinder::has_lanes(NodeIndex node, std::int64_t first, std::int32_t in_period, const Run& run) const {
  const Borrowing* borrowing = bookings_.borrowing();
  const bool adds_compute = borrowing == nullptr || borrowing->adds_compute();
  const std::span<const std::int32_t> row = bookings_.occupancy().row(node_resource(node));
  const std::int32_t lanes = topology_.plant().capacity(node_resource(node));
  effort_.spend(run.count);
  std::size_t at = (first + run.first) % row.size();
  for (std::int32_t slot = run.first; slot < run.first + run.count; ++slot, at = at + 1 == row.size() ? 0 : at + 1) {
    const std::int32_t wanted = run.count <= period_ ? run.amount : run.amount * (1 + (slot - run.first) / period_);
    const std::int32_t free = adds_compute ? lanes - row[at] : 0;
    if (free + (lent_.empty() ? 0 : lent_[(in_period + slot) % period_]) < wanted) return false;
    if (!calls_.empty() && calls_[(first + slot) % calls_.size()] + wanted > processes_) return false;
  }
  return true;
}

}  // namespace hollowmere::planner
