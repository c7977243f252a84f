#include "planner/leveller.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>
#include <numeric>
#include <utility>

#include "analysis/bounds.h"
#include "model/frames.h"

namespace hollowmere::planner {
namespace {

// journal/mixed-periods.md has the sweeps.
// By headroom: the share of a link's idle room that stays free in each slot.
constexpr std::array<float, Leveller::kMostHeadroom + 1> kKeptShares{
    0, 0.02F, 0.06F, 0.12F, 0.18F, 0.24F, 0.3F, 0.37F, 0.44F, 0.51F, 0.58F, 0.65F, 0.72F, 0.79F, 0.86F};
// A message asks for the time that it would need with this share of the idle room, which allows the most headroom.
constexpr float kThinnestShare = 0.125F;
// A source's cable that carries nothing else will mostly stay so. It gets some headroom only once the other links have
// plenty.
constexpr Leveller::Headroom kPlenty = 11;
constexpr Leveller::Headroom kOnOwnCable = 9;
constexpr float kThinnestOnOwnCable = 0.5F;
// A period that has fewer slots than this in common with the others cannot be helped by leaving slots out.
constexpr Slots kShortestComb = 4;

// In an average slot.
float idle_bytes(const Leg& leg, Slots period) {
  return std::min(leg.most * static_cast<float>(leg.work) / static_cast<float>(period),
                  static_cast<float>(leg.capacity));
}

// The bytes of the full frames that so many slots have room for. The compiler turns this into vector instructions.
constexpr Slots kBlock = 16;
std::int64_t room_in_block(const std::int32_t* free, std::int32_t kept, std::int32_t most) {
  std::uint32_t frames = 0;
  for (Slots slot = 0; slot < kBlock; ++slot) {
    const std::int32_t room = std::min(std::max(free[slot] - kept, 0), most);
    frames += static_cast<std::uint32_t>(room) / static_cast<std::uint32_t>(kFullFrame);
  }
  return frames * kFullFrame;
}

void append(Timetable::Runs& runs, Slots first, Slots count, std::int64_t amount) {
  if (!runs.empty() && runs.back().amount == amount && runs.back().first + runs.back().count == first) {
    runs.back().count += static_cast<std::int32_t>(count);
  } else {
    runs.push_back(
        {static_cast<std::int32_t>(first), static_cast<std::int32_t>(count), static_cast<std::int32_t>(amount)});
  }
}

}  // namespace

void Leveller::open(Slots period) {
  period_ = comb_ = period;
  has_shorter_period_ = bookings_.shortest_period() < period;
  if (!has_shorter_period_) return;
  const auto meet = [&](Slots other) {
    if (const Slots common = std::gcd(comb_, other); common >= kShortestComb) comb_ = common;
  };
  meet(plant_.timing().cycle_us / plant_.timing().slot_us);
  for (const auto& [other, grants] : bookings_.periods()) meet(other);
}

bool Leveller::is_shared(const Leg& leg) const {
  return plant_.nodes()[plant_.from(leg.resource)].kind != NodeKind::device ||
         (static_cast<float>(leg.capacity) - idle_bytes(leg, period_)) * static_cast<float>(period_) >= kFullFrame;
}

Slots Leveller::slots_wanted(const Leg& leg) const {
  if (!has_shorter_period_ || !leg.is_link() || leg.is_paced || leg.work <= kFullFrame) return 0;
  const float share = is_shared(leg) ? kThinnestShare : kThinnestOnOwnCable;
  const float bytes_a_slot = std::max(share * idle_bytes(leg, period_), 1.0F);
  const auto slots = static_cast<Slots>(std::ceil(static_cast<float>(leg.work) / bytes_a_slot));
  return std::max<Slots>(std::min(slots, period_) - leg.service, 0);
}

Leveller::Limit Leveller::limit_at(const Leg& leg, Headroom headroom) const {
  if (!is_shared(leg)) headroom = headroom < kPlenty ? 0 : kOnOwnCable;
  if (headroom == 0) return {.most = leg.capacity};
  const float idle = idle_bytes(leg, period_);
  const float share = kKeptShares.at(headroom);
  // Less than a frame is of no use to others. So where that is all, some of the slots keep one and the others none.
  const auto frame = static_cast<float>(std::min<std::int64_t>(leg.capacity, kFullFrame));
  const float kept = std::max(std::min(share * idle, idle - frame), frame);
  const float exempt = std::max(1 - share * idle / frame, 0.0F) * static_cast<float>(comb_);
  const auto most = static_cast<std::int64_t>((1 - share) * static_cast<float>(leg.capacity));
  return {.most = leg.shares_slots() ? static_cast<std::int32_t>(std::max(most, kFullFrame)) : leg.capacity,
          .kept = static_cast<std::int32_t>(kept),
          .exempt = static_cast<Slots>(exempt)};
}

// A quick way through most of a long message, where all slots have the same limit and none is held whole. Lowers
// `unsent` by what is sent up to the slot that it returns.
Slots Leveller::skip_blocks(const Crossing& crossing, const Limit& limit, Slots slot, Slots end,
                            std::int64_t& unsent) const {
  if (limit.exempt > 0 || limit.most >= crossing.leg->capacity || period_ < kBlock) return slot;
  for (Slots at = slot % period_; slot + kBlock <= end; slot += kBlock) {
    const std::int32_t* free = &crossing.free[at];
    std::array<std::int32_t, kBlock> wrapped;
    if (const Slots before_end = period_ - at; before_end < kBlock) {
      std::copy_n(crossing.free.begin(), kBlock - before_end, std::copy_n(free, before_end, wrapped.begin()));
      free = wrapped.data();
    }
    const std::int64_t room = room_in_block(free, limit.kept, limit.most);
    if (room + kFullFrame > unsent) break;
    unsent -= room;
    at += at + kBlock < period_ ? kBlock : kBlock - period_;
  }
  return slot;
}

Slots Leveller::cross(const Crossing& crossing, Slots ready, Slots end, Timetable::Runs* runs) const {
  const std::int32_t capacity = crossing.leg->capacity;
  const Limit limit = limit_at(*crossing.leg, crossing.headroom);
  end = std::min(end, ready + period_);
  std::int64_t unsent = crossing.leg->work;
  // A frame may go on into the next slot only if the message holds both of them whole.
  std::int32_t begun = 0;  // bytes of such a frame
  Slots unlisted = 0;      // whole slots in which no frame has ended yet
  Slots slot = runs == nullptr ? skip_blocks(crossing, limit, ready, end, unsent) : ready;
  for (Slots at = slot % period_, tooth = slot % comb_; unsent > 0 && slot < end; ++slot) {
    const std::int32_t room = std::clamp(crossing.free[at] - (tooth < limit.exempt ? 0 : limit.kept), 0, limit.most);
    at = at + 1 == period_ ? 0 : at + 1;
    tooth = tooth + 1 == comb_ ? 0 : tooth + 1;
    if (room < capacity) unlisted = begun = 0;
    const std::int64_t sent = burst_in(std::int64_t{begun} + room, unsent);
    unsent -= sent;
    const bool is_whole = room == capacity && (unsent > 0 || begun > 0);
    begun = is_whole ? static_cast<std::int32_t>(room - sent + begun) : 0;
    ++unlisted;
    if (sent > 0 && runs != nullptr) append(*runs, slot + 1 - unlisted, unlisted, is_whole ? capacity : sent);
    if (sent > 0 || !is_whole) unlisted = 0;
  }
  effort_.spend(10 + 2 * (slot - ready));
  return unsent > 0 ? kForever : slot;
}

bool Leveller::arrives(std::span<const Crossing> crossings, Slots start, Slots end) const {
  return std::ranges::all_of(crossings, [&](const Crossing& crossing) {
    start = cross(crossing, start + crossing.lead, end, nullptr);
    return start <= end;
  });
}

Leveller::Headroom Leveller::common_headroom(std::span<Crossing> crossings, Slots start, Slots end,
                                             Headroom known) const {
  const auto allows = [&](Headroom headroom) {
    for (Crossing& crossing : crossings) crossing.headroom = headroom;
    return arrives(crossings, start, end);
  };
  // Most times are no better than the best so far, and one try shows that.
  if (known > kNoWay && (known == kMostHeadroom || !allows(known + 1))) return known;
  if (known > kNoWay) ++known;
  for (Headroom too_much = kMostHeadroom + 1; too_much - known > 1;) {
    const Headroom middle = (known + too_much) / 2;
    (allows(middle) ? known : too_much) = middle;
  }
  return known;
}

// One crowded link need not set the level of all. The others go on, the dearest first, while there is time.
void Leveller::raise_each(std::span<Crossing> crossings, Slots start, Slots end) const {
  absl::InlinedVector<Crossing*, 16> open;
  for (Crossing& crossing : crossings) {
    if (is_shared(*crossing.leg)) open.push_back(&crossing);
  }
  std::ranges::stable_sort(open, std::greater(), [](const Crossing* crossing) { return crossing->leg->cost; });
  for (bool has_raised = true; std::exchange(has_raised, false);) {
    for (Crossing*& crossing : open) {
      if (crossing == nullptr || crossing->headroom == kMostHeadroom || effort_.spent()) continue;
      ++crossing->headroom;
      if (arrives(crossings, start, end)) {
        has_raised = true;
      } else {
        --std::exchange(crossing, nullptr)->headroom;
      }
    }
  }
}

// A grant with too many runs could not be exported and applied again, so such a message stays as it was.
void Leveller::replace_runs(std::span<const Crossing> crossings, Slots start, Slots end) const {
  absl::InlinedVector<Timetable::Runs, 16> levelled;
  for (const Crossing& crossing : crossings) {
    start = cross(crossing, start + crossing.lead, end, &levelled.emplace_back());
    if (levelled.back().size() > analysis::kMostRuns) return;
  }
  for (std::size_t index = 0; index < crossings.size(); ++index) *crossings[index].runs = std::move(levelled[index]);
}

void Leveller::level(std::span<Crossing> crossings, Slots start, Slots end) {
  for (const Crossing& crossing : crossings) Timetable(crossing.free, effort_).add(*crossing.runs, 1);
  const Headroom common = common_headroom(crossings, start, end, kNoWay);
  for (Crossing& crossing : crossings) crossing.headroom = common;
  if (common > kNoWay) {
    raise_each(crossings, start, end);
    replace_runs(crossings, start, end);
  }
  for (const Crossing& crossing : crossings) Timetable(crossing.free, effort_).add(*crossing.runs, -1);
}

}  // namespace hollowmere::planner
