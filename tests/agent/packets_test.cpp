#include "wire/packets.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <string>
#include <vector>

#include "simulator/physics.h"

namespace hollowmere::carrier {
namespace {

std::string parcel_of(std::size_t size, std::uint64_t seed) {
  std::string parcel;
  while (parcel.size() < size) parcel += static_cast<char>(simulator::mix(seed << 32 | parcel.size()));
  return parcel;
}

std::vector<std::string> cut(const std::string& parcel, std::size_t mtu) {
  std::array<char, kMostCutBytes> buffer{};
  const std::string all(buffer.data(), cut_into_packets(parcel, mtu, buffer));
  std::vector<std::string> datagrams;
  for (std::size_t at = 0; at < all.size(); at += datagram_bytes(mtu))
    datagrams.push_back(all.substr(at, datagram_bytes(mtu)));
  return datagrams;
}

TEST(Packets, InterleavedParcelsComeOutWholeAndUnfinishedOnesMakeRoom) {
  Reassembly reassembly;
  for (std::uint64_t seed = 100; seed < 1'000; ++seed)
    EXPECT_TRUE(reassembly.add(cut(parcel_of(3'000, seed), 1'500).front()).parcel.empty());
  std::vector<std::string> parcels;
  std::vector<std::string> datagrams;
  for (const std::size_t mtu : {1'500, 4'000, 9'000}) {
    for (const std::size_t size : {kSealOverheadBytes, body_bytes(mtu), body_bytes(mtu) + 1, kMostSealedBytes}) {
      parcels.push_back(parcel_of(size, parcels.size()));
      std::ranges::copy(cut(parcels.back(), mtu), std::back_inserter(datagrams));
    }
  }
  std::ranges::sort(datagrams, {}, std::hash<std::string>());
  std::vector<std::string> whole;
  for (std::string& datagram : datagrams) {
    if (const std::span<char> bytes = reassembly.add(datagram).parcel; !bytes.empty())
      whole.emplace_back(bytes.begin(), bytes.end());
  }
  EXPECT_THAT(whole, testing::UnorderedElementsAreArray(parcels));
}

TEST(Packets, TakeOnACableWhatThePacerIsChargedForThem) {
  constexpr std::size_t kIpv6UdpAndEthernet = 40 + 8 + 42;
  for (const std::size_t mtu : {1'500, 9'000}) {
    for (std::size_t bytes = 0; bytes < 30'000; bytes += 47) {
      std::size_t on_cable = 0;
      for (const std::string& datagram : cut(std::string(bytes + kSealOverheadBytes, 'x'), mtu))
        on_cable += datagram.size() + kIpv6UdpAndEthernet;
      ASSERT_EQ(parcel_wire_bytes(bytes, mtu), on_cable);
    }
  }
}

}  // namespace
}  // namespace hollowmere::carrier
