// Data directories that earlier versions wrote. If one no longer opens, the change needs a new format version and
// code that reads the old one. tests/e2e/record_fixture.py records a directory for a new format.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "base/codec.h"
#include "controller/gossip.h"
#include "format/read.h"
#include "replica/layout.h"
#include "replica/store.h"
#include "support/scratch.h"

namespace hollowmere::replica {
namespace {

namespace fs = std::filesystem;

fs::path fixture_of(std::uint32_t format) {
  return HOLLOWMERE_SOURCE_DIR "/tests/replica/fixtures/format-" + std::to_string(format);
}

std::set<std::size_t> command_kinds(const std::vector<Entry>& entries) {
  std::set<std::size_t> kinds;
  for (const Entry& entry : entries) {
    if (entry.data->empty()) continue;
    for (const controller::Batch& batch : controller::decode_entry(*entry.data).batches) {
      for (const ledger::Command& command : batch.commands) kinds.insert(command.action.index());
    }
  }
  return kinds;
}

void expect_same(const Chain& found, const Chain& served) {
  SCOPED_TRACE(served.id());
  EXPECT_EQ(found.state, served.state);
  EXPECT_EQ(found.revision, served.revision);
  EXPECT_EQ(*found.spec, *served.spec);
  const auto budget = [](const Holding& holding) { return *holding.grant; };
  EXPECT_TRUE(std::ranges::equal(found.grants, served.grants, {}, budget, budget));
}

using StoredDirectory = testing::TestWithParam<std::uint32_t>;

TEST_P(StoredDirectory, GivesTheLedgerThatItsClusterServed) {
  constexpr std::size_t kCommandKinds = 8;
  const fs::path fixture = fixture_of(GetParam());
  const Scratch scratch;
  fs::copy(fixture / "data", scratch / "data");
  const auto [stored, damage] = Store(scratch / "data", 3).take_loaded();
  ASSERT_THAT(damage, testing::IsEmpty());
  EXPECT_EQ(command_kinds(stored.entries).size(), kCommandKinds);

  ledger::Ledger ledger(ledger::decode_tables(*stored.snapshot.data));
  ASSERT_NE(ledger.find("saved-old"), nullptr);
  EXPECT_EQ(ledger.find("saved-old")->state, State::retired);
  EXPECT_GT(ledger.tables().decisions.size(), 0);
  for (const Entry& entry : stored.entries) controller::apply_entry(ledger, *entry.data);

  const std::vector<ChainPtr> served = format::load_ledger(fixture / "ledger.json", ledger.plant());
  const std::vector<ChainPtr> found = ledger.tables().sorted_chains();
  ASSERT_EQ(found.size(), served.size());
  EXPECT_EQ(found.size(), 8);
  for (std::size_t i = 0; i < found.size(); ++i) expect_same(*found[i], *served[i]);
}

TEST_P(StoredDirectory, GivesItsSinksCountsSinceFormat3) {
  const Scratch scratch;
  fs::copy(fixture_of(GetParam()) / "data", scratch / "data");
  const std::optional<std::string> notes = Store(scratch / "data", 3).read_notes();
  ASSERT_EQ(notes.has_value(), GetParam() >= 3);
  if (!notes) return;
  std::set<std::string> counted;
  for (const controller::SinkRecord& record : decode<controller::SavedNotes>(*notes).records) {
    for (const Delivery& row : *record.chains) {
      if (row.on_time > 0) counted.insert(row.id);
    }
  }
  EXPECT_THAT(counted, testing::IsSupersetOf({"saved-twin", "logged-twin", "logged-moved"}));
}

INSTANTIATE_TEST_SUITE_P(DISABLED_EachFormat, StoredDirectory, testing::Range(1U, kStoreVersion + 1));

}  // namespace
}  // namespace hollowmere::replica
