// Logs that released versions wrote must lead to the same ledger today. RECORDED_LOGS may name another folder of them.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>
#include <set>

#include "replica/file.h"
#include "support/recorded_log.h"

namespace hollowmere::controller {
namespace {

using testing::RecordedLog;

std::vector<RecordedLog> recorded_logs() {
  const char* other = std::getenv("RECORDED_LOGS");
  std::vector<RecordedLog> logs;
  for (const auto& file : std::filesystem::recursive_directory_iterator(
           other != nullptr ? other : HOLLOWMERE_SOURCE_DIR "/tests/replica/logs")) {
    if (file.is_regular_file() && !file.path().filename().string().starts_with('.'))
      logs.push_back(decode<RecordedLog>(replica::read_what_is_left(file.path()).bytes));
  }
  return logs;
}

// For the message of a failure.
std::string kinds_of_commands(const LogEntry& entry) {
  std::string kinds;
  for (const Batch& batch : entry.batches) {
    for (const ledger::Command& command : batch.commands) kinds += " " + std::to_string(command.action.index());
  }
  return kinds;
}

void expect_same_replay(const RecordedLog& log, bool through_snapshots) {
  auto ledger = std::make_unique<ledger::Ledger>(ledger::decode_tables(log.snapshot));
  for (std::size_t index = 0; index < log.entries.size(); ++index) {
    const LogEntry entry = decode_entry(log.entries[index]);
    ASSERT_EQ(testing::apply_and_hash(*ledger, entry), log.hashes.at(index))
        << log.name << " differs at entry " << index << ", revision " << ledger->tables().revision
        << ", with commands of the kinds" << kinds_of_commands(entry);
    if (through_snapshots && index % 16 == 0)
      ledger = std::make_unique<ledger::Ledger>(ledger::decode_tables(ledger::encode_tables(ledger->tables())));
  }
}

TEST(RecordedLogs, ReplayAsTheyDid) {
  const std::vector<RecordedLog> logs = recorded_logs();
  ASSERT_GE(logs.size(), 20);
  for (const RecordedLog& log : logs) expect_same_replay(log, false);
}

TEST(RecordedLogs, HaveEveryCommand) {
  std::set<std::size_t> kinds;
  for (const RecordedLog& log : recorded_logs()) {
    for (const std::string& bytes : log.entries) {
      for (const Batch& batch : decode_entry(bytes).batches) {
        for (const ledger::Command& command : batch.commands) kinds.insert(command.action.index());
      }
    }
  }
  EXPECT_THAT(kinds, ::testing::SizeIs(std::variant_size_v<decltype(ledger::Command::action)>));
}

TEST(RecordedLogs, ReplayTheSameThroughSnapshots) {
  for (const RecordedLog& log : recorded_logs()) expect_same_replay(log, true);
}

}  // namespace
}  // namespace hollowmere::controller
