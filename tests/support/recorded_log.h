#pragma once

// A log, with what the release that wrote it made of each entry.

#include <string>
#include <vector>

#include "base/codec.h"
#include "controller/log_entry.h"
#include "ledger/fingerprint.h"

namespace hollowmere::testing {

// Applies the entry, and gives a hash of its commands' outcomes and of the ledger after it.
inline std::uint32_t apply_and_hash(ledger::Ledger& ledger, std::string_view entry) {
  std::vector<std::uint64_t> facts;
  for (const ledger::Effects& effects : controller::decode_entry(entry, ledger).effects) {
    const ledger::Outcome outcome = ledger.replay(effects);
    facts.insert(facts.end(), {outcome.again, outcome.waits, outcome.revision, outcome.statuses.size()});
    if (outcome.refusal) facts.push_back(static_cast<std::uint64_t>((*outcome.refusal)->reason));
  }
  facts.push_back(ledger::fingerprint(ledger.tables()));
  return static_cast<std::uint32_t>(key_of_name(encode(facts)));
}

struct RecordedLog {
  std::string name;
  std::string snapshot;
  std::vector<std::string> entries;
  std::vector<std::uint32_t> hashes;  // one for each entry

  static RecordedLog of(std::string name, const std::string& snapshot, const std::vector<std::string>& entries) {
    RecordedLog log{std::move(name), snapshot, entries};
    ledger::Ledger ledger(ledger::decode_tables(snapshot));
    for (const std::string& entry : entries) log.hashes.push_back(apply_and_hash(ledger, entry));
    return log;
  }

  TAGS(name = 1, snapshot = 2, entries = 3, hashes = 4);
};

}  // namespace hollowmere::testing
