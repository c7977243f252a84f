#include "planner/segment_fitter.h"

#include <algorithm>
#include <ranges>

#include "base/codec.h"
#include "model/paced_bytes.h"
#include "model/passive.h"
#include "model/protection.h"

namespace hollowmere::planner {
namespace {

constexpr int kBisections = 4;
constexpr int kMostRounds = 6;
// Shares of a deadline's slack: for the queues where the rates could use all of it, and for the segments as a whole
// where a job is likely to wait for its lane.
constexpr double kShareForQueues = 0.1;
constexpr double kShareBesideWaits = 0.85;
// Of the time for sending a hosted camera's picture, the part that is left for sending it on to a standby or a
// fallback.
constexpr double kShareForATwin = 0.3;
// On a slow link it is the number of chains that makes the queue, since each can bring a frame at once. A segment
// allows for up to so many, with up to this share of the slack.
constexpr std::int64_t kCrowd = 250;
constexpr double kShareForACrowd = 0.5;
// To reach a tidy gap, or a reserve that is there already, a chain may cut its time for sending to this share.
constexpr double kMostHaste = 0.7;

// The time for one frame from each chain that the legs' ports could hold, if all were like this one. A device's cable
// carries no crowd of small messages, and a hosted device's own card only its own.
Micros crowd_us(const Plant& plant, std::span<const Leg> legs, const PortDraw& draw) {
  // A small message in the large class meets some pictures too. But its time comes out of its own picture's.
  const std::int64_t frame =
      std::max(draw.frame_bytes, draw.queue_class == QueueClass::small ? 0 : full_frame(plant) / 4);
  Micros us = 0;
  for (const Leg& leg : legs) {
    const Node& from = plant.nodes()[plant.from(leg.resource)];
    const bool is_to_a_device = plant.nodes()[plant.to(leg.resource)].kind == NodeKind::device;
    if (!from.hosts.empty() || (is_to_a_device && draw.frame_bytes < full_frame(plant))) continue;
    const std::int64_t capacity = plant.capacity(leg.resource);
    const std::int64_t bytes = frame * std::min(capacity / std::max<std::int64_t>(draw.rate, 1), kCrowd);
    us += (from.passive ? std::min(bytes, port_buffer_bytes(from)) : bytes) * plant.timing().slot_us / capacity;
  }
  return us;
}

// A manifest makes a small result several times larger, and many photo-eyes may have one PLC on a slow cable.
Micros manifests_us(const Plant& plant, const Spec& spec, const PortDraw& draw) {
  constexpr std::int64_t kManifests = 12;
  if (plant.nodes()[plant.to(draw.port)].kind != NodeKind::device) return 0;
  return kManifests * with_manifest(spec, 0) * plant.timing().slot_us / plant.capacity(draw.port);
}

}  // namespace

SegmentFitter::SegmentFitter(const Topology& topology, PortRoom& room, Placer& placer, Effort& effort)
    : topology_(topology), plant_(topology.plant()), room_(room), placer_(placer), effort_(effort) {}

void SegmentFitter::open(const Spec& spec, Route& route, SearchFilter filter) {
  drafts_.clear();
  repeated_.reset();
  if (!plant_.has_segments()) return;
  spec_ = &spec;
  route_ = &route;
  period_ = spec.period_us / plant_.timing().slot_us;
  leaves_slack_for_a_twin_ = filter.twin == nullptr && asks_for_protection(spec) && plant_.is_hosted(spec.source);
  room_.open(spec, filter);
  for (std::size_t index = 0, layer = 0; index < route.size(); ++index) {
    Leg& leg = route[index];
    leg.is_paced = plant_.is_paced(leg.resource);
    if (leg.is_paced) leg.service = 0;
    // The proof has a message arrive at one time, so a further chance after a paced link would gain nothing.
    if (index > 0 && route[index - 1].is_paced) std::tie(leg.most, leg.crowded) = std::pair(1.0F, true);
    if (leg.is_paced && !plant_.is_passive(plant_.from(leg.resource))) add_draft(index, layer, filter);
    layer += leg.is_link() ? 0 : 1;
  }
  for (Draft& draft : drafts_) find_fastest(draft);
  set_services();
}

void SegmentFitter::add_draft(std::size_t first, std::size_t layer, SearchFilter filter) {
  const Route& route = *route_;
  std::size_t last = first;
  while (plant_.is_passive(plant_.to(route[last].resource))) ++last;
  const NodeIndex sender = plant_.from(route[first].resource);
  const std::int64_t payload = layer == 0 ? spec_->bytes : spec_->stages[layer - 1].out_bytes;
  const std::int64_t bytes =
      paced_bytes(plant_, sender, plant_.to(route[last].resource), with_manifest(*spec_, payload), spec_->attached);
  Draft draft{first, last + 1, PacedMessage(bytes, full_frame(plant_)), room_.first_draw(sender, layer, bytes)};
  for (const NodeIndex end : {sender, plant_.to(route[last].resource)}) {
    if (plant_.is_hosted(end)) draft.draw.queue_class = class_of(plant_.nodes()[end]);
  }
  if (plant_.is_hosted(plant_.to(route[last].resource))) draft.draw.keep_alives = 0;
  draft.spare = topology_.transits()[topology_.transit_after(route[first].resource)].guard(allowed_risk(*spec_));
  draft.least_sending = draft.spare == 0 ? 1 : 0;
  // A GigE Vision camera also pauses after a picture's leader, and before its trailer. One that keeps the pace of a
  // grant without time for that must not be refused a repair for it.
  if (spec_->attached && plant_.is_hosted(sender) && bytes > full_frame(plant_)) {
    const PacedMessage picture(bytes + 2 * full_frame(plant_), full_frame(plant_));
    const auto kept = std::ranges::find(paces_, sender, &CameraPace::camera);
    if (kept == paces_.end() || picture.slots_to_send(kept->rate) + draft.spare <= kept->slots) draft.message = picture;
  }
  if (plant_.is_hosted(sender) && filter.twin != nullptr) {
    for (const Segment& segment : segments_of(filter.twin->hops)) {
      if (segment.sender(plant_) == sender && segment.hops.size() == draft.end - first) repeated_ = segment;
    }
  }
  if (first > 0 || !repeated_) drafts_.push_back(draft);
}

std::int64_t SegmentFitter::rate_for(const Draft& draft, Slots sending) const {
  const auto kept = std::ranges::find(paces_, draft.draw.sender, &CameraPace::camera);
  if (kept == paces_.end()) return least_rate(draft, sending);
  return std::max(kept->rate, least_rate(draft, kept->may_rise ? sending : kForever));
}

std::int64_t SegmentFitter::least_rate(const Draft& draft, Slots sending) const {
  return draft.message.least_rate(sending, period_ - std::max(draft.spare, draft.least_sending));
}

// Finds the levels that the segment meets at its present rate.
void SegmentFitter::measure(Draft& draft) {
  PortDraw draw = draft.draw;
  draft.blocked.reset();
  draft.needed_us = draft.headroom_us = 0;
  for (std::size_t leg = draft.first; leg < draft.end && !draft.blocked; ++leg) {
    draw.port = (*route_)[leg].resource;
    const Queues::Fill fill = room_.fill_with(draw);
    const Micros level_us = level_for(fill.stay_us[draw.queue_class]);
    const Micros full_us =
        std::max(room_.full_level_us(draw) + manifests_us(plant_, *spec_, draw), level_us + level_us / 4);
    if (!room_.fits(draw, fill)) {
      draft.blocked = {leg, draw.rate, fill};
    } else {
      draft.needed_us += level_us;
      draft.headroom_us += full_us - level_us;
    }
    draw.lag_us += level_us - own_wait_us(plant_, draw.port, draw.rate) + longest_jitter_us(plant_, draw.port);
    draw.input = draw.port;
  }
  effort_.spend(static_cast<std::int64_t>(60 * (draft.end - draft.first)));
}

// With a generosity of 0, the allowance is just what the ports need now, in whole slots. With 1 it has the headroom,
// with 2 also the time for a crowd, and with 3 the headroom once more.
void SegmentFitter::allow(Draft& draft, double generosity) const {
  const Micros slot_us = plant_.timing().slot_us;
  Micros fixed_us = plant_.timing().clock_error_us;
  for (std::size_t leg = draft.first; leg < draft.end; ++leg)
    fixed_us += longest_crossing_us(plant_, (*route_)[leg].resource);
  const auto part = [&](double from, Micros us) {
    return static_cast<Micros>(std::clamp(generosity - from, 0.0, 1.0) * static_cast<double>(us));
  };
  Micros more_us = (needs_headroom_ ? draft.headroom_us : part(0, draft.headroom_us)) + part(2, draft.headroom_us);
  if (generosity > 1) {
    const Micros us = crowd_us(plant_, std::span(*route_).subspan(draft.first, draft.end - draft.first), draft.draw);
    more_us += part(1, std::min(us, std::max<Micros>(kMaxQueueUs - draft.needed_us - draft.headroom_us, 0)));
  }
  draft.travel = ceil_div(fixed_us + std::min(draft.needed_us + more_us, kMaxQueueUs), slot_us);
  draft.allowance_us = std::min(draft.travel * slot_us - fixed_us, kMaxQueueUs);
  // After a last segment of one link, the ladder's wait for the stall takes in the odd end of the deadline.
  if (draft.first + 1 == route_->size() && odd_us(plant_, *spec_) > 0) ++draft.travel;
}

// Leaves the draft blocked if even the lowest rate has no room.
void SegmentFitter::find_fastest(Draft& draft) {
  const auto has_room_at = [&](std::int64_t rate) {
    draft.draw.rate = rate;
    measure(draft);
    if (draft.blocked) draft.slowed = draft.blocked;
    return !draft.blocked;
  };
  draft.fastest = rate_for(draft, kForever);
  if (!has_room_at(draft.fastest)) return;
  const std::span<const Leg> legs = std::span(*route_).subspan(draft.first, draft.end - draft.first);
  std::int64_t most = rate_for(draft, draft.message.slots_to_send(std::ranges::min(legs, {}, &Leg::capacity).capacity));
  if (has_room_at(most)) draft.fastest = most;
  while (most - draft.fastest > 1 + draft.fastest / 256) {
    const std::int64_t rate = (draft.fastest + most) / 2;
    (has_room_at(rate) ? draft.fastest : most) = rate;
  }
  hurry({&draft, 1});
}

// Gives the time that they then take.
Slots SegmentFitter::hurry(Drafts drafts) {
  Slots time = 0;
  for (Draft& draft : drafts) {
    draft.draw.rate = draft.fastest;
    measure(draft);
    allow(draft, 0);
    time += draft.sending() + draft.travel;
  }
  return time;
}

// Each gets the same share of the way from its shortest time to its longest, which is most of a period.
void SegmentFitter::share_sending_time(Drafts drafts, Slots time) const {
  Slots range = 0;
  for (Draft& draft : drafts) {
    draft.draw.rate = draft.fastest;
    time -= draft.sending();
    range += std::max<Slots>(draft.message.slots_to_send(rate_for(draft, kForever)) - draft.sending(), 0);
  }
  for (Draft& draft : drafts) {
    const Slots own = std::max<Slots>(draft.message.slots_to_send(rate_for(draft, kForever)) - draft.sending(), 0);
    draft.draw.rate =
        rate_for(draft, draft.sending() + own * std::clamp<Slots>(time, 0, range) / std::max<Slots>(range, 1));
  }
}

// A higher rate makes longer queues, which leave less time to send. That settles within a few rounds, or not at all.
bool SegmentFitter::try_within(Drafts drafts, Slots time, double generosity) {
  Slots travel = 0;
  for (int round = 0; round < kMostRounds; ++round) {
    share_sending_time(drafts, time - travel);
    const Slots guessed = std::exchange(travel, 0);
    Slots sending = 0;
    for (Draft& draft : drafts) {
      measure(draft);
      if (draft.blocked) return false;
      allow(draft, generosity);
      travel += draft.travel;
      sending += draft.sending();
    }
    if (sending + travel <= time) return true;
    if (travel <= guessed) return false;
  }
  return false;
}

// The queues get all the time that the lowest rates leave, and at least a fixed share of the slack.
double SegmentFitter::generosity_within(Drafts drafts, Slots time) {
  const auto sending_within = [&](Slots most) {
    share_sending_time(drafts, most);
    Slots sending = 0;
    for (const Draft& draft : drafts) sending += draft.sending();
    return sending;
  };
  const Slots shortest = sending_within(0);
  const Slots longest = sending_within(kForever);
  for (Draft& draft : drafts) measure(draft);
  const auto travel_with = [&](double generosity) {
    Slots travel = 0;
    for (Draft& draft : drafts) {
      allow(draft, generosity);
      travel += draft.travel;
    }
    return static_cast<double>(travel);
  };
  const double least = travel_with(0);
  // How far that share of the slack goes from one generosity to the next.
  const auto reach = [&](double from, double share) {
    const double allowed =
        std::max(static_cast<double>(time - longest), least + share * (static_cast<double>(time - shortest) - least));
    const double before = travel_with(from);
    const double after = travel_with(from + 1);
    return after <= std::max(allowed, before) ? 1 : std::max(allowed - before, 0.0) / (after - before);
  };
  const double for_a_crowd = reach(1, kShareForACrowd);
  return for_a_crowd < 1 ? 1 + for_a_crowd : 2 + reach(2, kShareForQueues);
}

// An allowance that runs out closes its ports to later chains, and all ports before them. So less than the whole
// headroom is a last resort.
bool SegmentFitter::fit_within(Drafts drafts, Slots time, bool is_last_resort) {
  // Travel is in whole slots, and a higher rate may find no room, so the first guess can be too much.
  const double wished = generosity_within(drafts, time);
  for (const double share : {1.0, 0.9, 0.5, 0.2}) {
    if (wished > 1 && try_within(drafts, time, 1 + share * (wished - 1))) return true;
  }
  if (try_within(drafts, time, 1)) return true;
  if (needs_headroom_ || !is_last_resort || !try_within(drafts, time, 0)) return false;
  double enough = 0;
  double too_much = 1;
  for (int step = 0; step < kBisections; ++step) {
    const double generosity = (enough + too_much) / 2;
    (try_within(drafts, time, generosity) ? enough : too_much) = generosity;
  }
  return try_within(drafts, time, enough);
}

void SegmentFitter::set_services() {
  for (const Draft& draft : drafts_)
    (*route_)[draft.first].service = draft.blocked ? 1 : draft.sending() + draft.travel;
}

Placer::Miss SegmentFitter::miss_at(const Block& block) {
  const ResourceIndex port = (*route_)[block.leg].resource;
  room_.note_cause(port, block.fill);
  return {.leg = block.leg, .wait = 1, .shortage = room_.shortage_at(port, block.fill, block.rate, period_)};
}

Placer::Miss SegmentFitter::bottleneck() {
  for (const Draft& draft : drafts_) {
    if (draft.slowed) return miss_at(*draft.slowed);
  }
  return {};
}

// Blames the first port that had no room, if there is one.
std::nullopt_t SegmentFitter::note_miss() {
  miss_ = bottleneck();
  for (const Draft& draft : std::views::reverse(drafts_)) {
    if (draft.blocked) miss_ = miss_at(*draft.blocked);
  }
  return std::nullopt;
}

std::optional<Grant> SegmentFitter::place(const Ladder& ladder, bool anywhere) {
  miss_.reset();
  if (drafts_.empty() && !repeated_) return placer_.place(ladder, anywhere);
  for (Draft& draft : drafts_) {
    const Slots spare = ladder.rungs[draft.first + 1].lead;
    if (std::exchange(draft.spare, spare) != spare || draft.blocked) find_fastest(draft);
    if (draft.blocked) return note_miss();
  }
  const Slots least = hurry(drafts_);
  set_services();
  const Micros slot_us = plant_.timing().slot_us;
  if (repeated_) {
    const Slots arrival =
        arrival_slot(plant_, *repeated_) - shift_of_repeated() - spec_->release_us.value_or(0) / slot_us;
    route_->front().service = std::max<Slots>(arrival - ladder.rungs[0].lead - ladder.rungs[1].lead, 1);
  }
  Slots slack = deadline_slots(plant_, *spec_) - ladder.span;
  for (const Leg& leg : *route_) slack -= leg.service;

  // What the segments leave of the slack is for the waits of jobs and of links with slots.
  const bool may_wait = spec_->release_us || spec_->stages.size() > 1;
  Slots time = least + (may_wait ? static_cast<Slots>(kShareBesideWaits * static_cast<double>(slack)) : slack);
  if (leaves_slack_for_a_twin_) time = std::max(least, time - time_for_a_twin(time - least));
  Slots unhurried = 0;
  for (int round = 0;; ++round) {
    const bool fits = slack >= 0 && fit_within(drafts_, time, anywhere);
    // Another route comes before one whose ports this chain would leave no headroom.
    if (!fits && slack >= 0 && !anywhere) return round == 0 ? note_miss() : std::nullopt;
    if (!fits) hurry(drafts_);
    Slots sending = 0;
    for (const Draft& draft : drafts_) sending += draft.sending();
    unhurried = std::max(unhurried, sending);
    if (!anywhere && static_cast<double>(sending) < kMostHaste * static_cast<double>(unhurried)) return std::nullopt;
    set_services();
    if (std::optional<Grant> grant = placer_.place(ladder, anywhere)) {
      use_waits(*grant, ladder);
      write_hops(*grant);
      return grant;
    }
    time = 0;
    for (const Draft& draft : drafts_) time += draft.sending() + draft.travel;
    if (time <= least || placer_.miss().late >= kForever || effort_.spent()) return std::nullopt;
    time = std::max(least, time - std::max(placer_.miss().late, ceil_div(time - least, std::max(4 - round, 1))));
  }
}

// A standby or a fallback repeats a hosted camera's stretch, and must then send the picture on from the host. Unless
// this grant does that too, it leaves time for it: for the host's stall, for queues like the stretch's, and for
// sending.
Slots SegmentFitter::time_for_a_twin(Slots slack) {
  const bool leaves_its_host = drafts_.front().end < route_->size() && (*route_)[drafts_.front().end].is_link();
  if (leaves_its_host) return 0;
  Draft stretch = drafts_.front();
  allow(stretch, 1);
  const NodeIndex host = plant_.to((*route_)[stretch.end - 1].resource);
  const Slots fixed =
      stretch.travel + topology_.transits()[topology_.transit_after(node_resource(host))].guard(allowed_risk(*spec_));
  if (stretch.message.slots_to_send(1) == 0) return fixed;  // it is a single frame
  return fixed + static_cast<Slots>(kShareForATwin *
                                    static_cast<double>(std::max<Slots>(slack + stretch.sending() - fixed, 0)));
}

// A message that would wait for the hop after its segment may as well be on its way for longer.
void SegmentFitter::use_waits(const Grant& grant, const Ladder& ladder) {
  for (Draft& draft : drafts_) {
    const auto start_of = [&](std::size_t leg) -> Slots {
      return leg < grant.hops.size() ? grant.hops[leg].runs.front().first
                                     : grant.release_us / plant_.timing().slot_us + deadline_slots(plant_, *spec_);
    };
    Slots time = start_of(draft.end) - start_of(draft.first);
    for (std::size_t leg = draft.first; leg < draft.end; ++leg) time -= ladder.rungs[leg + 1].lead;
    if (time <= draft.sending() + draft.travel) continue;
    const Draft before = draft;
    if (!fit_within({&draft, 1}, time, false)) draft = before;
  }
}

// A branch counts its slots from the period in which it starts. The return of a state can start periods after the
// release, from which the twin counts.
Slots SegmentFitter::shift_of_repeated() const {
  return (repeated_->run().first - spec_->release_us.value_or(0) / plant_.timing().slot_us) / period_ * period_;
}

void SegmentFitter::write_hops(Grant& grant) const {
  for (std::size_t leg = 0; repeated_ && leg < repeated_->hops.size(); ++leg) {
    grant.hops[leg] = repeated_->hops[leg];
    for (Run& run : grant.hops[leg].runs) run.first -= static_cast<std::int32_t>(shift_of_repeated());
  }
  for (const Draft& draft : drafts_) {
    const Run run{grant.hops[draft.first].runs.front().first, static_cast<std::int32_t>(draft.sending() + draft.spare),
                  static_cast<std::int32_t>(draft.draw.rate)};
    for (std::size_t leg = draft.first; leg < draft.end; ++leg) {
      grant.hops[leg] = {.resource = grant.hops[leg].resource,
                         .runs = {run},
                         .pacing = leg == draft.first ? Pacing::first : Pacing::onward,
                         .frame_bytes = static_cast<std::uint16_t>(draft.draw.frame_bytes),
                         .queue_us = static_cast<std::uint16_t>(leg == draft.first ? draft.allowance_us : 0),
                         .pacer = draft.draw.pacer,
                         .queue_class = draft.draw.queue_class};
    }
    if (draft.draw.message == Message::none && !plant_.is_hosted(draft.draw.sender))
      give_own_pacer(grant, segment_at(grant.hops, draft.first), spec_->id);
  }
}

// The chain's other grants may be out of sight here, so the number is a hash. The rare clash fails the checks of a
// plan.
void give_own_pacer(Grant& grant, const Segment& segment, std::string_view id) {
  std::string name(id);
  Encoder encoder(name);
  encoder.put(grant.release_us);
  for (const Hop& hop : segment.hops) encoder.put(hop);
  for (HopIndex hop = segment.first; hop < segment.end(); ++hop)
    grant.hops[hop].pacer = static_cast<std::uint16_t>(key_of_name(name));
}

}  // namespace hollowmere::planner
