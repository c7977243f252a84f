// The last packet, which alone may be short, holds the *start* of the parcel. So the receiver can put each body in its
// place whichever comes first, without knowing the sender's MTU.

#include "wire/packets.h"

#include <algorithm>
#include <cstring>

#include "base/check.h"

namespace hollowmere::carrier {
namespace {

constexpr std::size_t kHalfName = 4;
constexpr std::size_t kIndexAt = 8;
constexpr std::size_t kCountAt = 9;

}  // namespace

std::size_t cut_into_packets(std::span<const char> parcel, std::size_t mtu, std::span<char> out) {
  CHECK(parcel.size() >= kSealOverheadBytes && parcel.size() <= kMostSealedBytes);
  CHECK(mtu >= kFramePayload && mtu <= kLargestMtu && cut_bytes(parcel.size(), mtu) <= out.size());
  const std::size_t full_count = (parcel.size() - 1) / body_bytes(mtu);
  const std::size_t last_bytes = parcel.size() - full_count * body_bytes(mtu);
  for (std::size_t index = 0; index <= full_count; ++index) {
    char* packet = &out[index * datagram_bytes(mtu)];
    std::memcpy(packet, parcel.data(), kHalfName);
    std::memcpy(packet + kHalfName, parcel.last(kHalfName).data(), kHalfName);
    packet[kIndexAt] = static_cast<char>(index);
    packet[kCountAt] = static_cast<char>(full_count + 1);
    const std::span<const char> body = index < full_count
                                           ? parcel.subspan(last_bytes + index * body_bytes(mtu), body_bytes(mtu))
                                           : parcel.first(last_bytes);
    std::memcpy(packet + kPacketHeadBytes, body.data(), body.size());
  }
  return cut_bytes(parcel.size(), mtu);
}

Reassembly::Progress Reassembly::add(std::span<char> datagram) {
  if (datagram.size() <= kPacketHeadBytes || datagram.size() > datagram_bytes(kLargestMtu)) return {};
  std::uint64_t name = 0;
  std::memcpy(&name, datagram.data(), sizeof name);
  const std::size_t index = static_cast<unsigned char>(datagram[kIndexAt]);
  const std::size_t count = static_cast<unsigned char>(datagram[kCountAt]);
  const std::span<char> body = datagram.subspan(kPacketHeadBytes);
  const bool is_last = index + 1 == count;
  if (index >= count || count > kMostPackets || (!is_last && (count - 1) * body.size() >= kMostSealedBytes)) return {};
  if (count == 1) return {body};

  Open& open = place_for(name, count);
  const std::uint64_t bit = std::uint64_t{1} << index;
  if ((open.missing & bit) == 0 || (!is_last && open.full_bytes != 0 && open.full_bytes != body.size())) return {};
  const bool continues_a_parcel = open.full_bytes + open.last_bytes > 0;
  open.missing &= ~bit;
  (is_last ? open.last_bytes : open.full_bytes) = body.size();
  const std::size_t at = is_last ? kFirstBodyAt - body.size() : kFirstBodyAt + index * body.size();
  std::memcpy(open.bytes->data() + at, body.data(), body.size());
  const std::size_t size = open.last_bytes + (count - 1) * open.full_bytes;
  if (open.missing != 0 || size > kMostSealedBytes) return {{}, continues_a_parcel};
  return {std::span(*open.bytes).subspan(kFirstBodyAt - open.last_bytes, size), true};
}

Reassembly::Open& Reassembly::place_for(std::uint64_t name, std::size_t count) {
  const auto is_it = [&](const Open& open) { return open.missing != 0 && open.name == name && open.count == count; };
  if (last_ < open_.size() && is_it(open_[last_])) return open_[last_];
  auto found = std::ranges::find_if(open_, is_it);
  if (found == open_.end()) {
    // The first free place is the likeliest to be in the cache.
    found = std::ranges::find(open_, 0, &Open::missing);
    if (found == open_.end() && open_.size() == kMostOpen) found = std::ranges::min_element(open_, {}, &Open::begun);
    if (found == open_.end()) found = open_.insert(found, {.bytes = std::make_unique<Buffer>()});
    *found = {.name = name,
              .missing = (std::uint64_t{1} << count) - 1,
              .count = count,
              .begun = ++begun_,
              .bytes = std::move(found->bytes)};
  }
  last_ = found - open_.begin();
  return *found;
}

}  // namespace hollowmere::carrier
