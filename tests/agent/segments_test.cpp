#include "carrier/segments.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <string>
#include <vector>

#include "simulator/physics.h"

namespace hollowmere::carrier {
namespace {

TEST(Segments, InterleavedParcelsComeOutWholeAndUnfinishedOnesMakeRoom) {
  const auto cut = [](std::uint64_t number, const std::string& parcel) {
    std::string all(kMostSegments * kSegmentBytes, 0);
    all.resize(cut_into_segments(number, parcel, all));
    std::vector<std::string> segments;
    for (std::size_t at = 0; at < all.size(); at += kSegmentBytes) segments.push_back(all.substr(at, kSegmentBytes));
    return segments;
  };
  Reassembly reassembly;
  for (std::uint64_t number = 100; number < 1'000; ++number)
    EXPECT_TRUE(reassembly.add(cut(number, std::string(3'000, 'x')).front()).empty());
  std::vector<std::string> parcels;
  std::vector<std::string> datagrams;
  for (const std::size_t size : {std::size_t{1}, kSegmentBodyBytes, kSegmentBodyBytes + 1, kMostSealedBytes}) {
    std::string& parcel = parcels.emplace_back();
    while (parcel.size() < size) parcel += static_cast<char>(simulator::mix(size + parcel.size()));
    std::ranges::copy(cut(size + 1'000, parcel), std::back_inserter(datagrams));
  }
  std::ranges::sort(datagrams, {}, std::hash<std::string>());
  std::vector<std::string> whole;
  for (std::string& datagram : datagrams) {
    if (const std::span<char> bytes = reassembly.add(datagram); !bytes.empty())
      whole.emplace_back(bytes.begin(), bytes.end());
  }
  EXPECT_THAT(whole, testing::UnorderedElementsAreArray(parcels));
}

}  // namespace
}  // namespace hollowmere::carrier
