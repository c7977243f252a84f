#pragma once

// A sealed parcel crosses the network as UDP datagrams that each fit one packet, as fragments do under IPsec. Sealing
// each packet by itself would cost more than sending it (journal/real-frames.md). Nothing here is authenticated, so
// whatever comes out must be opened before it is believed.

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "model/frames.h"

namespace hollowmere::carrier {

inline constexpr std::size_t kIpAndUdpBytes = 48;  // with IPv6
// The parcel's first four bytes, which name its sender and receiver; its last four, which nobody can foresee and which
// tell it from other parcels; this packet's index; and the count of its packets.
inline constexpr std::size_t kPacketHeadBytes = 10;
inline constexpr std::size_t kSealOverheadBytes = 32;  // net::kSealBytes
inline constexpr std::size_t kLargestMtu = 9'216;
inline constexpr std::size_t kMostPackets = 44;  // of 1,500 bytes, which the kernel takes in one write

// The length of a full packet's datagram, and how much of a sealed parcel that holds.
constexpr std::size_t datagram_bytes(std::size_t mtu) { return mtu - kIpAndUdpBytes; }
constexpr std::size_t body_bytes(std::size_t mtu) { return datagram_bytes(mtu) - kPacketHeadBytes; }

inline constexpr std::size_t kMostSealedBytes = kMostPackets * body_bytes(kFramePayload);
inline constexpr std::size_t kMostCutBytes = kMostPackets * datagram_bytes(kFramePayload);

constexpr std::size_t packets_for(std::size_t sealed, std::size_t mtu) {
  return (sealed + body_bytes(mtu) - 1) / body_bytes(mtu);
}
// The length of all datagrams of a sealed parcel.
constexpr std::size_t cut_bytes(std::size_t sealed, std::size_t mtu) {
  return sealed + packets_for(sealed, mtu) * kPacketHeadBytes;
}

// The most that a parcel of so many bytes takes on a cable, once it is sealed and cut.
constexpr std::int64_t parcel_wire_bytes(std::size_t bytes, std::size_t mtu) {
  const std::size_t sealed = bytes + kSealOverheadBytes;
  return static_cast<std::int64_t>(cut_bytes(sealed, mtu) +
                                   packets_for(sealed, mtu) * (kIpAndUdpBytes + kFrameOverhead));
}

// Writes the sealed parcel's datagrams one after another, and returns their length. All but the last are full.
std::size_t cut_into_packets(std::span<const char> parcel, std::size_t mtu, std::span<char> out);

// Puts the parcels of all neighbours together again. Its memory is bounded: the oldest unfinished one makes room.
class Reassembly {
 public:
  struct Progress {
    // The parcel, if this datagram completes it. The bytes are valid until the next call, and may be changed.
    std::span<char> parcel;
    bool continues_a_parcel = false;  // otherwise it begins one, or is of no use
  };
  Progress add(std::span<char> datagram);

 private:
  static constexpr std::size_t kMostOpen = 128;
  // Where the body of a parcel's first packet lies in its buffer.
  static constexpr std::size_t kFirstBodyAt = body_bytes(kLargestMtu);
  using Buffer = std::array<char, kFirstBodyAt + kMostSealedBytes>;

  struct Open {
    std::uint64_t name = 0;
    std::uint64_t missing = 0;  // a bit for each packet; 0 if the place is free
    std::size_t count = 0;
    std::size_t full_bytes = 0;  // in the body of each packet but the last; 0 until one has come
    std::size_t last_bytes = 0;
    std::uint64_t begun = 0;
    std::unique_ptr<Buffer> bytes;
  };

  Open& place_for(std::uint64_t name, std::size_t count);

  std::vector<Open> open_;
  std::size_t last_ = 0;  // most datagrams follow one of the same parcel
  std::uint64_t begun_ = 0;
};

}  // namespace hollowmere::carrier
