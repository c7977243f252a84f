#include "timetable/windows.h"

#include <absl/container/btree_map.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <tuple>

#include "base/error.h"
#include "model/frames.h"
#include "model/walk.h"

namespace hollowmere::timetable {
namespace {

constexpr std::int64_t kMaxWindows = 50'000'000;

// One instance's use of a run, or of one slot of it.
struct Use {
  std::int64_t slot = 0;  // in the hyperperiod
  Run run;
  const Holding* holding = nullptr;
  std::uint32_t hop = 0;
  Message message = Message::none;
};

// Where two grants of a chain name the same slot for the same instance and message, that message passes once.
auto passage_of(const Use& use) {
  const Grant& grant = *use.holding->grant;
  return std::tie(use.slot, use.holding->spec->id, grant.period_us, grant.release_us, use.run.first, use.message);
}

// Consecutive slots that are held whole become one run, since a frame may lie across them.
std::vector<Run> joined_runs(const Hop& hop, std::int32_t capacity) {
  std::vector<Run> runs;
  for (const Run& run : hop.runs) {
    const bool follows = !runs.empty() && std::int64_t{runs.back().first} + runs.back().count == run.first;
    if (follows && is_link_resource(hop.resource) && run.amount == capacity && runs.back().amount == capacity) {
      runs.back().count += run.count;
    } else {
      runs.push_back(run);
    }
  }
  return runs;
}

class Builder {
 public:
  Builder(const Plant& plant, ResourceIndex resource, double tick_ns)
      : plant_(plant), slot_ns_(plant.timing().slot_us * 1e3), tick_ns_(tick_ns), table_{resource} {}

  // `room` counts down the windows that may still be made.
  void add(const Holding& holding, std::uint32_t hop, std::int64_t& room) {
    const std::int64_t slots = plant_.timing().slots();
    const std::int64_t period = holding.grant->period_us / plant_.timing().slot_us;
    const std::int32_t capacity = plant_.capacity(table_.resource);
    const std::vector<Seat>& seats = holding.grant->seats;
    const auto seat = std::ranges::find(seats, hop, &Seat::hop);
    const Message message = walk(*holding.spec, *holding.grant)[hop].message;
    for (const Run& run : joined_runs(holding.grant->hops[hop], capacity)) {
      const bool unbroken = !is_link_resource(table_.resource) || run.amount == capacity;
      table_.passes_share |= is_link_resource(table_.resource) && unbroken && run.count > 1 &&
                             plant_.links()[index_of_resource(table_.resource)].reservable < 1;
      room -= slots / period * (unbroken && !leaves_gaps(run) ? 1 : run.count);
      if (room < 0) throw TooLarge(fmt::format("the timetables have over {} windows", kMaxWindows));
      for (std::int64_t origin = 0; origin < slots; origin += period) {
        const Use use{(origin + run.first) % slots, run, &holding, hop, message};
        if (seat != seats.end()) {
          seated_[{use.slot, seat->program, seat->lengths}].push_back(use);
        } else if (unbroken && leaves_gaps(run)) {
          add_with_gaps(use);
        } else if (unbroken) {
          add_unbroken(use);
        }
        for (std::int32_t slot = run.first; !unbroken && slot - run.first < run.count; ++slot) {
          shares_.push_back({(origin + slot) % slots, {slot, 1, run.amount}, &holding, hop, message});
        }
      }
    }
  }

  Timetable finish() && {
    for (auto& [together, uses] : seated_) fill_batches(uses, std::get<2>(together));
    std::ranges::stable_sort(shares_, {}, passage_of);
    for (auto first = shares_.begin(); first != shares_.end();) {
      const auto last = std::ranges::upper_bound(first, shares_.end(), first->slot, {}, &Use::slot);
      if (!share_out({first, last}, tick_ns_) && tick_ns_ > 0) {
        table_.windows.resize(table_.windows.size() - (last - first));
        share_out({first, last}, 0);
        ++table_.too_full;
      }
      first = last;
    }
    std::ranges::stable_sort(table_.windows, {}, &Window::start_ns);
    return std::move(table_);
  }

 private:
  [[nodiscard]] double wire_ns(std::int64_t bytes, double tick_ns) const {
    const double byte_ns = 8e3 / plant_.links()[index_of_resource(table_.resource)].mbps;
    const auto frame_ns = [&](std::int64_t size) {
      const double exact = static_cast<double>(size) * byte_ns;
      return tick_ns > 0 ? std::ceil(exact / tick_ns) * tick_ns : exact;
    };
    const std::int64_t full_frames = bytes / kFullFrame;
    return static_cast<double>(full_frames) * frame_ns(kFullFrame) + frame_ns(bytes % kFullFrame);
  }

  // A link that is not all reservable keeps the rest of each slot for others, unless that is less than a frame.
  // TSNKit's simulator has no others.
  [[nodiscard]] bool leaves_gaps(const Run& run) const {
    return is_link_resource(table_.resource) && tick_ns_ == 0 && wire_ns(run.amount + kFullFrame, 0) < slot_ns_;
  }

  // A frame that would lie across two slots goes into the second.
  void add_with_gaps(const Use& use) {
    for (std::int32_t index = 0; index < use.run.count; ++index) {
      const double start = static_cast<double>((use.slot + index) % plant_.timing().slots()) * slot_ns_;
      const double length = wire_ns(use.run.amount + (index > 0 ? kFullFrame : 0), 0);
      table_.windows.push_back({start, start + length, use.holding, use.hop, use.run.amount});
    }
  }

  void add_unbroken(const Use& use) {
    const double start = static_cast<double>(use.slot) * slot_ns_;
    Window window{start, start + use.run.count * slot_ns_, use.holding, use.hop};
    if (is_link_resource(table_.resource)) {
      window.bytes = std::int64_t{use.run.count} * use.run.amount;
      if (tick_ns_ == 0) window.end_ns += wire_ns(use.run.amount, 0) - slot_ns_;
      // One frame alone starts with the window, and so on a tick.
      const bool several = window.bytes >= 2 * kFullFrame;
      if (tick_ns_ > 0 && several && start + wire_ns(window.bytes, tick_ns_) > window.end_ns) ++table_.too_full;
    }
    table_.windows.push_back(window);
  }

  void fill_batches(std::vector<Use>& uses, const std::vector<std::int32_t>& lengths) {
    std::ranges::stable_sort(uses, {}, passage_of);
    const double start = static_cast<double>(uses.front().slot) * slot_ns_;
    for (auto first = uses.begin(); first != uses.end(); ++batches_) {
      auto last = first;
      std::size_t frames = 0;
      for (; last != uses.end() && frames < lengths.size(); ++frames)
        last = std::ranges::upper_bound(last, uses.end(), passage_of(*last), {}, passage_of);
      for (; first != last; ++first)
        table_.windows.push_back(
            {start, start + lengths[frames - 1] * slot_ns_, first->holding, first->hop, 0, batches_ + 1});
    }
  }

  // Adds a window for each use of one slot, and says whether they end within it.
  bool share_out(std::span<const Use> uses, double tick_ns) {
    const double slot_start = static_cast<double>(uses.front().slot) * slot_ns_;
    double free = slot_start;
    for (auto group = uses.begin(); group != uses.end();) {
      const auto end =
          std::find_if_not(group, uses.end(), [&](const Use& use) { return passage_of(use) == passage_of(*group); });
      const double group_start = free;
      for (auto use = group; use != end; ++use) {
        // A grant that crosses the port twice sends twice.
        const bool again = use != group && std::prev(use)->holding == use->holding;
        const double start = again ? table_.windows.back().end_ns : group_start;
        table_.windows.push_back(
            {start, start + wire_ns(use->run.amount, tick_ns), use->holding, use->hop, use->run.amount});
        free = std::max(free, table_.windows.back().end_ns);
      }
      group = end;
    }
    return free <= slot_start + slot_ns_;
  }

  const Plant& plant_;
  double slot_ns_;
  double tick_ns_;
  Timetable table_;
  std::vector<Use> shares_;  // of slots that others may use too
  std::map<std::tuple<std::int64_t, ProgramKey, std::vector<std::int32_t>>, std::vector<Use>> seated_;  // together
  std::uint32_t batches_ = 0;
};

}  // namespace

std::vector<Timetable> lay_out(const Plant& plant, std::span<const Holding* const> holdings, double tick_ns) {
  absl::btree_map<ResourceIndex, std::vector<std::pair<const Holding*, std::uint32_t>>> hops_on;
  for (const Holding* holding : holdings) {
    const std::vector<Hop>& hops = holding->grant->hops;
    for (std::uint32_t hop = 0; hop < hops.size(); ++hop) hops_on[hops[hop].resource].emplace_back(holding, hop);
  }
  std::vector<Timetable> tables;
  std::int64_t room = kMaxWindows;
  for (const auto& [resource, hops] : hops_on) {
    Builder builder(plant, resource, tick_ns);
    for (const auto& [holding, hop] : hops) builder.add(*holding, hop, room);
    tables.push_back(std::move(builder).finish());
  }
  return tables;
}

}  // namespace hollowmere::timetable
