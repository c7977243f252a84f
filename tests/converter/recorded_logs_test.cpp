// The logs that releases 0.2.0 to 0.4.0 wrote, each with a hash of what its release made of every entry.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <set>

#include "analysis/audit.h"
#include "converter/frozen/base/codec.h"
#include "converter/frozen/ledger/fingerprint.h"
#include "converter/frozen/ledger/ledger.h"
#include "converter/frozen/ledger/log_entry.h"
#include "converter/old_ledger.h"
#include "ledger/ledger.h"
#include "replica/file.h"

namespace hollowmere::converter {
namespace {

namespace old = frozen::ledger;

struct RecordedLog {
  std::string name;
  std::string snapshot;
  std::vector<std::string> entries;
  std::vector<std::uint32_t> hashes;  // one for each entry
  FROZEN_TAGS(name = 1, snapshot = 2, entries = 3, hashes = 4);
};

std::vector<RecordedLog> recorded_logs() {
  const std::filesystem::path folder = HOLLOWMERE_SOURCE_DIR "/tests/replica/logs";
  std::vector<RecordedLog> logs;
  for (const char* release : {"0.2.0", "0.3.0", "0.4.0"}) {
    for (const auto& file : std::filesystem::directory_iterator(folder / release))
      logs.push_back(frozen::decode<RecordedLog>(replica::read_what_is_left(file.path()).bytes));
  }
  EXPECT_EQ(logs.size(), 64);
  return logs;
}

// Gives a hash of the outcomes of the entry's commands, and of the ledger after it.
std::uint32_t apply_and_hash(old::Ledger& ledger, const old::LogEntry& entry) {
  std::vector<std::uint64_t> facts;
  ledger.advance(entry.plant_us, entry.wall_us);
  for (const old::Batch& batch : entry.batches) {
    for (const old::Command& command : batch.commands) {
      const old::Outcome outcome = ledger.apply(command);
      facts.insert(facts.end(), {outcome.again, outcome.waits, outcome.revision, outcome.statuses.size()});
      if (outcome.refusal) facts.push_back(static_cast<std::uint64_t>((*outcome.refusal)->reason));
    }
  }
  facts.push_back(old::fingerprint(ledger.tables()));
  return static_cast<std::uint32_t>(frozen::key_of_name(frozen::encode(facts)));
}

TEST(OldLogs, ReplayAsTheyDid) {
  for (const RecordedLog& log : recorded_logs()) {
    old::Ledger ledger(old::decode_tables(log.snapshot));
    for (std::size_t index = 0; index < log.entries.size(); ++index) {
      ASSERT_EQ(apply_and_hash(ledger, old::decode_entry(log.entries[index])), log.hashes.at(index))
          << log.name << " differs at entry " << index;
    }
  }
}

TEST(OldLogs, HaveEveryCommand) {
  std::set<std::size_t> kinds;
  for (const RecordedLog& log : recorded_logs()) {
    for (const std::string& bytes : log.entries) {
      for (const old::Batch& batch : old::decode_entry(bytes).batches) {
        for (const old::Command& command : batch.commands) kinds.insert(command.action.index());
      }
    }
  }
  EXPECT_THAT(kinds, ::testing::SizeIs(std::variant_size_v<decltype(old::Command::action)>));
}

// The controllers may have been stopped in the middle of anything, so each log is cut off at several places.
TEST(OldLogs, ConvertToASoundLedgerWhereverTheyEnd) {
  constexpr std::size_t kCuts = 5;
  for (const RecordedLog& log : recorded_logs()) {
    old::Ledger original(old::decode_tables(log.snapshot));
    std::size_t end = 0;
    for (std::size_t cut = 1; cut <= kCuts; ++cut) {
      for (; end < log.entries.size() * cut / kCuts; ++end)
        apply_and_hash(original, old::decode_entry(log.entries[end]));
      SCOPED_TRACE(testing::Message() << log.name << " up to entry " << end);
      OldLedger stopped(log.snapshot);
      for (const std::string& entry : std::span(log.entries).first(end)) stopped.apply(entry);
      ledger::Ledger ledger(ledger::decode_tables(ledger::save_tables(std::move(stopped).convert())));
      EXPECT_THAT(analysis::audit(ledger.plant(), ledger.tables().sorted_chains()).faults, testing::IsEmpty());
      EXPECT_EQ(ledger.tables().decisions.size(), original.tables().decisions.size());
      for (const frozen::ChainPtr& chain : original.tables().sorted_chains())
        EXPECT_NE(ledger.find(chain->id()), nullptr);
      // Today's rules check every status that they touch.
      ledger.advance(ledger.tables().time_us + 3'600 * kSecond);
    }
  }
}

}  // namespace
}  // namespace hollowmere::converter
