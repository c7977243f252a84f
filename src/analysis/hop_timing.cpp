#include "analysis/hop_timing.h"

#include <algorithm>

#include "model/frames.h"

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

}  // namespace

HopReader::HopReader(const Plant& plant, const Spec& spec, const Grant& grant)
    : plant_(plant),
      spec_(spec),
      grant_(grant),
      release_(grant.release_us / plant.timing().slot_us),
      payload_(spec.bytes) {}

const HopTiming& HopReader::read(const Hop& hop) {
  timing_.chances.resize(0);
  if (is_link_resource(hop.resource)) {
    read_link(hop);
  } else {
    read_node(hop);
  }
  return timing_;
}

// A message that is ready later ends no sooner, so the window that takes its last frame only moves forward.
void HopReader::read_link(const Hop& hop) {
  const Link& link = plant_.links()[index_of_resource(hop.resource)];
  timing_.delay_us = Micros{link.delay_us} + plant_.timing().clock_error_us;
  timing_.jitter = &plant_.jitter(link.jitter);

  const std::int64_t bytes = wire_bytes(payload_, grant_);
  const std::int64_t frame = frame_bytes(grant_);
  const std::int64_t full_frames = (bytes - 1) / frame;
  const Windows windows = windows_of(hop, plant_.capacity(hop.resource), frame);
  auto last = windows.begin();
  for (auto window = windows.begin(); window != windows.end(); ++window) {
    for (std::int64_t slot = window->first; slot < window->end; ++slot) {
      if (window->room_from(slot) >= bytes) {
        timing_.chances.push_back({slot - release_, slot + ceil_div(bytes, window->amount) - release_});
        continue;
      }
      const std::int64_t sent_here = window->room_from(slot) / frame;
      const auto unsent_at = [&](const Window& later) {
        return bytes - frame * std::min(full_frames, sent_here + later.frames_before - window[1].frames_before);
      };
      last = std::max(last, window + 1);
      while (last != windows.end() && last->room_from(last->first) < unsent_at(*last)) ++last;
      if (last == windows.end()) return;
      timing_.chances.push_back({slot - release_, last->first + ceil_div(unsent_at(*last), last->amount) - release_});
    }
  }
}

void HopReader::read_node(const Hop& hop) {
  const Stage& stage = spec_.stages[stage_++];
  payload_ = stage.out_bytes;
  timing_.delay_us = 0;
  const Node& node = plant_.nodes()[index_of_resource(hop.resource)];
  timing_.jitter = &plant_.jitter(node.jitter);

  const std::int64_t length = ceil_div(wcet_on(stage, node), plant_.timing().slot_us);
  for (const Run& run : hop.runs) {
    const std::int64_t first = run.first - release_;
    for (std::int64_t slot = first; slot + length <= first + run.count; ++slot) {
      timing_.chances.push_back({slot, slot + length});
    }
  }
}

}  // namespace hollowmere::analysis
