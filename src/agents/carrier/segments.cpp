#include "carrier/segments.h"

#include <algorithm>
#include <cstring>

#include "base/check.h"

namespace hollowmere::carrier {
namespace {

constexpr std::size_t kIndexAt = 8;
constexpr std::size_t kCountAt = 9;

}  // namespace

std::size_t cut_into_segments(std::uint64_t number, std::span<const char> parcel, std::span<char> out) {
  const std::size_t count = (parcel.size() + kSegmentBodyBytes - 1) / kSegmentBodyBytes;
  CHECK(count > 0 && count <= kMostSegments && out.size() >= count * kSegmentBytes);
  for (std::size_t index = 0; index < count; ++index) {
    char* segment = &out[index * kSegmentBytes];
    std::memcpy(segment, &number, sizeof number);  // only ever compared, so the order of its bytes does not matter
    segment[kIndexAt] = static_cast<char>(index);
    segment[kCountAt] = static_cast<char>(count);
    const std::span<const char> rest = parcel.subspan(index * kSegmentBodyBytes);
    std::memcpy(segment + kSegmentHeadBytes, rest.data(), std::min(rest.size(), kSegmentBodyBytes));
  }
  return parcel.size() + count * kSegmentHeadBytes;
}

std::span<char> Reassembly::add(std::span<char> datagram) {
  if (datagram.size() <= kSegmentHeadBytes || datagram.size() > kSegmentBytes) return {};
  std::uint64_t number = 0;
  std::memcpy(&number, datagram.data(), sizeof number);
  const std::size_t index = static_cast<unsigned char>(datagram[kIndexAt]);
  const std::size_t count = static_cast<unsigned char>(datagram[kCountAt]);
  const std::span<char> body = datagram.subspan(kSegmentHeadBytes);
  if (index >= count || count > kMostSegments || (index + 1 < count && body.size() != kSegmentBodyBytes)) return {};
  if (count == 1) return body;

  Open& open = place_for(number, count);
  const std::uint64_t bit = std::uint64_t{1} << index;
  if ((open.missing & bit) == 0) return {};
  open.missing &= ~bit;
  open.size += body.size();
  std::memcpy(open.bytes->data() + index * kSegmentBodyBytes, body.data(), body.size());
  return open.missing == 0 ? std::span(*open.bytes).first(open.size) : std::span<char>();
}

Reassembly::Open& Reassembly::place_for(std::uint64_t number, std::size_t count) {
  const auto is_it = [&](const Open& open) {
    return open.missing != 0 && open.number == number && open.count == count;
  };
  if (last_ < open_.size() && is_it(open_[last_])) return open_[last_];
  auto found = std::ranges::find_if(open_, is_it);
  if (found == open_.end()) {
    // The first free place is the likeliest to be in the cache.
    found = std::ranges::find(open_, 0, &Open::missing);
    if (found == open_.end() && open_.size() == kMostOpen) found = std::ranges::min_element(open_, {}, &Open::begun);
    if (found == open_.end())
      found = open_.insert(found, {.bytes = std::make_unique<std::array<char, kMostSealedBytes>>()});
    *found = {number, (std::uint64_t{1} << count) - 1, count, 0, ++begun_, std::move(found->bytes)};
  }
  last_ = found - open_.begin();
  return *found;
}

}  // namespace hollowmere::carrier
