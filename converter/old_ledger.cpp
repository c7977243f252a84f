#include "converter/old_ledger.h"

#include <optional>

#include "base/codec.h"
#include "converter/frozen/base/codec.h"
#include "converter/frozen/ledger/ledger.h"
#include "converter/frozen/ledger/log_entry.h"
#include "converter/frozen/legacy/convert.h"
#include "converter/import.h"

namespace hollowmere::converter {
namespace {

namespace old = frozen::ledger;

// The first byte of a snapshot of format 4.
constexpr char kTaggedSnapshot = 3;
constexpr std::uint32_t kFirstTaggedFormat = 4;

template <class Work>
auto with_todays_errors(const Work& work) {
  try {
    return work();
  } catch (const frozen::DecodeError& error) {
    throw DecodeError(error.what());
  }
}

bool concerns_access(const old::Command& command) {
  return std::holds_alternative<old::CreateToken>(command.action) ||
         std::holds_alternative<old::RevokeToken>(command.action) ||
         std::holds_alternative<old::RevokeKey>(command.action) ||
         std::holds_alternative<old::RaiseFeatures>(command.action);
}

}  // namespace

// A log can begin in formats 1 to 3 and go on in format 4, if its controller stopped just after an earlier upgrade.
class OldLedger::Replay {
 public:
  Replay(std::string_view snapshot, Wanted wanted) : wanted_(wanted) {
    if (frozen::legacy::is_old_snapshot(snapshot)) {
      untagged_.emplace(snapshot);
    } else {
      load(old::decode_tables(snapshot));
    }
  }

  void apply(std::string_view bytes) {
    if (untagged_ && frozen::legacy::is_old_entry(bytes)) return untagged_->apply(bytes);
    const old::LogEntry entry = old::decode_entry(bytes);
    old::Ledger& ledger = tagged();
    ledger.advance(entry.plant_us, entry.wall_us);
    for (const old::Batch& batch : entry.batches) {
      for (const old::Command& command : batch.commands) {
        if (wanted_ == Wanted::everything || concerns_access(command)) ledger.apply(command);
      }
    }
    static_cast<void>(ledger.take_changes());
    for (const old::Chore& chore : ledger.take_chores()) chore();
  }

  // Members that began with different snapshots have the same tables, but by the old rules perhaps not the same indexes
  // over them, nor the same wall time. So the last steps are taken on a ledger that is made anew from the tables.
  ledger::Tables finish() {
    load(tagged().tables());
    old::Ledger& ledger = *tagged_;
    const old::Tables& tables = ledger.tables();
    // Below feature version 3 the wall time is that of a single clock, which may have been wrong.
    const Micros wall_us = tables.has_rules_of(frozen::kRelease040) ? tables.wall_us : 0;
    Micros stamp_us = wall_us;
    for (const frozen::ChainPtr& chain : tables.sorted_chains()) stamp_us = std::max(stamp_us, chain->changed.wall_us);
    ledger.advance(tables.time_us, stamp_us);
    ledger.apply({old::RaiseFeatures{frozen::kRelease040}});
    ledger.finish_mending();
    ledger.advance(tables.time_us, wall_us);
    return import_tables(ledger);
  }

 private:
  void load(old::Tables tables) {
    if (wanted_ == Wanted::access) {
      tables.chains = {};
      tables.nominations = {};
      tables.ways_back = {};
    }
    tagged_.emplace(std::move(tables));
  }

  old::Ledger& tagged() {
    if (untagged_) load(frozen::legacy::convert(untagged_->tables()));
    untagged_.reset();
    return *tagged_;
  }

  Wanted wanted_;
  std::optional<frozen::legacy::Replay> untagged_;
  std::optional<old::Ledger> tagged_;
};

bool is_old_snapshot(std::string_view bytes) {
  return frozen::legacy::is_old_snapshot(bytes) || bytes.starts_with(kTaggedSnapshot);
}

bool is_old_entry(std::string_view bytes) {
  return frozen::legacy::is_old_entry(bytes) || bytes.starts_with(old::kEntryMark);
}

OldLedger::OldLedger(std::string_view snapshot, Wanted wanted)
    : replay_(with_todays_errors([&] { return std::make_unique<Replay>(snapshot, wanted); })) {}

OldLedger::~OldLedger() = default;

void OldLedger::apply(std::string_view entry) {
  with_todays_errors([&] { replay_->apply(entry); });
}

ledger::Tables OldLedger::convert() && {
  return with_todays_errors([&] { return replay_->finish(); });
}

ledger::AccessPtr access_in(std::string_view snapshot) {
  if (frozen::legacy::is_old_snapshot(snapshot)) return import_access({});
  return with_todays_errors([&] { return import_access(*old::decode_access(snapshot)); });
}

delivery::Checkpoint convert_notes(std::uint32_t format, std::string_view bytes) {
  return with_todays_errors([&] {
    return import_notes(format < kFirstTaggedFormat ? frozen::legacy::convert_notes(bytes)
                                                    : frozen::decode<frozen::delivery::Checkpoint>(bytes));
  });
}

}  // namespace hollowmere::converter
