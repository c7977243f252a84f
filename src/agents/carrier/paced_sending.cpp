// How the carrier sends a message across passive switches.

#include <algorithm>
#include <utility>

#include "carrier/carrier.h"
#include "model/passive.h"
#include "wire/packets.h"

namespace hollowmere::carrier {
namespace {

// A pacer never makes up for waking late, so the lateness of all wake-ups within one message adds up. Where they are
// further apart than this, they are too few to be worth keeping a core awake.
constexpr Micros kLongestWaitAwake = 5 * kMillisecond;

}  // namespace

SegmentPace Carrier::pace_of(const Flow::Leg& segment) const {
  return {segment.runs.front().amount, slot_us(), send_window_us(segment.node->spec),
          std::min<std::int64_t>(segment.work, fabric_.packets().mtu + kFrameOverhead)};
}

// The proof gives a message up when its run ends. But queues are seldom as long as the proof allows for, so it may go
// on for as long as that can be of use, and still leaves the pacer rested for the next message.
Micros Carrier::last_packet_by(const Flow& flow, const protocol::Frame& frame, Micros useful_until_us) const {
  const Flow::Leg& segment = flow.legs[frame.hop];
  const SegmentPace pace = pace_of(segment);
  const dataplane::Turn run = dataplane::turn_of(flow, frame, slot_us());
  const Micros rest_us = pace.micros_for(pace.full_packet);
  const Micros next_run_us = run.from_us + flow.period_us - slot_us();  // a rate's cycles differ by a slot
  return std::max(run.until_us, std::min(useful_until_us, next_run_us - rest_us));
}

bool Carrier::may_mark(const Flow& flow, const dataplane::Port& way) const {
  const auto limited = std::ranges::find(marking_.ways, way.out, &MayMark::Way::out);
  return !flow.removed() && !flow.holding.awaits_room && now_.local < marking_.until &&
         (limited == marking_.ways.end() || now_.local < limited->until);
}

void Carrier::send_paced(Flow& flow, Depart task) {
  const protocol::Frame& frame = task.held.frame;
  const dataplane::Port& way = *flow.legs[frame.hop].port;
  if (way.channel == nullptr || pacers_.is_taken_from(flow, frame)) return;
  const SegmentPace pace = pace_of(flow.legs[frame.hop]);
  Pacers::Shared& shared = pacers_.of(flow, frame.hop);
  auto& [pacer, unfinished_us, claims, is_unsettled] = shared;
  if (is_unsettled) flush();
  ParcelHead& head = task.head;
  if (std::exchange(task.sent, 1) == 0) {
    fill_head(flow, task);
    ++report_.counters.messages_sent;
  }
  head.injected_us = injected_on(way, task);

  if (head.same_as != 0) {
    // It only names a sibling's message, so it must follow that.
    if (unfinished_us != frame.release_us) return transmit(way, head, {});
    return schedule(std::max(now_.plant + 1, pacer.wake_at(pace, now_.local) + clock_.offset_us), std::move(task));
  }

  const std::span<const std::byte> bytes = task.message.payload.bytes();
  if (const std::int64_t packets = pacer.packets_allowed(pace, now_.local); packets > 0) {
    const bool is_marked = may_mark(flow, way);
    const std::size_t room = packets * body_bytes(fabric_.packets().mtu) - kSealOverheadBytes;
    const std::size_t count = write_head(way, head, is_marked, bytes.size() - head.offset, room);

    host_.send(way.channel->address(), route_of(way, is_marked ? Class::reserved : Class::ordinary), head_,
               bytes.subspan(head.offset, count));
    pacers_.charge(shared, pace, parcel_wire_bytes(head_.size() + count, fabric_.packets().mtu), now_.local);
    head.offset += count;
    unfinished_us = -kNever;
    if (head.offset == bytes.size()) return;
  }

  // What cannot be finished is given up at once, which spares both ends the work.
  const std::int64_t before_last = std::ssize(bytes) - head.offset - pace.full_packet;
  const Micros until_local = task.until_us - clock_.offset_us;
  if (pacer.earliest(pace, now_.local, std::max<std::int64_t>(before_last, 0)) > until_local) {
    shedder_.note_loss(Shedder::timers, now_.local);
    task.message.drop(Fate::host_lag);
    return pass_news(flow, std::move(task.message));
  }
  unfinished_us = frame.release_us;
  const Micros wake_local = std::max(pacer.earliest(pace, now_.local),
                                     std::min(pacer.wake_at(pace, now_.local), until_local - pace.window_us));
  if (wake_local - now_.local < kLongestWaitAwake) host_.stay_awake(wake_local);
  schedule(wake_local + clock_.offset_us, std::move(task));
}

}  // namespace hollowmere::carrier
