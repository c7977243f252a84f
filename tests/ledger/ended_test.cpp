#include <gmock/gmock.h>

#include "base/codec.h"
#include "fixture.h"

namespace hollowmere::ledger {
namespace {

class EndedDuties : public LedgerTest {
 protected:
  EndedDuties() {
    for (const char* id : {"a", "b", "c", "d", "e", "f"}) {
      run(id, kEdgeA);
      pass(kSecond);
      apply(request(Retire{id}));
      pass(kSecond);
    }
  }

  static std::string since(const Tables& tables, Micros since_us) {
    std::string ids;
    tables.for_each_ended(since_us, [&](const EndedDuty& ended) { ids += ended.chain; });
    return ids;
  }
};

TEST_F(EndedDuties, TheLatestAreKeptWithTheirTimes) {
  EXPECT_EQ(since(ledger.tables(), 0), "fedc");
  EXPECT_EQ(since(ledger.tables(), 9 * kSecond), "fe");
  const EndedDuty& last = ledger.tables().ended[5];
  EXPECT_EQ(std::pair(last.duty.from_us, last.until_us), std::pair(10 * kSecond + 500, 11 * kSecond));
}

TEST_F(EndedDuties, ASnapshotHasThemButNeitherABackupNorANewHistory) {
  Tables loaded = decode_tables(encode_tables(*ledger.view()));
  EXPECT_EQ(since(loaded, 0), "fedc");
  const std::string backup = encode_tables(loaded, Form::backup);
  EXPECT_EQ(since(decode_tables(backup), 0), "");
  begin_epoch(loaded, 2, 1'000);
  EXPECT_EQ(since(loaded, 0), "");
}

}  // namespace
}  // namespace hollowmere::ledger
