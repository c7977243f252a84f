// The logs that releases 0.2.0 to 0.4.0 wrote, each with a hash of what its release made of every entry.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>
#include <set>

#include "analysis/audit.h"
#include "converter/by_tags.h"
#include "converter/frozen/analysis/service.h"
#include "converter/frozen/base/codec.h"
#include "converter/frozen/ledger/fingerprint.h"
#include "converter/frozen/ledger/ledger.h"
#include "converter/frozen/ledger/log_entry.h"
#include "converter/old_ledger.h"
#include "ledger/grants/lifecycle.h"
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

// A new spec whose grants had no proof has lost them, and holds none until the leader has placed it again.
std::vector<std::string> faults_of(const ledger::Ledger& ledger) {
  const std::vector<ChainPtr> chains = ledger.tables().sorted_chains();
  std::vector<std::string> faults = analysis::audit(ledger.plant(), chains).faults;
  for (const ChainPtr& chain : chains) {
    const auto awaits_a_place = [](const Version* one) { return one->is_candidate && one->state == State::displaced; };
    if (std::ranges::any_of(chain->all_versions(), awaits_a_place) && need_of(ledger.tables(), *chain))
      std::erase(faults, chain->id() + ": is admitted, but has no grant for its spec");
  }
  return faults;
}

bool is_same_spec(const Spec& spec, const frozen::Spec& old) { return spec == decode<Spec>(frozen::encode(old)); }

// The chain's part in a changeover whose undo was due, if it has one.
const old::WayBack::Member* part_in_an_undo(const old::Ledger& original, const std::string& id) {
  for (const old::WayBackPtr& way : original.tables().ways_back) {
    if (!way->is_due() || way->is_made) continue;
    for (const old::WayBack::Member* member : old::left_to_undo(original, *way)) {
      if (member->id == id) return member;
    }
  }
  return nullptr;
}

void expect_undone(const old::WayBack::Member& member, const Chain& chain) {
  EXPECT_EQ(chain.over(), !member.spec);
  if (!member.spec) return;
  EXPECT_TRUE(is_same_spec(*chain.spec, *(member.earlier ? member.earlier->spec : *member.spec)));
}

// It overbooked its path, it had yet to start beside a newer one that does the same, or it was a spare that is dead or
// that its spec does not ask for.
bool may_be_dropped(const ledger::Ledger& ledger, const Chain& chain, const frozen::Holding& holding) {
  const auto takes_its_place = [&](const Holding& other) {
    return other.id > holding.id && other.generation == holding.generation && other.twin == holding.twin;
  };
  if (holding.phase == frozen::Phase::installing && std::ranges::any_of(chain.grants, takes_its_place)) return true;
  const auto grant = by_tags<GrantPtr>(holding.grant);
  const auto is_dead = [&](PartIndex part) { return is_silent(ledger.tables().health[part].condition); };
  const bool is_of_use = (holding.spec->standby || holding.spec->protection != frozen::Protection::none) &&
                         !any_part(ledger.plant(), *grant, is_dead) && ledger.tables().programs->can_run(*grant);
  if (holding.twin != 0 && !is_of_use) return true;
  Occupancy booked(ledger.tables().plant);
  for (const ChainPtr& one : ledger.tables().sorted_chains()) {
    for (const Holding& other : one->grants) booked.book(other.grant);
  }
  return !booked.book(grant);
}

// Every other grant that has a proof keeps its id and its slots.
void expect_same_grants(const ledger::Ledger& ledger, const frozen::Plant& plant, const frozen::Chain& old) {
  const ChainPtr chain = ledger.find(old.id());
  for (const frozen::Holding& holding : old.grants) {
    if (holding.phase == frozen::Phase::draining || frozen::analysis::grant_fault(plant, *holding.spec, *holding.grant))
      continue;
    SCOPED_TRACE(holding.id);
    const auto kept = std::ranges::find(chain->grants, holding.id, &Holding::id);
    if (kept == chain->grants.end()) {
      EXPECT_TRUE(may_be_dropped(ledger, *chain, holding));
      continue;
    }
    EXPECT_NE(kept->phase, Phase::draining);
    const auto grant = decode<Grant>(frozen::encode(*holding.grant));
    EXPECT_TRUE(kept->grant->hops == grant.hops && kept->grant->release_us == grant.release_us);
  }
}

void expect_kept(const old::Ledger& original, const frozen::Chain& old, const ledger::Ledger& converted) {
  SCOPED_TRACE(old.id());
  const ChainPtr chain = converted.find(old.id());
  ASSERT_NE(chain, nullptr);
  for (const Version* version : chain->all_versions()) EXPECT_TRUE(ledger::is_consistent(*version));
  EXPECT_EQ(chain->timed ? chain->next().at.plant_us : 0, old.timed ? old.next().at.plant_us : 0);
  if (const auto* member = part_in_an_undo(original, old.id())) return expect_undone(*member, *chain);
  EXPECT_EQ(chain->failed_change.has_value(), old.failed_change.has_value());
  expect_same_grants(converted, original.plant(), old);
  // A revoked chain no longer shows its timed spec as its own.
  if (old.is_waiting() && old.next().revoked) {
    EXPECT_EQ(chain->state, State::revoked);
    EXPECT_TRUE(is_same_spec(**chain->next().spec, *old.spec));
    return;
  }
  EXPECT_EQ(chain->over(), old.over());
  // A chain that an open changeover retires shows the spec that an abort would bring back.
  if (chain->immediate() != nullptr && chain->immediate()->kind == Candidate::retire) return;
  EXPECT_TRUE(is_same_spec(*chain->spec, *old.spec));
}

// An operator can end every change that was imported, and the ledger is sound afterwards.
void expect_changes_to_end(ledger::Ledger& ledger) {
  ledger.advance(ledger.tables().time_us + 1);
  std::vector<ChangeId> ids;
  ledger.tables().for_each_change([&](const ledger::ChangePtr& change) { ids.push_back(change->id); });
  for (const ChangeId id : ids) {
    if (id % 2 == 0 && ledger.find_change(id)->at) ledger.advance(ledger.find_change(id)->at->plant_us);
    if (id % 3 == 0) ledger.apply({ledger::Commit{id}});
    ledger.apply({ledger::Cancel{.change = id}});
  }
  for (const ChainPtr& chain : ledger.unconfirmed_chains())
    ledger.apply({ledger::Confirm{chain->id(), chain->order, chain->unconfirmed}});
  ledger.advance(ledger.tables().time_us + 3'600 * kSecond);
  for (const ChangeId id : ids) EXPECT_FALSE(ledger.find_change(id)->is_open());
  const ledger::Ledger reloaded(ledger::decode_tables(ledger::save_tables(ledger.tables())));
  for (const ChainPtr& chain : reloaded.tables().sorted_chains()) EXPECT_EQ(chain->change_id(), 0) << chain->id();
}

// The controllers may have been stopped in the middle of anything, so each log is cut off at several places. CUTS may
// ask for more.
TEST(OldLogs, ConvertToASoundLedgerWhereverTheyEnd) {
  const char* more = std::getenv("CUTS");
  const std::size_t cuts = more != nullptr ? std::stoul(more) : 8;
  for (const RecordedLog& log : recorded_logs()) {
    old::Ledger original(old::decode_tables(log.snapshot));
    std::size_t end = 0;
    for (std::size_t cut = 1; cut <= cuts; ++cut) {
      for (; end < log.entries.size() * cut / cuts; ++end)
        apply_and_hash(original, old::decode_entry(log.entries[end]));
      SCOPED_TRACE(testing::Message() << log.name << " up to entry " << end);
      OldLedger stopped(log.snapshot);
      for (const std::string& entry : std::span(log.entries).first(end)) stopped.apply(entry);
      ledger::Ledger ledger(ledger::decode_tables(ledger::save_tables(std::move(stopped).convert())));
      EXPECT_THAT(faults_of(ledger), testing::IsEmpty());
      EXPECT_EQ(ledger.tables().decisions.size(), original.tables().decisions.size());
      for (const frozen::ChainPtr& chain : original.tables().sorted_chains()) expect_kept(original, *chain, ledger);
      expect_changes_to_end(ledger);
    }
  }
}

}  // namespace
}  // namespace hollowmere::converter
