#include "planner/haste.h"

#include <algorithm>

#include "model/passive.h"
#include "planner/segment_fitter.h"

namespace hollowmere::planner {
namespace {

// Of a port's rate and memory: what its devices may take together by haste.
constexpr double kShareOfAPort = 0.75;
// A camera may feed further chains. So only its first is quickened, to this part of its cable.
constexpr std::int64_t kPartsOfItsCable = 2;
// A camera that needs over half of its share shows that the ports will be full.
constexpr std::int64_t kLeastGain = 2;
// A picture that takes this part of its first job's time is quick enough.
constexpr Micros kPartsOfAJob = 4;
// A message of one frame gets up to so many times its rate, within this part of each link. Its pacer still rests this
// long, so that no queue holds two of its frames.
constexpr std::int64_t kGainOfOneFrame = 4;
constexpr std::int64_t kPartsOfALink = 1'000;
constexpr Micros kLeastRestUs = 5'000;

}  // namespace

Haste::Haste(const Plant& plant) : plant_(plant), guests_(plant.has_segments() ? plant.nodes().size() : 0) {
  for (NodeIndex node = 0; node < guests_.size(); ++node) {
    if (plant.nodes()[node].removed) continue;
    for (const NodeIndex host : plant.nodes()[node].hosts) ++guests_[host];
    hosted_ += plant.is_hosted(node) ? 1 : 0;
    for (const Plant::Port& port : plant.is_passive(node) ? plant.ports(node) : std::span<const Plant::Port>()) {
      if (plant.is_hosted(port.to)) ++guests_[node];
      if (!plant.is_passive(port.to)) continue;
      if (trunks_.empty()) trunks_ = {port.out, port.out};
      if (plant.capacity(port.out) < plant.capacity(trunks_[0])) trunks_[0] = port.out;
      if (port_buffer_bytes(plant.nodes()[node]) < port_buffer_bytes(plant.nodes()[plant.from(trunks_[1])]))
        trunks_[1] = port.out;
    }
  }
}

// A segment's burst is its rate times its lag.
std::int64_t Haste::share_of(ResourceIndex port, std::int64_t devices, Micros lag_us) const {
  const Node& from = plant_.nodes()[plant_.from(port)];
  std::int64_t rate = plant_.capacity(port) / devices;
  if (from.passive) {
    const std::int64_t on_switch = std::max<std::int64_t>(devices, guests_[plant_.from(port)]);
    const std::int64_t bytes = std::min(port_buffer_bytes(from) / devices, from.buffer_bytes / on_switch);
    rate = std::min(rate, (bytes - full_frame(plant_)) * plant_.timing().slot_us / std::max<Micros>(lag_us, 1));
  }
  return static_cast<std::int64_t>(kShareOfAPort * static_cast<double>(rate));
}

// The camera keeps its pace when it changes hosts, so each of them must have room. Any device may use any trunk.
std::int64_t Haste::share_of(NodeIndex camera) const {
  const Micros lag_us = 2 * send_window_us(plant_, camera);
  std::int64_t rate = INT32_MAX;
  for (const Plant::Port& cable : plant_.ports(camera)) {
    rate = std::min(rate, std::int64_t{plant_.capacity(cable.out)} / kPartsOfItsCable);
    for (const NodeIndex host : plant_.is_passive(cable.to) ? plant_.nodes()[camera].hosts : std::vector<NodeIndex>()) {
      const std::span<const Plant::Port> cards = plant_.ports(host);
      for (const Plant::Port& card : cards) {
        if (plant_.is_passive(card.to)) rate = std::min(rate, share_of(card.in, guests_[host], lag_us));
      }
      if (std::ranges::count(cards, cable.to, &Plant::Port::to) > 0) continue;
      for (const ResourceIndex trunk : trunks_) rate = std::min(rate, share_of(trunk, hosted_, lag_us));
    }
  }
  return rate;
}

std::int64_t Haste::rate_for_picture(const Spec& spec, const Segment& segment) const {
  const std::int64_t share = share_of(segment.sender(plant_));
  if (share < kLeastGain * segment.run().amount) return 0;
  const Micros job_us = spec.stages.empty() ? 0 : spec.stages.front().wcet_us;
  const std::int64_t slots = std::max<Micros>(job_us / kPartsOfAJob / plant_.timing().slot_us, 1);
  return std::min(share, ceil_div(paced_bytes(plant_, spec.bytes, false), slots));
}

std::int64_t Haste::rate_for_one_frame(const Segment& segment) const {
  std::int64_t rate = std::min(kGainOfOneFrame * segment.run().amount,
                               segment.hops.front().frame_bytes * plant_.timing().slot_us / kLeastRestUs);
  for (const Hop& hop : segment.hops) rate = std::min(rate, plant_.capacity(hop.resource) / kPartsOfALink);
  return rate;
}

void Haste::raise_rates(const Spec& spec, Grant& grant, std::span<const CameraPace> kept, const Queues& booked,
                        absl::FunctionRef<bool(const Grant&)> fits) const {
  for (const Segment& segment : segments_of(grant.hops)) {
    const NodeIndex sender = segment.sender(plant_);
    const bool is_one_frame = segment.hops.front().frame_bytes < full_frame(plant_);
    const bool is_new_camera = plant_.is_hosted(sender) && booked.fill(segment.hops.front().resource).rate == 0 &&
                               std::ranges::count(kept, sender, &CameraPace::camera) == 0;
    if (is_one_frame ? plant_.is_hosted(sender) : !is_new_camera) continue;
    const std::int32_t planned = segment.run().amount;
    const std::int64_t rate = is_one_frame ? rate_for_one_frame(segment) : rate_for_picture(spec, segment);
    if (rate <= planned) continue;
    const auto set_rate = [&](std::int64_t amount) {
      for (HopIndex hop = segment.first; hop < segment.end(); ++hop)
        grant.hops[hop].runs.front().amount = static_cast<std::int32_t>(amount);
      // A standby's segment that differs only in its rate must not get the same pacer.
      if (!plant_.is_hosted(sender)) give_own_pacer(grant, segment, spec.id);
    };
    set_rate(rate);
    if (!fits(grant)) set_rate(planned);
  }
}

}  // namespace hollowmere::planner
