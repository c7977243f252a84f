#include "server/seeding.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace hollowmere::server {
namespace {

ledger::Tables small_ledger() {
  Layout layout{.name = "mill", .timing = {.cycle_us = 1000, .slot_us = 100, .hyperperiod_us = 1000}};
  layout.nodes.push_back({.id = "sw-1"});
  return ledger::genesis(std::make_shared<const Plant>(layout), 1);
}

TEST(Backup, HoldsTheWallTimeThatItIsGiven) {
  EXPECT_EQ(decode_backup(encode_backup(77, small_ledger(), 1'234)).tables.wall_us, 1'234);
}

TEST(Backup, ComesBackWhole) {
  const Backup backup = decode_backup(encode_backup(77, small_ledger()));
  EXPECT_EQ(backup.cluster, 77);
  EXPECT_EQ(ledger::encode_tables(backup.tables), ledger::encode_tables(small_ledger()));
}

TEST(Backup, IsRefusedWithAnyByteChangedOrMissing) {
  const std::string bytes = encode_backup(77, small_ledger());
  for (std::size_t at = 0; at < bytes.size(); ++at) {
    std::string changed = bytes;
    changed[at] ^= 1;
    EXPECT_THROW(decode_backup(changed), InputError) << at;
    EXPECT_THROW(decode_backup(bytes.substr(0, at)), InputError) << at;
  }
}

TEST(Epoch, NeverComesFromAClockThatIsBehindOrAbsurd) {
  constexpr std::int64_t kNow = 1'800'000'000 * kSecond;
  ledger::Tables tables = small_ledger();
  ledger::begin_epoch(tables, next_epoch(tables, kNow), kNow);
  EXPECT_GT(next_epoch(tables, kNow + kSecond), tables.revision);
  EXPECT_THROW(next_epoch(tables, kNow - kSecond), InputError);
  EXPECT_THROW(next_epoch(tables, std::int64_t{1} << 53), InputError);
}

}  // namespace
}  // namespace hollowmere::server
