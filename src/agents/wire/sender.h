#pragma once

// Cuts messages into parcels, and hands each to the network when its slots or its pacer allow. It knows no grant, and
// decides nothing about a message but that it can no longer be finished in time.

#include <optional>
#include <span>
#include <string>

#include "frames/message.h"
#include "frames/slot_times.h"
#include "wire/network.h"
#include "wire/pacers.h"
#include "wire/traffic.h"

namespace hollowmere::carrier {

// Where parcels leave.
struct Exit {
  const std::string& to;  // the neighbour, named as in the Slice
  ResourceIndex port = 0;
  protocol::LinkName link = 0;
  net::DatagramRoute route;
  bool counts_losses = false;  // against the link
  QueueClass queue = QueueClass::large;
};

// One message on its way over a link's slots, or over a segment. Times are the plant's.
struct Send {
  struct Pacing {
    PacerKey pacer;
    SegmentPace pace;
  };

  ParcelHead head;  // of the next parcel
  attachment::Buffer payload;
  Pieces pieces;                 // that have yet to leave, each with its earliest time
  std::optional<Pacing> pacing;  // of a segment, whose one piece leaves as fast as the pacer allows
  Micros until_us = 0;           // after which it is of no use to the next hop
  std::string manifest;          // until the first parcel has left
  std::optional<Lapse> lapse;
};

class Sender {
 public:
  struct Progress {
    enum Kind : std::uint8_t { sent, waits, gave_up };

    Kind kind = sent;
    Micros next_us = 0;  // the plant time until which it waits
  };

  Sender(Network& network, Traffic& traffic) : network_(network), traffic_(traffic) {}

  // Sends what is due. Call it at the time of the first piece, and then at each time that it names.
  Progress advance(Send& send, const Exit& exit, const Moment& now);
  // These two need no slots. They send one parcel at once.
  void transmit(const Exit& exit, const ParcelHead& head, std::span<const std::byte> bytes, const Moment& now,
                std::string_view manifest = {}, const std::optional<Lapse>& lapse = {});
  void transmit_news(const Exit& exit, const Message& message, const Moment& now);
  // A parcel of no grant, which shows the far end whether the link carries any.
  void transmit_test(const Exit& exit, const Moment& now);

  // As Pacers' calls of the same names.
  void flush() { pacers_.flush(); }
  void sweep(const Moment& now) { pacers_.sweep(now.local); }

 private:
  Progress send_piece(Send& send, const Exit& exit, const Moment& now);
  Progress send_paced(Send& send, const Exit& exit, const Moment& now);
  // Encodes it into `head_`, and returns how many of so many bytes fit behind it in a parcel with that room.
  std::size_t write_head(const Exit& exit, ParcelHead head, std::string_view manifest,
                         const std::optional<Lapse>& lapse, std::size_t bytes, const Moment& now,
                         std::size_t room = SIZE_MAX);

  Network& network_;
  Traffic& traffic_;
  Pacers pacers_{network_};
  std::string head_;
};

}  // namespace hollowmere::carrier
