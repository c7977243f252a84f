#pragma once

// A sealed parcel crosses the network as datagrams that each fit a 1,500-byte packet, as fragments do under IPsec.
// Sealing each datagram by itself would cost more than sending it (journal/real-frames.md). A forged datagram can spoil
// a parcel whose number it knows, but whatever comes out here is still opened before anything is believed.

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

namespace hollowmere::carrier {

// Leaves room for IPv6 and UDP.
inline constexpr std::size_t kSegmentBytes = 1'452;
inline constexpr std::size_t kSegmentHeadBytes = 10;  // the parcel's number, this one's index, and their count
inline constexpr std::size_t kSegmentBodyBytes = kSegmentBytes - kSegmentHeadBytes;
inline constexpr std::size_t kMostSegments = 44;  // what the kernel takes in one write
inline constexpr std::size_t kMostSealedBytes = kMostSegments * kSegmentBodyBytes;

// Writes the parcel's datagrams one after another, and returns their length. All but the last are kSegmentBytes long.
// `out` has room for kMostSegments. No two recent parcels for one receiver may have the same number.
std::size_t cut_into_segments(std::uint64_t number, std::span<const char> parcel, std::span<char> out);

// Puts the parcels of all neighbours together again. Its memory is bounded: the oldest unfinished one makes room.
class Reassembly {
 public:
  // Returns the parcel if this datagram completes it. The bytes are valid until the next call, and may be changed.
  std::span<char> add(std::span<char> datagram);

 private:
  static constexpr std::size_t kMostOpen = 128;

  struct Open {
    std::uint64_t number = 0;
    std::uint64_t missing = 0;  // a bit for each segment; 0 if the place is free
    std::size_t count = 0;
    std::size_t size = 0;
    std::uint64_t begun = 0;
    std::unique_ptr<std::array<char, kMostSealedBytes>> bytes;
  };

  Open& place_for(std::uint64_t number, std::size_t count);

  std::vector<Open> open_;
  std::size_t last_ = 0;  // most datagrams follow one of the same parcel
  std::uint64_t begun_ = 0;
};

}  // namespace hollowmere::carrier
