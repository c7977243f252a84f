// What the bookings leave free, for the period in focus.

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
#include <utility>

#include "model/pattern.h"
#include "planner/bookings.h"

namespace hollowmere::planner {
namespace {

// The compiler turns each block of slots into vector instructions, and the loader picks the widest form that the
// processor has. The thread sanitizer is not yet running when the loader does that.
#if defined(__x86_64__) && !defined(__SANITIZE_THREAD__)
[[gnu::target_clones("avx2", "default")]]
#endif
void fold(const std::int32_t* __restrict row, std::int64_t slots, std::int32_t capacity, std::int32_t* __restrict free,
          std::int64_t period) {
  constexpr std::int64_t kBlock = 8;
  // As unsigned, a sum that overbooking has overflowed still reads as full.
  const auto lower = [limit = static_cast<std::uint32_t>(capacity)](std::int32_t least, std::int32_t used) {
    return std::min(least, static_cast<std::int32_t>(limit - std::min(limit, static_cast<std::uint32_t>(used))));
  };
  std::int64_t slot = 0;
  for (; slot + kBlock <= period; slot += kBlock) {
    std::array<std::int32_t, kBlock> least;
    least.fill(capacity);
    for (std::int64_t start = slot; start < slots; start += period) {
      for (std::int64_t i = 0; i < kBlock; ++i) least[i] = lower(least[i], row[start + i]);
    }
    std::ranges::copy(least, free + slot);
  }
  for (; slot < period; ++slot) {
    free[slot] = capacity;
    for (std::int64_t at = slot; at < slots; at += period) free[slot] = lower(free[slot], row[at]);
  }
}

}  // namespace

Bookings::Surveys& Bookings::surveys_for(std::int32_t period, const Rate& rate) {
  return surveys_by_period_[rate ? std::pair(rate.slots, rate.instances) : std::pair(period, 1)];
}

void Bookings::forget_answers() {
  const auto clear = [](auto&... maps) { ((maps.empty() ? void() : maps.clear()), ...); };
  clear(answers_.lent, answers_.vacancies, answers_.calls, answers_.longest_calls);
}

void Bookings::set_attached(AttachedProgramsPtr programs) {
  attached_ = std::move(programs);
  forget_answers();
}

void Bookings::lend(const Borrowing* borrowing) {
  borrowing_ = borrowing;
  forget_answers();
}

std::span<const std::int32_t> Bookings::lent(ResourceIndex resource) const {
  const auto [entry, is_new] = answers_.lent.try_emplace(resource, period_, 0);
  if (is_new) borrowing_->add_to(resource, rate_, entry->second);
  return entry->second;
}

std::span<const std::int32_t> Bookings::calls(NodeIndex node, ProgramKey program, const Spec& spec) const {
  const ChainKey chain = borrowing_ != nullptr ? chain_key(spec.id) : kNoChain;
  const auto [entry, is_new] = answers_.calls.try_emplace({node, program, chain});
  if (is_new) entry->second = occupancy_.calls(node, program, chain);
  return entry->second;
}

void Bookings::focus(const Spec& spec, bool spares_batches) {
  const std::int32_t period = spec.period_us / topology_.plant().timing().slot_us;
  if (period != period_ || spec.rate != rate_ || spares_batches != spares_batches_) forget_answers();
  if (period != period_ || spec.rate != rate_) {
    period_ = period;
    rate_ = spec.rate;
    surveys_ = &surveys_for(period, rate_);
    scratch_.resize(period);
  }
  spares_batches_ = spares_batches;
  lanes_ = spares_batches ? &surveys_->lanes_beside_batches : &surveys_->lanes;
  lanes_->nodes.resize(edges_.size());
  lanes_->districts.resize(districts_.size());
  surveys_->job_lengths.refresh();
}

void Bookings::prefetch(ResourceIndex resource) const {
  constexpr std::size_t kMostSlots = 128;
  const std::span<const std::int32_t> row = occupancy_.row(resource);
  hollowmere::prefetch(row.data(), std::min(row.size(), kMostSlots));
}

void Bookings::fold_free(std::span<const std::int32_t> row, std::int32_t capacity, std::span<std::int32_t> free) const {
  if (row.empty()) {
    std::ranges::fill(free, capacity);
  } else if (rate_.has_leap_slots()) {
    pattern_.resize(std::gcd(std::ssize(row), rate_.slots));
    fold(row.data(), std::ssize(row), capacity, pattern_.data(), std::ssize(pattern_));
    fold_instances(rate_, pattern_, free);
  } else {
    // Over the hyperperiod, a slot of the period meets every slot of the row that is the same modulo this.
    const std::int64_t common = std::gcd(std::ssize(row), period_);
    fold(row.data(), std::ssize(row), capacity, free.data(), common);
    for (std::int64_t start = common; start < period_; start += common) std::copy_n(free.data(), common, &free[start]);
  }
}

void Bookings::read_free(ResourceIndex resource, std::span<std::int32_t> free, Effort& effort) const {
  if (borrowing_ != nullptr && !borrowing_->adds_compute() && !is_link_resource(resource)) {
    std::ranges::fill(free, 0);
  } else {
    std::span<const std::int32_t> row = occupancy_.row(resource);
    if (const Batches* batches = spares_batches_ && !is_link_resource(resource)
                                     ? occupancy_.batches(index_of_resource(resource))
                                     : nullptr) {
      filled_.assign(row.begin(), row.end());
      add_room_to_fill(*batches, filled_);
      row = filled_;
    }
    fold_free(row, topology_.plant().capacity(resource), free);
  }
  if (borrowing_ != nullptr) {
    // While plans race a slot can be overbooked, and what it lends is then more than it has.
    const std::int32_t capacity = topology_.plant().capacity(resource);
    std::ranges::transform(free, lent(resource), free.begin(),
                           [&](std::int32_t own, std::int32_t more) { return std::min(own + more, capacity); });
  }
  effort.spend(20 + slots_ / 8);
}

void Bookings::limit_to_processes(const Spec& spec, std::size_t stage, NodeIndex node, std::span<std::int32_t> free,
                                  Effort& effort) const {
  const ProgramKey program = program_key(spec, stage);
  const std::int32_t processes = attached_->processes(node, ProgramRole::stage, program);
  if (processes >= topology_.plant().capacity(node_resource(node))) return;
  std::vector<std::int32_t> idle(free.size());
  fold_free(calls(node, program, spec), processes, idle);
  for (std::size_t slot = 0; slot < free.size(); ++slot) free[slot] = std::min(free[slot], std::max(idle[slot], 0));
  effort.spend(20 + slots_ / 8);
}

std::int32_t Bookings::longest_call(const Spec& spec, std::size_t stage, NodeIndex node, Effort& effort) const {
  const auto [entry, is_new] = answers_.longest_calls.try_emplace({node, program_key(spec, stage), chain_key(spec.id)});
  auto& [longest, work] = entry->second;
  if (is_new) {
    Effort counted;
    std::vector<std::int32_t> free(period_);
    read_free(node_resource(node), free, counted);
    limit_to_processes(spec, stage, node, free, counted);
    Gaps gaps;
    find_gaps(free, gaps);
    longest = gaps.empty() ? 0 : std::ranges::max(gaps, {}, &Gap::length).length;
    work = -counted.left();
  }
  effort.spend(work);
  return longest;
}

const Bookings::Vacancy& Bookings::borrowed_vacancy(NodeIndex edge) {
  const auto [entry, is_new] = answers_.vacancies.try_emplace(edge);
  Vacancy& vacancy = entry->second;
  if (!is_new) return vacancy;
  const bool borrows = borrowing_->has_any(node_resource(edge));
  if (borrows) {
    survey(edge, vacancy);
  } else if (borrowing_->adds_compute()) {
    const std::uint32_t number = topology_.number_of(node_resource(edge));
    if (lanes_->nodes[number].version != versions_[number]) survey(edge, lanes_->nodes[number]);
    vacancy = lanes_->nodes[number];
  }
  vacancy.is_last_choice = !borrows;
  if (borrows) vacancy.home_period = period_;
  return vacancy;
}

std::int32_t Bookings::home_period(NodeIndex edge) const {
  const auto& loads = edges_[topology_.number_of(node_resource(edge))].loads;
  const auto weight = [](const auto& entry) { return std::pair(entry.second, entry.first); };
  return loads.empty() ? 0 : std::ranges::max(loads, {}, weight).first;
}

void Bookings::survey(NodeIndex edge, Vacancy& vacancy) {
  const std::uint32_t number = topology_.number_of(node_resource(edge));
  if (meters_[node_resource(edge)].load == 0) {
    const std::int32_t lanes = topology_.plant().capacity(node_resource(edge));
    vacancy.gaps.assign(1, {Gap::kAnywhere, std::min(lanes, (1 << 30) / period_) * period_});
  } else {
    Effort uncounted;
    read_free(node_resource(edge), scratch_, uncounted);
    find_gaps(scratch_, vacancy.gaps);
  }
  vacancy.version = versions_[number];
  vacancy.is_last_choice = reserved(node_resource(edge)) > 0;
  vacancy.home_period = home_period(edge);
  vacancy.longest = vacancy.total = 0;
  for (const Gap& gap : vacancy.gaps) {
    vacancy.longest = std::max(vacancy.longest, gap.length);
    vacancy.total += gap.length;
  }
}

void Bookings::survey_district(std::uint32_t district) {
  DistrictSurvey& survey = lanes_->districts[district];
  survey.version = districts_[district].version;
  std::vector<std::int32_t>& lengths = survey.lengths;
  lengths.clear();
  for (const NodeIndex edge : topology_.members_of(district)) {
    const std::uint32_t number = topology_.number_of(node_resource(edge));
    if (lanes_->nodes[number].version != versions_[number]) prefetch(node_resource(edge));
  }
  // Most gaps are short, and many are equally long, so those are sorted as a set of bits.
  std::uint64_t is_short_length = 0;
  for (const NodeIndex edge : topology_.members_of(district)) {
    for (const Gap& gap : vacancy(edge).gaps) {
      if (gap.length < 64) is_short_length |= std::uint64_t{1} << gap.length;
      if (gap.length >= 64 && std::ranges::find(lengths, gap.length) == lengths.end()) lengths.push_back(gap.length);
    }
  }
  std::ranges::sort(lengths, std::greater());
  for (; is_short_length != 0; is_short_length -= std::bit_floor(is_short_length))
    lengths.push_back(static_cast<std::int32_t>(std::bit_width(is_short_length)) - 1);
}

bool Bookings::has_frames(ResourceIndex resource, std::uint32_t number, std::int64_t bytes) {
  if (borrowing_ != nullptr) return true;
  LinkSurvey& survey = surveys_->links[number];
  if (std::exchange(survey.version, link_versions_[number]) != link_versions_[number]) {
    Effort uncounted;
    read_free(resource, scratch_, uncounted);
    survey.room = LinkTable(scratch_, topology_.plant().capacity(resource), uncounted).frame_room();
  }
  return survey.room.bytes() >= bytes;
}

}  // namespace hollowmere::planner
