#include "wire/traffic.h"

#include <gmock/gmock.h>

namespace hollowmere::carrier {
namespace {

// Each large parcel waits in a switch while a hundred small ones pass it.
std::vector<ResourceIndex> lossy_ports(bool loses_small, bool loses_large) {
  Report report;
  Traffic sender(report);
  Traffic receiver(report);
  for (int round = 0; round < 20; ++round) {
    const std::uint32_t large = sender.number_next(4, QueueClass::large, 0);
    for (int count = 0; count < 100; ++count) {
      const std::uint32_t small = sender.number_next(4, QueueClass::small, 0);
      if (!loses_small || count != 50) receiver.note_arrival(5, small, 0);
    }
    if (!loses_large || round % 2 == 0) receiver.note_arrival(5, large, 0);
  }
  return report.lossy_ports;
}

TEST(Traffic, ParcelsOfTheSmallClassMayOvertakeAndALossInEitherClassShows) {
  EXPECT_THAT(lossy_ports(false, false), testing::IsEmpty());
  EXPECT_THAT(lossy_ports(true, false), testing::Contains(5));
  EXPECT_THAT(lossy_ports(false, true), testing::Contains(5));
}

}  // namespace
}  // namespace hollowmere::carrier
