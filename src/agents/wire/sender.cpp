#include "wire/sender.h"

#include <algorithm>
#include <array>

#include "base/codec.h"
#include "wire/packets.h"

namespace hollowmere::carrier {
namespace {

// A pacer never makes up for waking late, so the lateness of all wake-ups within one message adds up. Where they are
// further apart than this, they are too few to be worth keeping a core awake.
constexpr Micros kLongestWaitAwake = 5 * kMillisecond;

}  // namespace

Sender::Progress Sender::advance(Send& send, const Exit& exit, const Moment& now) {
  return send.pacing ? send_paced(send, exit, now) : send_piece(send, exit, now);
}

Sender::Progress Sender::send_piece(Send& send, const Exit& exit, const Moment& now) {
  ParcelHead& head = send.head;
  const std::size_t end = send.pieces.front().end;
  send.pieces.erase(send.pieces.begin());
  do {
    const std::size_t count = std::min(end - head.offset, kMostParcelPayload);
    transmit(exit, head, send.payload.bytes().subspan(head.offset, count), now, std::exchange(send.manifest, {}),
             send.lapse);
    head.offset += count;
  } while (head.offset < end);
  return send.pieces.empty() ? Progress{} : Progress{Progress::waits, send.pieces.front().at_us};
}

Sender::Progress Sender::send_paced(Send& send, const Exit& exit, const Moment& now) {
  const SegmentPace& pace = send.pacing->pace;
  Pacers::Shared& shared = pacers_.of(send.pacing->pacer);
  auto& [pacer, unfinished_us, is_unsettled] = shared;
  if (is_unsettled) flush();
  ParcelHead& head = send.head;
  const Micros offset_us = now.plant - now.local;

  if (head.same_as != 0) {
    // It only names a sibling's message, so it must follow that.
    if (unfinished_us == head.label.frame.release_us)
      return {Progress::waits, std::max(now.plant + 1, pacer.wake_at(pace, now.local) + offset_us)};
    transmit(exit, head, {}, now, send.manifest);
    return {};
  }

  const std::span<const std::byte> bytes = send.payload.bytes();
  if (const std::int64_t packets = pacer.packets_allowed(pace, now.local); packets > 0) {
    const std::size_t room = packets * body_bytes(exit.route.mtu) - kSealOverheadBytes;
    const std::size_t count =
        write_head(exit, head, std::exchange(send.manifest, {}), send.lapse, bytes.size() - head.offset, now, room);
    network_.send(exit.to, exit.route, head_, bytes.subspan(head.offset, count));
    pacers_.charge(shared, pace, parcel_wire_bytes(head_.size() + count, exit.route.mtu), now.local);
    head.offset += count;
    unfinished_us = -kNever;
    if (head.offset == bytes.size()) return {};
  }

  // What cannot be finished is given up at once, which spares both ends the work.
  const std::int64_t before_last = std::ssize(bytes) - head.offset - pace.full_packet;
  const Micros until_local = send.until_us - offset_us;
  if (pacer.earliest(pace, now.local, std::max<std::int64_t>(before_last, 0)) > until_local) return {Progress::gave_up};
  unfinished_us = head.label.frame.release_us;
  const Micros wake_local =
      std::max(pacer.earliest(pace, now.local), std::min(pacer.wake_at(pace, now.local), until_local - pace.window_us));
  if (wake_local - now.local < kLongestWaitAwake) network_.stay_awake(wake_local);
  return {Progress::waits, wake_local + offset_us};
}

// The payload follows the head as a string would, after its length.
std::size_t Sender::write_head(const Exit& exit, ParcelHead head, std::string_view manifest,
                               const std::optional<Lapse>& lapse, std::size_t bytes, const Moment& now,
                               std::size_t room) {
  head.link = exit.link;
  if (exit.counts_losses) head.number = traffic_.number_next(exit.port, exit.queue, now.local);
  head_.clear();
  Encoder encoder(head_);
  encoder.put(head);
  if (!manifest.empty() || lapse) encoder.put(manifest);
  if (lapse) encoder.put(encode(*lapse));
  // It fills the room to the byte, since only full packets can be followed by others in one write.
  const std::size_t length_bytes = room - head_.size() - 2 < 1 << 14 ? 2 : 3;
  bytes = std::min({bytes, kMostParcelPayload, room - head_.size() - length_bytes});
  if (manifest.empty() || head.label.frame.fate == Fate::on_time) encoder.put(bytes);
  CHECK(head_.size() <= kMostParcelHead);
  if (exit.counts_losses) traffic_.note_size(exit.port, bytes);
  return bytes;
}

void Sender::transmit(const Exit& exit, const ParcelHead& head, std::span<const std::byte> bytes, const Moment& now,
                      std::string_view manifest, const std::optional<Lapse>& lapse) {
  write_head(exit, head, manifest, lapse, bytes.size(), now);
  network_.send(exit.to, exit.route, head_, bytes);
}

// The hop follows the head, so that a frame which is on time carries no byte for it.
void Sender::transmit_news(const Exit& exit, const Message& message, const Moment& now) {
  write_head(exit, {.label = message.label, .lineage = message.lineage}, message.manifest, {}, 0, now);
  if (message.dropped_on) Encoder(head_).put(*message.dropped_on);
  network_.send(exit.to, exit.route, head_, {});
}

// A link may lose only large packets, so it is as long as the first packet of the last parcel.
void Sender::transmit_test(const Exit& exit, const Moment& now) {
  static constexpr std::array<std::byte, kLargestMtu> kFilling{};
  const std::size_t bytes = std::min<std::size_t>(traffic_.note_test(exit.port, now.local), exit.route.mtu);
  transmit(exit, {}, std::span(kFilling).first(bytes), now);
}

}  // namespace hollowmere::carrier
