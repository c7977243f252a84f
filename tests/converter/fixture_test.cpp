// Data directories and backups that released versions wrote. tests/e2e/record_fixture.py records one for a new format.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "analysis/audit.h"
#include "base/codec.h"
#include "controller/log_entry.h"
#include "converter/old_ledger.h"
#include "format/read.h"
#include "replica/file.h"
#include "replica/store.h"
#include "server/conversion.h"
#include "server/seeding.h"
#include "support/scratch.h"

namespace hollowmere::server {
namespace {

namespace fs = std::filesystem;
using replica::Entry;
using replica::Notice;
using replica::Role;
using replica::Snapshot;

fs::path fixture(std::string_view name) { return fs::path(HOLLOWMERE_SOURCE_DIR "/tests/replica/fixtures") / name; }

std::vector<std::string> all_fixtures() {
  std::vector<std::string> names;
  for (const fs::directory_entry& entry : fs::directory_iterator(fixture(""))) {
    if (entry.is_directory()) names.push_back(entry.path().filename());
  }
  return names;
}

void expect_same(const Chain& found, const Chain& served) {
  SCOPED_TRACE(served.id());
  EXPECT_EQ(found.state, served.state);
  EXPECT_EQ(found.revision, served.revision);
  // Those releases gave `readmit` only to a chain that asked for it, and a stored chain keeps what it has.
  Spec stored = *served.spec;
  stored.readmit = stored.readmit && stored.written.has(Written::readmit);
  EXPECT_EQ(*found.spec, stored);
  const auto budget = [](const Holding& holding) { return std::tie(holding.grant->release_us, holding.grant->hops); };
  EXPECT_TRUE(std::ranges::equal(found.grants, served.grants, {}, budget, budget));
}

class StoredDirectory : public testing::TestWithParam<std::string> {
 protected:
  StoredDirectory() { fs::copy(fixture(GetParam()) / "data", data); }

  Scratch scratch;
  const fs::path data = scratch / "data";
};

TEST_P(StoredDirectory, GivesTheLedgerThatItsClusterServed) {
  ASSERT_THAT(replica::Store(data, 3).take_loaded().damage, testing::IsEmpty());
  const ledger::Ledger ledger(salvage(data).state.tables);
  ASSERT_NE(ledger.find("saved-old"), nullptr);
  EXPECT_EQ(ledger.find("saved-old")->state, State::retired);
  EXPECT_GT(ledger.tables().decisions.size(), 0);

  const std::vector<ChainPtr> served = format::load_ledger(fixture(GetParam()) / "ledger.json", ledger.plant());
  const std::vector<ChainPtr> found = ledger.tables().sorted_chains();
  ASSERT_EQ(found.size(), served.size());
  EXPECT_GE(found.size(), 8);
  for (std::size_t i = 0; i < found.size(); ++i) expect_same(*found[i], *served[i]);
}

TEST_P(StoredDirectory, MarksExactlyTheGrantsThatNeedToCutFrames) {
  const ledger::Tables tables = salvage(data).state.tables;
  const analysis::Audit audit = analysis::audit(*tables.plant, tables.sorted_chains());
  EXPECT_THAT(audit.faults, testing::IsEmpty());
  const auto unmarked = format::load_ledger(fixture(GetParam()) / "ledger.json", *tables.plant);
  EXPECT_EQ(analysis::audit(*tables.plant, unmarked).faults.size(), audit.cutting_frames);
}

INSTANTIATE_TEST_SUITE_P(EachFormat, StoredDirectory, testing::ValuesIn(all_fixtures()));

// The backup is the old program's own word on all that the log led to: keys, retired chains, health and counters.
TEST(OldData, AReplayedLogEqualsTheBackupThatWasTakenAtItsEnd) {
  Backup saved = decode_backup(replica::read_what_is_left(fixture("format-3-eventful/backup")).bytes);
  const Backup replayed = salvage(fixture("format-3-eventful/data")).state;
  saved.tables.time_us = replayed.tables.time_us;
  EXPECT_TRUE(encode_backup(saved.cluster, saved.tables) == encode_backup(replayed.cluster, replayed.tables));
}

// One member may have a snapshot where another has only entries.
TEST(OldData, IsMendedAlikeFromALogAndFromASnapshot) {
  const fs::path unproven = HOLLOWMERE_SOURCE_DIR "/tests/e2e/fixtures/unproven-0.3.0";
  const Backup saved = decode_backup(replica::read_what_is_left(unproven / "backup").bytes);
  EXPECT_TRUE(ledger::encode_tables(saved.tables) == ledger::encode_tables(salvage(unproven / "data").state.tables));
}

TEST(Restore, ReplaysNothingThatConcernsAChain) {
  const Salvage replaced =
      salvage(HOLLOWMERE_SOURCE_DIR "/tests/server/fixtures/aborted-at-a-revocation", Wanted::access);
  EXPECT_TRUE(replaced.state.tables.sorted_chains().empty());
}

// Its last entry revokes a chain whose timed change no longer has enough processes. No controller could apply that.
TEST(OldData, ALogThatStoppedItsControllersOpens) {
  const ledger::Ledger ledger(
      salvage(HOLLOWMERE_SOURCE_DIR "/tests/server/fixtures/aborted-at-a-revocation").state.tables);
  EXPECT_EQ(ledger.find("a")->state, State::revoked);
  EXPECT_FALSE(is_ready_to_switch(*ledger.find("a")));
  ASSERT_EQ(ledger.find("b")->state, State::displaced);
  EXPECT_THAT((*ledger.find("b")->trouble)->message, testing::HasSubstr("an earlier release gave it a grant"));
}

// Release 0.4.0 tried a new spec for "weld" while its old camera was off, so a key's answer lists that spec's ends.
// Release 0.5.0 then began to convert the directory, and stopped at that list at each start.
TEST(OldData, N1504ADirectoryWhoseConversionStoppedOpensAndSoDoesItsBackup) {
  const fs::path stopped = HOLLOWMERE_SOURCE_DIR "/tests/server/fixtures/stopped-in-conversion";
  for (Backup& state : std::array{salvage(stopped / "data").state,
                                  decode_backup(replica::read_what_is_left(stopped / "backup").bytes)}) {
    const ledger::Ledger ledger(std::move(state.tables));
    EXPECT_EQ(ledger.find("other")->state, State::running);
    EXPECT_EQ(ledger.find("weld")->state, State::running);
    EXPECT_EQ(ledger.find("weld")->spec->priority, 7);
    EXPECT_GE(ledger.tables().decisions.size(), 2);
  }
}

// The plant is full, so this fails if a stored grant books more than it did, or loses its proof.
TEST(OldData, AFullPlantOnPassiveSwitchesIsRaisedWithEveryGrant) {
  const fs::path stopped = HOLLOWMERE_SOURCE_DIR "/tests/e2e/fixtures/passive-0.6.0";
  for (Backup& state : std::array{salvage(stopped / "data").state,
                                  decode_backup(replica::read_what_is_left(stopped / "backup").bytes)}) {
    ledger::Ledger ledger(std::move(state.tables));
    EXPECT_EQ(ledger.tables().feature_version, 5);
    ledger.advance(ledger.tables().time_us);
    EXPECT_EQ(ledger.tables().feature_version, kLeastFeatureVersion);
    const std::vector<ChainPtr> served = format::load_ledger(stopped / "ledger.json", ledger.plant());
    const std::vector<ChainPtr> found = ledger.tables().sorted_chains();
    ASSERT_EQ(found.size(), served.size());
    for (std::size_t i = 0; i < found.size(); ++i) expect_same(*found[i], *served[i]);
    EXPECT_THAT(analysis::audit(ledger.plant(), found).faults, testing::IsEmpty());
    EXPECT_EQ(ledger.tables().open_changes.size(), 3);
  }
}

TEST(OldData, GivesItsSinksCounts) {
  const Scratch scratch;
  fs::copy(fixture("format-3/data"), scratch / "data");
  const replica::Store store(scratch / "data", 3);
  const replica::Notes notes = store.read_notes().value();
  std::set<std::string> counted;
  for (const auto& record : converter::convert_notes(notes.format, notes.bytes).records) {
    for (const Delivery& row : *record.chains) {
      if (row.on_time > 0) counted.insert(row.id);
    }
  }
  EXPECT_THAT(counted, testing::IsSupersetOf({"saved-twin", "logged-twin", "logged-moved"}));
}

class Upgrades : public testing::Test {
 protected:
  Upgrades() {
    const replica::Stored stored = replica::read_directory(fixture("format-3-eventful/data")).stored;
    old.emplace_back(stored.snapshot);
    old.insert(old.end(), stored.entries.begin(), stored.entries.end());
    last = stored.entries.back().index;
  }

  [[nodiscard]] Entry later(replica::Index by, std::string data = {}) const {
    return {last + by, 99, std::make_shared<const std::string>(std::move(data))};
  }

  std::vector<Notice> old;
  replica::Index last = 0;
};

TEST_F(Upgrades, MembersThatNoticeAtDifferentPlacesGetTheSameLedger) {
  Conversion early;
  for (const Notice& notice : old) EXPECT_THAT(early.pass({notice}), testing::IsEmpty());
  EXPECT_EQ(early.pass({Role{.term = 99, .leader = 0}, later(1)}).size(), 1);  // only the role, still in quarantine
  const std::vector<Notice> first = early.pass({Role{.quarantined = false}, later(2)});
  ASSERT_EQ(first.size(), 3);
  EXPECT_EQ(std::get<Snapshot>(first[0]).index, last + 1);
  EXPECT_EQ(early.take_converted().value().index, last + 1);

  Conversion late;
  old.insert(old.end(), {later(1), later(2), later(3, controller::encode_entry({}))});
  const std::vector<Notice> second = late.pass(old);
  ASSERT_EQ(second.size(), 2);
  EXPECT_EQ(std::get<Snapshot>(second[0]).index, last + 2);
  EXPECT_TRUE(*std::get<Snapshot>(first[0]).data == *std::get<Snapshot>(second[0]).data);
}

TEST_F(Upgrades, ALeadersSnapshotInTodaysFormatEndsTheReplay) {
  Conversion upgrade;
  const ledger::Tables tables = salvage(fixture("format-3/data")).state.tables;
  old.emplace_back(Snapshot{last + 5, 99, std::make_shared<const std::string>(ledger::encode_tables(tables))});
  old.insert(old.end(), {later(6), Role{.quarantined = false}});
  EXPECT_EQ(upgrade.pass(old).size(), 3);
  EXPECT_FALSE(upgrade.take_converted().has_value());
}

}  // namespace
}  // namespace hollowmere::server
