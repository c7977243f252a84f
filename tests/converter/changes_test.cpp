// Three controllers of release 0.4.0 that were stopped in the middle of changes: tests/e2e/record_planned_stop.py.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/codec.h"
#include "converter/frozen/base/codec.h"
#include "converter/frozen/ledger/ledger.h"
#include "converter/old_ledger.h"
#include "ledger/ledger.h"
#include "replica/file.h"
#include "replica/scan.h"
#include "server/seeding.h"
#include "support/scratch.h"

namespace hollowmere::converter {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::Field;

class StoppedInChanges : public testing::Test {
 protected:
  StoppedInChanges() {
    fs::copy(HOLLOWMERE_SOURCE_DIR "/tests/e2e/fixtures/changes-0.4.0", folder, fs::copy_options::recursive);
  }

  [[nodiscard]] std::string backup() const { return replica::read_what_is_left(folder / "backup").bytes; }
  [[nodiscard]] ledger::Tables converted(const char* controller) const {
    return server::salvage(folder / controller).state.tables;
  }
  // The ledger as release 0.4.0 itself wrote it out, after the last confirmed entry.
  [[nodiscard]] frozen::ledger::Tables original() const {
    constexpr std::size_t kHeadBytes = 28;
    constexpr std::size_t kChecksumBytes = 8;
    const std::string bytes = backup();
    return frozen::ledger::decode_tables(bytes.substr(kHeadBytes, bytes.size() - kHeadBytes - kChecksumBytes));
  }

  Scratch scratch;
  const fs::path folder = scratch / "fixture";
};

TEST_F(StoppedInChanges, TheFixtureHasEveryStateOfAChange) {
  const frozen::ledger::Ledger old(original());
  EXPECT_TRUE(old.find("waiting")->earlier && old.find("waiting")->handover_us == 0);
  EXPECT_TRUE(old.find("on-trial")->earlier && old.find("on-trial")->handover_us > 0);
  EXPECT_TRUE(old.find("timed")->timed && old.find("timed-new")->is_waiting());
  EXPECT_TRUE(old.find("dormant")->dormant);
  EXPECT_EQ(old.tables().ways_back.size(), 1);
}

TEST_F(StoppedInChanges, KeysTokensAndHistoryAreThoseThatTheOldReleaseHad) {
  const frozen::ledger::Tables old = original();
  const ledger::Tables tables = converted("confirmed");
  EXPECT_THAT(tables.access->tokens, ElementsAre(Field(&ledger::Token::sha256, old.access->tokens.at(0).sha256)));
  ASSERT_EQ(tables.decisions.size(), old.decisions.size());
  for (std::size_t at = 0; at < old.decisions.size(); ++at) {
    EXPECT_EQ(encode(tables.decisions.label(at)), frozen::encode(old.decisions.label(at)));
    EXPECT_EQ(tables.outcome_at(at).revision, old.outcome_at(at).revision);
    EXPECT_EQ(tables.outcome_at(at).statuses.size(), old.outcome_at(at).statuses.size());
  }
  ASSERT_GT(old.history.count, 20);
  for (std::size_t topic = 0; topic < old.history.topics.size(); ++topic) {
    const auto& entries = old.history.topics[topic];
    ASSERT_GE(tables.history.topics[topic].size(), entries.size());
    for (std::size_t at = 0; at < entries.size(); ++at) {
      const ledger::HistoryEntry entry = tables.history.topics[topic].item(at);
      EXPECT_EQ(frozen::encode(frozen::decode<frozen::ledger::HistoryEntry>(encode(entry))),
                frozen::encode(entries.item(at)));
    }
  }
}

TEST_F(StoppedInChanges, ATimedChangeKeepsItsSpecAndItsTime) {
  const frozen::ledger::Ledger old(original());
  const ledger::Ledger from_log(converted("confirmed"));
  const ledger::Ledger from_backup(server::decode_backup(backup()).tables);
  for (const ledger::Ledger* ledger : {&from_log, &from_backup}) {
    const ChainPtr chain = ledger->find("timed");
    ASSERT_TRUE(chain->timed);
    EXPECT_EQ(chain->next().at.wall_us, old.find("timed")->next().at.wall_us);
    EXPECT_EQ(chain->next().at.plant_us, old.find("timed")->next().at.plant_us);
    EXPECT_EQ(chain->spec->stages[0].program, "good");
    EXPECT_TRUE(std::ranges::any_of(chain->grants, [&](const Holding& holding) {
      return chain->is_upcoming(holding) && holding.spec->stages[0].program == "better";
    }));
  }
}

std::string program_of(const Version& version) { return version.spec->stages[0].program; }

TEST_F(StoppedInChanges, EachChainKeepsTheSpecThatHadItsFramesAndItsWayBack) {
  ledger::Ledger ledger(converted("confirmed"));
  ledger.advance(ledger.tables().time_us + kSecond);
  const auto state_of = [&](const char* id) { return ledger.find_change(ledger.find(id)->change_id())->state; };
  EXPECT_EQ(ledger.find("steady")->state, State::running);
  EXPECT_EQ(ledger.find("steady")->change_id(), 0);
  EXPECT_EQ(state_of("timed"), ChangeState::armed);
  EXPECT_EQ(ledger.find("timed")->change_id(), frozen::ledger::Ledger(original()).find("timed-new")->next().changeover);

  EXPECT_EQ(state_of("waiting"), ChangeState::preparing);
  EXPECT_EQ(program_of(ledger.find("waiting")->leading()), "good");
  EXPECT_EQ(program_of(*ledger.find("waiting")), "better");
  EXPECT_EQ(program_of(ledger.find("dormant")->committed()), "gone");

  EXPECT_EQ(state_of("on-trial"), ChangeState::trial);
  EXPECT_EQ(program_of(ledger.find("on-trial")->committed()), "good");
  EXPECT_THAT(ledger.find("on-trial")->committed().grants, ElementsAre(Field(&Holding::phase, Phase::active)));
  EXPECT_THAT(untested_names(*ledger.find("on-trial"), ledger.plant()), ElementsAre(testing::HasSubstr("bad")));
}

TEST_F(StoppedInChanges, AChangeoverWhoseTrialFailsAfterTheUpgradeIsUndoneWhole) {
  ledger::Ledger ledger(converted("confirmed"));
  ledger.advance(ledger.tables().time_us + kSecond);
  const ChainPtr tried = ledger.find("in-changeover");
  EXPECT_THAT(ledger.find_change(tried->change_id())->chains, ElementsAre("added", "in-changeover", "pruned"));
  EXPECT_EQ(ledger.find("pruned")->state, State::retired);
  ledger.apply(
      {ledger::Checked{tried->id(), tried->grants.front().id, {Check::stage, 0}, Finding::failed, "it failed"}});
  EXPECT_EQ(program_of(*ledger.find("in-changeover")), "good");
  EXPECT_EQ(ledger.find("added")->state, State::retired);
  EXPECT_FALSE(ledger.find("pruned")->over());
}

TEST_F(StoppedInChanges, RecoverKeepsTheWholeLogTheCountsAndTheOldFiles) {
  const fs::path directory = folder / "ahead";
  const std::string snapshot = replica::read_what_is_left(directory / "snapshot").bytes;
  server::recover_cluster(directory, server::salvage(directory));
  EXPECT_NE(ledger::Ledger(converted("ahead")).find("unconfirmed"), nullptr);
  EXPECT_TRUE(replica::read_what_is_left(directory / "replaced-1/snapshot").bytes == snapshot);
  const replica::Notes notes = replica::scan_notes(directory).value();
  EXPECT_EQ(notes.format, 4);
  EXPECT_FALSE(convert_notes(notes.format, notes.bytes).records.empty());
}

TEST_F(StoppedInChanges, ARestoreOverAnOldDirectoryKeepsItsRevocations) {
  server::Backup earlier = server::salvage(folder / "behind").state;
  ASSERT_EQ(earlier.tables.access->tokens.size(), 2);
  EXPECT_FALSE(server::restore_cluster(folder / "confirmed", std::move(earlier), true).lacks_revocations);
  EXPECT_THAT(converted("confirmed").access->tokens, ElementsAre(Field(&ledger::Token::name, "kept")));
}

TEST_F(StoppedInChanges, BytesThatAreNoLedgerGiveTodaysError) {
  const std::string snapshot = *replica::scan_snapshot(folder / "ahead").data;
  EXPECT_THROW(OldLedger(snapshot.substr(0, snapshot.size() / 2)), DecodeError);
  EXPECT_THROW(OldLedger(snapshot).apply("\x01 not an entry"), DecodeError);
}

}  // namespace
}  // namespace hollowmere::converter
