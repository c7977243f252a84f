#include "analysis/hop_timing.h"

#include <algorithm>

#include "model/frames.h"
#include "model/graph.h"
#include "model/passive.h"
#include "model/segment.h"

namespace hollowmere::analysis {
namespace {

// A span within which a frame must lie: a series of slots that are held whole, or any other single slot.
struct Window {
  std::int64_t first;
  std::int64_t end;
  std::int64_t amount;
  std::int64_t frames_before;  // how many full frames the earlier windows have room for

  [[nodiscard]] std::int64_t room_from(std::int64_t slot) const { return (end - slot) * amount; }
};
using Windows = absl::InlinedVector<Window, 32>;

Windows windows_of(const Hop& hop, std::int32_t capacity, std::int64_t frame) {
  Windows windows;
  for (const Run& run : hop.runs) {
    const std::int64_t end = std::int64_t{run.first} + run.count;
    if (run.amount < capacity) {
      for (std::int64_t slot = run.first; slot < end; ++slot) windows.push_back({slot, slot + 1, run.amount, 0});
    } else if (!windows.empty() && windows.back().amount == run.amount && windows.back().end == run.first) {
      windows.back().end = end;
    } else {
      windows.push_back({run.first, end, run.amount, 0});
    }
  }
  for (std::size_t i = 1; i < windows.size(); ++i) {
    const Window& before = windows[i - 1];
    windows[i].frames_before = before.frames_before + before.room_from(before.first) / frame;
  }
  return windows;
}

// A message that is ready later ends no sooner, so the window that takes its last frame only moves forward.
void add_link_chances(const Plant& plant, const Grant& grant, const Hop& hop, std::int64_t bytes, HopTiming& timing) {
  const std::int64_t release = grant.release_us / plant.timing().slot_us;
  const std::int64_t frame = frame_bytes(grant);
  const std::int64_t full_frames = (bytes - 1) / frame;
  const Windows windows = windows_of(hop, plant.capacity(hop.resource), frame);
  auto last = windows.begin();
  for (auto window = windows.begin(); window != windows.end(); ++window) {
    for (std::int64_t slot = window->first; slot < window->end; ++slot) {
      if (window->room_from(slot) >= bytes) {
        timing.chances.push_back({slot - release, slot + ceil_div(bytes, window->amount) - release});
        continue;
      }
      const std::int64_t sent_here = window->room_from(slot) / frame;
      const auto unsent_at = [&](const Window& later) {
        return bytes - frame * std::min(full_frames, sent_here + later.frames_before - window[1].frames_before);
      };
      last = std::max(last, window + 1);
      while (last != windows.end() && last->room_from(last->first) < unsent_at(*last)) ++last;
      if (last == windows.end()) return;
      timing.chances.push_back({slot - release, last->first + ceil_div(unsent_at(*last), last->amount) - release});
    }
  }
}

// For work that takes so many slots in a row of one run.
void add_unbroken_chances(const Plant& plant, const Grant& grant, const Hop& hop, std::int64_t length,
                          HopTiming& timing) {
  for (const Run& run : hop.runs) {
    const std::int64_t first = run.first - grant.release_us / plant.timing().slot_us;
    for (std::int64_t slot = first; slot + length <= first + run.count; ++slot) {
      timing.chances.push_back({slot, slot + length});
    }
  }
}

void add_segment(const Plant& plant, const Spec& spec, const Grant& grant, const WalkedHop& hop, HopTiming& timing) {
  const Segment segment = segment_at(grant.hops, hop.index);
  const Run& run = segment.run();
  add_unbroken_chances(plant, grant, *hop.hop, message_in(plant, spec, segment, hop.message).slots_to_send(run.amount),
                       timing);
  timing.jitter = &stall_of(plant, segment.sender(plant));
  timing.segment_end = {std::int64_t{run.first} + run.count - grant.release_us / plant.timing().slot_us,
                        travel_us(plant, segment) + plant.timing().clock_error_us};
}

}  // namespace

HopTiming timing_of(const Plant& plant, const Spec& spec, const Grant& grant, const WalkedHop& hop) {
  HopTiming timing;
  if (hop.is_job()) {
    const Node& node = plant.nodes()[index_of_resource(hop.resource)];
    timing.jitter = &plant.jitter(node.jitter);
    const Stage& stage = spec.stages[hop.stage()];
    const Micros us = hop.hop->seats > 0 ? batch_times_on(stage, node)[hop.hop->seats - 1] : wcet_on(stage, node);
    add_unbroken_chances(plant, grant, *hop.hop, ceil_div(us, plant.timing().slot_us), timing);
  } else if (hop.hop->pacing == Pacing::first) {
    add_segment(plant, spec, grant, hop, timing);
  } else if (hop.hop->pacing == Pacing::onward) {
    timing.is_onward = true;
  } else {
    const Link& link = plant.links()[index_of_resource(hop.resource)];
    timing.delay_us = Micros{link.delay_us} + plant.timing().clock_error_us;
    timing.jitter = &plant.jitter(link.jitter);
    add_link_chances(plant, grant, *hop.hop, wire_bytes(spec, hop.message, grant), timing);
  }
  return timing;
}

}  // namespace hollowmere::analysis
